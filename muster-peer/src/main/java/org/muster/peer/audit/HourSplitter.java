package org.muster.peer.audit;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.zip.GZIPOutputStream;
import org.slf4j.LoggerFactory;

/**
 * Deals the lines of a finished file into a compressed file for each asking site. All of a pact's
 * sites do that at the same moment, in an attack too, so a line is read only as far as its asker.
 */
final class HourSplitter {
  /** About this much of the hour is held in memory at most. */
  private static final int BUFFERED_BYTES = 4 << 20;

  private static final int READ_BYTES = 64 << 10;
  private static final JsonFactory JSON = new JsonFactory();

  private final Path file;
  private final Path folder;
  private final Map<String, ByteArrayOutputStream> linesByAsker = new HashMap<>();
  private int buffered;

  private HourSplitter(Path file, Path folder) {
    this.file = file;
    this.folder = folder;
  }

  static void split(Path file, Path folder) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      new HourSplitter(file, folder).dealLinesOf(input);
    }
  }

  private void dealLinesOf(InputStream input) throws IOException {
    byte[] bytes = new byte[READ_BYTES];
    int filled = 0;
    for (int read; (read = input.read(bytes, filled, bytes.length - filled)) >= 0; ) {
      int start = 0;
      for (int place = filled; place < filled + read; place++) {
        if (bytes[place] == '\n') {
          deal(bytes, start, place - start);
          start = place + 1;
        }
      }
      filled += read - start;
      System.arraycopy(bytes, start, bytes, 0, filled);
      bytes = filled == bytes.length ? Arrays.copyOf(bytes, 2 * filled) : bytes;
    }
    deal(bytes, 0, filled);
    compress();
  }

  private void deal(byte[] bytes, int start, int length) throws IOException {
    Optional<String> asker = askerOf(bytes, start, length);
    if (asker.isPresent()) {
      var lines = linesByAsker.computeIfAbsent(asker.get(), _ -> new ByteArrayOutputStream());
      lines.write(bytes, start, length);
      lines.write('\n');
      buffered += length;
      if (buffered > BUFFERED_BYTES) {
        compress();
      }
    }
  }

  /** Empty for a line that is blank, or damaged before that. Readers skip one damaged later. */
  private Optional<String> askerOf(byte[] bytes, int start, int length) {
    try (JsonParser line = JSON.createParser(bytes, start, length)) {
      if (line.nextToken() == null) {
        return Optional.empty();
      }
      if (enters(line, "asked") && enters(line, "site") && line.hasToken(JsonToken.VALUE_STRING)) {
        return Optional.of(line.getText());
      }
    } catch (IOException _) {
      // As for a line without an asker.
    }
    LoggerFactory.getLogger(HourSplitter.class).warn("Skipped a damaged line of {}", file);
    return Optional.empty();
  }

  /** Moves from the start of an object to the value of one of its fields, if it has that. */
  private static boolean enters(JsonParser line, String field) throws IOException {
    for (String name = line.nextFieldName(); name != null; name = line.nextFieldName()) {
      line.nextToken();
      if (name.equals(field)) {
        return true;
      }
      line.skipChildren();
    }
    return false;
  }

  /** Appends each site's lines to its file, and forgets them. */
  private void compress() throws IOException {
    for (Map.Entry<String, ByteArrayOutputStream> lines : linesByAsker.entrySet()) {
      Path closed = folder.resolve(lines.getKey() + AuditFiles.CLOSED);
      try (OutputStream output = new QuickGzip(Files.newOutputStream(closed, CREATE, APPEND))) {
        lines.getValue().writeTo(output);
      }
    }
    linesByAsker.clear();
    buffered = 0;
  }

  /** It takes a third less time than the default level, for 6% more bytes. */
  private static final class QuickGzip extends GZIPOutputStream {
    QuickGzip(OutputStream file) throws IOException {
      super(file, 8 << 10);
      def.setLevel(4);
    }
  }
}
