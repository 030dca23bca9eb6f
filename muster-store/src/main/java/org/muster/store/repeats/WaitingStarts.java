package org.muster.store.repeats;

import com.google.common.collect.Range;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RemarkMessages.EncodedRows;
import org.muster.store.batches.Remarks;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.writing.Transaction;

/**
 * The starts of connections that wait a few seconds for their ends, after which they need no row.
 * An instance knows when a store need not be asked. Thread-safe.
 */
public final class WaitingStarts {
  public static final String NAME = "waiting_starts";
  public static final SideTable TABLE = new Definition();

  /** Some starts from one source. */
  public record Group(Origin origin, List<Flow> starts) {}

  /** It is written in the store's turn. */
  private volatile long earliestDueMillis = Long.MIN_VALUE;

  /**
   * Has some starts wait.
   *
   * @param dueMillis null for an import's, which wait for the end of their file
   */
  public void add(Transaction transaction, Group group, @Nullable Long dueMillis)
      throws SQLException {
    if (dueMillis != null && dueMillis < earliestDueMillis) {
      earliestDueMillis = dueMillis;
    }
    TABLE.makeIfAbsent(transaction.connection());
    Sql.update(
        transaction.connection(),
        "INSERT INTO waiting_starts (batch, source, import_id, due, dated, starts) VALUES (?, ?, ?, ?, ?, ?)",
        transaction.nextSequence(),
        group.origin().source(),
        group.origin().importId(),
        dueMillis,
        group.starts().stream().mapToLong(Flow::timeMillis).max().orElseThrow(),
        Remarks.encodeRows(group.starts()).toByteArray());
  }

  /** Returns at once whether {@link #takeOutside} may find any. */
  public boolean mayHaveAnyOutside(Range<Long> ahead) {
    long due = earliestDueMillis;
    return due != Long.MAX_VALUE && !ahead.contains(due);
  }

  /** Removes those that are due before a span of time, or after it, as the clock was set back. */
  public List<Group> takeOutside(Transaction transaction, Range<Long> ahead) throws SQLException {
    if (!TABLE.existsIn(transaction.connection())) {
      earliestDueMillis = Long.MAX_VALUE;
      return List.of();
    }
    List<Group> taken =
        take(transaction, "due NOT BETWEEN ? AND ?", ahead.lowerEndpoint(), ahead.upperEndpoint());
    earliestDueMillis =
        Database.number(transaction.connection(), "SELECT min(due) FROM " + NAME)
            .orElse(Long.MAX_VALUE);
    return taken;
  }

  /** Says that the transaction which took some has failed. */
  public void lookAgain() {
    earliestDueMillis = Long.MIN_VALUE;
  }

  public static List<Group> takeOfImport(Transaction transaction, String importId)
      throws SQLException {
    return TABLE.existsIn(transaction.connection())
        ? take(transaction, "import_id = ?", importId)
        : List.of();
  }

  private static List<Group> take(Transaction transaction, String condition, Object... values)
      throws SQLException {
    List<Group> groups =
        Sql.list(
            transaction.connection(),
            "SELECT source, import_id, starts FROM waiting_starts WHERE " + condition,
            row ->
                new Group(new Origin(row.getString(1), row.getString(2)), decode(row.getBytes(3))),
            values);
    if (!groups.isEmpty()) {
      Sql.update(transaction.connection(), "DELETE FROM waiting_starts WHERE " + condition, values);
    }
    return groups;
  }

  private static List<Flow> decode(byte[] starts) throws SQLException {
    try {
      return Remarks.decodeRows(EncodedRows.parseFrom(starts)).stream()
          .map(Flow.class::cast)
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("a connection's stored start is damaged", e);
    }
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return NAME;
    }

    @Override
    public String columns() {
      return "batch BIGINT, source TEXT, import_id TEXT, due BIGINT, dated BIGINT, starts BLOB";
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) throws SQLException {
      for (Map.Entry<Long, List<Flow>> group :
          Sql.list(
              connection,
              "SELECT rowid, starts FROM waiting_starts",
              row -> Map.entry(row.getLong(1), decode(row.getBytes(2))))) {
        List<Flow> others =
            group.getValue().stream()
                .filter(flow -> !flow.source().equals(address))
                .filter(flow -> !flow.destination().equals(address))
                .toList();
        if (others.size() < group.getValue().size()) {
          Sql.update(
              connection,
              "UPDATE waiting_starts SET starts = ? WHERE rowid = ?",
              Remarks.encodeRows(others).toByteArray(),
              group.getKey());
        }
      }
    }

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(connection, "DELETE FROM waiting_starts WHERE dated < " + millis);
    }
  }
}
