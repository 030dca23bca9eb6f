package org.muster.sql.rewrite;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.typing.Arithmetic;
import org.muster.sql.typing.Digits;

/**
 * Computes with all of PostgreSQL's digits in the rows where a double's 15 are too few.
 *
 * <p>Quotients and averages are held as doubles, which is fast and close enough until their last
 * digits come to matter: when nearly equal values are subtracted or compared, or a value is rounded
 * near a boundary. This wraps such terms in a cheap test for that, and computes them again from
 * their exact operands in the rows that meet it.
 */
public final class RefineInexactNumerics {
  /** A sum this much smaller than its operands has lost too many digits to stay within 1e-9. */
  private static final double CANCELLATION = 1e-4;

  /** A value this near to a boundary, relatively, may lie on its other side. */
  private static final double NEAR = 1e-13;

  /** Operands are passed on from a subquery only if there are this few, since they may be sent. */
  private static final int MOST_OPERANDS = 4;

  private static final int LARGEST_TERM = 400;
  private static final Constant ZERO = Constant.floating(0);

  /** A tree, and for some of its inexact columns, their digits as a term over its other columns. */
  private record Traced(Node node, Map<Variable, Term> digits) {}

  private final Map<Variable, Term> digitsOfColumns;

  private RefineInexactNumerics(Map<Variable, Term> digitsOfColumns) {
    this.digitsOfColumns = digitsOfColumns;
  }

  static Node refine(Node root) {
    return trace(root).node;
  }

  /**
   * The comparison as it was written, if this rule has wrapped it, and otherwise the term itself.
   */
  public static Term asWritten(Term term) {
    List<Term> branches = term.argumentsOf(Operator.CASE);
    if (branches.size() != 3 || !(branches.getLast() instanceof Apply comparison)) {
      return term;
    }
    // No query can ask for the sign of an exact sum by itself.
    List<Term> exact = branches.get(1).argumentsOf(comparison.operator());
    boolean wrapped =
        exact.size() == 2
            && exact.getLast().equals(ZERO)
            && exact.getFirst().argumentsOf(Operator.CAST).stream()
                .anyMatch(digits -> digits.is(Operator.SUM_DIGITS));
    return wrapped ? comparison : term;
  }

  private static Traced trace(Node node) {
    Map<Variable, Term> below = new HashMap<>();
    Node over =
        node.mapInputs(
            input -> {
              Traced traced = trace(input);
              below.putAll(traced.digits);
              return traced.node;
            });
    RefineInexactNumerics refiner = new RefineInexactNumerics(below);
    if (!(over instanceof Node.Project project)) {
      boolean passesColumns = !(over instanceof Node.Aggregate || over instanceof Node.Union);
      return new Traced(over.mapTerms(refiner::refine), passesColumns ? below : Map.of());
    }
    Map<Variable, Term> assignments = Nodes.mapValues(project.assignments(), refiner::refine);
    Map<Variable, Term> digits = new HashMap<>();
    project
        .assignments()
        .forEach(
            (column, term) -> {
              Term exact = term.type().equals(SqlType.QUOTIENT) ? refiner.digits(term) : null;
              if (exact != null
                  && exact.variables().size() <= MOST_OPERANDS
                  && !exact.is(Operator.DEVIATION_DIGITS)) {
                digits.put(column, exact);
                exact.variables().forEach(operand -> assignments.putIfAbsent(operand, operand));
              }
            });
    return new Traced(new Node.Project(project.input(), assignments), digits);
  }

  private Term refine(Term term) {
    return term.replace(
        part ->
            part instanceof Apply call && call.size() <= LARGEST_TERM && !call.arguments().isEmpty()
                ? refineCall(call)
                : null);
  }

  private @Nullable Term refineCall(Apply call) {
    boolean ofInexact = call.argument(0).type().equals(SqlType.QUOTIENT);
    return switch (call.operator()) {
      case SIGNIFICANT_DIGITS -> refineValue(call);
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IS_NOT_DISTINCT_FROM ->
          ofInexact ? refineComparison(call) : null;
      case ROUND, FLOOR, CEIL, TRUNC -> ofInexact ? refineRounding(call) : null;
      default -> null;
    };
  }

