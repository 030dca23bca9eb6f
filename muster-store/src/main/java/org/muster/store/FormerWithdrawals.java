package org.muster.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.WithdrawalMessages.Stretch;

/**
 * Completes the withdrawals of release 0.2.0. It deleted their lines' hashes, but the ledger still
 * has the followers' bookmarks.
 */
final class FormerWithdrawals {
  private FormerWithdrawals() {}

  static List<SavedWithdrawal> completed(Connection connection, List<SavedWithdrawal> journal)
      throws SQLException {
    List<SavedWithdrawal> completed = new ArrayList<>();
    for (SavedWithdrawal saved : journal) {
      SavedWithdrawal.Builder entry = saved.toBuilder();
      if (saved.getBarsCount() + saved.getStretchesCount() == 0) {
        for (SavedWithdrawal.Batch batch : saved.getBatchesList()) {
          entry.addAllStretches(stretchesOf(connection, batch));
        }
      }
      completed.add(entry.build());
    }
    return completed;
  }

  /** One reading may give several batches in one commit, of which one has the bookmark. */
  private static List<Stretch> stretchesOf(Connection connection, SavedWithdrawal.Batch batch)
      throws SQLException {
    String sql =
        """
        WITH reading AS (FROM ledger WHERE import_id IS NULL AND (origin, committed_at) IN
          (SELECT origin, committed_at FROM ledger WHERE sequence = ? AND chain = ? AND row_count + newly_held > 0))
        SELECT origin, position,
          (SELECT coalesce(arg_max(position, sequence), '') FROM ledger
            WHERE source = marked.source AND sequence < marked.sequence),
          (SELECT coalesce(list(number), []) FROM record_hashes WHERE batch IN (SELECT sequence FROM reading))
        FROM reading AS marked WHERE starts_with(source, 'read ')""";
    return Sql.list(
        connection,
        sql,
        row -> {
          Stretch.Builder stretch =
              Stretch.newBuilder()
                  .setSource(row.getString(1))
                  .setTo(row.getString(2))
                  .setFrom(row.getString(3));
          for (Object number : (Object[]) row.getArray(4).getArray()) {
            stretch.addSpared((Long) number);
          }
          return stretch.build();
        },
        batch.getSequence(),
        batch.getChain().toByteArray());
  }
}
