package org.muster.sql.tree;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Divides an aggregate into partial aggregates over its input, or over the sides of its input's
 * join, and a final one over those. Callers say what each part must keep apart.
 */
public final class Preaggregation {
  private final Node input;
  private final Map<Variable, Term> keys = new LinkedHashMap<>();
  private final Map<Aggregation, Variable> measures = new LinkedHashMap<>();

  public Preaggregation(Node input) {
    this.input = input;
  }

  /** Groups by the term, and gives the column that then holds it. */
  public Term key(Term term) {
    return term instanceof Constant ? term : Terms.assign(keys, term);
  }

  /** Computes the measure for each partial group, and gives the column that holds it. */
  public Variable measure(Aggregation measure) {
    return measures.computeIfAbsent(measure, Aggregation::newColumn);
  }

  public Node.Aggregate build() {

    return new Node.Aggregate(
        input,
        new LinkedHashMap<>(keys),
        Aggregation.byColumn(measures),
        Node.Aggregate.Step.PARTIAL);
  }

  /**
   * The original aggregate's rows, computed from other keys and measures over another input. A
   * count that has become a sum is made zero where it would be NULL.
   */
  public static Node finish(
      Node.Aggregate original,
      Node input,
      Map<Variable, Term> keys,
      Map<Variable, Aggregation> measures) {
    // Readers of a partial count only add it up, so there NULL does as well as zero.
    if (original.step() == Node.Aggregate.Step.PARTIAL) {
      return new Node.Aggregate(input, keys, measures, original.step());
    }
    Map<Variable, Term> outputs = Terms.identity(original.outputs());
    Map<Variable, Aggregation> renamed = new LinkedHashMap<>();
    measures.forEach(
        (column, measure) -> {
          boolean wasCount =
              requireNonNull(original.measures().get(column)).kind() == Aggregation.Kind.COUNT;
          if (wasCount && measure.kind() != Aggregation.Kind.COUNT) {
            Variable sum = Variable.holding(column);
            renamed.put(sum, measure);
            outputs.put(column, Terms.coalesce(sum, Constant.bigint(0)));
          } else {
            renamed.put(column, measure);
          }
        });
    Node aggregate = new Node.Aggregate(input, keys, renamed, original.step());
    return renamed.keySet().equals(measures.keySet())
        ? aggregate
        : new Node.Project(aggregate, outputs);
  }
}
