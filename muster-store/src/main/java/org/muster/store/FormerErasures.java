package org.muster.store;

import static java.util.stream.Collectors.toSet;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.muster.core.schema.IpAddress;
import org.muster.store.BatchEntry.Kind;
import org.muster.store.WithdrawalMessages.Bar;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;

/** Completes the erasures of release 0.2.0, which saved no times and left no bars. */
final class FormerErasures {
  private FormerErasures() {}

  /**
   * Gives each its bar, from what the store still knows of it.
   *
   * @param writtenMillis when the journal last changed, which no erasure came after
   */
  static List<SavedWithdrawal> completed(
      Connection connection, List<SavedWithdrawal> journal, long writtenMillis)
      throws SQLException {
    if (journal.stream().noneMatch(FormerErasures::isUndated)) {
      return journal;
    }
    Map<Long, Long> times = times(connection, journal, writtenMillis);
    return journal.stream()
        .map(
            saved ->
                isUndated(saved)
                    ? at(saved, times.getOrDefault(saved.getId(), writtenMillis))
                    : saved)
        .toList();
  }

  private static boolean isUndated(SavedWithdrawal saved) {
    return !saved.getAddress().isEmpty() && saved.getAtMillis() == 0;
  }

  private static SavedWithdrawal at(SavedWithdrawal saved, long millis) {
    Bar bar = ErasedRows.allOf(IpAddress.of(saved.getAddress().toByteArray()), millis);
    return saved.toBuilder().setAtMillis(millis).setClockMillis(millis).addBars(bar).build();
  }

  /** The ledger forgets its oldest lines, so they are paired with the IDs from the newest back. */
  private static Map<Long, Long> times(
      Connection connection, List<SavedWithdrawal> journal, long writtenMillis)
      throws SQLException {
    Set<Long> erasures =
        journal.stream()
            .filter(saved -> !saved.getAddress().isEmpty())
            .map(SavedWithdrawal::getId)
            .collect(toSet());
    Iterator<Long> commits =
        Sql.list(
                connection,
                "SELECT committed_at FROM ledger WHERE kind = ? ORDER BY sequence DESC",
                line -> line.getLong(1),
                Kind.ERASURE.toString())
            .iterator();
    String afterLastHole =
        "SELECT committed_at FROM ledger WHERE sequence - 1 NOT IN (SELECT sequence FROM ledger) ORDER BY sequence DESC LIMIT 1";
    long forgottenBy =
        Math.min(writtenMillis, Database.number(connection, afterLastHole).orElse(writtenMillis));
    Map<Long, Long> times = new HashMap<>();
    for (long id : WithdrawalIds.all(connection).reversed()) {
      if (erasures.contains(id)) {
        times.put(id, commits.hasNext() ? commits.next() : forgottenBy);
      }
    }
    return times;
  }
}
