package org.muster.ingest;

import org.muster.core.schema.Row;

/** Takes what a decoder finds. */
public interface RecordSink {
  void row(Row row);

  /** Reports a valid record that gives no row, such as an alert or an exporter's options. */
  void skipped();

  /**
   * Tells of input that could not be read.
   *
   * @param place a file and line, or a sender and byte
   */
  void malformed(String place, MalformedException problem);
}
