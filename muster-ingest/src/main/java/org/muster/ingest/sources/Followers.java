package org.muster.ingest.sources;

import static java.util.Comparator.comparing;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a thread running for each of the site's sources that names a file or a pattern. */
final class Followers implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Followers.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration LIST_EVERY = Duration.ofSeconds(2);
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  /** A pattern's idle logs must not each wait for another source's batch. */
  private static final Duration TURN = Duration.ofMillis(200);

  /** One batch is parsed while another is stored. More would only wait, and fill the heap. */
  private static final int MOST_BATCHES = 2;

  private final FollowedLogs logs;
  private final Disk writers;
  private final Semaphore batches = new Semaphore(MOST_BATCHES, true);
  private final Map<String, SourceStatus> statuses = new HashMap<>();
  private final Map<FollowedPath, Running> running = new LinkedHashMap<>();
  private boolean isClosing;

  /**
   * @param shown the statuses of all the site's sources, in which this keeps its own
   * @param writers where the sources remember how often their logs are written to
   */
  Followers(SiteStore store, List<SourceStatus> shown, SenderMemories memories, Disk writers) {
    this.writers = writers;
    logs = new FollowedLogs(store, shown, memories, QUIET_TIME, System::nanoTime);
  }

  /** A source that has not changed goes on undisturbed, with all that its parsers have learned. */
  synchronized void follow(List<FollowedPath> paths) {
    Map<String, FollowedPath> wanted = new LinkedHashMap<>();
    paths.stream()
        .sorted(comparing(source -> FollowedPath.isPattern(source.path())))
        .forEach(source -> wanted.put(source.name(), source));
    List<Path> added =
        wanted.values().stream()
            .filter(source -> !running.containsKey(source))
            .map(source -> source.path().toAbsolutePath().normalize())
            .toList();
    for (FollowedPath source : List.copyOf(running.keySet())) {
      // A file that gets a source of its own is taken from its pattern.
      if (!wanted.containsValue(source) || added.stream().anyMatch(source.matcher())) {
        if (!isClosing && !wanted.containsKey(source.name())) {
          Optional.ofNullable(statuses.get(source.name()))
              .ifPresent(status -> status.exporters().retireAll());
        }
        requireNonNull(running.remove(source)).close();
      }
    }
    for (String name : List.copyOf(Sets.difference(statuses.keySet(), wanted.keySet()))) {
      logs.shown().remove(statuses.remove(name));
    }
    // None may start before the files of all are known.
    wanted.values().forEach(source -> running.computeIfAbsent(source, Running::new));
    running.values().forEach(Running::start);
  }

  /** See {@link FollowedLogs#patternsSinceMillis}. */
  synchronized void datePatternsFrom(long millis) {
    logs.datePatternsFrom(millis);
  }

  /** Makes the source's status, if it has none yet. */
  synchronized SourceStatus statusOf(FollowedPath source, boolean continuous) {
    return statuses.computeIfAbsent(
        source.name(),
        name -> {
          SourceStatus status = new SourceStatus(name, continuous, Ticker.systemTicker());
          logs.shown().add(status);
          return status;
        });
  }

  @Override
  public synchronized void close() {
    isClosing = true;
    follow(List.of());
  }

  /** One source. Once it is closed it takes no further step, though its thread may still wait. */
  private final class Running implements Closeable {
    private final FollowedPath source;
    private final Closer parts = Closer.create();
    private Poller.@Nullable Step step;
    private @Nullable Poller poller;
    private volatile boolean isClosed;
    private long listAtNanos = System.nanoTime();

    Running(FollowedPath source) {
      this.source = source;
      if (FollowedPath.isPattern(source.path())) {
        followPattern();
      } else if (logs.claim(source)) {
        parts.register(() -> logs.release(source));
        if (source.format() != LogFormat.BLOCKLIST) {
          followFile();
        }
      }
    }

    private void followFile() {
      FileFollower file =
          parts.register(logs.newFollower(source, source.path(), statusOf(source, true)));
      SingleLog log = new SingleLog(source.path(), file);
      parts.register(logs.store().unstoredGaps().show(log::unstoredGaps)::run);
      step = watchingWriters(log::step);
    }

    private void followPattern() {
      PatternFollower pattern = parts.register(new PatternFollower(source, logs));
      pattern.share(new FollowedMapping(statusOf(source, false), source.options()));
      parts.register(logs.store().unstoredGaps().show(pattern::unstoredGaps)::run);
      try {
        pattern.listFolder();
      } catch (IOException triedAgain) {
        statusOf(source, false).failing(triedAgain);
      }
      pattern.reportTo(statusOf(source, false).exporters());
      Poller.Step turn =
          () -> {
            if (!pattern.isAmidRound() && System.nanoTime() - listAtNanos >= 0) {
              pattern.listFolder();
              listAtNanos = System.nanoTime() + LIST_EVERY.toNanos();
            }
            long began = System.nanoTime();
            boolean more;
            do {
              more = pattern.step();
            } while (pattern.isAmidRound() && System.nanoTime() - began < TURN.toNanos());
            return more;
          };
      step = watchingWriters(turn);
    }

    private Poller.Step watchingWriters(Poller.Step reading) {
      ExporterFile file =
          parts.register(ExporterFile.ofWriters(writers, statusOf(source, false), logs.store()));
      return () -> {
        var _ = file.saveIfDue();
        return reading.run();
      };
    }

    void start() {
      if (poller == null && step != null) {
        poller = new Poller(statusOf(source, false), LOOK_EVERY, this::takeTurn);
      }
    }

    private boolean takeTurn() throws IOException {
      batches.acquireUninterruptibly();
      try {
        synchronized (this) {
          return !isClosed && requireNonNull(step).run();
        }
      } finally {
        batches.release();
      }
    }

    @Override
    public void close() {
      isClosed = true;
      synchronized (this) {
        try {
          parts.close();
        } catch (IOException e) {
          LOG.warn("While closing {}: {}", source.name(), e.toString());
        }
      }
      if (poller != null) {
        poller.close();
      }
    }
  }
}
