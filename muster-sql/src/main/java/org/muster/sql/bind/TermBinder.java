package org.muster.sql.bind;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.decorrelate.Decorrelation;
import org.muster.sql.functions.Arguments;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.syntax.Syntax;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TreeMemory;
import org.muster.sql.tree.ValueText;
import org.muster.sql.tree.Variable;
import org.muster.sql.typing.Conversions;

/**
 * Binds expressions. Subqueries, aggregates and windows are allowed where they have a collector.
 */
final class TermBinder {
  private final NameScope scope;
  private final @Nullable Subqueries subqueries;
  private final @Nullable Grouping grouping;
  private final @Nullable Windows windows;

  TermBinder(
      NameScope scope,
      @Nullable Subqueries subqueries,
      @Nullable Grouping grouping,
      @Nullable Windows windows) {
    this.scope = scope;
    this.subqueries = subqueries;
    this.grouping = grouping;
    this.windows = windows;
  }

  static TermBinder simple(NameScope scope) {
    return new TermBinder(scope, null, null, null);
  }

  /** For what is computed of each row, before any grouping. */
  static TermBinder ofRows(NameScope scope, Subqueries subqueries) {
    return new TermBinder(scope, subqueries, null, null);
  }

  static Constant constant(Syntax syntax, NameScope scope, SqlType type) {
    if (Folding.fold(Conversions.coerce(simple(scope).bind(syntax), type))
        instanceof Constant constant) {
      return constant;
    }
    throw syntax.reject("a constant is needed here");
  }

  /** The same where NULL is not valid. The stand-in is as in {@link Arguments#constant}. */
  static Constant constant(Syntax syntax, NameScope scope, SqlType type, String standIn) {
    Constant constant = constant(syntax, scope, type);
    return constant.isNull() && scope.statement().typesOnly()
        ? ValueText.parse(standIn, type)
        : constant;
  }

  NameScope scope() {
    return scope;
  }

  boolean allowsSubqueries() {
    return subqueries != null;
  }

  Subqueries subqueries() {
    return allowed(subqueries, "a subquery");
  }

  Term bind(Syntax syntax) {
    TreeMemory.addTerms(1);
    try {
      return switch (syntax.text("class")) {
        case "CONSTANT" -> LiteralBinder.read(syntax);
        case "COLUMN_REF" -> {
          if (syntax.flag("whole_row")) {
            throw new Rejection("a table's whole row can only be counted; name its columns");
          }
          List<String> names = syntax.texts("column_names");
          yield syntax.flag("keyword") && names.size() == 1
              ? keyword(names.getFirst())
              : column(names);
        }
        case "CAST" -> CastBinder.bind(syntax, this);
        case "COMPARISON" -> comparisons().comparison(syntax);
        case "CONJUNCTION" -> {
          List<Term> parts = syntax.children("children").stream().map(this::condition).toList();
          yield syntax.is("type", "CONJUNCTION_AND") ? Terms.and(parts) : Terms.or(parts);
        }
        case "BETWEEN" -> comparisons().between(syntax);
        case "CASE" -> cases(syntax);
        case "OPERATOR" -> operator(syntax);
        case "FUNCTION" -> function(syntax);
        case "WINDOW" ->
            allowed(windows, "a window function")
                .bind(syntax, new TermBinder(scope, subqueries, grouping, null));
        case "SUBQUERY" -> subquery(syntax);
        case "COLLATE" -> {
          if (!syntax.is("collation", "C")) {
            throw new Rejection("the only collation is \"C\"");
          }
          yield bind(syntax.child("child"));
        }
        case "PARAMETER" -> scope.statement().parameters().bind(syntax);
        default -> throw new Rejection("this kind of expression is not supported");
      };
    } catch (Rejection rejection) {
      if (scope.statement().lacksColumns()) {
        syntax.markRead();
        return Constant.nullOf(SqlType.UNKNOWN);
      }
      throw rejection.at(syntax);
    }
  }

  List<Term> bindAll(List<Syntax> syntax) {
    return syntax.stream().map(this::bind).toList();
  }

  Arguments arguments(String function, List<Term> terms) {
    return new Arguments(function, terms, scope.statement().now(), scope.statement().typesOnly());
  }

  Term condition(Syntax syntax) {
    try {
      return Conversions.coerce(bind(syntax), SqlType.BOOLEAN);
    } catch (Rejection rejection) {
      throw rejection.at(syntax);
    }
  }

  /**
   * The elements of ARRAY[...] or '{...}', which can be searched or listed but are not a value.
   *
   * @param ifNull the elements that have the same effect as an array that is NULL
   */
  List<Term> array(Syntax syntax, List<Term> ifNull) {
    if (syntax.is("type", "ARRAY_CONSTRUCTOR")) {
      return bindAll(syntax.children("children"));
    }
    if (syntax.is("class", "CAST") && CastBinder.isToArray(syntax)) {
      CastBinder.TypeName type = CastBinder.TypeName.of(syntax);
      return array(syntax.child("child"), ifNull).stream()
          .map(element -> CastBinder.cast(element, type))
          .toList();
    }
    if (syntax.is("class", "PARAMETER")) {
      return scope.statement().parameters().elements(syntax, ifNull);
    }
    Constant literal = constant(syntax, scope, SqlType.TEXT);
    return literal.isNull() ? ifNull : LiteralBinder.array(literal);
  }

