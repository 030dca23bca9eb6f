package org.muster.store;

import com.google.common.collect.ImmutableList;

/** Lists the side tables. In their interface, this would be initialised in a cycle with them. */
final class SideTables {
  static final ImmutableList<SideTable> ALL =
      ImmutableList.of(
          new Gaps(),
          new WithdrawalIds(),
          new Bars(),
          new ReleasedRecords(),
          new ErasedFormerFlows(),
          new TotalsTable.Upkeep(),
          RecordHashes.TABLE,
          ShippedHashes.TABLE,
          new TimeSettingsTable(),
          SharedBatches.TABLE,
          ImportedReports.TABLE,
          CutLines.TABLE,
          new FormerListDoubts());

  /**
   * Only these may have records' text or addresses. A {@link Purge} copies them while batches wait,
   * so they must be small.
   */
  static final ImmutableList<String> WITH_RECORDS =
      ImmutableList.of("cut_lines", "former_list_doubts");

  private SideTables() {}
}
