package org.muster.sql.rewrite;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;

/**
 * Turns a question about a window of time into one about all the logs, so that a list's new entries
 * can be looked for in the past. Unlike the other rewrites, this one changes the answer.
 */
public final class Sweep {
  /** The columns that hold a log record's own time. */
  private final Set<Variable> times = new HashSet<>();

  private boolean hadBounds;
  private final Set<String> matched = new TreeSet<>();
  private final Set<String> readOtherwise = new HashSet<>();

  private Sweep() {}

  /** Takes a bound query's limits on the records' time out of its WHERE and ON clauses. */
  public static QueryTree overAllTimes(QueryTree query) {
    return query.withRoot(new Sweep().withoutBounds(query.root()));
  }

  /**
   * Names the lists that a bound query only seeks matches with. For any other, such as a list of
   * exceptions, a run with just its new entries would give rows that the whole list rules out. No
   * list is named unless the query has a limit on time that can be taken out.
   */
  public static Set<String> listsOf(QueryTree query) {
    Sweep sweep = new Sweep();
    Node node = sweep.withoutBounds(query.root());
    sweep.findLists(Optimizer.simplify(query.withRoot(node)).root(), true, new HashSet<>());
    return sweep.hadBounds ? Sets.difference(sweep.matched, sweep.readOtherwise) : Set.of();
  }

  private Node withoutBounds(Node top) {
    Node node = top.mapInputs(this::withoutBounds);
    switch (node) {
      case Node.Scan scan ->
          scan.definition()
              .timePosition()
              .ifPresent(
                  time ->
                      scan.columns().keySet().stream()
                          .filter(
                              column -> Integer.valueOf(time).equals(scan.columns().get(column)))
                          .forEach(times::add));
      case Node.Project project -> project.assignments().forEach(this::noteIfTime);
      case Node.Union union ->
          union.branches().forEach(branch -> union.definitions(branch).forEach(this::noteIfTime));
      case Node.Filter filter -> {
        return filter.input().filter(others(filter.condition()));
      }
      case Node.Join join -> {
        return join.with(join.left(), join.right(), others(Terms.and(join.conditions())));
      }
      default -> {}
    }
    return node;
  }

  private void noteIfTime(Variable column, Term value) {
    if (value instanceof Variable source && times.contains(source)) {
      times.add(column);
    }
  }

  private List<Term> others(Term condition) {
    List<Term> all = Terms.conjuncts(condition);
    List<Term> kept = all.stream().filter(part -> !isBound(part)).toList();
    hadBounds |= kept.size() < all.size();
    return kept;
  }

  /** It compares instants or ages. A test of the hour of the day compares numbers, and stays. */
  private boolean isBound(Term condition) {
    return condition.variables().size() == 1
        && condition.readsOnly(times)
        && TimeBand.Comparison.of(condition)
            .map(test -> test.first().type())
            .filter(type -> type.isTimestamp() || type.isInterval() || type.equals(SqlType.DATE))
            .isPresent();
  }

  /**
   * @param isSought whether more rows of this node can only give the query more matches
   * @param asserted the columns that a filter above wants to be true
   */
  private void findLists(Node node, boolean isSought, Set<Variable> asserted) {
    switch (node) {
      case Node.ListScan scan -> (isSought ? matched : readOtherwise).add(scan.list().getName());
      case Node.Shared shared -> findLists(shared.computation().root(), isSought, asserted);
      case Node.Join join -> {
        join.conditions().forEach(condition -> noteAsserted(condition, asserted));
        findLists(join.left(), isSought && join.kind() != Node.Join.Kind.FULL, asserted);
        boolean needsMatch = join.kind().needsMatch() || asserted.contains(join.mark());
        findLists(join.right(), isSought && needsMatch, asserted);
      }
      case Node.Filter filter -> {
        noteAsserted(filter.condition(), asserted);
        findLists(filter.input(), isSought, asserted);
      }
      case Node.Aggregate groups ->
          findLists(groups.input(), isSought && !testsEveryRow(groups), asserted);
      default -> node.inputs().forEach(input -> findLists(input, isSought, asserted));
    }
  }

  /** A further row can make such a test false. EXCEPT is bound as one. */
  private static boolean testsEveryRow(Node.Aggregate groups) {
    return groups.measures().values().stream()
        .anyMatch(measure -> measure.kind() == Aggregation.Kind.BOOL_AND);
  }

  private static void noteAsserted(Term condition, Set<Variable> asserted) {
    if (condition instanceof Variable column) {
      asserted.add(column);
    } else if (condition instanceof Apply call && (call.is(Operator.AND) || call.is(Operator.OR))) {
      call.arguments().forEach(part -> noteAsserted(part, asserted));
    }
  }
}
