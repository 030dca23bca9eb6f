package org.muster.ingest.sources;

import com.google.common.base.Ticker;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.files.LogFormat;
import org.muster.store.SiteStore;

/**
 * Keeps a {@link FileFollower} running for each file that the site's sources name or match. Each
 * must know all the files, so as not to take one for its own rotation. So all start again when the
 * set changes, which is safe since their only state is in the store.
 */
final class Followers implements Closeable {
  private static final Duration LOOK_EVERY = Duration.ofMillis(500);
  private static final Duration MATCH_EVERY = Duration.ofSeconds(2);
  private static final Duration QUIET_TIME = Duration.ofSeconds(2);

  /** A file that has vanished may be in the middle of a rotation. */
  private static final Duration KEPT_AFTER_VANISHING = Duration.ofHours(1);

  /** Each has a thread. */
  private static final int MOST_MATCHES = 256;

  private final SiteStore store;
  private final List<SourceStatus> shown;
  private final Map<String, SourceStatus> statuses = new HashMap<>();

  /** When each file last fitted a pattern, by {@link System#nanoTime}. */
  private final Map<FollowedPath, Map<Path, Long>> matched = new HashMap<>();

  private List<FollowedPath> configured = List.of();
  private List<FollowedPath> running = List.of();
  private Closer followers = Closer.create();
  private @Nullable Poller matching;

  /**
   * @param shown the statuses of all the site's sources, in which this keeps its own
   */
  Followers(SiteStore store, List<SourceStatus> shown) {
    this.store = store;
    this.shown = shown;
  }

  synchronized void follow(List<FollowedPath> paths) throws IOException {
    configured = List.copyOf(paths);
    matched.keySet().retainAll(paths);
    refresh();
    if (matching == null && !matched.isEmpty()) {
      matching = new Poller(new SourceStatus("patterns"), MATCH_EVERY, this::refresh);
    }
  }

  /** Makes the source's status, if it has none yet. */
  synchronized SourceStatus statusOf(FollowedPath source, boolean continuous) {
    return statuses.computeIfAbsent(
        source.name(),
        name -> {
          SourceStatus status = new SourceStatus(name, continuous, Ticker.systemTicker());
          shown.add(status);
          return status;
        });
  }

  private synchronized boolean refresh() throws IOException {
    Map<String, FollowedPath> files = new LinkedHashMap<>();
    for (FollowedPath source : configured) {
      if (FollowedPath.isPattern(source.path())) {
        liveMatches(source).stream()
            .map(source::at)
            .forEach(file -> files.putIfAbsent(file.name(), file));
      } else {
        files.put(source.name(), source);
      }
    }
    if (!running.equals(List.copyOf(files.values()))) {
      restart(List.copyOf(files.values()));
    }
    Set<String> gone = new HashSet<>(statuses.keySet());
    Stream.concat(configured.stream(), running.stream())
        .map(FollowedPath::name)
        .forEach(gone::remove);
    gone.forEach(name -> shown.remove(statuses.remove(name)));
    return false;
  }

  /** Leaves out the rotations of other files, since the followers of those read them. */
  private List<Path> liveMatches(FollowedPath pattern) {
    SourceStatus status = statusOf(pattern, false);
    Map<Path, Long> seen = matched.computeIfAbsent(pattern, _ -> new LinkedHashMap<>());
    long now = System.nanoTime();
    IOException trouble = null;
    try {
      pattern.matches().forEach(file -> seen.put(file, now));
    } catch (IOException unreadable) {
      trouble = unreadable;
    }
    seen.values().removeIf(last -> now - last > KEPT_AFTER_VANISHING.toNanos());
    Set<Path> live = new LinkedHashSet<>(seen.keySet());
    for (Path log :
        Iterables.concat(
            Lists.transform(configured, FollowedPath::path),
            Iterables.limit(Iterables.filter(seen.keySet(), live::contains), 4 * MOST_MATCHES))) {
      Pattern rotations = Rotations.rotatedNames(log);
      live.removeIf(
          file ->
              !file.equals(log)
                  && Objects.equals(file.getParent(), log.getParent())
                  && rotations.matcher(String.valueOf(file.getFileName())).matches());
    }
    if (trouble != null) {
      status.failing(trouble);
    } else if (live.isEmpty() || live.size() > MOST_MATCHES) {
      status.failing(
          new IOException(
              "%d files fit the pattern, and it can follow 1 to %d"
                  .formatted(live.size(), MOST_MATCHES)));
    } else {
      status.working();
    }
    return live.stream().limit(MOST_MATCHES).toList();
  }

  private void restart(List<FollowedPath> files) throws IOException {
    running = List.of();
    followers.close();
    followers = Closer.create();
    List<Path> paths = files.stream().map(FollowedPath::path).toList();
    for (FollowedPath file : files) {
      if (file.format() != LogFormat.BLOCKLIST) {
        // One of a pattern's files may be finished, so its silence is no trouble.
        SourceStatus status = statusOf(file, configured.contains(file));
        FileFollower follower =
            followers.register(
                new FileFollower(
                    file.path(), paths, file.format(), file.options(), store, status, QUIET_TIME));
        follower.nameDevice(file.device());
        followers.register(new Poller(status, LOOK_EVERY, follower::step));
      }
    }
    running = files;
  }

  @Override
  public void close() throws IOException {
    if (matching != null) {
      matching.close();
    }
    synchronized (this) {
      configured = List.of();
      restart(List.of());
    }
  }
}
