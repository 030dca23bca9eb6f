package org.muster.engine.run;

import com.google.common.collect.Iterators;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Sort;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.operators.GroupFilter;

/**
 * Keeps from DuckDB the groups that a HAVING or a LIMIT is sure to drop. They are nearly all of a
 * reducer's million, and copying them in would cost as much as merging them did. A sort still runs
 * on what is left, and so does a filter that asks more than could be tested here.
 */
final class PreFilter {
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

  private PreFilter(Reshaping input) {
    types = input.types();
    rows = input.rows();
  }

  /** A relation that is equal to the filter or the sort, given its input, if there is room. */
  static Optional<Relation> apply(Relation reader, Reshaping input, Place place) {
    PreFilter sifting = new PreFilter(input);
    boolean exact = reader.hasFilter() && sifting.require(reader.getFilter().getCondition());
    if (reader.hasSort()) {
      sifting.keepLeading(reader.getSort());
    }
    if (sifting.rows.count() < input.rows().count()
        && !place.hasRoomFor(sifting.rows, input.types())) {
      return Optional.empty();
    }
    Relation sifted = input.inputs().add(input.types(), sifting.rows);
    return Optional.of(exact ? sifted : RelationTrees.withInputs(reader, List.of(sifted)));
  }

  /** Says whether all the rows that are left meet the condition. */
  private boolean require(Expression condition) {
    Call call = condition.getCall();
    if (condition.hasCall() && call.getOperator() == Call.Operator.AND) {
      boolean exact = call.getArgumentsCount() > 0;
      for (Expression part : call.getArgumentsList()) {
        exact &= require(part);
      }
      return exact;
    }
    if (call.getOperator() == Call.Operator.IN_BUCKETS) {
      return keepInBuckets(call.getArgumentsList());
    }
    return call.getArgumentsCount() == 2
        && (compare(call.getArguments(0), call.getOperator(), call.getArguments(1))
            || compare(call.getArguments(1), mirror(call.getOperator()), call.getArguments(0)));
  }

  private boolean keepInBuckets(List<Expression> arguments) {
    List<Expression> key = arguments.subList(2, arguments.size());
    if (!key.stream().allMatch(Expression::hasColumn)) {
      return false;
    }
    int buckets = (int) arguments.getFirst().getLiteral().getInteger();
    rows =
        GroupFilter.inBuckets(
            rows,
            Field.positions(types, key.stream().map(Expression::getColumn).toList()),
            buckets,
            BucketSet.parse(arguments.get(1).getLiteral().getText()));
    return true;
  }

  private boolean compare(Expression subject, Call.Operator operator, Expression constant) {
    OptionalInt field = subject.hasColumn() ? fieldOf(subject.getColumn()) : OptionalInt.empty();
    OptionalLong number = numberOf(constant);
    if (field.isEmpty()
        || number.isEmpty()
        || types.get(subject.getColumn()).getKind() != constant.getType().getKind()) {
      return false;
    }
    long value = number.getAsLong();
    return switch (operator) {
      case EQUAL -> keep(field.getAsInt(), value, value);
      case GREATER -> value < Long.MAX_VALUE && keep(field.getAsInt(), value + 1, Long.MAX_VALUE);
      case GREATER_OR_EQUAL -> keep(field.getAsInt(), value, Long.MAX_VALUE);
      case LESS -> value > Long.MIN_VALUE && keep(field.getAsInt(), Long.MIN_VALUE, value - 1);
      case LESS_OR_EQUAL -> keep(field.getAsInt(), Long.MIN_VALUE, value);
      default -> false;
    };
  }

  private boolean keep(int field, long least, long greatest) {
    rows = GroupFilter.between(rows, field, least, greatest);
    return Iterators.all(rows.read(), run -> run.vector(field).isPlain());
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
        .ifPresent(field -> rows = GroupFilter.leading(rows, field, key.getDescending(), count));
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
