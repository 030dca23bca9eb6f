package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Optional;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Opening;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.ingest.sources.Rotations.Rotated;

/**
 * Tells which log one source's file is. Two devices may write the very same line for a broadcast,
 * so another source's log may begin as this file does. But lines that only one device would write
 * are one log's, as when a host writes them both to ufw.log and to kern.log.
 *
 * @param followed the files of all the site's sources
 */
record SourceLogs(Path live, Collection<Path> followed, KnownLog.Finder site) {
  /** What this source is called in the progress of its logs. */
  String follower() {
    return nameOf(live);
  }

  KnownLog identify(Opening opening, Opener opener, Path file) throws IOException {
    return opening.identify(
        site, follower(), log -> opening.isOfOneDevice() || mayBeOwn(log, opener, file));
  }

  /** Returns the file of the source that last stored a log's lines, unless it is this one's. */
  Optional<Path> otherSourceOf(Progress log) throws IOException {
    for (Path other : followed) {
      if (nameOf(other).equals(log.getFollower()) && !isLive(other)) {
        return Optional.of(other);
      }
    }
    return Optional.empty();
  }

  /** Another source's log is ours only by a link, or if its file has passed to this source. */
  private boolean mayBeOwn(Progress log, Opener opener, Path file) throws IOException {
    Optional<Path> other = otherSourceOf(log);
    return other.isEmpty()
        || (hasItsEnd(log, opener, file)
            && !hasItsEnd(log, opener, other.get())
            && !hasRotatedTwin(other.get(), log, opener, file));
  }

  /** Returns whether a source has kept a log as a rotation, in another file than this one. */
  private boolean hasRotatedTwin(Path source, Progress log, Opener opener, Path file)
      throws IOException {
    if (!Files.isDirectory(source.resolveSibling("."))) {
      return false;
    }
    String firstLine = FileStart.of(file).firstLine();
    for (Rotated kept : new Rotations(source, followed).list()) {
      if (kept.start().firstLine().equals(firstLine)
          && !Files.isSameFile(kept.path(), file)
          && hasItsEnd(log, opener, kept.path())) {
        return true;
      }
    }
    return false;
  }

  private boolean isLive(Path other) throws IOException {
    return nameOf(other).equals(follower())
        || (Files.exists(other) && Files.exists(live) && Files.isSameFile(other, live));
  }

  private static boolean hasItsEnd(Progress log, Opener opener, Path file) throws IOException {
    if (!log.hasLast() || !Files.exists(file)) {
      return false;
    }
    Fingerprint start = FileStart.of(file).fingerprint();
    return start.getLength() > 0
        && FollowedFile.hasLastLine(opener, file, start, log.getLast(), new Trail(log));
  }

  private static String nameOf(Path source) {
    return source.toAbsolutePath().normalize().toString();
  }
}
