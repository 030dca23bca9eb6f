package org.muster.sql.decorrelate;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * A subquery with its references to the outer query lifted out, as far as they can be: it equals
 * {@code rest}, filtered by {@code conditions}, with its columns computed by {@code definitions}.
 */
record HoistedSubquery(Node rest, List<Term> conditions, Map<Variable, Term> definitions) {
  static HoistedSubquery from(Node node, Set<Variable> outer) {
    if (Collections.disjoint(Nodes.freeVariables(node), outer)) {
      return new HoistedSubquery(node, List.of(), ImmutableMap.of());
    }
    return switch (node) {
      case Node.Filter filter ->
          from(filter.input(), outer).filter(Terms.conjuncts(filter.condition()), outer);
      case Node.Project project -> {
        HoistedSubquery input = from(project.input(), outer);
        yield new HoistedSubquery(
            input.rest,
            input.conditions,
            Nodes.mapValues(project.assignments(), term -> term.substitute(input.definitions)));
      }
      case Node.Join join when join.kind() == Node.Join.Kind.INNER -> {
        HoistedSubquery left = from(join.left(), outer);
        HoistedSubquery right = from(join.right(), outer);
        Map<Variable, Term> definitions = new LinkedHashMap<>(left.definitions);
        definitions.putAll(right.definitions);
        List<Term> conditions =
            ImmutableList.copyOf(Iterables.concat(left.conditions, right.conditions));
        yield new HoistedSubquery(
                join.with(left.rest, right.rest, List.of()), conditions, definitions)
            .filter(join.conditions(), outer);
      }
      case Node.Join join when join.kind() != Node.Join.Kind.FULL -> {
        HoistedSubquery left = from(join.left(), outer);
        Node rest =
            join.with(left.rest, join.right()).mapTerms(term -> term.substitute(left.definitions));
        yield new HoistedSubquery(rest, left.conditions, left.definitions);
      }
      default -> new HoistedSubquery(node, List.of(), ImmutableMap.of());
    };
  }

  boolean isFreeOf(Set<Variable> outer) {
    return Collections.disjoint(Nodes.freeVariables(rest), outer);
  }

  private HoistedSubquery filter(List<Term> more, Set<Variable> outer) {
    List<Term> lifted = new ArrayList<>(conditions);
    List<Term> kept = new ArrayList<>();
    for (Term written : more) {
      Term condition = written.substitute(definitions);
      (Collections.disjoint(condition.variables(), outer) ? kept : lifted).add(condition);
    }
    return new HoistedSubquery(rest.filter(kept), lifted, definitions);
  }
}
