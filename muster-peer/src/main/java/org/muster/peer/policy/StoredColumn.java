package org.muster.peer.policy;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;

/**
 * A column of the common schema.
 *
 * @param name as in {@code flows.src_ip}
 */
record StoredColumn(String name, Type.Kind kind) {
  private static final ImmutableListMultimap<Table, StoredColumn> BY_TABLE =
      Schema.TABLES.stream()
          .collect(
              ImmutableListMultimap.flatteningToImmutableListMultimap(
                  table -> table, StoredColumn::named));

  private static final ImmutableList<StoredColumn> ALL = BY_TABLE.values().asList();

  static List<StoredColumn> of(Table table) {
    return BY_TABLE.get(table);
  }

  static StoredColumn parse(String name) {
    return ALL.stream()
        .filter(column -> column.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no column '" + name + "'; name one as in flows.dst_ip"));
  }

  /** In the schema's order. */
  static List<String> names(Set<StoredColumn> columns) {
    List<String> names = new ArrayList<>();
    for (StoredColumn column : ALL) {
      if (columns.contains(column)) {
        names.add(column.name);
      }
    }
    return names;
  }

  private static Stream<StoredColumn> named(Table table) {
    return Schema.columns(table).stream()
        .map(
            column ->
                new StoredColumn(
                    Schema.name(table) + "." + column.getName(), column.getType().getKind()));
  }
}
