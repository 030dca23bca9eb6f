package org.muster.protocol.answers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.base.CharMatcher;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Consumer;

/**
 * Rearranges an answer's text so that a large manifest deflates to half the size, and back again.
 *
 * <p>Each value of the manifest moves to a {@link ValueColumn} of its field, and leaves that
 * column's number in a <em>skeleton</em>, which is then nearly the same for every site. No field is
 * known by name, and any text comes back byte for byte. So the manifest may change, but this format
 * may not: stored answers depend on it.
 */
final class ManifestColumns {
  /** No JSON holds it. It starts a rearranged text, and comes before each column's number. */
  private static final char MARK = 0;

  private static final String MANIFEST = ",\"manifest\":{";

  /** A shorter manifest would save less than one block of a disk. */
  private static final int LEAST_BYTES = 32 << 10;

  private static final int MOST_BYTES = 4 << 20;
  private static final int MOST_COLUMNS = 256;

  /** In the units of {@link TimeDigits}, about a minute. */
  private static final int NEAR = 60_000;

  private static final CharMatcher HEX = CharMatcher.anyOf("0123456789abcdef").precomputed();
  private static final CharMatcher NO_DIGIT = CharMatcher.inRange('0', '9').negate();

  // The kinds of column, as they are stored.
  private static final char NUMBER = 'n';
  private static final char DIGEST = 'd';
  private static final char TEXT = 's';
  private static final char TIME = 't';
  private static final char FIRST_TIME_OF_OBJECT = 'f';
  private static final char NEAR_FIRST_TIME = 'o';

  private ManifestColumns() {}

  /** Returns the rearranged text, in parts that are best deflated each by itself. */
  static List<ByteString> rearrange(ByteString text) {
    String manifest = manifestOf(text);
    if (manifest.length() < LEAST_BYTES || manifest.indexOf(MARK) >= 0) {
      return List.of(text);
    }
    List<ByteString> parts = new ArrayList<>(List.of(ByteString.copyFrom(new byte[] {MARK})));
    for (ByteString stream : new Splitter(manifest).streams()) {
      parts.add(ByteString.copyFrom(Ints.toByteArray(stream.size())).concat(stream));
    }
    if (parts.stream().mapToLong(ByteString::size).sum() > MOST_BYTES) {
      return List.of(text);
    }
    parts.add(text.substring(0, text.size() - manifest.length()));
    return parts;
  }

  /** Returns the text from which these bytes were rearranged. */
  static InputStream restore(InputStream rearranged) throws IOException {
    PushbackInputStream input = new PushbackInputStream(rearranged);
    int first = input.read();
    if (first != MARK) {
      input.unread(first);
      return input;
    }
    try {
      String manifest = join(new DataInputStream(ByteStreams.limit(input, MOST_BYTES)));
      return new SequenceInputStream(input, ByteString.copyFrom(manifest, ISO_8859_1).newInput());
    } catch (IndexOutOfBoundsException misfit) {
      throw new IOException("The columns do not fit the skeleton", misfit);
    }
  }

  /** The end of the text, with a character for each byte. The rows before it may be huge. */
  private static String manifestOf(ByteString text) {
    for (int length = LEAST_BYTES; length <= MOST_BYTES; length *= 2) {
      String end = text.substring(Math.max(0, text.size() - length)).toString(ISO_8859_1);
      int start = end.lastIndexOf(MANIFEST);
      if (start >= 0) {
        return end.substring(start);
      }
    }
    return "";
  }

  private static String join(DataInputStream input) throws IOException {
    String skeleton = readStream(input).toString(ISO_8859_1);
    String kinds = readStream(input).toString(ISO_8859_1);
    List<ValueColumn.Reader> columns = new ArrayList<>();
    while (columns.size() < Math.min(kinds.length(), MOST_COLUMNS)) {
      List<ByteString> streams = new ArrayList<>();
      while (streams.size() < ValueColumn.STREAMS) {
        streams.add(readStream(input));
      }
      columns.add(new ValueColumn.Reader(streams));
    }
    StringBuilder text = new StringBuilder();
    long firstTime = 0;
    int from = 0;
    for (int mark = skeleton.indexOf(MARK); mark >= 0; mark = skeleton.indexOf(MARK, from)) {
      text.append(skeleton, from, mark);
      int number = skeleton.charAt(mark + 1);
      ValueColumn.Reader column = columns.get(number);
      switch (kinds.charAt(number)) {
        case NUMBER -> text.append(column.number());
        case DIGEST -> HexFormat.of().formatHex(text, column.bytes().toByteArray());
        case TEXT -> text.append(column.text());
        case TIME -> text.append(TimeDigits.unpack(column.number()));
        case FIRST_TIME_OF_OBJECT -> {
          firstTime = column.number();
          text.append(TimeDigits.unpack(firstTime));
        }
        case NEAR_FIRST_TIME -> text.append(TimeDigits.unpack(firstTime + column.number()));
        default -> throw new IOException("A column is of no known kind");
      }
      if (text.length() > MOST_BYTES) {
        throw new IOException("The manifest is too long");
      }
      from = mark + 2;
    }
    return text.append(skeleton, from, skeleton.length()).toString();
  }

