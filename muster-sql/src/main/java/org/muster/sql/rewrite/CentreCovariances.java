package org.muster.sql.rewrite;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Call.Operator;
import org.muster.sql.tree.Aggregation;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nodes;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.WindowFunction;

/**
 * Subtracts each group's least value from the arguments of a covariance or a variance of doubles.
 * That does not change the result, but keeps its precision when the values are large and close
 * together, as epochs are. This is for measures that have all of a group's rows in one place. Those
 * that would have to send their rows there are left to {@link CovariancesBySite}.
 */
final class CentreCovariances {
  private final Map<WindowFunction, Variable> minima = new LinkedHashMap<>();

  private CentreCovariances() {}

  static Node centre(Node node) {
    return new CentreCovariances().rewrite(node.mapInputs(CentreCovariances::centre));
  }

  private Node rewrite(Node node) {
    if (node instanceof Node.Aggregate aggregate) {
      Optional<Node> bySite = CovariancesBySite.split(aggregate);
      if (bySite.isPresent()) {
        return bySite.get();
      }
      Map<Variable, Aggregation> measures = Nodes.mapValues(aggregate.measures(), this::centred);
      if (!minima.isEmpty()) {
        Map<Variable, Term> partition = new LinkedHashMap<>();
        Map<Variable, Term> keys =
            Nodes.mapValues(aggregate.keys(), key -> Terms.assign(partition, key));
        Node input =
            withMinima(aggregate.input().extend(partition), List.copyOf(partition.keySet()));
        return new Node.Aggregate(input, keys, measures, aggregate.step());
      }
    } else if (node instanceof Node.Window window) {
      Map<Variable, WindowFunction> functions =
          Nodes.mapValues(
              window.functions(),
              call ->
                  call.aggregation() == null
                      ? call
                      : WindowFunction.of(centred(call.aggregation()), call.order(), call.frame()));
      if (!minima.isEmpty()) {
        return new Node.Window(
            withMinima(window.input(), window.partition()), window.partition(), functions);
      }
    }
    return node;
  }

  private Aggregation centred(Aggregation measure) {
    if (measure.kind() != Aggregation.Kind.COVARIANCE) {
      return measure;
    }
    List<Term> arguments = new ArrayList<>();
    for (Term value : measure.arguments()) {
      WindowFunction least =
          WindowFunction.of(
              Aggregation.of(Aggregation.Kind.MIN, value.type(), value).where(measure.filter()),
              List.of(),
              WindowFunction.Frame.UP_TO_PEERS);
      arguments.add(
          Terms.compute(
              Operator.SUBTRACT, value, minima.computeIfAbsent(least, WindowFunction::newColumn)));
    }
    return new Aggregation(
        measure.kind(),
        measure.type(),
        arguments,
        measure.distinct(),
        measure.filter(),
        measure.order());
  }

  private Node withMinima(Node input, List<Variable> partition) {
    Map<Variable, WindowFunction> functions = new LinkedHashMap<>();
    minima.forEach((function, column) -> functions.put(column, function));
    return new Node.Window(input, partition, functions);
  }
}
