package org.muster.peer.process;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ticker;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.sources.Polling;
import org.muster.ingest.sources.Shipper;
import org.muster.ingest.sources.SourceStatus;
import org.muster.ingest.sources.Sources;
import org.muster.peer.configuration.LogRetention;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.health.LogUpkeep;
import org.muster.runtime.files.FileDisk;
import org.muster.store.Compaction;
import org.muster.store.Retention;
import org.muster.store.RetentionClock;
import org.muster.store.SiteStore;
import org.muster.store.errors.StoreException;
import org.muster.store.quarantine.HeldGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the log sources, the compaction and the retention that a site's configuration asks for. */
final class PeerLogs implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerLogs.class);
  private static final int TIDY_EVERY_SECONDS = 60;
  private static final int FREE_AGAIN_SECONDS = 1;

  /** Each minute, which gets round 200 GB in a day. */
  private static final long SCRUBBED_BYTES = 140 << 20;

  private final Closer closer = Closer.create();
  private final SiteStore store;
  private final Retention retention;
  private final RetentionClock clock;
  private final Compaction compaction;
  private final ScheduledExecutorService logKeeping;
  private final Sources sources;
  private final ConfiguredSources configured;

  /** Whether a step of compaction is waiting for the thread. Only that thread touches it. */
  private boolean compacting;

  /** The same, for an attempt to free the room of dropped records. */
  private boolean freeing;

  private volatile @Nullable String compactionFailure;
  private volatile @Nullable String freeingFailure;
  private volatile boolean reloadRefused;
  private boolean isClosed;

  PeerLogs(SiteConfiguration configuration, SiteStore store, SharedResources resources)
      throws IOException {
    this.store = store;
    LogRetention settings =
        requireNonNullElse(configuration.retention(), new LogRetention(null, null, null));
    retention = new Retention(store, maxAge(settings), maxBytes(settings));
    clock = new RetentionClock(store, maxAge(settings), Ticker.systemTicker());
    compaction = new Compaction(store);
    logKeeping = resources.logKeeping;
    sources =
        closer.register(
            new Sources(store, new FileDisk(configuration.stateDir().resolve("exporters"))));
    configured = new ConfiguredSources(sources, configuration.stateDir());
    try {
      Path upgraded = StateFormat.upgradeMark(configuration.stateDir());
      if (Files.exists(upgraded)) {
        sources.succeedFormerRelease();
      }
      runSourcesOf(configuration);
      sources.started();
      Files.deleteIfExists(upgraded);
    } catch (IOException failure) {
      closer.close();
      throw failure;
    }
  }

  /**
   * Starts applying retention at intervals. It uses a time that other members confirm, so that a
   * clock that is wrong for a minute cannot cost the site its logs.
   */
  void keepTidy(
      Supplier<CompletableFuture<OptionalLong>> confirmedTime,
      Supplier<CompletableFuture<OptionalLong>> latestTime) {
    Future<?> regularly =
        logKeeping.scheduleWithFixedDelay(
            () -> {
              var _ =
                  confirmedTime.get().thenAcceptBothAsync(latestTime.get(), this::tidy, logKeeping);
            },
            ThreadLocalRandom.current().nextInt(TIDY_EVERY_SECONDS),
            TIDY_EVERY_SECONDS,
            TimeUnit.SECONDS);
    closer.register(() -> regularly.cancel(false));
  }

  synchronized void runSourcesOf(SiteConfiguration configuration) throws IOException {
    if (isClosed) {
      throw new IOException("It is leaving.");
    }
    configured.apply(requireNonNullElse(configuration.sources(), List.of()));
    reloadRefused = false;
  }

  void noteRefusedReload() {
    reloadRefused = true;
  }

  double shareOfSizeLimit() {
    return retention.shareOfLimit();
  }

  /** May wait for the store. */
  LogUpkeep upkeep() {
    List<HeldGroup> held;
    try {
      held = store.held();
    } catch (StoreException reportedAsDamage) {
      held = List.of();
    }
    return new LogUpkeep(held, compactionFailure, freeingFailure, reloadRefused);
  }

  Polling polling() {
    return sources.polling();
  }

  List<SourceStatus> statuses() {
    return sources.statuses();
  }

  Shipper shipper(String name, LogFormat format) {
    return sources.shipper(name, format);
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    closer.close();
  }

  private static Duration maxAge(LogRetention settings) {
    Double days = settings.days();
    return days == null ? Retention.DEFAULT_AGE : Duration.ofSeconds((long) (days * 86_400));
  }

  private static OptionalLong maxBytes(LogRetention settings) {
    Double gigabytes = settings.gigabytes();
    return gigabytes == null ? OptionalLong.empty() : OptionalLong.of((long) (gigabytes * 1e9));
  }

  private void tidy(OptionalLong confirmedTime, OptionalLong latestTime) {
    try {
      if (confirmedTime.isPresent()) {
        long now = clock.believe(confirmedTime.getAsLong());
        retention.apply(now);
        retention.forgetBatchesBefore(clock.sequenceAWeekAgo(), now);
      } else {
        retention.applySizeLimit();
      }
      if (!freeing) {
        freeRoom();
      }
      store.releaseMemory();
      if (latestTime.isPresent()) {
        // This thread may have been busy since that time was taken.
        store.endStopsAt(Math.max(latestTime.getAsLong(), System.currentTimeMillis()));
      }
    } catch (StoreException e) {
      LOG.warn("The logs could not be tidied: {}", e.getMessage());
      freeingFailure = e.getMessage();
    }
    try {
      store.scrub(SCRUBBED_BYTES);
    } catch (StoreException e) {
      LOG.warn("The logs could not be checked for damage: {}", e.getMessage());
    }
    if (!compacting) {
      compact();
    }
  }

  /**
   * Records that were just dropped keep their room until the questions that see them have ended.
   */
  private void freeRoom() {
    freeing = false;
    try {
      if (!retention.freeRoom()) {
        var _ = logKeeping.schedule(this::freeRoom, FREE_AGAIN_SECONDS, TimeUnit.SECONDS);
        freeing = true;
      }
      freeingFailure = null;
    } catch (StoreException e) {
      LOG.warn("The room of old logs could not be freed: {}", e.getMessage());
      freeingFailure = e.getMessage();
    }
  }

  /** One step at a time, so that retention and the process's other sites get their turns. */
  private void compact() {
    compacting = false;
    try {
      if (compaction.step(System.currentTimeMillis())) {
        logKeeping.execute(this::compact);
        compacting = true;
      }
      compactionFailure = null;
    } catch (StoreException e) {
      LOG.warn("The logs could not be compacted: {}", e.getMessage());
      compactionFailure = e.getMessage();
    }
  }
}
