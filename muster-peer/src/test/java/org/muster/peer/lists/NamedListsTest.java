package org.muster.peer.lists;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Throwables;
import com.google.common.io.MoreFiles;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.lists.Tlp;
import org.muster.core.lists.RefusedListException;
import org.muster.core.plan.Plan;
import org.muster.core.query.Audience;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.ingest.sources.Polling;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.saved.JsonFiles;
import org.muster.runtime.files.FileDisk;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.sql.lists.NetworkDirectory;

class NamedListsTest {
  private static final long MINUTE = 60_000;
  private static final String TWO = "192.0.2.1\n192.0.2.2\n";
  private static final Question ALL = asking("SELECT * FROM intel");

  @TempDir Path folder;
  private long now = Instant.parse("2027-01-04T13:00:00Z").toEpochMilli();
  private Polling.Step refresh = () -> {};
  private NamedLists lists;

  @BeforeEach
  void restart() throws IOException {
    Polling polling =
        (_, _, step) -> {
          refresh = step;
          return () -> {};
        };
    lists =
        new NamedLists(
            new FileDisk(folder.resolve("lists")),
            folder,
            polling,
            () -> Instant.ofEpochMilli(now));
    lists.start();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "# nothing today\n",
        "Forbidden\n",
        "Sorry, 203.0.113.5, you are blocked\n",
        "Rate limit exceeded for 203.0.113.5\n",
        "Zugriff verweigert: 2001:db8::5\n",
        "Client 203.0.113.5 is blocked\nServer 203.0.113.6 says so\n",
        "192.0.2.1\n203.0.113.0/2",
        "192.0.2.1\n192.0.2.9",
        "a.example\nb.example\nc.example\n192.0.2.1\n192.0.2.2\n",
        "{\"more\": true, \"objects\": [{\"type\": \"ipv4-addr\", \"value\": \"192.0.2.9\"}]}",
        "error,code\nrate limit,429\n",
        "198.51.100.9 is not allowed\n",
        "<html>\n<p>Your address:</p>\n198.51.100.9\n</html>\n",
        "Too many requests from\n198.51.100.9\nTry again later\n",
        "{\"type\": \"bundle\", \"objects\": [{\"type\": \"ipv4-addr\", \"value\": \"192.0.2.9\"},",
        "0.0.0.0 a.example\n0.0.0.0 b.example\n"
      })
  void aBadDownloadKeepsTheLastGoodListAndSaysSo(String bad) throws Exception {
    put(TWO, null);
    assertThatThrownBy(() -> refreshTo(bad)).isInstanceOf(RefusedListException.class);

    Question asked = lists.attachTo(ALL);
    assertThat(asked.lists().getFirst().reference().getRows()).isEqualTo(2);
    assertThat(asked.warnings()).map(Warning::getCode).containsExactly("stale_list");
    assertThat(lists.describe("intel", true).path("problem").asText()).contains("stays in force");

    refreshTo(TWO);
    assertThat(lists.attachTo(ALL).warnings()).isEmpty();
  }

  private static String lines(int count, String form) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(n -> form.formatted("198.51.100." + n) + "\n")
        .collect(Collectors.joining());
  }

  static Stream<Arguments> versionsUnlikeTheLast() {
    String plain = lines(50, "%s");
    String table = lines(50, "%s,443,online,heron");
    return Stream.of(
        Arguments.of(plain, lines(60, "Too many requests from %s"), "no entries"),
        Arguments.of(plain, lines(6, "%s is not allowed here"), "error"),
        Arguments.of(plain, lines(20, "%s") + "Fatal error: out of memory\n", "error"),
        Arguments.of(plain + "# END\n", lines(20, "%s"), "breaks off"),
        Arguments.of(lines(50, "deny from %s"), "Rate limit exceeded for 203.0.113.5\n", "error"),
        Arguments.of(
            lines(50, "%s scans"), "203.0.113.5 is blocked\n203.0.113.6 is too\n", "error"),
        Arguments.of(table, lines(50, "%s,443,False,online,heron"), "moved"),
        Arguments.of(plain, "203.0.113.5,rate limit exceeded\n", "error"),
        Arguments.of(
            lines(50, "%s scans"), "Error 429: slow down\n203.0.113.5\n203.0.113.6\n", "error"),
        Arguments.of(table, lines(50, "%s,443,heron,online"), "moved"),
        Arguments.of(
            "# Example, Inc, 1 Main St\n" + lines(9, "%s,online,heron"),
            "# Example, Inc, 1 Main St\n" + lines(9, "%s,heron,online"),
            "moved"),
        Arguments.of(plain, "error: forbidden\nallowed:\n" + lines(8, "- %s"), "error"),
        Arguments.of(
            "# ip,a,b\n" + lines(9, "%s,0,0"), "# ip,c,a,b\n" + lines(9, "%s,0,0,0"), "moved"),
        Arguments.of("ip,n\n" + lines(9, "%s,1"), "ip,n\n" + lines(9, "%s,high"), "type bigint"),
        Arguments.of(
            "ip,n\n" + lines(9, "%s,1"), "ip,n\n::1,9.5\n" + lines(9, "%s,1"), "type bigint"));
  }

  @ParameterizedTest
  @MethodSource
  void versionsUnlikeTheLast(String last, String next, String reason) throws Exception {
    put(last, null);
    int rows = rows();
    restart();
    assertThatThrownBy(
            () -> {
              refreshTo(next);
              refreshTo(next);
            })
        .hasMessageContaining(reason);
    assertThat(rows()).isEqualTo(rows);
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "%s scans us", "deny from %s", "2027-01-04 10:00:00,%s,c2 server"})
  void aFeedThatHasShrunkComesIntoForceOnceItHasStoppedGrowing(String form) throws Exception {
    put(lines(50, form), null);
    refreshTo(lines(5, form));
    refreshTo(lines(15, form));
    assertThat(rows()).isEqualTo(50);
    assertThat(lists.attachTo(ALL).warnings()).isEmpty();
    refreshTo(lines(15, form));
    assertThat(rows()).isEqualTo(15);
    refreshTo(lines(1, form));
    refreshTo(lines(1, form));
    assertThat(rows()).isOne();
  }

  @Test
  void aRemarkWithACommaIsNoHeader() throws Exception {
    put("# 9 entries, 3 new\n" + lines(9, "%s,c2"), null);
    refreshTo("# 10 entries, 1 new\n" + lines(10, "%s,c2"));
    assertThat(rows()).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {",\n,\n", "bad.example,c2\n", "::1,\"two\nlines\"\n"})
  void aRowThatIsLastByChanceIsNoClosingLine(String end) throws Exception {
    put("ip,kind\n" + lines(20, "%s,c2") + end, null);
    refreshTo("ip,kind\n" + lines(8, "%s,c2"));
    refreshTo("ip,kind\n" + lines(8, "%s,c2"));
    assertThat(rows()).isEqualTo(8);
  }

  @Test
  void columnsKeepTheirTypesAndMayGainOthers() throws Exception {
    put("ip,score,seen\n" + lines(3, "%s,90,"), null);
    refreshTo("ip,score,seen,tag\n::1,n/a,7,x\n" + lines(3, "%s,90,,x"));
    assertThat(lists.describe("intel", true).toString())
        .contains("\"score\",\"type\":\"bigint", "\"seen\",\"type\":\"text", "tag", "NULL: 1");

    put(lines(9, "%s,443,online"), null);
    refreshTo(lines(9, "%s,80,offline"));
    refreshTo(lines(10, "%s,80,offline,heron"));
    assertThat(rows()).isEqualTo(10);
  }

  private void restartFromTheLastRelease(String nineRows) throws Exception {
    put(nineRows, null);
    Path saved = MoreFiles.listFiles(folder.resolve("lists")).getFirst();
    ObjectNode former = (ObjectNode) JsonFiles.JSON.readTree(saved.toFile());
    former.remove(List.of("shape", "heading", "history"));
    former
        .put("skipped", 1)
        .put("ended_in_newline", true)
        .putPOJO("added_at_millis", Collections.nCopies(9, now));
    former.withObjectProperty("table").remove("tlp");
    Files.writeString(saved, former.toString());
    restart();
  }

  @Test
  void aColumnOfLabelsThatTheLastReleaseOverlookedCountsAtOnce() throws Exception {
    restartFromTheLastRelease("ip,tlp\n" + lines(9, "%s,red"));
    assertThat(mayAsk(ALL)).isFalse();
  }

  @Test
  void aListThatTheLastReleaseSavedGoesOn() throws Exception {
    restartFromTheLastRelease(lines(9, "%s,scanner"));
    assertThatThrownBy(() -> refreshTo("198.51.100.1,scan")).hasMessageContaining("breaks off");
    refreshTo("source.ip,event.kind\n" + lines(10, "%s,scanner"));
    refreshTo("source.ip,event.kind\n" + lines(11, "%s,scanner"));
    assertThat(rows()).isEqualTo(11);
    assertThat(lists.describe("intel", true).toString()).contains("column2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"Access denied for client\n203.0.113.5\n", "No key for 203.0.113.5"})
  void anErrorIsNoFirstVersion(String error) {
    assertThatThrownBy(() -> put(error, null)).hasMessageContaining("error");
  }

  @Test
  void oneAddressAndANameAreAList() throws Exception {
    put("192.0.2.1\nbad.example\n", null);
    refreshTo("192.0.2.2\nbad.example\n");
    assertThat(rows()).isOne();
  }

  @Test
  void aShortListOfRulesIsNoError() throws Exception {
    put(lines(3, "deny from %s"), null);
    refreshTo("deny from 192.0.2.1\n");
    assertThat(rows()).isOne();
  }

  @Test
  void aCompressedFeedIsRead() throws Exception {
    Path file = folder.resolve("feed.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(file))) {
      out.write(TWO.getBytes(StandardCharsets.UTF_8));
    }
    lists.put(new ListSource("intel", file.toUri(), MINUTE, null));
    assertThat(rows()).isEqualTo(2);
  }

  private int rows() throws Exception {
    return lists.describe("intel", true).path("rows").asInt();
  }

  @Test
  void aListThatNoQuestionCouldReadReplacesNone() throws Exception {
    put(TWO, null);
    StringBuilder wide = new StringBuilder("ip,note\n");
    for (int row = 0; row < 4_400; row++) {
      wide.append("192.0.2.1,").append(row).append("x".repeat(4_000)).append('\n');
    }

    assertThatThrownBy(() -> refreshTo(wide.toString())).hasMessageContaining("16 MB");
    assertThat(lists.describe("intel", true).path("rows").asInt()).isEqualTo(2);
  }

  @Test
  void aListThatWasNotRefreshedWhileThePeerWasDownIsStale() throws Exception {
    put(TWO, null);
    now += 60 * MINUTE;
    restart();

    assertThat(lists.attachTo(ALL).warnings()).map(Warning::getCode).containsExactly("stale_list");
  }

  @Test
  void anIndicatorIsNewOnceWhateverItsScoreAndTheClock() throws Exception {
    put("ip,score\n192.0.2.1,5\n", null);
    long first = number();
    refreshTo("ip,score\n192.0.2.1,6\n");
    assertThat(number()).isEqualTo(first);

    now += 24 * 60 * MINUTE;
    refreshTo("ip,score\n192.0.2.9,1\n192.0.2.1,7\n");
    long swept = number();
    now -= 24 * 60 * MINUTE;
    restart();
    refreshTo("ip,score\n192.0.2.1,7\n");
    refreshTo("ip,score\n192.0.2.2,1\n192.0.2.1,7\n");
    assertThat(addedAfter(swept).list().reference().getRows()).isOne();
    assertThat(addedAfter(number()).list().reference().getRows()).isZero();
  }

  @Test
  void aFurtherPortOfAListedAddressIsNew() throws Exception {
    Set<Integer> withPort = Set.of(0, 1);
    put("ip,port,score\n192.0.2.1,443,5\n", null);
    long swept = number();
    lists.tellApartBy(_ -> List.of(withPort, Set.of(0)));
    refreshTo("ip,port,score\n192.0.2.1,443,6\n192.0.2.1,8080,6\n");

    assertThat(addedAfter(swept, withPort).list().reference().getRows()).isOne();
    assertThat(addedAfter(swept, Set.of(0)).list().reference().getRows()).isZero();

    // The watch has not been planned again yet, and the port leaves before it is swept.
    restart();
    lists.tellApartBy(_ -> List.of(Set.of()));
    lists.keepDepartedAfter(_ -> swept);
    refreshTo("ip,port,score\n192.0.2.1,443,7\n192.0.2.1,22,7\n");
    assertThat(addedAfter(swept, withPort).list().reference().getRows()).isEqualTo(2);

    long again = number();
    refreshTo("ip,port,score\n192.0.2.1,443,8\n192.0.2.1,22,9\n");
    assertThat(number()).isEqualTo(again);
  }

  @Test
  void anEntryThatHasLeftIsKeptUntilEveryWatchHasReadIt() throws Exception {
    put(TWO, null);
    long swept = number();
    lists.keepDepartedAfter(_ -> swept);
    refreshTo(TWO + "192.0.2.3\n");
    refreshTo(TWO);
    restart();
    assertThat(addedAfter(swept).list().reference().getRows()).isOne();
    assertThat(lists.attachTo(ALL).lists().getFirst().reference().getRows()).isEqualTo(2);

    refreshTo(TWO);
    assertThat(addedAfter(swept).list().reference().getRows()).isZero();
  }

  @Test
  void oneThatCannotBeKeptIsKnownToBeLacking() throws Exception {
    put(TWO, null);
    long swept = number();
    lists.keepDepartedAfter(_ -> swept);
    refreshTo(TWO + "192.0.2.3\n");
    put("ip,score\n192.0.2.1,5\n", null);

    assertThat(addedAfter(swept).lacksSome()).isTrue();
    assertThat(addedAfter(number()).lacksSome()).isFalse();
  }

  @Test
  void aListThatIsRemovedAndAddedAgainHasAnotherLineage() throws Exception {
    put(TWO, null);
    NamedLists.Version first = lists.versionOf("intel").orElseThrow();
    lists.delete("intel");
    put(TWO, null);

    assertThat(lists.versionOf("intel").orElseThrow()).isNotEqualTo(first);
  }

  private long number() {
    return lists.versionOf("intel").orElseThrow().number();
  }

  private NamedLists.Entries addedAfter(long number) throws IOException {
    return addedAfter(number, Set.of());
  }

  private NamedLists.Entries addedAfter(long number, Set<Integer> matched) throws IOException {
    return lists.select("intel", new NamedLists.Selection(number, Long.MAX_VALUE, number, matched));
  }

  @ParameterizedTest
  @CsvSource({
    "'# TLP:GREEN', , true, true",
    "'# tlp: amber', , false, true",
    "'# TLP:AMBER+STRICT', , false, false",
    "'# marking-definition--5e57c739-391a-4eb3-b6be-7d15ca92d5ed', , false, false",
    "'#', RED, false, false",
    "'# TLP:RED', GREEN, true, true"
  })
  void aRestrictedListGoesOnlyWhereItsLabelAllows(
      String mark, @Nullable Tlp declared, boolean toAll, boolean toNamed) throws Exception {
    put(TWO, declared);
    refreshTo(mark + "\n" + TWO);
    restart();

    assertThat(mayAsk(ALL)).isEqualTo(toAll);
    assertThat(mayAsk(to(List.of(), List.of("hospital")))).isEqualTo(toAll);
    assertThat(mayAsk(to(List.of("clinic"), List.of()))).isEqualTo(toNamed);
    assertThat(mayAsk(new Question("ada", ALL.sql(), now, ALL.terms(), List.of(), true))).isTrue();
  }

  @Test
  void aQuestionGetsOnlyTheListsThatItReads() throws Exception {
    put(TWO, null);
    for (String from :
        List.of("flows, intel", "flows JOIN /* ours */ \"intel\" i", "public.INTEL", "(intel)")) {
      assertThat(lists.attachTo(asking("SELECT 1 FROM " + from)).lists()).as(from).hasSize(1);
    }
    assertThat(lists.attachTo(asking("SELECT 'from intel' AS intel -- from intel")).lists())
        .isEmpty();
    assertThat(lists.attachTo(lists.attachTo(ALL)).lists()).hasSize(1);
  }

  @Test
  void aChangeThatFailsLeavesTheListAndItsRestriction() throws Exception {
    put(TWO, Tlp.RED);
    assertThatThrownBy(() -> put("", Tlp.CLEAR)).isInstanceOf(RefusedListException.class);
    refreshTo(TWO + "192.0.2.3\n");

    assertThat(lists.describe("intel", true).path("rows").asInt()).isEqualTo(3);
    assertThat(mayAsk(ALL)).isFalse();
  }

  @Test
  void aRestrictionLastsUntilAnotherLabelIsGiven() throws Exception {
    put(TWO, Tlp.AMBER);
    put("# TLP:GREEN\n" + TWO, null);
    assertThat(label()).isEqualTo("amber");
    put("# TLP:RED\n" + TWO, null);
    assertThat(label()).isEqualTo("red");
    put(TWO, Tlp.CLEAR);
    assertThat(label()).isEqualTo("clear");

    put("# TLP:RED\n" + TWO, null);
    refreshTo(TWO);
    restart();
    put(TWO, null);
    assertThat(label()).isEqualTo("red");
    refreshTo("# TLP:GREEN\n" + TWO);
    assertThat(mayAsk(ALL)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/moved", "/echo", "/json"})
  void aFeedsKeyIsNeverShown(String path) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        call -> {
          call.getResponseHeaders().add("Location", "/a b?key=s3cret");
          int status = path.equals("/moved") ? 302 : 200;
          call.sendResponseHeaders(
              call.getRequestHeaders().containsKey("Upgrade") ? 400 : status, 0);
          String body =
              path.equals("/json") ? "{\"objects\": s3cret}" : TWO + call.getRequestURI() + "\n";
          call.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
          call.close();
        });
    server.start();
    String shown;
    try {
      URI url =
          URI.create("http://localhost:" + server.getAddress().getPort() + path + "?key=s3cret");
      lists.put(new ListSource("intel", url, MINUTE, null));
      shown = lists.describe("intel", true).toString();
    } catch (RefusedListException refused) {
      shown = Throwables.getStackTraceAsString(refused);
    } finally {
      server.stop(0);
    }
    assertThat(shown).containsAnyOf("Line 3 has no address", "malformed").doesNotContain("s3cret");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH intel AS (SELECT src_ip FROM flows) SELECT * FROM intel",
        "SELECT 1, intel FROM (SELECT 2 AS intel) named"
      })
  void aRestrictedListLetsAQuestionBeThatOnlySharesItsName(String sql) throws Exception {
    put(TWO, Tlp.RED);
    assertThat(plan(asking(sql)).getListsList()).isEmpty();
    assertThat(lists.attachTo(asking(sql)).lists()).allMatch(list -> list.content().isEmpty());
  }

  private String label() throws Exception {
    return lists.describe("intel", false).path("tlp").asText();
  }

  private boolean mayAsk(Question question) {
    try {
      return plan(question).getListsCount() == 1;
    } catch (InvalidQueryException restricted) {
      assertThat(restricted).hasMessageContaining("TLP:");
      return false;
    }
  }

  private Plan plan(Question question) {
    return new Planner()
        .plainPlan(
            question.sql(),
            lists.attachTo(question).attachments(NetworkDirectory.NONE),
            Instant.EPOCH);
  }

  private static Question to(List<String> names, List<String> kinds) {
    return ALL.under(Audience.of(names, kinds, List.of()).address(ALL.terms()));
  }

  private static Question asking(String sql) {
    return new Question("ada", sql, 0, Terms.getDefaultInstance());
  }

  private void put(String text, @Nullable Tlp tlp) throws Exception {
    Path file = Files.writeString(folder.resolve("feed"), text);
    lists.put(new ListSource("intel", file.toUri(), MINUTE, tlp));
  }

  private void refreshTo(String text) throws IOException {
    Files.writeString(folder.resolve("feed"), text);
    now += MINUTE;
    refresh.run();
  }
}
