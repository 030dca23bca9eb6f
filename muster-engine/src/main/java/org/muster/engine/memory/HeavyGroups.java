package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.Fallback;

/**
 * Operators for iceberg queries, which want only the few heavy groups among very many. Each leaves
 * out groups that a {@link GroupSketch} shows to be too light, or throws {@link Fallback}.
 */
public record HeavyGroups(InMemoryEngine engine, Resources resources) {
  /** A leader outweighs many other groups together, so they can share its bucket. */
  private static final int BUCKETS_FOR_LEADERS = 1 << 16;

  /** A threshold on a count is often small, so a bucket must hold only a row or two by chance. */
  private static final int BUCKETS_FOR_COUNTS = 1 << 20;

  /** How many buckets are grouped for each leader that is wanted, at the first try and the next. */
  private static final List<Integer> MARGINS = List.of(2, 32);

  /** The input without some of the groups that have fewer rows than this. */
  public Pipeline withAtLeast(long rows, Pipeline input, List<Integer> keys) {
    List<Expression> columns = keys.stream().map(Expressions::column).toList();
    return GroupSketch.of(input, columns, Optional.empty(), BUCKETS_FOR_COUNTS, resources)
        .groupsOfAtLeast(rows);
  }

  /**
   * Some of the aggregate's rows, with all that are within the sort's limit or tie with its last.
   * The heaviest buckets are grouped. If enough of their groups reach the lightest one's weight,
   * then every group in the other buckets ranks below those.
   */
  public Pipeline leaders(Pipeline input, Aggregate aggregate, Sort sort) {
    Grouping grouping = Grouping.of(aggregate, input.types()).orElseThrow(Fallback::new);
    Fallback.unless(
        input.supports(grouping.columns())
            && InMemoryEngine.canFindLeading(sort, grouping.resultTypes())
            && sort.getKeys(0).getDescending()
            && sort.getKeys(0).getColumn() >= grouping.keyCount());
    int ranked = sort.getKeys(0).getColumn();
    Measure measure = grouping.aggregate().getMeasures(ranked - grouping.keyCount());
    int wanted = (int) Math.max(1, sort.getOffset() + sort.getLimit());
    Fallback.unless(wanted * MARGINS.getLast() <= BUCKETS_FOR_LEADERS / 2);
    Optional<Expression> weight =
        switch (measure.getFunction()) {
          case COUNT -> Optional.empty();
          case SUM -> Optional.of(grouping.columns().get(measure.getArguments(0)));
          default -> throw new Fallback();
        };
    List<Expression> keys = grouping.columns().subList(0, grouping.keyCount());
    GroupSketch sketch = GroupSketch.of(input, keys, weight, BUCKETS_FOR_LEADERS, resources);
    for (int margin : MARGINS) {
      long least = sketch.weightOfHeaviest(wanted * margin);
      Pipeline groups = engine.aggregate(sketch.groupsOfAtLeast(least), grouping);
      if (countAtLeast(groups, Expressions.column(ranked), least) >= wanted) {
        return groups;
      }
    }
    throw new Fallback();
  }

  private long countAtLeast(Pipeline groups, Expression total, long least) {
    Expression bound =
        Expressions.literal(Type.Kind.BIGINT, Literal.newBuilder().setInteger(least));
    Pipeline heavy =
        groups.filter(List.of(Expressions.condition(Call.Operator.GREATER_OR_EQUAL, total, bound)));
    return engine.hold(heavy.project(List.of(total))).rows().count();
  }
}
