package org.muster.lab.bench;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Health;
import org.muster.lab.load.Inquiry;
import org.muster.lab.load.Outcome;
import org.muster.testkit.synthetic.LogDesign;

/**
 * The figures of one phase.
 *
 * @param faults how many processes were struck or joined during it
 * @param excused unanswered because the injector had left too few sites; not in the waits
 * @param misses by their error's code
 * @param missExamples one message for each code
 */
record Phase(
    String name,
    String load,
    double seconds,
    long faults,
    double answersPerSecond,
    Waits waits,
    SortedMap<String, Waits> waitsByShape,
    int excused,
    SortedMap<String, Integer> misses,
    SortedMap<String, String> missExamples,
    Coverage coverage,
    Cost cost) {

  /** What was recorded in a phase. */
  record Recording(
      String name,
      String load,
      List<Inquiry> inquiries,
      CounterReadings before,
      CounterReadings after) {
    long startMillis() {
      return inquiries.getFirst().sentMillis();
    }

    long endMillis() {
      return inquiries.stream().mapToLong(Inquiry::repliedMillis).max().orElseThrow();
    }
  }

  static Phase of(Recording recording, Health health, LogDesign scenario) {
    List<Inquiry> counted =
        recording.inquiries().stream().filter(inquiry -> !isExcused(inquiry, health)).toList();
    long answers = counted.stream().filter(Inquiry::answered).count();
    long start = recording.startMillis();
    long end = recording.endMillis();
    SortedMap<String, Integer> misses = new TreeMap<>();
    SortedMap<String, String> examples = new TreeMap<>();
    for (Inquiry inquiry : counted) {
      if (!inquiry.answered()) {
        misses.merge(inquiry.outcome().label(), 1, Integer::sum);
        examples.putIfAbsent(
            inquiry.outcome().label(),
            inquiry.question().shape().label() + ": " + inquiry.outcome().message());
      }
    }
    return new Phase(
        recording.name(),
        recording.load(),
        (end - start) / 1e3,
        health.faults().stream()
            .filter(fault -> fault.startMillis() >= start && fault.startMillis() <= end)
            .count(),
        answers * 1e3 / Math.max(1, end - start),
        Waits.of(counted),
        counted.stream()
            .collect(
                groupingBy(
                    inquiry -> inquiry.question().shape().label(),
                    TreeMap::new,
                    collectingAndThen(toList(), Waits::of))),
        recording.inquiries().size() - counted.size(),
        misses,
        examples,
        Coverage.of(counted, health, scenario),
        Cost.between(recording.before(), recording.after(), health.fleet(), answers));
  }

  private static boolean isExcused(Inquiry inquiry, Health health) {
    return inquiry.outcome() instanceof Outcome.Refused
        && health.healthy(inquiry.sentMillis(), inquiry.repliedMillis()).cardinality()
            < inquiry.terms().minCoverage() * health.members(inquiry.repliedMillis());
  }
}
