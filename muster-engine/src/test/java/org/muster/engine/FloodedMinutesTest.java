package org.muster.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.sql.fuzz.Template;

/**
 * A flood's rows are kept apart, and its groups are numbered by their source alone. Here its
 * sources recur, and also send other rows, whose keys come before and after the usual ones or are
 * NULL. A site with no memory must send the same bytes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class FloodedMinutesTest {
  private static final int SOURCES = 500_000;
  private static final String HEADER =
      "ts,src_ip,packets,bytes,dst_ip,dst_port,proto,tcp_flags,direction,duration_ms\n";
  private static final String USUAL = "45.0.0.5,443,6,2,inbound,";
  private static final String OTHER =
      "«45.0.0.5¦45.0.0.4¦45.0.0.6¦::1»,«¦0¦80¦443¦8080»,«6¦17»,«¦2¦18»,«¦inbound¦outbound»,«¦0¦7»";
  private static final String FLOWS = "flows f WHERE ts >= now() - INTERVAL '10 minutes'";
  private static final String LISTED =
      "EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)";

  private final Random random = new Random(1);
  private long now = 4_000_000_000_000L;

  @AutoClose FloodedTwins twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    twins = new FloodedTwins(directory);
    appendFlows(300_000, 450_000);
    StringBuilder list = new StringBuilder("network\n");
    for (int row = 0; row < 3000; row++) {
      list.append(source()).append('\n');
    }
    twins.append(Table.BLOCKLIST, list + "128.0.0.0/7\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT DISTINCT src_ip, dst_port FROM %s",
        "SELECT src_ip, dst_ip, dst_port, direction, sum(bytes), max(duration_ms) FROM %s GROUP BY 1, 2, 3, 4",
        "SELECT src_ip, duration_ms, tcp_flags, count(*) FROM %s GROUP BY 1, 2, 3",
        "SELECT src_ip, CASE WHEN proto = 17 THEN dst_ip END, min(ts) FROM %s GROUP BY 1, 2",
        "SELECT site, src_ip, count(DISTINCT dst_ip), count(DISTINCT dst_port), sum(DISTINCT tcp_flags) FROM %s GROUP BY 1, 2",
        "SELECT site, subnet(src_ip, 20), proto, count(DISTINCT dst_port) FROM %s GROUP BY 1, 2, 3",
        "SELECT src_ip, count(*) FILTER (WHERE ts >= now() - INTERVAL '100 seconds'), sum(bytes) FILTER (WHERE dst_port < 443) FROM %s GROUP BY 1",
        "SELECT date_trunc('minute', ts), count(DISTINCT src_ip) FROM %s GROUP BY 1",
        "SELECT CASE WHEN dst_port < 1024 THEN 'low' WHEN packets > 1 THEN 'long' END, packets + dst_port, host(dst_ip), count(*), min(bytes) FROM %s GROUP BY 1, 2, 3",
        "WITH wide AS (SELECT src_ip FROM %1$s GROUP BY 1 HAVING count(DISTINCT site) > 1) SELECT subnet(src_ip, 24), sum(bytes) FROM %1$s AND src_ip IN (SELECT src_ip FROM wide) AND %2$s GROUP BY 1",
        "WITH wide AS (SELECT src_ip FROM %1$s AND src_ip <<= '128.0.0.0/1' GROUP BY 1 HAVING count(DISTINCT site) > 1) SELECT sum(bytes) FROM %1$s AND src_ip <<= '128.0.0.0/1' AND src_ip IN (SELECT src_ip FROM wide) AND %2$s",
        "SELECT site, src_ip, count(DISTINCT dst_port) FROM %s GROUP BY 1, 2 HAVING count(*) > 4",
        "SELECT proto || '/' || dst_port, upper(direction), sum(bytes) FROM %s GROUP BY 1, 2",
        "SELECT site, src_ip, dst_ip, sum(bytes) FROM %s GROUP BY 1, 2, 3 HAVING sum(bytes) > 1400000 ORDER BY 4 DESC, 2, 3 LIMIT 90",
        "SELECT site, src_ip, dst_ip, sum(bytes) FROM %s GROUP BY 1, 2, 3 HAVING sum(bytes) < 900000 ORDER BY 4 DESC, 2, 3 LIMIT 9",
        "SELECT src_ip, count(*) FROM %s AND NOT %s GROUP BY 1"
      })
  void groupsAreThoseOfDuckDbWhileTheFloodGoesOn(String shape) throws IOException {
    String sql = shape.formatted(FLOWS, LISTED);
    twins.assertAgreed(sql, now);
    now += 9_000;
    appendFlows(9_000, 6_000);
    twins.assertAgreed(sql, now);
  }

  @Test
  void lateRowsOfTheFloodAreMergedWithTheirMinutes() throws IOException {
    String sql =
        "SELECT dst_ip, dst_port, count(*), sum(bytes) FROM %s GROUP BY 1, 2".formatted(FLOWS);
    twins.assertAgreed(sql, now);
    appendFlows(120_000, 30_000);
    twins.assertAgreed(sql, now);
    twins.inMemory.advance(Duration.ofMinutes(6));
    twins.assertAgreed(sql, now);
  }

  private void appendFlows(long spanMillis, int count) throws IOException {
    StringBuilder csv = new StringBuilder(HEADER);
    for (int row = 0; row < count; row++) {
      boolean isUsual = random.nextInt(12) > 0;
      csv.append(Instant.ofEpochMilli(now - spanMillis + spanMillis * row / count))
          .append(',')
          .append(source())
          .append(isUsual ? ",1," : "," + random.nextInt(1, 4) + ",")
          .append(isUsual ? 40 + random.nextInt(4) : random.nextInt(1 << 20))
          .append(',')
          .append(isUsual ? USUAL : Template.fill(OTHER, random))
          .append('\n');
    }
    twins.append(Table.FLOWS, csv.toString());
  }

  private IpAddress source() {
    int number = random.nextInt(SOURCES);
    return number % 50 == 0 ? IpAddress.ipv6(number, 1) : IpAddress.ipv4(number * 8_009);
  }
}
