package org.muster.store.removals;

import com.google.common.collect.ImmutableList;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.store.database.SideTable;
import org.muster.store.erasures.ErasedFormerFlows;
import org.muster.store.ledger.Gaps;
import org.muster.store.quarantine.FormerListDoubts;
import org.muster.store.quarantine.ReleasedRecords;
import org.muster.store.repeats.CiscoBatches;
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
  /** A store that lacks one of these gets it when it is opened. */
  public static final ImmutableList<SideTable> ALWAYS =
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

  private static final ImmutableList<SideTable> ON_DEMAND =
      ImmutableList.of(WaitingStarts.TABLE, CiscoBatches.TABLE);

  /**
   * Only these may have records' text or addresses. A {@code Purge} copies them while batches wait,
   * so they must be small.
   */
  private static final ImmutableList<String> WITH_RECORDS =
      ImmutableList.of("cut_lines", "former_list_doubts", WaitingStarts.NAME);

  private SideTables() {}

  /** Returns all that a store has. */
  public static List<SideTable> in(Connection connection) throws SQLException {
    List<SideTable> tables = new ArrayList<>(ALWAYS);
    for (SideTable table : ON_DEMAND) {
      if (table.existsIn(connection)) {
        tables.add(table);
      }
    }
    return tables;
  }

  /** Returns the names of those that may have records' text or addresses. */
  public static List<String> withRecordsIn(Connection connection) throws SQLException {
    return in(connection).stream().map(SideTable::name).filter(WITH_RECORDS::contains).toList();
  }
}
