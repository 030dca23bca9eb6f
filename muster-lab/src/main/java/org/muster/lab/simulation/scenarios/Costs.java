package org.muster.lab.simulation.scenarios;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Ballast;
import org.muster.lab.simulation.pact.FramePurposes;
import org.muster.lab.simulation.pact.Site;

/** Counts frames, bytes and processor time, from its creation until it is reported. */
final class Costs {
  private static final int PURPOSES_SHOWN = 10;

  private record Start(long bytes, double busyMillis) {}

  private final Trial trial;
  private final long from;
  private final int askedBefore;
  private final Map<String, Start> starts = new HashMap<>();
  private final Map<String, LongSummaryStatistics> sizesByPurpose = new HashMap<>();
  private final Cancellable watching;

  Costs(Trial trial) {
    this.trial = trial;
    from = trial.world.now();
    askedBefore = trial.clients.asked();
    for (Site site : trial.pact.sites()) {
      starts.put(site.name(), new Start(bytesOf(site), site.model().busyMillis()));
    }
    Ballast ballast = new Ballast();
    watching =
        trial
            .world
            .network()
            .observe(
                new FramePurposes(
                    (_, _, purpose, frame) ->
                        sizesByPurpose
                            .computeIfAbsent(purpose, _ -> new LongSummaryStatistics())
                            .accept(ballast.weigh(frame, 0).bytes())));
  }

  void report() {
    double millis = (double) trial.world.now() - from;
    LongSummaryStatistics bytes = perSite(site -> bytesOf(site) - startOf(site).bytes());
    LongSummaryStatistics busy =
        perSite(site -> Math.round(site.model().busyMillis() - startOf(site).busyMillis()));
    trial.note(
        "  a peer's traffic, in and out: mean %.1f Mbit/s, busiest %.1f; cores: mean %.3f, busiest %.3f",
        bytes.getAverage() / 125 / millis,
        bytes.getMax() / 125.0 / millis,
        busy.getAverage() / millis,
        busy.getMax() / millis);
    reportFrames(trial.clients.asked() - askedBefore, "query");
  }

  /** Divides the traffic by so many queries or answers. */
  void reportFrames(double queries, String unit) {
    watching.cancel();
    trial.note(
        "  for each %s: %.0f frames, %.1f MB",
        unit,
        sizesByPurpose.values().stream().mapToLong(LongSummaryStatistics::getCount).sum() / queries,
        perSite(site -> bytesOf(site) - startOf(site).bytes()).getSum() / 2e6 / queries);
    List<String> commonest =
        sizesByPurpose.keySet().stream()
            .sorted(
                Comparator.comparingDouble(this::weightOf).reversed().thenComparing(name -> name))
            .limit(PURPOSES_SHOWN)
            .toList();
    for (String purpose : commonest) {
      LongSummaryStatistics sizes = sizesOf(purpose);
      trial.note(
          "    %-22s %8.0f frames %9.2f MB",
          purpose, sizes.getCount() / queries, sizes.getSum() / 1e6 / queries);
    }
  }

  /** Returns the cost of one kind of traffic. A frame costs about as much as a few kilobytes do. */
  private double weightOf(String purpose) {
    return sizesOf(purpose).getCount() * 4e3 + sizesOf(purpose).getSum();
  }

  private LongSummaryStatistics sizesOf(String purpose) {
    return sizesByPurpose.getOrDefault(purpose, new LongSummaryStatistics());
  }

  private Start startOf(Site site) {
    return starts.getOrDefault(site.name(), new Start(0, 0));
  }

  private LongSummaryStatistics perSite(ToLongFunction<Site> measure) {
    return trial.pact.sites().stream().mapToLong(measure).summaryStatistics();
  }

  private static long bytesOf(Site site) {
    return site.host().bytesSent() + site.host().bytesReceived();
  }
}
