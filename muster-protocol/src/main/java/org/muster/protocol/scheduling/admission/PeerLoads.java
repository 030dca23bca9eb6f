package org.muster.protocol.scheduling.admission;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.overlay.Overlay;

/**
 * How much work waits at this peer and at those that it deals with. Each peer adds its own figures
 * to frames that it sends anyway. A peer's <em>delay</em> is how long its contributions have lately
 * taken, with their waits for a processor. That sums up its size, a flood, its machine and its
 * roles. Its queue is left out: that changes faster than the news of it, and roles would herd.
 *
 * <p>No peer counts as quicker than the median, so none can attract others' rows by lying.
 */
public final class PeerLoads {
  /** A peer with this much work waiting is behind. */
  private static final long BEHIND_MILLIS = 500;

  /** Many are behind if more than this share of the neighbours are. */
  private static final double MANY_SHARE = 0.1;

  private static final long MANY_MEMORY_MILLIS = 3_000;

  /** One peer is slower than another if its delay is so many times as long, and this much more. */
  private static final double SLOWER = 1.5;

  private static final long LEAST_GAP_MILLIS = 10;

  /** A peer stands out if its delay is so many times the median, and that much more. */
  private static final double TIMES_THE_MEDIAN = 3;

  /**
   * A root in another cell seldom hears from a peer, so one that stands out tells all its links.
   */
  private static final long TELLING_GAP_MILLIS = 10_000;

  private static final long REVIEW_GAP_MILLIS = 500;

  /** Many frames carry a report, so one is used for this long. */
  private static final long REUSE_MILLIS = 100;

  private static final long FRESH_MILLIS = 4_500;
  private static final long KEPT_MILLIS = 15_000;
  private static final long NEVER = Long.MIN_VALUE / 2;

  private record Heard(LoadReport report, long at) {}

  private final Overlay overlay;
  private final Loop loop;
  private final Supplier<LoadReport.Builder> ofEngine;
  private final List<LongSupplier> queues = new ArrayList<>();
  private final Map<String, Heard> bySite = new LinkedHashMap<>();
  private LoadReport report = LoadReport.getDefaultInstance();
  private long manyBehindUntil = NEVER;
  private long reportedAt = NEVER;
  private long medianMillis;
  private long toldAt = NEVER;
  private long reviewedAt = NEVER;

  public PeerLoads(Overlay overlay, Supplier<LoadReport.Builder> ofEngine) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.ofEngine = ofEngine;
    queues.add(overlay.links()::backlogMillis);
    overlay.links().shareLoad(this::report, this::heard);
  }

  /** Adds a queue of this peer that queries wait in, such as the engine's. */
  public void watch(LongSupplier backlogMillis) {
    queues.add(backlogMillis);
  }

  public boolean isSlower(String site, String other) {
    long millis = Math.max(medianMillis, delayMillisOf(other));
    return delayMillisOf(site) > SLOWER * millis + LEAST_GAP_MILLIS;
  }

  /** Whether the site is far slower than most of those that this peer hears. */
  public boolean standsOut(String site) {
    return delayMillisOf(site) > TIMES_THE_MEDIAN * medianMillis + LEAST_GAP_MILLIS;
  }

  /**
   * For how long the site's engine has finished nothing that its roles wait for, by its own word.
   */
  public long standstillMillisOf(String site) {
    return (site.equals(overlay.self()) ? report() : reportOf(site)).getStandstillMillis();
  }

  boolean areManyBehind() {
    return loop.now() < manyBehindUntil;
  }

  private long delayMillisOf(String site) {
    if (site.equals(overlay.self())) {
      return delayMillis(report());
    }
    Heard heard = bySite.get(site);
    return heard == null || isForgotten(heard) ? 0 : delayMillis(heard.report());
  }

  private static long delayMillis(LoadReport report) {
    return Math.clamp(report.getContributionMillis(), 0, Integer.MAX_VALUE);
  }

  private boolean isForgotten(Heard heard) {
    return loop.now() - heard.at() > KEPT_MILLIS;
  }

  private LoadReport reportOf(String site) {
    Heard heard = bySite.get(site);
    return heard != null && isFresh(heard) ? heard.report() : LoadReport.getDefaultInstance();
  }

  private long countBehindBy(long millis) {
    return bySite.values().stream()
        .filter(heard -> isFresh(heard) && heard.report().getBacklogMillis() >= millis)
        .count();
  }

  private boolean isFresh(Heard heard) {
    return loop.now() - heard.at() <= FRESH_MILLIS;
  }

  private LoadReport report() {
    if (loop.now() - reportedAt >= REUSE_MILLIS) {
      reportedAt = loop.now();
      report =
          ofEngine
              .get()
              .setBacklogMillis(
                  queues.stream().mapToLong(LongSupplier::getAsLong).max().orElseThrow())
              .build();
    }
    return report;
  }

  private void heard(String site, LoadReport heard) {
    bySite.put(site, new Heard(heard, loop.now()));
    if (loop.now() - reviewedAt >= REVIEW_GAP_MILLIS) {
      reviewedAt = loop.now();
      review();
    }
  }

  private void review() {
    bySite.values().removeIf(this::isForgotten);
    long behind =
        countBehindBy(BEHIND_MILLIS) + (report().getBacklogMillis() >= BEHIND_MILLIS ? 1 : 0);
    if (behind > Math.max(1, MANY_SHARE * overlay.neighbours().size())) {
      manyBehindUntil = loop.now() + MANY_MEMORY_MILLIS;
    }
    long[] delays =
        Stream.concat(Stream.of(report()), bySite.values().stream().map(Heard::report))
            .mapToLong(PeerLoads::delayMillis)
            .sorted()
            .toArray();
    medianMillis = delays[(delays.length - 1) / 2];
    if (standsOut(overlay.self()) && loop.now() - toldAt >= TELLING_GAP_MILLIS) {
      toldAt = loop.now();
      overlay.links().tellLoadToAll();
    }
  }
}
