package org.muster.sql.bind;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Comparisons;
import org.muster.sql.typing.Conversions;

/**
 * A generate_series whose bounds are known only when the query runs. The bounds are joined with a
 * list of the positions at which blocks of rows start, and then with the positions within a block.
 * Two short lists keep the plan small, and a short series meets only one block.
 */
final class ComputedSeries {
  private static final int BLOCK = 200;

  private ComputedSeries() {}

  /**
   * @param bounds the one row over which {@code first} and {@code last} are computed
   * @param step not zero; in microseconds if the bounds are timestamps
   */
  static QueryTree of(Node bounds, Term first, Term last, long step, String name) {
    Map<Variable, Term> ends = new LinkedHashMap<>();
    Variable start = Terms.assign(ends, first);
    Variable lastPosition = Terms.assign(ends, lastPosition(first, last, step));
    Variable block = new Variable("block", SqlType.BIGINT, Variety.FEW);
    Variable offset = new Variable("offset", SqlType.BIGINT, Variety.SOME);
    Term position = Arithmetic.add(block, offset);
    Node blocks =
        join(new Node.Project(bounds, ends), block, ConstantTables.MAX_ROWS / BLOCK, BLOCK)
            .filter(List.of(Terms.test(Operator.LESS_OR_EQUAL, block, lastPosition)));
    Node rows =
        join(blocks, offset, BLOCK, 1)
            .filter(List.of(Terms.test(Operator.LESS_OR_EQUAL, position, lastPosition)));

    Term distance = Arithmetic.multiply(position, Constant.bigint(step));
    Term value =
        first.type().isInteger()
            ? Terms.cast(Arithmetic.add(start, distance), first.type())
            : Arithmetic.add(start, Terms.cast(distance, SqlType.INTERVAL));
    // Without the guard, a filter on the value could overflow at a position beyond the last.
    Term guarded = Terms.onlyIf(Terms.test(Operator.LESS_OR_EQUAL, position, lastPosition), value);
    Variable column = new Variable("value", first.type(), Variety.SOME);
    return new QueryTree(
        new Node.Project(rows, Map.of(column, guarded)), List.of(column), List.of(name));
  }

  /** The position of the last row, counted from 0. It is NULL if there are no rows. */
  private static Term lastPosition(Term first, Term last, long step) {
    Term span =
        first.type().isInteger()
            ? Arithmetic.subtract(Conversions.cast(last, SqlType.BIGINT), first)
            : Arithmetic.microseconds(Arithmetic.subtract(last, first));
    Term position =
        Terms.onlyIf(
            Terms.test(step > 0 ? Operator.LESS_OR_EQUAL : Operator.GREATER_OR_EQUAL, first, last),
            Arithmetic.divide(span, Constant.bigint(step)));
    return Terms.failIf(
        Comparisons.compare(
            Operator.GREATER_OR_EQUAL, position, Constant.bigint(ConstantTables.MAX_ROWS)),
        ConstantTables.SERIES_TOO_LONG,
        position);
  }

  /** Pairs each row with the first {@code count} multiples of {@code stride}, starting at 0. */
  private static Node join(Node rows, Variable column, int count, int stride) {
    List<List<Constant>> multiples =
        LongStream.range(0, count).mapToObj(i -> List.of(Constant.bigint(i * stride))).toList();
    return new Node.Join(
        Node.Join.Kind.INNER, rows, new Node.Values(List.of(column), multiples), List.of());
  }
}
