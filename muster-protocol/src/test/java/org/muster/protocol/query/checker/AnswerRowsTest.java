package org.muster.protocol.query.checker;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Stage;

class AnswerRowsTest {
  private static final ByteString OWN = ByteString.copyFromUtf8("[[1,\"a\"],[2,[3]],[2,[3]]]");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "[[2,[3]],[1,\"a\"],[2,[3]]] | false | true",
        "[[2,[3]],[1,\"a\"],[2,[3]]] | true | false",
        "[[2,[3]],[1,\"a\"],[1,\"a\"]] | false | false",
        "[[2,[3]],[1,\"a\"],[2,[3]], | false | false",
        "[[2,[3]],[1,\"a\"],[2,[3]],[4]] | false | false"
      })
  void theOrderOfRowsCountsOnlyIfThePlanSortsThem(String other, boolean isSorted, boolean areSame) {
    Plan.Builder plan = Plan.newBuilder();
    if (isSorted) {
      plan.getResultBuilder()
          .getProjectBuilder()
          .getInputBuilder()
          .getSortBuilder()
          .addKeysBuilder();
    }
    assertThat(AnswerRows.areSame(plan.build(), OWN, ByteString.copyFromUtf8(other)))
        .isEqualTo(areSame);
  }

  /** So it is in a ranking's second pass, whose proof reads the leaders too. */
  @Test
  void theOrderCountsIfTheSortedRowsAreShared() {
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder().addSharedBuilder().setReceive(0);
    Stage.Builder last = plan.addStagesBuilder();
    last.addSharedBuilder().getSortBuilder().addKeysBuilder();
    last.addSharedBuilder().getProjectBuilder().getInputBuilder().setShared(0);
    plan.getResultBuilder().setShared(1);

    ByteString reordered = ByteString.copyFromUtf8("[[2,[3]],[1,\"a\"],[2,[3]]]");
    assertThat(AnswerRows.areSame(plan.build(), OWN, reordered)).isFalse();
  }
}
