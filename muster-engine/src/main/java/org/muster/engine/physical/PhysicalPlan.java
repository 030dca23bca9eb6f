package org.muster.engine.physical;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;

/**
 * How some relations of a stage are computed: those that it uses more than once, and its outputs.
 */
public record PhysicalPlan(List<Step> shared, List<Step> outputs) {
  /**
   * A question may have thousands of relations, and EXPLAIN ANALYZE sends its text to every site.
   */
  private static final int MOST_LINES = 200;

  public PhysicalPlan {
    shared = List.copyOf(shared);
    outputs = List.copyOf(outputs);
  }

  /** Whether every output is expected in memory. */
  public boolean inMemory() {
    return outputs.stream().allMatch(Step::inMemory);
  }

  /**
   * Whether the same logs always give the same rows, if the outputs have so many. A LIMIT with no
   * order keeps whichever come first, a long scan rounds its sums of doubles at each slice, and
   * DuckDB picks between 0 and -0 as it meets them.
   */
  public boolean hasOneResult(List<Long> rowCounts) {
    return shared.stream().allMatch(step -> hasOneResult(step, Long.MAX_VALUE))
        && IntStream.range(0, outputs.size())
            .allMatch(output -> hasOneResult(outputs.get(output), rowCounts.get(output)));
  }

  private static boolean hasOneResult(Step step, long mostRows) {
    Relation relation = step.relation();
    Sort sort = relation.getSort();
    boolean dropsAnyRows =
        relation.hasSort()
            && sort.getKeysCount() == 0
            && (sort.getOffset() > 0 || mostRows >= sort.getLimit());
    Stream<Type> combined =
        relation.hasAggregate()
            ? step.types().stream()
            : relation.getWindow().getCallsList().stream().map(call -> call.getMeasure().getType());
    long mostBelow = relation.hasProject() ? mostRows : Long.MAX_VALUE;
    return !dropsAnyRows
        && combined.noneMatch(type -> type.getKind() == Type.Kind.DOUBLE)
        && step.inputs().stream().allMatch(input -> hasOneResult(input, mostBelow));
  }

  /** A line for each step, with its inputs indented below it. */
  public List<String> describe() {
    List<String> lines = new ArrayList<>();
    for (int number = 0; number < shared.size(); number++) {
      lines.add("shared rows " + number);
      describe(shared.get(number), "  ", lines);
    }
    outputs.forEach(output -> describe(output, "", lines));
    return lines.size() <= MOST_LINES
        ? lines
        : Stream.concat(lines.stream().limit(MOST_LINES), Stream.of("and more steps")).toList();
  }

  private static void describe(Step step, String indent, List<String> lines) {
    lines.add(indent + step.operator().describe() + (step.inMemory() ? "" : " (DuckDB)"));
    step.inputs().forEach(input -> describe(input, indent + "  ", lines));
  }
}
