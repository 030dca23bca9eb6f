package org.muster.core.plan.checks;

import static org.muster.core.plan.checks.InvalidPlanException.unless;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.muster.core.plan.BucketSet;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Network;
import org.muster.core.plan.SortKey;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;
import org.muster.core.plan.WindowCall;

/**
 * Checks what is computed from the columns of one input. Each method gives the kind of its value.
 *
 * @param atSite whether this is stage 0
 */
record ExpressionChecker(List<Kind> input, boolean atSite) {
  private static final int MOST_DIGITS = 38;
  private static final Pattern DIGITS = Pattern.compile("-?[0-9]{1,40}(\\.[0-9]{1,40})?");

  static Kind kindOf(Type type) {
    unless(type.getKind() != Kind.UNRECOGNIZED, "an unknown type");
    unless(type.getScale() >= 0 && type.getScale() <= MOST_DIGITS, "a scale out of range");
    unless(
        type.getScale() == 0 || type.getKind() == Kind.DECIMAL,
        "a scale on another type than DECIMAL");
    return type.getKind();
  }

  static void checkLiteral(Literal literal, Kind kind) {
    boolean suits =
        switch (literal.getValueCase()) {
          case VALUE_NOT_SET -> true;
          case BOOLEAN -> kind == Kind.BOOLEAN;
          case INTEGER ->
              switch (kind) {
                case INTEGER, DATE -> literal.getInteger() == (int) literal.getInteger();
                case BIGINT, TIMESTAMP, INTERVAL -> true;
                default -> false;
              };
          case DIGITS ->
              (kind == Kind.HUGEINT || kind == Kind.DECIMAL)
                  && DIGITS.matcher(literal.getDigits()).matches();
          case FLOATING -> kind == Kind.DOUBLE;
          case TEXT -> kind == Kind.TEXT;
          case NETWORK -> suits(literal.getNetwork(), kind);
        };
    if (!suits) {
      throw new InvalidPlanException("a literal that is not of its type, " + kind);
    }
  }

  /** The engine reads an INET as one address, so its prefix length must not say otherwise. */
  private static boolean suits(Network network, Kind kind) {
    int width = Byte.SIZE * network.getAddress().size();
    return (width == 32 || width == 128)
        && OperatorTypes.ADDRESS.contains(kind)
        && network.getBits() <= width
        && network.getBits() >= (kind == Kind.INET ? width : 0);
  }

  Kind column(int position) {
    unless(position >= 0 && position < input.size(), "no such column");
    return input.get(position);
  }

  List<Kind> columns(List<Integer> positions) {
    List<Kind> kinds = new ArrayList<>(positions.size());
    for (int position : positions) {
      kinds.add(column(position));
    }
    return kinds;
  }

  void checkOrder(List<SortKey> keys) {
    keys.forEach(key -> column(key.getColumn()));
  }

  void checkCondition(Expression condition) {
    unless(expression(condition) == Kind.BOOLEAN, "a condition that is not a boolean");
  }

  List<Kind> expressions(List<Expression> expressions) {
    List<Kind> kinds = new ArrayList<>(expressions.size());
    for (Expression expression : expressions) {
      kinds.add(expression(expression));
    }
    return kinds;
  }

  Kind measure(Measure measure) {
    Kind kind = kindOf(measure.getType());
    List<Kind> arguments = columns(measure.getArgumentsList());
    if (!new OperatorTypes(kind, arguments).suit(measure.getFunction())) {
      throw mismatch(measure.getFunction(), arguments, kind);
    }
    unless(
        !measure.hasFilter() || column(measure.getFilter()) == Kind.BOOLEAN,
        "a filter that is not a boolean");
    checkOrder(measure.getOrderByList());
    return kind;
  }

  Kind windowCall(WindowCall call) {
    Kind kind = kindOf(call.getType());
    List<Kind> arguments = expressions(call.getArgumentsList());
    if (!new OperatorTypes(kind, arguments).suit(call.getFunction())) {
      throw mismatch(call.getFunction(), arguments, kind);
    }
    unless(
        call.getFunction() == WindowCall.Function.MEASURE
            ? OperatorTypes.alike(measure(call.getMeasure()), kind)
            : !call.hasMeasure(),
        "a window function that does not fit its measure");
    call.getPartitionByList().forEach(this::column);
    checkOrder(call.getOrderByList());
    checkBound(call, call.getLower());
    checkBound(call, call.getUpper());
    return kind;
  }

  private void checkBound(WindowCall call, WindowCall.Bound bound) {
    switch (bound.getKind()) {
      case UNBOUNDED, CURRENT_ROW -> {}
      case PRECEDING, FOLLOWING -> {
        unless(call.getRows() || call.getOrderByCount() == 1, "a range needs one sort key");
        // A distance has no type of its own. It is a number of rows, or is added to the sort key.
        Literal distance = bound.getDistance();
        checkLiteral(
            distance,
            distance.hasDigits()
                ? Kind.DECIMAL
                : distance.hasFloating() ? Kind.DOUBLE : Kind.BIGINT);
      }
      case UNRECOGNIZED -> throw new InvalidPlanException("an unknown bound of a window");
    }
  }

  private Kind expression(Expression expression) {
    Kind kind = kindOf(expression.getType());
    switch (expression.getKindCase()) {
      case COLUMN ->
          unless(
              OperatorTypes.alike(column(expression.getColumn()), kind),
              "a column that is not of its type");
      case LITERAL -> checkLiteral(expression.getLiteral(), kind);
      case CALL -> checkCall(expression.getCall(), kind);
      case KIND_NOT_SET -> throw new InvalidPlanException("an empty expression");
    }
    return kind;
  }

  private void checkCall(Call call, Kind result) {
    List<Kind> arguments = expressions(call.getArgumentsList());
    if (!new OperatorTypes(result, arguments).suit(call.getOperator())) {
      throw mismatch(call.getOperator(), arguments, result);
    }
    unless(
        atSite || call.getOperator() != Call.Operator.SITE_NAME,
        "only the first stage runs at a site");
    if (call.getOperator() == Call.Operator.BUCKET
        || call.getOperator() == Call.Operator.IN_BUCKETS) {
      unless(call.getArguments(0).getLiteral().getInteger() > 0, "no fixed number of buckets");
    }
    if (call.getOperator() == Call.Operator.IN_BUCKETS) {
      checkBucketSet(call.getArguments(1).getLiteral());
    }
  }

  private static void checkBucketSet(Literal listed) {
    unless(listed.hasText(), "buckets that are not listed");
    try {
      var _ = BucketSet.parse(listed.getText());
    } catch (NumberFormatException e) {
      throw new InvalidPlanException("a malformed set of buckets");
    }
  }

  private static InvalidPlanException mismatch(Enum<?> function, List<Kind> takes, Kind gives) {
    return new InvalidPlanException(
        "%s does not take %s and give %s"
            .formatted(function, takes.stream().limit(8).toList(), gives));
  }
}
