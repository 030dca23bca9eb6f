package org.muster.engine.memory.expressions;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.muster.core.plan.Call;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.core.runtime.Interruption;
import org.muster.engine.rows.DigitsFunction;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.KeyTable;

/**
 * Compiles expressions over some columns into {@link Scalar}s. A call that occurs several times is
 * computed once for each page, and one that reads no column once in all. The slow {@link
 * RowKernels} are given only distinct values, and only the rows that reach their branch of a CASE.
 */
public final class Interpreter {
  /** It bounds the depth of an expression into which many projections have been written. */
  private static final int MOST_DISTINCT_CALLS = 300;

  /** These may fail, or cost far more than picking out the rows that need them does. */
  private static final Set<Call.Operator> WORTH_AVOIDING =
      EnumSet.of(
          Call.Operator.DIVIDE,
          Call.Operator.MODULO,
          Call.Operator.FAIL_IF,
          Call.Operator.SQRT,
          Call.Operator.LN,
          Call.Operator.LOG10,
          Call.Operator.EXP,
          Call.Operator.POWER,
          Call.Operator.SIGNIFICANT_DIGITS);

  /** The values of other kinds, such as times and sums, seldom come twice. */
  private static final Set<Type.Kind> RECURRING =
      EnumSet.of(
          Type.Kind.BOOLEAN, Type.Kind.INTEGER, Type.Kind.TEXT, Type.Kind.INET, Type.Kind.CIDR);

  private static final Set<Type.Kind> WHOLE = EnumSet.copyOf(Kernels.WHOLE);

  private static final Set<Type.Kind> OFTEN_FEW =
      EnumSet.of(Type.Kind.BOOLEAN, Type.Kind.INTEGER, Type.Kind.TEXT);

  /** How far a program's caller has already thinned out the rows. */
  private enum Input {
    ALL_ROWS,
    PERHAPS_COMBINATIONS,
    /** Only what reads no column would be computed twice. */
    DISTINCT_CODES,
    DISTINCT_ROWS
  }

  private final List<Type> columns;
  private final Heap heap;

  /** Empty until a column is read. */
  private int[] firstFields = {};

  public Interpreter(List<Type> columns, Heap heap) {
    this.columns = columns;
    this.heap = heap;
  }

  /** Whether it can be compiled. */
  public static boolean supports(Expression expression, List<Type> columns) {
    return expression.hasColumn()
        || isSupported(new Decimals(columns).rewrite(expression), columns, new HashSet<>());
  }

  private static boolean isSupported(
      Expression expression, List<Type> columns, Set<Expression> seen) {
    if (!expression.hasCall()) {
      return expression.hasColumn()
          || (expression.hasLiteral()
              && Constants.isPlain(expression.getLiteral(), expression.getType()));
    }
    if (!seen.add(expression)) {
      return true;
    }
    Interruption.check();
    List<Type> types = argumentTypes(expression, columns);
    if (seen.size() > MOST_DISTINCT_CALLS
        || (Kernels.find(expression, types).isEmpty()
            && RowKernels.find(expression, types).isEmpty())) {
      return false;
    }
    for (Expression operand : operands(expression)) {
      if (!isSupported(operand, columns, seen)) {
        return false;
      }
    }
    return true;
  }

  /** The fields of all the expressions, one after another. */
  public Scalar compile(List<Expression> expressions) {
    return programOf(expressions, Input.ALL_ROWS);
  }

  /** The scalar throws {@link Fallback} where DuckDB might fail, or if the heap has no room. */
  public Scalar compile(Expression expression) {
    return expression.hasColumn() ? column(expression.getColumn()) : compile(List.of(expression));
  }

  /** The same, for a caller that gives it each value of the columns only once. */
  public Scalar compileForDistinctRows(Expression expression) {
    return programOf(List.of(expression), Input.DISTINCT_CODES);
  }

  /**
   * Gives the place of a text among some, which grow. It is computed once for each value of some
   * whole numbers, which must decide it.
   */
  public Scalar compileAsPlaces(Expression text, List<Expression> numbers, Vector texts) {
    Scalar spelled = programOf(List.of(text), Input.DISTINCT_ROWS);
    Vector places = new Vector(Field.INTEGER);
    HeapPeak room = new HeapPeak(heap);
    Scalar placed =
        page -> {
          places.clear();
          places.appendPlaces(spelled.evaluate(page).getFirst(), texts::intern);
          room.reach(texts.textBytes());
          return List.of(places);
        };
    Type type = Type.newBuilder().setKind(Type.Kind.INTEGER).setNullable(true).build();
    return new DistinctValues(
        Expressions.typesOf(numbers, columns),
        compile(numbers),
        type,
        placed,
        new Page(columns),
        heap);
  }

  private Scalar programOf(List<Expression> expressions, Input input) {
    Decimals decimals = new Decimals(columns);
    List<Expression> rewritten = new ArrayList<>(expressions);
    for (int i = 0; i < rewritten.size(); i++) {
      rewritten.set(i, decimals.rewrite(rewritten.get(i)));
    }
    return new Program(rewritten, input);
  }

