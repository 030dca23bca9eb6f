package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.SiteStore;

/**
 * Finds the logs that came to a pattern's folder and left it between two looks. They lie where one
 * of the pattern's known logs has gone.
 */
record PassedOverLogs(Rotations rotations, OtherSources sources, Opener opener, SiteStore store) {

  /** Returns whether there is one that is later than this log, and than that time. */
  boolean existAfter(OpenLog moved, long sinceMillis) throws IOException {
    for (Rotated copy : rotations.straysStartingWith(moved.start().fingerprint())) {
      for (Rotated file : rotations.archivedAfter(copy, sinceMillis)) {
        if (isUnread(file) && Rotations.mayHaveRecords(file, opener)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns whether a file is named as the pattern's, and no follower has read it or will. */
  private boolean isUnread(Rotated file) throws IOException {
    Path live = sources.live().toAbsolutePath().normalize();
    Path atHome = live.resolveSibling(Rotations.nameOf(file.path()));
    List<Path> logs =
        Stream.concat(
                Stream.of(atHome),
                FolderListing.beginnings(atHome)
                    .map(live::resolveSibling)
                    .filter(log -> Rotations.isRotationOf(log, atHome)))
            .filter(sources.isSibling())
            .toList();
    for (Path log : logs) {
      String saved = store.position(Positions.sourceName(opener.format(), log)).orElse("");
      if (sources.followed().contains(log)
          || Files.exists(log)
          || !new FileHistory(Positions.parse(saved)).logsOf(file.start()).isEmpty()) {
        return false;
      }
    }
    return !logs.isEmpty();
  }
}
