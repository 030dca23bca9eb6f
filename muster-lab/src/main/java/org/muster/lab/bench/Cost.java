package org.muster.lab.bench;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.muster.lab.fleet.CounterReadings;
import org.muster.lab.fleet.Fleet;

/**
 * What the pact spent in a phase, ingest and upkeep included. It is measured at the peers that ran
 * from the phase's start to its end, and scaled up to all that were running at the start.
 *
 * @param busiestByCpu the busiest process against the mean
 * @param busiestByBytes the peer that sent and received most, against the mean
 * @param counters how much each of the peers' counters grew, summed over those peers
 */
record Cost(
    int peersMeasured,
    double cpuSecondsPerAnswer,
    double coresPerSite,
    double megabytesPerAnswer,
    double busiestByCpu,
    double busiestByBytes,
    double meanMegabytesResident,
    double mostMegabytesResident,
    SortedMap<String, Long> counters) {
  static final String CPU = "process_cpu_ms";
  private static final String RESIDENT = "process_resident_bytes";
  static final String SENT = "bytes_sent";
  static final String RECEIVED = "bytes_received";

  private record Span(JsonNode before, JsonNode after, long sitesInProcess) {
    long growth(String counter) {
      return after.required(counter).asLong() - before.path(counter).asLong();
    }
  }

  static Cost between(CounterReadings start, CounterReadings end, Fleet fleet, long answers) {
    List<Span> spans = spans(start, end, fleet);
    DoubleSummaryStatistics cpu =
        spans.stream()
            .mapToDouble(span -> span.growth(CPU) / 1e3 / span.sitesInProcess())
            .summaryStatistics();
    DoubleSummaryStatistics traffic =
        spans.stream()
            .mapToDouble(span -> span.growth(SENT) + span.growth(RECEIVED))
            .summaryStatistics();
    DoubleSummaryStatistics resident =
        spans.stream()
            .mapToDouble(span -> span.after().path(RESIDENT).asLong() / 1e6 / span.sitesInProcess())
            .summaryStatistics();
    SortedMap<String, Long> counters = new TreeMap<>();
    for (Span span : spans) {
      span.after()
          .propertyStream()
          .filter(field -> field.getValue().isNumber() && !field.getKey().startsWith("process_"))
          .forEach(field -> counters.merge(field.getKey(), span.growth(field.getKey()), Long::sum));
    }
    double sitesPerAnswer = (double) start.bySite().size() / Math.max(1, answers);
    return new Cost(
        spans.size(),
        cpu.getAverage() * sitesPerAnswer,
        cpu.getAverage() * 1e3 / (end.millis() - start.millis()),
        traffic.getAverage() / 2e6 * sitesPerAnswer,
        mostAgainstMean(cpu),
        mostAgainstMean(traffic),
        resident.getAverage(),
        Math.max(0, resident.getMax()),
        counters);
  }

  private static List<Span> spans(CounterReadings start, CounterReadings end, Fleet fleet) {
    List<Span> spans = new ArrayList<>();
    for (Map.Entry<Integer, JsonNode> entry : start.bySite().entrySet()) {
      JsonNode after = end.bySite().get(entry.getKey());
      if (after != null && end.hasSameProcess(start, entry.getKey())) {
        spans.add(
            new Span(
                entry.getValue(), after, fleet.sitesOf(fleet.processOf(entry.getKey())).count()));
      }
    }
    return spans;
  }

  private static double mostAgainstMean(DoubleSummaryStatistics values) {
    return values.getAverage() == 0 ? 0 : values.getMax() / values.getAverage();
  }
}
