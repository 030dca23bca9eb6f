package org.muster.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A peer of an earlier build computes a mark join wrongly if it has a {@code <>}. */
final class MarkJoinsTest {
  @ParameterizedTest
  @ValueSource(strings = {"g.site = f.site", "g.src_ip = f.src_ip AND g.ts < f.ts"})
  void noneIsPlannedWithANotEqual(String others) {
    String sql =
        "SELECT EXISTS (SELECT 1 FROM flows g WHERE g.dst_port <> f.dst_port AND %s) FROM firewall f"
            .formatted(others);

    assertThat(new Planner().plan(sql, Instant.EPOCH).toString())
        .contains("MARK")
        .doesNotContain("NOT_EQUAL");
  }
}
