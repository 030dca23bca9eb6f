package org.muster.client.lists;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A list that a question can read as a table. Each value is given as its text. */
public record ListTable(List<Column> columns, List<List<@Nullable String>> rows) {
  /** Its type is named as in PostgreSQL. */
  public record Column(String name, String type) {}
}
