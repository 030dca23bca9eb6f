package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.ingest.lines.SenderMemory;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.sources.LogReading.Opener;
import org.muster.ingest.sources.Rotations.Rotated;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Finds the files of a pattern's logs that were rotated out of its folder before any listing had
 * seen their names.
 */
record FormerFolders(FollowedPath pattern, SourceIndex index, SiteStore store) {
  /**
   * One such file.
   *
   * @param isInReach the log's follower will find it among its rotations
   */
  record Unseen(Path log, Gap lines, boolean isInReach) {}

  /**
   * @param former where the pattern's folder led at the last listing
   * @param sinceMillis the time of that listing
   * @param left the names whose files are known to have left the folder since
   */
  List<Unseen> search(Path former, long sinceMillis, Set<Path> left) throws IOException {
    Path folder = pattern.folder();
    Predicate<Path> fits = pattern.matcher();
    Predicate<Path> hasChanged =
        each -> each.toFile().lastModified() >= sinceMillis - FolderCache.TICK.toMillis();
    List<Path> files =
        Stream.concat(Stream.of(former), index.folders.near(folder))
            .filter(each -> hasChanged.test(each) && !isSameFolder(each, folder))
            .flatMap(each -> index.folders.listIfAllowed(each).startingWith(""))
            .filter(hasChanged)
            .distinct()
            .toList();
    List<Unseen> found = new ArrayList<>();
    for (Path file : files) {
      Optional<Path> log = FolderListing.logFitting(folder.resolve(Rotations.nameOf(file)), fits);
      if (log.isEmpty() || index.contains(log.get())) {
        continue;
      }
      Rotations rotations = new Rotations(log.get(), index);
      for (Rotated unseen : rotations.unfollowed(Stream.of(file))) {
        boolean isInReach = Rotations.isInDatedFolder(file) && rotations.list().contains(unseen);
        boolean isOwn =
            isInReach
                || left.contains(log.get())
                || isSameFolder(file.resolveSibling("."), former)
                || rotations.isArchived(unseen, pattern.format(), store);
        if (isOwn) {
          linesOf(unseen, log.get(), sinceMillis)
              .ifPresent(lines -> found.add(new Unseen(log.get(), lines, isInReach)));
        }
      }
    }
    return found;
  }

  /** Returns the time that the file's records span; empty if it has none in this format. */
  private Optional<Gap> linesOf(Rotated file, Path log, long sinceMillis) {
    Opener opener =
        new Opener(pattern.format(), Rotations.nameOf(log), pattern.options(), new SenderMemory());
    Optional<Long> first;
    try {
      first =
          file.start().bytes().isEmpty()
              ? Optional.empty()
              : opener
                  .firstRecord(file.path(), file.start().fingerprint())
                  .map(FileRecord::timeMillis);
    } catch (IOException unreadable) {
      first = Optional.of(sinceMillis);
    }
    return first.map(
        millis ->
            Arrears.linesAfter(
                Math.min(millis, file.modifiedMillis()),
                file.modifiedMillis(),
                GapCause.MISSED_FILE));
  }

  private static boolean isSameFolder(Path one, Path other) {
    try {
      return Files.isSameFile(one, other);
    } catch (IOException gone) {
      return false;
    }
  }
}
