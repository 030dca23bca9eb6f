package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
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
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Query;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.store.batches.LogBatch;

/**
 * A site that masks its hosts must be indistinguishable from one that had logged the pseudonyms in
 * the first place, whether it answers from memory or from its store.
 */
class MaskedViewTest {
  private static final Instant NOW = Instant.parse("2026-01-10T12:00:00Z");
  private static final Pseudonyms MASK =
      new Pseudonyms(
          new byte[] {7},
          List.of(IpNetwork.parse("10.1.0.0/16"), IpNetwork.parse("2001:db8::/32")));
  private static final IpAddress PSEUDONYM = shown(IpAddress.parse("10.1.2.3"));
  private static final List<IpAddress> LOGGED =
      Stream.of(
              "10.1.2.3",
              "10.1.2.4",
              "10.1.200.1",
              "10.2.0.1",
              "8.8.8.8",
              "2001:db8::1",
              "2001:db8:77::9",
              "2a00::1",
              "::ffff:10.1.2.3",
              PSEUDONYM.toString())
          .map(IpAddress::parse)
          .toList();
  private static final List<String> LISTED =
      List.of("10.1.2.3", "10.1.200.0/24", "10.0.0.0/8", "2001:db8::/32", "8.8.8.0/24");

  @TempDir private static Path folder;
  private static LocalPact fromMemory;
  private static LocalPact fromStore;
  private static LocalPact reference;

  @BeforeAll
  static void fill() throws IOException {
    List<SiteProfile> masking = List.of(new SiteProfile("site-0000", "isp", "eu", MASK));
    fromMemory = new LocalPact(folder.resolve("memory"), masking);
    fromStore = new LocalPact(folder.resolve("store"), masking, 0);
    reference = new LocalPact(folder.resolve("reference"), 1, 0);
    for (LocalPact pact : List.of(fromMemory, fromStore, reference)) {
      Pseudonyms beforehand = pact.equals(reference) ? MASK : Pseudonyms.NONE;
      pact.store(0).append(events(5_000, beforehand));
      pact.store(0).append(blocklist(beforehand));
      // The first batch reaches the copy in memory through DuckDB, and the second directly.
      pact.run(plan("SELECT count(*) FROM recent"), 1);
      pact.store(0).append(events(300, beforehand));
    }
    assertThat(fromMemory.workers().memory().copiedBytes()).isPositive();
  }

  @AfterAll
  static void close() {
    List.of(fromMemory, fromStore, reference).forEach(LocalPact::close);
  }

  static List<String> questions() {
    List<String> questions =
        new ArrayList<>(
            List.of(
                "SELECT src_ip, dst_ip, rule, count(*) FROM recent GROUP BY 1, 2, 3 ORDER BY 1, 2, 3",
                "SELECT src_ip, count(*) FROM recent GROUP BY 1 ORDER BY 1",
                "SELECT min(src_ip), max(host(dst_ip)), sum(family(src_ip)) FROM recent",
                "SELECT DISTINCT ~src_ip, src_ip + 1, src_ip | ~src_ip FROM recent ORDER BY 1",
                "SELECT array_agg(DISTINCT src_ip) FROM recent",
                "SELECT subnet(src_ip, 24), count(*) FROM recent GROUP BY 1 ORDER BY 1",
                "SELECT count(*) FROM recent WHERE rule LIKE '%10.1.2.%'",
                "SELECT count(*) FROM recent WHERE src_ip = dst_ip OR src_ip < '10.1.2.4'",
                "SELECT network, masklen(network), reason FROM blocklist ORDER BY 1",
                "SELECT reason FROM blocklist WHERE '10.1.2.3' <<= network OR '10.1.200.1' <<= network ORDER BY 1",
                "SELECT count(*) FROM recent r JOIN (SELECT site, subnet(network, 16) AS n FROM blocklist) b ON b.site = r.site AND r.src_ip <<= b.n",
                "SELECT count(*) FROM recent r JOIN (SELECT site, CASE WHEN reason LIKE '8%' THEN '10.1.2.0/30'::cidr END AS n FROM blocklist) b ON b.site = r.site AND r.src_ip <<= b.n",
                "SELECT sum(rule::int) FROM recent WHERE rule LIKE 'from%' AND src_port = 1"));
    List<String> tests = new ArrayList<>();
    Stream.concat(LOGGED.stream(), LOGGED.stream().map(MaskedViewTest::shown))
        .distinct()
        .forEach(
            address -> {
              tests.add("src_ip = '%s'".formatted(address));
              tests.add(
                  "'%s' = src_ip OR dst_ip IN ('%1$s', '8.8.8.8', 'e000::1')".formatted(address));
            });
    tests.add("src_ip IN ('10.1.2.3', '10.1.2.4')");
    tests.add("src_ip NOT IN ('10.1.2.3', '%s')".formatted(PSEUDONYM));
    tests.add("src_ip = '8.8.8.8' OR src_port = 1");
    tests.add("(src_ip = '%s' AND src_port = 1) OR dst_ip = '10.2.0.1'".formatted(PSEUDONYM));
    Stream.concat(LISTED.stream(), Stream.of("0.0.0.0/0", "::/0", "e000::/4", "2a00::/16"))
        .forEach(network -> tests.add("src_ip <<= '%s'".formatted(network)));
    // A failure must not show that a row has a given real address.
    tests.add("src_ip = '10.1.2.3' AND 1 / (proto - 6) = 0");
    tests.forEach(
        test -> questions.add("SELECT count(*), sum(src_port) FROM recent WHERE " + test));
    return questions;
  }

