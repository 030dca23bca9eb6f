package org.muster.sql.distribute;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Stage;
import org.muster.sql.tree.Computation;
import org.muster.sql.tree.Home;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Nulls;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;

/** Cuts a placed tree at its exchanges, and runs each piece in the earliest stage that it can. */
final class Stages {
  /** Pieces in the same step run as one stage. The sites' step has depth 0. */
  private record Step(int depth, boolean single) {}

  private record Piece(Exchange exchange, Step step, Set<Integer> reads) {}

  private final List<Piece> pieces = new ArrayList<>();
  private final Set<Integer> spreading = new HashSet<>();
  private final Map<Computation, Node.Exchange> computed;
  private final Map<Computation, Integer> numbersOfComputed = new HashMap<>();

  private Stages(Map<Computation, Node.Exchange> computed) {
    this.computed = computed;
  }

  static Plan of(
      QueryTree query, @Nullable Node counterexamples, Map<Computation, Node.Exchange> computed) {
    return new Stages(computed).build(query, counterexamples);
  }

  /** Whether the node is an exchange whose rows come from the sites. */
  static boolean leavesSite(Node node) {
    return node instanceof Node.Exchange exchange
        && !Home.isConstant(exchange)
        && !exchange
            .input()
            .contains(part -> part instanceof Node.Exchange || part instanceof Node.Shared);
  }

  /** Adds the computation's exchange the first time, and gives its number. */
  int add(Computation computation) {
    Integer number = numbersOfComputed.get(computation);
    if (number == null) {
      number = add(exchangeOf(computation), OptionalInt.empty());
      numbersOfComputed.put(computation, number);
    }
    return number;
  }

  Node.Exchange exchangeOf(Computation computation) {
    return requireNonNull(computed.get(computation));
  }

  /** Adds the exchange, unless an equal one is there already, and gives its number. */
  int add(Node.Exchange node, OptionalInt spreadAgainst) {
    Lowering lowering = new Lowering(this);

    List<Variable> columns = Lowering.orPlaceholder(node.outputs());
    Exchange.Builder exchange =
        Exchange.newBuilder()
            .setSource(lowering.lower(node.input()).only(node.outputs()))
            .setDistribution(node.route().distribution())
            .setByPrefix(node.route().byPrefix());
    Set<Variable> notNull = Nulls.absentFrom(node);
    columns.forEach(column -> exchange.addTypes(column.type().toPlan(!notNull.contains(column))));
    node.route().keys().forEach(key -> exchange.addKeys(columns.indexOf(key)));
    spreadAgainst.ifPresent(exchange::setSpreadAgainst);
    // Copies of hot keys are meant for one join alone.
    for (int number = 0; number < pieces.size() && !node.route().spread(); number++) {
      if (!spreading.contains(number)
          && withMerge(exchange, node, number).equals(pieces.get(number).exchange)) {
        return number;
      }
    }
    if (node.route().spread()) {
      spreading.add(pieces.size());
    }
    Step step = leavesSite(node) ? new Step(0, false) : stepAfter(lowering.reads());
    pieces.add(new Piece(withMerge(exchange, node, pieces.size()), step, lowering.reads()));
    return pieces.size() - 1;
  }

  private Exchange withMerge(Exchange.Builder exchange, Node.Exchange node, int number) {
    Node merge = node.merge();
    return merge == null
        ? exchange.build()
        : exchange
            .clone()
            .setMerge(new Lowering(this).lowerMerge(merge, node.outputs(), number))
            .build();
  }

  private Step stepAfter(Set<Integer> reads) {
    int depth =
        1 + reads.stream().mapToInt(number -> pieces.get(number).step.depth).max().orElse(0);
    return new Step(
        depth,
        reads.stream()
            .allMatch(
                number ->
                    pieces.get(number).exchange.getDistribution() == Exchange.Distribution.GATHER));
  }

  private Plan build(QueryTree query, @Nullable Node counterexamples) {
    Lowering lowering = new Lowering(this);
    List<Term> shown =
        query.columns().stream()
            .map(column -> column.type().equals(SqlType.PREFIXED) ? Terms.inetText(column) : column)
            .toList();
    List<Relation> results = new ArrayList<>(List.of(lowering.lower(query.root()).only(shown)));
    if (counterexamples != null) {
      results.add(lowering.lower(counterexamples).only(List.of()));
    }
    Plan.Builder plan = Plan.newBuilder();
    pieces.forEach(piece -> plan.addExchanges(piece.exchange));
    Set<Step> steps =
        new TreeSet<>(Comparator.comparingInt(Step::depth).thenComparing(Step::single));
    steps.add(new Step(0, false));
    pieces.forEach(piece -> steps.add(piece.step));
    steps.forEach(step -> addStage(plan, step));

    CommonRelations last = new CommonRelations(results);
    plan.setResult(last.rewrite(results.getFirst()));
    if (counterexamples != null) {
      plan.setCounterexamples(last.rewrite(results.getLast()));
    }
    plan.addStages(
        Stage.newBuilder()
            .setSingle(true)
            .addAllReads(lowering.reads())
            .addAllShared(last.shared()));
    Set<Variable> notNull = Nulls.absentFrom(query.root());
    for (int i = 0; i < query.columns().size(); i++) {
      Variable column = query.columns().get(i);
      plan.addColumns(
          Column.newBuilder()
              .setName(query.names().get(i))
              .setTypeName(column.type().toString())
              .setType(shown.get(i).type().toPlan(!notNull.contains(column))));
    }
    return plan.build();
  }

  private void addStage(Plan.Builder plan, Step step) {
    List<Integer> numbers =
        IntStream.range(0, pieces.size())
            .filter(number -> pieces.get(number).step.equals(step))
            .boxed()
            .toList();
    CommonRelations common =
        new CommonRelations(
            numbers.stream().map(number -> plan.getExchanges(number).getSource()).toList());
    Set<Integer> reads = new TreeSet<>();
    for (int number : numbers) {
      Exchange.Builder exchange = plan.getExchangesBuilder(number);
      exchange.setStage(plan.getStagesCount()).setSource(common.rewrite(exchange.getSource()));
      reads.addAll(pieces.get(number).reads);
    }
    plan.addStages(
        Stage.newBuilder().setSingle(step.single).addAllReads(reads).addAllShared(common.shared()));
  }
}
