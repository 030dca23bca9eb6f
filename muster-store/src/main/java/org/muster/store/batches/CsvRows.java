package org.muster.store.batches;

import com.google.common.collect.AbstractIterator;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Timestamps;
import org.muster.store.errors.BadRowException;

/**
 * The rows of a batch of CSV, parsed as they are asked for. A bad header or row ends in a {@link
 * BadRowException}.
 */
final class CsvRows extends AbstractIterator<Row> {
  private final Table table;
  private final CsvRecords records;
  private @Nullable RowText text;
  private boolean hasRows;

  private CsvRows(Table table, CsvRecords records) {
    this.table = table;
    this.records = records;
  }

  /** Throws at the first bad row. */
  static CsvRows strict(Table table, InputStream csv) throws IOException {
    InputStream in = new BufferedInputStream(csv);
    return new CsvRows(table, new CsvRecords(in, CsvRecords.Dialect.of(in)));
  }

  @Override
  protected @Nullable Row computeNext() {
    for (List<String> fields = records.next(); fields != null; fields = records.next()) {
      try {
        if (text != null) {
          hasRows = true;
          return text.parse(fields, Timestamps::parse);
        }
        text = new RowText(table, fields);
      } catch (IllegalArgumentException e) {
        throw new BadRowException(records.line(), e.getMessage());
      }
    }
    if (text == null && table != Table.BLOCKLIST) {
      throw new BadRowException(1, "the header is missing");
    }
    // An export that has lost its values must not empty the site's list.
    if (table == Table.BLOCKLIST && !hasRows && records.lineOfEmptyCells().isPresent()) {
      throw new BadRowException(
          records.lineOfEmptyCells().orElseThrow(),
          "the network is empty; to empty the blocklist, send only the header");
    }
    return endOfData();
  }
}
