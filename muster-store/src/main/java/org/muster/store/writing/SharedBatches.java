package org.muster.store.writing;

import static java.util.stream.Collectors.joining;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Origin;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.errors.RefusedException;
import org.muster.store.reading.Head;

/**
 * Which other sources have left records out because a batch had them. Withdrawing it would take
 * their only copy. See journal/undoing-and-replacing.md.
 */
public final class SharedBatches {
  public static final SideTable TABLE = new Definition();

  private static final int SOURCES_NAMED = 5;

  private final Connection connection;

  public SharedBatches(Transaction transaction) throws SQLException {
    this(transaction.connection());
  }

  public SharedBatches(Connection connection) {
    this.connection = connection;
  }

  /** Notes that a source has delivered some records of each of the batches too. */
  public void add(Collection<Long> batches, Origin sharer) throws SQLException {
    if (!batches.isEmpty()) {
      Sql.update(
          connection,
          """
          INSERT INTO shared_batches
          SELECT sequence, newest_record, $1::TEXT, $2::TEXT FROM ledger
          WHERE sequence IN %s AND coalesce(import_id, origin) <> coalesce($2::TEXT, $1::TEXT)
          EXCEPT FROM shared_batches WHERE batch IN %<s"""
              .formatted(Sql.numbers(batches)),
          sharer.source(),
          sharer.importId());
    }
  }

  /** Likewise for all the batches after one head and up to another, which is not committed yet. */
  public void addBetween(Head before, Head after, Origin sharer) throws SQLException {
    Sql.update(
        connection,
        "INSERT INTO shared_batches SELECT unnest(generate_series(%d, %d)), ?, ?, ?"
            .formatted(before.sequence() + 1, after.sequence()),
        after.times().newestMillis(),
        sharer.source(),
        sharer.importId());
  }

  /** Has a batch shared by whoever shares those from which its rows come. */
  public void passOn(Collection<Long> batches, long heir) throws SQLException {
    Database.execute(
        connection,
        "INSERT INTO shared_batches SELECT %d, max(newest_record), source, import_id FROM shared_batches WHERE batch IN %s GROUP BY source, import_id"
            .formatted(heir, Sql.numbers(Set.copyOf(batches))));
  }

  /** Returns who shares any of the batches, with the followed sources first. */
  public List<Origin> sharersOf(Collection<Long> batches) throws SQLException {
    return Sql.list(
        connection,
        "SELECT DISTINCT source, import_id FROM shared_batches WHERE batch IN %s ORDER BY 2 NULLS FIRST, 1"
            .formatted(Sql.numbers(batches)),
        row -> new Origin(row.getString(1), row.getString(2)));
  }

  public void checkUnshared(Collection<Long> batches) throws SQLException {
    List<Origin> sharers = sharersOf(batches);
    if (!sharers.isEmpty()) {
      String names =
          sharers.stream().limit(SOURCES_NAMED).map(SharedBatches::describe).collect(joining(", "));
      int others = sharers.size() - SOURCES_NAMED;
      throw new RefusedException(
          "Nothing was undone, since that would take the only copy of records that also came from "
              + (others > 0 ? names + " and " + others + " more" : names)
              + ". Undo such imports first, or correct the rows with muster import --replace."
              + " Or add --with-shared, and import those files again.");
    }
  }

  /** Forgets what an import shares. Returns false if that is nothing. */
  public boolean release(String importId) throws SQLException {
    return Sql.update(connection, "DELETE FROM shared_batches WHERE import_id = ?", importId) > 0;
  }

  private static String describe(Origin sharer) {
    return sharer.source()
        + (sharer.importId() == null ? "" : " (import " + sharer.importId() + ")");
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "shared_batches";
    }

    @Override
    public String columns() {
      return "batch BIGINT, newest_record BIGINT, source TEXT, import_id TEXT";
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) {}

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(connection, "DELETE FROM shared_batches WHERE newest_record < " + millis);
    }
  }
}
