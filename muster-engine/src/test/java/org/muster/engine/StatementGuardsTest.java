package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.core.plan.Type.Kind.BIGINT;
import static org.muster.core.plan.Type.Kind.BOOLEAN;
import static org.muster.engine.Plans.call;
import static org.muster.engine.Plans.column;
import static org.muster.engine.Plans.filter;
import static org.muster.engine.Plans.join;
import static org.muster.engine.Plans.literal;
import static org.muster.engine.Plans.literalRows;
import static org.muster.engine.Plans.project;
import static org.muster.engine.Plans.type;
import static org.muster.engine.Plans.types;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Join;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Union;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.engine.duckdb.sql.Statements;

/** Each guard that keeps DuckDB from planning for minutes, as it shows in a statement's text. */
final class StatementGuardsTest {
  private static final Relation NUMBERS = literalRows(types(BIGINT), List.of("1", "2"));
  private static final String FENCE = " OFFSET 0)";

  @Test
  void everyConditionOfAFilterIsHiddenFromTheOptimizer() {
    for (int count : List.of(2, 1_000)) {
      assertThat(render(filter(NUMBERS, conditions(count))))
          .containsSubsequence(FENCE, "WHERE CASE WHEN");
    }
  }

  @Test
  void filtersAboveEachOtherAreKeptApart() {
    Relation rows = filter(filter(NUMBERS, conditions(2)), conditions(2));

    assertThat(render(rows))
        .containsSubsequence(FENCE, "WHERE CASE WHEN", FENCE, "WHERE CASE WHEN");
  }

  @Test
  void aConditionIsNotCopiedIntoTheBranchesOfAUnion() {
    Union.Builder union = Union.newBuilder().addInputs(NUMBERS).addInputs(NUMBERS);
    assertThat(render(filter(Relation.newBuilder().setUnion(union).build(), conditions(2))))
        .containsSubsequence("UNION ALL", FENCE, "WHERE");
  }

  @Test
  void aConditionIsNotMovedIntoSharedRows() {
    Relation shared = Relation.newBuilder().setShared(0).build();
    assertThat(render(filter(shared, conditions(2)), NUMBERS))
        .containsSubsequence("MATERIALIZED", FENCE, "WHERE");
  }

  @Test
  void joinsAndWindowFunctionsCountAsManyOperations() {
    WindowCall.Builder rank =
        WindowCall.newBuilder().setFunction(WindowCall.Function.RANK).setType(type(BIGINT));
    Window.Builder window =
        Window.newBuilder().setInput(NUMBERS).addAllCalls(Collections.nCopies(700, rank.build()));
    Relation ranked = project(Relation.newBuilder().setWindow(window).build(), column(0));
    Union.Builder joined = Union.newBuilder().addAllInputs(Collections.nCopies(700, joins(1)));

    for (Relation rows : List.of(ranked, Relation.newBuilder().setUnion(joined).build())) {
      assertThatThrownBy(() -> render(rows)).hasMessage("the query is too complex");
    }
  }

  private static Relation joins(int count) {
    Relation rows = NUMBERS;
    for (int added = 1; added <= count; added++) {
      Expression same = call(BOOLEAN, Operator.EQUAL, column(0), column(added));
      rows = join(Join.Kind.INNER, rows, NUMBERS, same);
    }
    return project(rows, column(0));
  }

  private static Expression conditions(int count) {
    return call(
        BOOLEAN,
        Operator.AND,
        IntStream.range(0, count)
            .mapToObj(n -> call(BOOLEAN, Operator.NOT_EQUAL, column(0), literal(BIGINT, n)))
            .toArray(Expression[]::new));
  }

  private static String render(Relation rows, Relation... shared) {
    return Statements.render(
            List.of(), List.of(shared), List.of(new Statements.Output(rows, types(BIGINT))), null)
        .sql();
  }
}
