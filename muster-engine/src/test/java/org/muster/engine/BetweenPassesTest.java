package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.Query;
import org.muster.core.schema.IpAddress;

/** A later pass takes over what a scout has made, though new addresses have changed the codes. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BetweenPassesTest {
  private static final long NOW = 4_000_000_000_000L;
  private static final String FLOWS = "flows f WHERE ts >= now() - INTERVAL '10 minutes'";
  private static final String LISTED =
      "(SELECT site, src_ip, sum(bytes) AS n FROM "
          + FLOWS
          + " GROUP BY 1, 2) s WHERE EXISTS (SELECT 1 FROM blocklist b WHERE b.site = s.site AND s.src_ip <<= b.network)";
  private static final String BY_SOURCE = "SELECT src_ip, count(*) FROM " + FLOWS + " GROUP BY 1";

  private final Random random = new Random(1);
  private long series;

  @AutoClose FloodedTwins twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    twins = new FloodedTwins(directory);
    // With this row, a scan that has no window cannot be served from memory.
    twins.append(
        Table.FLOWS,
        "ts,src_ip,dst_ip,proto,packets,bytes\n2020-01-01T00:00:00Z,1.1.1.1,2.2.2.2,6,1,1\n");
    appendFlows(30_000);
    twins.append(Table.BLOCKLIST, "network\n128.0.0.0/3\n::/1\n");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT site, src_ip, sum(bytes) FROM %1$s GROUP BY 1, 2 | ORDER BY 3 DESC, 2 LIMIT 50 | HAVING sum(bytes) > 700
          SELECT site, src_ip, sum(bytes) FROM %1$s GROUP BY 1, 2 ORDER BY 3 DESC, 2 | LIMIT 50 | LIMIT 5
          SELECT site, src_ip, sum(bytes) FROM %1$s GROUP BY 1, 2 ORDER BY 3 DESC, 2 | LIMIT 5 | LIMIT 50
          SELECT site, src_ip, sum(bytes) FROM %1$s GROUP BY 1, 2 ORDER BY | 3 DESC, 2 LIMIT 50 | 3, 2 LIMIT 50
          SELECT site, src_ip, dst_ip, max(duration_ms) FROM %1$s GROUP BY 1, 2, 3 | HAVING min(bytes) < 9 | HAVING min(bytes) > 9
          SELECT site, subnet(src_ip, 12), count(DISTINCT dst_ip) FROM %1$s GROUP BY 1, 2 | ORDER BY 3, 2 LIMIT 9 | ORDER BY 2
          SELECT site, dst_port, host(dst_ip), count(*) FROM %1$s GROUP BY 1, 2, 3 | HAVING count(*) > 2 | HAVING count(*) < 3
          SELECT site, subnet(src_ip, 10), sum(n) FROM %2$s GROUP BY 1, 2 | ORDER BY 3 DESC, 2 LIMIT 9 | HAVING sum(n) > 900
          SELECT site, src_ip, count(*) FROM %1$s AND | bytes > 5 GROUP BY 1, 2 | bytes > 6 GROUP BY 1, 2
          SELECT site, src_ip, | min(bytes) FROM %1$s GROUP BY 1, 2 | max(bytes) FROM %1$s GROUP BY 1, 2
          """)
  void aLaterPassHasTheRowsThatDuckDbGives(String common, String ofScout, String ofLast)
      throws IOException {
    series++;
    twins.assertAgreed((common + " " + ofScout).formatted(FLOWS, LISTED), NOW, pass(true));
    moveOn();
    twins.assertAgreed((common + " " + ofLast).formatted(FLOWS, LISTED), NOW, pass(false));
  }

  @Test
  void aScoutsRowsAreSentAgainUntilTheLastPass() throws IOException {
    series++;
    twins.assertAgreed(BY_SOURCE, NOW, pass(true));
    moveOn();
    long plans = plans();
    twins.assertAgreed(BY_SOURCE, NOW, pass(true));
    twins.assertAgreed(BY_SOURCE, NOW, pass(false));
    assertThat(plans()).isEqualTo(plans);
    twins.assertAgreed(BY_SOURCE, NOW, pass(false));
    assertThat(plans()).isEqualTo(plans + 1);
  }

  @Test
  void nothingIsTakenOverFromAnotherSnapshot() throws IOException {
    series++;
    twins.assertAgreed(BY_SOURCE, NOW, pass(true));
    appendFlows(100);
    // A new blocklist ends every series' claim to its snapshot.
    twins.append(Table.BLOCKLIST, "network\n128.0.0.0/2\n::/1\n");
    twins.assertAgreed(BY_SOURCE, NOW, pass(false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "site = 'a giant' AND bytes < 9",
        "(site <> 'a giant' OR bytes < 9)",
        "(site = 'a giant' AND bytes < 9 OR dst_port = 1)"
      })
  void aTestOfAnotherSitesNameLeavesTheScanInMemory(String condition) {
    twins.assertAgreed(
        "SELECT src_ip, count(*) FROM %s AND %s GROUP BY 1".formatted(FLOWS, condition), NOW);
  }

  private long plans() {
    return twins.inMemory.engine(0).planCounts().plans();
  }

  private Query.Builder pass(boolean isScout) {
    return Query.newBuilder().setSeries(series).setScout(isScout);
  }

  /** Another question brings a new batch into memory. */
  private void moveOn() throws IOException {
    appendFlows(2_000);
    twins.assertAgreed("SELECT count(*) FROM " + FLOWS, NOW);
  }

  private void appendFlows(int count) throws IOException {
    StringBuilder csv =
        new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,packets,bytes,duration_ms\n");
    for (int row = 0; row < count; row++) {
      int source = random.nextInt(1 << random.nextInt(4, 20));
      csv.append(
          "%s,%s,%s,%d,6,1,%d,%s\n"
              .formatted(
                  Instant.ofEpochMilli(NOW - 150_000 + 150_000L * row / count),
                  source % 9 == 0
                      ? IpAddress.ipv6((long) source << 44, 1)
                      : IpAddress.ipv4(source * 800_011),
                  IpAddress.ipv4(0x2d00_0000 + random.nextInt(1 << random.nextInt(1, 16))),
                  random.nextInt(5),
                  random.nextInt(1000),
                  row % 3 == 0 ? "" : row));
    }
    twins.append(Table.FLOWS, csv.toString());
  }
}
