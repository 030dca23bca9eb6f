package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.SampleLogs;

/** Older logs fill several of DuckDB's row groups, which its optimizers skip by their bounds. */
@SuppressWarnings("NullAway.Init")
class OlderLogsAgreeTest {
  private static final int FLOWS = 400_000;

  private static LoadedPact pact;
  private static Postgres postgres;
  private static Postgres.Session reference;

  @BeforeAll
  static void load() throws IOException, SQLException {
    Random random = new Random(1);
    StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,dst_port,proto,packets,bytes\n");
    for (int flow = 0; flow < FLOWS; flow++) {
      flows.append(
          "%s,198.51.%d.%d,10.0.0.%d,%s,6,%d,%d\n"
              .formatted(
                  SampleLogs.AS_OF.minusSeconds(36_000 - flow / 20),
                  random.nextInt(256),
                  random.nextInt(256),
                  random.nextInt(256),
                  flow % 1000 == 0 ? "" : random.nextInt(65_536),
                  1 + flow,
                  random.nextInt(1_000_000_000)));
    }
    SampleLogs logs =
        new SampleLogs(
            List.of(
                new SampleLogs.Site(
                    new SiteProfile("site-0000", "isp", "eu"),
                    Map.of(Table.FLOWS, flows.toString()))));
    pact = new LoadedPact(logs);
    postgres = new Postgres();
    reference = postgres.load(logs);
  }

  @AfterAll
  static void close() throws IOException, SQLException {
    reference.close();
    postgres.close();
    pact.close();
  }

  static Stream<String> questions() {
    Stream<String> rankings =
        Stream.of(
                "SELECT bytes::int FROM flows",
                "SELECT bytes::int, src_ip FROM flows",
                "SELECT DISTINCT bytes::int FROM flows",
                "SELECT packets::int::bigint FROM flows",
                "SELECT packets::int::numeric FROM flows",
                "SELECT dst_port::bigint FROM flows",
                "SELECT packets::int, count(*) FROM flows GROUP BY 1",
                "SELECT dst_port FROM flows UNION ALL SELECT bytes::int FROM flows",
                "SELECT bytes * -4294967296 FROM flows UNION ALL SELECT dst_port FROM flows")
            .flatMap(
                rows ->
                    Stream.of("", " DESC", " DESC NULLS LAST")
                        .map(way -> rows + " ORDER BY 1" + way + " LIMIT 10"));
    Stream<String> joins =
        Stream.of(
                "(SELECT packets AS n FROM flows ORDER BY 1 LIMIT 5000)",
                "(SELECT packets AS n FROM flows ORDER BY 1 OFFSET 5000)",
                "(SELECT packets::int AS n FROM flows)")
            .map(
                "SELECT count(*), sum(n) FROM %s f JOIN (VALUES (4000), (6000), (300000)) v (n) USING (n)"
                    ::formatted);
    return Stream.concat(rankings, joins);
  }

  @ParameterizedTest
  @MethodSource("questions")
  void theRowsArePostgres(String sql) throws SQLException {
    assertThat(pact.ask(sql, 1).differenceFrom(reference.ask(sql), true)).isEmpty();
  }
}
