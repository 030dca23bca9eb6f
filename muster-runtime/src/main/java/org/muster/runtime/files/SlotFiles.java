package org.muster.runtime.files;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.muster.core.files.Commit;
import org.muster.core.files.Syncer;
import org.muster.runtime.files.Slots.Version;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Saves a folder's files atomically, in {@link Slots}. That takes one write and one sync, where
 * replacing a file takes a new inode and two syncs. Thread-safe, but each file may have only one
 * save under way.
 */
final class SlotFiles {
  private static final Logger LOG = LoggerFactory.getLogger(SlotFiles.class);

  /** A new file also has the one before, which must not be 0: see {@link Slots#hasBadHalf}. */
  private static final long FIRST_VERSION = 2;

  private record Inode(Object number, long bytes, int links) {
    static Optional<Inode> of(Path file) throws IOException {
      try {
        Map<String, Object> found =
            Files.readAttributes(file, "unix:ino,size,nlink", NOFOLLOW_LINKS);
        return Optional.of(
            new Inode(
                found.getOrDefault("ino", 0L),
                (long) found.getOrDefault("size", 0L),
                (int) found.getOrDefault("nlink", 0)));
      } catch (NoSuchFileException absent) {
        return Optional.empty();
      }
    }
  }

  private record Synced(long version, Optional<Inode> inode) {}

  private final Path folder;
  private final Syncer syncer;

  /**
   * The files whose newest version is known to be on the disk, under its name. Only then may the
   * other slot be overwritten. Any other file is replaced.
   */
  private final Map<Path, Synced> synced = new ConcurrentHashMap<>();

  private final Set<Path> damaged = ConcurrentHashMap.newKeySet();
  private volatile boolean hasSyncedNames;

  SlotFiles(Path folder, Syncer syncer) {
    this.folder = folder;
    this.syncer = syncer;
  }

  /** Reads a file, and syncs it, since a run that was killed may have left that undone. */
  Optional<ByteString> load(Path file) throws IOException {
    Optional<ByteString> bytes = FileDisk.read(file);
    Optional<Version> newest = bytes.flatMap(Slots::newestIn);
    if (newest.isEmpty()) {
      return bytes;
    }
    if (Slots.hasBadHalf(bytes.orElseThrow(), newest.get())) {
      LOG.warn("One half of {} is torn or damaged, so its last version may be lost.", file);
      damaged.add(file);
    }
    try {
      syncer.sync(file);
      if (!hasSyncedNames) {
        syncer.sync(folder);
        hasSyncedNames = true;
      }
      synced.put(file, new Synced(newest.get().number(), Inode.of(file)));
    } catch (IOException failure) {
      LOG.warn("Cannot sync {}: {}", file, failure.toString());
    }
    return Optional.of(newest.get().content());
  }

  boolean wasDamaged(Path file) {
    return damaged.contains(file);
  }

  /**
   * @param draft an unused name in the folder
   */
  Commit save(Path file, Path draft, ByteString content, Runnable onceSaved) throws IOException {
    Synced last = synced.remove(file);
    Version next = new Version(last == null ? FIRST_VERSION : last.version() + 1, content);
    Optional<Inode> inode = Inode.of(file);
    // A second link is a snapshot, such as `cp -al` makes, and must keep what it holds.
    if (last != null
        && last.inode().equals(inode)
        && inode.filter(found -> found.links() == 1 && next.fitsIn(found.bytes())).isPresent()) {
      long fileBytes = inode.orElseThrow().bytes();
      long place = next.placeIn(fileBytes);
      write(file, next.asSlotIn(fileBytes), place, WRITE);
      return new Commit(
          List.of(file),
          () -> saved(file, next, inode, onceSaved),
          failure -> {
            // Linux now takes the slot for written, so the next run could not tell that it is not.
            write(file, Slots.blank(), place, WRITE);
            throw failure;
          });
    }
    return replace(file, draft, next, onceSaved);
  }

  private Commit replace(Path file, Path draft, Version next, Runnable onceSaved)
      throws IOException {
    Commit.Fallback discardDraft =
        failure -> {
          Files.deleteIfExists(draft);
          throw failure;
        };
    try {
      write(draft, next.asFile(), 0, CREATE_NEW, WRITE);
    } catch (IOException failure) {
      return discardDraft.run(failure);
    }
    Commit.Step rename =
        () -> {
          try {
            Optional<Inode> inode = Inode.of(draft);
            Files.move(draft, file, ATOMIC_MOVE);
            return new Commit(List.of(folder), () -> saved(file, next, inode, onceSaved));
          } catch (IOException failure) {
            return discardDraft.run(failure);
          }
        };
    return new Commit(List.of(draft), rename, discardDraft);
  }

  private Commit saved(Path file, Version version, Optional<Inode> inode, Runnable onceSaved) {
    synced.put(file, new Synced(version.number(), inode));
    onceSaved.run();
    return Commit.DONE;
  }

  private static void write(Path file, ByteBuffer bytes, long place, OpenOption... options)
      throws IOException {
    try (FileChannel channel = FileChannel.open(file, options)) {
      while (bytes.hasRemaining()) {
        channel.write(bytes, place + bytes.position());
      }
    }
  }
}