  @ParameterizedTest
  @MethodSource("questions")
  void theAnswerIsThatOverTheMaskedRows(String sql) {
    Plan plan = plan(sql);
    String expected = outcome(reference, plan);
    assertThat(outcome(fromMemory, plan)).isEqualTo(expected);
    assertThat(outcome(fromStore, plan)).isEqualTo(expected);
    assertThat(expected).doesNotContain("10.1.2", "2001:db8");
  }

  @Test
  void aReplayGivesWhatWasSentEvenFromBeforeTheSiteMasked() {
    Query query = Query.newBuilder().setPlan(plan("SELECT DISTINCT src_ip FROM recent")).build();
    Contribution.Rows sent = fromMemory.contribute(0, query).getRows();
    assertThat(sent.getSnapshot().getMasked()).isTrue();
    assertThat(replay(query, sent.getSnapshot())).isEqualTo(sent);

    Contribution.Rows unmasked =
        replay(query, sent.getSnapshot().toBuilder().clearMasked().build());
    assertThat(unmasked.getSnapshot().getMasked()).isFalse();
    assertThat(unmasked.getBundle()).isNotEqualTo(sent.getBundle());
    assertThat(fromMemory.contribute(0, query).getRows()).isEqualTo(sent);
  }

  @ParameterizedTest
  @ValueSource(strings = {"network", "reason", "DISTINCT network", "DISTINCT reason"})
  void aSortedBlocklistDoesNotRankItsOwnHosts(String columns, @TempDir Path own)
      throws IOException {
    List<SiteProfile> masking = List.of(new SiteProfile("site-0000", "isp", "eu", MASK));
    List<String> hosts = IntStream.range(10, 22).mapToObj(host -> "10.1.0." + host).toList();
    List<BlockedNetwork> sorted =
        hosts.stream().map(host -> new BlockedNetwork(IpNetwork.parse(host), host, null)).toList();
    try (LocalPact memory = new LocalPact(own.resolve("memory"), masking);
        LocalPact store = new LocalPact(own.resolve("store"), masking, 0)) {
      for (LocalPact pact : List.of(memory, store)) {
        pact.store(0).append(LogBatch.of(Table.BLOCKLIST, sorted));
        Plan firstHalf = plan("SELECT %s FROM blocklist LIMIT 6".formatted(columns));
        String answer = pact.run(firstHalf, 1);

        assertThat(hosts.stream().filter(host -> answer.contains(MASK.show(host))).toList())
            .hasSize(6)
            .isNotEqualTo(hosts.subList(0, 6));
        assertThat(pact.run(firstHalf, 1)).isEqualTo(answer);
      }
    }
  }

  private static Contribution.Rows replay(Query query, CoveredSite snapshot) {
    return LocalPact.value(done -> fromMemory.engine(0).replay(query, snapshot, done));
  }

  private static String outcome(LocalPact pact, Plan plan) {
    try {
      return pact.run(plan, 1);
    } catch (QueryException failure) {
      assertThat(failure.getMessage()).doesNotContain("10.1.2", "2001:db8");
      return "failed";
    }
  }

  private static Plan plan(String sql) {
    String recent = "SELECT * FROM firewall WHERE ts > now() - INTERVAL '15 minutes'";
    return new Planner().plan("WITH recent AS (" + recent + ") " + sql, NOW);
  }

  private static LogBatch events(int count, Pseudonyms beforehand) {
    Random random = new Random(count);
    List<IpAddress> hosts = LOGGED.stream().map(host -> shown(beforehand, host)).toList();
    return LogBatch.of(
        Table.FIREWALL,
        IntStream.range(0, count)
            .mapToObj(
                n ->
                    new FirewallEvent(
                        NOW.toEpochMilli() - n,
                        hosts.get(random.nextInt(hosts.size())),
                        hosts.get(random.nextInt(hosts.size())),
                        n % 7,
                        22,
                        6,
                        "deny",
                        n % 5 == 0 ? null : beforehand.show("from " + LOGGED.get(n % 8))))
            .toList());
  }

  private static LogBatch blocklist(Pseudonyms beforehand) {
    return LogBatch.of(
        Table.BLOCKLIST,
        LISTED.stream()
            .map(
                text ->
                    new BlockedNetwork(
                        beforehand.show(IpNetwork.parse(text)), beforehand.show(text), null))
            .toList());
  }

  private static IpAddress shown(IpAddress address) {
    return shown(MASK, address);
  }

  private static IpAddress shown(Pseudonyms pseudonyms, IpAddress address) {
    return Objects.requireNonNullElse(
        pseudonyms.replacement(address.family(), address.high(), address.low()), address);
  }
}
