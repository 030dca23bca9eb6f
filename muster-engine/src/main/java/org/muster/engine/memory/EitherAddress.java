package org.muster.engine.memory;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.function.IntFunction;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Vector;

/**
 * The codes of an expression that picks one of a row's two addresses, as a conversation's client or
 * its lesser end does.
 *
 * @param columns the two addresses
 * @param places gives the place among those of the one that is picked
 */
record EitherAddress(
    AddressDictionary dictionary, Scalar codes, List<Integer> columns, Scalar places) {
  /** For each comparison, a bit for whether it holds of a less, an equal and a greater value. */
  private static final ImmutableMap<Call.Operator, Integer> TRUTHS =
      ImmutableMap.of(
          Call.Operator.LESS, 0b001,
          Call.Operator.LESS_OR_EQUAL, 0b011,
          Call.Operator.GREATER, 0b100,
          Call.Operator.GREATER_OR_EQUAL, 0b110);

  /** Empty if it is another expression, or if the two get no shared codes. */
  static Optional<EitherAddress> of(
      Expression expression, CodedRows rows, SharedCodes.Maker maker) {
    List<Integer> columns = new ArrayList<>();
    Optional<Expression> choice = choiceOf(expression, rows.source(), columns);
    if (choice.isEmpty() || columns.size() != 2) {
      return Optional.empty();
    }
    List<AddressDictionary> own = columns.stream().map(rows::dictionaryOf).toList();
    return maker.of(own).map(shared -> picking(choice.get(), columns, rows, shared));
  }

  private static EitherAddress picking(
      Expression choice, List<Integer> columns, CodedRows rows, SharedCodes shared) {
    IntFunction<Scalar> codesOf =
        column ->
            shared.translated(
                rows.interpreter().compile(rows.source().coded(Expressions.column(column))),
                rows.dictionaryOf(column));
    Scalar first = codesOf.apply(columns.getFirst());
    Scalar second = codesOf.apply(columns.getLast());
    Optional<Integer> ofOrders = placesByOrder(choice, columns);
    Scalar ofRows = rows.interpreter().compile(choice);
    Vector orders = new Vector(Field.INTEGER);
    BinaryOperator<Vector> compared =
        (ones, others) -> {
          orders.clear();
          orders.grow(ones.size());
          shared.dictionary().compare(ones.values(), others.values(), ones.size(), orders.values());
          Calculations.toTruths(orders.values(), ofOrders.orElseThrow(), ones.size());
          return orders;
        };
    Scalar places =
        ofOrders.isEmpty()
            ? ofRows
            : page ->
                List.of(
                    compared.apply(
                        first.evaluate(page).getFirst(), second.evaluate(page).getFirst()));
    Scalar codes =
        page -> {
          Vector picked = first.evaluate(page).getFirst();
          Vector others = second.evaluate(page).getFirst();
          Vector taken =
              ofOrders.isEmpty()
                  ? ofRows.evaluate(page).getFirst()
                  : compared.apply(picked, others);
          Calculations.overwrite(others.values(), taken.values(), picked.values(), page.size());
          return List.of(picked);
        };
    return new EitherAddress(shared.dictionary(), codes, columns, places);
  }

  /**
   * If the choice only compares the two addresses, which their codes can do, a bit for the place
   * that it gives when the first is less, equal and greater.
   */
  private static Optional<Integer> placesByOrder(Expression choice, List<Integer> columns) {
    List<Expression> parts = choice.getCall().getArgumentsList();
    Call test = parts.getFirst().getCall();
    List<Expression> both = Lists.transform(columns, Expressions::column);
    if (parts.size() != 3 || !parts.get(1).hasLiteral() || !parts.get(2).hasLiteral()) {
      return Optional.empty();
    }
    Call.Operator operator =
        test.getArgumentsList().equals(both)
            ? test.getOperator()
            : test.getArgumentsList().equals(both.reversed())
                ? Band.MIRRORED.get(test.getOperator())
                : null;
    // The first column is that of the first branch, so place one is where the test fails.
    return Optional.ofNullable(TRUTHS.get(operator)).map(truths -> ~truths & 0b111);
  }

  /** The expression with each column that it may give replaced by its place in a list. */
  private static Optional<Expression> choiceOf(
      Expression expression, CodedSource source, List<Integer> columns) {
    if (expression.hasColumn() && source.isAddress(expression.getColumn())) {
      if (!columns.contains(expression.getColumn())) {
        columns.add(expression.getColumn());
      }
      return Optional.of(
          Expressions.literal(
              Type.Kind.INTEGER,
              Literal.newBuilder().setInteger(columns.indexOf(expression.getColumn()))));
    }
    return Expressions.mapBranches(
        expression, CodedSource.CODE, branch -> choiceOf(branch, source, columns));
  }
}
