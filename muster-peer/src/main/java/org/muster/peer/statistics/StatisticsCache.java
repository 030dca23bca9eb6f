package org.muster.peer.statistics;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Stopwatch;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.Closeable;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.masking.Pseudonyms;
import org.muster.core.plan.Table;
import org.muster.peer.statistics.LogSampler.Volume;
import org.muster.sql.cost.SiteStatistics;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.errors.StoreException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a site's statistics, and renews them in the background, so that no question waits for them.
 * Most sites are seldom asked, so theirs are seldom renewed. A site that has just started has no
 * time to spare, so there the first question does wait for them, and nothing else draws them.
 */
public final class StatisticsCache implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(StatisticsCache.class);
  private static final Duration CHECK_EVERY = Duration.ofSeconds(2);
  private static final Duration STARTING_TIME = Duration.ofMinutes(1);
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);

  /** The logs' volumes are counted this often. A new sample is drawn if they have changed. */
  private static final Duration COUNT_IN_USE = Duration.ofMinutes(1);

  private static final Duration COUNT_UNUSED = Duration.ofMinutes(15);

  /** A sample that is used at this age is renewed, whatever the volumes. */
  private static final Duration LIFE_IN_USE = Duration.ofMinutes(15);

  private final SiteStore store;
  private final Pseudonyms pseudonyms;
  private final Future<?> checking;
  private final Supplier<Future<?>> firstCheck;
  private volatile @Nullable SiteStatistics masked;
  private volatile @Nullable SiteStatistics asLogged;
  private volatile boolean used;
  private volatile boolean isStarting = true;

  // Touched only by the background task.
  private long sampledSequence;
  private long checkedSequence;
  private Instant sampledAt = Instant.EPOCH;
  private Instant checkedAt = Instant.EPOCH;
  private List<Volume> sampledVolumes = List.of();

  public StatisticsCache(
      SiteStore store, Pseudonyms pseudonyms, ScheduledExecutorService background) {
    this.pseudonyms = pseudonyms;
    this.store = store;
    firstCheck = Suppliers.memoize(() -> background.submit(this::renewIfDue));
    Stopwatch age = Stopwatch.createStarted();
    checking =
        background.scheduleWithFixedDelay(
            () -> {
              if (!isStarting || age.elapsed().compareTo(STARTING_TIME) > 0) {
                renewIfDue();
                isStarting = false;
              }
            },
            0,
            CHECK_EVERY.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** An analyst sees estimates, so they must not rest on what the site withholds. */
  public SiteStatistics forPactQuestions(BiPredicate<Table, String> hasRule) {
    noteUse();
    return requireNonNullElse(masked, SiteStatistics.NONE).without(hasRule);
  }

  public SiteStatistics forLocalQuestions() {
    noteUse();
    return requireNonNullElse(asLogged, SiteStatistics.NONE);
  }

  private void noteUse() {
    if (isStarting) {
      try {
        Uninterruptibles.getUninterruptibly(firstCheck.get(), LONGEST_WAIT);
      } catch (ExecutionException | TimeoutException withoutThem) {
        LOG.debug("A question is planned before the logs have been sampled", withoutThem);
      }
      isStarting = false;
    }
    used = true;
  }

  @Override
  public void close() {
    checking.cancel(false);
  }

  /**
   * A site that is being filled for the first time changes fast, so each doubling of its batches is
   * looked at too.
   */
  private void renewIfDue() {
    long sequence = store.head().sequence();
    Instant now = Instant.now();
    boolean isDue =
        store.head().withdrawalSequence() > sampledSequence
            || (used && now.isAfter(sampledAt.plus(LIFE_IN_USE)));
    boolean mayBeDue =
        sequence >= 2 * checkedSequence
            || now.isAfter(checkedAt.plus(used ? COUNT_IN_USE : COUNT_UNUSED));
    if (sequence == sampledSequence || !(isDue || mayBeDue)) {
      return;
    }
    checkedSequence = sequence;
    checkedAt = now;
    used = false;
    if (isDue) {
      markSampled(sequence, now);
    }
    try (Snapshot snapshot = store.pin()) {
      List<Volume> volumes = LogSampler.volumes(snapshot, now);
      if (isDue
          || snapshot.head().blocklistSequence() > sampledSequence
          || differ(sampledVolumes, volumes)) {
        markSampled(sequence, now);
        LogSampler.Samples drawn = LogSampler.samples(snapshot, pseudonyms, now);
        masked = drawn.masked();
        asLogged = drawn.asLogged();
        sampledVolumes = volumes;
      }
    } catch (SQLException | StoreException e) {
      LOG.warn(
          "The logs could not be sampled, so estimates rest on older ones: {}", e.getMessage());
    }
  }

  private void markSampled(long sequence, Instant now) {
    sampledSequence = sequence;
    sampledAt = now;
  }

  private static boolean differ(List<Volume> earlier, List<Volume> later) {
    return earlier.size() != later.size()
        || IntStream.range(0, later.size())
            .anyMatch(log -> later.get(log).differsFrom(earlier.get(log)));
  }
}
