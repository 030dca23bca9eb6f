package org.muster.data.engine.run;

import java.util.EnumSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.data.engine.rows.Field;
import org.muster.data.engine.rows.HeldRows;
import org.muster.data.engine.rows.Sieve;

/**
 * Keeps from DuckDB the groups that a HAVING or a LIMIT is sure to drop. They are nearly all of a
 * reducer's million, and copying them in would cost as much as merging them did. The filter or the
 * sort still runs, on what is left.
 */
final class Sifting {
  private static final long MOST_LEADING = 100_000;

  private static final Set<Type.Kind> WHOLE =
      EnumSet.of(
          Type.Kind.INTEGER,
          Type.Kind.BIGINT,
          Type.Kind.HUGEINT,
          Type.Kind.TIMESTAMP,
          Type.Kind.DATE,
          Type.Kind.INTERVAL);

  private final List<Type> types;
  private HeldRows rows;

  private Sifting(Reshaping input) {
    types = input.types();
    rows = input.rows();
  }

  /** An input that does as well as this one for the relation that reads it. */
  static Relation inputFor(Relation reader, Reshaping input) {
    Sifting sifting = new Sifting(input);
    if (reader.hasFilter()) {
      sifting.require(reader.getFilter().getCondition());
    } else {
      sifting.keepLeading(reader.getSort());
    }
    return input.inputs().add(input.types(), sifting.rows);
  }

  private void require(Expression condition) {
    Call call = condition.getCall();
    if (condition.hasCall() && call.getOperator() == Call.Operator.AND) {
      call.getArgumentsList().forEach(this::require);
    } else if (call.getArgumentsCount() == 2) {
      compare(call.getArguments(0), call.getOperator(), call.getArguments(1), false);
      compare(call.getArguments(1), call.getOperator(), call.getArguments(0), true);
    }
  }

  private void compare(
      Expression subject, Call.Operator operator, Expression constant, boolean mirrored) {
    OptionalInt field = subject.hasColumn() ? fieldOf(subject.getColumn()) : OptionalInt.empty();
    OptionalLong number = numberOf(constant);
    if (field.isEmpty()
        || number.isEmpty()
        || types.get(subject.getColumn()).getKind() != constant.getType().getKind()) {
      return;
    }
    long value = number.getAsLong();
    // Most groups have a count of 1, so "more than 1" must not be taken as "at least 1".
    long above = value == Long.MAX_VALUE ? value : value + 1;
    long below = value == Long.MIN_VALUE ? value : value - 1;
    switch (mirrored ? mirror(operator) : operator) {
      case EQUAL -> keep(field.getAsInt(), value, value);
      case GREATER -> keep(field.getAsInt(), above, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> keep(field.getAsInt(), value, Long.MAX_VALUE);
      case LESS -> keep(field.getAsInt(), Long.MIN_VALUE, below);
      case LESS_OR_EQUAL -> keep(field.getAsInt(), Long.MIN_VALUE, value);
      default -> {}
    }
  }

  private void keep(int field, long least, long greatest) {
    rows = Sieve.between(rows, field, least, greatest);
  }

  private void keepLeading(Sort sort) {
    if (sort.getKeysCount() == 0
        || !sort.hasLimit()
        || !isFew(sort.getLimit())
        || !isFew(sort.getOffset())) {
      return;
    }
    SortKey key = sort.getKeys(0);
    int count = (int) Math.max(1, sort.getOffset() + sort.getLimit());
    fieldOf(key.getColumn())
        .ifPresent(field -> rows = Sieve.leading(rows, field, key.getDescending(), count));
  }

  private static boolean isFew(long count) {
    return count >= 0 && count <= MOST_LEADING;
  }

  private OptionalInt fieldOf(int column) {
    return column >= 0 && column < types.size() && WHOLE.contains(types.get(column).getKind())
        ? OptionalInt.of(Field.positions(types, List.of(column))[0])
        : OptionalInt.empty();
  }

  private static OptionalLong numberOf(Expression constant) {
    Literal literal = constant.getLiteral();
    if (literal.getDigits().matches("-?[0-9]{1,18}")) {
      return OptionalLong.of(Long.parseLong(literal.getDigits()));
    }
    return literal.hasInteger() ? OptionalLong.of(literal.getInteger()) : OptionalLong.empty();
  }

  private static Call.Operator mirror(Call.Operator operator) {
    return switch (operator) {
      case GREATER -> Call.Operator.LESS;
      case GREATER_OR_EQUAL -> Call.Operator.LESS_OR_EQUAL;
      case LESS -> Call.Operator.GREATER;
      case LESS_OR_EQUAL -> Call.Operator.GREATER_OR_EQUAL;
      default -> operator;
    };
  }
}
