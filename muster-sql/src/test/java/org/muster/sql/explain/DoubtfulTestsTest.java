package org.muster.sql.explain;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.query.Cautions;
import org.muster.core.roster.Member;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.lists.Attachments;
import org.muster.sql.tree.QueryTree;

class DoubtfulTestsTest {
  private static final Member CLINIC =
      new Member("clinic", 1, "hospital", "eu", "", ByteString.EMPTY, 100, false);

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      action = 'blocked'                                    | 1 | HARMLESS
      'blocked' <> action                                   | 1 | HARMLESS
      action IN ('deny', 'DROP', NULL)                      | 1 | HARMLESS
      upper(action) = 'DROP' OR action = 'deny'             | 0 | HARMLESS
      direction = 'in' OR direction = 'inbound'             | 1 | HARMLESS
      site = 'clinik' OR site = 'clinic'                    | 1 | HARMLESS
      site IN (SELECT site FROM sites WHERE kind = 'hosp')  | 1 | HARMLESS
      src_ip IN ('203.0.113.0/24')                          | 1 | COMPARED
      src_ip IN ('203.0.113.0/24', '198.51.100.1')          | 1 | COMPARED
      src_ip = '203.0.113.1/32'                             | 0 | COMPARED
      subnet(src_ip, 24) = '203.0.113.0/24'                 | 0 | COMPARED
      NOT dst_ip <<= '10.0.0.0/8'                           | 0 | PRIVATE
      dst_ip <<= ANY (ARRAY['192.168.0.0/16'::cidr])        | 0 | PRIVATE
      src_ip = 'e358::1' OR dst_ip <<= 'e000::/4'           | 0 | HARMLESS
      dst_port = 22                                         | 0 | HARMLESS
      src_ip IN (SELECT dst_ip FROM flows)                  | 0 | COMPARED
      (site, src_ip) IN (SELECT site, dst_ip FROM flows)    | 0 | HARMLESS
      """)
  void findsWhatCannotMatchAndWhatMaskingChanges(
      String test, int mistakes, Cautions.Masking masking) {
    Cautions found =
        cautionsOf(
            "WITH f AS (SELECT * FROM firewall) SELECT src_ip, count(*) FROM f WHERE "
                + test
                + " GROUP BY 1 HAVING count(*) > 1");
    assertThat(found.getWarningsList()).hasSize(mistakes);
    assertThat(found.getMasking()).isEqualTo(masking);
  }

  @Test
  void aValueThatAUnionAddsCanMatch() {
    assertThat(
            cautionsOf(
                    "SELECT * FROM (SELECT 'flow' AS action FROM flows UNION ALL SELECT action FROM firewall) t WHERE action = 'flow'")
                .getWarningsList())
        .isEmpty();
  }

  private static Cautions cautionsOf(String sql) {
    List<QueryTree> trees = new ArrayList<>();
    var _ =
        new Planner()
            .planLocally(sql, Attachments.none(), Instant.EPOCH, CostEstimator.TYPICAL, trees::add);
    return DoubtfulTests.in(trees.getFirst(), List.of(CLINIC));
  }
}
