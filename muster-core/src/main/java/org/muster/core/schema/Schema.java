package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static org.muster.core.schema.ColumnDefinition.choice;
import static org.muster.core.schema.ColumnDefinition.nullable;
import static org.muster.core.schema.ColumnDefinition.required;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.schema.TableDefinition.Kind;

/**
 * The catalogue: every table, with the role of each column. Plans name a column by its position
 * here. A column's name has one meaning in all tables.
 */
public final class Schema {
  private static final TableDefinition FLOWS =
      new TableDefinition(
          Table.FLOWS,
          Kind.LOG,
          "One row for each flow that a site recorded",
          List.of(
              required(Role.TIME),
              nullable(Role.DURATION),
              required(Role.SOURCE),
              required(Role.DESTINATION),
              nullable(Role.SOURCE_PORT),
              nullable(Role.DESTINATION_PORT),
              required(Role.PROTOCOL),
              required(Role.PACKETS),
              required(Role.BYTES),
              nullable(Role.TCP_FLAGS),
              nullable(Role.DIRECTION),
              nullable(Role.REPLY),
              nullable(Role.SAMPLING)),
          Flow::of);

  private static final TableDefinition FIREWALL =
      new TableDefinition(
          Table.FIREWALL,
          Kind.LOG,
          "One row for each decision of a site's firewall",
          List.of(
              required(Role.TIME),
              required(Role.SOURCE),
              required(Role.DESTINATION),
              nullable(Role.SOURCE_PORT),
              nullable(Role.DESTINATION_PORT),
              required(Role.PROTOCOL),
              choice("action", FirewallEvent.ACTIONS),
              nullable("rule", Role.FREE_TEXT),
              nullable(Role.DIRECTION)),
          FirewallEvent::of);

  private static final TableDefinition BLOCKLIST =
      new TableDefinition(
          Table.BLOCKLIST,
          Kind.LIST,
          "The networks that each site blocks",
          List.of(
              required(Role.NETWORK),
              nullable("reason", Role.COMMENT),
              nullable("added_at", Role.ENTRY_TIME)),
          BlockedNetwork::of);

  private static final TableDefinition SITES =
      new TableDefinition(
          Table.SITES,
          Kind.ROSTER,
          "One row for each site that the answer covers",
          List.of(required(Role.SITE_KIND), required(Role.SITE_REGION)),
          _ -> {
            throw new IllegalArgumentException("the table sites cannot be ingested");
          });

  private static final ImmutableMap<Table, TableDefinition> DEFINITIONS =
      withTrial(FLOWS, FIREWALL, BLOCKLIST, SITES);

  private static final ImmutableMap<String, ColumnDefinition> COLUMNS =
      columnsByName(DEFINITIONS.values());

  public static final ImmutableList<Table> TABLES = DEFINITIONS.keySet().asList();

  private Schema() {}

  /** Returns a table's columns. The first is always {@code site}. */
  public static ImmutableList<Column> columns(Table table) {
    return definition(table).columns();
  }

  /** Returns whether this build defines a table that a plan names. */
  public static boolean has(Table table) {
    return DEFINITIONS.containsKey(table);
  }

  public static TableDefinition definition(Table table) {
    TableDefinition definition = DEFINITIONS.get(table);
    checkArgument(definition != null, "unknown table");
    return definition;
  }

  /** Returns the column of this name, which may be nullable in one table and not in another. */
  public static Optional<ColumnDefinition> findColumn(String name) {
    return Optional.ofNullable(COLUMNS.get(name));
  }

  /** Returns the role of a column of any table. */
  public static Role role(String column) {
    return findColumn(column).orElseThrow().role();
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

  private static ImmutableMap<Table, TableDefinition> withTrial(TableDefinition... builtIn) {
    Stream<TableDefinition> trial =
        ServiceLoader.load(TrialTable.class).stream().map(found -> found.get().definition());
    return Maps.immutableEnumMap(
        Maps.uniqueIndex(
            Stream.concat(Stream.of(builtIn), trial).toList(), TableDefinition::table));
  }

  static ImmutableMap<String, ColumnDefinition> columnsByName(Collection<TableDefinition> tables) {
    Map<String, ColumnDefinition> columns = new HashMap<>();
    for (TableDefinition table : tables) {
      for (ColumnDefinition column : table.columnDefinitions()) {
        ColumnDefinition first = columns.computeIfAbsent(column.name(), _ -> column);
        checkArgument(
            first.role() == column.role() && first.choices().equals(column.choices()),
            "%s means something else in another table",
            column.name());
      }
    }
    return ImmutableMap.copyOf(columns);
  }
}
