package org.muster.protocol.health;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.LoadReport;
import org.muster.core.transport.LoadReportOrBuilder;
import org.muster.protocol.overlay.Overlay;
import org.slf4j.LoggerFactory;

/**
 * How much work waits at this peer and at those that it deals with, which decides who gets roles.
 * Each peer adds its own figures to frames that it sends anyway.
 */
public final class PeerLoads {
  /** A peer with this much work waiting is behind. */
  private static final long BEHIND_MILLIS = 500;

  /** An engine that has finished nothing for this long is not working. */
  private static final long STANDSTILL_MILLIS = 1_000;

  /** A peer stands out if at most this share of the neighbours are half as far behind. */
  private static final double OUTLIER_SHARE = 1 / 3.0;

  /** The largest site without a flood sends about half of this many times the median's rows. */
  private static final int FLOOD = 5;

  /** Engines wait for a processor about as long as they run at 60% use, and 5 times at 90%. */
  private static final int FULL_SLOWDOWN_PERCENT = 350;

  /** A keeper hears from every asker as a burst begins, before any machine is full. */
  private static final long CURRENT_MILLIS = 2_000;

  private static final long REVIEW_GAP_MILLIS = 500;

  /** Many frames carry a report, so one is used for this long. */
  private static final long REUSE_MILLIS = 100;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Overlay overlay;
  private final Loop loop;
  private final Supplier<LoadReport.Builder> ofEngine;
  private final List<LongSupplier> queues = new ArrayList<>();
  private final LoadReports others;
  private final SteppingDown steppingDown;
  private final Set<String> mute = new HashSet<>();
  private Supplier<LoadReport.Pace> pace = () -> LoadReport.Pace.KEEPS_UP;
  private LoadReport report = LoadReport.getDefaultInstance();
  private long reportedAt = NEVER;
  private long reviewedAt = NEVER;
  private long judgedAt = NEVER;
  private boolean areProcessorsFull;

  /**
   * @param ofEngine gives the engine's part of this peer's report
   */
  public PeerLoads(Overlay overlay, Supplier<LoadReport.Builder> ofEngine) {
    this.overlay = overlay;
    this.loop = overlay.loop();
    this.ofEngine = ofEngine;
    this.others = new LoadReports(loop);
    this.steppingDown = new SteppingDown(loop);
    queues.add(overlay.links()::backlogMillis);
    overlay.links().shareLoad(this::report, this::heard);
  }

  /** Adds a queue of this peer that queries wait in, such as the engine's. */
  public void watch(LongSupplier backlogMillis) {
    queues.add(backlogMillis);
  }

  /** Has this peer's reports say whether it contributes quickly enough to be waited for. */
  public void watchPace(Supplier<LoadReport.Pace> ofSite) {
    pace = ofSite;
  }

  public boolean hasReportedSince(String site, long moment) {
    return site.equals(overlay.self()) || others.hasHeardSince(site, moment);
  }

  public LoadReport.Pace paceOf(String site) {
    return reportOf(site).getPace();
  }

  /** Whether the site answers probes, but by its last word or for lack of any does no work. */
  public boolean isMute(String site) {
    return site.equals(overlay.self()) ? hangs(report()) : mute.contains(site);
  }

  /** The site answers probes without saying how it is. Its next report refutes this. */
  public void noteMute(String site) {
    mute.add(site);
  }

  private static boolean hangs(LoadReportOrBuilder said) {
    return said.getPace() == LoadReport.Pace.HANGS;
  }

  /** Whether most of the peers that this one hears from mostly wait for a processor. */
  public boolean areProcessorsFull() {
    if (loop.now() - judgedAt >= REVIEW_GAP_MILLIS) {
      judgedAt = loop.now();
      areProcessorsFull =
          others.medianSince(loop.now() - CURRENT_MILLIS, report(), LoadReport::getSlowdownPercent)
              >= FULL_SLOWDOWN_PERCENT;
    }
    return areProcessorsFull;
  }

  /** See {@link SteppingDown}. */
  public boolean hasSteppedDown(String site) {
    return steppingDown.hasSteppedDown(site);
  }

  /** Whether the site has much more work waiting than most of this peer's neighbours. */
  public boolean isBehindOthers(String site) {
    long millis = others.of(site).getBacklogMillis();
    return millis >= BEHIND_MILLIS
        && others.countBehindBy(millis / 2) <= OUTLIER_SHARE * overlay.neighbours().size();
  }

  /**
   * For how long the site's engine has finished nothing that its roles wait for, by its own word.
   */
  public long standstillMillisOf(String site) {
    return reportOf(site).getStandstillMillis();
  }

  /** Whether the site has lately said that its engine keeps finishing work, or has none. */
  public boolean isWorking(String site) {
    LoadReport said = reportOf(site);
    return said.hasStandstillMillis() && said.getStandstillMillis() < STANDSTILL_MILLIS;
  }

  public boolean hasLatelyReported(String site) {
    return reportOf(site).hasStandstillMillis();
  }

  private LoadReport reportOf(String site) {
    return site.equals(overlay.self()) ? report() : others.of(site);
  }

  private LoadReport report() {
    if (loop.now() - reportedAt >= REUSE_MILLIS) {
      reportedAt = loop.now();
      long backlogMillis = 0;
      for (LongSupplier queue : queues) {
        backlogMillis = Math.max(backlogMillis, queue.getAsLong());
      }
      LoadReport.Builder own =
          ofEngine.get().setBacklogMillis(backlogMillis).setStepsDown(steppingDown.isDown());
      LoadReport.Pace now = hangs(own) ? own.getPace() : pace.get();
      report = (now == LoadReport.Pace.KEEPS_UP || isFlooded(own) ? own : own.setPace(now)).build();
    }
    return report;
  }

  /** A flooded site is the victim of the attack, so it is worth waiting for however slow it is. */
  private boolean isFlooded(LoadReport.Builder own) {
    return own.getContributionRows() > FLOOD * others.medianRows();
  }

  private void heard(String site, LoadReport heard) {
    if (hangs(heard)) {
      mute.add(site);
    } else {
      mute.remove(site);
    }
    steppingDown.heard(site, heard);
    others.heard(site, heard);
    if (loop.now() - reviewedAt >= REVIEW_GAP_MILLIS) {
      reviewedAt = loop.now();
      steppingDown.review(report(), others, this::stepDown);
    }
  }

  private void stepDown() {
    if (!hasSteppedDown(overlay.self())) {
      LoggerFactory.getLogger(PeerLoads.class)
          .info(
              "event=stepped_down site={} contribution_ms={} slowdown_percent={}",
              overlay.self(),
              report.getContributionMillis(),
              report.getSlowdownPercent());
    }
    reportedAt = NEVER;
    steppingDown.heard(overlay.self(), report());
    overlay.links().tellLoadToAll();
  }
}
