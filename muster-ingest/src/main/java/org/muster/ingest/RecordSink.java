package org.muster.ingest;

import java.util.function.Supplier;
import org.muster.core.schema.Flow;
import org.muster.core.schema.Row;
import org.muster.ingest.totals.FileSpan;
import org.muster.ingest.totals.RunningTotal;
import org.muster.store.batches.Gap;
import org.muster.store.batches.Remark;

/** Takes what a decoder finds. */
public interface RecordSink {
  /** Gives the text of the record that the next rows come from, which no option changes. */
  default void begin(Supplier<String> record) {}

  /** The socket's address, the token or the log by which the records come, if that is known. */
  default String address() {
    return "";
  }

  /** Gives the host that the next line names; empty if it names none. */
  default void writtenBy(String host) {}

  /** Says that a skipped line looked like a firewall's message, under another program's tag. */
  default void quoted() {}

  /** Gives the bytes that tell the next sFlow datagram from all others. */
  default void datagram(Supplier<String> header) {}

  /** Says that the record began with a piece of another, and gives the line that follows it. */
  default void afterPiece(String line) {}

  /** Says that the next record is a last line without its newline. */
  default void unterminated() {}

  /** Says whether the next records are from an earlier arrival, and have waited for a template. */
  default void late(boolean late) {}

  void row(Row row);

  /** Takes a record to hold, evidence about held ones, or a gap, in order with the rows. */
  void remark(Remark remark);

  /** Takes a gap that lies between records, and is no record's own remark. */
  default void missing(Gap gap) {
    remark(gap);
  }

  /** Says that the input states a loss, just now or since the record before. */
  default void notCaptured() {}

  /**
   * Says that the record lacks so many rows, since an earlier one gave them. A reading that does
   * not remember that one gives them, so no record's number or part may depend on it.
   */
  default void reportedAlready(int rows) {}

  /** Takes a gap that a sender's sequence numbers show. */
  default void lost(SequenceLoss loss) {
    missing(loss.gap());
  }

  /** Takes a row that a record gives, beside its others, only if an option says so. */
  default void supplement(Row row) {
    row(row);
  }

  /**
   * Takes a report of which only the site can tell what it adds. Only NetFlow and IPFIX have any.
   */
  default void runningTotal(RunningTotal total) {
    throw new UnsupportedOperationException("this takes no running totals");
  }

  /**
   * Takes a row without counts for a connection that is open at the row's time. It has no duration
   * if that is its start, and otherwise 0. The connection's end will be an ordinary row.
   */
  default void openFlow(Flow report) {}

  /** Says that a record is held or in doubt for want of a setting. An import may throw. */
  default void lacks(String sender, Setting setting) {}

  /** Tells an import that the exporter with this fingerprint has announced a sampling rate. */
  default void sampled(long exporter) {}

  /** Returns whether an earlier import has been told that. */
  default boolean wasSampled(long exporter) {
    return false;
  }

  /** Tells an import that flows are stored without a rate, since the exporter has had none. */
  default void withoutRate(long exporter) {}

  /** Tells of each message that an exporter has numbered, with how many numbers it takes. */
  default void numbered(long exporter, int number, int count, long sentMillis) {}

  /** Follows the messages of a file that does not name their sender. */
  default void span(FileSpan span) {}

  /** Reports a valid record that gives no row, such as an alert or an exporter's options. */
  void skipped();

  /**
   * Reports such a record from which release 0.2.0 took a row. It keeps its number in its file, by
   * which the site knows the records after it.
   */
  default void skippedInPlace() {
    skipped();
  }

  /**
   * Tells of input that could not be read. A sink that stores rows also makes a gap of it.
   *
   * @param place a file and line, or a sender and byte
   */
  void malformed(String place, MalformedException problem);
}
