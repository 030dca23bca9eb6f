package org.muster.store;

import com.google.common.collect.AbstractIterator;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.core.schema.Timestamps;

/**
 * The rows of RFC 4180 text, parsed as they are asked for. A bad header, or quoting that leaves the
 * next row's start in doubt, always ends in a {@link BadRowException}.
 */
public final class CsvRows extends AbstractIterator<Row> {
  private static final Pattern VALUE = Pattern.compile("\\d|\\p{XDigit}{0,4}+:");

  private final @Nullable Table table;
  private final Function<String, Long> times;
  private final Consumer<BadRowException> badRows;
  private final CsvRecords records;
  private @Nullable RowText text;
  private List<String> header = List.of();
  private List<String> lastFields = List.of();

  private CsvRows(
      @Nullable Table table,
      InputStream csv,
      Function<String, Long> times,
      Consumer<BadRowException> badRows) {
    this.table = table;
    this.times = times;
    this.badRows = badRows;
    records = new CsvRecords(csv, ',');
  }

  /** Throws at the first bad row. */
  static CsvRows strict(Table table, InputStream csv) {
    return new CsvRows(
        table,
        csv,
        Timestamps::parse,
        bad -> {
          throw bad;
        });
  }

  /**
   * Tells the table by the header, and goes on after a bad row.
   *
   * @param times reads a time, as milliseconds since 1970
   */
  public static CsvRows tolerant(
      InputStream csv, Function<String, Long> times, Consumer<BadRowException> badRows) {
    return new CsvRows(null, csv, times, badRows);
  }

  /**
   * Returns whether a record is the header of a further file, which was joined to the first. It
   * shares half of its names with the last header, or half of that one's, and has no time, address
   * or number.
   */
  public static boolean isAnotherHeader(List<String> fields, List<String> header) {
    return fields.stream().noneMatch(field -> VALUE.matcher(field).lookingAt())
        && 2
                * withoutByteOrderMark(fields).stream()
                    .filter(field -> !field.isEmpty() && header.contains(field))
                    .distinct()
                    .count()
            >= Math.min(fields.size(), header.size());
  }

  /** Each of the joined files may begin with such a mark. */
  public static List<String> withoutByteOrderMark(List<String> header) {
    return header.stream().map(name -> name.replace("\uFEFF", "")).toList();
  }

  /** The text of the last row that was read. */
  public List<String> fields() {
    return lastFields;
  }

  @Override
  protected @Nullable Row computeNext() {
    for (List<String> fields = records.next(); fields != null; fields = records.next()) {
      if (text == null || (table == null && isAnotherHeader(fields, header))) {
        header = withoutByteOrderMark(fields);
        text = readHeader(header);
        continue;
      }
      try {
        lastFields = fields;
        return text.parse(fields, times);
      } catch (IllegalArgumentException e) {
        badRows.accept(new BadRowException(records.line(), e.getMessage()));
      }
    }
    if (text == null && table != Table.BLOCKLIST) {
      throw new BadRowException(1, "the header is missing");
    }
    return endOfData();
  }

  private RowText readHeader(List<String> header) {
    try {
      return new RowText(table != null ? table : tableOf(header), header);
    } catch (IllegalArgumentException e) {
      throw new BadRowException(records.line(), e.getMessage());
    }
  }

  private static Table tableOf(List<String> header) {
    if (header.contains("network")) {
      return Table.BLOCKLIST;
    }
    return header.contains("action") ? Table.FIREWALL : Table.FLOWS;
  }
}
