package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.TextInput;

/**
 * Splits a stream that may still be growing into lines. Unlike a {@code BufferedReader}, it holds
 * back a line that is half written, knows its offset in bytes, and keeps little of an endless line.
 * It drops zero bytes before a line, which a power cut or a truncation under the writer leaves.
 */
public final class LineReader {
  /**
   * The longest line. A longer one is cut to one byte more than this, and {@link LineParser} then
   * rejects it.
   */
  public static final int MAX_LINE_BYTES = 1 << 20;

  /** What else ends a line, besides a line feed. */
  private enum Kind {
    LOG('\n'),
    SAVED_TEXT('\r'),
    SYSLOG('\0');

    private final char otherEnd;

    Kind(char otherEnd) {
      this.otherEnd = otherEnd;
    }
  }

  private final InputStream in;
  private final int longestBytes;
  private final Kind kind;
  private final byte[] buffer = new byte[1 << 16];
  private final ByteArrayOutputStream line = new ByteArrayOutputStream();
  private int position;
  private int limit;
  private long consumed;
  private long offset;
  private long zeros;
  private long zerosBeforeLast;
  private boolean afterReturn;

  public LineReader(InputStream in) {
    this(in, MAX_LINE_BYTES, Kind.LOG);
  }

  private LineReader(InputStream in, int longestBytes, Kind kind) {
    this.in = in;
    this.longestBytes = longestBytes;
    this.kind = kind;
  }

  /**
   * Reads what an editor or a spreadsheet may have saved. A bare carriage return ends a line too,
   * and bytes that are not UTF-8 become {@link TextInput#UNREADABLE}.
   */
  public static LineReader ofSavedText(InputStream in) {
    return new LineReader(in, MAX_LINE_BYTES, Kind.SAVED_TEXT);
  }

  /** Reads messages, which may also end in NUL (RFC 6587), and cuts them at a lower limit. */
  public static LineReader ofSyslog(InputStream in, int longestBytes) {
    return new LineReader(in, longestBytes, Kind.SYSLOG);
  }

  /** The next line that has its newline; null if there is none yet. */
  public @Nullable String next() throws IOException {
    while (true) {
      if (afterReturn && position < limit) {
        afterReturn = false;
        if (buffer[position] == '\n') {
          position++;
          consumed++;
        }
      }
      while (line.size() == 0 && position < limit && buffer[position] == 0) {
        zeros++;
        position++;
        consumed++;
      }
      int end = position;
      while (end < limit && buffer[end] != '\n' && buffer[end] != kind.otherEnd) {
        end++;
      }
      line.write(buffer, position, Math.min(end - position, longestBytes + 1 - line.size()));
      consumed += end - position;
      if (end < limit) {
        afterReturn = buffer[end] == '\r';
        position = end + 1;
        consumed++;
        return take();
      }
      position = 0;
      // The buffer is emptied first, in case the read throws.
      limit = 0;
      limit = Math.max(0, in.read(buffer));
      if (limit == 0) {
        return null;
      }
    }
  }

  /** For a stream that has ended: its last line if that has no newline, and otherwise null. */
  public @Nullable String rest() {
    // It may end inside a character, and must still be the beginning of the whole line.
    return line.size() > 0 ? CharMatcher.is('\uFFFD').trimTrailingFrom(take()) : null;
  }

  /** Like {@link #rest}, for a log that may yet go on with that line. */
  public @Nullable String restSoFar() {
    return line.size() > 0
        ? CharMatcher.anyOf("\uFFFD\r").trimTrailingFrom(line.toString(UTF_8))
        : null;
  }

  /** The bytes of all the lines that have been returned. */
  public long offset() {
    return offset;
  }

  /** How many zeros were dropped before the line that was returned last. */
  public long zerosBeforeLast() {
    return zerosBeforeLast;
  }

  private String take() {
    boolean cut = line.size() > longestBytes;
    String text = line.toString(cut ? ISO_8859_1 : UTF_8);
    if (kind == Kind.SAVED_TEXT
        && text.indexOf('\uFFFD') >= 0
        && !Utf8.isWellFormed(line.toByteArray())) {
      text = text.replace('\uFFFD', TextInput.UNREADABLE);
    }
    line.reset();
    offset = consumed;
    zerosBeforeLast = zeros;
    zeros = 0;
    return !cut && text.endsWith("\r") ? text.substring(0, text.length() - 1) : text;
  }
}
