package org.muster.ingest.sources;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.sources.Arrivals.Unseen;

/**
 * Tells whether a path may have led to further folders between two looks, as when its link is moved
 * twice. No event tells that, since only the first folder was watched.
 */
final class FolderTrail {
  private final FolderCache folders;
  private @Nullable Object last;
  private long lookedAtMillis;

  FolderTrail(FolderCache folders) {
    this.folders = folders;
  }

  /** Goes on from an earlier run's last look. */
  void resume(Path realFolder, long millis) {
    Object key = keyOf(realFolder);
    last = key == null ? realFolder : key;
    lookedAtMillis = millis;
  }

  /**
   * Looks at the folder, and returns the files that may lie in others which nobody reads. None do
   * if the last folder lies beside this one, and no third one there has a later file of the log's.
   *
   * @param fits tells the log's names in the folder
   * @param wasAway if not, the last look was a moment ago
   */
  Unseen look(Path folder, Predicate<Path> fits, boolean wasAway) throws IOException {
    long now = System.currentTimeMillis();
    Object present = keyOf(folder);
    if (present == null) {
      return Unseen.NONE;
    }
    Object former = last;
    Unseen passed =
        wasAway
                && former != null
                && !former.equals(present)
                && !followsOn(folder, fits, former, present)
            ? Unseen.anySince(lookedAtMillis)
            : Unseen.NONE;
    last = present;
    lookedAtMillis = now;
    return passed;
  }

  private boolean followsOn(Path folder, Predicate<Path> fits, Object former, Object present)
      throws IOException {
    Path parent = folder.toRealPath().resolveSibling(".");
    boolean datedOnesAreRead = Files.isSameFile(parent, folder.resolveSibling("."));
    Predicate<Path> isUnread =
        file ->
            file.toFile().lastModified() >= lookedAtMillis - FolderCache.TICK.toMillis()
                && !(datedOnesAreRead && Rotations.isInDatedFolder(file))
                && FolderListing.logFitting(folder.resolve(Rotations.nameOf(file)), fits)
                    .isPresent();
    boolean isBeside = false;
    for (Path other : entries(parent).stream().filter(Files::isDirectory).toList()) {
      Object key = keyOf(other);
      if (former.equals(key)) {
        isBeside = true;
      } else if (!present.equals(key) && entries(other).stream().anyMatch(isUnread)) {
        return false;
      }
    }
    return isBeside;
  }

  private List<Path> entries(Path folder) {
    return folders.listIfAllowed(folder.normalize()).startingWith("").toList();
  }

  private static @Nullable Object keyOf(Path folder) {
    try {
      return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    } catch (IOException missing) {
      return null;
    }
  }
}
