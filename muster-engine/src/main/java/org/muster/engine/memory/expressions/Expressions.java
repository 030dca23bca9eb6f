package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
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
  private static final Expression[] FIRST_COLUMNS =
      IntStream.range(0, 64).mapToObj(Expressions::newColumn).toArray(Expression[]::new);

  /** By their number. */
  private static final List<List<Expression>> LISTS_OF_COLUMNS =
      IntStream.range(0, FIRST_COLUMNS.length).mapToObj(Expressions::newColumns).toList();

  private static final Expression TRUTH =
      literal(Type.Kind.BOOLEAN, Literal.newBuilder().setBoolean(true));

  private Expressions() {}

  public static Expression column(int position) {
    return position >= 0 && position < FIRST_COLUMNS.length
        ? FIRST_COLUMNS[position]
        : newColumn(position);
  }

  private static Expression newColumn(int position) {
    return Expression.newBuilder().setColumn(position).build();
  }

  public static List<Expression> columns(int count) {
    return count < FIRST_COLUMNS.length ? LISTS_OF_COLUMNS.get(count) : newColumns(count);
  }

  private static List<Expression> newColumns(int count) {
    return IntStream.range(0, count).mapToObj(Expressions::column).toList();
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
    Call.Builder call = Call.newBuilder().setOperator(operator);
    for (int i = 0, count = arguments.size(); i < count; i++) {
      call.addArguments(arguments.get(i));
    }
    return Expression.newBuilder().setType(type).setCall(call).build();
  }

  public static Expression condition(Call.Operator operator, Expression... arguments) {
    return call(TRUTH.getType(), operator, List.of(arguments));
  }

  public static List<Type> typesOf(List<Expression> expressions, List<Type> columns) {
    int count = expressions.size();
    List<Type> types = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      types.add(typeOf(expressions.get(i), columns));
    }
    return types;
  }

  public static Type typeOf(Expression expression, List<Type> columns) {
    return expression.hasColumn() ? columns.get(expression.getColumn()) : expression.getType();
  }

  /** The conditions that must all hold for this one to. */
  public static List<Expression> conjuncts(Expression condition) {
    List<Expression> parts = new ArrayList<>();
    addConjuncts(condition, parts);
    return parts;
  }

  public static void addConjuncts(Expression condition, List<Expression> parts) {
    int count = argumentCount(condition);
    if (count == 0 || condition.getCall().getOperator() != Call.Operator.AND) {
      parts.add(condition);
      return;
    }
    for (int i = 0; i < count; i++) {
      addConjuncts(condition.getCall().getArguments(i), parts);
    }
  }

  /** Most expressions are leaves, whose empty lists need not be asked. */
  static int argumentCount(Expression expression) {
    return expression.hasCall() ? expression.getCall().getArgumentsCount() : 0;
  }

  /** The expression with another in the place of each column. */
  public static Expression substitute(Expression expression, IntFunction<Expression> ofColumn) {
    return mapLeaves(
        expression, leaf -> leaf.hasColumn() ? ofColumn.apply(leaf.getColumn()) : leaf);
  }

  public static List<Expression> substitute(
      List<Expression> expressions, IntFunction<Expression> ofColumn) {
    int count = expressions.size();
    List<Expression> results = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      Expression each = expressions.get(i);
      results.add(each.hasColumn() ? ofColumn.apply(each.getColumn()) : substitute(each, ofColumn));
    }
    return results;
  }

  /** A CASE with other values in its branches. Empty for another call, or if a branch gets none. */
  public static Optional<Expression> mapBranches(
      Expression choice, Type type, Function<Expression, Optional<Expression>> change) {
    List<Expression> arguments = new ArrayList<>(choice.getCall().getArgumentsList());
    if (choice.getCall().getOperator() != Call.Operator.CASE || arguments.size() % 2 == 0) {
      return Optional.empty();
    }
    for (int place = 0; place < arguments.size(); place++) {
      if (place % 2 == 1 || place == arguments.size() - 1) {
        Optional<Expression> value = change.apply(arguments.get(place));
        if (value.isEmpty()) {
          return value;
        }
        arguments.set(place, value.get());
      }
    }
    return Optional.of(call(type, Call.Operator.CASE, arguments));
  }

  /** The expression with the site's name written out, and the tests of that name decided. */
  @SuppressWarnings("ReferenceEquality") // Few expressions have the name.
  public static Expression atSite(Expression expression, String site) {
    Expression named =
        mapLeaves(
            expression,
            leaf -> leaf.getCall().getOperator() == Call.Operator.SITE_NAME ? text(site) : leaf);
    return named == expression ? expression : KnownTruths.foldConjuncts(named);
  }

  /** Whether every column that it reads is among the first so many. */
  public static boolean readsOnly(Expression expression, int width) {
    for (int i = 0, count = argumentCount(expression); i < count; i++) {
      if (!readsOnly(expression.getCall().getArguments(i), width)) {
        return false;
      }
    }
    return !expression.hasColumn()
        || (expression.getColumn() >= 0 && expression.getColumn() < width);
  }

  /** In ascending order, and each once. */
  public static List<Integer> columnsOf(Expression expression) {
    List<Integer> columns = new ArrayList<>();
    addColumns(expression, columns);
    return columns;
  }

  private static void addColumns(Expression expression, List<Integer> columns) {
    int found =
        expression.hasColumn() ? Collections.binarySearch(columns, expression.getColumn()) : 0;
    if (found < 0) {
      columns.add(~found, expression.getColumn());
    }
    for (int i = 0, count = argumentCount(expression); i < count; i++) {
      addColumns(expression.getCall().getArguments(i), columns);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A tree in which no leaf is replaced is not built again.
  private static Expression mapLeaves(Expression expression, UnaryOperator<Expression> change) {
    int count = argumentCount(expression);
    if (count == 0) {
      return change.apply(expression);
    }
    Call call = expression.getCall();
    List<Expression> arguments = new ArrayList<>(count);
    boolean isChanged = false;
    for (int i = 0; i < count; i++) {
      Expression argument = call.getArguments(i);
      Expression mapped = mapLeaves(argument, change);
      isChanged |= mapped != argument;
      arguments.add(mapped);
    }
    return isChanged ? call(expression.getType(), call.getOperator(), arguments) : expression;
  }
}
