package org.muster.engine.memory.expressions;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;

/** Doubles that stand in for exact numbers, which are far more costly to compute and to compare. */
public final class Estimates {
  /** An estimate is nearer than this share of itself. Each step loses less than 10^-15. */
  public static final double ERROR = 1e-11;

  /** A plan adds this to a number, so that its digits sort as it does. */
  static final String OFFSET = "5" + "0".repeat(39);

  /** An estimate with more steps might underflow. */
  private static final int MOST_DEPTH = 3;

  private static final Type DOUBLE =
      Type.newBuilder().setKind(Type.Kind.DOUBLE).setNullable(true).build();

  private Estimates() {}

  /** That of the number by which a key sorts: a decimal, or the text that stands for a quotient. */
  public static Optional<Expression> ofSortKey(Expression key, List<Type> columns) {
    if (key.hasCall() && key.getType().getKind() == Type.Kind.DECIMAL) {
      return of(key, columns, 0);
    }
    List<Expression> arguments = key.getCall().getArgumentsList();
    String constant = arguments.size() == 2 ? arguments.getLast().getLiteral().getText() : "";
    return switch (key.getCall().getOperator()) {
      case TRIM_RIGHT ->
          constant.equals("0") ? ofSortKey(arguments.getFirst(), columns) : Optional.empty();
      case CASE ->
          arguments.size() == 3
                  && arguments.getFirst().getCall().getOperator() == Call.Operator.FAIL_IF
              ? ofSortKey(arguments.getLast(), columns)
                  .map(
                      estimate ->
                          Expressions.call(
                              DOUBLE,
                              Call.Operator.CASE,
                              List.of(
                                  unrounded(arguments.getFirst()),
                                  Expressions.nullOf(DOUBLE),
                                  estimate)))
              : Optional.empty();
      case SUM_DIGITS -> {
        if (constant.equals("0.0")) {
          yield ofSortKey(arguments.getFirst(), columns);
        }
        yield constant.equals(OFFSET)
            ? of(arguments.getFirst(), columns, MOST_DEPTH)
            : Optional.empty();
      }
      default -> Optional.empty();
    };
  }

  /**
   * A check of a number's size need not round it first, which costs more than the estimate does.
   */
  private static Expression unrounded(Expression check) {
    Call call = check.getCall();
    if (call.getOperator() == Call.Operator.SIGNIFICANT_DIGITS) {
      return call.getArguments(0);
    }
    return check.hasCall()
        ? Expressions.call(
            check.getType(),
            call.getOperator(),
            Lists.transform(call.getArgumentsList(), Estimates::unrounded))
        : check;
  }

  /** There is none for a sum, whose terms might cancel. */
  private static Optional<Expression> of(Expression exact, List<Type> columns, int depth) {
    Type.Kind kind = Expressions.typeOf(exact, columns).getKind();
    if (kind == Type.Kind.DECIMAL || Kernels.WHOLE.contains(kind) || exact.hasLiteral()) {
      return Optional.of(Expressions.call(DOUBLE, Call.Operator.CAST, List.of(exact)));
    }
    Call call = exact.getCall();
    boolean divides = call.getOperator() == Call.Operator.QUOTIENT_DIGITS;
    if (depth == 0 || !(divides || call.getOperator() == Call.Operator.PRODUCT_DIGITS)) {
      return Optional.empty();
    }
    List<Expression> factors =
        call.getArgumentsList().stream()
            .flatMap(each -> of(each, columns, depth - 1).stream())
            .toList();
    return Optional.of(
            Expressions.call(
                DOUBLE, divides ? Call.Operator.DIVIDE : Call.Operator.MULTIPLY, factors))
        .filter(_ -> factors.size() == 2);
  }
}
