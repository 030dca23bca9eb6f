package org.muster.store.segments;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableSetMultimap;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;
import org.muster.store.database.Sql;

/**
 * How the common schema lies in DuckDB. There is no {@code site} column, each row has the number of
 * its {@code batch}, and an address {@code x} is three columns: {@code x_family}, {@code x_high}
 * and {@code x_low}. A network also has {@code x_bits}.
 *
 * <p>The columns that format 2 added come after {@code batch}, in new stores as in upgraded ones.
 * So {@code SELECT *} does not give the order of the schema: use {@link #columns}.
 */
public final class StoredTables {
  public static final ImmutableList<Table> LOGS = Schema.tablesThat(TableDefinition::isLog);
  public static final ImmutableList<Table> STORED = Schema.tablesThat(TableDefinition::isStored);

  private static final ImmutableSetMultimap<Table, String> ADDED_IN_FORMAT_2 =
      ImmutableSetMultimap.of(
          Table.FLOWS,
          "direction",
          Table.FLOWS,
          "reply",
          Table.FLOWS,
          "sampling",
          Table.FIREWALL,
          "direction");

  /** One column in DuckDB. */
  public record StoredField(String name, String type) {
    String definition() {
      return name + " " + type;
    }

    boolean isAddedInFormat2(Table table) {
      return ADDED_IN_FORMAT_2.containsEntry(table, name);
    }
  }

  private StoredTables() {}

  public static String definition(Table table) {
    return fields(table).stream()
        .sorted(Comparator.comparing(field -> field.isAddedInFormat2(table)))
        .map(StoredField::definition)
        .collect(joining(", ", "CREATE TABLE " + Schema.name(table) + " (", ")"));
  }

  /** The statements that bring a table from format 1 to format 2. Its rows get NULLs. */
  public static List<String> upgradeToFormat2(Table table) {
    return fields(table).stream()
        .filter(field -> field.isAddedInFormat2(table))
        .map(field -> "ALTER TABLE " + Schema.name(table) + " ADD COLUMN " + field.definition())
        .toList();
  }

  /** A select list of the stored columns in the order of the schema, and then {@code batch}. */
  public static String columns(Table table) {
    return fields(table).stream().map(StoredField::name).collect(joining(", "));
  }

  /** How many of the schema's ingested columns lie before {@code batch}. */
  public static int columnsBeforeBatch(Table table) {
    return (int)
        Schema.ingestedColumns(table).stream()
            .filter(column -> !ADDED_IN_FORMAT_2.containsEntry(table, column.getName()))
            .count();
  }

  /** The columns by which a log is indexed. */
  public static TableDefinition.Endpoints endpoints(Table table) {
    return Schema.definition(table).endpoints().orElseThrow();
  }

  /** The stored columns of those columns of the schema whose names pass a test. */
  static List<String> fieldNames(Table table, Predicate<String> wanted) {
    return Schema.ingestedColumns(table).stream()
        .filter(column -> wanted.test(column.getName()))
        .flatMap(StoredTables::fields)
        .map(StoredField::name)
        .toList();
  }

  /** SQL that tests the stored columns of an address. */
  public static String equalsAddress(String column, IpAddress address) {
    return "(%1$s_low = %2$s::UBIGINT AND %1$s_high = %3$s::UBIGINT AND %1$s_family = %4$d)"
        .formatted(
            column,
            Long.toUnsignedString(address.low()),
            Long.toUnsignedString(address.high()),
            address.family());
  }

  public static List<BlockedNetwork> blocklist(Connection connection, long batch)
      throws SQLException {
    String sql =
        "SELECT network_family, network_high, network_low, network_bits, reason, epoch_ms(added_at) AS added FROM blocklist WHERE batch = ?";
    return Sql.list(
        connection,
        sql,
        row -> {
          IpAddress address = address(row, "network");
          return new BlockedNetwork(
              new IpNetwork(address, row.getInt(4)),
              row.getString(5),
              Sql.nullableLong(row, "added"));
        },
        batch);
  }

  public static String timestamp(long millis) {
    return "epoch_ms(" + millis + "::BIGINT)";
  }

  /** In the order of {@link #columns}. */
  public static List<StoredField> fields(Table table) {
    return Stream.concat(
            Schema.ingestedColumns(table).stream().flatMap(StoredTables::fields),
            Stream.of(new StoredField("batch", "BIGINT")))
        .toList();
  }

  private static Stream<StoredField> fields(Column column) {
    String name = column.getName();
    Stream<StoredField> address =
        Stream.of(
            new StoredField(name + "_family", "UTINYINT"),
            new StoredField(name + "_high", "UBIGINT"),
            new StoredField(name + "_low", "UBIGINT"));
    return switch (column.getType().getKind()) {
      case INET -> address;
      case CIDR -> Stream.concat(address, Stream.of(new StoredField(name + "_bits", "UTINYINT")));
      default -> Stream.of(new StoredField(name, column.getTypeName()));
    };
  }

  public static IpAddress address(ResultSet row, String column) throws SQLException {
    return new IpAddress(
        row.getInt(column + "_family"),
        Long.parseUnsignedLong(row.getString(column + "_high")),
        Long.parseUnsignedLong(row.getString(column + "_low")));
  }
}
