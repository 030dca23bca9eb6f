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
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Keeps open the files that a follower does not read, but a writer may still have open. Linux then
 * gives each a path, wherever it is moved, and even if it is deleted.
 */
final class LeftFiles implements Closeable {
  /** A deleted file keeps its room on the disk at least until it has rested for this long. */
  static final Duration KEPT_FOR = Duration.ofMinutes(5);

  private static final Path DESCRIPTORS = Path.of("/proc/self/fd");

  private static final class Kept {
    final FileChannel channel;
    Path path;
    long size;
    long storedSize;
    long busyAtNanos;

    Kept(Path path) throws IOException {
      this.path = path;
      channel = FileChannel.open(path);
    }
  }

  private final Map<Long, Kept> byInode = new LinkedHashMap<>();
  private final LongSupplier nanos;

  LeftFiles(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Keeps a file that is open, or is still at that path. Returns the path that it has now. */
  Optional<Path> keep(long inode, Path last) throws IOException {
    Optional<Path> path = find(inode, last);
    if (path.isPresent()) {
      Kept file = byInode.get(inode);
      if (file == null) {
        file = new Kept(path.get());
        byInode.put(inode, file);
      }
      file.storedSize = file.channel.size();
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
        changed = true;
      }
    }
    return changed;
  }

  List<Path> paths() throws IOException {
    List<Path> paths = new ArrayList<>();
    for (Map.Entry<Long, Kept> each : byInode.entrySet()) {
      Kept file = each.getValue();
      Optional<Path> now = find(each.getKey(), file.path);
      file.path = now.orElse(file.path);
      now.ifPresent(paths::add);
    }
    return paths;
  }

  /**
   * Unless all their lines are stored, it leaves those that have grown since they were kept. Until
   * the writer has moved on, it closes only the empty files that came after the first.
   */
  void closeRested(boolean areStored, BooleanSupplier writerHasMovedOn) throws IOException {
    List<Kept> files = List.copyOf(byInode.values());
    for (Kept file : files) {
      if ((areStored || file.size == file.storedSize)
          && nanos.getAsLong() - file.busyAtNanos >= KEPT_FOR.toNanos()
          && ((file.size == 0 && !file.equals(files.getFirst()))
              || writerHasMovedOn.getAsBoolean())) {
        byInode.values().remove(file);
        file.channel.close();
      }
    }
  }

  @Override
  public void close() throws IOException {
    for (Kept file : byInode.values()) {
      file.channel.close();
    }
    byInode.clear();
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
