package org.muster.engine.memory.expressions;

import com.google.common.collect.ImmutableList;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Type;

/** Builds and takes apart the expressions of a plan. */
public final class Expressions {
  /** Every query needs these many times, and a message remembers its size and its hash. */
  private static final ImmutableList<Expression> FIRST_COLUMNS =
      IntStream.range(0, 64)
          .mapToObj(Expressions::newColumn)
          .collect(ImmutableList.toImmutableList());

  private static final Expression TRUTH =
      literal(Type.Kind.BOOLEAN, Literal.newBuilder().setBoolean(true));

  private Expressions() {}

  public static Expression column(int position) {
    return position >= 0 && position < FIRST_COLUMNS.size()
        ? FIRST_COLUMNS.get(position)
        : newColumn(position);
  }

  private static Expression newColumn(int position) {
    return Expression.newBuilder().setColumn(position).build();
  }

  public static List<Expression> columns(int count) {
    return count <= FIRST_COLUMNS.size()
        ? FIRST_COLUMNS.subList(0, count)
        : IntStream.range(0, count).mapToObj(Expressions::column).toList();
  }

  public static Expression literal(Type.Kind kind, Literal.Builder value) {
    return Expression.newBuilder()
        .setType(Type.newBuilder().setKind(kind))
        .setLiteral(value)
        .build();
  }

  public static Expression nullOf(Type type) {
    return Expression.newBuilder().setType(type).setLiteral(Literal.getDefaultInstance()).build();
  }

  public static Expression truth() {
    return TRUTH;
  }

  public static Expression text(String text) {
    return literal(Type.Kind.TEXT, Literal.newBuilder().setText(text));
  }

  public static Expression call(Type type, Call.Operator operator, List<Expression> arguments) {
    return Expression.newBuilder()
        .setType(type)
        .setCall(Call.newBuilder().setOperator(operator).addAllArguments(arguments))
        .build();
  }

  public static Expression condition(Call.Operator operator, Expression... arguments) {
    return call(TRUTH.getType(), operator, List.of(arguments));
  }

  public static List<Type> typesOf(List<Expression> expressions, List<Type> columns) {
    List<Type> types = new ArrayList<>(expressions.size());
    for (Expression each : expressions) {
      types.add(typeOf(each, columns));
    }
    return types;
  }

  public static Type typeOf(Expression expression, List<Type> columns) {
    return expression.hasColumn() ? columns.get(expression.getColumn()) : expression.getType();
  }

  /** The conditions that must all hold for this one to. */
  public static List<Expression> conjuncts(Expression condition) {
    Call call = condition.getCall();
    if (call.getOperator() != Call.Operator.AND || call.getArgumentsCount() == 0) {
      return List.of(condition);
    }
    List<Expression> parts = new ArrayList<>();
    for (int i = 0; i < call.getArgumentsCount(); i++) {
      parts.addAll(conjuncts(call.getArguments(i)));
    }
    return parts;
  }

  /** The expression with another in the place of each column. */
  public static Expression substitute(Expression expression, IntFunction<Expression> ofColumn) {
    return mapLeaves(
        expression, leaf -> leaf.hasColumn() ? ofColumn.apply(leaf.getColumn()) : leaf);
  }

  public static List<Expression> substitute(
      List<Expression> expressions, IntFunction<Expression> ofColumn) {
    List<Expression> results = new ArrayList<>(expressions.size());
    for (Expression each : expressions) {
      results.add(each.hasColumn() ? ofColumn.apply(each.getColumn()) : substitute(each, ofColumn));
    }
    return results;
  }

  /** The expression with the site's name written out. */
  public static Expression atSite(Expression expression, String site) {
    return mapLeaves(
        expression,
        leaf -> leaf.getCall().getOperator() == Call.Operator.SITE_NAME ? text(site) : leaf);
  }

  /** Whether every column that it reads is among the first so many. */
  public static boolean readsOnly(Expression expression, int width) {
    Call call = expression.getCall();
    for (int i = 0; i < call.getArgumentsCount(); i++) {
      if (!readsOnly(call.getArguments(i), width)) {
        return false;
      }
    }
    return !expression.hasColumn()
        || (expression.getColumn() >= 0 && expression.getColumn() < width);
  }

  /** In ascending order, and each once. */
  public static List<Integer> columnsOf(Expression expression) {
    Set<Integer> columns = new TreeSet<>();
    addColumns(expression, columns);
    return List.copyOf(columns);
  }

  private static void addColumns(Expression expression, Set<Integer> columns) {
    if (expression.hasColumn()) {
      columns.add(expression.getColumn());
    }
    Call call = expression.getCall();
    for (int i = 0; i < call.getArgumentsCount(); i++) {
      addColumns(call.getArguments(i), columns);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A tree in which no leaf is replaced is not built again.
  private static Expression mapLeaves(Expression expression, UnaryOperator<Expression> change) {
    Call call = expression.getCall();
    if (call.getArgumentsCount() == 0) {
      return change.apply(expression);
    }
    List<Expression> arguments = new ArrayList<>(call.getArgumentsCount());
    boolean isChanged = false;
    for (Expression argument : call.getArgumentsList()) {
      Expression mapped = mapLeaves(argument, change);
      isChanged |= mapped != argument;
      arguments.add(mapped);
    }
    return isChanged ? call(expression.getType(), call.getOperator(), arguments) : expression;
  }
}
