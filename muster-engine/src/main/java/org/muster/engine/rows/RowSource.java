package org.muster.engine.rows;

import java.util.Iterator;
import java.util.List;

/** Rows that a statement reads, any number of times. */
public interface RowSource {
  /** How many there are at most, which decides the build side of a join. */
  long count();

  /** A page may be overwritten once the next is asked for. */
  Iterator<Rows> read();

  /** Gathers pages into runs, which are the sink's to keep. The number of rows is only a hint. */
  static void copy(Iterator<Rows> pages, long expectedRows, List<Field> fields, RowSink sink) {
    long rowBytes = (long) Long.BYTES * fields.size();
    try (RunRoom room = new RunRoom()) {
      for (long left = expectedRows; pages.hasNext(); ) {
        Rows run = Rows.empty(fields);
        long rowsInRun = RowSink.RUN_BYTES / rowBytes;
        int capacity =
            (int) (room.fit(Math.clamp(left, 0, rowsInRun + 8192) * rowBytes) / rowBytes);
        run.vectors().forEach(vector -> vector.reserve(capacity));
        do {
          run.append(pages.next());
        } while (run.size() < rowsInRun
            && run.bytes() < 2 * RowSink.RUN_BYTES
            && room.allows(run.bytes())
            && pages.hasNext());
        left -= run.size();
        sink.accept(run);
      }
    }
  }
}
