package org.muster.ingest.progress;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.store.ErasedRows;
import org.muster.store.HeldRecord;
import org.muster.store.HoldCause;
import org.muster.store.LogBatch;
import org.muster.store.Origin;
import org.muster.store.Remark;
import org.muster.store.ShippedHashes;
import org.muster.store.StoreException;
import org.muster.store.Transaction;

/**
 * The records of one batch of a log shipper. Batches have no order, so unlike in a {@link
 * Judgement}, no repeat is a sure copy: each is held. See journal/shippers.md.
 */
public final class ShippedRecords {
  private record Shipped(FileRecord record, long hash) {}

  private final long sender;
  private final long arrivalMillis;
  private final boolean areWrapped;
  private final List<FileRecord> records = new ArrayList<>();
  private final Map<Table, Long2ObjectMap<List<Shipped>>> byTableAndStamp =
      new EnumMap<>(Table.class);

  /**
   * @param sender records of different senders are never compared
   * @param arrivalMillis the time that the parser gives a line which has none
   * @param areWrapped the shipper has put each line in an object, which may tell equal lines apart
   */
  public ShippedRecords(String sender, long arrivalMillis, boolean areWrapped) {
    this.sender = FileRecord.hash("shipper " + sender);
    this.arrivalMillis = arrivalMillis;
    this.areWrapped = areWrapped;
  }

  /** Adds a record, with its text as it was shipped. */
  public void add(FileRecord record, String shipped) {
    long stamp = Stamps.of(shipped);
    // A poll gives the same bare line again and again, so only its arrival tells it from the last.
    boolean isKnownByArrival =
        stamp == Stamps.NONE && !areWrapped && record.timeMillis() == arrivalMillis;
    records.add(record);
    byTableAndStamp
        .computeIfAbsent(record.table(), _ -> new Long2ObjectLinkedOpenHashMap<>())
        .computeIfAbsent(isKnownByArrival ? record.writtenSeconds() : stamp, _ -> new ArrayList<>())
        .add(new Shipped(record, FileRecord.hash(shipped)));
  }

  /**
   * Returns whether other events can give the very same batch. They cannot if a clock has moved on
   * within it, or counts fractions of a second.
   */
  public boolean mayRecur() {
    Map<Short, Long> clocks = new HashMap<>();
    for (FileRecord record : records) {
      long time = record.timeMillis();
      if (time != arrivalMillis
          && (time % 1_000 != 0
              || clocks.computeIfAbsent(record.hostDigest(), _ -> time) != time)) {
        return false;
      }
    }
    return !records.isEmpty();
  }

  /** Stores the records, but holds one for each equal record that the sender has sent before. */
  public void admit(Transaction transaction, Origin origin) throws SQLException, StoreException {
    if (records.isEmpty()) {
      return;
    }
    Set<Long> stamps = new HashSet<>();
    byTableAndStamp.values().forEach(byStamp -> stamps.addAll(byStamp.keySet()));
    Long2IntMap earlier = counts(0);
    new ShippedHashes(transaction, sender)
        .forEach(
            stamps,
            Matches.ranges(stamps.stream().mapToLong(Long::longValue), 1),
            hash -> {
              if (earlier.containsKey(hash)) {
                earlier.mergeInt(hash, 1, Integer::sum);
              }
            });
    write(earlier, transaction, origin);
  }

  /** Holds all the records. */
  public void hold(Transaction transaction, Origin origin) throws SQLException, StoreException {
    write(counts(Integer.MAX_VALUE), transaction, origin);
  }

  private Long2IntMap counts(int ofEachHash) {
    Long2IntMap counts = new Long2IntOpenHashMap(records.size());
    for (Long2ObjectMap<List<Shipped>> byStamp : byTableAndStamp.values()) {
      byStamp.values().forEach(group -> group.forEach(each -> counts.put(each.hash(), ofEachHash)));
    }
    return counts;
  }

  private void write(Long2IntMap earlier, Transaction transaction, Origin origin)
      throws SQLException, StoreException {
    for (Table table : byTableAndStamp.keySet()) {
      Long2ObjectMap<List<Shipped>> byStamp = byTableAndStamp.get(table);
      List<Row> rows = new ArrayList<>();
      List<Remark> remarks = new ArrayList<>();
      for (Shipped each : Iterables.concat(byStamp.values())) {
        FileRecord record = each.record();
        boolean isRepeat = earlier.mergeInt(each.hash(), -1, Integer::sum) >= 0;
        if (isRepeat && !record.possibleRows().isEmpty()) {
          remarks.add(
              new HeldRecord(HoldCause.REPEATED_RECORDS, "", record.text(), record.possibleRows()));
        } else {
          rows.addAll(record.rows());
          remarks.addAll(record.remarks());
        }
      }
      new ShippedHashes(transaction, sender).add(transaction.nextSequence(), hashesOf(byStamp));
      transaction.append(
          ErasedRows.leftOutOf(
              LogBatch.of(table, rows).withRemarks(remarks).from(origin), transaction));
    }
  }

  private static List<ShippedHashes.Group> hashesOf(Long2ObjectMap<List<Shipped>> byStamp) {
    List<ShippedHashes.Group> groups = new ArrayList<>();
    byStamp.forEach(
        (stamp, group) -> {
          long newest =
              group.stream().mapToLong(each -> each.record().writtenSeconds()).max().orElseThrow();
          groups.add(new ShippedHashes.Group(stamp, newest, Lists.transform(group, Shipped::hash)));
        });
    return groups;
  }
}
