package org.muster.ingest.progress;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.muster.core.plan.Table;
import org.muster.core.schema.BlockedNetwork;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;

/**
 * A log's {@link Progress} while rows are being added to it.
 *
 * <p>Its landmarks are the last sixteen rows, and before them one row for each doubling of the
 * distance from the end. So they take little room, and the less of a file has been cut off, the
 * more exactly the place can be found.
 */
public final class Trail {
  /** So many rows at the end are all landmarks. */
  public static final int LAST_ROWS = 16;

  /**
   * A retried packet repeats a line of its own second, also across a rotation. Devices that share a
   * file may disagree about the time, but hardly in so many ways.
   */
  public static final int TIMES_AS_PROOF = 4;

  /** So many equal lines of one second, at the very start of a file, are not put down to chance. */
  public static final int LINES_AS_SIGN = 3;

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();
  private static final int OPENING_RECORDS = 6;
  private static final int THIN_OUT_AT = 256;

  private final Set<Long> opening;
  private final Map<Long, Long> landmarks = new HashMap<>();
  private final Map<Long, Long> landmarkKeys = new HashMap<>();
  private final Map<Long, Long> withoutPieces;
  private final Map<Table, StoredRows> tables = new EnumMap<>(Table.class);
  private long rows;
  private long newestMillis;
  private int cutLength;
  private boolean hasGap;

  public Trail(Progress progress) {
    opening = new LinkedHashSet<>(progress.getOpeningList());
    withoutPieces = new HashMap<>(progress.getWithoutPiecesMap());
    rows = progress.getRows();
    newestMillis = progress.getNewestMillis();
    cutLength = progress.getCutLength();
    progress.getTablesMap().forEach((table, stored) -> tables.put(Table.forNumber(table), stored));
    Iterator<Long> hashes = progress.getLandmarksList().iterator();
    landmarkRows().forEach(row -> landmarks.put(row, hashes.next()));
    Iterator<Long> keys = progress.getLandmarkKeysList().iterator();
    landmarkRows().forEach(row -> landmarkKeys.put(row, keys.hasNext() ? keys.next() : 0));
    hasGap = progress.getHasGap();
  }

  /** Returns the hash of a record. Stored progress depends on it, so it must never change. */
  public static long hash(String record) {
    return HASH.hashBytes(record.getBytes(UTF_8)).asLong();
  }

  /** Adds a row, with the hash of the record that gave it. */
  public void add(long hash, Row row) {
    if (opening.size() < OPENING_RECORDS) {
      opening.add(hash);
    }
    cutLength = 0;
    landmarkKeys.put(rows, RowKey.of(row));
    landmarks.put(rows++, hash);
    if (landmarks.size() > THIN_OUT_AT) {
      landmarks.keySet().retainAll(landmarkRows());
      landmarkKeys.keySet().retainAll(landmarks.keySet());
      withoutPieces.keySet().retainAll(landmarks.values());
    }
    newestMillis = Math.max(newestMillis, timeOf(row));
    StoredRows before = of(row.table());
    long chain = HASH.hashLong(31 * before.getChain() + hash).asLong();
    tables.put(
        row.table(),
        StoredRows.newBuilder().setCount(before.getCount() + 1).setChain(chain).build());
  }

  /** Notes that the last row's record began with a piece of another, and then had this line. */
  public void afterPiece(String line) {
    withoutPieces.put(landmarks.get(rows - 1), hash(line));
  }

  /** Notes that the last row came from a line without its newline, which may yet grow. */
  public void cutAt(int length) {
    cutLength = length;
    if (opening.size() > 1) {
      opening.remove(landmarks.get(rows - 1));
    }
  }

  /**
   * Returns the hash by which the log knows a record. Its last may have grown since it was read.
   */
  public long hashAsStored(String record, long hash) {
    if (cutLength > 0 && record.length() > cutLength) {
      long ofPiece = hash(record.substring(0, cutLength));
      return endsWith(ofPiece) ? ofPiece : hash;
    }
    return hash;
  }

  /** Notes that the file has lost some of the rows so far, and goes on after what is left. */
  public void noteGap() {
    hasGap = true;
  }