  private @Nullable Term refineValue(Apply value) {
    List<Term> doubts = cancellations(value);
    Term digits = doubts.isEmpty() ? null : digits(value);
    return digits == null ? null : Terms.choose(Terms.or(doubts), Digits.asQuotient(digits), value);
  }

  /** A plain comparison of a column is left alone, so that it can still be joined on. */
  private @Nullable Term refineComparison(Apply comparison) {
    Term left = comparison.argument(0);
    Term right = comparison.argument(1);
    Term difference = Arithmetic.subtract(left, right);
    Term digits = new RefineInexactNumerics(Map.of()).digits(difference);
    if (digits == null || !(isCompound(left) || isCompound(right))) {
      return null;
    }
    return Terms.choose(
        Terms.or(cancellations(difference)),
        Terms.test(comparison.operator(), Terms.cast(digits, SqlType.DOUBLE), ZERO),
        comparison);
  }

  private @Nullable Term refineRounding(Apply rounding) {
    Term value = rounding.argument(0);
    List<Term> doubts = cancellations(value);
    Term digits = (doubts.isEmpty() ? new RefineInexactNumerics(Map.of()) : this).digits(value);
    if (digits == null) {
      return null;
    }
    Term doubled = Terms.compute(Operator.MULTIPLY, plain(value), Constant.floating(2));
    Term nearBoundary =
        isSmall(
            Arithmetic.subtract(doubled, Terms.compute(Operator.ROUND, doubled)), NEAR, doubled);
    Term large =
        Terms.test(
            Operator.GREATER,
            Terms.compute(Operator.ABS, plain(value)),
            Constant.floating(Digits.LARGE));
    doubts.add(isCompound(value) ? nearBoundary : large);
    return Terms.choose(
        Terms.or(doubts),
        Terms.cast(round(rounding.operator(), digits), rounding.type()),
        rounding);
  }

  private static Term round(Operator operator, Term digits) {
    Term nearest = Terms.cast(digits, SqlType.WHOLE);
    Term excess =
        Terms.cast(exactly(Operator.SUM_DIGITS, digits, negated(nearest)), SqlType.DOUBLE);
    Term floor =
        Arithmetic.subtract(
            nearest, Terms.cast(Terms.test(Operator.LESS, excess, ZERO), SqlType.INTEGER));
    Term ceiling =
        Arithmetic.add(
            nearest, Terms.cast(Terms.test(Operator.GREATER, excess, ZERO), SqlType.INTEGER));
    return switch (operator) {
      case FLOOR -> floor;
      case CEIL -> ceiling;
      case TRUNC ->
          Terms.choose(
              Terms.test(Operator.LESS, Terms.cast(digits, SqlType.DOUBLE), ZERO), ceiling, floor);
      default -> nearest;
    };
  }

  /** The term as PostgreSQL computes it; null unless it is arithmetic on exact numbers. */
  private @Nullable Term digits(Term term) {
    if (term.type().isExact() || term.type().equals(SqlType.DIGITS)) {
      return term;
    }
    return switch (term) {
      case Variable column -> digitsOfColumns.get(column);
      case Constant constant ->
          constant.type().equals(SqlType.QUOTIENT) && !constant.isNull()
              ? new Constant(SqlType.DIGITS, constant.asDecimal().toPlainString())
              : null;
      case Apply call when call.is(Operator.CASE) || call.is(Operator.COALESCE) ->
          digitsOfBranches(call);
      case Apply call -> digitsOfCall(call);
    };
  }

  private @Nullable Term digitsOfBranches(Apply choice) {
    if (!choice.type().equals(SqlType.QUOTIENT) || choice.size() > LARGEST_TERM) {
      return null;
    }
    List<Term> parts = new ArrayList<>();
    for (Term part : choice.arguments()) {
      if (part.type().equals(SqlType.BOOLEAN)) {
        parts.add(part);
      } else if (part instanceof Constant constant && constant.isNull()) {
        parts.add(Constant.nullOf(SqlType.DIGITS));
      } else {
        Term digits = digits(part);
        if (digits == null) {
          return null;
        }
        // Adding zero writes an exact number out, so that all branches have one type.
        parts.add(
            digits.type().isExact()
                ? exactly(Operator.SUM_DIGITS, digits, Constant.integer(0))
                : digits);
      }
    }
    return Apply.of(choice.operator(), SqlType.DIGITS, parts);
  }

