package org.muster.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.Bundle;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.sql.Planner;

/** A checker with less memory than the reducer meets the same rows in another order. */
class RepeatedStepsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "lag(bytes) OVER w",
        "row_number() OVER w",
        "ntile(3) OVER w",
        "first_value(bytes) OVER w",
        "sum(bytes) OVER (w ROWS 2 PRECEDING)"
      })
  void aWindowBreaksItsTiesAlikeInAnyOrder(String call, @TempDir Path folder) throws IOException {
    String sql =
        "SELECT bytes, %s FROM flows WINDOW w AS (PARTITION BY src_ip ORDER BY proto) ORDER BY 1"
            .formatted(call);
    Query query = Query.newBuilder().setPlan(new Planner().plan(sql, Instant.EPOCH)).build();
    Layout whole = Layout.newBuilder().setPartitions(1).build();
    try (LocalPact pact = new LocalPact(folder, 2)) {
      for (int site = 0; site < 2; site++) {
        pact.store(site).appendCsv(Table.FLOWS, flowsFrom(100 * site), null);
      }
      List<Bundle> seals = pact.seal(query);

      assertThat(pact.finish(query, seals.reversed(), whole))
          .contains("[109,")
          .isEqualTo(pact.finish(query, seals, whole));
    }
  }

  private static ByteArrayInputStream flowsFrom(int bytes) {
    return new ByteArrayInputStream(
        IntStream.range(bytes, bytes + 10)
            .mapToObj("2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,6,1,%d\n"::formatted)
            .collect(joining("", "ts,src_ip,dst_ip,proto,packets,bytes\n", ""))
            .getBytes(UTF_8));
  }
}
