package org.muster.sql.tree;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.WindowCall;
import org.muster.core.schema.Schema;

/** Deduces where NULL cannot appear. */
public final class Nulls {
  private Nulls() {}

  /** The node's columns that are never NULL. */
  public static Set<Variable> absentFrom(Node node) {
    Set<Variable> known = new HashSet<>();
    switch (node) {
      case Node.Scan scan ->
          scan.columns()
              .forEach(
                  (column, position) ->
                      addIf(
                          !Schema.columns(scan.table()).get(position).getType().getNullable(),
                          known,
                          column));
      case Node.ListScan scan ->
          scan.columns()
              .forEach(
                  (column, position) ->
                      addIf(!scan.list().getTypes(position).getNullable(), known, column));
      case Node.Values values -> {
        known.addAll(values.outputs());
        for (List<Constant> row : values.rows()) {
          for (int i = 0; i < row.size(); i++) {
            if (row.get(i).isNull()) {
              known.remove(values.outputs().get(i));
            }
          }
        }
      }
      case Node.Filter filter -> {
        known.addAll(absentFrom(filter.input()));
        known.addAll(rejectedBy(filter.condition()));
      }
      case Node.Project project ->
          addAssigned(project.assignments(), absentFrom(project.input()), known);
      case Node.Aggregate aggregate -> {
        Set<Variable> below = absentFrom(aggregate.input());
        addAssigned(aggregate.keys(), below, known);
        boolean hasRows = aggregate.step() != Node.Aggregate.Step.SCALAR;
        aggregate
            .measures()
            .forEach((column, measure) -> addIf(neverNull(measure, hasRows, below), known, column));
      }
      case Node.Join join -> addJoined(join, known);
      case Node.Shared shared -> known.addAll(absentFrom(shared.inlined()));
      case Node.Sort sort -> known.addAll(absentFrom(sort.input()));
      case Node.Exchange exchange -> known.addAll(absentFrom(exchange.input()));
      case Node.Union union -> {
        known.addAll(union.outputs());
        for (Node.Union.Branch branch : union.branches()) {
          known.retainAll(absentFrom(new Node.Project(branch.input(), union.definitions(branch))));
        }
      }
      case Node.Window window -> {
        known.addAll(absentFrom(window.input()));
        window
            .functions()
            .forEach(
                (column, function) ->
                    addIf(function.function() == WindowCall.Function.ROW_NUMBER, known, column));
      }
      case Node.Received _ -> {}
    }
    return known;
  }

  /** Whether the term has a value whenever the given columns have. */
  public static boolean neverNull(Term term, Set<Variable> notNull) {
    return switch (term) {
      case Variable variable -> notNull.contains(variable);
      case Constant constant -> !constant.isNull();
      case Apply apply ->
          switch (apply.operator()) {
            case IS_NULL, IS_NOT_DISTINCT_FROM, BUCKET, IN_BUCKETS -> true;
            case COALESCE -> apply.arguments().stream().anyMatch(part -> neverNull(part, notNull));
            case CASE ->
                IntStream.range(0, apply.arguments().size())
                    .filter(i -> i % 2 == 1 || i == apply.arguments().size() - 1)
                    .allMatch(i -> neverNull(apply.argument(i), notNull));
            default -> apply.arguments().stream().allMatch(part -> neverNull(part, notNull));
          };
    };
  }

  /** The columns that are not NULL in any row for which the condition is true. */
  public static Set<Variable> rejectedBy(Term condition) {
    Set<Variable> rejected = new HashSet<>();
    for (Term conjunct : Terms.conjuncts(condition)) {
      boolean isNotNull =
          conjunct instanceof Apply not
              && not.is(Operator.NOT)
              && not.argument(0).is(Operator.IS_NULL);
      addNulling(
          isNotNull
              ? conjunct
                  .argumentsOf(Operator.NOT)
                  .getFirst()
                  .argumentsOf(Operator.IS_NULL)
                  .getFirst()
              : conjunct,
          rejected);
    }
    return rejected;
  }

  /** Whether the operator gives NULL whenever an argument is NULL. */
  static boolean isStrict(Operator operator) {
    return switch (operator) {
      case AND, OR, IS_NULL, IS_NOT_DISTINCT_FROM, IN, CASE, COALESCE, BUCKET, IN_BUCKETS -> false;
      default -> true;
    };
  }

  private static void addNulling(Term term, Set<Variable> columns) {
    if (term instanceof Variable variable) {
      columns.add(variable);
    } else if (term instanceof Apply apply && apply.is(Operator.IN)) {
      addNulling(apply.argument(0), columns);
    } else if (term instanceof Apply apply && apply.is(Operator.CASE)) {
      // Whichever branch is taken, it must be NULL.
      Set<Variable> inEach = new HashSet<>();
      addNulling(apply.arguments().getLast(), inEach);
      for (int place = 1; place < apply.arguments().size(); place += 2) {
        Set<Variable> inBranch = new HashSet<>();
        addNulling(apply.argument(place), inBranch);
        inEach.retainAll(inBranch);
      }
      columns.addAll(inEach);
    } else if (term instanceof Apply apply && isStrict(apply.operator())) {
      apply.arguments().forEach(argument -> addNulling(argument, columns));
    }
  }

  private static boolean neverNull(Aggregation measure, boolean hasRows, Set<Variable> notNull) {
    return measure.kind() == Aggregation.Kind.COUNT
        || (hasRows
            && measure.isMergeable()
            && measure.filter().equals(Constant.TRUE)
            && neverNull(measure.argument(), notNull));
  }

  private static void addJoined(Node.Join join, Set<Variable> known) {
    if (join.kind() != Node.Join.Kind.FULL) {
      known.addAll(absentFrom(join.left()));
    }
    if (join.kind() == Node.Join.Kind.INNER) {
      known.addAll(absentFrom(join.right()));
    }
    if (join.kind().needsMatch()) {
      known.addAll(rejectedBy(Terms.and(join.conditions())));
    }
    if (join.mark() != null) {
      known.add(join.mark());
    }
  }

  private static void addAssigned(
      Map<Variable, Term> assignments, Set<Variable> below, Set<Variable> known) {
    assignments.forEach((column, term) -> addIf(neverNull(term, below), known, column));
  }

  private static void addIf(boolean condition, Set<Variable> known, Variable column) {
    if (condition) {
      known.add(column);
    }
  }
}
