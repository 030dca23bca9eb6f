package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * Compiles expressions over some columns into {@link Scalar}s.
 *
 * <p>A call with a kernel is computed here. Any other call that reads only text columns of a site's
 * logs, such as a LIKE on the action, is computed by DuckDB, once for each distinct value.
 */
public final class Interpreter {
  /** Each operation owns room for a page of its results, so a hostile plan must not have many. */
  private static final int MOST_OPERATIONS = 400;

  /** With more, the calls to DuckDB would cost more than one statement over all the rows. */
  private static final int MOST_DISTINCT_VALUES = 50_000;

  /** Computes what has no kernel. */
  public interface Delegate {
    /** The expression's value for each of the rows, in order. May throw {@link Fallback}. */
    Rows evaluate(Expression expression, List<Type> types, Rows rows);
  }

  private final List<Type> columns;
  private final Delegate delegate;
  private int operations;

  public Interpreter(List<Type> columns, Delegate delegate) {
    this.columns = columns;
    this.delegate = delegate;
  }

  /** Whether it can be compiled. Only the texts of logs are known to have few distinct values. */
  public static boolean supports(Expression expression, List<Type> columns, boolean ofLogs) {
    return switch (expression.getKindCase()) {
      case COLUMN -> true;
      case LITERAL -> Constants.isPlain(expression.getLiteral(), expression.getType());
      case CALL ->
          (ofLogs && readsOnlyTexts(expression, columns))
              || (kernelOf(expression, columns).isPresent()
                  && operands(expression).stream()
                      .allMatch(operand -> supports(operand, columns, ofLogs)));
      case KIND_NOT_SET -> false;
    };
  }

  /** The fields of all the expressions, one after another. */
  public Scalar compile(List<Expression> expressions) {
    List<Scalar> scalars = expressions.stream().map(this::compile).toList();
    return page -> {
      List<Vector> fields = new ArrayList<>();
      scalars.forEach(scalar -> fields.addAll(scalar.evaluate(page)));
      return fields;
    };
  }

  /** Throws {@link Fallback} if it is not supported, or is too large. */
  public Scalar compile(Expression expression) {
    if (expression.hasColumn()) {
      int[] fields = Field.positions(columns, List.of(expression.getColumn()));
      return page -> Arrays.stream(fields).mapToObj(page::field).toList();
    }
    Fallback.unless(++operations <= MOST_OPERATIONS);
    Rows result = Rows.empty(Field.of(expression.getType()));
    if (expression.hasLiteral()) {
      return page -> {
        result.clear();
        Constants.append(expression.getLiteral(), result.vectors(), page.size());
        return result.vectors();
      };
    }
    if (!supports(expression, columns, false) && readsOnlyTexts(expression, columns)) {
      return forEachDistinctValue(expression, result);
    }
    Kernel kernel = kernelOf(expression, columns).orElseThrow(Fallback::new).get();
    List<Scalar> operands = operands(expression).stream().map(this::compile).toList();
    return page -> {
      List<List<Vector>> arguments = new ArrayList<>(operands.size());
      operands.forEach(operand -> arguments.add(operand.evaluate(page)));
      result.clear();
      result.vectors().forEach(vector -> vector.grow(page.size()));
      kernel.apply(arguments, result.vectors(), page.size());
      return result.vectors();
    };
  }

  private Scalar forEachDistinctValue(Expression expression, Rows result) {
    List<Integer> read = Expressions.columnsOf(expression);
    List<Type> types = read.stream().map(columns::get).toList();
    Expression renumbered =
        Expressions.substitute(expression, column -> Expressions.column(read.indexOf(column)));
    Scalar arguments = compile(read.stream().map(Expressions::column).toList());
    KeyTable seen = new KeyTable(Field.of(types));
    Rows values = Rows.empty(result.fields());
    int[] numbers = new int[Page.MOST_ROWS];
    return page -> {
      seen.add(arguments.evaluate(page), numbers);
      Fallback.unless(seen.count() <= MOST_DISTINCT_VALUES);
      if (seen.count() > values.size()) {
        Rows unknown = new Rows(seen.keys(Rows.numbers(values.size(), seen.count())));
        values.append(delegate.evaluate(renumbered, types, unknown));
        Fallback.unless(values.bytes() <= RowSink.RUN_BYTES);
      }
      result.clear();
      result.append(values, numbers, 0, page.size());
      return result.vectors();
    };
  }

  private static boolean readsOnlyTexts(Expression expression, List<Type> columns) {
    List<Integer> read = Expressions.columnsOf(expression);
    return !read.isEmpty()
        && read.stream().allMatch(column -> columns.get(column).getKind() == Type.Kind.TEXT);
  }

  private static Optional<Supplier<Kernel>> kernelOf(Expression call, List<Type> columns) {
    return Kernels.find(call, Expressions.typesOf(call.getCall().getArgumentsList(), columns));
  }

  /** The arguments that are evaluated for each page. The list of an IN is built into its kernel. */
  private static List<Expression> operands(Expression expression) {
    List<Expression> all = expression.getCall().getArgumentsList();
    return expression.getCall().getOperator() == Call.Operator.IN ? all.subList(0, 1) : all;
  }
}