  private static ByteString readStream(DataInputStream input) throws IOException {
    return ByteString.copyFrom(input.readNBytes(Math.max(0, input.readInt())));
  }

  /** Takes the values out of one manifest. */
  private static final class Splitter {
    private record Column(String field, char kind, ValueColumn.Writer values) {}

    private final String text;
    private final StringBuilder skeleton = new StringBuilder();
    private final List<Column> columns = new ArrayList<>();
    private String field = "";
    private long firstTime = -1;

    /** The text before this place is in the skeleton or a column. */
    private int taken;

    Splitter(String text) {
      this.text = text;
    }

    List<ByteString> streams() {
      for (int place = 0; place < text.length(); ) {
        place = takeToken(place);
      }
      skeleton.append(text, taken, text.length());
      StringBuilder kinds = new StringBuilder();
      columns.forEach(column -> kinds.append(column.kind()));
      List<ByteString> streams = new ArrayList<>();
      streams.add(ByteString.copyFrom(skeleton.toString(), ISO_8859_1));
      streams.add(ByteString.copyFrom(kinds.toString(), ISO_8859_1));
      columns.forEach(column -> streams.addAll(column.values().streams()));
      return streams;
    }

    /** Returns where the next token starts. An escaped quote only makes for odd columns. */
    private int takeToken(int start) {
      char first = text.charAt(start);
      if (first != '"' && NO_DIGIT.matches(first)) {
        firstTime = first == '{' ? -1 : firstTime;
        return start + 1;
      }
      int end = first == '"' ? text.indexOf('"', start + 1) : NO_DIGIT.indexIn(text, start);
      if (end < 0) {
        return text.length();
      }
      if (first != '"') {
        takeNumber(start, end);
        return end;
      }
      if (text.startsWith(":", end + 1)) {
        field = text.substring(start + 1, end);
      } else {
        takeString(start + 1, end);
      }
      return end + 1;
    }

    private void takeNumber(int start, int end) {
      Long number = Longs.tryParse(text.substring(start, end));
      if (number != null && (text.charAt(start) != '0' || end == start + 1)) {
        move(start, end, NUMBER, column -> column.number(number));
      }
    }

    private void takeString(int start, int end) {
      String value = text.substring(start, end);
      long time = TimeDigits.pack(value);
      if (time < 0 && value.length() % 2 == 0 && HEX.matchesAllOf(value)) {
        move(start, end, DIGEST, column -> column.bytes(HexFormat.of().parseHex(value)));
      } else if (time < 0) {
        move(start, end, TEXT, column -> column.text(value));
      } else if (firstTime < 0) {
        boolean moved = move(start, end, FIRST_TIME_OF_OBJECT, column -> column.number(time));
        firstTime = moved ? time : -1;
      } else if (Math.abs(time - firstTime) < NEAR) {
        move(start, end, NEAR_FIRST_TIME, column -> column.number(time - firstTime));
      } else {
        move(start, end, TIME, column -> column.number(time));
      }
    }

    /** Returns whether there was a column for the value. If not, it stays in the skeleton. */
    @CanIgnoreReturnValue
    private boolean move(int start, int end, char kind, Consumer<ValueColumn.Writer> write) {
      int number = 0;
      while (number < columns.size()
          && !(columns.get(number).kind() == kind && columns.get(number).field().equals(field))) {
        number++;
      }
      if (number == MOST_COLUMNS) {
        return false;
      }
      if (number == columns.size()) {
        columns.add(new Column(field, kind, new ValueColumn.Writer()));
      }
      write.accept(columns.get(number).values());
      skeleton.append(text, taken, start).append(MARK).append((char) number);
      taken = end;
      return true;
    }
  }
}
