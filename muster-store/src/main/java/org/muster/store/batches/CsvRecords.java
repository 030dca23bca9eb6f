package org.muster.store.batches;

import com.google.common.io.ByteStreams;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.io.StringReader;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.commons.io.input.SequenceReader;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.TextInput;
import org.muster.core.schema.Cells;
import org.muster.store.errors.BadRowException;

/**
 * Splits CSV into records of fields. Its first line shows how they are separated. Quoting that
 * leaves the next record's start in doubt ends in a {@link BadRowException}.
 */
public final class CsvRecords {
  /**
   * Follows the input. The parser lets an unclosed quote swallow every later row without a word; it
   * then swallows this too, and so gives itself away.
   */
  private static final String END_MARK = "\0";

  private static final int MAX_FIELD_CHARACTERS = 1 << 20;

  /**
   * How a table is written.
   *
   * @param declared a line that names the separator comes before the header
   * @param padded the header has spaces after its separators, so those are no part of any value
   * @param quoted the header has quotes
   */
  public record Dialect(char separator, boolean declared, boolean padded, boolean quoted) {
    private static final int LONGEST_HEADER_BYTES = 1 << 16;

    /** Looks at the header without consuming it. The stream must support marks. */
    public static Dialect of(InputStream csv) throws IOException {
      csv.mark(LONGEST_HEADER_BYTES);
      BufferedReader start =
          new BufferedReader(TextInput.reader(ByteStreams.limit(csv, LONGEST_HEADER_BYTES)));
      String first = nextLine(start);
      Optional<Character> declared = Cells.declaredSeparator(first);
      String header = declared.isPresent() ? nextLine(start) : first;
      csv.reset();
      char separator =
          declared
              .or(() -> Cells.commonestSeparator(header, "\t,;|"))
              .or(() -> Cells.commonestSeparator(header.strip(), " "))
              .orElse(',');
      return new Dialect(
          separator,
          declared.isPresent(),
          separator != ' ' && header.contains(separator + " "),
          header.contains("\""));
    }

    private static String nextLine(BufferedReader text) {
      return text.lines().filter(line -> !line.isBlank()).findFirst().orElse("");
    }
  }

  private final Dialect dialect;
  private final Iterator<CsvRecord> records;
  private long line;
  private OptionalLong emptyCells = OptionalLong.empty();

  public CsvRecords(InputStream csv, Dialect dialect) throws IOException {
    this(TextInput.reader(csv), dialect);
    if (dialect.declared()) {
      next();
    }
  }

  /** Reads a piece of a table whose separator is known. */
  public CsvRecords(String text, char separator) {
    this(new StringReader(text), new Dialect(separator, false, false, false));
  }

  private CsvRecords(Reader text, Dialect dialect) {
    this.dialect = dialect;
    records =
        CsvReader.builder()
            .fieldSeparator(dialect.separator())
            .trimWhitespacesAroundQuotes(dialect.padded())
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_FIELD_CHARACTERS)
            .ofCsvRecord(new SequenceReader(text, new StringReader("\n" + END_MARK)))
            .iterator();
  }

  /** Returns the next record's fields, or null at the end. A row of empty cells is no record. */
  public @Nullable List<String> next() {
    List<String> fields = nextRow();
    while (fields != null && areEmpty(fields)) {
      if (fields.size() > 1) {
        emptyCells = OptionalLong.of(line);
      }
      fields = nextRow();
    }
    return fields != null && dialect.padded() ? fields.stream().map(Cells::trim).toList() : fields;
  }

  private static boolean areEmpty(List<String> fields) {
    for (int i = 0; i < fields.size(); i++) {
      if (!Cells.trim(fields.get(i)).isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private @Nullable List<String> nextRow() {
    try {
      if (!records.hasNext()) {
        return null;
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

  /** The line of the last row of empty cells that was passed over. A blank line is not one. */
  OptionalLong lineOfEmptyCells() {
    return emptyCells;
  }

  /** Returns the line on which the last record started. */
  public long line() {
    return line;
  }
}
