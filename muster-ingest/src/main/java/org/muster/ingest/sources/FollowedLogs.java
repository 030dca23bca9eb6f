package org.muster.ingest.sources;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.muster.store.SiteStore;

/** What the followers of a site share: each must know the others' files. Thread-safe. */
final class FollowedLogs {
  private final SiteStore store;
  private final List<SourceStatus> shown;
  private final SenderMemories memories;
  private final Duration quietTime;
  private long patternsSinceMillis = Long.MAX_VALUE;
  private final SourceIndex index;

  /**
   * @param shown the statuses of all the site's sources
   * @param quietTime see {@link FileFollower}
   */
  FollowedLogs(
      SiteStore store,
      List<SourceStatus> shown,
      SenderMemories memories,
      Duration quietTime,
      LongSupplier nanos) {
    index = new SourceIndex(nanos);
    this.store = store;
    this.shown = shown;
    this.memories = memories;
    this.quietTime = quietTime;
  }

  /** A pattern that has left no trace may have been followed since this time. */
  long patternsSinceMillis() {
    return patternsSinceMillis;
  }

  void datePatternsFrom(long millis) {
    patternsSinceMillis = millis;
  }

  SiteStore store() {
    return store;
  }

  List<SourceStatus> shown() {
    return shown;
  }

  SourceIndex index() {
    return index;
  }

  /** Returns false if another source follows the file in this format. */
  boolean claim(FollowedPath log) {
    return index.claim(log.format(), log.path());
  }

  void release(FollowedPath log) {
    index.release(log.format(), log.path());
  }

  FileFollower newFollower(FollowedPath source, Path file, SourceStatus status) {
    FileFollower follower =
        new FileFollower(file, index, source.format(), source.options(), store, status, quietTime);
    follower.nameDevice(source.device());
    follower.remember(memories.of(source.name()), () -> memories.saveNow(source.name()));
    return follower;
  }
}
