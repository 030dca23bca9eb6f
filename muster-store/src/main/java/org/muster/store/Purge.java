package org.muster.store;

import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.muster.core.plan.Table;
import org.muster.core.schema.Schema;
import org.muster.store.ReopeningDatabase.Open;
import org.muster.store.database.Database;
import org.muster.store.database.DuckDbErrors;
import org.muster.store.database.FreeBlocks;
import org.muster.store.database.SideTable;
import org.muster.store.errors.StoreException;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.reading.Head;
import org.muster.store.reading.Pins;
import org.muster.store.removals.SideTables;
import org.muster.store.segments.Segment;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Tombstone;

/**
 * Deletes the log records that retention or a withdrawal hides, once no open snapshot shows them,
 * and frees their room. The caller must hold the {@link Reorganiser}'s monitor.
 *
 * <p>DuckDB only marks a deleted row, and leaves a freed block as it is. So what an operator has
 * withdrawn is removed by copying each table without it, and then writing over the free blocks. A
 * {@link Tombstone} stays until all that is done, and every step can be repeated after a crash.
 */
final class Purge {
  /** No question may last longer. */
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

  /** Withdrawn rows are deleted, but their bytes could not be removed from the file. */
  static final class BytesRemainException extends StoreException {
    private static final long serialVersionUID = 1;

    BytesRemainException(StoreException cause) {
      super(String.valueOf(cause.getMessage()), cause);
    }
  }

  private final SiteStore store;
  private final Reorganiser reorganiser;
  private final ReopeningDatabase storage;
  private final Pins pins;
  private long recordsDeletedBefore = Head.NEVER;
  private long withdrawalsDeleted;

  /** The same, though the rows' bytes may be left. */
  private long rowsDeletedUpTo;

  private boolean mustOverwrite;
  private boolean roomIsFreed = true;

  Purge(SiteStore store, Reorganiser reorganiser, ReopeningDatabase storage, Pins pins) {
    this.store = store;
    this.reorganiser = reorganiser;
    this.storage = storage;
    this.pins = pins;
  }

  /**
   * Returns false if questions or a backup were in the way of some of the work.
   *
   * @param mayPause whether new readings may be made to wait until the running ones have ended, for
   *     the checkpoints that need a moment without any. They always are if they have left it too
   *     little memory, since that may last for as long as analysts ask
   */
  boolean run(boolean mayPause) throws StoreException {
    try {
      return takeSteps(mayPause);
    } catch (StoreException e) {
      if (!DuckDbErrors.isCausedByLackOfMemory(e)) {
        throw e;
      }
      Database database = storage.current().database();
      if (!database.tryToPauseReadings(LONGEST_PAUSE)) {
        throw e;
      }
      try {
        return takeSteps(false);
      } finally {
        database.resumeReadings();
      }
    }
  }

  private boolean takeSteps(boolean mayPause) throws StoreException {
    deleteExpired();
    long honoured = pins.least(Head::withdrawalSequence);
    List<Tombstone> due = storage.current().tombstones().upTo(honoured);
    List<Tombstone> fresh =
        due.stream().filter(each -> each.sequence() > withdrawalsDeleted).toList();
    if (!fresh.isEmpty()) {
      // Overwriting that was cut short begins again after the copies, which need its room.
      roomIsFreed &= !storage.exclusively(open -> new FreeBlocks(open.database()).release());
      // What is deleted for its room goes first, since copying a table may need that room.
      deleteWithdrawn(fresh.stream().filter(each -> !each.overwrites()).toList(), false);
      freeRoom(false);
      copyOrDelete(fresh.stream().filter(Tombstone::overwrites).toList(), honoured);
      mustOverwrite |= fresh.stream().anyMatch(Tombstone::overwrites);
      withdrawalsDeleted = fresh.getLast().sequence();
    }
    rowsDeletedUpTo = honoured;
    return freeRoom(mayPause) && retire(due, mayPause) && !isHeldUpByASnapshot();
  }

  boolean hasDeletedAllThatIsHiddenBy(Head head) {
    return head.withdrawalSequence() <= rowsDeletedUpTo
        && head.retainedFromMillis() <= recordsDeletedBefore;
  }

  /** Returns at once, and needs no monitor. */
  boolean isHeldUpByASnapshot() {
    Head newest = pins.newest();
    return pins.least(Head::retainedFromMillis) < newest.retainedFromMillis()
        || pins.least(Head::withdrawalSequence) < newest.withdrawalSequence();
  }

  /** Says whether the checkpoint after a deletion was made. */
  void noteCheckpoint(boolean made) {
    roomIsFreed = made;
  }

  private boolean freeRoom(boolean mayPause) throws StoreException {
    roomIsFreed = roomIsFreed || storage.inTurn(open -> open.database().checkpoint());
    Database database = storage.current().database();
    if (!roomIsFreed && mayPause && database.tryToPauseReadings(LONGEST_PAUSE)) {
      try {
        return freeRoom(false);
      } finally {
        database.resumeReadings();
      }
    }
    return roomIsFreed;
  }

  private void deleteExpired() throws StoreException {
    long mark = pins.least(Head::retainedFromMillis);
    if (mark > recordsDeletedBefore) {
      inWritersTurn(
          connection -> {
            for (Table table : StoredTables.LOGS) {
              new Segments(connection).deleteBefore(table, mark);
              Database.execute(
                  connection,
                  "DELETE FROM %s WHERE ts < %s"
                      .formatted(Schema.name(table), StoredTables.timestamp(mark)));
            }
            for (SideTable table : SideTables.in(connection)) {
              table.dropBefore(connection, mark);
            }
          });
      storage.exclusively(
          open -> {
            open.log().trim();
            return true;
          });
      recordsDeletedBefore = mark;
    }
  }

