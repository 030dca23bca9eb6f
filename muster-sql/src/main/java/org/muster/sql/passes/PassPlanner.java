package org.muster.sql.passes;
import java.util.ArrayList;
import org.muster.core.plan.BucketSet;
import org.muster.sql.distribute.Distributor;
import java.util.List;
import org.muster.sql.tree.Node;
import org.muster.sql.rewrite.Optimizer;
import java.util.Optional;
import org.muster.core.plan.Plan;
import org.muster.sql.tree.QueryTree;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import com.google.common.base.Suppliers;

/**
 * Chooses by cost whether a question gets a scout, and which hints that looks for.
 *
 * @param rowsPerPass what one more pass costs a site, as the rows that it could send instead
 */
public record PassPlanner(Estimates estimates, Margins margins, double rowsPerPass) {
  /** A pass costs each site about as much processor time as this many rows cost the pact. */
  private static final double ROWS_PER_PASS = 12_000;

  /** Each hint makes the plans larger, and is one more proof that can fail. */
  private static final int MOST_HINTS = 4;

  /** What the choice needs to know about the pact. */
  public interface Estimates {
    int sites();

    /** The rows that the mean site would send. */
    double rowsPerSite(Plan plan);

    /** The rows that would reach the plan's last stage. */
    double rowsAtEnd(Plan plan);
  }

  public static final PassPlanner ONE_PASS = new PassPlanner(new Estimates() { public int sites() {return 1;} public double rowsPerSite(Plan p) {return 0;} public double rowsAtEnd(Plan p) {return 0;}});
 public PassPlanner(Estimates estimates) {
    this(estimates, Margins.STANDARD, ROWS_PER_PASS);
  }

  /**
   * The first pass for a question.
   *
   * @param query as {@link Optimizer#simplify} leaves it
   * @param plain its plan in one pass
   * @param finishing applied to each plan that can answer the question
   */
  public Pass first(QueryTree query, Plan plain, UnaryOperator<Plan> finishing) {
    var last = new Pass.Plain(finishing.apply(plain));
    List<Hint> hints = choose(query, plain);
    return hints.isEmpty() ? last : series(query, hints, finishing, last).scout();
  }

  /** The passes that a question would take. */
  public record Preview(List<String> hints, Plan scout, Plan hinted) {}

  /** Empty if the question would be answered in one pass. */
  public Optional<Preview> preview(QueryTree query, Plan plain) {
    List<Hint> hints = choose(query, plain);
    if (hints.isEmpty()) {
      return Optional.empty();
    }
    Series series = trial(query, hints, plain);
    return Optional.of(
        new Preview(
            hints.stream().map(hint -> hint.describe(series.margins())).toList(),
            series.scoutingPlan(),
            series.examplePlan()));
  }

  private Series trial(QueryTree query, List<Hint> hints, Plan plain) {
    return series(query, hints, plan -> plan, new Pass.Plain(plain));
  }

  /** A scout that overstates the groups is likely to need the wider margins, so it starts there. */
  private Series series(QueryTree query, List<Hint> hints, UnaryOperator<Plan> finishing, Pass.Plain plain) {
    boolean wide =
        hints.stream().anyMatch(hint -> hint instanceof RankingHint ranking && ranking.leaders().isOverstated());
    return new Series(query, hints, wide ? margins.widened() : margins, !wide, finishing, plain);
  }

  private List<Hint> choose(QueryTree query, Plan plain) {
    Choice choice = new Choice(query, plain);
    choice.visit(query.root());
    return choice.hints;
  }

  /** Goes through one query from the top, and takes each hint that saves more than a pass costs. */
  private final class Choice {
    private final QueryTree query;
    private final Plan plain;
    private final Supplier<Double> plainRows;
    private final List<Hint> hints = new ArrayList<>();

    Choice(QueryTree query, Plan plain) {
      this.query = query;
      this.plain = plain;
      plainRows = Suppliers.memoize(() -> estimates.rowsPerSite(plain));
    }

    void visit(Node node) {
      if (hints.size() == MOST_HINTS) {
        return;
      }
      Optional<RankingHint> ranking =
          Leaders.at(node)
              .map(leaders -> new RankingHint(leaders, estimates.sites()))
              .filter(hint -> hint.mayHelp() && pays(hint));
      if (ranking.isPresent()) {
        hints.add(ranking.get());
        return;
      }
      Node below = belowLimit(node);
      for (Sides sides : Sides.of(below)) {
        Optional<Hint> hint =
            JoinKeysHint.of(node, sides)
                .filter(keys -> pays(keys) && hasFewKeys(keys))
                .map(Hint.class::cast)
                .or(() -> RangeHint.of(sides).filter(this::pays));
        if (hint.isPresent()) {
          hints.add(hint.get());
          visit(sides.small());
          return;
        }
      }
      (below instanceof Node.Join ? below : node).inputs().forEach(this::visit);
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

    /** The scout's rows are counted twice, since the second pass sends about as many again. */
    private boolean pays(Hint hint) {
      if (plainRows.get() <= rowsPerPass) {
        return false;
      }
      double scouting = estimates.rowsPerSite(trial(query, List.of(hint), plain).scoutingPlan());
      return saving(hint) - 2 * scouting > rowsPerPass;
    }

    /** Two places may read the same exchange, so the rows are those that the target alone sends. */
    private double saving(Hint hint) {
      return hint instanceof RankingHint
          ? rowsFor(Subtrees.asQuery(hint.target()))
          : plainRows.get() - rowsFor(query.withRoot(emptied(query.root(), hint)));
    }

    private double rowsFor(QueryTree tree) {
      return estimates.rowsPerSite(
          Distributor.distribute(Optimizer.optimize(Optimizer.simplify(tree))));
    }

    @SuppressWarnings("ReferenceEquality") // A hint is about one place in the tree.
    private static Node emptied(Node node, Hint hint) {
      return node == hint.target() ? hint.emptied() : node.mapInputs(input -> emptied(input, hint));
    }

    private boolean hasFewKeys(JoinKeysHint hint) {
      if (hint.mostFindings(margins) <= margins.joinKeys()) {
        return true;
      }
      Node keys = hint.likelyKeys(margins, Buckets.MOST);
      return estimates.rowsAtEnd(Distributor.distribute(Subtrees.asQuery(keys))) <= margins.joinKeys();
    }
  }
}
