package org.muster.sql.rewrite;

import com.google.common.collect.Maps;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Aggregation.Kind;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Node.Aggregate.Step;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Arithmetic;

/**
 * Counts distinct values in each bucket of time, such as sources by the minute, without sending a
 * value once for each of its buckets. Consecutive buckets form a period. A value is sent once for
 * each period, with a bitmap of the buckets that have it, and bitmaps merge by OR.
 */
final class SendBucketsAsBits implements Rule {
  private static final int BUCKETS_PER_PERIOD = 30;

  /** A period of wider buckets would outlast the logs. */
  private static final long WIDEST = Duration.ofDays(1).toNanos() / 1000;

  /**
   * A key that is a bucket of time.
   *
   * @param shift periods begin this long after the multiples of their length
   */
  private record Bucket(Variable column, Term term, long width, long shift) {}

  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Aggregate groups)
        || groups.step() != Step.GROUPED
        || Variety.greatest(groups.keys().values()) != Variety.FEW
        || Home.runs(groups)
        || !Home.runs(groups.input())) {
      return node;
    }
    Map<Variable, Aggregation> counts =
        Maps.filterValues(groups.measures(), SendBucketsAsBits::countsManyValues);
    Map<Variable, Aggregation> others =
        Maps.filterKeys(groups.measures(), column -> !counts.containsKey(column));
    Optional<Bucket> bucket = bucketOf(groups);
    if (counts.size() != 1 || bucket.isEmpty()) {
      return node;
    }
    if (others.isEmpty()) {
      return withBitmaps(groups, bucket.get(), counts.entrySet().iterator().next());
    }
    return Copy.isFaithful(groups.input())
        ? SplitDistinctAggregates.separately(groups, List.of(counts, others))
        : node;
  }

  private static boolean countsManyValues(Aggregation measure) {
    return measure.kind() == Kind.COUNT
        && measure.distinct()
        && measure.arguments().size() == 1
        && Variety.of(measure.argument()) == Variety.MANY;
  }

  private static Optional<Bucket> bucketOf(Node.Aggregate groups) {
    for (Map.Entry<Variable, Term> key : groups.keys().entrySet()) {
      List<Term> arguments = key.getValue().argumentsOf(Operator.TIME_BUCKET);
      if (!arguments.isEmpty()
          && arguments.getFirst() instanceof Constant(SqlType _, Long width)
          && width > 0
          && width <= WIDEST
          && arguments.getLast() instanceof Variable time
          && time.type().equals(SqlType.TIMESTAMP)
          && Variety.of(time) == Variety.NEARLY_UNIQUE
          && Nulls.absentFrom(groups.input()).contains(time)) {
        long first = Math.floorMod(earliest(time, groups.input()), BUCKETS_PER_PERIOD * width);
        return Optional.of(new Bucket(key.getKey(), key.getValue(), width, first - first % width));
      }
    }
    return Optional.empty();
  }

  /** Where the window begins, so that a short one lies in one period. Any value would be right. */
  private static long earliest(Variable time, Node rows) {
    if (rows instanceof Node.Filter filter) {
      for (Term test : Terms.conjuncts(filter.condition())) {
        if (test instanceof Apply call
            && (call.is(Operator.GREATER) || call.is(Operator.GREATER_OR_EQUAL))
            && call.argument(0).equals(time)
            && call.argument(1) instanceof Constant(SqlType _, Long micros)) {
          return micros;
        }
      }
    }
    return rows.inputs().stream()
        .filter(input -> input.outputs().contains(time))
        .mapToLong(input -> earliest(time, input))
        .findFirst()
        .orElse(0);
  }

  private static Node withBitmaps(
      Node.Aggregate groups, Bucket bucket, Map.Entry<Variable, Aggregation> measure) {
    Aggregation count = measure.getValue();
    Term counted =
        count.filter().equals(Constant.TRUE)
            ? count.argument()
            : Terms.onlyIf(count.filter(), count.argument());
    Term shifted = TimeBand.plus(bucket.term, -bucket.shift);
    Term periodOfRow = TimeBand.bucket(BUCKETS_PER_PERIOD * bucket.width, shifted);
    Term place =
        Terms.compute(
            Operator.DIVIDE,
            Arithmetic.microseconds(Arithmetic.subtract(shifted, periodOfRow)),
            Constant.bigint(bucket.width));
    Term bitOfRow =
        Terms.compute(Operator.SHIFT_LEFT, Constant.bigint(1), Terms.cast(place, SqlType.INTEGER));

    // The value goes first, since it alone decides where a row goes.
    Variable value = Variable.holding(counted);
    Variable period = Variable.holding(periodOfRow);
    Variable bitmap = new Variable("buckets", SqlType.BIGINT, Variety.MANY);
    Map<Variable, Term> keys = new LinkedHashMap<>(Map.of(value, counted));
    keys.putAll(groups.keys());
    keys.remove(bucket.column);
    keys.put(period, periodOfRow);
    Aggregation union = Aggregation.of(Kind.BIT_OR, SqlType.BIGINT, bitOfRow);
    Node values = new Node.Aggregate(groups.input(), keys, Map.of(bitmap, union), Step.GROUPED);

    // Most values have one of a few bitmaps, so they are counted before those are taken apart.
    List<Variable> alike = new ArrayList<>(values.outputs());
    alike.remove(value);
    Aggregation subtotal = Aggregation.of(Kind.COUNT, count.type(), value);
    Variable number = subtotal.newColumn();
    Node subtotals =
        new Node.Aggregate(values, Terms.identity(alike), Map.of(number, subtotal), Step.PARTIAL);

    Variable bit = new Variable("bit", SqlType.BIGINT, Variety.FEW);
    Variable offset = new Variable("offset", SqlType.INTERVAL, Variety.FEW);
    Node places =
        new Node.Values(
            List.of(bit, offset),
            IntStream.range(0, BUCKETS_PER_PERIOD)
                .mapToObj(
                    each ->
                        List.of(
                            Constant.bigint(1L << each),
                            TimeBand.interval(bucket.shift + each * bucket.width)))
                .toList());
    Term isSet = Terms.test(Operator.EQUAL, Terms.compute(Operator.BIT_AND, bitmap, bit), bit);
    Map<Variable, Term> shown = Terms.identity(groups.keys().keySet());
    shown.put(bucket.column, Terms.compute(Operator.ADD, period, offset));
    return new Node.Aggregate(
        new Node.Join(Node.Join.Kind.INNER, subtotals, places, List.of(isSet)),
        shown,
        Map.of(measure.getKey(), subtotal.merging(number)),
        Step.GROUPED);
  }
}
