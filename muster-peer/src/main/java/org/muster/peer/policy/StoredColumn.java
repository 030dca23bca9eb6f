package org.muster.peer.policy;

import com.google.common.collect.ImmutableList;
import java.util.List;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;

/**
 * A column of the common schema.
 *
 * @param name as in {@code flows.src_ip}
 * @param bit stands for it in a set of columns
 */
record StoredColumn(String name, Type.Kind kind, long bit) {
  private static final ImmutableList<ImmutableList<StoredColumn>> BY_TABLE = number();

  static List<StoredColumn> of(Table table) {
    return BY_TABLE.get(Schema.TABLES.indexOf(table));
  }

  static StoredColumn parse(String name) {
    return BY_TABLE.stream()
        .flatMap(List::stream)
        .filter(column -> column.name.equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "there is no column '" + name + "'; name one as in flows.dst_ip"));
  }

  static List<String> names(long bits) {
    ImmutableList.Builder<String> names = ImmutableList.builder();
    for (List<StoredColumn> table : BY_TABLE) {
      for (StoredColumn column : table) {
        if ((bits & column.bit) != 0) {
          names.add(column.name);
        }
      }
    }
    return names.build();
  }

  private static ImmutableList<ImmutableList<StoredColumn>> number() {
    ImmutableList.Builder<ImmutableList<StoredColumn>> tables = ImmutableList.builder();
    long bit = 1;
    for (Table table : Schema.TABLES) {
      ImmutableList.Builder<StoredColumn> columns = ImmutableList.builder();
      for (Column column : Schema.columns(table)) {
        String name = Schema.name(table) + "." + column.getName();
        columns.add(new StoredColumn(name, column.getType().getKind(), bit));
        bit <<= 1;
      }
      tables.add(columns.build());
    }
    return tables.build();
  }
}
