package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type.Kind;

/**
 * Rows as lists of text fields under a header, as in CSV. An empty field is NULL. The header may
 * name the columns in any order, and may leave out nullable ones. A field without a name, such as a
 * data frame's index, is ignored. Spaces around a value count only in free text.
 *
 * <p>Whatever does not fit is an {@link IllegalArgumentException} that names the column.
 */
public final class RowText {
  private final TableDefinition table;
  private final ImmutableList<ColumnDefinition> columns;
  private final int[] fieldOfColumn;
  private final int width;

  public RowText(Table table, List<String> writtenHeader) {
    List<String> header = writtenHeader.stream().map(Cells::columnName).toList();
    this.table = Schema.definition(table);
    checkArgument(this.table.isStored(), "the table %s cannot be ingested", Schema.name(table));
    columns = this.table.ingested();
    width = header.size();
    List<String> known = header(table);
    for (String name : Iterables.filter(header, name -> !name.isEmpty())) {
      checkArgument(
          known.contains(name), "the header has %s, not one of %s", ValueChecks.quote(name), known);
      checkArgument(
          header.indexOf(name) == header.lastIndexOf(name), "the header repeats %s", name);
    }
    fieldOfColumn = known.stream().mapToInt(header::indexOf).toArray();
    for (ColumnDefinition column : columns) {
      checkArgument(
          column.isNullable() || header.contains(column.name()),
          "the header lacks %s",
          column.name());
    }
  }

  /** The header under which {@link #format} writes. */
  public static List<String> header(Table table) {
    return Schema.ingestedColumns(table).stream().map(Column::getName).toList();
  }

  public static List<String> format(Row row) {
    List<ColumnDefinition> columns = Schema.definition(row.table()).ingested();
    List<@Nullable Object> values = row.values();
    List<String> texts = new ArrayList<>(values.size());
    for (int place = 0; place < values.size(); place++) {
      Object value = values.get(place);
      texts.add(
          value instanceof Long millis && columns.get(place).role().kind() == Kind.TIMESTAMP
              ? Timestamps.format(millis)
              : Objects.toString(value, ""));
    }
    return texts;
  }

  /**
   * Reads a row whose times are in a form of the caller's choice.
   *
   * @param times reads a time, as milliseconds since 1970
   */
  public Row parse(List<String> fields, Function<String, Long> times) {
    checkArgument(fields.size() == width, "%s fields, but the header has %s", fields.size(), width);
    @Nullable Object[] values = new Object[fieldOfColumn.length];
    for (int place = 0; place < values.length; place++) {
      ColumnDefinition column = columns.get(place);
      String field = fieldOfColumn[place] < 0 ? "" : fields.get(fieldOfColumn[place]);
      String text = column.role().isFreeText() ? field : Cells.trim(field);
      try {
        checkArgument(column.isNullable() || !text.isEmpty(), "must not be empty");
        values[place] = text.isEmpty() ? null : value(column.role(), text, times);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(column.name() + ": " + e.getMessage(), e);
      }
    }
    return table.row(values);
  }

  private static Object value(Role role, String text, Function<String, Long> times) {
    return switch (role) {
      case TIME, ENTRY_TIME -> times.apply(text);
      case SOURCE, DESTINATION -> IpAddress.parse(text);
      case NETWORK -> IpNetwork.parse(text);
      case DURATION, SOURCE_PORT, DESTINATION_PORT, PROTOCOL, TCP_FLAGS, SAMPLING -> integer(text);
      case PACKETS, BYTES -> Cells.wholeNumber(text);
      case REPLY -> Cells.bool(text);
      case DIRECTION -> Direction.parse(text);
      case CHOICE -> Ascii.toLowerCase(text);
      case FREE_TEXT, COMMENT, SITE, SITE_KIND, SITE_REGION -> text;
    };
  }

  private static Integer integer(String text) {
    long value = Cells.wholeNumber(text);
    if (value != (int) value) {
      throw new IllegalArgumentException(ValueChecks.quote(text) + " is not an integer of 32 bits");
    }
    return (int) value;
  }
}
