package org.muster.engine.run;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.Packer;

/** One exchange's rows in the present slice of a {@link SlicedStage}. */
final class SliceInput {
  private final Reduction reduction;
  private final int number;
  private final Rows gathered;
  private @Nullable Packer overflowed;

  SliceInput(Reduction reduction, int number, Rows gathered) {
    this.reduction = reduction;
    this.number = number;
    this.gathered = gathered;
  }

  int number() {
    return number;
  }

  /** Packs the rows that have been gathered, so that they can be cleared. */
  void overflow() {
    if (overflowed == null) {
      overflowed =
          new Packer(
              number,
              reduction.plan().getExchanges(number),
              false,
              reduction.budget().forScratch());
    }
    // No reader of a slice relies on its order.
    overflowed.acceptSorted(gathered);
  }

  /** All the slice's rows, until the next is gathered. */
  RowSource take() {
    Packer packer = overflowed;
    if (packer == null) {
      return HeldRows.of(gathered);
    }
    overflowed = null;
    packer.acceptSorted(gathered);
    return new Batches(gathered.fields(), List.of(packer.finish()));
  }
}
