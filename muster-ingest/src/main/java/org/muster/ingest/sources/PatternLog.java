package org.muster.ingest.sources;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.Gap;

/**
 * One of a pattern's logs. While it rests it needs no follower, and a stamp tells of any change.
 */
final class PatternLog implements Closeable {
  final FollowedPath source;
  private final Path file;
  private final List<SourceStatus> shown;
  private final Function<SourceStatus, FileFollower> followers;
  private final RestingFiles resting;
  private final Arrivals arrivals;
  private @Nullable SourceStatus status;
  private @Nullable FileFollower follower;
  private volatile List<Gap> unstoredGaps = List.of();
  private long stamp;
  private long stampOfRotations;
  private long writtenMillis;

  /** The stamp that its files had before they were last read to their end; 0 if they were not. */
  private long readStamp;

  /** Until when its last follower, and the listings since, have watched it without a break. */
  private OptionalLong watchedAtNanos = OptionalLong.empty();

  private boolean awaitsAWriter;
  private boolean isGone;
  private boolean wentWhenRead;
  private boolean endsMalformed;
  private OptionalLong waitingAfterMillis = OptionalLong.empty();

  PatternLog(
      FollowedPath source,
      long readStamp,
      List<SourceStatus> shown,
      RestingFiles resting,
      Arrivals arrivals,
      Function<SourceStatus, FileFollower> followers) {
    this.source = source;
    this.readStamp = readStamp;
    this.shown = shown;
    this.resting = resting;
    this.arrivals = arrivals;
    this.followers = followers;
    file = source.path().toAbsolutePath().normalize();
  }

  /**
   * @param sawAll the last listing was a moment ago, so what has gone since had no time to grow
   * @param nanos the time of this listing, if it has closely followed another of this run
   */
  void update(FolderListing listing, boolean sawAll, OptionalLong nanos) throws IOException {
    if (resting.haveChanged(source.path())) {
      readStamp = 0;
    }
    isGone = !listing.logs().contains(file);
    wentWhenRead = isGone && (wentWhenRead || (sawAll && isRead()));
    if (isRead()) {
      watchedAtNanos = nanos;
    }
    if (arrivals.hasUnseen(file)) {
      readStamp = 0;
    }
    stamp = listing.stampOf(file);
    long ofRotations = listing.stampOfRotations(file);
    if (follower != null) {
      follower.noteListing(ofRotations != stampOfRotations);
    }
    stampOfRotations = ofRotations;
    writtenMillis = listing.writtenMillis(file).orElse(writtenMillis);
  }

  /** Keeps the file open until the log's next step, so that it is read even if it goes. */
  void holdItsFile() {
    resting.keep(List.of(source.path()));
    if (!resting.isEmpty()) {
      arrivals.opened(file);
    }
  }

  Path file() {
    return file;
  }

  long writtenMillis() {
    return writtenMillis;
  }

  boolean isRead() {
    return stamp == readStamp;
  }

  /** Returns whether it has no file left, and nothing to report. */
  boolean hasEnded() {
    return isGone && isRead() && !hasTrouble() && (follower == null || !follower.keepsAFile());
  }

  boolean needsItsFollower() throws IOException {
    return follower != null && follower.needsDeletedFile(isRead());
  }

  private boolean hasEarlierFileToWatch() {
    return follower != null && (follower.keepsDeletedFile() || follower.awaitsAWriter());
  }

  /** A later run must look at the log again if it has anything to report or to retry. */
  long stampToCommit() {
    return endsMalformed || hasTrouble() || hasEarlierFileToWatch() || awaitsAWriter
        ? 0
        : readStamp;
  }

  /** If its last step left lines unread, the time of the record that they follow. */
  OptionalLong waitingAfterMillis() {
    return waitingAfterMillis;
  }

  List<Gap> unstoredGaps() {
    return unstoredGaps;
  }

  /**
   * Stores one batch at most. Returns true if there may be more to read at once.
   *
   * @param staysOpen if so, its lines are read even if it is deleted before the next listing
   */
  boolean step(boolean staysOpen) {
    if (isRead()
        && !hasEarlierFileToWatch()
        && (follower == null
            ? !staysOpen
            : staysOpen && !isOpen() && !follower.mayHaveLateLines())) {
      if (follower == null && resting.isEmpty() && !isGone) {
        holdItsFile();
      }
      return false;
    }
    if (status == null) {
      status = new SourceStatus(source.name());
      shown.add(status);
    }
    SourceStatus own = status;
    if (follower == null) {
      follower = followers.apply(own);
      watchedAtNanos.ifPresent(follower::noteWatchedAt);
    }
    FileFollower reader = follower;
    readStamp = 0;
    boolean linesWait = true;
    try {
      reader.takeOver(resting.handOver());
      reader.mayBeGone(wentWhenRead);
      boolean more = reader.step();
      boolean isAtEnd = !more && reader.takeLastLine();
      linesWait = more || reader.hasLinesWaiting();
      readStamp = isAtEnd && !linesWait && !reader.mayHaveLateLines() ? stamp : 0;
      unstoredGaps = reader.unstoredGaps();
      awaitsAWriter = reader.awaitsAWriter();
      endsMalformed = reader.endsMalformed();
      own.working();
      return more;
    } catch (IOException | RuntimeException e) {
      own.failing(e);
      linesWait = !Arrears.isAbsence(e, file);
      return false;
    } finally {
      waitingAfterMillis =
          linesWait ? OptionalLong.of(reader.newestStoredMillis()) : OptionalLong.empty();
    }
  }

  /** See {@link FileFollower#logsAmongRotations}. */
  List<Path> logsAmongRotations(long sinceMillis) {
    try {
      FileFollower reader = requireNonNull(follower);
      if (reader.isBehind()) {
        // Some may yet turn out to be rotations, so this is asked again.
        readStamp = 0;
      }
      return reader.logsAmongRotations(sinceMillis);
    } catch (IOException amidARotation) {
      readStamp = 0;
      return List.of();
    }
  }

  /** Has the log choose its file anew. */
  void reopen() throws IOException {
    readStamp = 0;
    rest();
  }

  /**
   * Ends its follower, and keeps only descriptors. Once the log is read, it is listed among the
   * sources only if it has trouble.
   */
  void rest() throws IOException {
    FileFollower last = follower;
    follower = null;
    if (isRead() && !hasTrouble()) {
      hide();
    }
    if (last != null) {
      watchedAtNanos = last.emptyFileWatchedAtNanos();
      try (last) {
        resting.keep(last.writableFiles());
      }
    }
  }

  @Override
  public void close() throws IOException {
    hide();
    try (resting) {
      rest();
    }
  }

  private void hide() {
    if (status != null) {
      shown.remove(status);
      status = null;
    }
  }

  private boolean isOpen() {
    return follower != null && follower.hasOpenFile();
  }

  private boolean hasTrouble() {
    return status != null && status.trouble().isPresent();
  }
}
