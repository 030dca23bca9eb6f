package org.muster.peer.audit;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.Commit;
import org.muster.core.files.DurableFiles;

/**
 * The files of the audit log that are not compressed yet. Thread-safe.
 *
 * <p>Lines go into a file for the present hour. When the disk has no room for them, they go into
 * the <em>reserve</em>, a file of spaces that was written beforehand. They overwrite its spaces, so
 * nothing else that wants room on the disk can take theirs. Once it is in use, the reserve has a
 * name like any other open file, and is read and compressed like one.
 */
final class OpenFiles {
  static final String SUFFIX = ".jsonl";

  /** A backup leaves out a name that begins with a dot. */
  private static final String UNUSED_RESERVE = ".reserve";

  private static final String RESERVE = ".reserve-";

  /** Opens a file for writing. Tests stand in for it, to fill the disk. */
  interface Opener {
    FileChannel open(Path file) throws IOException;
  }

  static final Opener REAL_DISK = file -> FileChannel.open(file, CREATE, WRITE);

  record Lines(ByteString bytes, Map<String, Long> bytesByAsker) {}

  /** A file that is being written. */
  private static final class Target {
    final Map<String, Long> bytesByAsker = new HashMap<>();
    Path path;

    /** Where its last synced line ends. */
    long end;

    Target(Path path, long end) {
      this.path = path;
      this.end = end;
    }
  }

  private final Path folder;
  private final Opener opener;
  private final List<Path> finished = new ArrayList<>();
  private @Nullable Target current;
  private @Nullable Target reserve;

  /** The file whose last lines may yet be taken back, and which must therefore not be closed. */
  private @Nullable Path awaitingSync;

  /** Takes over the files that an earlier run left open. */
  OpenFiles(Path folder, List<Path> left, Opener opener) throws IOException {
    this.folder = folder;
    this.opener = opener;
    for (Path file : left) {
      String hour = AuditFiles.hourOf(file);
      if (file.endsWith(hour + SUFFIX)) {
        // Earlier releases used this name again and again, and a closed folder needs its own.
        finished.add(newName(hour, "."));
        DurableFiles.move(file, finished.getLast());
      } else if (file.getFileName().toString().contains(RESERVE)
          && !Files.exists(AuditFiles.closedFolderOf(file))) {
        finishReserve();
        reserve = new Target(file, Bytes.lastIndexOf(Files.readAllBytes(file), (byte) '\n') + 1);
      } else {
        finished.add(file);
      }
    }
  }

  /**
   * Begins to append whole lines. Only one append may be under way. If it fails, the same lines may
   * be appended again.
   */
  synchronized Commit append(String hour, Lines lines) throws IOException {
    Commit.Fallback useReserve = noRoom -> appendToReserve(hour, lines, noRoom);
    try {
      return write(currentFor(hour), lines, useReserve);
    } catch (IOException noRoom) {
      return useReserve.run(noRoom);
    }
  }

  private synchronized Commit appendToReserve(String hour, Lines lines, IOException noRoom)
      throws IOException {
    Target target = reserveFor(hour);
    if (target == null || target.end + lines.bytes().size() > Files.size(target.path)) {
      throw noRoom;
    }
    return write(
        target,
        lines,
        failure -> {
          throw failure;
        });
  }

  /** Writes a new reserve, unless there is an unused one. The one in use is then finished. */
  void renewReserve(int bytes) throws IOException {
    Path unused = folder.resolve(UNUSED_RESERVE);
    if (!Files.exists(unused)) {
      byte[] spaces = new byte[bytes];
      Arrays.fill(spaces, (byte) ' ');
      Path draft = folder.resolve(UNUSED_RESERVE + ".next");
      DurableFiles.createFolders(folder);
      Files.deleteIfExists(draft);
      DurableFiles.replace(unused, draft, ByteString.copyFrom(spaces));
    }
    synchronized (this) {
      if (Files.exists(unused)) {
        finishReserve();
      }
    }
  }

  /** Has the next lines go into a new file. */
  synchronized void finishCurrent() {
    if (current != null && Files.exists(current.path)) {
      finished.add(current.path);
    }
    current = null;
  }

  /** The files to which nothing more will be written. */
  synchronized List<Path> finished() {
    return finished.stream().filter(file -> !file.equals(awaitingSync)).toList();
  }

  synchronized void forget(Path closed) {
    finished.remove(closed);
  }

  /** What each asking site takes of the files that are still being written. */
  synchronized Map<String, Long> bytesByAsker() {
    Map<String, Long> bytes = new HashMap<>();
    for (Target target : Arrays.asList(current, reserve)) {
      if (target != null) {
        addAll(target.bytesByAsker, bytes);
      }
    }
    return bytes;
  }

  private Target currentFor(String hour) throws IOException {
    if (current == null
        || !AuditFiles.hourOf(current.path).equals(hour)
        || !Files.exists(current.path)) {
      finishCurrent();
      DurableFiles.createFolders(folder);
      current = new Target(newName(hour, "."), 0);
    }
    return current;
  }

  private @Nullable Target reserveFor(String hour) throws IOException {
    Path unused = folder.resolve(UNUSED_RESERVE);
    Path named = newName(hour, RESERVE);
    if (Files.exists(unused)) {
      finishReserve();
      DurableFiles.move(unused, named);
      reserve = new Target(named, 0);
    } else if (reserve != null && AuditFiles.hourOf(reserve.path).compareTo(hour) < 0) {
      // Readers skip a file that is named for an hour before the entries that they want.
      DurableFiles.move(reserve.path, named);
      reserve.path = named;
    }
    return reserve;
  }

  private void finishReserve() {
    if (reserve != null) {
      finished.add(reserve.path);
      reserve = null;
    }
  }

  private Commit write(Target target, Lines lines, Commit.Fallback ifSyncFails) throws IOException {
    try (FileChannel channel = opener.open(target.path)) {
      long length = channel.size();
      long start = Math.min(target.end, length);
      try {
        ByteBuffer rest = lines.bytes().asReadOnlyByteBuffer().slice();
        while (rest.hasRemaining()) {
          channel.write(rest, start + rest.position());
        }
      } catch (IOException failure) {
        channel.truncate(length);
        throw failure;
      }
      awaitingSync = target.path;
      return new Commit(
          start == 0 ? List.of(target.path, folder) : List.of(target.path),
          () -> keep(target, start, lines),
          failure -> {
            takeBack(target, length, failure);
            return ifSyncFails.run(failure);
          });
    }
  }

  private synchronized Commit keep(Target target, long start, Lines lines) {
    awaitingSync = null;
    target.end = start + lines.bytes().size();
    addAll(lines.bytesByAsker(), target.bytesByAsker);
    return Commit.DONE;
  }

  private synchronized void takeBack(Target target, long length, IOException failure) {
    awaitingSync = null;
    try (FileChannel channel = opener.open(target.path)) {
      channel.truncate(length);
    } catch (IOException alsoFailed) {
      failure.addSuppressed(alsoFailed);
    }
  }

  private Path newName(String hour, String separator) {
    String unique = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    return folder.resolve(hour + separator + unique + SUFFIX);
  }

  private static void addAll(Map<String, Long> amounts, Map<String, Long> totals) {
    amounts.forEach((asker, bytes) -> totals.merge(asker, bytes, Long::sum));
  }
}