  /** Expressions that are all evaluated on the same page, and so can share their calls' results. */
  private final class Program implements Scalar {
    private final Input input;
    private final Map<Expression, Program.OncePerPage> calls = new HashMap<>();
    private final Map<List<SortableQuotient.Operand>, SortableQuotient> quotients = new HashMap<>();
    private final Map<Expression, Program.OncePerPage> outer;
    private final List<Scalar> outputs;
    private long pages;

    Program(List<Expression> expressions, Input input) {
      this(expressions, input, Map.of());
    }

    /**
     * That of a branch, which is given some rows of a page on which these calls may have been made.
     */
    Program(List<Expression> expressions, Input input, Map<Expression, Program.OncePerPage> outer) {
      this.outer = outer;
      this.input = input;
      outputs = scalarsOf(expressions);
    }

    @Override
    public List<Vector> evaluate(Page page) {
      pages++;
      if (outputs.size() == 1) {
        return outputs.get(0).evaluate(page);
      }
      List<Vector> fields = new ArrayList<>(outputs.size() + 2);
      for (int i = 0; i < outputs.size(); i++) {
        Scalar.addFields(outputs.get(i), page, fields);
      }
      return fields;
    }

    private List<Scalar> scalarsOf(List<Expression> expressions) {
      List<Scalar> scalars = new ArrayList<>(expressions.size());
      for (Expression expression : expressions) {
        scalars.add(scalarOf(expression));
      }
      return scalars;
    }

    private Scalar scalarOf(Expression expression) {
      if (!expression.hasCall()) {
        return expression.hasColumn() ? column(expression.getColumn()) : constant(expression);
      }
      OncePerPage scalar = calls.get(expression);
      if (scalar == null) {
        Scalar own = forEachCombination(expression).orElseGet(() -> call(expression));
        OncePerPage ofAll = outer.get(expression);
        scalar = new OncePerPage(ofAll == null ? own : ofAll.pickedOr(own));
        calls.put(expression, scalar);
      }
      return scalar;
    }

    /** Empty unless this is the outermost call that reads only columns with few values. */
    private Optional<Scalar> forEachCombination(Expression expression) {
      List<Integer> read =
          input == Input.ALL_ROWS && readsOnly(OFTEN_FEW, expression)
              ? Expressions.columnsOf(expression)
              : List.of();
      if (read.isEmpty()) {
        return Optional.empty();
      }
      Scalar ofRows = new Program(List.of(expression), Input.PERHAPS_COMBINATIONS);
      return Optional.of(
          new OncePerCombination(
              ofRows, Field.positions(columns, read), columns, expression.getType(), heap));
    }

    private Scalar call(Expression expression) {
      Optional<SortableQuotient.Piece> piece = SortableQuotient.pieceOf(expression, columns);
      if (piece.isEmpty()) {
        return byKernel(expression);
      }
      SortableQuotient quotient = quotients.get(piece.get().operands());
      if (quotient == null) {
        quotient = new SortableQuotient(piece.get(), this::scalarOf, () -> pages, heap);
        quotients.put(piece.get().operands(), quotient);
      }
      return quotient.scalarOf(
          piece.get(), expression.getType(), Suppliers.memoize(() -> byKernel(expression)));
    }

    private Scalar byKernel(Expression expression) {
      List<Expression> operands =
          DigitsFormula.within(expression)
              .map(formula -> new DigitsFormula(formula).operands())
              .orElseGet(() -> operands(expression));
      if (expression.getCall().getOperator() == Call.Operator.CASE
          && isWorthAvoiding(operands.subList(1, operands.size()))) {
        List<Scalar> branches = Lists.newArrayList(scalarOf(operands.getFirst()));
        for (Expression later : operands.subList(1, operands.size())) {
          Supplier<Scalar> branch =
              Suppliers.memoize(() -> new Program(List.of(later), input, calls));
          branches.add(page -> branch.get().evaluate(page));
        }
        return new Branches(branches, expression.getType(), columns);
      }
      List<Type> types = argumentTypes(expression, columns);
      Optional<Supplier<Kernel>> quick = Kernels.find(expression, types);
      Optional<Scalar> remembered =
          quick.isPresent()
                  || input == Input.DISTINCT_ROWS
                  || (input == Input.DISTINCT_CODES && !readsOnly(Set.of(), expression))
              ? Optional.empty()
              : forEachDistinctValue(expression);
      if (remembered.isPresent()) {
        return remembered.get();
      }
      Kernel kernel =
          quick
              .or(() -> RowKernels.find(expression, types))
              .orElseThrow(() -> new Fallback(Fallback.Reason.EXPRESSION))
              .get();
      Type type = expression.getType();
      boolean isChoice =
          quick.isPresent() && expression.getCall().getOperator() == Call.Operator.CASE;
      Scalar whole = new Application(kernel, scalarsOf(operands), isChoice, type, heap);
      Optional<Integer> monotone = OncePerBlock.columnOf(expression.getCall(), columns);
      return monotone.isPresent() ? new OncePerBlock(whole, monotone.get(), columns, type) : whole;
    }

