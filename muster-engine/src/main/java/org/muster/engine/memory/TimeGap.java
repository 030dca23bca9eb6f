package org.muster.engine.memory;

import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Expressions;

/**
 * A comparison of two columns of times, however it was spelled: the first less the second compares
 * with so many microseconds as the operator says. The first column is the one with the lower
 * number.
 */
public record TimeGap(int first, int second, Call.Operator operator, long micros) {
  private static final long MOST_MICROS = 1L << 50;

  /** A sum of columns, each times a factor, and of a constant. */
  private static final class Sum {
    final TreeMap<Integer, Integer> factors = new TreeMap<>();
    long constant;

    boolean add(Expression term, int sign, List<Type> types) {
      Call call = term.getCall();
      Type.Kind kind = Expressions.typeOf(term, types).getKind();
      if (term.hasColumn()) {
        factors.merge(term.getColumn(), sign, Integer::sum);
        return kind == Type.Kind.TIMESTAMP;
      }
      if (term.hasLiteral()) {
        long value = term.getLiteral().getInteger();
        constant += sign * value;
        return kind == Type.Kind.INTERVAL
            && term.getLiteral().hasInteger()
            && value > -MOST_MICROS
            && value < MOST_MICROS;
      }
      boolean adds = call.getOperator() == Call.Operator.ADD;
      return (adds || call.getOperator() == Call.Operator.SUBTRACT)
          && add(call.getArguments(0), sign, types)
          && add(call.getArguments(1), adds ? sign : -sign, types);
    }
  }

  public static Optional<TimeGap> of(Expression condition, List<Type> types) {
    Call call = condition.getCall();
    Call.Operator mirrored = Band.MIRRORED.get(call.getOperator());
    Sum sum = new Sum();
    if (mirrored == null
        || !sum.add(call.getArguments(0), 1, types)
        || !sum.add(call.getArguments(1), -1, types)
        || !sum.factors.values().stream().sorted().toList().equals(List.of(-1, 1))) {
      return Optional.empty();
    }
    int sign = sum.factors.firstEntry().getValue();
    return Optional.of(
        new TimeGap(
            sum.factors.firstKey(),
            sum.factors.lastKey(),
            sign > 0 ? call.getOperator() : mirrored,
            -sign * sum.constant));
  }

  public boolean isLowerBound() {
    return operator == Call.Operator.GREATER || operator == Call.Operator.GREATER_OR_EQUAL;
  }

  /** The comparison with one column on each side, as a {@link Band} needs it. */
  Expression condition() {
    Expression gap =
        Expressions.literal(Type.Kind.INTERVAL, Literal.newBuilder().setInteger(micros));
    Type time = Type.newBuilder().setKind(Type.Kind.TIMESTAMP).setNullable(true).build();
    return Expressions.condition(
        operator,
        Expressions.column(first),
        Expressions.call(time, Call.Operator.ADD, List.of(Expressions.column(second), gap)));
  }
}
