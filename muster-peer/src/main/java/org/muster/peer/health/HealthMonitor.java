package org.muster.peer.health;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.ingest.sources.SourceStatus;
import org.muster.peer.verification.DisputeFiles;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.membership.Membership;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.recovery.Standing;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.LinkReport;
import org.muster.runtime.transport.NettyTransport;
import org.muster.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gathers a running peer's {@link HealthReport}. It logs a problem once when it appears, and once
 * when it goes.
 */
public final class HealthMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(HealthMonitor.class);
  private static final long GAP_MILLIS = 60_000;

  private static final long PATIENCE_MILLIS = 2_000;

  private record OnDisk(HealthReport.Storage storage, List<String> falsifiers) {}

  private final ProtocolStack stack;
  private final Overlay overlay;
  private final NettyLoop loop;
  private final NettyTransport transport;
  private final SiteStore store;
  private final List<SourceStatus> sources;
  private final Supplier<SizeLimits> limits;
  private final Supplier<LogUpkeep> upkeep;
  private final Supplier<Duration> longestStuck;
  private final File stateFolder;
  private final DisputeFiles disputes;
  private final List<CompletableFuture<HealthReport>> awaitingDisk = new ArrayList<>();
  private OnDisk onDisk;
  private boolean isLooking;
  private volatile Supplier<List<String>> failingWatches = List::of;
  private Set<Problem.Kind> logged = EnumSet.noneOf(Problem.Kind.class);

  /** Makes the monitor, which blocks. Call this before the stack starts. */
  public HealthMonitor(
      NettyLoop loop,
      ProtocolStack stack,
      NettyTransport transport,
      SiteStore store,
      List<SourceStatus> sources,
      Supplier<SizeLimits> limits,
      Supplier<LogUpkeep> upkeep,
      Supplier<Duration> longestStuck,
      Path stateFolder) {
    this.longestStuck = longestStuck;
    this.limits = limits;
    this.upkeep = upkeep;
    this.loop = loop;
    this.sources = sources;
    this.stack = stack;
    this.overlay = stack.overlay();
    this.transport = transport;
    this.store = store;
    this.stateFolder = stateFolder.toFile();
    this.disputes = new DisputeFiles(stateFolder);
    onDisk = readDisk();
  }

  /** Standing questions are read after the monitor is made. The supplier must not block. */
  public void reportWatches(Supplier<List<String>> failing) {
    failingWatches = failing;
  }

  /** Starts the regular checks. Call it on the peer's loop. */
  public void start() {
    stack
        .membership()
        .whenReady(
            () ->
                LOG.info(
                    "{} has joined; members: {}",
                    overlay.self(),
                    overlay.roster().members().size()));
    loop.schedule(GAP_MILLIS, this::logChanges);
  }

  /**
   * Gathers a report. If the disk is slow to tell, it has what the disk last told. It may be called
   * from any thread.
   */
  CompletableFuture<HealthReport> report() {
    CompletableFuture<HealthReport> report = new CompletableFuture<>();
    loop.execute(
        () -> {
          awaitingDisk.add(report);
          Cancellable patience =
              loop.schedule(isDiskStalled() ? 0 : PATIENCE_MILLIS, () -> complete(List.of(report)));
          var _ = report.thenRun(patience::cancel);
          lookAtDisk();
        });
    return report;
  }

  private void lookAtDisk() {
    if (!isLooking && !awaitingDisk.isEmpty()) {
      isLooking = true;
      // A report that is asked for meanwhile must not be older than its request.
      List<CompletableFuture<HealthReport>> served = List.copyOf(awaitingDisk);
      loop.offload(
          this::readDisk,
          found -> {
            isLooking = false;
            onDisk = found;
            complete(served);
            lookAtDisk();
          });
    }
  }

  private OnDisk readDisk() {
    return new OnDisk(storage(), disputes.recentSuspects());
  }

  private void complete(List<CompletableFuture<HealthReport>> waiting) {
    HealthReport report =
        new HealthReport(
            overlay.self(),
            standing(),
            network(),
            onDisk.storage(),
            stack.answerUsage(onDisk.storage().freeBytes()),
            longestStuck.get(),
            loop.failedCallbacks(),
            isDiskStalled(),
            onDisk.falsifiers(),
            failingWatches.get());
    waiting.forEach(each -> each.complete(report));
    awaitingDisk.removeIf(CompletableFuture::isDone);
  }

  private boolean isDiskStalled() {
    return overlay.diskStalls().isStalledHere();
  }

  /** A time that has passed by this site's clock and by nearly all others, if any can be heard. */
  public CompletableFuture<OptionalLong> confirmedTime() {
    return CompletableFuture.supplyAsync(
        () ->
            stack.isReady() && overlay.roster().members().size() == 1
                ? OptionalLong.of(loop.wallClock())
                : network().confirmedTime(loop.wallClock()),
        loop::execute);
  }

  /** A time that has not passed by this site's clock, nor by most others, if any can be heard. */
  public CompletableFuture<OptionalLong> latestTime() {
    return CompletableFuture.supplyAsync(
        () -> network().latestTime(loop.wallClock()), loop::execute);
  }

  /** Returns the time as most of the linked members have it. Call it on the loop. */
  public long medianTime() {
    return network().medianTime(loop.wallClock());
  }

  /** A time that most linked sites have reached, or else this site's own. Call it on the loop. */
  public long agreedTime() {
    long own = loop.wallClock();
    return network().agreedTime(own).orElse(own);
  }

  private HealthReport.Standing standing() {
    Membership membership = stack.membership();
    return new HealthReport.Standing(
        stack.readiness(),
        membership.hasOutdatedContacts(),
        stack.recovery().standing() == Standing.RECOVERING,
        stack.recovery().hasLostWithdrawals(),
        overlay.roster().members().size(),
        overlay.roster().find(overlay.self()).map(Member::address),
        Optional.of(membership.lastTally())
            .filter(tally -> !membership.isReady() && tally.getSilent() > 0),
        stack.recovery().awaitedWitnesses(),
        stack.recovery().unnotedBatches());
  }

  private HealthReport.Network network() {
    List<Long> clocks =
        transport.links().stream()
            .filter(link -> !overlay.detector().suspects(link.site()))
            .map(LinkReport::clockAheadMillis)
            .toList();
    List<String> neighbours = overlay.neighbours();
    long silent = neighbours.stream().filter(overlay.detector()::suspects).count();
    return new HealthReport.Network(
        clocks,
        overlay.roster().find(overlay.self()).filter(Member::outboundOnly).isPresent(),
        silent / (neighbours.size() + 1.0));
  }

  private HealthReport.Storage storage() {
    return new HealthReport.Storage(
        store.head().newestTimelyRecord().map(time -> Duration.ofMillis(loop.wallClock() - time)),
        store.recentlyDatedAhead(),
        store.trouble(),
        stateFolder.getUsableSpace(),
        stateFolder.getTotalSpace(),
        sources.stream()
            .flatMap(source -> source.trouble().map(why -> source.name() + ": " + why).stream())
            .toList(),
        store.withdrawals().uncarried(),
        limits.get(),
        upkeep.get());
  }

  private void logChanges() {
    loop.schedule(GAP_MILLIS, this::logChanges);
    var _ = report().thenApply(HealthReport::problems).thenAccept(this::logChanges);
  }

  private void logChanges(List<Problem> problems) {
    Set<Problem.Kind> present = EnumSet.noneOf(Problem.Kind.class);
    for (Problem problem : problems) {
      present.add(problem.kind());
      if (!logged.remove(problem.kind())) {
        LOG.warn("{}: {}", overlay.self(), problem.message());
      }
    }
    logged.forEach(kind -> LOG.info("{}: {} is over", overlay.self(), kind.code()));
    logged = present;
  }
}
