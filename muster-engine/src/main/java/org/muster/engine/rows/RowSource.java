package org.muster.engine.rows;

import java.util.Iterator;
import java.util.List;

/** Rows that a statement reads, any number of times. */
public interface RowSource {
  /** How many there are at most, which decides the build side of a join. */
  long count();

  /** A page may be overwritten once the next is asked for. */
  Iterator<Rows> read();

  /** Gathers pages into runs, which are the sink's to keep. */
  static void copy(Iterator<Rows> pages, List<Field> fields, RowSink sink) {
    while (pages.hasNext()) {
      Rows run = Rows.empty(fields);
      do {
        run.append(pages.next());
      } while (run.bytes() < RowSink.RUN_BYTES && pages.hasNext());
      sink.accept(run);
    }
  }
}
