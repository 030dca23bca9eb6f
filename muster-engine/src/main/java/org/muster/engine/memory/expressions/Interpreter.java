package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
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
  /** It bounds the depth of an expression into which many projections have been written. */
  private static final int MOST_CALLS = 300;

  /** With more, the calls to DuckDB would cost more than one statement over all the rows. */
  private static final int MOST_DISTINCT_VALUES = 50_000;

  /** What an interpreter needs from the place where it runs. */
  public interface Delegate {
    /** Whether this many more rows may be held on the heap until the step ends. */
    boolean reserveHeap(long rows, int bytesPerRow);

    /** DuckDB's value of the expression for each row, in order. May throw {@link Fallback}. */
    Rows evaluate(Expression expression, List<Type> types, Rows rows);
  }

  private final List<Type> columns;
  private final Delegate delegate;

  public Interpreter(List<Type> columns, Delegate delegate) {
    this.columns = columns;
    this.delegate = delegate;
  }

  /** Whether it can be compiled. Only the texts of logs are known to have few distinct values. */
  public static boolean supports(Expression expression, List<Type> columns, boolean ofLogs) {
    return Expressions.countCalls(expression) <= MOST_CALLS
        && isSupported(expression, columns, ofLogs);
  }

  private static boolean isSupported(Expression expression, List<Type> columns, boolean ofLogs) {
    Interruption.check();
    return switch (expression.getKindCase()) {
      case COLUMN -> true;
      case LITERAL -> Constants.isPlain(expression.getLiteral(), expression.getType());
      case CALL ->
          (ofLogs && readsOnlyTexts(expression, columns))
              || (kernelOf(expression, columns).isPresent()
                  && operands(expression).stream()
                      .allMatch(operand -> isSupported(operand, columns, ofLogs)));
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

  /** The scalar throws {@link Fallback} where DuckDB might fail, or if the heap has no room. */
  public Scalar compile(Expression expression) {
    if (expression.hasColumn()) {
      int[] fields = Field.positions(columns, List.of(expression.getColumn()));
      return page -> Arrays.stream(fields).mapToObj(page::field).toList();
    }

    Rows result = Rows.empty(Field.of(expression.getType()));
    if (expression.hasLiteral()) {
      return page -> {
        if (result.size() != page.size()) {
          result.clear();
          Constants.append(expression.getLiteral(), result.vectors(), page.size());
        }
        return result.vectors();
      };
    }
    if (!isSupported(expression, columns, false) && readsOnlyTexts(expression, columns)) {
      return forEachDistinctValue(expression, result);
    }
    Kernel kernel = kernelOf(expression, columns).orElseThrow(Fallback::new).get();
    List<Scalar> operands = operands(expression).stream().map(this::compile).toList();
    int[] room = {0};
    return page -> {
      if (page.size() > room[0]) {
        // Each call keeps its own results, and so does each constant among its operands.
        int fields = result.vectors().size() + operands.size();
        Fallback.unless(delegate.reserveHeap(page.size() - room[0], 2 * Long.BYTES * fields));
        room[0] = page.size();
      }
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

  /** The arguments that are evaluated for each page. Lists are built into their kernels. */
  private static List<Expression> operands(Expression expression) {
    List<Expression> all = expression.getCall().getArgumentsList();
    return switch (expression.getCall().getOperator()) {
      case IN -> all.subList(0, 1);
      case IN_BUCKETS -> all.subList(2, all.size());
      default -> all;
    };
  }
}
