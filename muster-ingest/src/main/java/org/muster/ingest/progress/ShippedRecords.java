package org.muster.ingest.progress;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.Parts;
import org.muster.ingest.RecordSink;
import org.muster.ingest.progress.Admission.Known;
import org.muster.store.SiteStore;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Remark;
import org.muster.store.errors.StoreException;
import org.muster.store.repeats.ShippedHashes;
import org.muster.store.writing.Transaction;

/**
 * The records of one batch of a log shipper. Batches have no order, so unlike in a {@link
 * Judgement}, no repeat is a sure copy: each is held. See journal/shippers.md.
 */
public final class ShippedRecords {
  /** A hash by which a record is known, and the number under which it is indexed. */
  private record Mark(long stamp, long hash) {}

  private record Shipped(FileRecord record, List<Mark> marks, boolean isRestamped) {
    /** Its rows, if its shipped text changes when it is read again. */
    Stream<Row> restampedRows() {
      return isRestamped ? record.possibleRows().stream() : Stream.empty();
    }
  }

  private interface Counting {
    LogBatch applyTo(LogBatch flows) throws SQLException;
  }

  private record Line(int recordsBefore, int rows) {}

  private final long sender;

  /** Stands for all senders that differ only in their tokens. */
  private final long anyToken;

  private final long arrivalMillis;
  private final boolean areWrapped;
  private final List<Shipped> records = new ArrayList<>();
  private final List<Line> lines = new ArrayList<>();
  private boolean hasSerials;

  /** If this is a part of a batch, the records of the parts before it. */
  private List<Shipped> preceding = List.of();

  /**
   * @param sender records without a time are compared only with its own
   * @param anyToken the others are compared with all that have this name
   * @param arrivalMillis the time that the parser gives a line which has none
   * @param areWrapped the shipper has put each line in an object, which may tell equal lines apart
   */
  public ShippedRecords(String sender, String anyToken, long arrivalMillis, boolean areWrapped) {
    this.sender = FileRecord.hash("shipper " + sender);
    this.anyToken = FileRecord.hash("shippers " + anyToken);
    this.arrivalMillis = arrivalMillis;
    this.areWrapped = areWrapped;
  }

  private ShippedRecords(ShippedRecords whole, int start, int end) {
    sender = whole.sender;
    anyToken = whole.anyToken;
    arrivalMillis = whole.arrivalMillis;
    areWrapped = whole.areWrapped;
    preceding = whole.records.subList(0, start);
    records.addAll(whole.records.subList(start, end));
  }

  /**
   * Weighs a line, before any record of it is added. A retry must fall into the same parts, so this
   * includes {@link RecordSink#reportedAlready} rows.
   */
  public void beginLine(int rows) {
    lines.add(new Line(records.size(), rows));
  }

  /** Returns one part at least. Admit them in order, each in a transaction of its own. */
  public List<ShippedRecords> inParts(int mostRows) {
    List<ShippedRecords> parts = new ArrayList<>();
    int end = records.size();
    for (List<Line> part : Parts.of(lines, Line::rows, mostRows).reversed()) {
      int start = part.getFirst().recordsBefore();
      parts.add(new ShippedRecords(this, start, end));
      end = start;
    }
    return parts.isEmpty() ? List.of(this) : parts.reversed();
  }

  /** Returns whether the text has anything like a time of day, or a Unix time. */
  public static boolean hasATime(String text) {
    return Stamps.of(text) != Stamps.NONE;
  }

  /**
   * Adds a record, which is a repeat if either of its texts is.
   *
   * @param lasting the part of the shipped text that stays if the shipper reads the record again
   */
  public void add(FileRecord record, String shipped, String lasting) {
    add(
        record,
        shipped,
        lasting.equals(shipped) ? null : new Mark(Stamps.of(lasting), FileRecord.hash(lasting)));
  }

