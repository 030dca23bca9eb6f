package org.muster.engine.rows.packing;

import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;

/** Packs the rows of one exchange. It neither changes a run nor keeps it. */
public interface ExchangeWriter extends RowSink {
  /** The same as {@link #accept}, for a run that is known to be in the exchange's order. */
  void acceptSorted(Rows run);
}
