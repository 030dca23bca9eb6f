package org.muster.core.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSet;
import com.google.protobuf.Message;
import java.util.List;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Type.Kind;

/**
 * Says whether a value in some site's logs could make a plan fail, as a zero does in a division. It
 * errs towards yes: an operator counts as able to fail unless it is listed here.
 */
public final class ValueErrors {
  private static final ImmutableSet<Operator> TOTAL =
      ImmutableSet.of(
          Operator.AND,
          Operator.OR,
          Operator.NOT,
          Operator.EQUAL,
          Operator.NOT_EQUAL,
          Operator.LESS,
          Operator.LESS_OR_EQUAL,
          Operator.GREATER,
          Operator.GREATER_OR_EQUAL,
          Operator.IS_NULL,
          Operator.IS_NOT_DISTINCT_FROM,
          Operator.IN,
          Operator.CASE,
          Operator.COALESCE,
          Operator.IP_IN,
          Operator.FAMILY,
          Operator.MASKLEN,
          Operator.HOST,
          Operator.SITE_NAME,
          Operator.BIT_AND,
          Operator.BIT_OR,
          Operator.BUCKET,
          Operator.IN_BUCKETS,
          Operator.LENGTH);

  /** Each holds every value of those before it. */
  private static final ImmutableList<Kind> INTEGERS =
      ImmutableList.of(Kind.INTEGER, Kind.BIGINT, Kind.HUGEINT);

  private ValueErrors() {}

  public static boolean arePossible(Plan plan) {
    return plan.hasCounterexamples() || canFailWithin(plan);
  }

  private static boolean canFailWithin(Object part) {
    return switch (part) {
      case Expression expression when expression.hasCall() && !isTotal(expression) -> true;
      case Measure measure when !isTotal(measure) -> true;
      case WindowCall call when !isTotal(call) -> true;
      case Message message ->
          message.getAllFields().values().stream().anyMatch(ValueErrors::canFailWithin);
      case List<?> parts -> parts.stream().anyMatch(ValueErrors::canFailWithin);
      default -> false;
    };
  }

  /**
   * A constant that is out of range fails at every site alike, so no one site's value is to blame.
   */
  private static boolean isTotal(Expression expression) {
    List<Expression> arguments = expression.getCall().getArgumentsList();
    return switch (expression.getCall().getOperator()) {
      case CAST ->
          arguments.stream().allMatch(from -> widens(from.getType(), expression.getType()));
      case SUBNET -> arguments.stream().skip(1).allMatch(Expression::hasLiteral);
      case TIME_BUCKET -> arguments.stream().limit(1).allMatch(Expression::hasLiteral);
      default -> TOTAL.contains(expression.getCall().getOperator());
    };
  }

  /** Sums of integers are computed in a type that holds them. Others can overflow. */
  private static boolean isTotal(Measure measure) {
    return switch (measure.getFunction()) {
      case COUNT, MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> true;
      case SUM -> INTEGERS.contains(measure.getType().getKind());
      default -> false;
    };
  }

  private static boolean isTotal(WindowCall call) {
    return call.getArgumentsCount() == 0
        && !call.getLower().hasDistance()
        && !call.getUpper().hasDistance();
  }

  private static boolean widens(Type from, Type to) {
    int place = INTEGERS.indexOf(from.getKind());
    return place >= 0 && INTEGERS.indexOf(to.getKind()) >= place;
  }
}
