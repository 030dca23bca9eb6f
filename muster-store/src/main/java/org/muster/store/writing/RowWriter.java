package org.muster.store.writing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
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

/**
 * Lays out one batch's rows as they are stored, and hashes each value as it goes, so that none can
 * be left out.
 */
final class RowWriter {
  /** Stands for NULL in the hash. No integer column, time or length can have this value. */
  private static final long NULL = Long.MIN_VALUE;

  /** Precedes the hashed values of the columns of format 2. No row can start with this value. */
  private static final long MORE_COLUMNS = NULL + 1;

  /** Precedes the remarks, if there are any. */
  private static final long REMARKS = NULL + 2;

  private static final Map<Table, Layout> LAYOUTS = new ConcurrentHashMap<>();

  /** The numbers are places among a row's values, and negative where there is no such column. */
  private record Layout(
      List<Kind> kinds, int firstAdded, int time, int source, int destination, int direction) {
    static Layout of(Table table) {
      TableDefinition definition = Schema.definition(table);
      return new Layout(
          Schema.ingestedColumns(table).stream().map(column -> column.getType().getKind()).toList(),
          StoredTables.columnsBeforeBatch(table),
          definition.placeInARow(Role.TIME),
          definition.placeInARow(Role.SOURCE),
          definition.placeInARow(Role.DESTINATION),
          definition.placeInARow(Role.DIRECTION));
    }
  }

  private final SiteNetworks networks;
  private final Hasher hasher = Hashing.sha256().newHasher();
  private final ByteBuffer unhashed = ByteBuffer.allocate(8192);
  private final long retainedFromMillis;
  private final long farAheadMillis;
  private final Layout layout;

  private HeldBatch held;
  private boolean hashingNulls;
  private long rows;
  private long oldestMillis = Head.NEVER;
  private long newestMillis = Head.NEVER;
  private long newestTimelyMillis = Head.NEVER;
  private long expiredRows;

  RowWriter(HeldBatch held, SiteNetworks networks, long retainedFromMillis, long nowMillis) {
    this.retainedFromMillis = retainedFromMillis;
    this.farAheadMillis = nowMillis + Head.FAR_AHEAD.toMillis();
    this.held = held;
    this.networks = networks;
    layout = LAYOUTS.computeIfAbsent(held.table(), Layout::of);
  }

  void write(Row row) {
    hashingNulls = true;
    List<@Nullable Object> values = row.values();
    workOutDirection(values);
    for (int column = 0; column < layout.firstAdded; column++) {
      value(column, values.get(column));
    }
    boolean anyAdded = false;
    for (int column = layout.firstAdded; column < values.size(); column++) {
      anyAdded |= values.get(column) != null;
    }
    beginAddedColumns(anyAdded);
    for (int column = layout.firstAdded; column < values.size(); column++) {
      value(column, values.get(column));
    }
    held.endRow();
    rows++;
  }

  boolean isPartFull() {
    return held.isFull();
  }

  /** The rows since the last part was taken. */
  HeldBatch takePart() {
    HeldBatch part = held;
    held = part.nextPart();
    part.end();
    return part;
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
    if (layout.direction >= 0
        && layout.source >= 0
        && values.get(layout.direction) == null
        && values.get(layout.source) instanceof IpAddress source
        && values.get(layout.destination) instanceof IpAddress destination) {
      values.set(layout.direction, networks.direction(source, destination));
    }
  }

  private void value(int column, @Nullable Object value) {
    if (value == null) {
      absent();
      return;
    }
    if (column == layout.time) {
      recordTime((Long) value);
      return;
    }
    switch (layout.kinds.get(column)) {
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
      default -> throw new IllegalArgumentException(layout.kinds.get(column) + " cannot be stored");
    }
  }

  /** A row that has only NULLs in the columns of format 2 has the hash that it had in format 1. */
  private void beginAddedColumns(boolean anyValue) {
    hashingNulls = anyValue;
    if (anyValue) {
      hash(MORE_COLUMNS);
    }
  }

  private void bool(boolean value) {
    held.addNumber(value ? 1 : 0);
    hash(value ? 1 : 0);
  }

  private void recordTime(long millis) {
    newestMillis = Math.max(newestMillis, millis);
    if (millis <= farAheadMillis) {
      newestTimelyMillis = Math.max(newestTimelyMillis, millis);
    }
    if (millis < retainedFromMillis) {
      expiredRows++;
    } else if (oldestMillis == Head.NEVER || millis < oldestMillis) {
      oldestMillis = millis;
    }
    held.addRecordTime(millis * 1000);
    hash(millis);
  }

  private void time(long millis) {
    held.addNumber(millis * 1000);
    hash(millis);
  }

  private void address(IpAddress address) {
    tinyint(address.family());
    bigint(address.high());
    bigint(address.low());
  }

  private void tinyint(int value) {
    held.addNumber(value);
    hash(value);
  }

  private void integer(int value) {
    held.addNumber(value);
    hash(value);
  }

  private void bigint(long value) {
    held.addNumber(value);
    hash(value);
  }

  private void text(String value) {
    byte[] bytes = value.getBytes(UTF_8);
    held.addText(value);
    hash(bytes.length);
    if (bytes.length <= unhashed.remaining()) {
      unhashed.put(bytes);
    } else {
      drain();
      hasher.putBytes(bytes);
    }
  }

  private void absent() {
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
