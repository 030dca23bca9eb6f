package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.core.schema.TableDefinition;

/**
 * What scans of the copy in memory need of a {@link TableDefinition}. Columns are counted without
 * {@code site}.
 *
 * @param time present if the table is a log
 * @param source the column of addresses by which each segment is sorted, if there is such
 * @param destination the one by which {@link ResortedSegments} are
 * @param weighted with the two further columns of a {@link RollUp}
 */
record StoredTable(
    Optional<Integer> time,
    Optional<Integer> source,
    Optional<Integer> destination,
    CodedLayout records,
    CodedLayout weighted) {
  private static final Map<Table, StoredTable> ALL =
      new EnumMap<>(Maps.toMap(Schema.TABLES, StoredTable::workOut));

  static StoredTable of(Table table) {
    return requireNonNull(ALL.get(table));
  }

  private static StoredTable workOut(Table table) {
    TableDefinition definition = Schema.definition(table);
    List<Type> columns = Schema.ingestedColumns(table).stream().map(Column::getType).toList();
    Stream<Type> more =
        Stream.of(Type.Kind.BIGINT, Type.Kind.TIMESTAMP)
            .map(kind -> Type.newBuilder().setKind(kind).build());
    return new StoredTable(
        definition.storedTime(),
        definition.endpoints().map(ends -> definition.position(ends.source()) - 1),
        definition.endpoints().map(ends -> definition.position(ends.destination()) - 1),
        new CodedLayout(columns, true),
        new CodedLayout(Stream.concat(columns.stream(), more).toList(), true));
  }
}
