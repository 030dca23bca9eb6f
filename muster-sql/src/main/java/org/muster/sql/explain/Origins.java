package org.muster.sql.explain;

import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Column;
import org.muster.core.schema.Schema;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Apply;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/** The stored columns from which a question's variables have their values. */
final class Origins {
  /** A stored column, and the scans that read it: one for each branch of a union. */
  record Origin(String column, List<Node> scans) {}

  private final Map<Term, Origin> copies = new HashMap<>();
  private final Map<Term, Term> definitions = new HashMap<>();
  private final Set<Term> derived = new HashSet<>();

  private final Function<Node, Collection<Variable>> traced;

  /**
   * @param traced those of a node's outputs to follow, such as those in which pseudonyms enter
   */
  Origins(Function<Node, Collection<Variable>> traced) {
    this.traced = traced;
  }

  /** The stored columns that a node reads, and that sites mask. */
  static Set<Variable> maskedInLogs(Node node) {
    return node instanceof Node.Scan scan
        ? Maps.filterValues(
                scan.columns(), at -> Pseudonyms.appliesTo(Schema.columns(scan.table()).get(at)))
            .keySet()
        : Set.of();
  }

  /** Learns a node's outputs. Those of its inputs must be known. */
  void add(Node node) {
    derived.addAll(traced.apply(node));
    switch (node) {
      case Node.Scan scan -> scan.columns().forEach((variable, at) -> read(variable, scan, at));
      case Node.Project project -> project.assignments().forEach(this::define);
      case Node.Shared shared ->
          shared.columns().forEach((variable, value) -> share(variable, value, shared));
      case Node.Union union -> union.outputs().forEach(output -> unite(output, union));
      case Node.Aggregate aggregate -> {
        aggregate.keys().forEach(this::define);
        aggregate.measures().forEach(this::measure);
      }
      case Node.Window window -> window.functions().forEach(this::slide);
      default -> {}
    }
  }

  /** The stored column that a term is an unchanged copy of. */
  Optional<Origin> originOf(Term term) {
    return Optional.ofNullable(copies.get(term));
  }

  /** That column's name, or the empty text. */
  String nameOf(Term term) {
    return originOf(term).map(Origin::column).orElse("");
  }

  /** The expression whose value a variable carries, or else the term itself. */
  Term definitionOf(Term term) {
    return definitions.getOrDefault(term, term);
  }

  /** Whether a value is made from a traced column. A test's result is no such value. */
  boolean isTraced(Term term) {
    return derived.contains(term)
        || (term instanceof Apply apply
            && !apply.type().equals(SqlType.BOOLEAN)
            && apply.arguments().stream().anyMatch(this::isTraced));
  }

  private void read(Variable variable, Node.Scan scan, int position) {
    Column column = Schema.columns(scan.table()).get(position);
    copies.put(variable, new Origin(column.getName(), List.of(scan)));
  }

  private void define(Variable variable, Term value) {
    definitions.put(variable, definitionOf(value));
    originOf(value).ifPresent(origin -> copies.put(variable, origin));
    derive(variable, List.of(value));
  }

  /** Each reader of shared rows counts as a scan, since two of them may be at different rows. */
  private void share(Variable variable, Term value, Node.Shared reader) {
    define(variable, value);
    copies.computeIfPresent(variable, (_, origin) -> new Origin(origin.column(), List.of(reader)));
  }

  private void measure(Variable variable, Aggregation measure) {
    if (measure.kind() != Aggregation.Kind.COUNT) {
      derive(variable, measure.arguments());
    }
  }

  private void slide(Variable variable, WindowFunction call) {
    derive(variable, call.arguments());
    if (call.aggregation() != null) {
      measure(variable, call.aggregation());
    }
  }

  private void derive(Variable variable, List<Term> sources) {
    if (sources.stream().anyMatch(this::isTraced)) {
      derived.add(variable);
    }
  }

  /** A union's column is a copy if it is one in every branch, and has a name if they all agree. */
  private void unite(Variable output, Node.Union union) {
    int position = union.outputs().indexOf(output);
    List<Term> values = union.branches().stream().map(each -> each.values().get(position)).toList();
    derive(output, values);
    if (values.stream().allMatch(copies::containsKey)) {
      String first = nameOf(values.getFirst());
      String name = values.stream().map(this::nameOf).allMatch(first::equals) ? first : "";
      List<Node> scans =
          values.stream().flatMap(value -> originOf(value).orElseThrow().scans().stream()).toList();
      copies.put(output, new Origin(name, scans));
    }
  }
}
