package org.muster.data.sql.bind;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Call.Operator;
import org.muster.data.sql.decorrelate.Decorrelation;
import org.muster.data.sql.functions.Arguments;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.syntax.Syntax;
import org.muster.data.sql.tree.Apply;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.Folding;
import org.muster.data.sql.tree.SqlType;
import org.muster.data.sql.tree.Term;
import org.muster.data.sql.tree.Terms;
import org.muster.data.sql.tree.Variable;
import org.muster.data.sql.typing.Comparisons;
import org.muster.data.sql.typing.Conversions;

/**
 * Binds expressions. Subqueries, aggregates and windows are allowed where they have a collector.
 */
final class TermBinder {
  private static final Map<String, Operator> COMPARISONS =
      ImmutableMap.of(
          "COMPARE_EQUAL", Operator.EQUAL,
          "COMPARE_NOTEQUAL", Operator.NOT_EQUAL,
          "COMPARE_LESSTHAN", Operator.LESS,
          "COMPARE_LESSTHANOREQUALTO", Operator.LESS_OR_EQUAL,
          "COMPARE_GREATERTHAN", Operator.GREATER,
          "COMPARE_GREATERTHANOREQUALTO", Operator.GREATER_OR_EQUAL,
          "COMPARE_NOT_DISTINCT_FROM", Operator.IS_NOT_DISTINCT_FROM);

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

  NameScope scope() {
    return scope;
  }

  Term bind(Syntax syntax) {
    try {
      return switch (syntax.text("class")) {
        case "CONSTANT" -> LiteralBinder.read(syntax);
        case "COLUMN_REF" -> column(syntax.texts("column_names"));
        case "CAST" -> CastBinder.bind(syntax, this);
        case "COMPARISON" -> comparison(syntax);
        case "CONJUNCTION" -> {
          List<Term> parts = syntax.children("children").stream().map(this::condition).toList();
          yield syntax.is("type", "CONJUNCTION_AND") ? Terms.and(parts) : Terms.or(parts);
        }
        case "BETWEEN" -> {
          Term input = bind(syntax.child("input"));
          yield Terms.and(
              Comparisons.compare(Operator.GREATER_OR_EQUAL, input, bind(syntax.child("lower"))),
              Comparisons.compare(Operator.LESS_OR_EQUAL, input, bind(syntax.child("upper"))));
        }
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
        case "PARAMETER" -> throw new Rejection("a parameter has no value; write the value itself");
        default -> throw new Rejection("this kind of expression is not supported");
      };
    } catch (Rejection rejection) {
      throw rejection.at(syntax);
    }
  }

  List<Term> bindAll(List<Syntax> syntax) {
    return syntax.stream().map(this::bind).toList();
  }

  Arguments arguments(String function, List<Term> terms) {
    return new Arguments(function, terms, scope.statement().now());
  }

  Term condition(Syntax syntax) {
    try {
      return Conversions.coerce(bind(syntax), SqlType.BOOLEAN);
    } catch (Rejection rejection) {
      throw rejection.at(syntax);
    }
  }

  /** The elements of ARRAY[...] or '{...}', which can be searched or listed but are not a value. */
  List<Term> array(Syntax syntax) {
    if (syntax.is("type", "ARRAY_CONSTRUCTOR")) {
      return bindAll(syntax.children("children"));
    }
    if (syntax.is("class", "CAST") && syntax.child("cast_type").is("id", "LIST")) {
      Syntax type = syntax.child("cast_type").child("type_info").child("child_type");
      return array(syntax.child("child")).stream()
          .map(element -> CastBinder.cast(element, type))
          .toList();
    }
    return LiteralBinder.array(constant(syntax, scope, SqlType.TEXT));
  }

  private Term column(List<String> names) {
    if (names.size() > 2) {
      throw new Rejection("write a column as table.column");
    }
    if (names.size() == 2) {
      return reference(scope.resolve(names.getFirst(), names.getLast()));
    }
    return switch (names.getFirst()) {
      case "current_timestamp", "localtimestamp" -> scope.statement().now();
      case "current_date" -> Conversions.cast(scope.statement().now(), SqlType.DATE);
      default -> reference(scope.resolve("", names.getFirst()));
    };
  }

  private Term reference(Variable column) {
    return scope.owns(column) ? column : Decorrelation.outerReference(column);
  }

  private Term comparison(Syntax syntax) {
    boolean negated = syntax.is("type", "COMPARE_DISTINCT_FROM");
    Operator operator = negated ? Operator.IS_NOT_DISTINCT_FROM : comparisonOf(syntax.text("type"));
    Term result =
        Comparisons.compareRows(operator, row(syntax.child("left")), row(syntax.child("right")));
    return negated ? Terms.not(result) : result;
  }

  private List<Term> row(Syntax syntax) {
    return bindAll(isRow(syntax) ? syntax.children("children") : List.of(syntax));
  }

