package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.runtime.Disk;

/**
 * One file for each copy: a version, a checksum and the ciphertext. The checksum covers the locator
 * too, so that another answer's file does not pass for this one. Every method blocks.
 */
record CopyFiles(Disk disk) {
  private static final ByteString VERSION = ByteString.copyFromUtf8("muster-answer-2\n");

  /** Its checksum leaves out the locator. Such files are still read. */
  private static final ByteString FIRST_VERSION = ByteString.copyFromUtf8("muster-answer-1\n");

  private static final int HEADER_BYTES = VERSION.size() + Integer.BYTES;

  record Found(boolean isThere, Optional<ByteString> ciphertext) {
    boolean isDamaged() {
      return isThere && ciphertext.isEmpty();
    }
  }

  void write(String locator, ByteString ciphertext) throws IOException {
    disk.write(locator, header(VERSION, locator, ciphertext).concat(ciphertext));
  }

  Found read(String locator) {
    try {
      Optional<ByteString> file = disk.read(locator);
      return new Found(file.isPresent(), file.flatMap(content -> ciphertextOf(locator, content)));
    } catch (IOException unreadable) {
      return new Found(has(locator), Optional.empty());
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

  /** Sorted. Empty if the disk fails. */
  Optional<List<String>> locators(int shelf) {
    List<String> locators = new ArrayList<>();
    try {
      forEach("%03x".formatted(shelf), locators::add);
    } catch (IOException unreadable) {
      return Optional.empty();
    }
    Collections.sort(locators);
    return Optional.of(locators);
  }

  private static Optional<ByteString> ciphertextOf(String locator, ByteString file) {
    if (file.size() <= HEADER_BYTES) {
      return Optional.empty();
    }
    ByteString ciphertext = file.substring(HEADER_BYTES);
    ByteString expected =
        file.startsWith(FIRST_VERSION)
            ? header(FIRST_VERSION, "", ciphertext)
            : header(VERSION, locator, ciphertext);
    return file.startsWith(expected) ? Optional.of(ciphertext) : Optional.empty();
  }

  private static ByteString header(ByteString version, String locator, ByteString ciphertext) {
    Hasher checksum =
        Hashing.crc32c()
            .newHasher()
            .putString(locator, US_ASCII)
            .putBytes(ciphertext.asReadOnlyByteBuffer());
    return version.concat(ByteString.copyFrom(checksum.hash().asBytes()));
  }
}
