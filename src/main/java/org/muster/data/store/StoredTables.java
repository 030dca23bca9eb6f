package org.muster.data.store;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;

/**
 * How the common schema lies in DuckDB. There is no {@code site} column, each row ends with the
 * number of its {@code batch}, and an address {@code x} is three columns: {@code x_family}, {@code
 * x_high} and {@code x_low}. A network also has {@code x_bits}.
 */
final class StoredTables {
  static final ImmutableList<Table> LOGS = ImmutableList.of(Table.FLOWS, Table.FIREWALL);
  static final ImmutableList<Table> STORED =
      ImmutableList.of(Table.FLOWS, Table.FIREWALL, Table.BLOCKLIST);

  private StoredTables() {}

  static String definition(Table table) {
    return Schema.ingestedColumns(table).stream()
        .map(StoredTables::definition)
        .collect(joining(", ", "CREATE TABLE " + Schema.name(table) + " (", ", batch BIGINT)"));
  }

  static String timestamp(long millis) {
    return "epoch_ms(" + millis + "::BIGINT)";
  }

  private static String definition(Column column) {
    String name = column.getName();
    String address = name + "_family UTINYINT, " + name + "_high UBIGINT, " + name + "_low UBIGINT";
    return switch (column.getType().getKind()) {
      case INET -> address;
      case CIDR -> address + ", " + name + "_bits UTINYINT";
      default -> name + " " + column.getTypeName();
    };
  }
}