  /**
   * If the syntax is a table's whole row, written {@code t.*} or {@code t}: a term that is NULL
   * just where an outer join has padded that row, followed by the row's columns. Otherwise nothing.
   */
  List<Term> wholeRow(Syntax syntax) {
    List<String> names = syntax.texts("column_names");
    boolean isRow =
        syntax.flag("whole_row")
            ? names.size() == 2
            : names.size() == 1 && scope.isTableOnly(names.getFirst());
    return isRow ? scope.row(names.getFirst()).stream().map(this::reference).toList() : List.of();
  }

  private Term column(List<String> names) {
    if (names.size() > 2) {
      throw new Rejection("write a column as table.column");
    }
    return reference(scope.resolve(names.size() == 2 ? names.getFirst() : "", names.getLast()));
  }

  private Term keyword(String word) {
    return switch (word) {
      case "current_timestamp" -> Conversions.cast(scope.statement().now(), SqlType.TIMESTAMPTZ);
      case "localtimestamp" -> Conversions.cast(scope.statement().now(), SqlType.LOCAL_TIMESTAMP);
      case "current_date" -> Conversions.cast(scope.statement().now(), SqlType.DATE);
      default ->
          throw new Rejection(
              word + " is not supported; put a column of this name in double quotes");
    };
  }

  private Term reference(Variable column) {
    return scope.owns(column) ? column : Decorrelation.outerReference(column);
  }

  private Term cases(Syntax syntax) {
    List<Syntax> checks = syntax.children("case_checks");
    List<Term> values = new ArrayList<>();
    List<Term> conditions = new ArrayList<>();
    for (Syntax check : checks) {
      conditions.add(condition(check.child("when_expr")));
      values.add(bind(check.child("then_expr")));
    }
    values.add(bind(syntax.child("else_expr")));
    List<Term> results = Conversions.unify(values);
    List<Term> arguments = new ArrayList<>();
    for (int i = 0; i < checks.size(); i++) {
      arguments.add(conditions.get(i));
      arguments.add(results.get(i));
    }
    arguments.add(results.getLast());
    return Apply.of(Operator.CASE, results.getFirst().type(), arguments);
  }

  private Term operator(Syntax syntax) {
    List<Syntax> children = syntax.children("children");
    return switch (syntax.text("type")) {
      case "OPERATOR_NOT" -> Terms.not(condition(children.getFirst()));
      case "OPERATOR_IS_NULL" -> Terms.isNull(testedForNull(children.getFirst()));
      case "OPERATOR_IS_NOT_NULL" -> Terms.isNotNull(testedForNull(children.getFirst()));
      case "COMPARE_IN" -> comparisons().in(children);
      case "COMPARE_NOT_IN" -> Terms.not(comparisons().in(children));
      case "OPERATOR_COALESCE" -> {
        List<Term> values = Conversions.unify(bindAll(children));
        yield Apply.of(Operator.COALESCE, values.getFirst().type(), values);
      }
      case "GROUPING_FUNCTION" -> allowed(grouping, "grouping()").setNumber(bindAll(children));
      case "ARRAY_EXTRACT" -> FunctionCalls.element(children.getFirst(), children.getLast(), this);
      case "ARRAY_CONSTRUCTOR" ->
          throw new Rejection("an array is supported only in ANY, ALL and unnest");
      default -> throw new Rejection("this operator is not supported");
    };
  }

  /** In {@code $1 IS NULL OR ts > $1}, the second use gives the parameter its type. */
  private Term testedForNull(Syntax operand) {
    return Conversions.settle(
        operand.is("class", "PARAMETER")
            ? scope.statement().parameters().literal(operand)
            : bind(operand));
  }

  private Term function(Syntax call) {
    if (AggregateBinder.isAggregate(call)) {
      Grouping groups = allowed(grouping, "an aggregate function");
      return AggregateBinder.bind(call, groups.rowBinder(), groups::measure);
    }
    return FunctionCalls.bind(call, this);
  }

  private Term subquery(Syntax syntax) {
    if (syntax.is("subquery_type", "ANY")) {
      return comparisons().any(syntax);
    }
    Subqueries collector = subqueries();
    BoundQuery bound = QueryBinder.bindNested(syntax.child("subquery").child("node"), scope);
    return syntax.is("subquery_type", "EXISTS") ? collector.exists(bound) : collector.scalar(bound);
  }

  private ComparisonBinder comparisons() {
    return new ComparisonBinder(this);
  }

  private static <T> T allowed(@Nullable T collector, String what) {
    if (collector == null) {
      throw new Rejection(what + " is not allowed here");
    }
    return collector;
  }
}
