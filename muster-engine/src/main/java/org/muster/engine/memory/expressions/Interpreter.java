package org.muster.engine.memory.expressions;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * Compiles expressions over some columns into {@link Scalar}s.
 *
 * <p>The {@link TextKernels} are slow, so they serve only a call that reads nothing but text
 * columns of a site's logs, such as a LIKE on the action. That is computed once for each distinct
 * value.
 */
public final class Interpreter {
  /** It bounds the depth of an expression into which many projections have been written. */
  private static final int MOST_CALLS = 300;

  /** With more, remembering the results costs more than DuckDB's pass over all the rows. */
  private static final int MOST_DISTINCT_VALUES = 50_000;

  private static final Set<Type.Kind> OFTEN_FEW =
      EnumSet.of(Type.Kind.BOOLEAN, Type.Kind.INTEGER, Type.Kind.TEXT);

  private final List<Type> columns;
  private final Heap heap;

  /** Whether each row that it is given differs from all before, so that it may use slow kernels. */
  private final boolean rowsAreDistinct;

  public Interpreter(List<Type> columns, Heap heap) {
    this(columns, heap, false);
  }

  private Interpreter(List<Type> columns, Heap heap, boolean rowsAreDistinct) {
    this.columns = columns;
    this.heap = heap;
    this.rowsAreDistinct = rowsAreDistinct;
  }

  /** Whether it can be compiled. Only the texts of logs are known to have few distinct values. */
  public static boolean supports(Expression expression, List<Type> columns, boolean ofLogs) {
    return Expressions.countCalls(expression) <= MOST_CALLS
        && isSupported(expression, columns, ofLogs, false);
  }

  private static boolean isSupported(
      Expression expression, List<Type> columns, boolean ofLogs, boolean rowsAreDistinct) {
    Interruption.check();
    return switch (expression.getKindCase()) {
      case COLUMN -> true;
      case LITERAL -> Constants.isPlain(expression.getLiteral(), expression.getType());
      case CALL -> {
        boolean distinct = rowsAreDistinct || (ofLogs && readsOnlyTexts(expression, columns));
        yield kernelOf(expression, columns, distinct).isPresent()
            && operands(expression).stream()
                .allMatch(operand -> isSupported(operand, columns, ofLogs, distinct));
      }
      case KIND_NOT_SET -> false;
    };
  }

  /** The fields of all the expressions, one after another. */
  public Scalar compile(List<Expression> expressions) {
    List<Scalar> scalars = expressions.stream().map(this::compile).toList();
    return page -> {
      List<Vector> fields = new ArrayList<>();
      for (int i = 0; i < scalars.size(); i++) {
        fields.addAll(scalars.get(i).evaluate(page));
      }
      return fields;
    };
  }

  /** The scalar throws {@link Fallback} where DuckDB might fail, or if the heap has no room. */
  public Scalar compile(Expression expression) {
    if (expression.hasColumn()) {
      return column(Field.positions(columns, List.of(expression.getColumn())));
    }
    Scalar scalar = rowByRow(expression);
    List<Integer> read = Expressions.columnsOf(expression);
    return !read.isEmpty()
            && read.stream().allMatch(column -> OFTEN_FEW.contains(columns.get(column).getKind()))
        ? new OncePerCombination(
            scalar, Field.positions(columns, read), columns, expression.getType())
        : scalar;
  }

  private static Scalar column(int[] fields) {
    return page -> {
      List<Vector> vectors = new ArrayList<>(fields.length);
      for (int field : fields) {
        vectors.add(page.field(field));
      }
      return vectors;
    };
  }

  private Scalar rowByRow(Expression expression) {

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
    if (!rowsAreDistinct
        && !isSupported(expression, columns, false, false)
        && readsOnlyTexts(expression, columns)) {
      return forEachDistinctValue(expression, result);
    }
    Kernel kernel =
        kernelOf(expression, columns, rowsAreDistinct)
            .orElseThrow(() -> new Fallback(Fallback.Reason.EXPRESSION))
            .get();
    List<Scalar> operands = operands(expression).stream().map(this::compile).toList();
    int[] room = {0};
    return page -> {
      if (page.size() > room[0]) {
        // Each call keeps its own results, and so does each constant among its operands.
        int fields = result.vectors().size() + operands.size();
        heap.requireHeap(page.size() - room[0], 2 * Long.BYTES * fields);
        room[0] = page.size();
      }
      List<List<Vector>> arguments = new ArrayList<>(operands.size());
      operands.forEach(operand -> arguments.add(operand.evaluate(page)));
      result.clear();
      result.vectors().forEach(vector -> vector.grow(page.size()));
      kernel.apply(arguments, result.vectors(), page.size());
      if (rowsAreDistinct) {
        heap.requireHeap(result.vector(0).textBytes(), 1);
      }
      return result.vectors();
    };
  }

  private Scalar forEachDistinctValue(Expression expression, Rows result) {
    List<Integer> read = Expressions.columnsOf(expression);
    List<Type> types = read.stream().map(columns::get).toList();
    Expression renumbered =
        Expressions.substitute(expression, column -> Expressions.column(read.indexOf(column)));
    Scalar arguments = compile(read.stream().map(Expressions::column).toList());
    Scalar ofDistinct = new Interpreter(types, heap, true).compile(renumbered);
    Page distinct = new Page(types);
    KeyTable seen = new KeyTable(Field.of(types));
    Rows values = Rows.empty(result.fields());
    int[] numbers = new int[Page.MOST_ROWS];
    return page -> {
      seen.add(arguments.evaluate(page), numbers);
      Fallback.unless(seen.count() <= MOST_DISTINCT_VALUES, Fallback.Reason.TOO_MUCH_TEXT);
      if (seen.count() > values.size()) {
        Rows unknown = new Rows(seen.keys(Rows.numbers(values.size(), seen.count())));
        distinct.turnTo(
            (field, target, _, count) -> target.append(unknown.vector(field), 0, count),
            Rows.numbers(0, unknown.size()),
            unknown.size());
        values.append(new Rows(ofDistinct.evaluate(distinct)));
        Fallback.unless(values.bytes() <= RowSink.RUN_BYTES, Fallback.Reason.TOO_MUCH_TEXT);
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

  private static Optional<Supplier<Kernel>> kernelOf(
      Expression call, List<Type> columns, boolean rowsAreDistinct) {
    List<Type> types = Expressions.typesOf(call.getCall().getArgumentsList(), columns);
    return Kernels.find(call, types)
        .or(() -> rowsAreDistinct ? TextKernels.find(call, types) : Optional.empty());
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
