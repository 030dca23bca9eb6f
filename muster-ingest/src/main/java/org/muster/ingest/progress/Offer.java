package org.muster.ingest.progress;

import java.util.List;
import java.util.Set;
import org.muster.core.schema.Flow;
import org.muster.store.batches.Origin;
import org.muster.store.batches.TimeSettings;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;

/**
 * The next records of one file, which the site may have already.
 *
 * @param kind records of different kinds are never compared, though they may share a file
 * @param device nor are those of different devices; empty if the operator has named none
 * @param log names this reading of the file
 * @param openFlows the reports of open connections among them. There may be only these
 * @param ends the file is finished, and has no further records
 */
public record Offer(
    String kind,
    String device,
    long log,
    Origin origin,
    Reader reader,
    TimeSettings timeSettings,
    List<FileRecord> records,
    List<Flow> openFlows,
    boolean ends) {
  /** The kind of every log that is a table, whichever format reads it. */
  public static final String TABLES = "records";

  /** The kind of the log of a Cisco firewall. */
  static final String CISCO = "asa";

  /** Enough to compare the rows of two records that lie side by side, in a quarter of the room. */
  private static final long SHORT_DIGEST = 0xffff;

  /**
   * What the reader of a file knows about it.
   *
   * @param source names the followed source; 0 for an import
   * @param otherSources those that follow other files
   * @param keptLogs the source's earlier files that were rotated away, and not overwritten
   * @param followsAPause the file was begun when the earlier one's last second was over
   * @param mayHaveOtherTimes the records may be stored under another zone or mapping, since the
   *     file has just been opened, or the last ones were
   * @param isNewSinceUpgrade no release without hashes can have stored these records
   * @param mayBeReworded the file is an export, which another tool would write in other words
   */
  public record Reader(
      long source,
      Set<Long> otherSources,
      Set<Long> keptLogs,
      boolean followsAPause,
      boolean mayHaveOtherTimes,
      boolean isNewSinceUpgrade,
      boolean mayBeReworded) {
    static Reader ofImport(boolean mayHaveOtherTimes, boolean mayBeReworded) {
      return new Reader(0, Set.of(), Set.of(), false, mayHaveOtherTimes, false, mayBeReworded);
    }

    boolean follows() {
      return source != 0;
    }
  }

  /** Returns the records as the store would remember them, if they were new. */
  List<RecordHash> hashes() {
    long scope = scope();
    return records.stream()
        .map(
            record ->
                new RecordHash(
                    log,
                    reader.source(),
                    record.number(),
                    scope ^ FileRecord.hash(record.text()),
                    record.writtenSeconds(),
                    record.hostDigest(),
                    (scope ^ record.contentDigest()) & (reader.mayBeReworded() ? -1 : SHORT_DIGEST),
                    record.cut() ? record.text().length() : 0,
                    Fate.NEW,
                    0))
        .toList();
  }

  /** Returns whether one of the records begins with one that lacked its newline, and is longer. */
  boolean hasGrown(int index, RecordHash cut) {
    String text = records.get(index).text();
    return cut.cutLength() > 0
        && cut.cutLength() < text.length()
        && cut.hash() == (scope() ^ FileRecord.hash(text.substring(0, cut.cutLength())));
  }

  /**
   * Returns whether a record would be as sound if it had been cut inside its last value. A log's
   * parser refuses such a line, but a whole table may well end without a newline.
   */
  boolean mayLackItsEnd(FileRecord record) {
    return kind.equals(TABLES) && record.endsInAnOpenValue();
  }

  Offer asNewSinceUpgrade(boolean mayHaveOtherTimes) {
    Reader informed =
        new Reader(
            reader.source(),
            reader.otherSources(),
            reader.keptLogs(),
            reader.followsAPause(),
            mayHaveOtherTimes,
            true,
            reader.mayBeReworded());
    return new Offer(kind, device, log, origin, informed, timeSettings, records, openFlows, ends);
  }

  Offer with(List<FileRecord> others) {
    return new Offer(kind, device, log, origin, reader, timeSettings, others, openFlows, ends);
  }

  long scope() {
    return scopeOf(device);
  }

  /** Turns a hash into that of the same line without a device, and back, by XOR. */
  long renaming() {
    return scope() ^ scopeOf("");
  }

  private long scopeOf(String name) {
    return FileRecord.hash(kind + " " + name);
  }

  static boolean giveTheSameRows(RecordHash one, RecordHash other) {
    return ((one.content() ^ other.content()) & SHORT_DIGEST) == 0;
  }
}
