package org.muster.sql.passes;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.LookUps;
import org.muster.sql.cost.Cost;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.distribute.Distributor;
import org.muster.sql.rewrite.Optimizer;
import org.muster.sql.rewrite.OwnHosts;
import org.muster.sql.tree.Node;
import org.muster.sql.tree.QueryTree;
import org.muster.sql.tree.SqlType;

/**
 * Chooses by cost whether a question gets a scout, and which hints that looks for.
 *
 * @param rowsPerPass what one more pass costs apart from its work and its rows, as the rows that
 *     each site could send instead
 * @param leastGain the share of a plan's {@link Cost#price()} that a use of {@link OwnHosts} must
 *     save
 * @param giants the sites that have more sources than their links can carry
 */
public record PassPlanner(
    Margins margins, double rowsPerPass, double leastGain, List<String> giants) {
  public static final PassPlanner NEVER =
      new PassPlanner(Margins.STANDARD, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);

  /**
   * For the frames and signatures of one more query, a second's wait, and the chance of a failed
   * proof. See journal/own-hosts.md.
   */
  private static final double ROWS_PER_PASS = 25_000;

  /** However long the scan, sending more rows than this would hold up the thin links for longer. */
  private static final double MOST_FOR_WORK = 30_000;

  /** Each hint must save this share of that, since it is one more proof that can fail. */
  private static final double SHARE_FOR_PROOF = 0.5;

  /** With less of the budget for disclosure left, a scout must save twice the usual rows. */
  private static final double LOW_BUDGET = 0.6;

  /** This much of that budget is kept for answers alone. */
  private static final double RESERVED_BUDGET = 0.1;

  /** A smaller gain is within the error of the estimates, and not worth a proof that can fail. */
  private static final double LEAST_GAIN = 0.15;

  /** Each hint makes the plans larger, and is one more proof that can fail. */
  private static final int MOST_HINTS = 4;

  /** Where a flood multiplies the rows, their time on a giant's link is most of their price. */
  private static final double PRICE_WITH_GIANTS = 10;

  /** So many leaders stand out enough for thresholds, even in a small pact. */
  private static final int FEW_LEADERS = 15;

  /** Any member can call itself a giant, and each one loosens the proofs. */
  private static final int MOST_GIANTS = 16;

  public PassPlanner(Margins margins, double rowsPerPass, double leastGain) {
    this(margins, rowsPerPass, leastGain, List.of());
  }

  /** The same planner, for a pact with these giants. If they are many, the first are spared. */
  public PassPlanner sparing(List<String> sites) {
    return new PassPlanner(
        margins, rowsPerPass, leastGain, sites.stream().limit(MOST_GIANTS).toList());
  }

  /**
   * A question, and what is known of its cost.
   *
   * @param query as {@link Optimizer#prepare} leaves it
   * @param plain its plan in one pass
   */
  public record Question(QueryTree query, Plan plain, CostEstimator estimator, Instant asOf) {
    Cost cost(Plan plan) {
      return estimator.estimate(plan, asOf);
    }
  }

  /**
   * A scout's findings count as disclosure. So as the asker's hourly budget for that runs down,
   * scouts are kept for the heaviest questions, and the rest of the budget for answers.
   *
   * @param disclosureLeft the share of that budget which is left
   */
  public static PassPlanner suiting(double disclosureLeft) {
    double rowsPerPass = disclosureLeft < LOW_BUDGET ? 2 * ROWS_PER_PASS : ROWS_PER_PASS;
    return new PassPlanner(
        Margins.STANDARD,
        disclosureLeft < RESERVED_BUDGET ? Double.POSITIVE_INFINITY : rowsPerPass,
        LEAST_GAIN);
  }

  /**
   * The first pass for a question.
   *
   * @param checking applied to each new plan. If it rejects one, the plain plan is used
   * @param finishing applied to each plan that can answer the question
   */
  public Pass first(
      Question question, UnaryOperator<Plan> checking, UnaryOperator<Plan> finishing) {
    var plain = new Pass.Plain(finishing.apply(question.plain()));
    return Series.orPlain(
        () -> new Choice(question, checking).withOwnHosts().first(finishing, plain), plain);
  }

  /** The texts for EXPLAIN: those of each pass's plan, under a heading if there are two. */
  public List<String> explain(
      Question question, UnaryOperator<Plan> checking, Function<Plan, List<String>> explain) {
    Choice choice = new Choice(question, checking).withOwnHosts();
    Optional<Series> chosen = choice.series();
    List<String> texts = new ArrayList<>();
    if (!choice.ownHosts.isEmpty()) {
      texts.add(
          "Each site finishes the work on its own masked hosts. The proof is that no two sites have the same pseudonyms");
    }
    if (chosen.isEmpty()) {
      texts.addAll(explain.apply(choice.onePass));
      return texts;
    }
    Series series = chosen.get();
    texts.add(
        String.format(
            Locale.ROOT,
            "Two passes, since in one the mean site would send about %,.0f rows",
            new BigDecimal(choice.rowsInOnePass(), new MathContext(2))));
    series.hints().forEach(hint -> texts.add("  " + hint.describe(series.margins())));
    texts.add("Pass 1 finds a hint, and is not stored");
    texts.addAll(explain.apply(series.scoutingPlan()));
    texts.add("Pass 2 answers. The hint's constants below are stand-ins");
    texts.addAll(explain.apply(series.examplePlan()));
    return texts;
  }

  /**
   * Decides what one query leaves to the sites that own a host. Then goes through it from the top,
   * and takes each hint that is worth its proof. Together they must save more than a pass costs.
   */
  private final class Choice {
    private final Question question;
    private final UnaryOperator<Plan> checking;
    private final Set<OwnHosts.Use> ownHosts;
    private final Plan onePass;
    private final Supplier<Cost> onePassCost;
    private final List<Hint> hints = new ArrayList<>();

    /** What those hints take off the price. */
    private double saved;

    Choice(Question question, UnaryOperator<Plan> checking) {
      this(question, checking, ImmutableSet.of(), question.plain());
    }

    private Choice(
        Question question, UnaryOperator<Plan> checking, Set<OwnHosts.Use> ownHosts, Plan onePass) {
      this.question = question;
      this.checking = checking;
      this.ownHosts = ownHosts;
      this.onePass = onePass;
      onePassCost = Suppliers.memoize(() -> question.cost(onePass));
    }

    /** This choice, with each use of the sites' own hosts that lowers its price. */
    Choice withOwnHosts() {

      if (!question.estimator().statistics().masksHosts()
          || rowsInOnePass() <= leastGain * onePassCost.get().price()) {
        return this;
      }
      QueryTree optimized = Optimizer.optimize(question.query());
      Choice best = this;
      for (OwnHosts.Use use : OwnHosts.Use.values()) {
        Set<OwnHosts.Use> uses = Sets.union(best.ownHosts, ImmutableSet.of(use));
        Plan plan = Subtrees.distribute(optimized, List.of(), uses);
        if (plan.hasCounterexamples() && !plan.equals(best.onePass)) {
          Choice other = new Choice(question, checking, uses, checking.apply(plan));
          best = saves(best.onePassCost.get(), other.onePassCost.get()) ? other : best;
        }
      }
      return best;
    }

    Pass first(UnaryOperator<Plan> finishing, Pass.Plain plain) {
      Optional<Series> series = series();
      if (series.isPresent()) {
        return series.get().scout(finishing, plain);
      }
      Supplier<Pass> without = () -> new Choice(question, checking).first(finishing, plain);
      return ownHosts.isEmpty()
          ? plain
          : new Pass.Hinted(finishing.apply(onePass), () -> Series.orPlain(without, plain), plain);
    }

    /** Empty if no hint pays. */
    Optional<Series> series() {
      if (rowsPerPass < Double.POSITIVE_INFINITY
          && weight(true) * onePassCost.get().priceOfRows() > rowsPerPass) {
        visit(question.query().root());
      }
      if (hints.isEmpty()
          || saved - Math.min(costOfScout(hints).priceOfWork(), MOST_FOR_WORK) <= rowsPerPass) {
        return Optional.empty();
      }
      // A ranking of so many groups is dear to scout twice, so it gets more candidates at once.
      boolean isDear =
          hints.getFirst() instanceof RankingHint && rowsInOnePass() > margins.manyGroups();
      Function<Set<OwnHosts.Use>, Series> using =
          uses ->
              Series.of(
                  question.query(),
                  hints,
                  isDear ? margins.withMoreCandidates() : margins,
                  uses,
                  checking);
      Series series = using.apply(ownHosts);
      if (!ownHosts.contains(OwnHosts.Use.AS_KEYS)) {
        return Optional.of(series);
      }
      // The hints may keep the same rows at home, and then splitting them off is only more work.
      Series unsplit =
          using.apply(Sets.difference(ownHosts, ImmutableSet.of(OwnHosts.Use.AS_KEYS)));
      boolean splits =
          saves(question.cost(unsplit.examplePlan()), question.cost(series.examplePlan()));
      return Optional.of(splits ? series : unsplit);
    }

    private boolean saves(Cost without, Cost with) {
      return without.price() - with.price() > leastGain * without.price();
    }

    private double rowsInOnePass() {
      return onePassCost.get().perSite().rows();
    }

    private void visit(Node node) {
      if (hints.size() == MOST_HINTS) {
        return;
      }
      if (takesRanking(node)) {
        return;
      }
      Node below = belowLimit(node);
      for (Sides sides : Sides.of(below)) {
        Optional<JoinKeysHint> keys =
            JoinKeysHint.of(node, sides).filter(hint -> !hint.comesTooLate());
        Optional<? extends Hint> range = RangeHint.of(sides);
        if ((keys.isPresent() && takes(keys.get(), priceKeptHome(keys.get())))
            || (range.isPresent() && takes(range.get(), priceOfLarge(sides)))) {
          visit(sides.small());
          if (!giants.isEmpty()) {
            visit(sides.large());
          }
          return;
        }
      }
      (below instanceof Node.Join ? below : node).inputs().forEach(this::visit);
    }

    /** Thresholds spare every site, so giants are probed only where those are likely to fail. */
    private boolean takesRanking(Node node) {
      CostEstimator pact = question.estimator();
      Optional<RankingHint> ranking =
          Leaders.at(node)
              .map(leaders -> new RankingHint(leaders, pact.sites()))
              .filter(RankingHint::mayHelp);
      if (ranking.isEmpty()) {
        return takesProbe(node);
      }
      Leaders leaders = ranking.get().leaders();
      // With few sites, leaders by a sum are too close together, or are one site's own.
      boolean mayFail =
          leaders.isOverstated()
              || (leaders.measure().type().equals(SqlType.WHOLE) && leaders.wanted() > FEW_LEADERS);
      return (mayFail && !pact.isLargePact() && takesProbe(node))
          || takes(
              ranking.get(),
              weight(Giants.multiply(leaders.keys(), leaders.groups()))
                  * priceOfRows(Subtrees.asQuery(node)));
    }

    private boolean takesProbe(Node node) {
      return !giants.isEmpty()
          && GiantsHint.at(node, giants)
              .filter(hint -> takes(hint, PRICE_WITH_GIANTS * priceOfRows(Subtrees.asQuery(node))))
              .isPresent();
    }

    private double weight(boolean isBySource) {
      return isBySource && !giants.isEmpty() && !LookUps.isLookUp(onePass) ? PRICE_WITH_GIANTS : 1;
    }

    private static Node belowLimit(Node node) {
      if (!(node instanceof Node.Sort sort) || sort.limit() == null) {
        return node;
      }
      Node below = sort.input();
      while (below instanceof Node.Project project) {
        below = project.input();
      }
      return below;
    }

    /**
     * Takes the hint if it is worth its proof. Its scout's rows are counted twice, since the second
     * pass sends about as many again.
     */
    private boolean takes(Hint hint, double priceOfRowsKeptHome) {
      double gain = priceOfRowsKeptHome - 2 * costOfScout(List.of(hint)).priceOfRows();
      if (!(gain > rowsPerPass * SHARE_FOR_PROOF)) {
        return false;
      }
      hints.add(hint);
      saved += gain;
      return true;
    }

    private Cost costOfScout(List<Hint> sought) {
      return question.cost(
          Series.of(question.query(), sought, margins, ownHosts, plan -> plan).scoutingPlan());
    }

    /** What the large side sends depends on what is done with the join, so the whole is planned. */
    private double priceOfLarge(Sides sides) {
      QueryTree query = question.query();
      return onePassCost.get().priceOfRows()
          - priceOfRows(query.withRoot(withoutLarge(query.root(), sides)));
    }

    @SuppressWarnings("ReferenceEquality") // A hint is about one place in the tree.
    private static Node withoutLarge(Node node, Sides sides) {
      return node == sides.join()
          ? sides.withLarge(new Node.Values(sides.large().outputs(), List.of()))
          : node.mapInputs(input -> withoutLarge(input, sides));
    }

    private double priceOfRows(QueryTree tree) {
      QueryTree optimized = Optimizer.optimize(Optimizer.simplify(tree));
      return question.cost(Subtrees.distribute(optimized, List.of(), ownHosts)).priceOfRows();
    }

    /** Without a limit on the small side, its scout fails too often to be tried for a giant. */
    private double priceKeptHome(JoinKeysHint hint) {
      boolean sparesGiants =
          hint.mostFindings(margins) <= margins.joinKeys()
              && Giants.multiply(hint.largeKey().terms(), hint.sides().large());
      return hasFewKeys(hint) ? weight(sparesGiants) * priceOfLarge(hint.sides()) : 0;
    }

    private boolean hasFewKeys(JoinKeysHint hint) {
      if (hint.mostFindings(margins) <= margins.joinKeys()) {
        return true;
      }
      Plan keys = Distributor.distribute(Subtrees.asQuery(hint.likelyKeys(margins, Buckets.MOST)));
      // One site's sample cannot tell how far lists overlap, but most come from shared feeds.
      boolean readsLogs =
          hint.sides()
              .small()
              .contains(part -> part instanceof Node.Scan scan && !scan.definition().isList());
      Cost cost = question.cost(keys);
      Cost.Volume found = readsLogs ? cost.reducers().getLast().intake() : cost.perSite();
      return found.rows() <= margins.joinKeys();
    }
  }
}
