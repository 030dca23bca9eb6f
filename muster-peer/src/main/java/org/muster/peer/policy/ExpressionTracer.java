package org.muster.peer.policy;

import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Network;
import org.muster.core.plan.Type;
import org.muster.core.query.Decline.Rule;

/**
 * Works out an expression's {@link Lineage}, and declines one that uses a column more finely than
 * the policy allows. An operator that it does not know is taken to give its arguments away.
 */
final class ExpressionTracer {
  private static final Set<Operator> RANGES =
      EnumSet.of(
          Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER, Operator.GREATER_OR_EQUAL);

  private final Policy policy;

  ExpressionTracer(Policy policy) {
    this.policy = policy;
  }

  static Lineage column(List<Lineage> input, int position) throws Declined {
    Declined.unlessWellFormed(position >= 0 && position < input.size());
    return input.get(position);
  }

  /** A bare column is only passed along. Whoever then looks at its value must call {@link #use}. */
  Lineage trace(Expression expression, List<Lineage> input) throws Declined {
    return switch (expression.getKindCase()) {
      case COLUMN -> column(input, expression.getColumn());
      case LITERAL -> Lineage.CONSTANT;
      case CALL -> call(expression.getCall(), input);
      case KIND_NOT_SET -> throw Declined.malformed();
    };
  }

  /** The value is looked at in full: compared, grouped, sorted, computed on or sent. */
  Lineage use(Lineage value) throws Declined {
    StoredColumn column = value.plain();
    Grain finest = column == null ? null : policy.columns().get(column);
    if (column != null && finest != null) {
      throw new Declined(Rule.COLUMNS, column.name() + " may be used " + finest);
    }
    return value;
  }

  private Lineage call(Call call, List<Lineage> input) throws Declined {
    Lineage result = Lineage.CONSTANT;
    for (int place = 0; place < call.getArgumentsCount(); place++) {
      Lineage argument = trace(call.getArguments(place), input);
      StoredColumn column = argument.plain();
      Grain finest = column == null ? null : policy.columns().get(column);
      if (finest != null && !isCoarseEnough(call, place, finest)) {
        use(argument);
      }
      result = result.and(argument);
    }
    return result;
  }

  private static boolean isCoarseEnough(Call call, int place, Grain finest) {
    return switch (finest) {
      case Grain.Never _ -> false;
      case Grain.Subnets subnets -> place == 0 && seesOnly(subnets, call);
      case Grain.Buckets(Duration width) -> {
        long micros = bucketMicros(call, place);
        yield (micros > 0 && micros % TimeUnit.MICROSECONDS.convert(width) == 0)
            || (RANGES.contains(call.getOperator())
                && call.getArgumentsCount() == 2
                && call.getArguments(1 - place).hasLiteral());
      }
    };
  }

  private static boolean seesOnly(Grain.Subnets subnets, Call call) {
    List<Expression> arguments = call.getArgumentsList();
    if (call.getOperator() == Operator.SUBNET && arguments.size() == 3) {
      return isAtMost(arguments.get(1), subnets.ipv4Bits())
          && isAtMost(arguments.get(2), subnets.ipv6Bits());
    }
    if (call.getOperator() == Operator.IP_IN && arguments.size() == 2) {
      Network network = arguments.get(1).getLiteral().getNetwork();
      // The engine reads the prefix length only from a CIDR.
      return arguments.get(1).getType().getKind() == Type.Kind.CIDR
          && arguments.get(1).getLiteral().hasNetwork()
          && network.getBits() <= subnets.bitsFor(network.getAddress().size() == 4 ? 4 : 6);
    }
    return call.getOperator() == Operator.FAMILY;
  }

  private static boolean isAtMost(Expression constant, int limit) {
    return constant.getLiteral().hasInteger() && constant.getLiteral().getInteger() <= limit;
  }

  /** The constant width of the buckets that the argument at this place is put into; 0 if none. */
  private static long bucketMicros(Call call, int place) {
    boolean bucketed =
        call.getOperator() == Operator.TIME_BUCKET && call.getArgumentsCount() == 2 && place == 1;
    return bucketed ? call.getArguments(0).getLiteral().getInteger() : 0;
  }
}
