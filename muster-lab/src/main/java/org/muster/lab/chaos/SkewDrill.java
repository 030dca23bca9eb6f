package org.muster.lab.chaos;

import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;
import org.muster.lab.fleet.LocalFleet;
import org.muster.lab.load.Inquiry;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * Join key skew: ten keys carry 30% of a join's rehashed rows, and the reducers must share them.
 */
public final class SkewDrill implements Drill {
  private static final int LEAST_REDUCERS = 16;
  private static final double MOST_AGAINST_MEAN = 1.5;
  private static final List<Integer> PORTS = List.of(23, 445, 3389);

  @Override
  public List<Finding> run(LocalFleet pact, Clients clients) throws InterruptedException {
    Fleet fleet = pact.fleet();
    List<Finding> findings = new ArrayList<>();
    for (int port : PORTS) {
      CounterReadings before = CounterReadings.read(fleet, fleet.founderSites());
      Inquiry inquiry =
          clients.askAt(port % fleet.founders(), new SyntheticQuestion.SkewedJoin(900, port));
      CounterReadings after = CounterReadings.read(fleet, fleet.founderSites());
      LongSummaryStatistics rows =
          after
              .grown(before, "partitions_reduced")
              .mapToLong(site -> after.growth(before, site, "rehashed_rows_in"))
              .summaryStatistics();
      double ratio = rows.getMax() / rows.getAverage();
      List<String> breaches = new ArrayList<>();
      if (!inquiry.answered()) {
        breaches.add(inquiry.outcome().label() + ": " + inquiry.outcome().message());
      } else if (rows.getCount() < LEAST_REDUCERS || ratio > MOST_AGAINST_MEAN) {
        breaches.add("The reducers took in " + rows);
      }
      String promise =
          "Of 16 reducers or more, none takes in over 1.5 times the mean: %.2f times, over %d, of %,d rows"
              .formatted(ratio, rows.getCount(), rows.getSum());
      findings.add(new Finding(promise, false, rows.getCount(), breaches));
    }
    return findings;
  }
}
