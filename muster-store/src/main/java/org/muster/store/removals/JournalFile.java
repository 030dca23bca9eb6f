package org.muster.store.removals;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.ExtensionRegistryLite;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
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
 */
public final class JournalFile {
  public interface Visitor {
    void visit(SavedWithdrawal entry) throws IOException;
  }

  public interface Rewrite {
    SavedWithdrawal of(SavedWithdrawal entry) throws IOException;
  }

  private final Path file;
  private final Path pendingFrom;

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

  /** On return the entry is on the disk, and pending. */
  public void append(SavedWithdrawal entry) throws IOException {
    if (Files.notExists(file)) {
      DurableFiles.create(file, ByteString.EMPTY, DurableFiles.OWNER_ONLY);
    }
    if (!hasPending()) {
      DurableFiles.replace(pendingFrom, ByteString.copyFrom(Longs.toByteArray(Files.size(file))));
    }
    try (OutputStream end = Files.newOutputStream(file, APPEND)) {
      write(entry, end);
    }
    DurableFiles.sync(file);
  }

  public boolean hasPending() {
    return Files.exists(pendingFrom);
  }

  /** Empty if a crash has torn the pending entries, which were then never committed. */
  public Optional<SavedWithdrawal> lastPending() throws IOException {
    AtomicReference<SavedWithdrawal> last = new AtomicReference<>();
    try {
      read(pendingOffset(), last::set);
    } catch (InvalidProtocolBufferException torn) {
      return Optional.empty();
    }
    return Optional.ofNullable(last.get());
  }

  public void keepPending() throws IOException {
    DurableFiles.delete(pendingFrom);
  }

  public void dropPending() throws IOException {
    if (Files.exists(file)) {
      try (FileChannel channel = FileChannel.open(file, WRITE)) {
        channel.truncate(pendingOffset()).force(true);
      }
    }
    DurableFiles.delete(pendingFrom);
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
    } finally {
      Files.deleteIfExists(draft);
    }
  }

  private long pendingOffset() throws IOException {
    return Longs.fromByteArray(Files.readAllBytes(pendingFrom));
  }

  /** Messages that follow one another read as one, with all their entries. */
  private static void write(SavedWithdrawal entry, OutputStream out) throws IOException {
    SavedWithdrawals.newBuilder().addWithdrawals(entry).build().writeTo(out);
  }

  private void read(long offset, Visitor visitor) throws IOException {
    if (!Files.exists(file) || Files.size(file) <= offset) {
      return;
    }
    try (InputStream bytes = Files.newInputStream(file)) {
      ByteStreams.skipFully(bytes, offset);
      CodedInputStream entries = CodedInputStream.newInstance(bytes);
      while (entries.readTag() != 0) {
        SavedWithdrawal entry =
            entries.readMessage(SavedWithdrawal.parser(), ExtensionRegistryLite.getEmptyRegistry());
        entries.resetSizeCounter();
        visitor.visit(entry);
      }
    }
  }
}
