package org.muster.peer.standing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.muster.peer.saved.JsonFiles.JSON;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Disk;
import org.muster.runtime.files.FileDisk;

/**
 * Room that is set aside for each standing question's state, for when the disk is full. A reserve
 * is a file that was written beforehand and is overwritten in place, so nothing else can take its
 * room. Its two slots are written in turn, so that a torn write leaves the one before it.
 *
 * <p>Methods block. Only one thread at a time may use each question's reserve.
 */
final class Reserves {
  private static final int SLOT_BYTES = 256 << 10;

  /** A slot has a checksum of the rest, its number, its content's length, and its content. */
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + Integer.BYTES;

  /** The slot with the higher number counts. It has no content if the reserve is not in use. */
  private record Slot(long number, ByteString content) {}

  private final Path folder;
  private @Nullable Disk disk;

  Reserves(Path folder) {
    this.folder = folder;
  }

  /** The folder is made only when it is needed, so that a peer starts on a full disk. */
  private synchronized Disk disk() throws IOException {
    if (disk == null) {
      disk = new FileDisk(folder);
    }
    return disk;
  }

  /** Makes the question's reserve, unless it has one. */
  void setAside(String name) throws IOException {
    if (disk().size(fileOf(name)) != 2 * SLOT_BYTES) {
      // Zeros might be stored as a hole, which takes no room.
      disk().write(fileOf(name), ByteString.copyFromUtf8(" ".repeat(2 * SLOT_BYTES)));
    }
  }

  /** It is a missing node if the reserve is not in use. */
  JsonNode read(String name) throws IOException {
    ByteString content = latest(name).content();
    if (content.isEmpty()) {
      return JSON.missingNode();
    }
    try (InputStream json = new GZIPInputStream(content.newInput())) {
      return JSON.readTree(json);
    }
  }

  /** Returns once that is on the disk. */
  void write(String name, StandingQuestion.Stored unsaved) throws IOException {
    ByteString.Output content = ByteString.newOutput();
    try (OutputStream json = new GZIPOutputStream(content)) {
      JSON.writeValue(json, unsaved);
    }
    write(name, new Slot(latest(name).number() + 1, content.toByteString()));
  }

  /** Call it once the question's own file is up to date. The room stays set aside. */
  void empty(String name) throws IOException {
    Slot latest = latest(name);
    if (!latest.content().isEmpty()) {
      write(name, new Slot(latest.number() + 1, ByteString.EMPTY));
    }
  }

  void delete(String name) throws IOException {
    if (Files.exists(folder)) {
      disk().delete(fileOf(name));
    }
  }

  private void write(String name, Slot slot) throws IOException {
    int length = HEADER_BYTES + slot.content().size();
    if (length > SLOT_BYTES) {
      throw new IOException("the question has outgrown its reserve");
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    bytes.putInt(0).putLong(slot.number()).putInt(slot.content().size());
    slot.content().copyTo(bytes);
    bytes.putInt(0, checksum(bytes, length)).flip();
    try (FileChannel file = FileChannel.open(folder.resolve(fileOf(name)), WRITE)) {
      file.position(slot.number() % 2 * SLOT_BYTES);
      while (bytes.hasRemaining()) {
        file.write(bytes);
      }
      file.force(false);
    }
  }

  private Slot latest(String name) throws IOException {
    ByteString file =
        Files.notExists(folder)
            ? ByteString.EMPTY
            : disk().read(fileOf(name)).orElse(ByteString.EMPTY);
    Slot latest = new Slot(0, ByteString.EMPTY);
    for (int start = 0; start + SLOT_BYTES <= file.size(); start += SLOT_BYTES) {
      ByteBuffer slot = file.substring(start, start + SLOT_BYTES).asReadOnlyByteBuffer().slice();
      int checksum = slot.getInt();
      long number = slot.getLong();
      int size = slot.getInt();
      boolean isSound =
          size >= 0
              && size <= SLOT_BYTES - HEADER_BYTES
              && checksum == checksum(slot, HEADER_BYTES + size);
      if (isSound && number > latest.number()) {
        latest = new Slot(number, ByteString.copyFrom(slot, size));
      }
    }
    return latest;
  }

  private static int checksum(ByteBuffer slot, int length) {
    return Hashing.crc32c().hashBytes(slot.slice(Integer.BYTES, length - Integer.BYTES)).asInt();
  }

  private static String fileOf(String name) {
    return Hashing.sha256().hashString(name, UTF_8).toString().substring(0, 32);
  }
}