  private void add(FileRecord record, String shipped, @Nullable Mark lasting) {
    long stamp = Stamps.of(shipped);
    // A poll gives the same bare line again and again, so only its arrival tells it from the last.
    boolean isKnownByArrival =
        stamp == Stamps.NONE && !areWrapped && record.timeMillis() == arrivalMillis;
    Mark whole =
        new Mark(isKnownByArrival ? record.writtenSeconds() : stamp, FileRecord.hash(shipped));
    records.add(
        new Shipped(
            record, lasting == null ? List.of(whole) : List.of(whole, lasting), lasting != null));
  }

  /** Says that the last record is also a repeat if it has the same members, apart from these. */
  public void knowAsJson(String shipped, Collection<String> ignored) {
    JsonDigest.of(shipped, ignored)
        .ifPresent(
            digest -> {
              Shipped last = records.removeLast();
              List<Mark> marks = new ArrayList<>(last.marks());
              marks.add(new Mark(digest.stamp(), digest.hash()));
              records.add(new Shipped(last.record(), marks, last.isRestamped()));
            });
  }

  /** Adds a line whose place in its file is known, and which so repeats no line from elsewhere. */
  public void addAt(long offset, FileRecord record, String shipped, String line) {
    long stamp = hasATime(line) ? Stamps.of(line) : Stamps.ofOffset(offset);
    add(record, shipped, new Mark(stamp, FileRecord.hash(offset + " " + line)));
  }

  public boolean isEmpty() {
    return records.isEmpty();
  }

  /** Changes what the records give, and not how they are known. */
  public void replaceAll(UnaryOperator<FileRecord> change) {
    records.replaceAll(
        each -> new Shipped(change.apply(each.record()), each.marks(), each.isRestamped()));
  }

  /** Says that the shipper has given a record its place in a file, or a stamp of its own. */
  public void noteSerial() {
    hasSerials = true;
  }

  /**
   * Returns whether an equal batch may be of other events, and so is no sure retry. Within one
   * instant, only offsets or the shipper's own stamps rule that out, and only if no two are equal.
   */
  public boolean mayRecur() {
    if (!isOfOneInstant()) {
      return false;
    }
    List<Shipped> events =
        records.stream().filter(each -> !each.record().possibleRows().isEmpty()).toList();
    boolean isFlood = events.stream().map(Shipped::marks).distinct().count() < events.size();
    return isFlood || !hasSerials;
  }

  private boolean isOfOneInstant() {
    Map<Short, Long> clocks = new HashMap<>();
    for (FileRecord record : Lists.transform(records, Shipped::record)) {
      long time = record.timeMillis();
      if (time != arrivalMillis
          && !record.possibleRows().isEmpty()
          && clocks.computeIfAbsent(record.hostDigest(), _ -> time) != time) {
        return false;
      }
    }
    return !records.isEmpty();
  }

  /**
   * Stores the records, but holds one for each equal record that the sender has sent before.
   *
   * @param open the batch's reports of open connections
   */
  public void admit(
      SiteStore store, Transaction transaction, String kind, Origin origin, List<Flow> open)
      throws SQLException, StoreException {
    OpenFlows reports = new OpenFlows(store, transaction, origin);
    CiscoKinds cisco = new CiscoKinds(transaction, kind, origin);
    if (!open.isEmpty()
        && records.stream().noneMatch(each -> each.record().table() == Table.FLOWS)) {
      transaction.append(reports.addTo(LogBatch.withoutRows().from(origin), open, false));
    }
    if (records.isEmpty()) {
      return;
    }
    Set<Long> stamps = marks().map(Mark::stamp).collect(toSet());
    Long2IntMap earlier = counts(0);
    var ranges = Matches.ranges(stamps.stream().mapToLong(Long::longValue), 1);
    for (long owner : new long[] {sender, anyToken}) {
      new ShippedHashes(transaction, owner)
          .forEach(
              stamps,
              ranges,
              hash -> {
                if (earlier.containsKey(hash)) {
                  earlier.mergeInt(hash, 1, Integer::sum);
                }
              });
    }
    // An equal record of a preceding part has added its own hash, and has used up an earlier one.
    for (Shipped each : preceding) {
      each.marks().forEach(mark -> earlier.computeIfPresent(mark.hash(), (_, count) -> count - 2));
    }
    write(earlier, transaction, origin, batch -> reports.addTo(cisco.admit(batch), open, false));
  }

