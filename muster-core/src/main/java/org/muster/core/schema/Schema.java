package org.muster.core.schema;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import java.util.Optional;
import java.util.function.Predicate;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;

/** The tables as a query sees them. Plans name a column by its position in these lists. */
public final class Schema {
  public static final ImmutableList<Table> TABLES =
      ImmutableList.of(Table.FLOWS, Table.FIREWALL, Table.BLOCKLIST, Table.SITES);

  private static final TableDefinition FLOWS =
      trafficLog(
          Table.FLOWS,
          required("site", Kind.TEXT),
          required("ts", Kind.TIMESTAMP),
          nullable("duration_ms", Kind.INTEGER),
          required("src_ip", Kind.INET),
          required("dst_ip", Kind.INET),
          nullable("src_port", Kind.INTEGER),
          nullable("dst_port", Kind.INTEGER),
          required("proto", Kind.INTEGER),
          required("packets", Kind.BIGINT),
          required("bytes", Kind.BIGINT),
          nullable("tcp_flags", Kind.INTEGER),
          nullable("direction", Kind.TEXT),
          nullable("reply", Kind.BOOLEAN),
          nullable("sampling", Kind.INTEGER));

  private static final TableDefinition FIREWALL =
      trafficLog(
          Table.FIREWALL,
          required("site", Kind.TEXT),
          required("ts", Kind.TIMESTAMP),
          required("src_ip", Kind.INET),
          required("dst_ip", Kind.INET),
          nullable("src_port", Kind.INTEGER),
          nullable("dst_port", Kind.INTEGER),
          required("proto", Kind.INTEGER),
          required("action", Kind.TEXT),
          nullable("rule", Kind.TEXT),
          nullable("direction", Kind.TEXT));

  private static final TableDefinition BLOCKLIST =
      timeless(
          Table.BLOCKLIST,
          TableDefinition.Kind.LIST,
          required("site", Kind.TEXT),
          required("network", Kind.CIDR),
          nullable("reason", Kind.TEXT),
          nullable("added_at", Kind.TIMESTAMP));

  private static final TableDefinition SITES =
      timeless(
          Table.SITES,
          TableDefinition.Kind.ROSTER,
          required("site", Kind.TEXT),
          required("kind", Kind.TEXT),
          required("region", Kind.TEXT));

  private Schema() {}

  /** Returns a table's columns. The first is always {@code site}. */
  public static ImmutableList<Column> columns(Table table) {
    return definition(table).columns();
  }

  public static TableDefinition definition(Table table) {
    return switch (table) {
      case FLOWS -> FLOWS;
      case FIREWALL -> FIREWALL;
      case BLOCKLIST -> BLOCKLIST;
      case SITES -> SITES;
      case UNRECOGNIZED -> throw new IllegalArgumentException("unknown table");
    };
  }

  /**
   * Returns the columns that a batch supplies. They exclude {@code site}, which a site sets from
   * its own identity.
   */
  public static ImmutableList<Column> ingestedColumns(Table table) {
    ImmutableList<Column> all = columns(table);
    return all.subList(1, all.size());
  }

  public static ImmutableList<Table> tablesThat(Predicate<TableDefinition> test) {
    return TABLES.stream()
        .filter(table -> test.test(definition(table)))
        .collect(ImmutableList.toImmutableList());
  }

  public static String name(Table table) {
    return Ascii.toLowerCase(table.name());
  }

  public static Optional<Table> find(String name) {
    return TABLES.stream().filter(table -> name(table).equals(name)).findFirst();
  }

  private static TableDefinition trafficLog(Table table, Column... columns) {
    return new TableDefinition(
        table,
        TableDefinition.Kind.LOG,
        ImmutableList.copyOf(columns),
        Optional.of("ts"),
        Optional.of(new TableDefinition.Endpoints("src_ip", "dst_ip")));
  }

  private static TableDefinition timeless(
      Table table, TableDefinition.Kind kind, Column... columns) {
    return new TableDefinition(
        table, kind, ImmutableList.copyOf(columns), Optional.empty(), Optional.empty());
  }

  private static Column required(String name, Kind kind) {
    return column(name, Type.newBuilder().setKind(kind));
  }

  private static Column nullable(String name, Kind kind) {
    return column(name, Type.newBuilder().setKind(kind).setNullable(true));
  }

  private static Column column(String name, Type.Builder type) {
    return Column.newBuilder()
        .setName(name)
        .setTypeName(Ascii.toLowerCase(type.getKind().name()))
        .setType(type)
        .build();
  }
}
