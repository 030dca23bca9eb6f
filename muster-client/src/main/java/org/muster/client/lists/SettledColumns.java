package org.muster.client.lists;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.ListTable.Column;

/** Holds a list's next version to the columns of the last, which questions already read. */
final class SettledColumns {
  private static final int SAMPLE = 200;

  private SettledColumns() {}

  /** See {@link IndicatorFile#following}. */
  static ListTable apply(
      ListTable last,
      List<String> lastHeading,
      ListTable next,
      List<String> heading,
      Consumer<String> notes) {
    List<String> known = namesOf(last);
    boolean goByPlace = known.stream().allMatch(name -> name.matches("ip|column\\d++"));
    // Release 0.4.0 took a header with dots for a row.
    boolean keepsNames =
        goByPlace
            && known.size() == heading.size()
            && heading.stream().anyMatch(name -> name.contains("."));
    List<String> names = keepsNames ? known : namesOf(next);
    checkArgument(names.containsAll(known), "it lacks some of the columns %s", known);
    if (goByPlace && known.size() > 1) {
      checkArgument(
          (lastHeading.isEmpty() || heading.size() < lastHeading.size())
              ? !haveMoved(last, next)
              : heading.subList(0, lastHeading.size()).equals(lastHeading),
          "its columns, which go by their places, have moved");
    }
    checkArgument(
        names.equals(known) || 2 * next.rows().size() > last.rows().size(),
        "it has other columns, and at most half of the rows");
    List<List<@Nullable String>> rows = new ArrayList<>();
    next.rows().forEach(row -> rows.add(new ArrayList<>(row)));
    List<Column> columns = new ArrayList<>();
    for (int place = 0; place < names.size(); place++) {
      int before = known.indexOf(names.get(place));
      Column column = (before < 0 ? next.columns().get(place) : last.columns().get(before));
      if (!column.type().equals(next.columns().get(place).type())) {
        clearPlaceholders(rows, place, column, notes);
      }
      columns.add(column);
    }
    return new ListTable(columns, rows.stream().distinct().toList(), next.tlp());
  }

  /** Such as {@code n/a} says that there is no value. A misfit with a digit is a value. */
  private static void clearPlaceholders(
      List<List<@Nullable String>> rows, int place, Column column, Consumer<String> notes) {
    int cleared = 0;
    for (List<@Nullable String> row : rows) {
      String value = row.get(place);
      if (value != null && !ColumnTypes.fits(column.type(), value)) {
        checkArgument(
            CharMatcher.inRange('0', '9').matchesNoneOf(value) && 2 * ++cleared <= rows.size(),
            "its column %s is no longer of the type %s",
            column.name(),
            column.type());
        row.set(place, null);
      }
    }
    if (cleared > 0) {
      notes.accept(
          "Values of the column %s that are no %s are read as NULL: %d."
              .formatted(column.name(), column.type(), cleared));
    }
  }

  /**
   * Without names, only the values can tell. A column has moved if they have left it, and either
   * another column now has them, or the rows have become wider.
   */
  private static boolean haveMoved(ListTable last, ListTable next) {
    int width = next.columns().size();
    for (int place = 0; place < last.columns().size(); place++) {
      int own = place;
      Set<String> values =
          last.rows().stream()
              .map(row -> Objects.toString(row.get(own), ""))
              .collect(Collectors.toSet());
      if (last.columns().get(own).name().equals("ip") || isAmong(values, next, own)) {
        continue;
      }
      boolean isText = last.columns().get(own).type().equals("text");
      if ((isText && width > last.columns().size())
          || IntStream.range(0, width)
              .anyMatch(
                  other ->
                      isAmong(values, next, other)
                          && (other >= last.columns().size() || !isAmong(values, last, other)))) {
        return true;
      }
    }
    return false;
  }

  /** Whether most of that column's values are among these. */
  private static boolean isAmong(Set<String> values, ListTable table, int place) {
    int step = Math.ceilDiv(table.rows().size(), SAMPLE);
    return 2
            * IntStream.iterate(0, row -> row < table.rows().size(), row -> row + step)
                .filter(
                    row -> values.contains(Objects.toString(table.rows().get(row).get(place), "")))
                .count()
            * step
        > table.rows().size();
  }

  private static List<String> namesOf(ListTable table) {
    return table.columns().stream().map(Column::name).toList();
  }
}
