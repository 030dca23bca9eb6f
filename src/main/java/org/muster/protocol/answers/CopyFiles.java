package org.muster.protocol.answers;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.muster.core.runtime.Disk;

/** One file for each copy: a version, a checksum and the ciphertext. Every method blocks. */
record CopyFiles(Disk disk) {
  private static final ByteString VERSION = ByteString.copyFromUtf8("muster-answer-1\n");
  private static final int HEADER_BYTES = VERSION.size() + Integer.BYTES;

  record Found(boolean isThere, Optional<ByteString> ciphertext) {
    boolean isDamaged() {
      return isThere && ciphertext.isEmpty();
    }
  }

  void write(String locator, ByteString ciphertext) throws IOException {
    disk.write(locator, header(ciphertext).concat(ciphertext));
  }

  Found read(String locator) {
    try {
      Optional<ByteString> file = disk.read(locator);
      return new Found(file.isPresent(), file.flatMap(CopyFiles::ciphertextOf));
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

  private static Optional<ByteString> ciphertextOf(ByteString file) {
    return file.size() > HEADER_BYTES && file.startsWith(header(file.substring(HEADER_BYTES)))
        ? Optional.of(file.substring(HEADER_BYTES))
        : Optional.empty();
  }

  private static ByteString header(ByteString ciphertext) {
    return VERSION.concat(
        ByteString.copyFrom(
            Hashing.crc32c().hashBytes(ciphertext.asReadOnlyByteBuffer()).asBytes()));
  }
}