    private final class OncePerPage implements Scalar {
      private final Scalar scalar;
      private long computedAt;
      private List<Vector> values = List.of();

      OncePerPage(Scalar scalar) {
        this.scalar = scalar;
      }

      /** For some of a page's rows: what this has computed for all of them, if it has. */
      Scalar pickedOr(Scalar otherwise) {
        return some -> {
          if (computedAt != pages) {
            return otherwise.evaluate(some);
          }
          Rows all = new Rows(values);
          return all.size() == some.size()
              ? values
              : all.pick(some.placesInOther(), some.size()).vectors();
        };
      }

      @Override
      public List<Vector> evaluate(Page page) {
        if (computedAt != pages) {
          values = scalar.evaluate(page);
          computedAt = pages;
        }
        return values;
      }
    }
  }

  private boolean readsOnly(Set<Type.Kind> kinds, Expression expression) {
    for (int i = 0, count = Expressions.argumentCount(expression); i < count; i++) {
      if (!readsOnly(kinds, expression.getCall().getArguments(i))) {
        return false;
      }
    }
    return !expression.hasColumn() || kinds.contains(columns.get(expression.getColumn()).getKind());
  }

  private Scalar column(int column) {
    if (firstFields.length == 0) {
      firstFields = Field.firsts(columns);
    }
    QueryException.checkPlan(column >= 0 && column < firstFields.length - 1, "no such column");
    return new ColumnFields(firstFields[column], firstFields[column + 1]);
  }

  /** A page's fields, from one to just before another. */
  private static final class ColumnFields implements Scalar {
    private final int first;
    private final int end;
    private final List<Vector> result;

    ColumnFields(int first, int end) {
      this.first = first;
      this.end = end;
      result = new ArrayList<>(end - first);
    }

    @Override
    public List<Vector> evaluate(Page page) {
      result.clear();
      for (int field = first; field < end; field++) {
        result.add(page.field(field));
      }
      return result;
    }
  }

  private static Scalar constant(Expression literal) {
    Rows result = Rows.empty(Field.of(literal.getType()));
    return page -> {
      Vector first = result.vector(0);
      // A kernel may have spelled the number out, which hides that it repeats.
      if (result.size() != page.size() || (first.isPlain() && !first.repeats())) {
        result.clear();
        Constants.append(literal.getLiteral(), literal.getType(), result.vectors(), page.size());
      }
      return result.vectors();
    };
  }

  /** Empty if the columns that the expression reads are unlikely to repeat their values. */
  private Optional<Scalar> forEachDistinctValue(Expression expression) {
    if (!readsOnly(RECURRING, expression)
        && !(isCutFromDigits(expression) && readsOnly(WHOLE, expression))) {
      return Optional.empty();
    }
    List<Expression> read = Lists.transform(Expressions.columnsOf(expression), Expressions::column);
    List<Expression> keys = read.isEmpty() ? List.of(Expressions.truth()) : read;
    List<Type> types = Expressions.typesOf(keys, columns);
    if (!KeyTable.suits(types)) {
      return Optional.empty();
    }
    Scalar ofDistinct = new Program(List.of(expression), Input.DISTINCT_ROWS);
    return Optional.of(
        new DistinctValues(
            types, compile(keys), expression.getType(), ofDistinct, new Page(columns), heap));
  }

  /** A piece of an exact summand costs microseconds, which repays looking even for sizes again. */
  private static boolean isCutFromDigits(Expression piece) {
    return Kernels.WHOLE.contains(piece.getType().getKind()) && hasDigits(piece);
  }

  private static boolean hasDigits(Expression expression) {
    return DigitsFunction.of(expression.getCall().getOperator()).isPresent()
        || expression.getCall().getArgumentsList().stream().anyMatch(Interpreter::hasDigits);
  }

  private boolean isWorthAvoiding(List<Expression> expressions) {
    for (Expression each : expressions) {
      if (each.hasCall()
          && (WORTH_AVOIDING.contains(each.getCall().getOperator())
              || Kernels.find(each, argumentTypes(each, columns)).isEmpty()
              || isWorthAvoiding(operands(each)))) {
        return true;
      }
    }
    return false;
  }

  private static List<Type> argumentTypes(Expression call, List<Type> columns) {
    return Expressions.typesOf(call.getCall().getArgumentsList(), columns);
  }

  /** The arguments that are evaluated for each page. Lists are built into their kernels. */
  private static List<Expression> operands(Expression expression) {
    List<Expression> all = expression.getCall().getArgumentsList();
    return switch (expression.getCall().getOperator()) {
      case IN, FAIL_IF -> all.subList(0, 1);
      case BUCKET -> all.subList(1, all.size());
      case IN_BUCKETS -> all.subList(2, all.size());
      default -> all;
    };
  }
}
