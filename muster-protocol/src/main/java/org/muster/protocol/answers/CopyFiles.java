package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.core.runtime.Disk;
import org.muster.core.transport.Messages;
import org.muster.protocol.answers.wire.Copy;

/**
 * One file for each copy: a line that names its format, a checksum, and the body. Every method
 * blocks.
 *
 * <p>In format 3 the body is a {@link Copy}, and the checksum covers the locator too, so that
 * another answer's file does not pass for this one. Earlier formats are still read: the body of
 * format 2 is the ciphertext alone, and so is that of format 1, whose checksum lacks the locator.
 * Later formats must begin with the same kind of line, by which this version knows to leave them
 * alone.
 */
record CopyFiles(Disk disk) {
  private static final int FORMAT = 3;
  private static final Pattern FORMAT_LINE = Pattern.compile("muster-answer-([1-9][0-9]{0,8})\n");
  private static final int LONGEST_FORMAT_LINE = 32;

  /** File systems give out space in blocks, usually of this size. */
  private static final int BLOCK_BYTES = 4_096;

  /** What reading a copy's file can find. */
  sealed interface Found {
    record Sound(Copy copy) implements Found {}

    record Absent() implements Found {}

    record Damaged() implements Found {}

    /** The disk has failed, which may pass. */
    record Unreadable() implements Found {}

    record TooNew(int format) implements Found {}
  }

  static long bytesOnDisk(Copy copy) {
    return inBlocks(formatLine().size() + Integer.BYTES + (long) copy.getSerializedSize());
  }

  /** Returns the space that a copy's file takes, or 0 if there is no such file. */
  long bytesOnDisk(String locator) {
    return inBlocks(disk.size(locator));
  }

  void write(Copy copy) throws IOException {
    ByteString body = Messages.serialize(copy);
    disk.write(
        copy.getLocator(), formatLine().concat(checksum(copy.getLocator(), body)).concat(body));
  }

  Found read(String locator) {
    try {
      Optional<ByteString> file = disk.read(locator);
      return file.isEmpty() ? new Found.Absent() : parse(locator, file.get());
    } catch (IOException unreadable) {
      return has(locator) ? new Found.Unreadable() : new Found.Absent();
    }
  }

  /** The length of a copy's file, or 0 if there is no such file. */
  long length(String locator) {
    return disk.size(locator);
  }

  /** A part of a copy's file, unchecked. It is empty if it cannot be read. */
  Optional<ByteString> readPart(String locator, int offset, int length) {
    try {
      return Optional.of(disk.read(locator, offset, length));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  boolean has(String locator) {
    return disk.has(locator);
  }

  void forEach(String prefix, Consumer<String> action) throws IOException {
    disk.forEachName(
        prefix,
        name -> {
          if (AnswerCodec.isLocator(name)) {
            action.accept(name);
          }
        });
  }

  /** Returns the sorted locators of a range's files, or empty if the disk fails. */
  Optional<List<String>> locators(int range) {
    List<String> locators = new ArrayList<>();
    try {
      forEach("%03x".formatted(range), locators::add);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
    Collections.sort(locators);
    return Optional.of(locators);
  }

  /** What a file holds, which may have come from another site. */
  static Found parse(String locator, ByteString file) {
    try {
      return parseOrThrow(locator, file);
    } catch (InvalidProtocolBufferException malformed) {
      return new Found.Damaged();
    }
  }

  private static Found parseOrThrow(String locator, ByteString file)
      throws InvalidProtocolBufferException {
    ByteString start = file.substring(0, Math.min(file.size(), LONGEST_FORMAT_LINE));
    Matcher line = FORMAT_LINE.matcher(start.toString(US_ASCII));
    if (!line.lookingAt()) {
      return new Found.Damaged();
    }
    int format = Integer.parseInt(line.group(1));
    if (format > FORMAT) {
      return new Found.TooNew(format);
    }
    ByteString body = file.substring(Math.min(file.size(), line.end() + Integer.BYTES));
    if (body.isEmpty()
        || !file.substring(line.end()).startsWith(checksum(format == 1 ? "" : locator, body))) {
      return new Found.Damaged();
    }
    Copy copy =
        format == FORMAT
            ? Messages.parse(Copy.parser(), body)
            : Copy.newBuilder().setLocator(locator).setCiphertext(body).build();
    // The checksum leaves out the format line, which one flipped bit can turn into an earlier one.
    boolean fitsItsName = format == FORMAT || Copies.isUnsigned(locator);
    return fitsItsName ? new Found.Sound(copy) : new Found.Damaged();
  }

  private static ByteString formatLine() {
    return ByteString.copyFromUtf8("muster-answer-" + FORMAT + "\n");
  }

  private static ByteString checksum(String locator, ByteString body) {
    Hasher checksum = Hashing.crc32c().newHasher().putString(locator, US_ASCII);
    body.asReadOnlyByteBufferList().forEach(checksum::putBytes);
    return ByteString.copyFrom(checksum.hash().asBytes());
  }

  private static long inBlocks(long bytes) {
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }
}
