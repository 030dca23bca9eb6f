package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;

/**
 * All that a scan needs to know of a table.
 *
 * @param columns as a query sees them. The first is always {@code site}
 * @param time the column by which a log is windowed and retained. Other tables have none
 * @param endpoints the addresses by which a log is indexed, if it has such
 */
public record TableDefinition(
    Table table,
    Kind kind,
    ImmutableList<Column> columns,
    Optional<String> time,
    Optional<Endpoints> endpoints) {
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

  public TableDefinition {
    checkArgument(columns.getFirst().getName().equals("site"), "the first column must be site");
    checkArgument(time.isPresent() == (kind == Kind.LOG), "a log, and no other table, has a time");
    checkArgument(endpoints.isEmpty() || kind == Kind.LOG, "only a log has endpoints");
    time.ifPresent(name -> requireColumn(columns, name, Type.Kind.TIMESTAMP));
    endpoints.ifPresent(
        both -> {
          requireColumn(columns, both.source, Type.Kind.INET);
          requireColumn(columns, both.destination, Type.Kind.INET);
        });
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

  /** The number by which a plan names the time. */
  public Optional<Integer> timePosition() {
    return time.map(this::position);
  }

  /** The number by which a plan names a column, or -1 if the table has none of that name. */
  public int position(String name) {
    return Iterables.indexOf(columns, column -> column.getName().equals(name));
  }

  /** The place of the time among the columns that a batch supplies, which lack {@code site}. */
  public Optional<Integer> storedTime() {
    return timePosition().map(position -> position - 1);
  }

  private static void requireColumn(List<Column> columns, String name, Type.Kind kind) {
    Type required = Type.newBuilder().setKind(kind).build();
    checkArgument(
        columns.stream()
            .anyMatch(column -> column.getName().equals(name) && column.getType().equals(required)),
        "%s must be a column of type %s that is never NULL",
        name,
        kind);
  }
}
