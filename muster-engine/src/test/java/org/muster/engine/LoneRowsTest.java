package org.muster.engine;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;

/**
 * Most of a flood's sources have one row, which is not read if only heavy groups are wanted. Here
 * some come again, in the flood or outside it, and the floors lie just at a lone row's measures.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class LoneRowsTest {
  private static final String HEADER =
      "ts,src_ip,packets,bytes,dst_ip,dst_port,proto,duration_ms\n";
  private static final String FLOWS = "flows f WHERE ts >= now() - INTERVAL '10 minutes'";
  private static final String BY_SOURCE = FLOWS + " GROUP BY site, src_ip";

  private final Random random = new Random(1);
  private long now = 4_000_000_000_000L;
  private int sources = 1;

  @AutoClose FloodedTwins twins;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    twins = new FloodedTwins(directory);
    appendFlows(200_000, 340_000);
    twins.append(Table.BLOCKLIST, "network\n128.0.0.0/7\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT site, src_ip, sum(bytes) FROM %2$s HAVING sum(bytes) > 43",
        "SELECT site, src_ip, sum(bytes) FROM %2$s HAVING sum(bytes) >= 43",
        "SELECT site, src_ip, min(ts) FROM %2$s HAVING 43 < max(bytes)",
        "SELECT site, src_ip, count(*) FROM %2$s HAVING sum(bytes * coalesce(sampling, 2)) > 86",
        "SELECT site, src_ip, count(*) FROM %2$s HAVING sum(bytes * coalesce(sampling, 2)) > 85",
        "SELECT site, src_ip, count(*) FROM %2$s HAVING 2 <= sum(packets)",
        "SELECT site, src_ip, sum(bytes) FROM %2$s HAVING sum(bytes) < 44",
        "SELECT site, src_ip, dst_port, sum(bytes) FROM %2$s, dst_port HAVING min(bytes) > 50",
        "SELECT site, src_ip, sum(bytes) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 20000",
        "SELECT site, src_ip, sum(bytes) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 50000",
        "SELECT site, src_ip, sum(bytes) FROM %2$s ORDER BY 3, 2 LIMIT 9",
        "SELECT site, src_ip, sum(bytes) FILTER (WHERE proto = 17) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 9",
        "SELECT site, src_ip, max(bytes) FILTER (WHERE proto = 6) FROM %2$s ORDER BY 3 DESC NULLS LAST, 2 LIMIT 9",
        "SELECT site, src_ip, sum(DISTINCT packets) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 9 OFFSET 20000",
        "SELECT site, src_ip, sum(bytes * -1) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 9",
        "SELECT site, src_ip, sum(duration_ms) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 9",
        "SELECT site, src_ip, count(DISTINCT dst_port) FROM %2$s ORDER BY 3 DESC, 2 LIMIT 900",
        "SELECT * FROM (SELECT site, src_ip, rank() OVER (PARTITION BY site ORDER BY count(*) DESC) AS place FROM %2$s) ranked WHERE place <= 50",
        "WITH hosts AS (SELECT site, src_ip, count(DISTINCT dst_ip) AS n FROM %2$s) SELECT src_ip, n FROM hosts WHERE n > 1 UNION ALL SELECT src_ip, sum(n) FROM hosts GROUP BY 1",
        "WITH wide AS (SELECT src_ip FROM %1$s GROUP BY 1 HAVING count(DISTINCT site) > 1) SELECT subnet(src_ip, 24), sum(bytes) FROM %1$s AND src_ip IN (SELECT src_ip FROM wide) AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network) GROUP BY 1"
      })
  void groupsAreThoseOfDuckDbWhileTheFloodGoesOn(String shape) throws IOException {
    now += 9_000;
    appendFlows(9_000, 3_000);
    twins.assertAgreed(shape.formatted(FLOWS, BY_SOURCE), now);
  }

  private void appendFlows(long spanMillis, int count) throws IOException {
    StringBuilder csv = new StringBuilder(HEADER);
    for (int row = 0; row < count; row++) {
      int source = random.nextInt(16) == 0 ? random.nextInt(sources) : sources++;
      csv.append(Instant.ofEpochMilli(now - spanMillis + spanMillis * row / count))
          .append(',')
          .append(source % 50 == 0 ? IpAddress.ipv6(source, 1) : IpAddress.ipv4(source * 800_011))
          .append(
              random.nextInt(25) > 0
                  ? ",1," + random.nextInt(40, 44) + ",45.0.0.5,443,6,0"
                  : ",2,"
                      + random.nextInt(1 << 20)
                      + ",45.0.0.6,80,17,"
                      + (row % 9 == 0 ? "" : row))
          .append('\n');
    }
    twins.append(Table.FLOWS, csv.toString());
  }
}
