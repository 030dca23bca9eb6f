package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.testing.ExpectedFailure;
import org.muster.sql.Planner;
import org.muster.store.batches.LogBatch;

/** A site that masks finds the same records on its blocklist as one that does not. */
class OwnBlocklistTest {
  private static final Instant NOW = Instant.parse("2026-01-10T12:00:00Z");
  private static final Pseudonyms MASK =
      new Pseudonyms(
          new byte[] {7},
          List.of(IpNetwork.parse("10.1.0.0/16"), IpNetwork.parse("2001:db8::/32")));

  /** Each host's place here is the source port of its events. */
  private static final List<String> HOSTS =
      List.of(
          "10.1.2.3",
          "10.1.2.4",
          "10.1.200.1",
          "10.1.200.200",
          "10.2.0.1",
          "8.8.8.8",
          "9.9.9.9",
          "2001:db8::1",
          "2001:db8:77::9",
          "2a00::1",
          "::ffff:10.1.2.3",
          "e000::1");

  /** Narrower, wider, equal, single, foreign, and one that holds the pseudonyms. */
  private static final List<List<String>> BLOCKLISTS =
      List.of(
          List.of("10.1.200.0/24", "10.1.0.0/16"),
          List.of("10.0.0.0/8", "10.0.0.0/15"),
          List.of("8000::/1"),
          List.of("10.1.2.3", "10.1.0.0/16", "8.8.8.0/24"),
          List.of(
              "10.1.2.3",
              "10.1.200.0/24",
              "10.1.200.128/25",
              "10.0.0.0/8",
              "2001:db8:77::/48",
              "2001:db8::/32",
              "8.8.8.0/24"));

  private static final String HOLDS = "b.site = r.site AND r.src_ip <<= b.network";

  @TempDir private static Path folder;
  private static LocalPact fromMemory;
  private static LocalPact fromStore;
  private static LocalPact plain;

  @BeforeAll
  static void fill() throws IOException {
    List<SiteProfile> masking = List.of(new SiteProfile("site-0000", "isp", "eu", MASK));
    fromMemory = new LocalPact(folder.resolve("memory"), masking);
    fromStore = new LocalPact(folder.resolve("store"), masking, 0);
    plain = new LocalPact(folder.resolve("plain"), 1, 0);
    List<FirewallEvent> events = IntStream.range(0, 500).mapToObj(OwnBlocklistTest::event).toList();
    pacts().forEach(pact -> append(pact, LogBatch.of(Table.FIREWALL, events)));
  }

  @AfterAll
  static void close() {
    pacts().forEach(LocalPact::close);
  }

  static Stream<String> questions() {
    return Stream.of(
            "SELECT src_port, count(*) FROM recent r WHERE EXISTS (SELECT FROM blocklist b WHERE %s) GROUP BY 1",
            "SELECT src_port, count(*) FROM recent r WHERE NOT EXISTS (SELECT FROM blocklist b WHERE %s) GROUP BY 1",
            "SELECT min(src_port), bool_or(EXISTS (SELECT FROM blocklist b WHERE %s)) FROM recent r GROUP BY src_ip",
            "SELECT src_port, reason, count(*) FROM recent r JOIN blocklist b ON %s GROUP BY 1, 2",
            "SELECT src_port, reason, count(*) FROM recent r LEFT JOIN blocklist b ON %s GROUP BY 1, 2",
            "SELECT src_port, reason, count(*) FROM recent r FULL JOIN blocklist b ON %s GROUP BY 1, 2",
            "SELECT reason, count(DISTINCT src_ip) FROM blocklist b LEFT JOIN recent r ON %s GROUP BY 1",
            "SELECT src_port, count(*) FROM recent r JOIN (SELECT DISTINCT site, network FROM blocklist) b ON %s GROUP BY 1",
            "SELECT p, n FROM (SELECT site, src_ip, min(src_port) p, count(*) n FROM recent GROUP BY 1, 2) r JOIN blocklist b ON %s",
            "SELECT src_port, count(*) FROM recent r JOIN blocklist b ON %s OR b.site = r.site AND dst_ip <<= network GROUP BY 1",
            "SELECT reason, count(*) FILTER (WHERE src_ip <<= network) FROM recent JOIN blocklist USING (site) GROUP BY 1",
            "SELECT reason, count(*) FROM recent r JOIN blocklist b ON b.site = r.site AND network >> src_ip GROUP BY 1",
            "SELECT reason, count(*) FROM recent r JOIN blocklist b ON b.site = r.site AND network && src_ip GROUP BY 1",
            "SELECT a.reason, b.reason FROM blocklist a JOIN blocklist b ON a.site = b.site AND a.network <<= b.network",
            "SELECT reason, count(*) FROM recent r JOIN blocklist b ON b.site = r.site AND nullif(src_ip, dst_ip) <<= network GROUP BY 1",
            "SELECT src_port, reason, count(*) FROM recent r JOIN blocklist b ON %s::inet GROUP BY 1, 2",
            "SELECT src_port, reason, count(*) FROM recent r JOIN (SELECT site, network, reason FROM blocklist UNION ALL SELECT site, '9.9.9.0/24', 'z' FROM sites) b ON %s GROUP BY 1, 2",
            "SELECT src_port, count(*) FROM recent r JOIN (SELECT site, CASE WHEN reason < 'e' THEN network END network FROM blocklist) b ON %s GROUP BY 1",
            "SELECT DISTINCT ON (src_port) src_port, reason FROM (SELECT DISTINCT ON (r.site, src_port) src_port, reason FROM recent r JOIN blocklist b ON %s ORDER BY r.site, src_port, masklen(network) DESC) longest",
            "SELECT reason, 1 FROM blocklist WHERE '10.1.9.9' << network AND masklen(network) < 16",
            "SELECT count(*), count(DISTINCT network) FROM blocklist")
        .map(sql -> sql.replace("%s", HOLDS) + " ORDER BY 1, 2");
  }

