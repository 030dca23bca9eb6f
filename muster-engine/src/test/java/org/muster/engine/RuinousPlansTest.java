package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.core.plan.Type.Kind.DOUBLE;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.exchange;
import static org.muster.engine.Plans.filter;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.plan;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.receive;
import static org.muster.engine.Plans.types;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Relation;

/** Well-typed plans that no planner of ours would make, but that another member can sign. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RuinousPlansTest extends OnOneEmptySite {
  private static final Relation NUMBERS = literalRows(types(DOUBLE), List.of("-1", "2"));

  @Test
  void aConditionIsNotMultipliedByTheProjectionsBelowIt() {
    Relation rows = NUMBERS;
    for (int step = 0; step < 30; step++) {
      Expression positive = call(BOOLEAN, Operator.GREATER, column(0), literal(DOUBLE, 0));
      rows = project(rows, call(DOUBLE, Operator.CASE, positive, column(0), column(0)));
    }
    assertThat(run(filter(rows, isTwo(column(0))))).isEqualTo("[[2.0]]");
  }

  @Test
  void aStatementHasALimitedNumberOfOperations() {
    Expression[] tests =
        IntStream.range(0, 16_000)
            .mapToObj(n -> isTwo(call(DOUBLE, Operator.ADD, column(0), literal(DOUBLE, n))))
            .toArray(Expression[]::new);
    assertThatThrownBy(() -> run(filter(NUMBERS, call(BOOLEAN, Operator.OR, tests))))
        .hasMessage("the query is too complex");
  }

  private static Expression isTwo(Expression number) {
    return call(BOOLEAN, Operator.EQUAL, number, literal(DOUBLE, 2));
  }

  private String run(Relation atSite) {
    return pact.run(plan(receive(0), types(DOUBLE), exchange(0, atSite, types(DOUBLE))), 1);
  }
}
