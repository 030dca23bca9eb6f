package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.query.Problem;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;

/** A failure has a type, by which a site's policy chooses what the asker is told. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ProblemsTest {
  @AutoClose LocalPact pact;

  @BeforeAll
  void start(@TempDir Path directory) throws IOException {
    pact = new LocalPact(directory, 1);
    String flows =
        """
        ts,src_ip,dst_ip,proto,packets,bytes
        2020-01-01T00:00:00Z,192.0.2.1,192.0.2.2,6,1,60
        2020-01-01T00:00:00Z,192.0.2.1,192.0.2.2,17,1,60
        """;
    pact.store(0).appendCsv(Table.FLOWS, new ByteArrayInputStream(flows.getBytes(UTF_8)), null);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      textBlock =
          """
          DIVISION_BY_ZERO; bytes / (proto - 6)
          OUT_OF_RANGE; bytes * 4611686018427387904
          OUT_OF_RANGE; src_ip + bytes * 4294967296
          FAILED_CAST; (bytes + 2147483647)::integer
          INVALID_SYNTAX; host(src_ip)::integer
          INVALID_MASK; subnet(src_ip, proto * 10)
          SEVERAL_ROWS; (SELECT proto FROM flows)
          OTHER_PROBLEM; ('division by zero ' || proto)::inet
          """)
  void theTypeDoesNotDependOnTheMessage(Problem problem, String expression) {
    Plan plan = new Planner().plan("SELECT " + expression + " FROM flows", Instant.EPOCH);

    QueryException failure = assertThrows(QueryException.class, () -> pact.run(plan, 1));

    assertThat(failure.reason().getProblem()).isEqualTo(problem);
    assertThat(failure.getMessage()).doesNotContain(problem.name());
  }
}
