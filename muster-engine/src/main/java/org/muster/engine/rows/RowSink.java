package org.muster.engine.rows;

/** Takes rows in order, a run at a time. */
public interface RowSink {
  /** A run is sorted as a whole, so a longer one packs better but takes more of the heap. */
  long RUN_BYTES = 16 << 20;

  void accept(Rows run);
}
