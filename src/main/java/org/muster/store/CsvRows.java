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
import org.jspecify.annotations.Nullable;
import org.muster.plan.Table;
import org.muster.schema.Row;
import org.muster.schema.RowText;

/** The rows of one CSV batch, parsed as they are asked for. Stops at the first bad one. */
final class CsvRows extends AbstractIterator<Row> {
  /**
   * Follows the input. The parser lets an unclosed quote swallow every later row without a word; it
   * then swallows this too, and no column takes a NUL.
   */
  private static final String END_MARK = "\0";

  private static final int MAX_FIELD_CHARACTERS = 1 << 20;

  private final Table table;
  private final Iterator<CsvRecord> records;
  private @Nullable RowText text;
  private long line;

  CsvRows(Table table, InputStream csv) {
    this.table = table;
    // Bytes that are not UTF-8 become NUL as well, so that they are refused on their own line.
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

  @Override
  protected @Nullable Row computeNext() {
    try {
      while (records.hasNext()) {
        CsvRecord record = records.next();
        line = record.getStartingLineNumber();
        List<String> fields = record.getFields();
        if (fields.size() == 1 && fields.getFirst().equals(END_MARK) && !records.hasNext()) {
          break;
        }
        if (fields.getLast().endsWith("\n" + END_MARK)) {
          throw new BadRowException(line, "a quote is never closed");
        }
        if (text != null) {
          return text.parse(fields);
        }
        text = new RowText(table, withoutByteOrderMark(fields));
      }
    } catch (IllegalArgumentException e) {
      throw new BadRowException(line, e.getMessage());
    } catch (CsvParseException e) {
      throw new BadRowException(line + 1, "not CSV: a stray quote, or an endless field");
    }
    if (text == null && table != Table.BLOCKLIST) {
      throw new BadRowException(1, "the header is missing");
    }
    return endOfData();
  }

  private static List<String> withoutByteOrderMark(List<String> header) {
    List<String> names = new ArrayList<>(header);
    names.set(0, names.getFirst().replace("\uFEFF", ""));
    return names;
  }
}
