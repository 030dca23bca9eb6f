package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.core.schema.RowText;
import org.muster.store.WithdrawalMessages.Bar;

/**
 * Knows what was withdrawn of the files that a site reads by itself, which it reads again after a
 * restore or under a new name. An import is asked for, so nothing is kept from it.
 */
public final class WithdrawnLines {
  /** Is added to the bookmark of a blocklist that is not stored, since it was withdrawn. */
  public static final String KEPT_OUT = " withdrawn";

  private WithdrawnLines() {}

  /** Returns a test that tells which of a follower's records have been withdrawn. */
  public static Predicate<RecordHash> among(Transaction transaction, List<RecordHash> records)
      throws SQLException {
    if (Bars.lastMillis(transaction.connection(), false) == Head.NEVER) {
      return _ -> false;
    }
    List<Long> hashes =
        records.stream().flatMap(line -> Stream.of(byPlace(line), byValues(line))).toList();
    return namedBy(Bars.among(transaction.connection(), hashes).keySet());
  }

  /** Returns whether this is a withdrawn blocklist, and its source has stored no other since. */
  static boolean isWithdrawnList(Connection connection, LogBatch batch) throws SQLException {
    Bookmark version = batch.bookmark();
    if (batch.table() != Table.BLOCKLIST
        || version == null
        || Bars.lastMillis(connection, false) == Head.NEVER) {
      return false;
    }
    long list = ofList(batch.rows());
    Long withdrawnAt = Bars.among(connection, List.of(list)).get(list);
    String laterLists =
        "SELECT 1 FROM ledger WHERE source = ? AND sequence = blocklist_sequence AND committed_at > ?";
    return withdrawnAt != null
        && Sql.list(connection, laterLists, row -> row.getLong(1), version.source(), withdrawnAt)
            .isEmpty();
  }

  /**
   * Returns what keeps followers from storing some batches again.
   *
   * @param inAnyValues false if only the values that the lines gave were wrong
   */
  static Bar barOf(Connection connection, Collection<Long> batches, boolean inAnyValues)
      throws SQLException {
    String listed = Sql.numbers(batches);
    Bar.Builder bar = Bar.newBuilder().setUntilMillis(System.currentTimeMillis());
    for (long batch : followed(connection, batches)) {
      // A retried packet's equal line may stay in another batch, and only its place tells it apart.
      String sql =
          """
          WITH own AS (FROM record_hashes WHERE batch = %d AND fate <> %d),
          staying AS (FROM record_hashes WHERE batch NOT IN %s AND fate = %d
            AND seconds BETWEEN (SELECT min(seconds) FROM own) AND (SELECT max(seconds) FROM own))
          SELECT *, hash IN (SELECT hash FROM staying) AS has_twin,
            EXISTS (FROM staying WHERE hash = own.hash AND number = own.number) AS is_copy
          FROM own"""
              .formatted(
                  batch,
                  RecordHashes.code(RecordHash.Fate.SKIPPED),
                  listed,
                  RecordHashes.code(RecordHash.Fate.NEW));
      record Line(RecordHash hash, boolean hasTwin, boolean isCopy) {}
      for (Line line :
          Sql.list(
              connection,
              sql,
              row ->
                  new Line(
                      RecordHashes.record(row),
                      row.getBoolean("has_twin"),
                      row.getBoolean("is_copy")))) {
        if (inAnyValues && !line.isCopy()) {
          bar.addHashes(byPlace(line.hash()));
        }
        if (!line.hasTwin()) {
          bar.addHashes(byValues(line.hash()));
        }
        bar.setUntilMillis(Math.max(bar.getUntilMillis(), 1_000 * (line.hash().seconds() + 1)));
      }
    }

    String lists =
        "SELECT max(sequence) FROM ledger WHERE sequence = blocklist_sequence AND import_id IS NULL AND position IS NOT NULL GROUP BY source HAVING max(sequence) IN "
            + listed;
    for (long list : Sql.list(connection, lists, line -> line.getLong(1))) {
      String staying =
          "SELECT max(sequence) FROM ledger WHERE sequence = blocklist_sequence AND withdrawn_by IS NULL AND sequence NOT IN "
              + listed;
      long inForce = Database.number(connection, staying).orElse(0);
      long withdrawn = ofList(StoredTables.blocklist(connection, list));
      if (withdrawn != ofList(StoredTables.blocklist(connection, inForce))) {
        bar.addHashes(withdrawn);
      }
    }
    return bar.build();
  }

  /** Returns those of the batches whose records a source of the site's own has delivered. */
  static List<Long> followed(Connection connection, Collection<Long> batches) throws SQLException {
    String sql =
        """
        SELECT sequence FROM ledger WHERE import_id IS NULL AND sequence IN %s
        UNION SELECT batch FROM shared_batches WHERE import_id IS NULL AND batch IN %<s"""
            .formatted(Sql.numbers(batches));
    return Sql.list(connection, sql, line -> line.getLong(1));
  }

  static Predicate<RecordHash> namedBy(Set<Long> barred) {
    return line -> barred.contains(byPlace(line)) || barred.contains(byValues(line));
  }

  static long byPlace(RecordHash line) {
    return Bars.hash(line.hash(), line.number());
  }

  private static long byValues(RecordHash line) {
    return Bars.hash(line.hash(), line.seconds(), (short) line.content());
  }

  /** It has only the networks, since a reason may be just the name of a file. */
  private static long ofList(Iterable<? extends Row> entries) {
    return Streams.stream(entries)
        .mapToLong(
            entry ->
                Hashing.farmHashFingerprint64()
                    .hashString(RowText.format(entry).getFirst(), UTF_8)
                    .asLong())
        .sum();
  }
}
