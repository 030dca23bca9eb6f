package org.muster.store;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Outage;

/**
 * What a site's listeners know to be missing, and no batch says yet. It cannot depend on a commit,
 * since records are lost just when commits fail. Snapshots show it from memory, and a note beside
 * the database takes it through a crash. Thread-safe.
 */
public final class UnstoredGaps {
  private static final int TIMES_BYTES = 2 * Long.BYTES;
  private static final int NOTE_BYTES = TIMES_BYTES + Integer.BYTES;
  private static final int WHOLE_BYTES = NOTE_BYTES + 2 * Integer.BYTES;

  private final Path file;
  private final LastWrite lastWrite;
  private final List<Supplier<List<Gap>>> sources = new CopyOnWriteArrayList<>();

  private @Nullable Gap noted;

  /** Gives a time from before the last stop. */
  interface LastWrite {
    long millis() throws IOException;
  }

  UnstoredGaps(Path file, LastWrite lastWrite) {
    this.lastWrite = lastWrite;
    this.file = file;
  }

  /**
   * Has each new snapshot ask a source for its gaps.
   *
   * @param source returns at once, and gives a gap until it, or what fills it, is committed
   * @return ends that
   */
  public Runnable show(Supplier<List<Gap>> source) {
    sources.add(source);
    return () -> sources.remove(source);
  }

  List<Gap> shown() {
    List<Gap> gaps = new ArrayList<>();
    for (Supplier<List<Gap>> source : sources) {
      gaps.addAll(source.get());
    }
    return gaps;
  }

  /** The times that were last {@linkplain #note noted}, if any were. */
  public synchronized Optional<Outage> lastNote() throws IOException {
    if (Files.notExists(file)) {
      return Optional.empty();
    }
    ByteBuffer note = ByteBuffer.wrap(Files.readAllBytes(file));
    if (note.remaining() < NOTE_BYTES || note.getInt(TIMES_BYTES) != checksum(note)) {
      // It is damaged, or a full disk has taken only its name. A restore makes the file anew.
      long made = Files.readAttributes(file, BasicFileAttributes.class).creationTime().toMillis();
      return Optional.of(Outage.since(Math.min(made, lastWrite.millis()), 0));
    }
    // Release 0.2.0 noted no lead or lag.
    note = ByteBuffer.wrap(Arrays.copyOf(note.array(), WHOLE_BYTES));
    return Optional.of(
        new Outage(
            Gap.notListening(note.getLong(), note.getLong()),
            Math.max(0, note.getInt(NOTE_BYTES)),
            Math.max(0, note.getInt(NOTE_BYTES + Integer.BYTES))));
  }

  /**
   * Notes the times of the records that a crash would cost now. It writes over the last note, which
   * takes no new room on a full disk. A note that begins later needs no sync, since the loss of it
   * only widens the gap.
   */
  public synchronized void note(Outage outage) throws IOException {
    Gap atRisk = outage.atRisk();
    ByteBuffer note =
        ByteBuffer.allocate(WHOLE_BYTES).putLong(atRisk.fromMillis()).putLong(atRisk.toMillis());
    note.putInt(checksum(note))
        .putInt(Math.toIntExact(outage.leadMillis()))
        .putInt(Math.toIntExact(outage.lagMillis()));
    Files.write(file, note.array(), CREATE, WRITE);
    if (noted == null || atRisk.fromMillis() < noted.fromMillis()) {
      DurableFiles.sync(file);
    }
    if (noted == null) {
      DurableFiles.sync(file.resolveSibling("."));
    }
    noted = atRisk;
  }

  private static int checksum(ByteBuffer note) {
    return Hashing.crc32c().hashBytes(note.slice(0, TIMES_BYTES)).asInt();
  }

  /** For a site that no longer has a listener. */
  public synchronized void deleteNote() throws IOException {
    DurableFiles.delete(file);
    noted = null;
  }
}
