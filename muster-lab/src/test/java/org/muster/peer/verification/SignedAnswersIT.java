package org.muster.peer.verification;

import static java.net.http.HttpRequest.BodyPublishers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ObjectArrays;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.client.Addressees;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.client.lists.ListTable;
import org.muster.core.attestation.Subject;
import org.muster.core.query.Attestation;
import org.muster.core.query.Terms;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.protocol.verification.SignedAnswer;

/** All that an answer says is signed, and holds when it is verified or built on. */
class SignedAnswersIT {
  @SuppressWarnings("TimeInStaticInitializer") // All of its tests share the records of that time.
  private static final Instant NOW = Instant.now().truncatedTo(ChronoUnit.SECONDS);

  private static final String HEADER = "ts,src_ip,dst_ip,proto,packets,bytes\n";
  private static final String PAIRS =
      "SELECT DISTINCT src_ip, dst_ip FROM flows WHERE proto = 6 AND ts > now() - INTERVAL '8 hours' LIMIT 9";

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(6).withSitesPerProcess(6).withDefaultPolicy(true));

  @TempDir static Path folder;
  private static Answer pairs;

  /** All logs have silent hours. The last ended 40 minutes ago, but for a record dated ahead. */
  @BeforeAll
  static void ask() throws Exception {
    for (int site = 0; site < 6; site++) {
      String newest = site < 5 ? flow(0) : flow(40) + flow(-300);
      pact.site(site).client().ingest("flows", ofString(HEADER + flow(600) + newest), "first");
    }
    pairs = pact.site(0).client().ask(Question.of(PAIRS).withMinCoverage(1));
    assertThat(muster("verify", pairs.id(), "--save-keys", folder.resolve("keys.json")).out())
        .contains("site-0000, which asked, signed its whole text");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "name":"src_ip"          | "name":"victim"
          "type":"inet"            | "type":"text"
          "warnings":\\[.*?}]       | "warnings":[]
          "salt":"[0-9a-f]+"       | "salt":"00000000000000000000000000000000"
          "rows":                  | "note":"approved","rows":
          ,"asker":.*              | }
          "format":2,(.*),"asker.* | $1}
          """)
  void verifyRejectsAChangedTextUnderItsNewHash(String pattern, String change) throws Exception {
    String text = pairs.json().strip();
    assertThat(verifyOffline(text).exit()).isZero();
    String changed = text.replaceFirst(pattern, change);
    assertThat(changed).isNotEqualTo(text);

    Launcher.Result result = verifyOffline(changed);

    assertThat(result.exit()).isOne();
    assertThat(result.err()).contains("signature").doesNotContain("its hash is not its ID");
  }

  @Test
  void anAggregatorShowsTheSignaturesOfSitesWithSilentHours() throws Exception {
    assertThat(pairs.json()).contains("\"silence\":\"some_hours\"");
    Attestation seal = parse(pairs).manifest().getSeals(0);
    Path sealer =
        ConfigurationFile.within(Path.of(pact.site(0).command().getLast())).stream()
            .filter(file -> file.toString().contains(seal.getSite()))
            .findAny()
            .orElseThrow();

    assertThat(muster("verify", pairs.id(), "--config", sealer).out())
        .containsPattern("holds the signatures of [1-6] sites");
  }

  @Test
  void aRecordThatIsDatedAheadDoesNotMakeAnEarlierAnswerFresh() {
    Question fresh =
        new Question(
            "SELECT count(*) FROM muster_answer('%s')".formatted(pairs.id()),
            0.5,
            Duration.ofSeconds(20),
            Optional.empty(),
            List.of(),
            Optional.of(Duration.ofMinutes(30)));

    assertThatThrownBy(() -> pact.site(0).client().ask(fresh))
        .hasMessageContaining("The snapshot of site-0005 is stale");
  }

  @ParameterizedTest
  @ValueSource(strings = {"muster_answer(('%s'))", "muster_answer($$%s$$)", "answer_%s"})
  void noAttachedTablePassesForAnEarlierAnswer(String table) {
    var invented =
        new ListTable(
            List.of(new ListTable.Column("src_ip", "inet")), List.of(List.of("192.0.2.1")));
    Question question =
        Question.of("SELECT src_ip FROM " + table.formatted(pairs.id()))
            .withTables(Map.of("answer_" + pairs.id(), invented));

    assertThatThrownBy(() -> pact.site(0).client().ask(question))
        .hasMessageContaining("is kept for the stored answer");
  }

  /** A release up to 0.4.0, or a dishonest asker, can have signed such a list. */
  @Test
  @SuppressWarnings("InlineFormatString") // Its name tells what the text is.
  void theListOfAnEarlierAnswerIsComparedWithItsRows() throws Exception {
    String sql = "SELECT count(*) FROM flows JOIN muster_answer('%s') USING (src_ip)";
    Answer built = pact.site(0).client().ask(Question.of(sql.formatted(pairs.id())));
    assertThat(muster("verify", built.id()).exit()).isZero();
    Subject.UsedList list = parse(built).subject().lists().getFirst();
    String forged =
        built
            .json()
            .replace(list.sha256(), "0".repeat(64))
            .replace("muster_answer(", "muster_answer((");

    assertThat(
            EarlierReadings.problems(
                SignedAnswer.parse(ByteString.copyFromUtf8(forged)),
                Terms.getDefaultInstance(),
                id -> pact.site(1).client().fetch(id).json()))
        .singleElement()
        .asString()
        .contains("rows that pass for those of answer " + pairs.id());
  }

  @Test
  void inAScopeOfTwoTheAskerChecks() throws Exception {
    for (int other = 2; other < 6; other++) {
      Answer answer = pact.site(1).client().ask(toPair(PAIRS, other));

      assertThat(parse(answer).checked().orElseThrow().areAll()).isTrue();
      assertThat(answer.rows()).hasSize(1);
    }
  }

  @Test
  void andPaysForAllTheRowsThatItIsShown() throws Exception {
    String sources =
        IntStream.range(0, 20_000)
            .mapToObj(
                host ->
                    "%s,198.18.%d.%d,203.0.113.7,17,1,40\n".formatted(NOW, host >> 8, host & 255))
            .collect(joining());
    pact.site(2).client().ingest("flows", ofString(HEADER + sources), "many");
    String count = "SELECT count(DISTINCT src_ip) FROM flows WHERE proto = 17";

    assertThat(pact.site(1).client().ask(Question.of(count).withMinCoverage(1)).rows().toString())
        .isEqualTo("[[20000]]");
    assertThatThrownBy(() -> pact.site(1).client().ask(toPair(count, 2)))
        .hasMessageContaining("disclosed_");
  }

  private static Question toPair(String sql, int other) {
    return Question.of(sql)
        .withMinCoverage(1)
        .addressedTo(Addressees.Sites.named(List.of(pact.site(1).site(), pact.site(other).site())));
  }

  private static String flow(int minutesAgo) {
    return NOW.minus(Duration.ofMinutes(minutesAgo)) + ",198.51.100.66,203.0.113.7,6,1,40\n";
  }

  private static SignedAnswer parse(Answer answer) throws IOException {
    return SignedAnswer.parse(ByteString.copyFromUtf8(answer.json()));
  }

  /** Anyone can give a text the ID that goes with it. */
  private static Launcher.Result verifyOffline(String text) throws Exception {
    int salt = text.indexOf("\"salt\":\"") + 8;
    String named =
        "answer %s %s"
            .formatted(text.substring(salt, salt + 32), sha256(text.substring(salt + 34)));
    Path file = folder.resolve("answer.json");
    Files.writeString(file, text.replace(pairs.id(), sha256(named).substring(0, 40)));
    return Launcher.muster("verify", "--file", file, "--keys", folder.resolve("keys.json"));
  }

  private static String sha256(String text) {
    return Hashing.sha256().hashString(text, UTF_8).toString();
  }

  private static Launcher.Result muster(String command, Object... words) throws Exception {
    Object[] first = {command, "--url", pact.site(0).url(), "--token", pact.site(0).token()};
    return Launcher.muster(ObjectArrays.concat(first, words, Object.class));
  }
}
