package org.muster.client.lists;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.client.lists.FileRecords.Line;

/**
 * A list that a question can read as a table. Each value is given as its text.
 *
 * @param tlp its restriction, if it has one. The peer holds the question to it
 */
public record ListTable(
    List<Column> columns,
    List<List<@Nullable String>> rows,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Tlp tlp) {
  public ListTable(List<Column> columns, List<List<@Nullable String>> rows) {
    this(columns, rows, null);
  }

  /** The same rows, restricted if that label restricts them. */
  public ListTable marked(@Nullable Tlp label) {
    return new ListTable(columns, rows, label != null && label.restricts() ? label : null);
  }

  /** The same rows, restricted also as a column of labels says. */
  public ListTable markedByItsCells() {
    List<Line> lines =
        Lists.transform(rows, row -> new Line(0, Lists.transform(row, Strings::nullToEmpty)));
    return Markings.strictestIn("", Lists.transform(columns, Column::name), List.of(), lines)
        .filter(label -> tlp == null || label.compareTo(tlp) > 0)
        .map(this::marked)
        .orElse(this);
  }

  /** Its type is named as in PostgreSQL. */
  public record Column(String name, String type) {}
}
