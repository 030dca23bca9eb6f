package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.sources.Arrivals.Unseen;
import org.muster.ingest.sources.LinuxFiles.Writers;

/**
 * The files of one log that may yet get lines: the live one, and each earlier one that may have a
 * writer. All are kept open, and the position names them. So if one is deleted while it is not
 * open, the follower knows that lines may be lost. See journal/unseen-writers.md.
 */
final class WritableFiles implements Closeable {
  private final Path live;
  private final LeftFiles left;
  private final Function<Path, Writers> writersOf;
  private final FolderTrail trail;
  private Arrivals atName;
  private boolean isOfPattern;

  /** The name that the log's link leads to, or else its own. */
  private Path target;

  private @Nullable Arrivals atTarget;
  private @Nullable FileHandle liveFile;
  private List<Path> earlier = List.of();
  private Path placeOfRead = Path.of("");

  WritableFiles(Path live, LeftFiles left, SourceIndex site) {
    this.live = live;
    this.left = left;
    writersOf = site.writersOf;
    trail = new FolderTrail(site.folders);
    atName = Arrivals.at(live);
    target = live;
  }

  /** Has the folder watched by a pattern. Call it before the first look. */
  void joinPattern(Arrivals ofPattern) {
    atName = ofPattern;
    isOfPattern = true;
  }

  /** Takes files that were kept open for the log while it had no follower. */
  void takeOver(List<FileHandle> files) throws IOException {
    for (FileHandle file : files) {
      if (liveFile == null && OpenLog.hasInode(live, file.inode())) {
        liveFile = file;
        watch();
      } else {
        left.keep(file);
      }
    }
  }

  /** Returns the paths of the files, as of the last {@link #note}. */
  List<Path> paths() throws IOException {
    FileHandle file = liveFile;
    return file == null
        ? earlier
        : Stream.concat(earlier.stream(), Stream.of(file.locate())).toList();
  }

  /**
   * Opens the file that has the log's name, and keeps the one that had it.
   *
   * @param beingRead the inode of the file that the follower has open itself, or 0
   * @param wasAway the last call was more than a moment ago
   * @return the further files that have had the name since then
   */
  Unseen openLive(long beingRead, boolean wasAway) throws IOException {
    atName.count();
    if (atTarget != null) {
      atTarget.count();
    }
    FileHandle last = liveFile;
    if (last != null && OpenLog.hasInode(live, last.inode())) {
      return takeUnseen(Arrivals::stayed, wasAway);
    }
    liveFile = null;
    if (last != null && last.inode() == beingRead) {
      placeOfRead = last.locate();
      last.close();
    } else if (last != null) {
      left.keep(last);
    }
    liveFile = FileHandle.ifThere(live).orElse(null);
    watch();
    return takeUnseen(liveFile == null ? (_, _) -> {} : Arrivals::opened, wasAway);
  }

  /** Returns where the file that the follower had open was, when it had lost the log's name. */
  Path placeOfRead() {
    return placeOfRead;
  }

  private void watch() {
    atName.watch();
    Path now = Rotations.targetOf(live);
    if (!now.equals(target)) {
      closeTarget();
      target = now;
      atTarget = now.equals(live) ? null : Arrivals.at(now);
    }
    if (atTarget != null) {
      atTarget.watch();
    }
  }

  private Unseen takeUnseen(BiConsumer<Arrivals, Path> look, boolean wasAway) throws IOException {
    Path file = target.toAbsolutePath().normalize();
    Unseen elsewhere =
        isOfPattern
            ? Unseen.NONE
            : trail.look(file.resolveSibling(".").normalize(), file::equals, wasAway);
    look.accept(atName, live);
    Unseen unseen = atName.take(live);
    if (atTarget != null) {
      look.accept(atTarget, target);
      unseen = unseen.or(atTarget.take(target));
    }
    return unseen.and(elsewhere);
  }

  /** Opens a file that an earlier run had open. Returns false if it is deleted or out of reach. */
  boolean reopen(long inode, FileChooser chooser) throws IOException {
    if (inode == liveInode() || left.has(inode)) {
      return true;
    }
    Optional<Path> path = chooser.find(inode);
    return path.isPresent()
        ? left.keep(inode, path.get(), false).isPresent()
        : chooser.others().haveTakenOver(inode);
  }

  /**
   * Puts the files in the history.
   *
   * @param behind the earlier file that is being read, if any
   * @param hasEnded the log's name may have gone for good
   */
  void note(FileHistory history, Optional<Path> behind, boolean hasEnded) throws IOException {
    List<Path> files = Stream.concat(left.paths().stream(), behind.stream()).toList();
    List<Path> paths = new ArrayList<>();
    List<Long> inodes = new ArrayList<>();
    for (Path file : files) {
      long inode = OpenLog.inodeOf(file);
      if (inode != liveInode()
          && !inodes.contains(inode)
          && mayHaveAWriter(file, files, hasEnded)) {
        paths.add(file);
        inodes.add(inode);
      }
    }
    earlier = paths;
    history.noteWritable(liveInode(), inodes.stream().sorted().toList());
  }

  boolean includeEarlier() {
    return !earlier.isEmpty();
  }

  /** If Linux does not tell, only a later file with lines shows that the writer has moved on. */
  private boolean mayHaveAWriter(Path file, List<Path> others, boolean hasEnded) {
    Writers writers = writersOf.apply(file);
    return writers == Writers.SOME
        || (writers == Writers.UNKNOWN
            && !hasEnded
            && !WrittenBytes.existIn(live)
            && !hasLinesAfter(file, others));
  }

  private static boolean hasLinesAfter(Path file, List<Path> others) {
    return others.stream()
        .filter(each -> each.toFile().lastModified() > file.toFile().lastModified())
        .anyMatch(WrittenBytes::existIn);
  }

  private long liveInode() {
    return liveFile == null ? 0 : liveFile.inode();
  }

  private void closeTarget() {
    if (atTarget != null) {
      atTarget.close();
    }
  }

  @Override
  public void close() {
    if (!isOfPattern) {
      atName.close();
    }
    closeTarget();
    if (liveFile != null) {
      liveFile.close();
      liveFile = null;
    }
  }
}
