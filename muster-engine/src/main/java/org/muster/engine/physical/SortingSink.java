package org.muster.engine.physical;

import java.util.Iterator;
import java.util.List;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;

/** A sink that sorts all its rows, and so must hold them unless they come in ascending runs. */
public interface SortingSink extends RowSink {
  /** The columns that it sorts by. */
  List<Integer> order();

  /**
   * Takes all of its rows, in runs that follow one another in that order and that it does not keep.
   * If reading them fails, it has taken none.
   */
  void acceptAscending(Iterator<Rows> runs);
}