  /**
   * A mistaken import may be what has filled the disk, and its room then serves the next attempt.
   */
  private void copyOrDelete(List<Tombstone> tombstones, long honoured) throws StoreException {
    try {
      deleteWithdrawn(tombstones, true);
    } catch (StoreException cannotCopy) {
      deleteWithdrawn(tombstones, false);
      rowsDeletedUpTo = honoured;
      freeRoom(false);
      throw new BytesRemainException(cannotCopy);
    }
  }

  private void deleteWithdrawn(List<Tombstone> tombstones, boolean copies) throws StoreException {
    if (tombstones.isEmpty()) {
      return;
    }
    String withdrawn = Tombstone.anyOf(tombstones);
    for (Table table : StoredTables.LOGS) {
      if (copies) {
        copyWithout(table, withdrawn);
      } else {
        deleteInPlace(table, withdrawn, tombstones);
      }
    }
    if (copies) {
      copyOtherTables(tombstones.getLast().sequence());
    }
  }

  /** This must work on a full disk, so it asks for no room. */
  private void deleteInPlace(Table table, String withdrawn, List<Tombstone> tombstones)
      throws StoreException {
    reorganiser.reorganise(
        connection -> {
          Segments segments = new Segments(connection);
          for (Segment segment : segments.of(table)) {
            if (tombstones.stream().map(Tombstone::period).anyMatch(segment::overlaps)) {
              segments.delete(segment, withdrawn);
            }
          }
          Database.execute(connection, "DELETE FROM " + Schema.name(table) + " WHERE " + withdrawn);
        });
  }

  /**
   * Rows that were deleted earlier may still lie in a table's blocks, where no statement finds
   * them. So the table that compaction deletes from is always copied, as is a segment that has lost
   * rows.
   */
  private void copyWithout(Table table, String withdrawn) throws StoreException {
    reorganiser.checkRoomToCopy(Schema.name(table));
    inWritersTurn(connection -> copy(connection, Schema.name(table), "NOT " + withdrawn));
    for (Segment segment : store.onWriter(connection -> new Segments(connection).of(table))) {
      if (store.read(reader -> new Segments(reader.connection()).rowsBesides(segment, withdrawn))
          < segment.rows()) {
        reorganiser.checkRoomToCopy(segment.name());
        reorganiser.reorganise(
            connection -> new Segments(connection).copyWithout(segment, withdrawn));
      }
    }
    for (String summary : store.onWriter(connection -> new Segments(connection).summaries(table))) {
      reorganiser.checkRoomToCopy(summary);
      reorganiser.reorganise(connection -> copy(connection, summary, "true"));
    }
  }

  private void copyOtherTables(long lastWithdrawal) throws StoreException {
    Map<String, String> kept = new LinkedHashMap<>();
    kept.put(
        "blocklist",
        "batch NOT IN (SELECT sequence FROM ledger WHERE withdrawn_by <= %d)"
            .formatted(lastWithdrawal));
    kept.put(HeldArea.TABLE, "true");
    inWritersTurn(
        connection ->
            SideTables.withRecordsIn(connection).forEach(table -> kept.put(table, "true")));

    for (Map.Entry<String, String> table : kept.entrySet()) {
      reorganiser.checkRoomToCopy(table.getKey());
      inWritersTurn(connection -> copy(connection, table.getKey(), table.getValue()));
    }
    // An erasure's own condition names the address.
    inWritersTurn(
        connection ->
            Database.execute(
                connection,
                """
        CREATE OR REPLACE TABLE tombstones AS
        SELECT * REPLACE (if(sequence <= %d, 'false', condition) AS condition) FROM tombstones"""
                    .formatted(lastWithdrawal)));
  }

  private static void copy(Connection connection, String table, String kept) throws SQLException {
    Database.execute(
        connection, "CREATE OR REPLACE TABLE %1$s AS FROM %1$s WHERE %2$s".formatted(table, kept));
  }

  private boolean retire(List<Tombstone> due, boolean mayPause) throws StoreException {
    if (due.isEmpty()) {
      return true;
    }
    while (mustOverwrite) {
      mustOverwrite = !storage.exclusively(open -> new FreeBlocks(open.database()).fillSome());
      roomIsFreed = false;
      if (!freeRoom(mayPause)) {
        return false;
      }
    }
    storage.exclusively(open -> forget(open, due));
    roomIsFreed = due.stream().noneMatch(Tombstone::overwrites);
    return freeRoom(mayPause);
  }

  private static boolean forget(Open open, List<Tombstone> due) throws SQLException, IOException {
    long lastWithdrawal = due.getLast().sequence();
    open.log().trim();
    new FreeBlocks(open.database()).release();
    open.database().change("DELETE FROM tombstones WHERE sequence <= " + lastWithdrawal);
    open.tombstones().set(Tombstone.readAll(open.database().writer()));
    return true;
  }

  private void inWritersTurn(Reorganiser.Reorganisation statements) throws StoreException {
    roomIsFreed = false;
    storage.exclusively(
        open -> {
          open.database().execute("BEGIN");
          statements.run(open.database().writer());
          open.database().commit(open.database().writer());
          return true;
        });
  }
}
