package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * Rows whose addresses are held as codes in an {@link AddressDictionary}, and are decoded only for
 * the rows and columns that are read (late materialisation).
 *
 * <p>After its {@link #columns} come others that no plan can name: the code of each address, that
 * of each text that has one, the {@link #identity} of each address, and then the result of each
 * search.
 */
sealed interface CodedSource extends Pipeline.Source permits Pipeline.Stored, Pipeline.Encoded {
  Type CODE = Type.newBuilder().setKind(Type.Kind.INTEGER).build();

  /** Whether one of the networks holds the address in a column. */
  record Search(int column, NetworkSet networks) {}

  CodedLayout layout();

  default List<Type> columns() {
    return layout().columns();
  }

  List<Search> searches();

  CodedSource withSearches(List<Search> searches);

  /** The columns of texts that are held as codes in a {@link TextDictionary}. */
  default List<Integer> codedTexts() {
    return layout().texts();
  }

  /** The column of its codes if the expression is one of those. They are NULL where it is. */
  default Optional<Expression> codesOfText(Expression expression) {
    int text = expression.hasColumn() ? codedTexts().indexOf(expression.getColumn()) : -1;
    return text < 0
        ? Optional.empty()
        : Optional.of(Expressions.column(columns().size() + layout().addresses().size() + text));
  }

  @Override
  default List<Type> types() {
    if (searches().isEmpty()) {
      return layout().withCodes();
    }
    List<Type> types = new ArrayList<>(layout().withCodes());
    types.addAll(Collections.nCopies(searches().size(), Expressions.truth().getType()));
    return types;
  }

  /** The types of rows that have codes in these columns. */
  static List<Type> asHeld(List<Type> columns, Set<Integer> coded) {
    List<Type> held = new ArrayList<>(columns);
    for (int column : coded) {
      held.set(column, CODE);
    }
    return held;
  }

  /** The column of its codes if the expression is a column of addresses, and otherwise itself. */
  default Expression coded(Expression expression) {
    return expression.hasColumn() && isAddress(expression.getColumn())
        ? Expressions.column(
            columns().size() + layout().addresses().indexOf(expression.getColumn()))
        : expression;
  }

  /** The same, but of numbers that only tell the addresses apart. They are quicker to read. */
  default Expression identity(Expression expression) {
    Expression codes = coded(expression);
    return expression.hasColumn() && isAddress(expression.getColumn())
        ? Expressions.column(codes.getColumn() + layout().addresses().size() + codedTexts().size())
        : expression;
  }

  /** The search whose result the expression is, if it is one. */
  default Optional<Search> searchOf(Expression expression) {
    int search = expression.getColumn() - layout().withCodes().size();
    return expression.hasColumn() && search >= 0
        ? Optional.of(searches().get(search))
        : Optional.empty();
  }

  default boolean isAddress(int column) {
    return layout().isAddress(column);
  }

  /** The place of a column's first vector in rows as they are held, where an address has one. */
  default int vectorOf(int column) {
    return layout().vectorOf(column);
  }
}
