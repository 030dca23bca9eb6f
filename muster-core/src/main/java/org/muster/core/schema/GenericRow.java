package org.muster.core.schema;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/** A row of a log that has no class of its own. Its table's definition checks it. */
public record GenericRow(Table table, List<@Nullable Object> values) implements LogRow {
  public GenericRow {
    values = new ArrayList<>(values);
    List<ColumnDefinition> columns = Schema.definition(table).ingested();
    checkArgument(values.size() == columns.size(), "%s has %s columns", table, columns.size());
    for (int place = 0; place < columns.size(); place++) {
      columns.get(place).check(values.get(place));
    }
  }

  @Override
  public List<@Nullable Object> values() {
    return new ArrayList<>(values);
  }

  @Override
  public long timeMillis() {
    return (Long) requireNonNull(value(Role.TIME));
  }

  @Override
  public IpAddress source() {
    return (IpAddress) requireNonNull(value(Role.SOURCE));
  }

  @Override
  public IpAddress destination() {
    return (IpAddress) requireNonNull(value(Role.DESTINATION));
  }

  @Override
  public @Nullable Integer sourcePort() {
    return (Integer) value(Role.SOURCE_PORT);
  }

  @Override
  public @Nullable Integer destinationPort() {
    return (Integer) value(Role.DESTINATION_PORT);
  }

  @Override
  public @Nullable Integer durationMillis() {
    return (Integer) value(Role.DURATION);
  }

  private @Nullable Object value(Role role) {
    int place = Schema.definition(table).placeInARow(role);
    return place < 0 ? null : values.get(place);
  }
}
