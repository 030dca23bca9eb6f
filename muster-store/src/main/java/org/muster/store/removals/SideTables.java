package org.muster.store.removals;

import com.google.common.collect.ImmutableList;
import org.muster.store.database.SideTable;
import org.muster.store.erasures.ErasedFormerFlows;
import org.muster.store.ledger.Gaps;
import org.muster.store.quarantine.FormerListDoubts;
import org.muster.store.quarantine.ReleasedRecords;
import org.muster.store.repeats.ImportedReports;
import org.muster.store.repeats.ShippedHashes;
import org.muster.store.repeats.TotalsTable;
import org.muster.store.repeats.WaitingStarts;
import org.muster.store.writing.Bars;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.TimeSettingsTable;
import org.muster.store.writing.WithdrawalIds;

/** Lists the side tables. In their interface, this would be initialised in a cycle with them. */
public final class SideTables {
  public static final ImmutableList<SideTable> ALL =
      ImmutableList.of(
          new Gaps(),
          new WithdrawalIds(),
          new Bars(),
          new ReleasedRecords(),
          new ErasedFormerFlows(),
          new TotalsTable.Upkeep(),
          WaitingStarts.TABLE,
          RecordHashes.TABLE,
          ShippedHashes.TABLE,
          new TimeSettingsTable(),
          SharedBatches.TABLE,
          ImportedReports.TABLE,
          CutLines.TABLE,
          new FormerListDoubts());

  /**
   * Only these may have records' text or addresses. A {@code Purge} copies them while batches wait,
   * so they must be small.
   */
  public static final ImmutableList<String> WITH_RECORDS =
      ImmutableList.of("cut_lines", "former_list_doubts", WaitingStarts.NAME);

  private SideTables() {}
}
