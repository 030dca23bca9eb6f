package org.muster.engine.run;

import java.util.Iterator;
import java.util.List;
import org.muster.core.plan.Exchange;
import org.muster.core.query.Batch;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.physical.SortingSink;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.merging.ExternalSort;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.screening.UnpackedSize;

/** Packs what a site sends on one exchange, within the limit on its size. */
final class SiteOutput implements SortingSink {
  private final int number;
  private final Exchange exchange;
  private final OutputBudget budget;
  private final UnpackedSize size = new UnpackedSize();
  private final WholeRun whole;
  private ExternalSort packer;

  SiteOutput(int number, Exchange exchange, OutputBudget budget, Workspace workspace) {
    this.number = number;
    this.exchange = exchange;
    this.budget = budget;
    packer = new ExternalSort(number, exchange, budget);
    whole = new WholeRun(run -> packer.accept(run), workspace);
  }

  @Override
  public List<Integer> order() {
    return RowOrder.columnsOf(exchange);
  }

  @Override
  public void accept(Rows run) {
    size.accept(run);
    whole.accept(run);
  }

  @Override
  public void acceptAscending(Iterator<Rows> runs) {
    UnpackedSize ofAll = new UnpackedSize();
    try {
      runs.forEachRemaining(
          run -> {
            ofAll.accept(run);
            packer.accept(run);
          });
    } catch (Fallback fallback) {
      packer = new ExternalSort(number, exchange, budget);
      throw fallback;
    }
  }

  Batch finish() {
    whole.flush();
    Batch batch = packer.finish();
    // Its buffers would stay until the other exchanges are finished too.
    packer = new ExternalSort(number, exchange, budget);
    return batch;
  }
}
