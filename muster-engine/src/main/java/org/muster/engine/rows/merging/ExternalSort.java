package org.muster.engine.rows.merging;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.query.Batch;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.ordering.OrderCheck;
import org.muster.engine.rows.ordering.RowOrder;
import org.muster.engine.rows.packing.BatchWriter;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;

/**
 * Packs an exchange's rows as one sorted batch, whose bytes depend only on which rows there are.
 * Runs that follow one another are packed as they come. Any other begins a new <em>piece</em>, and
 * the pieces wait packed, on the disk if they are large, to be merged at the end.
 */
public final class ExternalSort implements RowSink {
  /** A merge holds one page of each of its pieces. */
  private static final int FAN_IN = 8;

  private final int number;
  private final Exchange exchange;
  private final OutputBudget budget;
  private final int[] sortedBy;
  private final RowOrder order = new RowOrder();
  private final Rows sorted;
  private final List<Batch> pieces = new ArrayList<>();
  private OrderCheck check;
  private Packer piece;

  public ExternalSort(int number, Exchange exchange, OutputBudget budget) {
    this.number = number;
    this.exchange = exchange;
    this.budget = budget;
    sortedBy = RowOrder.fieldsOf(exchange);
    sorted = Rows.empty(Field.of(exchange.getTypesList()));
    check = new OrderCheck(sortedBy, false);
    piece = new Packer(number, exchange, false, budget);
  }

  /** Neither changes the run nor keeps it. */
  @Override
  public void accept(Rows run) {
    // A job may have many exchanges, so none keeps the room in which it has sorted a long run.
    Optional<int[]> picks =
        (run.size() > BatchWriter.PAGE_ROWS ? new RowOrder() : order).sortIfNeeded(run, sortedBy);
    if (picks.isEmpty()) {
      acceptSorted(run);
      return;
    }

    for (int from = 0; from < run.size(); from += BatchWriter.PAGE_ROWS) {
      sorted.clear();
      sorted.append(run, picks.get(), from, Math.min(run.size(), from + BatchWriter.PAGE_ROWS));
      acceptSorted(sorted);
    }
  }

  public Batch finish() {
    pieces.add(piece.finish());
    while (pieces.size() > 1) {
      List<Batch> oldest = pieces.subList(0, Math.min(FAN_IN, pieces.size()));
      Batch merged = merge(oldest);
      oldest.clear();
      pieces.add(merged);
    }
    return pieces.getFirst();
  }

  private void acceptSorted(Rows run) {
    if (run.size() > 0 && !check.holdsWithSorted(run)) {
      pieces.add(piece.finish());
      piece = new Packer(number, exchange, false, budget);
      check = new OrderCheck(sortedBy, false);
      var _ = check.holdsWithSorted(run);
    }
    piece.acceptSorted(run);
  }

  private Batch merge(List<Batch> some) {
    List<Field> fields = sorted.fields();
    KeyRanges ranges = KeyRanges.partingEquals(BatchWriter.PAGE_ROWS, Heap.UNCOUNTED);
    Rows range = ranges.add(new Batches(fields, some).readEach(), fields, sortedBy, false);
    Packer merged = new Packer(number, exchange, false, budget);
    while (ranges.advance()) {
      merged.accept(range);
    }
    return merged.finish();
  }
}
