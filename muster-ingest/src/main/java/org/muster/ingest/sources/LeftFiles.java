package org.muster.ingest.sources;

import static org.muster.ingest.sources.FileHandle.DESCRIPTORS;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.muster.ingest.sources.LinuxFiles.Writers;

/**
 * Keeps open the files that a follower does not read, for as long as a writer may have them open.
 * Linux then gives each a path, wherever it is moved, and even if it is deleted.
 */
final class LeftFiles implements Closeable {
  /**
   * A writer may open a file again by its new name, so each is kept until it has rested so long.
   */
  static final Duration KEPT_FOR = Duration.ofMinutes(5);

  /** Bounds a whole site's files that have rested, and may still have a writer. Thread-safe. */
  static final class Bound {
    static final int MOST_FILES = 64;
    static final long MOST_BYTES = 1 << 30;

    /** With the room that closing each would free, and with the oldest first. */
    private final SequencedMap<Kept, Long> files = new LinkedHashMap<>();

    /** Counts a file, and returns whether it fits beside those that are newer. */
    private synchronized boolean admits(Kept file, long bytes) {
      files.put(file, bytes);
      int count = 0;
      long total = 0;
      for (Map.Entry<Kept, Long> each : files.reversed().entrySet()) {
        total += each.getValue();
        if (++count > MOST_FILES || each.getKey().equals(file)) {
          break;
        }
      }
      return count <= MOST_FILES && (bytes == 0 || total <= MOST_BYTES);
    }

    private synchronized void forget(Kept file) {
      files.remove(file);
    }
  }

  private static final class Kept {
    final FileHandle handle;
    long size;
    long storedSize;
    long busyAtNanos;

    Kept(FileHandle handle) {
      this.handle = handle;
    }
  }

  private final Map<Long, Kept> byInode = new LinkedHashMap<>();
  private final List<Kept> excess = new ArrayList<>();
  private final LongSupplier nanos;
  private final Bound bound;
  private final Function<Path, Writers> writersOf;

  LeftFiles(LongSupplier nanos, Bound bound, Function<Path, Writers> writersOf) {
    this.writersOf = writersOf;
    this.nanos = nanos;
    this.bound = bound;
  }

  /** Keeps a file that is open, or is still at that path. Returns the path that it has now. */
  Optional<Path> keep(long inode, Path last, boolean isStored) throws IOException {
    Kept file = byInode.get(inode);
    if (file == null) {
      Optional<Path> path = find(inode, last);
      if (path.isEmpty()) {
        return path;
      }
      file = adopt(new FileHandle(path.get()));
    }
    file.storedSize = isStored ? file.handle.size() : 0;
    file.busyAtNanos = nanos.getAsLong();
    return Optional.of(file.handle.locate());
  }

  /** Keeps a file that may have lines which are not stored, and closes the handle in its time. */
  void keep(FileHandle handle) throws IOException {
    var _ = handle.locate();
    adopt(handle).busyAtNanos = nanos.getAsLong();
  }

  private Kept adopt(FileHandle handle) {
    Kept file = byInode.computeIfAbsent(handle.inode(), _ -> new Kept(handle));
    if (!file.handle.equals(handle)) {
      handle.close();
    }
    return file;
  }

  boolean has(long inode) {
    return byInode.containsKey(inode);
  }

  static boolean isDeleted(Path file) {
    return file.startsWith(DESCRIPTORS);
  }

  /** Returns whether any file has another size than at the last call. */
  boolean haveChanged() throws IOException {
    boolean changed = false;
    for (Kept file : byInode.values()) {
      long size = file.handle.size();
      if (size != file.size) {
        file.size = size;
        file.busyAtNanos = nanos.getAsLong();
        bound.forget(file);
        changed = true;
      }
    }
    return changed;
  }

  List<Path> paths() throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Kept file : byInode.values()) {
      paths.add(file.handle.locate());
    }
    return paths;
  }

  boolean isEmpty() {
    return byInode.isEmpty();
  }

  /** As of the last {@link #closeRested}. */
  boolean includeDeleted() {
    return byInode.values().stream().anyMatch(file -> file.handle.isDeleted());
  }

  /**
   * Closes the files that have rested and have no writer. Beyond the bound, it also closes those
   * that can still be read by their names, and are not awaited.
   *
   * @param areStored if not, the files that have grown since they were kept stay open
   * @param awaited the inodes that the position names as having writers. They stay open until it
   *     does not, or they are excess
   */
  void closeRested(boolean areStored, Collection<Long> awaited) throws IOException {
    excess.clear();
    for (Kept file : List.copyOf(byInode.values())) {
      Path path = file.handle.locate();
      if ((areStored || file.size == file.storedSize)
          && nanos.getAsLong() - file.busyAtNanos >= KEPT_FOR.toNanos()) {
        Writers writers = writersOf.apply(path);
        boolean isDeleted = isDeleted(path);
        long room = isDeleted && writers == Writers.UNKNOWN ? file.size : 0;
        if (file.handle.size() != file.size
            || (writers != Writers.NONE && bound.admits(file, room))) {
          continue;
        }
        if (isDeleted && writers != Writers.NONE) {
          excess.add(file);
        } else if (!awaited.contains(file.handle.inode())) {
          close(file);
        }
      }
    }
  }

  /** Returns whether deleted files are beyond the bound. Closing them takes a gap. */
  boolean haveExcess() {
    return !excess.isEmpty();
  }

  void closeExcess() {
    while (haveExcess()) {
      close(excess.removeLast());
    }
  }

  @Override
  public void close() {
    excess.clear();
    for (Kept file : List.copyOf(byInode.values())) {
      close(file);
    }
  }

  private void close(Kept file) {
    byInode.remove(file.handle.inode());
    bound.forget(file);
    file.handle.close();
  }

  /** The likely paths spare it a look at each of the process's descriptors. */
  static Optional<Path> find(long inode, Path... likely) throws IOException {
    for (Path path : likely) {
      if (OpenLog.hasInode(path, inode)) {
        return Optional.of(path);
      }
    }
    for (Path link : MoreFiles.listFiles(DESCRIPTORS)) {
      if (OpenLog.hasInode(link, inode)) {
        Path name = Files.readSymbolicLink(link);
        return Optional.of(OpenLog.hasInode(name, inode) ? name : link);
      }
    }
    return Optional.empty();
  }
}
