package org.muster.ingest.progress;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.schema.Row;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.RecordHashes.Unhashed;

/**
 * A file of which state format 3, which kept no hash of each record, stored the first rows. Its
 * bookmark is named after its first record, and has one hash over all those rows. So a file that is
 * read again can be checked against it, and then goes on where that format stopped.
 */
public final class FormerLog {
  /** The name of each such bookmark starts with this. */
  public static final String PREFIX = "log:";

  /** A device with a wrong zone dates its records ahead by less than this. */
  static final Duration FURTHEST_AHEAD = Duration.ofHours(26);

  private final String name;
  private final FormerProgress stored;
  private final Map<Integer, StoredRows> tables = new HashMap<>();
  private long rows;
  private long newestMillis;

  private FormerLog(String name, FormerProgress stored) {
    this.name = name;
    this.stored = stored;
  }

  /** Finds the log whose first row came from this record. */
  public static Optional<FormerLog> find(KnownLog.Finder site, String kind, String record)
      throws IOException {
    String name = prefix(kind) + HexFormat.of().toHexDigits(FileRecord.hash(record));
    String position = site.positions(List.of(name)).get(name);
    return position == null ? Optional.empty() : Optional.of(new FormerLog(name, parse(position)));
  }

  public static FormerProgress parse(String position) throws IOException {
    return FormerProgress.parseFrom(Base64.getDecoder().decode(position));
  }

  /** Returns the time of the newest record of a kind that may be stored without a hash. */
  static long newestMillis(String kind, RecordHashes site) throws SQLException {
    Optional<Unhashed> logs = site.unhashed(prefix(kind));
    if (logs.isEmpty()) {
      return Long.MIN_VALUE;
    }
    // A file that left no bookmark cannot be recognised, and may come again in another zone.
    long unnamed = logs.get().newestUnnamedMillis();
    long newest =
        Math.max(
            unnamed, Math.min(unnamed + FURTHEST_AHEAD.toMillis(), logs.get().upgradedAtMillis()));
    for (String position : logs.get().positions()) {
      try {
        newest = Math.max(newest, parse(position).getNewestMillis());
      } catch (IOException unreadable) {
        newest = Long.MAX_VALUE;
      }
    }
    return Math.min(newest, logs.get().upgradedAtMillis() + FURTHEST_AHEAD.toMillis());
  }

  /** Returns whether rows are retained from a format that left no bookmarks of its imports. */
  static boolean mayBeUnnamed(RecordHashes site, long retainedFromMillis) throws SQLException {
    return site.unhashed(PREFIX)
        .filter(logs -> logs.newestUnnamedMillis() >= Math.max(1, retainedFromMillis))
        .isPresent();
  }

  /** Adds the file's next row, unless the end has been reached. */
  public void add(String record, Row row) {
    if (isAtItsEnd()) {
      return;
    }
    rows++;
    newestMillis = Math.max(newestMillis, FileRecord.timeOf(row));
    int cut = isAtItsEnd() ? Math.min(stored.getCutLength(), record.length()) : 0;
    long hash = FileRecord.hash(cut > 0 ? record.substring(0, cut) : record);
    StoredRows before =
        tables.getOrDefault(row.table().getNumber(), StoredRows.getDefaultInstance());
    long chain = Hashing.farmHashFingerprint64().hashLong(31 * before.getChain() + hash).asLong();
    tables.put(
        row.table().getNumber(),
        StoredRows.newBuilder().setCount(before.getCount() + 1).setChain(chain).build());
  }

  /** That of its bookmark. */
  public String name() {
    return name;
  }

  public boolean isAtItsEnd() {
    return rows >= stored.getRows();
  }

  /** Returns how many of the file's first rows are stored, or 0 if they were not this log's. */
  public long storedRows() {
    return tables.equals(stored.getTablesMap()) ? rows : 0;
  }

  /** Their newest time is all that is known of the stored rows' values. */
  public boolean hasOtherTimes() {
    return newestMillis != stored.getNewestMillis();
  }

  private static String prefix(String kind) {
    return PREFIX + kind + ":";
  }
}
