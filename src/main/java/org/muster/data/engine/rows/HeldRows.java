package org.muster.data.engine.rows;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** Keeps what one statement gives, for others to read. */
public final class HeldRows implements RowSink, RowSource {
  private final List<Rows> runs = new ArrayList<>();

  @Override
  public void accept(Rows run) {
    if (run.size() > 0) {
      runs.add(run);
    }
  }

  @Override
  public long count() {
    return runs.stream().mapToLong(Rows::size).sum();
  }

  @Override
  public Iterator<Rows> read() {
    return runs.iterator();
  }

  public long bytes() {
    return runs.stream().mapToLong(Rows::bytes).sum();
  }
}
