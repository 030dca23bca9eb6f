package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.collect.ImmutableList.toImmutableList;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;

/** All that Muster knows of a table. CONTRIBUTING.md says how to add one. */
public final class TableDefinition {
  /** Where a table's rows come from. */
  public enum Kind {
    /** Each batch adds records, which expire. */
    LOG,
    /** Each batch replaces all the rows, as a blocklist does. */
    LIST,
    /** Nothing is stored. Each site has one row, which describes it. */
    ROSTER
  }

  /** The columns that say where traffic came from, and where it went. */
  public record Endpoints(String source, String destination) {}

  private static final Set<Role> IN_EVERY_LOG =
      EnumSet.of(Role.TIME, Role.SOURCE, Role.DESTINATION);

  /** Erasure, for one, would not find a host in a log's column of networks. */
  private static final Set<Role> IN_NO_LOG =
      EnumSet.of(Role.NETWORK, Role.ENTRY_TIME, Role.SITE_KIND, Role.SITE_REGION);

  private final Table table;
  private final Kind kind;
  private final String description;
  private final ImmutableList<ColumnDefinition> definitions;
  private final ImmutableList<Column> columns;
  private final Function<@Nullable Object[], Row> rows;
  private final Optional<String> time;
  private final Optional<Endpoints> endpoints;
  private final Map<Role, Integer> placesInARow = new EnumMap<>(Role.class);

  /**
   * @param ingested the columns after {@code site}
   * @param rows makes a row of their values, which it checks
   */
  TableDefinition(
      Table table,
      Kind kind,
      String description,
      List<ColumnDefinition> ingested,
      Function<@Nullable Object[], Row> rows) {
    this.table = table;
    this.kind = kind;
    this.description = description;
    this.rows = rows;
    definitions =
        ImmutableList.copyOf(
            Iterables.concat(List.of(ColumnDefinition.required(Role.SITE)), ingested));
    columns = definitions.stream().map(ColumnDefinition::toColumn).collect(toImmutableList());
    List<String> names = Lists.transform(definitions, ColumnDefinition::name);
    checkArgument(Set.copyOf(names).size() == names.size(), "a name is repeated in %s", names);
    for (int place = 0; place < ingested.size(); place++) {
      placesInARow.putIfAbsent(ingested.get(place).role(), place);
    }
    time = Optional.of("ts").filter(_ -> isLog());
    endpoints = time.map(_ -> new Endpoints("src_ip", "dst_ip"));
    if (isLog()) {
      for (Role role : IN_EVERY_LOG) {
        checkArgument(
            ingested.contains(ColumnDefinition.required(role)),
            "a log needs a column in the role %s that is never NULL",
            role);
      }
      IN_NO_LOG.forEach(role -> checkArgument(!has(role), "no log has the role %s", role));
    }
  }

  /**
   * Defines a log whose rows are {@link GenericRow}s.
   *
   * @param description for {@code SHOW TABLES}
   * @param ingested the columns after {@code site}
   */
  static TableDefinition log(Table table, String description, ColumnDefinition... ingested) {
    return new TableDefinition(
        table,
        Kind.LOG,
        description,
        List.of(ingested),
        values -> new GenericRow(table, Arrays.asList(values)));
  }

  public Table table() {
    return table;
  }

  public Kind kind() {
    return kind;
  }

  public String description() {
    return description;
  }

  /** As a query sees them. The first is always {@code site}. */
  public ImmutableList<Column> columns() {
    return columns;
  }

  ImmutableList<ColumnDefinition> columnDefinitions() {
    return definitions;
  }

  /** Those that a batch supplies, in the order of {@link Row#values}. */
  public ImmutableList<ColumnDefinition> ingested() {
    return definitions.subList(1, definitions.size());
  }

  /** The column by which a log is windowed and retained. Other tables have none. */
  public Optional<String> time() {
    return time;
  }

  /** The addresses by which a log is indexed. Other tables have none. */
  public Optional<Endpoints> endpoints() {
    return endpoints;
  }

  public boolean isLog() {
    return kind == Kind.LOG;
  }

  public boolean isList() {
    return kind == Kind.LIST;
  }

  public boolean isStored() {
    return kind != Kind.ROSTER;
  }

  public boolean has(Role role) {
    return placeInARow(role) >= 0;
  }

  /** The place among {@link Row#values} of the first column in a role, or -1 if there is none. */
  public int placeInARow(Role role) {
    return placesInARow.getOrDefault(role, -1);
  }

  /** The number by which a plan names the time. */
  public Optional<Integer> timePosition() {
    return storedTime().map(place -> place + 1);
  }

  /** The number by which a plan names a column, or -1 if the table has none of that name. */
  public int position(String name) {
    return Iterables.indexOf(columns, column -> column.getName().equals(name));
  }

  /** The place of the time among the columns that a batch supplies, which lack {@code site}. */
  public Optional<Integer> storedTime() {
    return time.map(_ -> placeInARow(Role.TIME));
  }

  Row row(@Nullable Object[] values) {
    return rows.apply(values);
  }
}
