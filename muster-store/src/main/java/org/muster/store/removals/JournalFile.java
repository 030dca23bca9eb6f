package org.muster.store.removals;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.muster.core.files.DurableFiles;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawals;

/**
 * The file of a {@code WithdrawalJournal}. It can be far larger than the heap, so it is only ever
 * appended to, and read one entry at a time.
 *
 * <p>An appended entry is <em>pending</em> until the store has committed it. A second file says
 * meanwhile where the pending entries begin, so that they can be cut off after a crash.
 *
 * <p>Both have checksums, in places that release 0.4.0 passes over.
 */
public final class JournalFile {
  public interface Visitor {
    void visit(SavedWithdrawal entry) throws IOException;
  }

  public interface Committed {
    boolean test(SavedWithdrawal entry) throws SQLException;
  }

  public interface Rewrite {
    SavedWithdrawal of(SavedWithdrawal entry) throws IOException;
  }

  private static final int ENTRY_TAG =
      SavedWithdrawals.WITHDRAWALS_FIELD_NUMBER << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED;

  /** An early release wrote this field, which is reserved now. */
  private static final int FORMER_FIELD = 8;

  private final Path file;
  private final Path pendingFrom;
  private boolean lacksChecksums;

  public JournalFile(Path file) {
    this.file = file;
    pendingFrom = sibling(".pending");
  }

  public Path path() {
    return file;
  }

  public Path sibling(String suffix) {
    return file.resolveSibling(file.getFileName() + suffix);
  }

  public void forEach(Visitor visitor) throws IOException {
    try {
      read(0, visitor);
    } catch (InvalidProtocolBufferException damaged) {
      throw new IOException(
          file
              + " is damaged. Delete it, and if the logs are from a backup, repeat the withdrawals"
              + " and erasures that came after that.",
          damaged);
    }
  }

  /** Whether an entry that has been read was an earlier release's. {@link #rewrite} mends that. */
  public boolean lacksChecksums() {
    return lacksChecksums;
  }

  /** On return the entry is on the disk, and pending. */
  public void append(SavedWithdrawal entry) throws IOException {
    if (Files.notExists(file)) {
      DurableFiles.create(file, ByteString.EMPTY, DurableFiles.OWNER_ONLY);
    }
    if (!hasPending()) {
      DurableFiles.replace(pendingFrom, ByteString.copyFrom(encoded(Files.size(file))));
    }
    try (OutputStream end = Files.newOutputStream(file, APPEND)) {
      write(entry, end);
    }
    DurableFiles.sync(file);
  }

  public boolean hasPending() {
    return Files.exists(pendingFrom);
  }

  /**
   * Ends the wait of the pending entries. They are cut off if the last was not committed, or a
   * crash has torn them. If it is not known where they begin, nothing is cut.
   */
  public void settle(Committed committed) throws IOException, SQLException {
    OptionalLong offset = pendingOffset();
    if (offset.isPresent() && Files.exists(file)) {
      Optional<SavedWithdrawal> last = lastFrom(offset.getAsLong());
      if (last.isEmpty() || !committed.test(last.get())) {
        try (FileChannel channel = FileChannel.open(file, WRITE)) {
          channel.truncate(offset.getAsLong()).force(true);
        }
      }
    }
    DurableFiles.delete(pendingFrom);
  }

  private Optional<SavedWithdrawal> lastFrom(long offset) throws IOException {
    AtomicReference<SavedWithdrawal> last = new AtomicReference<>();
    try {
      read(offset, last::set);
    } catch (InvalidProtocolBufferException torn) {
      return Optional.empty();
    }
    return Optional.ofNullable(last.get());
  }

  /** Replaces each entry. After a crash the file is either old or new. None may be pending. */
  public void rewrite(Rewrite rewrite) throws IOException {
    Path draft = sibling(".rewritten");
    Files.deleteIfExists(draft);
    try {
      try (FileChannel channel =
          FileChannel.open(draft, Set.of(CREATE, WRITE), DurableFiles.OWNER_ONLY)) {
        OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel));
        forEach(entry -> write(rewrite.of(entry), out));
        out.flush();
        channel.force(false);
      }
      DurableFiles.move(draft, file);
      lacksChecksums = false;
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private OptionalLong pendingOffset() throws IOException {
    byte[] bytes = Files.readAllBytes(pendingFrom);
    long offset = Longs.fromByteArray(Arrays.copyOf(bytes, Long.BYTES));
    return bytes.length == Long.BYTES || Arrays.equals(bytes, encoded(offset))
        ? OptionalLong.of(offset)
        : OptionalLong.empty();
  }

  private static byte[] encoded(long offset) {
    return Bytes.concat(Longs.toByteArray(offset), Hashing.crc32c().hashLong(offset).asBytes());
  }

  /** Messages that follow one another read as one, with all their entries. */
  private static void write(SavedWithdrawal entry, OutputStream out) throws IOException {
    SavedWithdrawals.newBuilder()
        .addWithdrawals(entry.toBuilder().setChecksum(checksumOf(entry)))
        .build()
        .writeTo(out);
  }

  private static int checksumOf(SavedWithdrawal entry) {
    return Hashing.crc32c().hashBytes(entry.toByteArray()).asInt();
  }

  /** A checksum whose own tag is damaged shows as a field that no release has written. */
  private SavedWithdrawal verified(SavedWithdrawal stored) throws InvalidProtocolBufferException {
    SavedWithdrawal entry = stored.toBuilder().clearChecksum().build();
    boolean isSound =
        stored.hasChecksum()
            ? stored.getChecksum() == checksumOf(entry)
            : Set.of(FORMER_FIELD).containsAll(entry.getUnknownFields().asMap().keySet());
    if (!isSound) {
      throw new InvalidProtocolBufferException("an entry fails its checksum");
    }
    lacksChecksums |= !stored.hasChecksum();
    return entry;
  }

  private void read(long offset, Visitor visitor) throws IOException {
    if (!Files.exists(file) || Files.size(file) <= offset) {
      return;
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      ByteStreams.skipFully(bytes, offset);
      CodedInputStream entries = CodedInputStream.newInstance(bytes);
      while (!entries.isAtEnd()) {
        if (entries.readTag() != ENTRY_TAG) {
          throw new InvalidProtocolBufferException("no entry begins here");
        }
        SavedWithdrawal entry =
            entries.readMessage(SavedWithdrawal.parser(), ExtensionRegistryLite.getEmptyRegistry());
        entries.resetSizeCounter();
        visitor.visit(verified(entry));
      }
    }
  }
}