  static boolean isRow(Syntax syntax) {
    return syntax.is("function_name", "row");
  }

  private Term cases(Syntax syntax) {
    List<Syntax> checks = syntax.children("case_checks");
    List<Term> values = new ArrayList<>();
    checks.forEach(check -> values.add(bind(check.child("then_expr"))));
    values.add(bind(syntax.child("else_expr")));
    List<Term> results = Conversions.unify(values);
    List<Term> arguments = new ArrayList<>();
    for (int i = 0; i < checks.size(); i++) {
      arguments.add(condition(checks.get(i).child("when_expr")));
      arguments.add(results.get(i));
    }
    arguments.add(results.getLast());
    return Apply.of(Operator.CASE, results.getFirst().type(), arguments);
  }

  private Term operator(Syntax syntax) {
    List<Syntax> children = syntax.children("children");
    return switch (syntax.text("type")) {
      case "OPERATOR_NOT" -> Terms.not(condition(children.getFirst()));
      case "OPERATOR_IS_NULL" -> Terms.isNull(Conversions.settle(bind(children.getFirst())));
      case "OPERATOR_IS_NOT_NULL" -> Terms.isNotNull(Conversions.settle(bind(children.getFirst())));
      case "COMPARE_IN" -> in(children);
      case "COMPARE_NOT_IN" -> Terms.not(in(children));
      case "OPERATOR_COALESCE" -> {
        List<Term> values = Conversions.unify(bindAll(children));
        yield Apply.of(Operator.COALESCE, values.getFirst().type(), values);
      }
      case "GROUPING_FUNCTION" -> allowed(grouping, "grouping()").setNumber(bindAll(children));
      case "ARRAY_CONSTRUCTOR" ->
          throw new Rejection("an array is supported only in ANY, ALL and unnest");
      default -> throw new Rejection("this operator is not supported");
    };
  }

  private Term in(List<Syntax> children) {
    List<Term> sought = row(children.getFirst());
    List<Syntax> candidates = children.subList(1, children.size());
    if (sought.size() == 1) {
      return Comparisons.in(sought.getFirst(), bindAll(candidates));
    }
    return Terms.or(
        candidates.stream()
            .map(each -> Comparisons.compareRows(Operator.EQUAL, sought, row(each)))
            .toList());
  }

  private Term function(Syntax call) {
    if (AggregateBinder.isAggregate(call)) {
      Grouping groups = allowed(grouping, "an aggregate function");
      return AggregateBinder.bind(call, groups.rowBinder(), groups::measure);
    }
    return FunctionCalls.bind(call, this);
  }

  private Term subquery(Syntax syntax) {
    Syntax query = syntax.child("subquery").child("node");
    if (!syntax.is("subquery_type", "ANY")) {
      Subqueries collector = allowed(subqueries, "a subquery");
      BoundQuery bound = QueryBinder.bindNested(query, scope);
      return syntax.is("subquery_type", "EXISTS")
          ? collector.exists(bound)
          : collector.scalar(bound);
    }
    List<Term> sought = row(syntax.child("child"));
    Function<List<Term>, Term> test = candidate -> quantified(syntax, sought, candidate);
    List<Syntax> results = query.children("select_list");
    // This is how the parser writes ANY (array).
    if (results.size() == 1
        && results.getFirst().is("function_name", "unnest")
        && results.getFirst().has("children")
        && query.child("from_table").is("type", "EMPTY")) {
      List<Term> candidates = array(results.getFirst().children("children").getFirst());
      return sought.size() == 1
              && syntax.is("comparison_type", "COMPARE_EQUAL")
              && !syntax.has("function_name")
          ? Comparisons.in(sought.getFirst(), candidates)
          : Terms.or(candidates.stream().map(List::of).map(test).toList());
    }
    return allowed(subqueries, "a subquery")
        .any(sought, test, QueryBinder.bindNested(query, scope));
  }

  /** One test of an ANY. The parser writes ALL as NOT ANY, with the opposite comparison. */
  private Term quantified(Syntax any, List<Term> sought, List<Term> candidate) {
    Operator comparison = comparisonOf(any.text("comparison_type"));
    if (!any.has("function_name")) {
      return Comparisons.compareRows(comparison, sought, candidate);
    }
    List<Term> operands = ImmutableList.copyOf(Iterables.concat(sought, candidate));
    Term result =
        Conversions.coerce(
            FunctionCalls.apply(arguments(any.text("function_name"), operands)), SqlType.BOOLEAN);
    return comparison == Operator.EQUAL ? result : Terms.not(result);
  }

  private static Operator comparisonOf(String name) {
    Operator operator = COMPARISONS.get(name);
    if (operator == null) {
      throw new Rejection("this comparison is not supported");
    }
    return operator;
  }

  private static <T> T allowed(@Nullable T collector, String what) {
    if (collector == null) {
      throw new Rejection(what + " is not allowed here");
    }
    return collector;
  }
}
