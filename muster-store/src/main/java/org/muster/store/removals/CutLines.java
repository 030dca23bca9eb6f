package org.muster.store.removals;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RemarkMessages.EncodedRows;
import org.muster.store.batches.Remarks;
import org.muster.store.database.Database;
import org.muster.store.database.SideTable;
import org.muster.store.database.Sql;
import org.muster.store.errors.StoreException;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHashes;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/**
 * Spare copies of the batches that hold one line without its newline. Such a batch gives way to its
 * successor, which has more of the line, and is stored again if that one is withdrawn. See
 * journal/undoing-and-replacing.md.
 */
public final class CutLines {
  static final SideTable TABLE = new Definition();

  /** Stands for a successor that has been withdrawn in this transaction. */
  private static final long WITHDRAWN = -1;

  private record Spare(long sequence, LogBatch batch) {}

  private final Transaction transaction;
  private final Connection connection;

  public CutLines(Transaction transaction) throws SQLException {
    this.transaction = transaction;
    connection = transaction.connection();
  }

  /**
   * Keeps a copy of the transaction's next batch, whose hash has been entered.
   *
   * @param possibleRows those that the line gives, or would give if it were not held
   */
  public void keep(LogBatch batch, String line, List<Row> possibleRows) throws SQLException {
    List<Row> rows = new ArrayList<>();
    batch.rows().forEach(rows::add);
    Sql.update(
        connection,
        """
        INSERT INTO cut_lines
        SELECT batch, NULL, entered, ?, ?, ?, ?, ?, ?, ? FROM record_hashes AS entered WHERE batch = %d"""
            .formatted(transaction.nextSequence()),
        batch.origin().source(),
        batch.origin().importId(),
        batch.table().name(),
        Remarks.encodeRows(rows).toByteArray(),
        Remarks.encode(batch.remarks()).toByteArray(),
        HeldRecord.addressesOf(possibleRows).map(IpAddress::toString).collect(joining(" ")),
        line);
  }

  /** Withdraws a cut line's batch, once the hash of the longer line has been entered. */
  public void outgrow(long batch, RecordHash grown) throws SQLException {
    RecordHashes hashes = new RecordHashes(transaction);
    if (hashes.wasAltered(batch)) {
      empty(connection, HeldArea.Filter.where("batch = " + batch));
    }
    // This withdrawal is final if the line turns out to give nothing, or if only this follower had
    // it.
    String own =
        "SELECT 1 FROM cut_lines WHERE batch = %d AND import_id IS NULL AND hash.source = %d AND batch NOT IN (SELECT batch FROM shared_batches)"
            .formatted(batch, grown.source());
    boolean isOwn = Database.number(connection, own).isPresent();
    long successor =
        isOwn
            ? transaction.nextSequence()
            : hashes.batchWith(grown).orElse(transaction.nextSequence());
    Sql.update(connection, "UPDATE cut_lines SET successor = ? WHERE batch = ?", successor, batch);
    new Removals(transaction).outgrow(batch);
  }

  /** Stores the lines again whose successors have just been withdrawn. */
  void restore() throws SQLException, StoreException {
    String due =
        "SELECT batch, source, import_id, log_table, rows, remarks FROM cut_lines WHERE successor = ? ORDER BY 1";
    for (Spare spare : Sql.list(connection, due, CutLines::spare, WITHDRAWN)) {
      Database.execute(
          connection,
          """
          INSERT INTO record_hashes
          SELECT * REPLACE (%2$d AS batch) FROM (SELECT unnest(hash) FROM cut_lines WHERE batch = %1$d);
          UPDATE cut_lines SET batch = %2$d, successor = NULL WHERE batch = %1$d;
          UPDATE cut_lines SET successor = %2$d WHERE successor = %1$d;
          UPDATE shared_batches SET batch = %2$d WHERE batch = %1$d"""
              .formatted(spare.sequence(), transaction.nextSequence()));
      transaction.append(spare.batch());
    }
  }

  /**
   * Forgets the lines that this transaction has stored anew, since their old values must not come
   * back. Returns who had delivered them.
   */
  List<Origin> forgetReplaced() throws SQLException {
    String replaced =
        """
        WITH RECURSIVE replaced AS (
          SELECT batch FROM cut_lines WHERE successor = %d OR (batch <= %d AND successor > %<d)
          UNION SELECT cut.batch FROM cut_lines AS cut, replaced WHERE successor = replaced.batch)
        FROM replaced"""
            .formatted(WITHDRAWN, transaction.before().sequence());
    List<Long> batches = Sql.list(connection, replaced, row -> row.getLong(1));
    String listed = "batch IN " + Sql.numbers(batches);
    List<Origin> sources = new ArrayList<>(new SharedBatches(connection).sharersOf(batches));
    sources.addAll(
        Sql.list(
            connection,
            "SELECT source, import_id FROM cut_lines WHERE " + listed,
            row -> new Origin(row.getString(1), row.getString(2))));
    TABLE.withdrawBatches(connection, listed);
    SharedBatches.TABLE.withdrawBatches(connection, listed);
    return sources;
  }

  private static Spare spare(ResultSet row) throws SQLException {
    try {
      List<Row> rows = Remarks.decodeRows(EncodedRows.parseFrom(row.getBytes(5)));
      return new Spare(
          row.getLong(1),
          LogBatch.of(Table.valueOf(row.getString(4)), rows)
              .withRemarks(Remarks.decode(ByteString.copyFrom(row.getBytes(6))))
              .from(new Origin(row.getString(2), row.getString(3))));
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("the copy of a cut line is damaged", e);
    }
  }

  /** The hash stays, so that reading the file again does not bring the line back. */
  private static void empty(Connection connection, HeldArea.Filter lines) throws SQLException {
    Sql.update(
        connection,
        "UPDATE cut_lines SET rows = '', remarks = '', addresses = '', raw = '' WHERE "
            + lines.condition(),
        lines.parameters().toArray());
  }

  private static final class Definition implements SideTable {
    @Override
    public String name() {
      return "cut_lines";
    }

    @Override
    public String columns() {
      return """
          batch BIGINT, successor BIGINT, hash STRUCT(%s), source TEXT, import_id TEXT,
          log_table TEXT, rows BLOB, remarks BLOB, addresses TEXT, raw TEXT"""
          .formatted(RecordHashes.TABLE.columns());
    }

    @Override
    public void withdrawBatches(Connection connection, String batchCondition) throws SQLException {
      // A successor may itself have been cut and outgrown.
      String skipWithdrawn =
          """
          UPDATE cut_lines AS cut
          SET successor = coalesce((SELECT successor FROM cut_lines WHERE batch = cut.successor), %d)
          WHERE successor IN (FROM (SELECT successor AS batch FROM cut_lines) WHERE %s)"""
              .formatted(WITHDRAWN, batchCondition);
      int moved;
      do {
        moved = Sql.update(connection, skipWithdrawn);
      } while (moved > 0);
      Database.execute(connection, "DELETE FROM cut_lines WHERE " + batchCondition);
    }

    @Override
    public void eraseAddress(Connection connection, IpAddress address) throws SQLException {
      empty(connection, HeldArea.Filter.naming(address));
    }

    @Override
    public void dropBefore(Connection connection, long millis) throws SQLException {
      Database.execute(
          connection, "DELETE FROM cut_lines WHERE hash.seconds < " + Math.floorDiv(millis, 1_000));
    }
  }
}