  /** Returns whether the file may lack a landmark, and still have later rows. */
  public boolean hasGap() {
    return hasGap;
  }

  public long rows() {
    return rows;
  }

  public StoredRows of(Table table) {
    return tables.getOrDefault(table, StoredRows.getDefaultInstance());
  }

  public long newestMillis() {
    return newestMillis;
  }

  public boolean isNewerThanAll(Row row) {
    return timeOf(row) > newestMillis;
  }

  public boolean isOlderThanNewest(Row row) {
    return timeOf(row) < newestMillis;
  }

  public boolean beginsWith(long hash) {
    return Long.valueOf(hash).equals(landmarks.get(0L));
  }

  /** Returns whether the last row came from a record with this hash. */
  public boolean endsWith(long hash) {
    return Long.valueOf(hash).equals(landmarks.get(rows - 1));
  }

  /**
   * A row whose record is remembered.
   *
   * @param rowsUpToIt how many rows the log has up to this one, which is counted
   * @param unknownAfter how many rows follow before the next landmark
   */
  public record Landmark(long rowsUpToIt, long unknownAfter) {}

  /**
   * Returns the landmarks by their hashes. Equal records count as one, with the largest numbers.
   */
  public Map<Long, Landmark> landmarks() {
    Map<Long, Landmark> byHash = new HashMap<>();
    long next = rows;
    for (long row : landmarkRows().descendingSet()) {
      byHash.merge(
          landmarks.get(row),
          new Landmark(row + 1, next - row - 1),
          (later, earlier) ->
              new Landmark(
                  later.rowsUpToIt(), Math.max(later.unknownAfter(), earlier.unknownAfter())));
      next = row;
    }
    return byHash;
  }

  /** Returns the hashes of the landmarks, by the numbers of their rows, which begin at zero. */
  public NavigableMap<Long, Long> landmarksByRow() {
    NavigableMap<Long, Long> byRow = new TreeMap<>();
    landmarkRows().forEach(row -> byRow.put(row, landmarks.get(row)));
    return byRow;
  }

  /** Returns the hashes of the landmarks' records, by the {@link RowKey} of their rows. */
  SetMultimap<Long, Long> recordsByKey() {
    SetMultimap<Long, Long> records = HashMultimap.create();
    landmarks.forEach((row, hash) -> records.put(landmarkKeys.getOrDefault(row, 0L), hash));
    return records;
  }

  public Progress.Builder toProgress() {
    Progress.Builder progress =
        Progress.newBuilder()
            .addAllOpening(opening)
            .setRows(rows)
            .setNewestMillis(newestMillis)
            .setHasGap(hasGap)
            .setCutLength(cutLength);
    landmarkRows().stream().map(landmarks::get).forEach(progress::addLandmarks);
    landmarkRows().stream().map(landmarkKeys::get).forEach(progress::addLandmarkKeys);
    progress.putAllWithoutPieces(
        Maps.filterKeys(withoutPieces, progress.getLandmarksList()::contains));
    tables.forEach((table, stored) -> progress.putTables(table.getNumber(), stored));
    return progress;
  }

  /** A row that is once left out of these is never among them again. */
  private ImmutableSortedSet<Long> landmarkRows() {
    ImmutableSortedSet.Builder<Long> kept = ImmutableSortedSet.naturalOrder();
    for (long row = Math.max(0, rows - LAST_ROWS); row < rows; row++) {
      kept.add(row);
    }
    for (long step = LAST_ROWS; step > 0 && step < rows; step *= 2) {
      kept.add((rows - 1 - step) / step * step);
    }
    return kept.build();
  }

  /** A retried packet has the same time only by a clock that counts whole seconds. */
  public static boolean comesOnlyOnce(Row row) {
    return row instanceof Flow || timeOf(row) % 1_000 != 0;
  }

  public static long timeOf(Row row) {
    return switch (row) {
      case Flow flow -> flow.timeMillis();
      case FirewallEvent event -> event.timeMillis();
      case BlockedNetwork _ -> 0;
    };
  }
}
