package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.muster.client.Answer;
import org.muster.client.PeerException;
import org.muster.client.Question;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.RunningPact;
import org.muster.sql.reference.ResultRows;
import org.muster.sql.reference.SampleLogs;

/** Runs the SQL files over HTTP, on a pact of real processes. */
final class SqlFilesIT {
  private static final SampleLogs LOGS = SampleLogs.standard();

  @RegisterExtension
  static final RunningPact pact =
      new RunningPact(PactDesign.of(LOGS.sites().size()).withSitesPerProcess(2));

  @BeforeAll
  static void ingest() throws IOException {
    for (int site = 0; site < LOGS.sites().size(); site++) {
      for (Map.Entry<Table, String> table : LOGS.sites().get(site).tables().entrySet()) {
        String name = Schema.name(table.getKey());
        pact.site(site).client().ingest(name, BodyPublishers.ofString(table.getValue()), name);
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> givesPostgresRows() throws IOException {
    return SqlFile.tests(
        _ -> true,
        each -> {
          try {
            Answer answer = ask(each.sql());
            each.check(
                new ResultRows(
                    answer.columns().stream()
                        .map(column -> column.name() + " " + column.type())
                        .toList(),
                    answer.rows()));
          } catch (PeerException e) {
            assertThat(e.code()).as(e.toString()).isIn("invalid_query", "query_failed");
            each.check(
                e.code().equals("invalid_query") ? SqlFile.Kind.REJECTED : SqlFile.Kind.FAILS, e);
          }
        });
  }

  @Test
  void listsTablesAndColumns() throws IOException {
    assertThat(firstColumn("SHOW TABLES"))
        .containsExactly("flows", "firewall", "blocklist", "sites");
    assertThat(firstColumn("DESCRIBE blocklist"))
        .containsExactly("site", "network", "reason", "added_at");
  }

  @Test
  void explainsWithoutRunning() throws IOException {
    assertThat(firstColumn("EXPLAIN SELECT sum(1 / (proto - proto)) FROM flows WHERE bytes > 1"))
        .contains(
            "  Columns that leave a site, in the form shown below: flows.proto",
            "  Columns that only select rows, and stay: flows.bytes");
  }

  @Test
  void measuresEachStage() throws IOException {
    String sent =
        firstColumn("SELECT count(*) FROM (SELECT DISTINCT site, src_ip FROM flows) pairs")
            .getFirst();
    List<String> lines =
        firstColumn(
            "EXPLAIN ANALYZE SELECT src_ip, count(*) FROM flows GROUP BY 1 ORDER BY 2 LIMIT 7");

    assertThat(lines.get(1))
        .matches(
            "  Measured: sites 6; rows out " + sent + "; bytes out [1-9][\\d,]*; median \\d+ ms");
    assertThat(lines.get(2)).matches("  Slowest: (site-000\\d \\d+ ms(, )?){5}");
    assertThat(lines)
        .filteredOn(line -> line.startsWith("  Measured: partitions"))
        .hasSize(2)
        .first()
        .asString()
        .contains("rows out 7;");
    assertThat(lines.getLast()).isEqualTo("Rows in the result: 7");
  }

  private static List<String> firstColumn(String sql) throws IOException {
    return ask(sql).rows().stream().map(row -> row.getFirst().asText()).toList();
  }

  private static Answer ask(String sql) throws IOException {
    return pact.site(Math.floorMod(sql.hashCode(), LOGS.sites().size()))
        .client()
        .ask(Question.of(sql).withAsOf(SampleLogs.AS_OF).withMinCoverage(1));
  }
}
