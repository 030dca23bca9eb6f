package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.RecordSink;
import org.muster.store.CsvRecords;
import org.muster.store.CsvRows;

/** CSV and its relatives, read through a {@link ColumnMapping}. The first line names the fields. */
public final class DelimitedText {
  private static final String SEPARATORS = "\t,; ";
  private static final int LONGEST_HEADER_BYTES = 1 << 16;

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

  private DelimitedText() {}

  /** Reads a stream, which must support marks, to its end. */
  public static void read(
      InputStream in, String name, ColumnMapping columns, ZoneId zone, RecordSink sink)
      throws IOException {
    Records records = open(in);
    List<String> header = requireNonNullElse(records.next(), List.of());
    columns.checkHeader(header);
    for (List<String> values = records.next(); values != null; values = records.next()) {
      if (values.equals(header) || CsvRows.isAnotherHeader(values, header)) {
        header = CsvRows.withoutByteOrderMark(values);
        columns.checkHeader(header);
        continue;
      }
      List<String> names = header;
      List<String> record = values;
      sink.begin(() -> String.join(",", record));
      LineParser.reportingProblems(
          () -> columns.emit(Fields.of(names, record), zone, sink),
          () -> name + ":" + records.line(),
          sink);
    }
  }

  /**
   * The separator is the first of the usual ones that the header has. Values may be quoted if it is
   * a comma or a semicolon, or if the header is quoted. Otherwise that is not known.
   */
  private static Records open(InputStream in) throws IOException {
    in.mark(LONGEST_HEADER_BYTES);
    String header =
        new String(in.readNBytes(LONGEST_HEADER_BYTES), UTF_8).lines().findFirst().orElse("");
    in.reset();
    char separator =
        (char) SEPARATORS.chars().filter(each -> header.indexOf(each) >= 0).findFirst().orElse(',');
    return Character.isWhitespace(separator) && !header.contains("\"")
        ? new TabbedRecords(in, separator)
        : new Csv(new CsvRecords(in, separator));
  }
}
