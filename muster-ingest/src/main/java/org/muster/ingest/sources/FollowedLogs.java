package org.muster.ingest.sources;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.store.SiteStore;

/** What the followers of a site share: each must know the others' files. Thread-safe. */
final class FollowedLogs {
  private final SiteStore store;
  private final List<SourceStatus> shown;
  private final SenderMemories memories;
  private final Duration quietTime;
  private OptionalLong sequenceAtStart;

  /** By the names of their bookmarks. */
  private final Map<String, Path> files = new ConcurrentHashMap<>();

  /**
   * @param shown the statuses of all the site's sources
   * @param quietTime see {@link FileFollower}
   */
  FollowedLogs(
      SiteStore store, List<SourceStatus> shown, SenderMemories memories, Duration quietTime) {
    this.store = store;
    this.shown = shown;
    this.memories = memories;
    this.quietTime = quietTime;
    sequenceAtStart = OptionalLong.of(store.head().sequence());
  }

  /** Empty once the peer has started, since a source that comes later is certainly new. */
  OptionalLong sequenceAtStart() {
    return sequenceAtStart;
  }

  void started() {
    sequenceAtStart = OptionalLong.empty();
  }

  SiteStore store() {
    return store;
  }

  List<SourceStatus> shown() {
    return shown;
  }

  Collection<Path> files() {
    return files.values();
  }

  /** Returns false if another source follows the file in this format. */
  boolean claim(FollowedPath log) {
    return files.putIfAbsent(nameOf(log), log.path().toAbsolutePath().normalize()) == null;
  }

  void release(FollowedPath log) {
    files.remove(nameOf(log));
  }

  FileFollower newFollower(FollowedPath source, Path file, SourceStatus status) {
    FileFollower follower =
        new FileFollower(
            file, files(), source.format(), source.options(), store, status, quietTime);
    follower.nameDevice(source.device());
    follower.remember(memories.of(source.name()), () -> memories.saveNow(source.name()));
    return follower;
  }

  private static String nameOf(FollowedPath log) {
    return Positions.sourceName(log.format(), log.path());
  }
}
