package org.muster.ingest.sources;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.apache.commons.compress.compressors.CompressorInputStream;
import org.muster.ingest.files.Compression;

/**
 * The first bytes of a log, which identify it. File names and inode numbers cannot, because both
 * are reused.
 */
record FileStart(ByteString bytes) {
  static final int LENGTH = 1024;

  static FileStart of(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = Compression.undo(raw)) {
      byte[] bytes = in.readNBytes(LENGTH);
      boolean mayEndInRoom =
          bytes.length > 0
              && bytes[bytes.length - 1] == 0
              && !(in instanceof CompressorInputStream);
      if (mayEndInRoom) {
        try (InputStream again = Files.newInputStream(file)) {
          bytes = again.readNBytes(WrittenBytes.lengthUpTo(LENGTH, file));
        }
      }
      return new FileStart(ByteString.copyFrom(bytes));
    }
  }

  static Optional<FileStart> ifThere(Path file) throws IOException {
    return Files.exists(file) ? Optional.of(of(file)) : Optional.empty();
  }

  Fingerprint fingerprint() {
    return fingerprint(bytes.size());
  }

  /**
   * Returns whether this is the file with that fingerprint, which may date from a time when the
   * file was shorter.
   */
  boolean matches(Fingerprint fingerprint) {
    int length = fingerprint.getLength();
    return length > 0 && length <= bytes.size() && fingerprint(length).equals(fingerprint);
  }

  /** It is empty if it does not end within these bytes. */
  String firstLine() {
    int end = Bytes.indexOf(bytes.toByteArray(), (byte) '\n');
    return bytes.substring(0, Math.max(0, end)).toStringUtf8().stripTrailing();
  }

  Fingerprint fingerprint(int length) {
    long hash = Hashing.sha256().hashBytes(bytes.toByteArray(), 0, length).asLong();
    return Fingerprint.newBuilder().setLength(length).setHash(hash).build();
  }
}
