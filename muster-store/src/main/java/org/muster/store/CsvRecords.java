package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PushbackReader;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits RFC 4180 text into records of fields. Quoting that leaves the next record's start in doubt
 * ends in a {@link BadRowException}.
 */
public final class CsvRecords {
  /**
   * Follows the input. The parser lets an unclosed quote swallow every later row without a word; it
   * then swallows this too, and so gives itself away.
   */
  private static final String END_MARK = "\0";

  private static final int MAX_FIELD_CHARACTERS = 1 << 20;

  private final PushbackReader text;
  private final Iterator<CsvRecord> records;
  private long line;

  public CsvRecords(InputStream csv, char separator) {
    // Bytes that are not UTF-8 become NUL, which no column takes: so they are refused by line.
    CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    InputStream end = new ByteArrayInputStream(("\n" + END_MARK).getBytes(UTF_8));
    text = new PushbackReader(new InputStreamReader(new SequenceInputStream(csv, end), decoder));
    records =
        CsvReader.builder()
            .fieldSeparator(separator)
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_FIELD_CHARACTERS)
            .ofCsvRecord(text)
            .iterator();
  }

  /** Returns the next record's fields, or null at the end. A byte order mark is dropped. */
  public @Nullable List<String> next() {
    try {
      if (line == 0) {
        skipByteOrderMark();
      }
      CsvRecord record = records.next();
      List<String> fields = record.getFields();
      line = record.getStartingLineNumber();
      if (fields.getLast().endsWith("\n" + END_MARK)) {
        throw new BadRowException(line, "a quote is never closed");
      }
      boolean mark = fields.size() == 1 && fields.getFirst().equals(END_MARK);
      return mark && !records.hasNext() ? null : fields;
    } catch (CsvParseException e) {
      throw new BadRowException(line + 1, "not CSV: a stray quote, or an endless field");
    }
  }

  /** The parser must not see it, since it takes a quote only at the very start of a field. */
  private void skipByteOrderMark() {
    try {
      int first = text.read();
      if (first >= 0 && first != '\uFEFF') {
        text.unread(first);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the line on which the last record started. */
  public long line() {
    return line;
  }
}
