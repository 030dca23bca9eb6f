package org.muster.peer.policy;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.muster.core.plan.Call;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;
import org.muster.peer.policy.Weight.Detail;

/**
 * Works out the {@link Weight} of expressions, and notes what the plan does with addresses and
 * exact times. An operator that is not named here is taken to pass on all of its arguments.
 */
final class ExpressionBounds {
  /** A time in buckets at least this wide no longer picks out a record. */
  private static final long COARSE_MICROS = TimeUnit.SECONDS.toMicros(10);

  private static final Set<String> COARSE_UNITS =
      Set.of("minute", "hour", "day", "dow", "isodow", "week", "month", "quarter", "year");

  /** Seven days hold fewer than 2^16 coarse buckets. */
  private static final Weight PERIOD = new Weight(16, 0, 0, 0, false, Detail.SUMMARY);

  static final Set<Operator> RANGES =
      EnumSet.of(
          Operator.LESS, Operator.LESS_OR_EQUAL, Operator.GREATER, Operator.GREATER_OR_EQUAL);

  private static final Set<Type.Kind> WHOLE =
      EnumSet.of(Type.Kind.INTEGER, Type.Kind.BIGINT, Type.Kind.HUGEINT);

  private boolean examinedIdentity;
  private boolean recodedAddress;

  boolean hasExaminedIdentity() {
    return examinedIdentity;
  }

  boolean hasRecodedAddress() {
    return recodedAddress;
  }

  /**
   * Notes that the result can depend on which value this is, and not only on how many there are.
   */
  void examine(Weight value) {
    examinedIdentity |= value.detail().identifies();
  }

  static Weight weigh(Literal literal) {
    return switch (literal.getValueCase()) {
      case INTEGER -> Weight.ofWholeNumber((double) literal.getInteger());
      case VALUE_NOT_SET -> Weight.ofWholeNumber(0);
      case DIGITS -> weighDigits(literal.getDigits());
      default -> Weight.CONSTANT;
    };
  }

  private static Weight weighDigits(String digits) {
    return Weight.ofWholeNumber(
        digits.equals("0") || digits.equals("1") ? 1 : Math.pow(10, digits.length()));
  }

  Weight weigh(Expression expression, RowBound input) throws Declined {
    return switch (expression.getKindCase()) {
      case COLUMN -> input.column(expression.getColumn());
      case LITERAL -> weigh(expression.getLiteral());
      case CALL -> call(expression, input);
      case KIND_NOT_SET -> throw Declined.malformed();
    };
  }

  private Weight call(Expression expression, RowBound input) throws Declined {
    Call call = expression.getCall();
    Type type = expression.getType();
    List<Weight> arguments = new ArrayList<>();
    for (Expression argument : call.getArgumentsList()) {
      arguments.add(weigh(argument, input));
      recodedAddress |= isAddress(argument.getType()) && recodes(call.getOperator(), type);
    }
    if (call.getOperator() == Operator.SITE_NAME) {
      return Weight.SITE;
    }
    if (isStoredTime(call, input, 1) && isCoarsePeriod(call)) {
      return PERIOD;
    }
    if (RANGES.contains(call.getOperator()) && comparesTimeWithConstant(call, input)) {
      return Weight.CONSTANT.fromOneOf(2);
    }
    if (call.getOperator() != Operator.IS_NULL) {
      // Even a mere count of this call's values can tell which addresses or times it was given.
      arguments.forEach(this::examine);
    }
    Weight value = Weight.computed(arguments, type);
    if (arguments.size() > 1) {
      value = value.atMost(Weight.computed(columnsOf(expression, input), type));
    }
    value = value.atMost(Weight.packed(Weight.log2(valuesLeftByMask(call)), value.detail()));
    return WHOLE.contains(type.getKind()) ? withSums(value, call, arguments) : value;
  }

  /** How many values a call can have that applies a constant bit mask. Infinite for any other. */
  static double valuesLeftByMask(Call call) {
    if (call.getOperator() != Operator.BIT_AND) {
      return Double.POSITIVE_INFINITY;
    }
    Literal mask = call.getArguments(1).getLiteral();
    // Two more values than the mask, since the result can also be zero or NULL.
    return mask.hasInteger() && mask.getInteger() >= 0
        ? mask.getInteger() + 2.0
        : Double.POSITIVE_INFINITY;
  }

  /** Says how wide a sum of the call's values can be, where that can be told. */
  private static Weight withSums(Weight value, Call call, List<Weight> arguments) {
    if (arguments.isEmpty()
        || (call.getOperator() != Operator.CASE
            && !call.getArgumentsList().stream()
                .allMatch(argument -> WHOLE.contains(argument.getType().getKind())))) {
      return value;
    }
    return switch (call.getOperator()) {
      case CAST, COALESCE -> value.summingLike(arguments.stream().reduce(Weight::or).orElseThrow());
      case CASE -> {
        Weight branches = arguments.getLast();
        for (int place = 1; place < arguments.size(); place += 2) {
          branches = branches.or(arguments.get(place));
        }
        yield value.summingLike(branches);
      }
      case MULTIPLY -> value.summingLikeProductOf(arguments.getFirst(), arguments.getLast());
      default -> value;
    };
  }

  /** Each column that the expression reads, once, however often it is mentioned. */
  private static List<Weight> columnsOf(Expression expression, RowBound input) {
    BitSet positions = new BitSet();
    boolean namesSite = mention(expression, positions);
    List<Weight> columns = new ArrayList<>();
    positions.stream().forEach(position -> columns.add(input.columns().get(position)));
    if (namesSite) {
      columns.add(Weight.SITE);
    }
    return columns;
  }

  /** Adds the columns that the expression reads, and says whether it also reads the site's name. */
  private static boolean mention(Expression expression, BitSet positions) {
    if (expression.hasColumn()) {
      positions.set(expression.getColumn());
    }
    boolean namesSite = expression.getCall().getOperator() == Operator.SITE_NAME;
    for (Expression argument : expression.getCall().getArgumentsList()) {
      namesSite |= mention(argument, positions);
    }
    return namesSite;
  }

  private static boolean recodes(Operator operator, Type result) {
    return !isAddress(result)
        && result.getKind() != Type.Kind.BOOLEAN
        && operator != Operator.FAMILY
        && operator != Operator.MASKLEN;
  }

  private static boolean isAddress(Type type) {
    return type.getKind() == Type.Kind.INET || type.getKind() == Type.Kind.CIDR;
  }

  private static boolean comparesTimeWithConstant(Call call, RowBound input) throws Declined {
    return (isStoredTime(call, input, 0) && call.getArguments(1).hasLiteral())
        || (isStoredTime(call, input, 1) && call.getArguments(0).hasLiteral());
  }

  /** Whether one of a call's two arguments is a stored time, and not something cast to a time. */
  private static boolean isStoredTime(Call call, RowBound input, int place) throws Declined {
    return call.getArgumentsCount() == 2
        && call.getArguments(place).hasColumn()
        && input.column(call.getArguments(place).getColumn()).detail() == Detail.TIME;
  }

  private static boolean isCoarsePeriod(Call call) {
    Literal width = call.getArguments(0).getLiteral();
    return switch (call.getOperator()) {
      case TIME_BUCKET -> width.getInteger() >= COARSE_MICROS;
      case DATE_TRUNC, DATE_PART -> COARSE_UNITS.contains(width.getText());
      default -> false;
    };
  }
}
