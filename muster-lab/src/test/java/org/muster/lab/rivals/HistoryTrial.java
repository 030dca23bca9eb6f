package org.muster.lab.rivals;

import com.google.common.math.Quantiles;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.muster.sql.reference.Programs;
import org.muster.testkit.synthetic.Population;
import org.muster.testkit.synthetic.SyntheticQuestion;

/**
 * A pact whose largest site has a long history. Most questions are served from the site's memory,
 * so this also times those that must read its store: the first, and those that follow a new batch.
 */
final class HistoryTrial {
  /** Of the first 48 sites, this is the largest. */
  private static final int DEEPEST_SITE = 4;

  private static final Duration BATCH_PERIOD = Duration.ofSeconds(10);
  private static final Duration WARM_UP = Duration.ofSeconds(15);
  private static final int QUESTIONS_IN_A_ROW = 31;
  private static final int QUESTIONS_AFTER_A_BATCH = 5;

  private final MusterPact pact;
  private final Contest contest;
  private final Path store;
  private final double gigabytes;
  private int asked;

  HistoryTrial(MusterPact pact, Contest contest, double leastGigabytes)
      throws IOException, SQLException {
    this.pact = pact;
    this.contest = contest;
    pact.start();
    pact.stop();
    store = pact.storeOf(Math.min(DEEPEST_SITE, contest.sites() - 1));
    gigabytes = OldHistory.growTo(leastGigabytes, store, contest);
  }

  /** Runs the pact for about a minute, and describes its waits in one line. */
  String takeTurn() throws Exception {
    dropFromPageCache();
    // A site reads its recent logs before it says that it is ready, so the start is timed too.
    long start = System.nanoTime();
    pact.start();
    double ready = (System.nanoTime() - start) / 1e9;
    double first = seconds(flagship());
    Heat.answersPerSecond(pact, 4, WARM_UP);
    List<Double> flagships = waits(this::flagship, QUESTIONS_IN_A_ROW, Duration.ZERO);
    List<Double> lookups = waits(this::lookup, QUESTIONS_IN_A_ROW, Duration.ZERO);
    List<Double> afterBatch = waits(this::flagship, QUESTIONS_AFTER_A_BATCH, BATCH_PERIOD);
    pact.checkAnswer();
    pact.stop();
    return "%4.1f GB: ready %.0f s; first %.2f s; flagship %s; look-up %s; after a batch %s"
        .formatted(
            gigabytes, ready, first, summary(flagships), summary(lookups), summary(afterBatch));
  }

  private void dropFromPageCache() throws IOException {
    Programs.run(List.of("dd", "if=" + store, "iflag=nocache", "count=0"));
  }

  private SyntheticQuestion flagship() {
    return contest.flagship(Contest.WINDOW_SECONDS - asked++ % 60);
  }

  private SyntheticQuestion lookup() {
    long address = new Population(contest.scenario()).attacker(asked++ % Population.ATTACKERS);
    return new SyntheticQuestion.Lookup(Contest.WINDOW_SECONDS - asked % 60, address);
  }

  private List<Double> waits(Supplier<SyntheticQuestion> questions, int count, Duration pause)
      throws Exception {
    List<Double> waits = new ArrayList<>();
    while (waits.size() < count) {
      Thread.sleep(pause);
      waits.add(seconds(questions.get()));
    }
    return waits;
  }

  private double seconds(SyntheticQuestion question) throws IOException {
    long start = System.nanoTime();
    pact.askAllSites(question.sql());
    return (System.nanoTime() - start) / 1e9;
  }

  private static String summary(List<Double> waits) {
    return "%.0f ms (worst %.0f)"
        .formatted(1e3 * Quantiles.median().compute(waits), 1e3 * Collections.max(waits));
  }
}