  @ParameterizedTest
  @MethodSource("questions")
  void maskingChangesNoMatch(String sql) {
    assertSameRows(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT host(src_ip), count(*) FROM recent r WHERE EXISTS (SELECT FROM blocklist b WHERE %s) GROUP BY src_ip ORDER BY min(src_port)",
        "SELECT src_ip, network, count(*) FROM recent r JOIN blocklist b ON %s GROUP BY 1, 2 ORDER BY min(src_port), min(reason)"
      })
  void whatMatchesIsShownMasked(String sql) {
    List<String> entries = BLOCKLISTS.getLast();
    list(entries);
    Plan plan = plan(sql.formatted(HOLDS));
    String expected =
        Pattern.compile("\"([^\"]+)\"")
            .matcher(plain.run(plan, 1))
            .replaceAll(value -> '"' + shown(value.group(1)) + '"');

    assertThat(expected).contains(MASK.show("10.1.200.1")).doesNotContain("10.1.2", "2001:db8");
    assertThat(fromMemory.run(plan, 1)).isEqualTo(expected);
    assertThat(fromStore.run(plan, 1)).isEqualTo(expected);
  }

  @Test
  @ExpectedFailure(value = "masked-hosts-miss-their-blocklist", showing = "10.1.200.0/24")
  void norOneThatIsMadeAfterTheRowsHaveLeft() {
    assertSameRows(
        "SELECT count(*) FROM (SELECT site, src_ip FROM recent GROUP BY 1, 2 ORDER BY count(*) LIMIT 50) r JOIN blocklist b ON "
            + HOLDS);
  }

  @Test
  void aPseudonymThatTheAskerBringsIsFoundButItsHostIsNot() {
    list(BLOCKLISTS.getLast());
    String reasons =
        "SELECT string_agg(reason, ' ' ORDER BY reason) FROM blocklist WHERE '%s' <<= network";

    assertThat(fromMemory.run(plan(reasons.formatted(MASK.show("10.1.200.1"))), 1))
        .contains("\"b d\"");
    assertThat(fromMemory.run(plan(reasons.formatted("10.1.200.1")), 1)).contains("\"d\"");
    assertThat(fromMemory.run(plan(reasons.formatted("10.1.2.3")), 1)).contains("\"d\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"10.1.2.0/24", "10.1.200.0/24", "10.1.0.0/16", "10.0.0.0/15"})
  void aNetworkThatTheAskerMixesInWithTheEntriesHoldsNoPseudonym(String network) {
    list(BLOCKLISTS.getLast());
    String sql =
        "SELECT count(*) FROM recent r JOIN (SELECT site, network, reason FROM blocklist UNION ALL SELECT site, '%s', 'z' FROM sites) b ON %s WHERE reason || src_port > 'z' AND src_ip <<= 'e000::/4'"
            .formatted(network, HOLDS);

    assertThat(fromMemory.run(plan(sql), 1)).isEqualTo("[[0]]");
  }

  private static String shown(String value) {
    return value.contains("/") ? MASK.show(IpNetwork.parse(value)).toString() : MASK.show(value);
  }

  private static void assertSameRows(String sql) {
    Plan plan = plan(sql);
    for (List<String> entries : BLOCKLISTS) {
      list(entries);
      String expected = plain.run(plan, 1);
      assertThat(fromMemory.run(plan, 1)).as("in memory: %s", entries).isEqualTo(expected);
      assertThat(fromStore.run(plan, 1)).as("in the store: %s", entries).isEqualTo(expected);
    }
  }

  /** Their reasons are a, b, c and so on. */
  private static void list(List<String> entries) {
    List<BlockedNetwork> rows =
        IntStream.range(0, entries.size())
            .mapToObj(
                n ->
                    new BlockedNetwork(
                        IpNetwork.parse(entries.get(n)), Character.toString('a' + n), null))
            .toList();
    pacts().forEach(pact -> append(pact, LogBatch.of(Table.BLOCKLIST, rows)));
  }

  private static void append(LocalPact pact, LogBatch batch) {
    try {
      pact.store(0).append(batch);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static List<LocalPact> pacts() {
    return List.of(fromMemory, fromStore, plain);
  }

  private static FirewallEvent event(int number) {
    int host = number % HOSTS.size();
    return new FirewallEvent(
        NOW.toEpochMilli() - number,
        IpAddress.parse(HOSTS.get(host)),
        IpAddress.parse(HOSTS.get(number % 5)),
        host,
        22,
        6,
        "deny",
        null);
  }

  private static Plan plan(String sql) {
    String recent = "SELECT * FROM firewall WHERE ts > now() - INTERVAL '15 minutes'";
    return new Planner().plan("WITH recent AS (" + recent + ") " + sql, NOW);
  }
}