  private @Nullable Term digitsOfCall(Apply call) {
    Term first =
        isArithmetic(call) && call.size() <= LARGEST_TERM ? digits(call.argument(0)) : null;
    if (first == null || call.arguments().size() == 1) {
      return first != null && call.is(Operator.NEGATE) ? negated(first) : first;
    }
    Term second = digits(call.argument(1));
    if (second == null) {
      return null;
    }
    return switch (call.operator()) {
      case ADD -> exactly(Operator.SUM_DIGITS, first, second);
      case SUBTRACT -> exactly(Operator.SUM_DIGITS, first, negated(second));
      case MULTIPLY -> exactly(Operator.PRODUCT_DIGITS, first, second);
      default -> exactly(Operator.QUOTIENT_DIGITS, first, second);
    };
  }

  /** For each sum or difference in the arithmetic, the condition under which its digits cancel. */
  private static List<Term> cancellations(Term term) {
    List<Term> conditions = new ArrayList<>();
    if (term instanceof Apply call && isArithmetic(call)) {
      if (call.is(Operator.ADD) || call.is(Operator.SUBTRACT)) {
        conditions.add(isSmall(plain(call), CANCELLATION, plain(call.argument(0))));
      }
      call.arguments().forEach(argument -> conditions.addAll(cancellations(argument)));
    }
    return conditions;
  }

  /**
   * Whether the arithmetic goes on with a quotient, which may bring its last digits to the front.
   * Moving the decimal point, as round(x, 2) and percentages do, does not.
   */
  private static boolean isCompound(Term term) {
    if (!(term instanceof Apply call) || !isArithmetic(call)) {
      return false;
    }
    List<Term> operands = call.arguments().stream().filter(each -> !isPowerOfTen(each)).toList();
    return call.is(Operator.ADD)
        || call.is(Operator.SUBTRACT)
        || operands.stream().anyMatch(RefineInexactNumerics::isCompound)
        || (call.is(Operator.MULTIPLY) && operands.size() == 2);
  }

  private static boolean isPowerOfTen(Term term) {
    return Folding.fold(term) instanceof Constant constant
        && constant.type().isNumber()
        && !constant.isNull()
        && constant.asDecimal().stripTrailingZeros().unscaledValue().equals(BigInteger.ONE);
  }

  private static boolean isArithmetic(Apply call) {
    return !call.type().isExact()
        && switch (call.operator()) {
          case ADD, SUBTRACT, MULTIPLY, DIVIDE, NEGATE, SIGNIFICANT_DIGITS -> true;
          case CAST ->
              call.argument(0).type().isNumber() || call.argument(0).type().equals(SqlType.DIGITS);
          default -> false;
        };
  }

  /** The arithmetic in plain doubles, without the costly rounding of each step to 15 digits. */
  private static Term plain(Term term) {
    if (!(term instanceof Apply call) || !isArithmetic(call)) {
      return Terms.cast(term, SqlType.DOUBLE);
    }
    return call.is(Operator.SIGNIFICANT_DIGITS) || call.is(Operator.CAST)
        ? plain(call.argument(0))
        : Apply.of(
            call.operator(),
            SqlType.DOUBLE,
            call.arguments().stream().map(RefineInexactNumerics::plain).toList());
  }

  private static Term isSmall(Term value, double fraction, Term of) {
    return Terms.test(
        Operator.LESS,
        Terms.compute(Operator.ABS, value),
        Terms.compute(
            Operator.MULTIPLY, Terms.compute(Operator.ABS, of), Constant.floating(fraction)));
  }

  private static Term negated(Term number) {
    return exactly(Operator.PRODUCT_DIGITS, number, Constant.integer(-1));
  }

  private static Term exactly(Operator operator, Term left, Term right) {
    return Apply.of(operator, SqlType.DIGITS, left, right);
  }
}
