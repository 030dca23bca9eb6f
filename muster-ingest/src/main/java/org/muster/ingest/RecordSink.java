package org.muster.ingest;

import org.muster.core.schema.Row;

/** Takes what a decoder finds. */
public interface RecordSink {
  /**
   * Gives the text of the record that the next rows come from, which no option changes. A decoder
   * that has no options need not call it.
   */
  default void begin(String record) {}

  void row(Row row);

  /** Takes a row that a record gives, beside its others, only if an option says so. */
  default void supplement(Row row) {
    row(row);
  }

  /** Reports a valid record that gives no row, such as an alert or an exporter's options. */
  void skipped();

  /**
   * Tells of input that could not be read.
   *
   * @param place a file and line, or a sender and byte
   */
  void malformed(String place, MalformedException problem);
}
