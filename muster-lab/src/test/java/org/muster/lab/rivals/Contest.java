package org.muster.lab.rivals;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.muster.lab.reference.Reference;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.Batch;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** The data that every contender gets. */
record Contest(int sites, LogDesign scenario) {
  static final int WINDOW_SECONDS = 900;

  /** Its history ends tomorrow, so no site ingests more. */
  static Contest frozen(int sites, double scale) {
    return endingAt(Instant.now().plus(Duration.ofDays(1)), sites, scale);
  }

  /** For Muster alone. Its sites keep ingesting, so each question has to read their stores. */
  static Contest live(Instant founded, int sites, double scale) {
    return endingAt(founded, sites, scale);
  }

  private static Contest endingAt(Instant end, int sites, double scale) {
    return new Contest(sites, new LogDesign(1, scale, end.getEpochSecond() * 1000, 30));
  }

  Instant asOf() {
    return Instant.ofEpochMilli(Math.max(scenario.originMillis(), System.currentTimeMillis()));
  }

  long sequence() {
    return Batch.lastOfHistory(scenario);
  }

  SyntheticQuestion.Flagship flagship() {
    return flagship(WINDOW_SECONDS);
  }

  SyntheticQuestion.Flagship flagship(int windowSeconds) {
    return new SyntheticQuestion.Flagship(windowSeconds, LogDesign.threshold(sites), false, 100);
  }

  List<List<?>> expectedRows() {
    SortedMap<String, Long> all = new TreeMap<>();
    IntStream.range(0, sites).forEach(site -> all.put(SeededPact.siteName(site), sequence()));
    return new Reference(scenario).rows(flagship(), asOf(), all);
  }
}
