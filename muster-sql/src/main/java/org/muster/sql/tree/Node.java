package org.muster.sql.tree;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Exchange.Distribution;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Interruption;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/** A relational operator. Maps in a node keep their order, and are not changed once it is built. */
public sealed interface Node {
  /** The columns that it gives. */
  List<Variable> outputs();

  /** Reads a table; each column is given with its position in the common schema. */
  record Scan(Table table, Map<Variable, Integer> columns) implements Node {
    public TableDefinition definition() {
      return Schema.definition(table);
    }

    @Override
    public List<Variable> outputs() {
      return List.copyOf(columns.keySet());
    }
  }

  record Values(List<Variable> outputs, List<List<Constant>> rows) implements Node {
    public static final Values ONE_ROW = new Values(List.of(), List.of(List.of()));
  }

  /** Reads an attached list; each column is given with its position in the list. */
  record ListScan(ListReference list, Map<Variable, Integer> columns) implements Node {
    @Override
    public List<Variable> outputs() {
      return List.copyOf(columns.keySet());
    }
  }

  /**
   * Reads rows that are computed once for all their readers; each column is given with the
   * computation's own. It is a leaf, so no rewrite can change the rows for one reader alone.
   */
  record Shared(Computation computation, Map<Variable, Variable> columns) implements Node {
    @Override
    public List<Variable> outputs() {
      return List.copyOf(columns.keySet());
    }

    /** A tree that gives the same rows, from which their properties can be deduced. */
    Node inlined() {
      return new Project(computation.root(), new LinkedHashMap<>(columns));
    }
  }

  record Filter(Node input, Term condition) implements Node {
    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  record Project(Node input, Map<Variable, Term> assignments) implements Node {
    @Override
    public List<Variable> outputs() {
      return List.copyOf(assignments.keySet());
    }
  }

  record Aggregate(
      Node input, Map<Variable, Term> keys, Map<Variable, Aggregation> measures, Step step)
      implements Node {
    /** How many rows a group gives. */
    public enum Step {
      /** One. Without input there is no group, even when there are no keys. */
      GROUPED,
      /** There are no keys, and there is one row even without input. */
      SCALAR,
      /** One from each place that holds some of its rows. Whoever reads them combines them. */
      PARTIAL
    }

    public static Aggregate distinct(Node input, Collection<Variable> columns, Step step) {
      return new Aggregate(input, Terms.identity(columns), ImmutableMap.of(), step);
    }

    @Override
    public List<Variable> outputs() {
      return concat(keys.keySet(), measures.keySet());
    }
  }

  /** A right join is written as a left join. Only a MARK join has a {@code mark}. */
  record Join(Kind kind, Node left, Node right, List<Term> conditions, @Nullable Variable mark)
      implements Node {
    /** As in the plan's messages. */
    public enum Kind {
      INNER,
      LEFT,
      FULL,
      SEMI,
      ANTI,
      MARK;

      /** Whether the right side is only searched, and gives no columns. */
      public boolean onlyTests() {
        return this == SEMI || this == ANTI || this == MARK;
      }

      /** Whether a left row without a match is dropped. */
      public boolean needsMatch() {
        return this == INNER || this == SEMI;
      }
    }

    public Join(Kind kind, Node left, Node right, List<Term> conditions) {
      this(kind, left, right, conditions, null);
    }

    public Join with(Node newLeft, Node newRight, List<Term> newConditions) {
      return new Join(kind, newLeft, newRight, newConditions, mark);
    }

    public Join with(Node newLeft, Node newRight) {
      return with(newLeft, newRight, conditions);
    }

    @Override
    public List<Variable> outputs() {
      ImmutableList.Builder<Variable> outputs = ImmutableList.builder();
      addOutputs(this, outputs);
      return outputs.build();
    }

    /** One list for a whole tree of joins, since a list for each would take quadratic time. */
    private static void addOutputs(Node node, ImmutableList.Builder<Variable> outputs) {
      switch (node) {
        case Filter filter -> addOutputs(filter.input, outputs);
        case Join join -> {
          Interruption.check();
          addOutputs(join.left, outputs);
          if (join.mark != null) {
            outputs.add(join.mark);
          } else if (!join.kind.onlyTests()) {
            addOutputs(join.right, outputs);
          }
        }
        default -> outputs.addAll(node.outputs());
      }
    }
  }

  record Sort(Node input, List<Order> order, long offset, @Nullable Long limit) implements Node {
    public boolean keepsAllRows() {
      return offset == 0 && limit == null;
    }

    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /** Keeps duplicates. Each branch assigns every one of the outputs. */
  record Union(List<Variable> outputs, List<Branch> branches) implements Node {
    /** An input, and its value for each output of the union. */
    public record Branch(Node input, List<Term> values) {}

    public Union mapBranches(UnaryOperator<Branch> change) {
      return new Union(outputs, branches.stream().map(change).toList());
    }

    /** What each output means within the branch. */
    public Map<Variable, Term> definitions(Branch branch) {
      Map<Variable, Term> definitions = new LinkedHashMap<>();
      for (int i = 0; i < outputs.size(); i++) {
        definitions.put(outputs.get(i), branch.values().get(i));
      }
      return definitions;
    }
  }

  record Window(Node input, List<Variable> partition, Map<Variable, WindowFunction> functions)
      implements Node {
    @Override
    public List<Variable> outputs() {
      return concat(input.outputs(), functions.keySet());
    }
  }

  /** Moves rows between peers. {@code merge} reads {@link Received}, and gives the same columns. */
  record Exchange(Node input, Route route, @Nullable Node merge) implements Node {
    /** Where rows go. If {@code spread}, this is a join's left input, and may spread hot keys. */
    public record Route(
        Distribution distribution, List<Variable> keys, boolean byPrefix, boolean spread) {}

    @Override
    public List<Variable> outputs() {
      return input.outputs();
    }
  }

  /** The rows that an aggregator has collected for an exchange. */
  record Received(List<Variable> outputs) implements Node {}

  default List<Node> inputs() {
    return Nodes.inputs(this);
  }

  /** This node over changed inputs; the same object if none changed. */
  default Node mapInputs(UnaryOperator<Node> change) {
    return Nodes.mapInputs(this, change);
  }

  /** This node with each of its own terms changed. */
  default Node mapTerms(UnaryOperator<Term> change) {
    return Nodes.mapTerms(this, change);
  }

  default List<Term> terms() {
    List<Term> terms = new ArrayList<>();
    Nodes.mapTerms(
        this,
        term -> {
          terms.add(term);
          return term;
        });
    return terms;
  }

  default Node filter(List<Term> conditions) {
    Term condition = Terms.and(conditions);
    return condition.equals(Constant.TRUE) ? this : new Filter(this, condition);
  }

  /** These rows with more columns. */
  default Node extend(Map<Variable, ? extends Term> more) {
    Map<Variable, Term> assignments = Terms.identity(outputs());
    assignments.putAll(more);
    return assignments.size() == outputs().size() ? this : new Project(this, assignments);
  }

  /** Whether this node, or any below it, passes the test. */
  default boolean contains(Predicate<Node> test) {
    return test.test(this) || inputs().stream().anyMatch(input -> input.contains(test));
  }

  private static List<Variable> concat(Collection<Variable> first, Collection<Variable> second) {

    return ImmutableList.<Variable>builder().addAll(first).addAll(second).build();
  }
}
