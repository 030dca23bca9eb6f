package org.muster.ingest.lines;

import static java.util.Comparator.comparingLong;

import java.io.IOException;
import java.io.InputStream;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.TextInput;
import org.muster.core.plan.Table;
import org.muster.core.schema.Cells;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.ingest.RecordSink;
import org.muster.store.batches.CsvRecords;
import org.muster.store.batches.CsvRecords.Dialect;
import org.muster.store.errors.BadRowException;

/**
 * CSV and its relatives, in the common schema or read through a {@link ColumnMapping}. The first
 * line names the fields.
 */
public final class DelimitedText {
  private static final Pattern VALUE = Pattern.compile("\\s*+(?:\\d|\\p{XDigit}{0,4}+:)");

  /** The byte order mark of a joined file hides its first quote from the parser. */
  private static final Pattern AFTER_A_MARK = Pattern.compile("^\uFEFF(\"?)(.*)\\1$");

  /** The records of a text, each as its fields. */
  interface Records {
    /** Returns null at the end. */
    @Nullable List<String> next() throws IOException;

    /** Returns the line on which the last record started. */
    long line();
  }

  private record Csv(CsvRecords records) implements Records {
    @Override
    public @Nullable List<String> next() {
      return records.next();
    }

    @Override
    public long line() {
      return records.line();
    }
  }

  private final LineOptions options;
  private final RecordSink sink;
  private final ImportedTimes times;

  private DelimitedText(LineOptions options, RecordSink sink) {
    this.options = options;
    this.sink = sink;
    times = ImportedTimes.of(options);
  }

  /** Reads a stream of UTF-8, which must support marks, to its end. */
  public static void read(InputStream in, String name, LineOptions options, RecordSink sink)
      throws IOException {
    new DelimitedText(options, sink).read(open(in), name);
  }

  private void read(Records records, String name) throws IOException {
    List<String> header = records.next();
    if (header == null) {
      throw new BadRowException(1, "the header is missing");
    }
    BiConsumer<List<String>, ParsedRecord> rows = rowsUnder(header, records.line());
    for (List<String> values = records.next(); values != null; values = records.next()) {
      Supplier<String> place = () -> name + ":" + records.line();
      if (values.equals(header) || resemblesHeader(values, header)) {
        try {
          rows = rowsUnder(withoutMark(values), records.line());
          header = values;
          continue;
        } catch (BadRowException noHeader) {
          // The rows of a joined file must not be read under names that are in another order.
          if (movesAName(values, header)) {
            throw noHeader;
          }
        }
      }
      List<String> record = values;
      BiConsumer<List<String>, ParsedRecord> reader = rows;
      Supplier<String> text = () -> String.join(",", record);
      sink.begin(text);
      ParsedRecord.parse(text, place, sink, parsed -> reader.accept(record, parsed));
    }
  }

  /** Returns what reads the records that follow a header. */
  private BiConsumer<List<String>, ParsedRecord> rowsUnder(List<String> header, long line) {

    try {
      if (options.columns().isEmpty()) {
        RowText text = new RowText(tableOf(names(header)), header);
        return (values, parsed) -> parsed.row(text.parse(values, time -> millis(time, parsed)));
      }
      ColumnMapping columns = options.columns().under(header);
      return (values, parsed) -> columns.emit(Fields.of(header, values), times, parsed);
    } catch (IllegalArgumentException e) {
      boolean garbled = String.join("", header).indexOf(TextInput.UNREADABLE) >= 0;
      throw new BadRowException(line, garbled ? "the header is not in UTF-8" : e.getMessage());
    }
  }

  private long millis(String time, ParsedRecord parsed) {
    return TimeValues.isoMillis(time, local -> times.placeRow(local, parsed));
  }

  /** A header is of the table that has most of its names; of equals, the first. */
  private static Table tableOf(List<String> names) {
    return Collections.max(
        Schema.tablesThat(TableDefinition::isStored),
        comparingLong(table -> RowText.header(table).stream().filter(names::contains).count()));
  }

  /**
   * Returns whether a record may be the header of a further file, which was joined to the first. It
   * shares half of its names with the last header, or half of that one's, and has no time, address
   * or number.
   */
  private static boolean resemblesHeader(List<String> fields, List<String> header) {
    if (fields.stream().anyMatch(field -> VALUE.matcher(field).lookingAt())) {
      return false;
    }
    List<String> known = names(header);
    long shared =
        names(fields).stream()
            .filter(name -> !name.isEmpty() && known.contains(name))
            .distinct()
            .count();
    return 2 * shared >= Math.min(fields.size(), header.size());
  }

  private static boolean movesAName(List<String> fields, List<String> header) {
    List<String> known = names(header);
    List<String> names = names(fields);
    return names.size() != known.size()
        || names.stream()
            .anyMatch(name -> known.contains(name) && !names.get(known.indexOf(name)).equals(name));
  }

  private static List<String> names(List<String> header) {
    return withoutMark(header).stream().map(Cells::columnName).toList();
  }

  private static List<String> withoutMark(List<String> header) {
    return header.stream().map(name -> AFTER_A_MARK.matcher(name).replaceFirst("$2")).toList();
  }

  /** With tabs or spaces, only a quoted header shows that the writer quotes values. */
  private static Records open(InputStream in) throws IOException {
    Dialect dialect = Dialect.of(in);
    return Character.isWhitespace(dialect.separator()) && !dialect.quoted() && !dialect.declared()
        ? new TabbedRecords(in, dialect.separator())
        : new Csv(new CsvRecords(in, dialect));
  }
}
