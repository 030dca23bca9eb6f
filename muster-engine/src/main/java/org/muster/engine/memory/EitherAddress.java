package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Vector;

/**
 * The codes of an expression that picks one of a row's two addresses, as a conversation's client or
 * its lesser end does.
 */
record EitherAddress(AddressDictionary dictionary, Scalar codes) {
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
    Scalar places = rows.interpreter().compile(choice);
    return new EitherAddress(
        shared.dictionary(),
        page -> {
          List<Vector> picked = first.evaluate(page);
          Calculations.overwrite(
              second.evaluate(page).getFirst().values(),
              places.evaluate(page).getFirst().values(),
              picked.getFirst().values(),
              page.size());
          return picked;
        });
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
