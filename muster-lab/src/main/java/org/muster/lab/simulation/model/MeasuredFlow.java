package org.muster.lab.simulation.model;

import static java.util.Objects.requireNonNull;

import org.muster.core.plan.Exchange.Distribution;
import org.muster.lab.simulation.costs.BySize;
import org.muster.lab.simulation.costs.CostTable;

/** An exchange with the sizes that the real engine gave in one cell. */
record MeasuredFlow(CostTable.Exchange measured) implements Flow {
  private static final double LOG_OF_CELL_SIZE = StrictMath.log(CostTable.CELL_SIZE);
  private static final int BATCH_HEADER_BYTES = 30;

  @Override
  public int stage() {
    return measured.stage();
  }

  @Override
  public Distribution distribution() {
    return measured.distribution();
  }

  /** No other site has the keys that a flood adds. */
  @Override
  public Volume sentBy(ModelSite site) {
    BySize rows = requireNonNull(measured.siteRows());
    return new Volume(
        Math.round(rows.at(site.size())),
        site.isFlooded() ? Math.round(rows.addedByAFlood()) : 0,
        0);
  }

  /** The share that is kept falls as a power of the number of sites, down to the cell's. */
  @Override
  public Volume merged(Volume sum, long contributions) {
    double power = StrictMath.log((double) Math.max(1, contributions)) / LOG_OF_CELL_SIZE;
    return sum.mergedTo(Math.round(sum.common() * StrictMath.pow(measured.kept(), power)));
  }

  /** Rows that are gathered or broadcast are nearly always a total or the first few. */
  @Override
  public Volume survivors(Volume input) {
    long rows =
        distribution() == Distribution.HASH
            ? Math.round(input.rows() * measured.kept())
            : measured.cellRows();
    return new Volume(rows, 0, 0);
  }

  @Override
  public long bytes(Volume rows, boolean dealt) {
    double usual = dealt ? measured.dealtBytesPerRow() : measured.sentBytesPerRow();
    return BATCH_HEADER_BYTES
        + Math.round(rows.common() * usual + rows.rare() * measured.floodedBytesPerRow());
  }
}
