package org.muster.sql.rewrite;

import com.google.common.math.LongMath;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Folding;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.TimeBand;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * Has a join read buckets of time instead of exact times, so that its input can be grouped before
 * the join. The buckets are either written in the join's conditions, or follow from a series with
 * which the times are compared: all times between two of its points compare alike.
 */
final class JoinOnCoarseTimes implements Rule {
  private static final long MILLISECOND = 1000;

  /** Finer buckets would merge too few rows. */
  private static final long LEAST_WIDTH = 1000 * MILLISECOND;

  @Override
  public Node apply(Node node) {
    if (!(node instanceof Node.Join join)) {
      return node;
    }
    Node.Join coarse = coarsenLeft(swapped(coarsenLeft(swapped(join))));
    return coarse.conditions().equals(join.conditions())
        ? node
        : new Node.Project(coarse, Terms.identity(join.outputs()));
  }

  private static Node.Join swapped(Node.Join join) {
    return join.with(join.right(), join.left());
  }

  private static Node.Join coarsenLeft(Node.Join join) {
    List<Variable> side = join.left().outputs();
    Map<Variable, Term> added = new LinkedHashMap<>();
    List<Term> conditions = join.conditions();
    for (Variable time : Terms.variables(conditions)) {
      if (side.contains(time) && Variety.of(time) == Variety.NEARLY_UNIQUE) {
        conditions = roundedToSeries(conditions, time, join.right());
      }
    }
    conditions =
        conditions.stream()
            .map(
                each ->
                    each.replace(part -> isBucket(part, side) ? Terms.assign(added, part) : null))
            .toList();
    return join.with(join.left().extend(added), join.right(), conditions);
  }

  private static boolean isBucket(Term term, List<Variable> side) {
    return term.type().equals(SqlType.TIMESTAMP)
        && Variety.of(term) == Variety.FEW
        && Variety.greatest(term.variables()) == Variety.NEARLY_UNIQUE
        && term.readsOnly(side)
        && Terms.cannotFail(term);
  }

  /** The conditions over a rounded time, if they only compare it with evenly spaced points. */
  private static List<Term> roundedToSeries(List<Term> conditions, Variable time, Node other) {
    if (!time.type().equals(SqlType.TIMESTAMP)) {
      return conditions;
    }
    Set<Long> points = new LinkedHashSet<>();
    boolean halfOpen = true;
    for (Term condition : conditions) {
      if (condition.variables().contains(time)) {
        Optional<TimeBand.Comparison> comparison =
            TimeBand.Comparison.of(condition).map(each -> each.withFirst(time));
        if (comparison.isEmpty()
            || !comparison.get().first().equals(time)
            || !addValues(other, comparison.get().second(), points)) {
          return conditions;
        }
        Operator operator = comparison.get().operator();
        halfOpen &= operator == Operator.GREATER_OR_EQUAL || operator == Operator.LESS;
      }
    }
    long origin = points.stream().findFirst().orElse(0L);
    long width = points.stream().reduce(0L, (gcd, at) -> LongMath.gcd(gcd, Math.abs(at - origin)));
    if (width < LEAST_WIDTH) {
      return conditions;
    }
    long offset = Math.floorMod(origin, width);
    Term start = TimeBand.plus(TimeBand.bucket(width, TimeBand.plus(time, -offset)), offset);
    // Any other comparison tells a time on a point from a time just after it.
    Term rounded =
        halfOpen
            ? start
            : Terms.choose(
                Terms.test(Operator.EQUAL, time, start), start, TimeBand.plus(start, MILLISECOND));
    return conditions.stream().map(each -> each.substitute(Map.of(time, rounded))).toList();
  }

  /** Adds every value that the term can have in these rows. False unless they come from a list. */
  private static boolean addValues(Node rows, Term term, Set<Long> values) {
    if (!term.readsOnly(rows.outputs())) {
      return false;
    }
    return switch (rows) {
      case Node.Values list -> addListed(list, term, values);
      case Node.Project project ->
          addValues(project.input(), term.substitute(project.assignments()), values);
      case Node.Aggregate groups ->
          term.readsOnly(groups.keys().keySet())
              && addValues(groups.input(), term.substitute(groups.keys()), values);
      case Node.Filter _, Node.Sort _ -> addValues(rows.inputs().getFirst(), term, values);
      case Node.Join join when join.kind() == Node.Join.Kind.INNER ->
          addValues(join.left(), term, values) || addValues(join.right(), term, values);
      default -> false;
    };
  }

  private static boolean addListed(Node.Values list, Term term, Set<Long> values) {
    for (List<Constant> row : list.rows()) {
      Term filled =
          term.replace(
              part -> part instanceof Variable ? row.get(list.outputs().indexOf(part)) : null);
      if (!(Folding.fold(filled) instanceof Constant value)) {
        return false;
      }
      if (!value.isNull()) {
        values.add(value.asLong());
      }
    }
    return true;
  }
}