  /** Holds all the records. */
  public void hold(Transaction transaction, Origin origin) throws SQLException, StoreException {
    write(counts(Integer.MAX_VALUE), transaction, origin, batch -> batch);
  }

  private Long2IntMap counts(int ofEachHash) {
    Long2IntMap counts = new Long2IntOpenHashMap(records.size());
    marks().forEach(mark -> counts.put(mark.hash(), ofEachHash));
    return counts;
  }

  private Stream<Mark> marks() {
    return records.stream().flatMap(each -> each.marks().stream());
  }

  private void write(Long2IntMap earlier, Transaction transaction, Origin origin, Counting counting)
      throws SQLException, StoreException {
    Map<Table, List<Shipped>> byTable = new EnumMap<>(Table.class);
    records.forEach(
        each -> byTable.computeIfAbsent(each.record().table(), _ -> new ArrayList<>()).add(each));
    for (Map.Entry<Table, List<Shipped>> ofTable : byTable.entrySet()) {
      List<Row> rows = new ArrayList<>();
      List<Remark> remarks = new ArrayList<>();
      ShippedHashes hashes = new ShippedHashes(transaction, sender);
      Predicate<Row> isFormer =
          hashes.storedBeforeUpgrade(
              ofTable.getKey(),
              ofTable.getValue().stream().flatMap(Shipped::restampedRows).toList());
      Admission admission =
          Admission.of(
              Lists.transform(ofTable.getValue(), Shipped::record),
              record -> !hasATime(record.text()),
              false,
              transaction);
      for (Shipped each : ofTable.getValue()) {
        FileRecord record = each.record();
        boolean isRepeat = each.restampedRows().anyMatch(isFormer);
        for (Mark mark : each.marks()) {
          isRepeat |= earlier.mergeInt(mark.hash(), -1, Integer::sum) >= 0;
        }
        FileRecord admitted =
            switch (admission.on(record.possibleRows(), isRepeat ? Known.POSSIBLY : Known.NO)) {
              case SKIP_ERASED, SKIP_KNOWN -> null;
              case HOLD_POSSIBLY_ERASED -> record.heldAs(HoldCause.POSSIBLY_ERASED, "");
              case HOLD_POSSIBLY_KNOWN -> record.heldAs(HoldCause.REPEATED_RECORDS, "");
              case STORE -> record;
            };
        if (admitted != null) {
          rows.addAll(admitted.rows());
          remarks.addAll(admitted.remarks());
        }
      }
      Map<Boolean, List<ShippedHashes.Group>> byHavingATime =
          hashesOf(ofTable.getValue()).stream()
              .collect(groupingBy(group -> group.stamp() > Stamps.NONE));
      for (Map.Entry<Boolean, List<ShippedHashes.Group>> groups : byHavingATime.entrySet()) {
        new ShippedHashes(transaction, groups.getKey() ? anyToken : sender)
            .add(transaction.nextSequence(), groups.getValue());
      }
      LogBatch batch = LogBatch.of(ofTable.getKey(), rows).withRemarks(remarks).from(origin);
      transaction.append(batch.table() == Table.FLOWS ? counting.applyTo(batch) : batch);
    }
  }

  private static List<ShippedHashes.Group> hashesOf(List<Shipped> records) {
    Map<Long, List<Long>> hashes = new LinkedHashMap<>();
    Long2LongMap newest = new Long2LongOpenHashMap();
    for (Shipped each : records) {
      for (Mark mark : each.marks()) {
        hashes.computeIfAbsent(mark.stamp(), _ -> new ArrayList<>()).add(mark.hash());
        newest.mergeLong(mark.stamp(), each.record().writtenSeconds(), Math::max);
      }
    }
    List<ShippedHashes.Group> groups = new ArrayList<>();
    hashes.forEach(
        (stamp, group) ->
            groups.add(new ShippedHashes.Group(stamp, newest.get(stamp.longValue()), group)));
    return groups;
  }
}
