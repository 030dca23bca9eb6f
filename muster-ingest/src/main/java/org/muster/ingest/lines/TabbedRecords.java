package org.muster.ingest.lines;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.muster.store.batches.CsvRecords;
import org.muster.store.errors.BadRowException;

/**
 * Splits text whose writer may or may not quote values, as with tabs. ClickHouse writes a quote in
 * a value as it is, and pandas as CSV does. So a line with as many fields as the header is a
 * record, whatever quotes it has, unless it makes one CSV record with lines that are none.
 */
final class TabbedRecords implements DelimitedText.Records {
  private static final CharMatcher QUOTE = CharMatcher.is('"');

  private final LineReader reader;
  private final char separator;
  private final Deque<String> ahead = new ArrayDeque<>();
  private boolean ended;
  private int width;
  private long linesRead;
  private long line;

  TabbedRecords(InputStream in, char separator) {
    reader = LineReader.ofSavedText(in);
    this.separator = separator;
  }

  @Override
  public @Nullable List<String> next() throws IOException {
    for (String next = peek(); next != null && next.isBlank(); next = peek()) {
      take();
    }
    if (peek() == null) {
      return null;
    }
    String text = take();
    line = linesRead;
    if (text.length() > LineReader.MAX_LINE_BYTES) {
      throw new IOException("line " + line + " is longer than 1 MB");
    }
    if (width == 0) {
      List<String> header = quoted(text);
      width = header.size();
      return header;
    }
    List<String> fields = split(text);
    List<String> continued = QUOTE.countIn(text) % 2 == 1 ? continued(text) : null;
    if (continued != null) {
      return continued;
    }
    return fields.size() == width
        ? fields.stream().map(TabbedRecords::unquoted).toList()
        : Objects.requireNonNullElse(asCsv(text), fields);
  }

  /** Reads on to the end of a quoted value. If that gives no record, the lines are put back. */
  private @Nullable List<String> continued(String first) throws IOException {
    List<String> taken = new ArrayList<>();
    StringBuilder text = new StringBuilder(first);
    int records = split(first).size() == width ? 1 : 0;
    boolean open = true;
    while (open && records < 2 && text.length() < LineReader.MAX_LINE_BYTES && peek() != null) {
      String more = take();
      taken.add(more);
      text.append('\n').append(more);
      records += split(more).size() == width ? 1 : 0;
      open = QUOTE.countIn(more) % 2 == 0;
    }
    List<String> fields = open || records == 2 ? null : asCsv(text.toString());
    if (fields == null) {
      taken.reversed().forEach(ahead::addFirst);
      linesRead -= taken.size();
    }
    return fields;
  }

  /** Returns the fields if the text is one record of the header's width. */
  private @Nullable List<String> asCsv(String text) {
    try {
      List<String> fields = quoted(text);
      return fields.size() == width ? fields : null;
    } catch (BadRowException e) {
      return null;
    }
  }

  @Override
  public long line() {
    return line;
  }

  private List<String> split(String text) {
    return Splitter.on(separator).splitToList(text);
  }

  private List<String> quoted(String text) {
    CsvRecords records = new CsvRecords(text, separator);
    List<String> fields = Objects.requireNonNullElse(records.next(), List.of());
    return records.next() == null ? fields : List.of(text);
  }

  /** Returns a value without its quotes, if it is quoted as CSV would quote it. */
  static String unquoted(String value) {
    if (value.length() < 2 || !value.startsWith("\"") || !value.endsWith("\"")) {
      return value;
    }
    String inside = value.substring(1, value.length() - 1);
    return QUOTE.matchesAnyOf(inside.replace("\"\"", "")) ? value : inside.replace("\"\"", "\"");
  }

  private String take() {
    linesRead++;
    return ahead.removeFirst();
  }

  private @Nullable String peek() throws IOException {
    if (ahead.isEmpty() && !ended) {
      String next = reader.next();
      ended = next == null;
      next = ended ? reader.rest() : next;
      if (next != null) {
        ahead.add(next);
      }
    }
    return ahead.peekFirst();
  }
}
