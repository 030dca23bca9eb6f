package org.muster.store;

import java.sql.Connection;
import java.sql.SQLException;
import org.muster.store.ReopeningDatabase.Open;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.BulkBatch;
import org.muster.store.reading.Head;
import org.muster.store.reading.Pins;
import org.muster.store.segments.TableSize;
import org.muster.store.segments.Tombstone;

/**
 * Does a store's long work on whole tables, one piece at a time: loading, moving and deleting rows.
 * Its monitor is taken before the writer's turn, and never after.
 */
final class Reorganiser {
  /** In bytes, for the sort's temporary files and for the new copy. */
  private static final long ROOM_TO_MOVE_A_ROW = 200;

  private final ReopeningDatabase storage;
  private final Pins pins;
  private final Purge purge;

  Reorganiser(SiteStore store, ReopeningDatabase storage, Pins pins) {
    this.storage = storage;
    this.pins = pins;
    purge = new Purge(store, this, storage, pins);
  }

  synchronized void appendInBulk(BulkBatch batch) throws StoreException {
    storage.exclusivelyOnce(
        open -> {
          storage.checkRoom(open, 0);
          Head after = batch.commit(open.database(), open.ledger(), pins.newest());
          pins.publish(after);
          return after;
        });
  }

  /** Frees the room of hidden records. False if a snapshot still reads some. */
  synchronized boolean deleteHiddenRecords() throws StoreException {
    return purge.run(false);
  }

  /** Whether an open snapshot has rows that the newest lacks. Returns at once. */
  boolean isReadingHiddenRecords() {
    return purge.isHeldUpByASnapshot();
  }

  synchronized boolean hasDeletedAllThatIsHiddenBy(Head head) {
    return purge.hasDeletedAllThatIsHiddenBy(head);
  }

  /** Whether rows that the operator has withdrawn are still in the store's files. */
  boolean hasWithdrawnRowsOnDisk() throws StoreException {
    return storage.current().tombstones().upTo(Long.MAX_VALUE).stream()
        .anyMatch(Tombstone::overwrites);
  }

  /**
   * As {@link #deleteHiddenRecords}, for when readings overlap and leave no moment for that. New
   * ones wait until the running ones have ended. Batches go on.
   */
  synchronized boolean deleteHiddenRecordsInAPause() throws StoreException {
    return purge.run(true);
  }

  /** Statements that move rows without changing any snapshot. */
  interface Reorganisation {
    void run(Connection connection) throws SQLException;
  }

  /**
   * Runs the statements in one transaction, beside batches and queries. Only the commit takes its
   * turn among the batches. The monitor keeps other reorganisations and deletions away.
   */
  synchronized void reorganise(Reorganisation reorganisation) throws StoreException {
    Database database = storage.current().database();
    try {
      Connection connection = database.readers().borrow();
      try (var _ = database.company().enter(this)) {
        database.beginAndRun(connection, () -> reorganisation.run(connection));
        storage.exclusivelyOnce(open -> commitMove(open, database, connection));
      } finally {
        database.readers().discard(connection);
      }
    } catch (SQLException e) {
      throw storage.failure(e);
    }
  }

  /** The same, if the disk has room to sort so many rows. */
  void reorganise(long rows, Reorganisation reorganisation) throws StoreException {
    storage.survey(
        open -> {
          storage.checkRoom(open, rows * ROOM_TO_MOVE_A_ROW);
          return true;
        });
    // Its statements must see the batches of the batch log.
    storage.exclusively(_ -> true);
    reorganise(reorganisation);
  }

  /** Throws unless the disk has room for a second copy of a table. */
  void checkRoomToCopy(String table) throws StoreException {
    storage.survey(
        open -> {
          storage.checkRoom(open, TableSize.of(open.database().writer(), table).bytes());
          return true;
        });
  }

  private boolean commitMove(Open current, Database begunIn, Connection connection)
      throws SQLException, StoreException {
    if (!current.database().equals(begunIn)) {
      throw new StoreException("The logs were opened anew meanwhile.", null);
    }
    begunIn.commit(connection);
    purge.noteCheckpoint(begunIn.checkpoint());
    return true;
  }
}
