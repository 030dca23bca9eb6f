package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.Opening;
import org.muster.ingest.progress.Progress;
import org.muster.ingest.progress.Trail;
import org.muster.ingest.sources.LogReading.Opener;

/**
 * Tells which log one source's file is. Two devices may write the very same line for a broadcast,
 * so another source's log may begin as this file does.
 *
 * @param followed the files of all the site's sources
 */
record SourceLogs(Path live, Collection<Path> followed, KnownLog.Finder site) {
  /** What this source is called in the progress of its logs. */
  String follower() {
    return nameOf(live);
  }

  KnownLog identify(Opening opening, Opener opener, Path file) throws IOException {
    return opening.identify(site, follower(), log -> mayBeOwn(log, opener, file));
  }

  /** Another source's log is ours only by a link, or if its file has passed to this source. */
  private boolean mayBeOwn(Progress log, Opener opener, Path file) throws IOException {
    for (Path other : followed) {
      if (nameOf(other).equals(log.getFollower()) && !isLive(other)) {
        return hasItsEnd(log, opener, file) && !hasItsEnd(log, opener, other);
      }
    }
    return true;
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
