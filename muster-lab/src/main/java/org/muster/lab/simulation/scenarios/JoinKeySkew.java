package org.muster.lab.simulation.scenarios;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.muster.lab.simulation.model.Shape;
import org.muster.lab.simulation.pact.Reply;
import org.muster.lab.simulation.pact.Site;
import org.muster.lab.simulation.promises.BrokenPromise;

/**
 * Three keys carry 30% of a join's rows. The aggregators must report them, and the root must have
 * them spread. The model engine does the partitioning, so this tests the protocol's part alone.
 */
final class JoinKeySkew {
  private static final String NAME = "join key skew";
  private static final int QUERIES = 10;
  private static final int FEWEST_REDUCERS = 16;
  private static final double WORST_IMBALANCE = 1.5;

  private JoinKeySkew() {}

  static ScenarioReport run(Run run) {
    Trial trial = run.found(run.sites(3_000), 1);
    List<Site> sites = trial.pact.sites();
    for (int query = 0; query < QUERIES; query++) {
      long[] before = sites.stream().mapToLong(JoinKeySkew::rowsTakenIn).toArray();
      Reply reply = trial.ask(trial.anyServing(), Shape.SKEWED_JOIN);
      LongSummaryStatistics rows =
          IntStream.range(0, sites.size())
              .mapToLong(index -> rowsTakenIn(sites.get(index)) - before[index])
              .filter(taken -> taken > 0)
              .summaryStatistics();
      double imbalance = rows.getMax() / rows.getAverage();
      BrokenPromise.unless(reply instanceof Reply.Answered, NAME, "no answer: %s", reply);
      BrokenPromise.unless(
          rows.getCount() >= FEWEST_REDUCERS && imbalance <= WORST_IMBALANCE,
          NAME,
          "the busiest of %d reducers took in %.2f times the mean",
          rows.getCount(),
          imbalance);
      trial.note(
          "%d rows over %d reducers; the busiest took in %.3f times the mean",
          rows.getSum(), rows.getCount(), imbalance);
    }
    return trial.healAndFinish();
  }

  /** What the site has taken in as a reducer. Its engine also sees the rows that it checks. */
  private static long rowsTakenIn(Site site) {
    return site.counters().getOrDefault("rehashed_rows_in", 0L);
  }
}
