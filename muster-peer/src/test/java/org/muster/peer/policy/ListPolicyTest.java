package org.muster.peer.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.InvalidPlanException;
import org.muster.core.plan.checks.PlanChecker;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Query;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.lists.AttachedList;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.passes.PassPlanner;

/** An asker chooses a list's values, and a site's policy never sees them. */
class ListPolicyTest {
  private static final int ROWS = 1 << 12;

  /** A code book, which gives each address a number and a name. */
  private static final AttachedList BOOK =
      AttachedList.of(
          "book",
          List.of(
              new AttachedList.Column("ip", "inet"),
              new AttachedList.Column("n", "bigint"),
              new AttachedList.Column("label", "text")),
          IntStream.range(0, ROWS)
              .mapToObj(
                  n ->
                      List.<@Nullable String>of(
                          "45.0.%d.%d".formatted(n >> 8, n & 255),
                          Long.toString(1L << (n % 60)),
                          "l" + n))
              .toList());

  @ParameterizedTest
  @ValueSource(strings = {"ip", "n", "label"})
  void aValueFromAListCostsAsMuchAsChoosingItsRowTells(String column) throws Declined {
    Map<Resource, Long> cost =
        cost("SELECT " + column + " FROM flows JOIN book ON src_ip = ip LIMIT 1000");
    assertThat(cost.get(Resource.DISCLOSED_BYTES)).isGreaterThanOrEqualTo(1000 * 12 / 8);
    assertThat(cost.get(Resource.DISCLOSED_ROWS)).isGreaterThanOrEqualTo(1000 * 12 / 64);
  }

  /** With a power of two for each address, one sum says which of sixty were seen. */
  @Test
  void aSumOfAListsNumbersIsChargedForItsWholeWidth() throws Declined {
    Map<Resource, Long> cost =
        cost(
            "SELECT sum(n) FROM book WHERE ip IN (SELECT src_ip FROM flows) GROUP BY substr(label, 2, 2) LIMIT 50");
    assertThat(cost.get(Resource.DISCLOSED_ROWS)).isGreaterThanOrEqualTo(50);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT count(*) FROM flows WHERE src_ip IN (SELECT ip FROM book)",
        "SELECT label, count(*) FROM flows JOIN book ON src_ip <<= ip GROUP BY 1",
        "SELECT count(*) FROM flows JOIN book ON src_port = n",
        "SELECT count(*) FROM flows JOIN book ON ts = to_timestamp(n)",
        // The list must pass neither for widespread addresses nor for ten sites.
        "SELECT ip FROM book WHERE ip IN (SELECT src_ip FROM flows GROUP BY 1)",
        "SELECT src_ip FROM flows JOIN book ON src_ip = ip GROUP BY 1 HAVING sum(n) >= 10"
      })
  void aTestAgainstAListIsNeverStatistics(String sql) throws Declined {
    assertThat(cost(sql))
        .containsKey(Resource.DISCLOSED_BYTES)
        .doesNotContainKey(Resource.STATISTICS_BYTES);
  }

  @Test
  void aListCannotLookMoreFinelyThanAColumnsRuleAllows() throws Declined {
    Policy policy = Policy.STANDARD.with("flows.dst_ip", "/24 /48");
    assertThatThrownBy(
            () ->
                PlanTracer.releasedColumns(
                    plan("SELECT count(*) FROM flows JOIN book ON dst_ip <<= ip"), policy))
        .isInstanceOf(Declined.class);
    assertThat(
            PlanTracer.releasedColumns(
                plan("SELECT ip FROM flows JOIN book ON subnet(dst_ip, 24) <<= ip"), policy))
        .isNotNull();
  }

  @Test
  void aPlanMustDeclareEveryListThatItReadsAndKeepWithinTheLimits() {
    Plan plan = plan("SELECT count(*) FROM flows JOIN book ON src_ip = ip");
    for (Plan forged :
        List.of(
            plan.toBuilder().clearLists().build(),
            plan.toBuilder().setLists(0, BOOK.reference().toBuilder().setRows(1)).build(),
            plan.toBuilder().addLists(BOOK.reference().toBuilder().setBytes(16 << 20)).build(),
            plan.toBuilder().addAllLists(Collections.nCopies(32, BOOK.reference())).build())) {
      assertThatThrownBy(() -> PlanChecker.check(forged)).isInstanceOf(InvalidPlanException.class);
    }
  }

  private static Map<Resource, Long> cost(String sql) throws Declined {
    Bundle many = Bundle.newBuilder().addBatches(Batch.newBuilder().setRows(100_000)).build();
    return new Disclosure(Query.newBuilder().setPlan(plan(sql)).build()).ofReleasing(many);
  }

  private static Plan plan(String sql) {
    Attachments lists = new Attachments(List.of(BOOK), NetworkDirectory.NONE);
    return new Planner()
        .firstPass(sql, lists, SampleQuestions.NOW, CostEstimator.TYPICAL, PassPlanner.NEVER)
        .plan();
  }
}
