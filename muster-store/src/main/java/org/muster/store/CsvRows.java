package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.AbstractIterator;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.SequenceInputStream;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;

/**
 * The rows of RFC 4180 text, parsed as they are asked for. A bad header, or quoting that leaves the
 * next row's start in doubt, always ends in a {@link BadRowException}.
 */
public final class CsvRows extends AbstractIterator<Row> {
  /**
   * Follows the input. The parser lets an unclosed quote swallow every later row without a word; it
   * then swallows this too, and so gives itself away.
   */
  private static final String END_MARK = "\0";

  private static final int MAX_FIELD_CHARACTERS = 1 << 20;

  private final @Nullable Table table;
  private final Consumer<BadRowException> badRows;
  private final Iterator<CsvRecord> records;
  private @Nullable RowText text;
  private long line;

  private CsvRows(@Nullable Table table, InputStream csv, Consumer<BadRowException> badRows) {
    this.table = table;
    this.badRows = badRows;
    // Bytes that are not UTF-8 become NUL, which no column takes: so they are refused by line.
    CharsetDecoder decoder =
        UTF_8.newDecoder().onMalformedInput(CodingErrorAction.REPLACE).replaceWith("\0");
    InputStream end = new ByteArrayInputStream(("\n" + END_MARK).getBytes(UTF_8));
    records =
        CsvReader.builder()
            .allowExtraFields(true)
            .allowMissingFields(true)
            .maxBufferSize(MAX_FIELD_CHARACTERS)
            .ofCsvRecord(new InputStreamReader(new SequenceInputStream(csv, end), decoder))
            .iterator();
  }

  /** Throws at the first bad row. */
  static CsvRows strict(Table table, InputStream csv) {
    return new CsvRows(
        table,
        csv,
        bad -> {
          throw bad;
        });
  }

  /** Tells the table by the header, and goes on after a bad row. */
  public static CsvRows tolerant(InputStream csv, Consumer<BadRowException> badRows) {
    return new CsvRows(null, csv, badRows);
  }

  @Override
  protected @Nullable Row computeNext() {
    for (List<String> fields = nextFields(); fields != null; fields = nextFields()) {
      if (text == null) {
        text = readHeader(fields);
        continue;
      }
      try {
        return text.parse(fields);
      } catch (IllegalArgumentException e) {
        badRows.accept(new BadRowException(line, e.getMessage()));
      }
    }
    if (text == null && table != Table.BLOCKLIST) {
      throw new BadRowException(1, "the header is missing");
    }
    return endOfData();
  }

  private @Nullable List<String> nextFields() {
    try {
      CsvRecord record = records.next();
      line = record.getStartingLineNumber();
      List<String> fields = record.getFields();
      if (fields.getLast().endsWith("\n" + END_MARK)) {
        throw new BadRowException(line, "a quote is never closed");
      }
      boolean mark = fields.size() == 1 && fields.getFirst().equals(END_MARK);
      return mark && !records.hasNext() ? null : fields;
    } catch (CsvParseException e) {
      throw new BadRowException(line + 1, "not CSV: a stray quote, or an endless field");
    }
  }

  private RowText readHeader(List<String> fields) {
    List<String> header = new ArrayList<>(fields);
    header.set(0, header.getFirst().replace("\uFEFF", ""));
    try {
      return new RowText(table != null ? table : tableOf(header), header);
    } catch (IllegalArgumentException e) {
      throw new BadRowException(line, e.getMessage());
    }
  }

  private static Table tableOf(List<String> header) {
    if (header.contains("network")) {
      return Table.BLOCKLIST;
    }
    return header.contains("action") ? Table.FIREWALL : Table.FLOWS;
  }
}
