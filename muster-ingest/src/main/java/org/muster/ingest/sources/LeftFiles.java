package org.muster.ingest.sources;

import com.google.common.io.MoreFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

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
    final long inode;
    final FileChannel channel;
    Path path;
    long size;
    long storedSize;
    long busyAtNanos;

    Kept(long inode, Path path) throws IOException {
      this.inode = inode;
      this.path = path;
      channel = FileChannel.open(path);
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
    Optional<Path> path = find(inode, last);
    if (path.isPresent()) {
      Kept file = byInode.get(inode);
      if (file == null) {
        file = new Kept(inode, path.get());
        byInode.put(inode, file);
      }
      file.storedSize = isStored ? file.channel.size() : 0;
      file.busyAtNanos = nanos.getAsLong();
    }
    return path;
  }

  static boolean isDeleted(Path file) {
    return file.startsWith(DESCRIPTORS);
  }

  /** Returns whether any file has another size than at the last call. */
  boolean haveChanged() throws IOException {
    boolean changed = false;
    for (Kept file : byInode.values()) {
      long size = file.channel.size();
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
      locate(file).ifPresent(paths::add);
    }
    return paths;
  }

  boolean isEmpty() {
    return byInode.isEmpty();
  }

  /** As of the last {@link #closeRested}. */
  boolean includeDeleted() {
    return byInode.values().stream().anyMatch(file -> isDeleted(file.path));
  }

  /**
   * Closes the files that have rested and have no writer. Beyond the bound, it also closes those
   * that can still be read by their names.
   *
   * @param areStored if not, the files that have grown since they were kept stay open
   */
  void closeRested(boolean areStored) throws IOException {
    excess.clear();
    for (Kept file : List.copyOf(byInode.values())) {
      if (locate(file).isPresent()
          && (areStored || file.size == file.storedSize)
          && nanos.getAsLong() - file.busyAtNanos >= KEPT_FOR.toNanos()) {
        Writers writers = writersOf.apply(file.path);
        boolean isDeleted = isDeleted(file.path);
        long room = isDeleted && writers == Writers.UNKNOWN ? file.size : 0;
        if (file.channel.size() != file.size
            || (writers != Writers.NONE && bound.admits(file, room))) {
          continue;
        }
        if (isDeleted && writers != Writers.NONE) {
          excess.add(file);
        } else {
          close(file);
        }
      }
    }
  }

  /** Returns whether deleted files are beyond the bound. Closing them takes a gap. */
  boolean haveExcess() {
    return !excess.isEmpty();
  }

  void closeExcess() throws IOException {
    while (haveExcess()) {
      close(excess.removeLast());
    }
  }

  @Override
  public void close() throws IOException {
    excess.clear();
    for (Kept file : List.copyOf(byInode.values())) {
      close(file);
    }
  }

  private void close(Kept file) throws IOException {
    byInode.remove(file.inode);
    bound.forget(file);
    file.channel.close();
  }

  private static Optional<Path> locate(Kept file) throws IOException {
    Optional<Path> now = find(file.inode, file.path);
    file.path = now.orElse(file.path);
    return now;
  }

  static Optional<Path> find(long inode, Path last) throws IOException {
    if (OpenLog.hasInode(last, inode)) {
      return Optional.of(last);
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
