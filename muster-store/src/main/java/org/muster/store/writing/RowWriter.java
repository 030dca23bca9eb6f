package org.muster.store.writing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.List;
import org.duckdb.DuckDBAppender;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Type.Kind;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Role;
import org.muster.core.schema.Row;
import org.muster.core.schema.Schema;
import org.muster.core.schema.SiteNetworks;
import org.muster.core.schema.TableDefinition;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Remarks;
import org.muster.store.reading.Head;
import org.muster.store.reading.HeldBatch;
import org.muster.store.reading.RecordTimes;
import org.muster.store.segments.StoredTables;

/** Appends one batch's rows, and hashes each value as it goes, so that none can be left out. */
final class RowWriter {
  /** Stands for NULL in the hash. No integer column, time or length can have this value. */
  private static final long NULL = Long.MIN_VALUE;

  /** Precedes the hashed values of the columns of format 2. No row can start with this value. */
  private static final long MORE_COLUMNS = NULL + 1;

  /** Precedes the remarks, if there are any. */
  private static final long REMARKS = NULL + 2;

  private final DuckDBAppender appender;
  private final long sequence;
  private final HeldBatch held;
  private final SiteNetworks networks;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final ByteBuffer unhashed = ByteBuffer.allocate(8192);
  private final long retainedFromMillis;
  private final long farAheadMillis;
  private final List<Kind> kinds;
  private final int firstAdded;

  // Places among a row's values, which are negative where the table has no such column.
  private final int timeColumn;
  private final int sourceColumn;
  private final int destinationColumn;
  private final int directionColumn;

  private boolean hashingNulls;
  private long rows;
  private long oldestMillis = Head.NEVER;
  private long newestMillis = Head.NEVER;
  private long newestTimelyMillis = Head.NEVER;
  private long expiredRows;

  RowWriter(
      DuckDBAppender appender,
      HeldBatch held,
      SiteNetworks networks,
      long retainedFromMillis,
      long nowMillis) {
    this.retainedFromMillis = retainedFromMillis;
    this.farAheadMillis = nowMillis + Head.FAR_AHEAD.toMillis();
    this.appender = appender;
    this.sequence = held.sequence();
    this.held = held;
    this.networks = networks;
    TableDefinition table = Schema.definition(held.table());
    kinds =
        Schema.ingestedColumns(held.table()).stream()
            .map(column -> column.getType().getKind())
            .toList();
    firstAdded = StoredTables.columnsBeforeBatch(held.table());
    timeColumn = table.placeInARow(Role.TIME);
    sourceColumn = table.placeInARow(Role.SOURCE);
    destinationColumn = table.placeInARow(Role.DESTINATION);
    directionColumn = table.placeInARow(Role.DIRECTION);
  }

  void write(Row row) throws SQLException {
    appender.beginRow();
    hashingNulls = true;
    List<@Nullable Object> values = row.values();
    workOutDirection(values);
    for (int column = 0; column < firstAdded; column++) {
      value(column, values.get(column));
    }
    appender.append(sequence);
    boolean anyAdded = false;
    for (int column = firstAdded; column < values.size(); column++) {
      anyAdded |= values.get(column) != null;
    }
    beginAddedColumns(anyAdded);
    for (int column = firstAdded; column < values.size(); column++) {
      value(column, values.get(column));
    }
    appender.endRow();
    held.endRow();
    rows++;
  }

  long rows() {
    return rows;
  }

  RecordTimes times() {
    return new RecordTimes(oldestMillis, newestMillis, newestTimelyMillis);
  }

  /** How many of the rows retention hides already. */
  long expiredRows() {
    return expiredRows;
  }

  /** Ends the writer's work. */
  HashCode contentHash(List<Remark> remarks) {
    drain();
    if (!remarks.isEmpty()) {
      hasher.putBytes(Longs.toByteArray(REMARKS)).putBytes(Remarks.encode(remarks).toByteArray());
    }
    return hasher.hash();
  }

  /**
   * The direction is stored and hashed like any other value, so a snapshot keeps its content when
   * the site's networks change.
   */
  private void workOutDirection(List<@Nullable Object> values) {
    if (directionColumn >= 0
        && sourceColumn >= 0
        && values.get(directionColumn) == null
        && values.get(sourceColumn) instanceof IpAddress source
        && values.get(destinationColumn) instanceof IpAddress destination) {
      values.set(directionColumn, networks.direction(source, destination));
    }
  }

  private void value(int column, @Nullable Object value) throws SQLException {
    if (value == null) {
      absent();
      return;
    }
    if (column == timeColumn) {
      recordTime((Long) value);
      return;
    }
    switch (kinds.get(column)) {
      case INTEGER -> integer((Integer) value);
      case BIGINT -> bigint((Long) value);
      case TIMESTAMP -> time((Long) value);
      case BOOLEAN -> bool((Boolean) value);
      case TEXT -> text(value.toString());
      case INET -> address((IpAddress) value);
      case CIDR -> {
        IpNetwork network = (IpNetwork) value;
        address(network.address());
        tinyint(network.bits());
      }
      default -> throw new IllegalArgumentException(kinds.get(column) + " cannot be stored");
    }
  }

  /** A row that has only NULLs in the columns of format 2 has the hash that it had in format 1. */
  private void beginAddedColumns(boolean anyValue) {
    hashingNulls = anyValue;
    if (anyValue) {
      hash(MORE_COLUMNS);
    }
  }

  private void bool(boolean value) throws SQLException {
    appender.append(value);
    held.addNumber(value ? 1 : 0);
    hash(value ? 1 : 0);
  }

  private void recordTime(long millis) throws SQLException {
    newestMillis = Math.max(newestMillis, millis);
    if (millis <= farAheadMillis) {
      newestTimelyMillis = Math.max(newestTimelyMillis, millis);
    }
    if (millis < retainedFromMillis) {
      expiredRows++;
    } else if (oldestMillis == Head.NEVER || millis < oldestMillis) {
      oldestMillis = millis;
    }
    time(millis);
  }

  private void time(long millis) throws SQLException {
    appender.appendEpochMicros(millis * 1000);
    held.addNumber(millis * 1000);
    hash(millis);
  }

  private void address(IpAddress address) throws SQLException {
    tinyint(address.family());
    bigint(address.high());
    bigint(address.low());
  }

  private void tinyint(int value) throws SQLException {
    appender.append((byte) value);
    held.addNumber(value);
    hash(value);
  }

  private void integer(int value) throws SQLException {
    appender.append(value);
    held.addNumber(value);
    hash(value);
  }

  private void bigint(long value) throws SQLException {
    appender.append(value);
    held.addNumber(value);
    hash(value);
  }

  private void text(String value) throws SQLException {
    byte[] bytes = value.getBytes(UTF_8);
    appender.append(value);
    held.addText(value);
    hash(bytes.length);
    if (bytes.length <= unhashed.remaining()) {
      unhashed.put(bytes);
    } else {
      drain();
      hasher.putBytes(bytes);
    }
  }

  private void absent() throws SQLException {
    appender.appendNull();
    held.addNull();
    if (hashingNulls) {
      hash(NULL);
    }
  }

  private void hash(long value) {
    if (unhashed.remaining() < Long.BYTES) {
      drain();
    }
    unhashed.putLong(value);
  }

  private void drain() {
    hasher.putBytes(unhashed.flip());
    unhashed.clear();
  }
}
