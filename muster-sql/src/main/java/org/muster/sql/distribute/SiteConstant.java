package org.muster.sql.distribute;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/**
 * At a site, the column {@code site} has one value. Saying so removes it from the keys of every
 * join and group there, and makes count(DISTINCT site) the number 1.
 */
final class SiteConstant {
  /** Columns that have been removed, because they are the same in every row. */
  private final Map<Variable, Term> removed = new HashMap<>();

  private SiteConstant() {}

  /** Rewrites the parts of a placed tree that run at the sites. */
  static Node apply(Node node) {
    if (!Stages.leavesSite(node)) {
      return node.mapInputs(SiteConstant::apply);
    }
    return node.mapInputs(
        fragment -> {
          SiteConstant rewrite = new SiteConstant();
          return Optimizer.tidy(rewrite.restore(rewrite.remove(fragment), fragment.outputs()));
        });
  }

  private Node remove(Node node) {
    return switch (node) {
      case Node.Scan scan -> {
        Home.siteColumns(scan)
            .orElseThrow()
            .forEach(column -> removed.put(column, Terms.SITE_NAME));
        yield new Node.Scan(
            scan.table(), Maps.filterValues(scan.columns(), position -> position != 0));
      }
      case Node.Join join -> removeFromJoin(join);
      case Node.Window window -> {
        Node input = remove(window.input());
        List<Variable> partition =
            window.partition().stream().filter(column -> !removed.containsKey(column)).toList();
        yield new Node.Window(input, partition, window.functions()).mapTerms(this::substitute);
      }
      default ->
          switch (node.mapInputs(this::remove).mapTerms(this::substitute)) {
            case Node.Project project ->
                new Node.Project(project.input(), withoutSite(project.assignments()));
            case Node.Aggregate aggregate -> removeFromAggregate(aggregate);
            case Node other -> other;
          };
    };
  }

  /** Where an outer join pads a side, its site is a column again: a name or NULL. */
  private Node removeFromJoin(Node.Join join) {
    Node.Join lean = (Node.Join) join.mapInputs(this::remove).mapTerms(this::substitute);
    boolean full = join.kind() == Node.Join.Kind.FULL;
    return lean.with(
        full ? restore(lean.left(), join.left().outputs()) : lean.left(),
        full || join.kind() == Node.Join.Kind.LEFT
            ? restore(lean.right(), join.right().outputs())
            : lean.right());
  }

  private Node removeFromAggregate(Node.Aggregate aggregate) {
    if (aggregate.step() == Node.Aggregate.Step.SCALAR) {
      return aggregate;
    }
    Map<Variable, Aggregation> measures = new LinkedHashMap<>();
    Map<Variable, Term> ones = new LinkedHashMap<>();
    aggregate
        .measures()
        .forEach(
            (column, measure) -> {
              if (measure.kind() != Aggregation.Kind.COUNT
                  || !measure.distinct()
                  || !measure.arguments().equals(List.of(Terms.SITE_NAME))) {
                measures.put(column, measure);
              } else if (measure.filter().equals(Constant.TRUE)) {
                ones.put(column, Constant.bigint(1));
              } else {
                Variable any = Variable.holding(measure.filter());
                measures.put(
                    any,
                    Aggregation.of(Aggregation.Kind.BOOL_OR, SqlType.BOOLEAN, measure.filter()));
                ones.put(column, Terms.choose(any, Constant.bigint(1), Constant.bigint(0)));
              }
            });
    // Within one site, a partial group is the whole of it.
    return new Node.Aggregate(
            aggregate.input(), withoutSite(aggregate.keys()), measures, Node.Aggregate.Step.GROUPED)
        .extend(ones);
  }

  private Map<Variable, Term> withoutSite(Map<Variable, Term> assignments) {
    removed.putAll(Maps.filterValues(assignments, Terms.SITE_NAME::equals));
    return new LinkedHashMap<>(
        Maps.filterValues(assignments, term -> !term.equals(Terms.SITE_NAME)));
  }

  private Node restore(Node node, List<Variable> columns) {
    Node restored =
        new Node.Project(node, Nodes.mapValues(Terms.identity(columns), this::substitute));
    columns.forEach(removed::remove);
    return restored;
  }

  private Term substitute(Term term) {
    return term.substitute(removed);
  }
}
