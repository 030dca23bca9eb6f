package org.muster.rivals;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.muster.reference.Reference;
import org.muster.roster.SeededPact;
import org.muster.synthetic.Batch;
import org.muster.synthetic.Question;
import org.muster.synthetic.Scenario;

/** The data that every contender gets. Its history ends tomorrow, so no site ingests more. */
record Contest(int sites, Scenario scenario) {
  static final int WINDOW_SECONDS = 900;

  static Contest of(int sites, double scale) {
    Instant end = Instant.now().plus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    return new Contest(sites, new Scenario(1, scale, end.toEpochMilli(), 30));
  }

  Instant asOf() {
    return Instant.ofEpochMilli(scenario.originMillis());
  }

  long sequence() {
    return Batch.lastOfHistory(scenario);
  }

  Question.Flagship flagship() {
    return flagship(WINDOW_SECONDS);
  }

  Question.Flagship flagship(int windowSeconds) {
    return new Question.Flagship(windowSeconds, Scenario.threshold(sites), false, 100);
  }

  List<List<?>> expectedRows() {
    SortedMap<String, Long> all = new TreeMap<>();
    IntStream.range(0, sites).forEach(site -> all.put(SeededPact.siteName(site), sequence()));
    return new Reference(scenario).rows(flagship(), asOf(), all);
  }
}
