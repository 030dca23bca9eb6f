package org.muster.engine.rows;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.muster.core.runtime.Interruption;

/** Keeps what one statement gives, for others to read. */
public final class HeldRows implements RowSink, RowSource {
  private final List<Rows> runs = new ArrayList<>();
  private long count;

  public static HeldRows of(Rows run) {
    HeldRows held = new HeldRows();
    held.accept(run);
    return held;
  }

  @Override
  public void accept(Rows run) {
    Interruption.check();

    if (run.size() > 0) {
      runs.add(run);
      count += run.size();
    }
  }

  @Override
  public long count() {
    return count;
  }

  @Override
  public Iterator<Rows> read() {
    return runs.iterator();
  }
}
