package org.muster.engine.memory;

import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Rankings;
import org.muster.engine.memory.expressions.Expressions;

/**
 * Operators for iceberg queries, which want only the few heavy groups among very many. Each leaves
 * out groups that a {@link GroupSketch} shows to be too light, or gives nothing if that would not
 * pay.
 */
public record HeavyGroups(InMemoryEngine engine, Resources resources) {
  /** A leader outweighs many other groups together, so they can share its bucket. */
  private static final int BUCKETS_FOR_LEADERS = 1 << 16;

  /** A threshold on a count is often small, so a bucket must hold only a row or two by chance. */
  private static final int BUCKETS_FOR_COUNTS = 1 << 20;

  /** How many buckets are grouped for each leader that is wanted, at the first try and the next. */
  private static final List<Integer> MARGINS = List.of(2, 32);

  private static final Set<Measure.Function> WEIGHED =
      EnumSet.of(Measure.Function.COUNT, Measure.Function.SUM);

  /** Whether a sketch by these columns is likely to pay. */
  public static boolean suit(Pipeline input, List<Integer> keys) {
    List<Expression> columns = keys.stream().map(Expressions::column).toList();
    return GroupSketch.suits(input, columns) || GroupSketch.onlyAddress(input, columns).isPresent();
  }

  /** Whether the ranking wants a few of many groups, by the greatest count or sum. */
  public static boolean suit(Pipeline input, Grouping grouping, Ranking ranking) {
    return ranking.total() >= grouping.keyCount()
        && WEIGHED.contains(rankedMeasure(grouping, ranking).getFunction())
        && rankedMeasure(grouping, ranking).getType().getKind() != Type.Kind.DOUBLE
        && ranking.wanted() * MARGINS.getLast() <= BUCKETS_FOR_LEADERS / 2
        && GroupSketch.suits(input, grouping.columns().subList(0, grouping.keyCount()));
  }

  /** The input without some of the groups that have fewer rows than this. */
  public Optional<Pipeline> withAtLeast(long rows, Pipeline input, List<Integer> keys) {
    List<Expression> columns = keys.stream().map(Expressions::column).toList();
    return GroupSketch.of(input, columns, BUCKETS_FOR_COUNTS, resources)
        .map(sketch -> sketch.groupsOfAtLeast(rows));
  }

  /**
   * Some of the groups, with all that are within the sort's limit or tie with its last. The
   * heaviest buckets are grouped. If enough of their groups reach the lightest one's weight, then
   * every group in the other buckets ranks below those.
   */
  public Optional<Pipeline> leaders(Pipeline input, Grouping grouping, Ranking ranking) {
    Optional<Expression> weight =
        Optional.of(rankedMeasure(grouping, ranking))
            .filter(measure -> measure.getFunction() == Measure.Function.SUM)
            .map(sum -> grouping.columns().get(sum.getArguments(0)));
    List<Expression> keys = grouping.columns().subList(0, grouping.keyCount());
    return GroupSketch.of(input, keys, BUCKETS_FOR_LEADERS, resources)
        .flatMap(
            sketch ->
                leaders(sketch, sketch.weigh(weight, ranking.nullsLead()), grouping, ranking));
  }

  private Optional<Pipeline> leaders(
      GroupSketch sketch, long[] weights, Grouping grouping, Ranking ranking) {
    for (int margin : MARGINS) {
      long least = Rankings.nthGreatest(weights, weights.length, 0, ranking.wanted() * margin);
      Pipeline groups = engine.aggregate(sketch.groupsWeighing(least, weights), grouping);
      if (least <= 0
          || ranking.above(least - 1, groups).map(this::count).orElse(0L) >= ranking.wanted()) {
        return Optional.of(groups);
      }
    }
    return Optional.empty();
  }

  private static Measure rankedMeasure(Grouping grouping, Ranking ranking) {
    return grouping.aggregate().getMeasures(ranking.total() - grouping.keyCount());
  }

  private long count(Pipeline groups) {
    return engine.hold(groups.project(List.of(Expressions.truth()))).rows().count();
  }
}
