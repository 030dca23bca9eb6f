package org.muster.ingest.files;

import static org.apache.commons.compress.compressors.CompressorStreamFactory.BZIP2;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.GZIP;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.XZ;
import static org.apache.commons.compress.compressors.CompressorStreamFactory.ZSTANDARD;

import com.github.luben.zstd.util.Native;
import com.google.common.io.ByteStreams;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.apache.commons.compress.compressors.CompressorException;
import org.apache.commons.compress.compressors.CompressorInputStream;
import org.apache.commons.compress.compressors.CompressorStreamFactory;

/**
 * Decompresses gzip, bzip2, xz and zstd. It recognises them by their first bytes, and not by a
 * file's name.
 */
public final class Compression {
  /**
   * The formats that are detected. The library knows more, but their signatures are so short that
   * plain text can match them.
   */
  private static final Set<String> KINDS = Set.of(GZIP, BZIP2, XZ, ZSTANDARD);

  private static final int MEMORY_LIMIT_KILOBYTES = 128 << 10;

  private Compression() {}

  /** Returns the decompressed stream. A stream that is not compressed is passed through. */
  public static InputStream undo(InputStream raw) throws IOException {
    BufferedInputStream in = new BufferedInputStream(raw, 1 << 16);
    Optional<String> kind = detect(in);
    if (kind.equals(Optional.of(ZSTANDARD))) {
      loadZstd();
    }
    return kind.isEmpty()
        ? in
        : new CompressorStreamFactory(true, MEMORY_LIMIT_KILOBYTES)
            .createCompressorInputStream(kind.get(), in);
  }

  /**
   * Throws if an archive is damaged. Its checksum comes last, and the lines before that may be
   * garbled. That holds for one that lacks its end too, since damage can hide the end. A file that
   * is not compressed passes.
   */
  public static void check(Path file) throws IOException {
    try (InputStream raw = Files.newInputStream(file);
        InputStream in = undo(raw)) {
      if (in instanceof CompressorInputStream) {
        ByteStreams.exhaust(in);
      }
    }
  }

  /** Its native library is unpacked to be run, and hardened hosts mount /tmp with noexec. */
  private static void loadZstd() throws IOException {
    try {
      Native.load();
    } catch (UnsatisfiedLinkError notFromTheTemporaryFolder) {
      Path cache = Path.of(System.getProperty("user.home"), ".cache", "muster");
      try {
        Native.load(Files.createDirectories(cache).toFile());
      } catch (UnsatisfiedLinkError | IOException norFromThere) {
        throw new IOException(
            "zstd's library can be run neither from the temporary folder nor from "
                + cache
                + "; unpack the file first",
            norFromThere);
      }
    }
  }

  private static Optional<String> detect(BufferedInputStream in) {
    try {
      return Optional.of(CompressorStreamFactory.detect(in)).filter(KINDS::contains);
    } catch (CompressorException notCompressed) {
      return Optional.empty();
    }
  }
}
