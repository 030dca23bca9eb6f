package org.muster.sql.passes;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.IntMath;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Call.Operator;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.plan.checks.InvalidPlanException;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.rewrite.OwnHosts;
import org.muster.sql.syntax.Rejection;
import org.muster.sql.tree.Constant;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.Order;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;
import org.muster.sql.tree.Term;
import org.muster.sql.tree.Terms;
import org.muster.sql.tree.Variable;
import org.muster.sql.tree.Variety;

/**
 * The passes for one question and its chosen hints: a scout, and then the question with what that
 * found. If that does not work out, both are tried once more with wider margins. The plain plan is
 * the last resort.
 *
 * @param query the question, simplified but not yet optimized
 * @param ownHosts what the pass that answers leaves to the sites that own a host
 * @param checking applied to each new plan
 */
record Series(
    QueryTree query,
    List<Hint> hints,
    Margins margins,
    boolean mayWiden,
    Set<OwnHosts.Use> ownHosts,
    UnaryOperator<Plan> checking) {
  /** A scout that overstates the groups is likely to need the wider margins, so it starts there. */
  static Series of(
      QueryTree query,
      List<Hint> hints,
      Margins margins,
      Set<OwnHosts.Use> ownHosts,
      UnaryOperator<Plan> checking) {
    boolean wide =
        hints.stream()
            .anyMatch(
                hint -> hint instanceof RankingHint ranking && ranking.leaders().isOverstated());
    // A scout that spares giants has all the other sites' rows, so it is too dear to repeat.
    boolean mayWiden = !wide && hints.stream().noneMatch(GiantsHint.class::isInstance);
    return new Series(
        query, hints, wide ? margins.widened() : margins, mayWiden, ownHosts, checking);
  }

  /**
   * A hint makes a plan larger, which may take it past a limit that the plain plan keeps to. Nor
   * should a fault in an optional rewrite cost the answer.
   */
  static Pass orPlain(Supplier<Pass> planning, Pass.Plain plain) {
    try {
      return planning.get();
    } catch (Rejection | InvalidPlanException | StackOverflowError unusable) {
      return plain;
    }
  }

  Pass.Scout scout(UnaryOperator<Plan> finishing, Pass.Plain plain) {
    return new Pass.Scout(
        scoutingPlan(),
        numbers -> orPlain(() -> afterScout(numbers, finishing, plain), plain),
        plain);
  }

  /**
   * All probes' numbers go in one sorted column, each in a range of its own. A site's policy can
   * then see how few bits the result holds.
   */
  Plan scoutingPlan() {
    int buckets = buckets();
    Variable tagged = new Variable("finding", SqlType.INTEGER, Variety.MANY);
    List<Node.Union.Branch> branches = new ArrayList<>();
    for (Hint hint : hints) {
      for (Hint.Probe probe : hint.probes(margins, buckets)) {
        Term start = Constant.integer((long) buckets * branches.size());
        branches.add(
            new Node.Union.Branch(
                probe.rows(), List.of(Terms.compute(Operator.ADD, probe.number(), start))));
      }
    }
    int mask = buckets * IntMath.ceilingPowerOfTwo(branches.size()) - 1;
    Variable finding = Variable.holding(tagged);
    Node all =
        new Node.Project(
            new Node.Union(List.of(tagged), branches).filter(List.of(Terms.isNotNull(tagged))),
            ImmutableMap.of(
                finding, Terms.compute(Operator.BIT_AND, tagged, Constant.integer(mask))));
    Node sorted = new Node.Sort(all, List.of(Order.ascending(finding)), 0, (long) mostFindings());
    return checking.apply(Distributor.distribute(Subtrees.asQuery(sorted)));
  }

  /** The second pass as it would be with made-up findings. */
  Plan examplePlan() {
    return hintedPlan(Hint::example).orElseThrow();
  }

  private int mostFindings() {
    return hints.stream().mapToInt(hint -> hint.mostFindings(margins)).sum();
  }

  private int buckets() {
    long wanted = (long) mostFindings() * margins.bucketsPerKey();
    return IntMath.ceilingPowerOfTwo(Math.clamp(wanted, LogScale.CODES, Buckets.MOST));
  }

  private Pass afterScout(List<Integer> numbers, UnaryOperator<Plan> finishing, Pass.Plain plain) {
    int buckets = buckets();
    IdentityHashMap<Hint, List<List<Integer>>> findings = new IdentityHashMap<>();
    int probe = 0;
    for (Hint hint : hints) {
      List<List<Integer>> own = new ArrayList<>();
      while (own.size() < hint.example().size()) {
        int tag = probe++;
        own.add(
            numbers.stream()
                .limit(mostFindings())
                .filter(number -> Math.floorDiv(number, buckets) == tag)
                .map(number -> number % buckets)
                .toList());
      }
      findings.put(hint, own);
    }
    Supplier<Pass> retry =
        () ->
            mayWiden
                ? new Series(query, hints, margins.widened(), false, ownHosts, checking)
                    .scout(finishing, plain)
                : plain;
    Function<Hint, List<List<Integer>>> found = hint -> requireNonNull(findings.get(hint));
    Optional<Plan> hinted = hintedPlan(found);
    if (hinted.isPresent()) {
      return new Pass.Hinted(finishing.apply(hinted.get()), retry, plain);
    }
    return hints.stream().anyMatch(hint -> hint.needsWiderScout(found.apply(hint)))
        ? retry.get()
        : plain;
  }

  /** Empty if no hint is worth following. */
  private Optional<Plan> hintedPlan(Function<Hint, List<List<Integer>>> findings) {
    List<Node> counterexamples = new ArrayList<>();
    Node root = follow(query.root(), findings, counterexamples);
    return counterexamples.isEmpty()
        ? Optional.empty()
        : Optional.of(
            checking.apply(
                Subtrees.distribute(
                    Optimizer.optimize(Optimizer.simplify(query.withRoot(root))),
                    counterexamples,
                    ownHosts)));
  }

  /** From the bottom up, so each proof is about inputs whose own proofs are made too. */
  @SuppressWarnings("ReferenceEquality") // A hint is about one place in the tree.
  private Node follow(
      Node node, Function<Hint, List<List<Integer>>> findings, List<Node> counterexamples) {
    Node rewritten = node.mapInputs(input -> follow(input, findings, counterexamples));
    Optional<Hint.Followed> followed =
        hints.stream()
            .filter(hint -> hint.target() == node)
            .findFirst()
            .flatMap(hint -> hint.follow(rewritten, findings.apply(hint), margins, buckets()));
    followed.ifPresent(each -> counterexamples.add(each.counterexamples()));
    return followed.map(Hint.Followed::replacement).orElse(rewritten);
  }
}
