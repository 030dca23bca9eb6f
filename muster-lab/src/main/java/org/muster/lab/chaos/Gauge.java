package org.muster.lab.chaos;

import static java.util.stream.Collectors.averagingDouble;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.math.Quantiles;
import java.util.Collections;
import java.util.List;
import java.util.Locale;

/**
 * What a long run watches, and how far each may rise. The medians of the run's middle third and of
 * its last third are compared; the first third is for warming up.
 */
enum Gauge {
  THREADS("Threads", 2, 0),
  DESCRIPTORS("Descriptors", 4, 0),
  FILES("Files, temporary ones too, but for answers and the audit log", 2, 0),

  /** The live heap. It grows a little, because a peer remembers each question for an hour. */
  LIVE_HEAP("The heap after a full collection, in kB", 1_000, 0.4),

  /**
   * Resident memory. DuckDB's allocator makes it swing by tens of megabytes, and its medians by a
   * few.
   */
  RESIDENT("Resident memory but for the store's, in kB", 10_000, 0),

  /**
   * The store's memory. New rows stay there until a checkpoint, so it is a sawtooth, and is held to
   * a ceiling instead of a rise.
   */
  STORE("The store's memory, in kB", 0, 0);

  private static final long MOST_STORE_KILOBYTES = 64_000;

  /** One figure of one peer. */
  record Reading(long seconds, int site, Gauge gauge, double value) {}

  private final String title;
  private final long allowance;
  private final double allowancePerQuestion;

  Gauge(String title, long allowance, double allowancePerQuestion) {
    this.title = title;
    this.allowance = allowance;
    this.allowancePerQuestion = allowancePerQuestion;
  }

  Finding judge(List<Reading> all, long seconds, double questionsPerSecond) {
    List<Reading> own = all.stream().filter(reading -> reading.gauge == this).toList();
    List<Double> middle = between(own, seconds / 3, seconds * 2 / 3);
    List<Double> last = between(own, seconds * 2 / 3, seconds);
    if (middle.isEmpty() || last.isEmpty()) {
      return new Finding(title, false, 0, List.of("The run was too short to measure it."));
    }
    double before = Quantiles.median().compute(middle);
    double after = this == STORE ? Collections.max(last) : Quantiles.median().compute(last);
    double most =
        this == STORE
            ? MOST_STORE_KILOBYTES
            : before + allowance + allowancePerQuestion * questionsPerSecond * seconds / 3;
    return new Finding(
        String.format(
            Locale.ROOT, "%s: %,.0f, then %,.0f; at most %,.0f", title, before, after, most),
        false,
        middle.size() + last.size(),
        after > most ? List.of("It has grown. footprint.csv has every reading.") : List.of());
  }

  /** For each moment, the mean over the peers. */
  private static List<Double> between(List<Reading> readings, long from, long until) {
    return List.copyOf(
        readings.stream()
            .filter(reading -> reading.seconds >= from && reading.seconds < until)
            .collect(groupingBy(Reading::seconds, averagingDouble(Reading::value)))
            .values());
  }
}
