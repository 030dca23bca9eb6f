package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.muster.core.testing.ExpectedFailure;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/** What quotients.test cannot hold yet. */
final class QuotientsTest {
  @Test
  @ExpectedFailure("sums-of-quotients-off-by-units")
  void quotientsOfColumnsAreSummedExactly() throws Exception {
    String sql = "SELECT ceil(sum(g / (g * 10.0))) FROM generate_series(1, 10000) g";
    try (LoadedPact pact =
        new LoadedPact(new SampleLogs(SampleLogs.standard().sites().subList(0, 1)))) {
      assertThat(pact.ask(sql, 1).lines()).endsWith("[1000]");
    }
  }
}
