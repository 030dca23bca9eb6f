package org.muster.store;

import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongPredicate;
import org.muster.core.files.DurableFiles;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Origin;
import org.muster.store.database.Database;
import org.muster.store.database.Sql;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.ledger.BatchEntry.Kind;
import org.muster.store.reading.Head;
import org.muster.store.removals.JournalFile;
import org.muster.store.writing.Bars;
import org.muster.store.writing.WithdrawalIds;
import org.muster.store.writing.WithdrawalMessages.Bar;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawalMessages.Stretch;

/**
 * Brings an earlier release's journal of withdrawals up to date. Release 0.2.0 saved no times and
 * left no bars, so those are made from what the store's ledger still knows.
 */
final class FormerJournal {
  private final JournalFile journal;
  private final SiteStore store;

  /** Whole if they are of release 0.2.0, or erasures with only the bar that those get. */
  private final List<SavedWithdrawal> entries = new ArrayList<>();

  private final Set<Long> erasures = new HashSet<>();

  /** For the first hash of each bar that the store should have, until when. */
  private final Map<Long, Long> firstHashes = new HashMap<>();

  FormerJournal(JournalFile journal, SiteStore store) {
    this.journal = journal;
    this.store = store;
  }

  /** Must see every entry before the other methods are called. It keeps little of them. */
  void survey(SavedWithdrawal entry) {
    boolean isErasure = !entry.getAddress().isEmpty();
    if (isErasure) {
      erasures.add(entry.getId());
    }
    if (isUndated(entry) || isUnplaced(entry) || (isErasure && barsItsWholeAddress(entry))) {
      entries.add(entry);
    }
    inForce(entry)
        .forEach(bar -> firstHashes.merge(bar.getHashes(0), bar.getUntilMillis(), Math::max));
  }

  private static boolean barsItsWholeAddress(SavedWithdrawal erasure) {
    IpAddress address = IpAddress.of(erasure.getAddress().toByteArray());
    return erasure.getBarsList().equals(List.of(ErasedRows.allOf(address, erasure.getAtMillis())));
  }

  /** Up to 0.3.0 a withdrawal wrote the whole file anew, as a draft that a crash could leave. */
  static void settleDraft(JournalFile journal, JournalFile.Committed committed)
      throws IOException, SQLException {
    JournalFile draft = new JournalFile(journal.sibling(".next"));
    if (Files.isRegularFile(draft.path())) {
      AtomicReference<SavedWithdrawal> last = new AtomicReference<>();
      draft.forEach(last::set);
      if (last.get() != null && committed.test(last.get())) {
        DurableFiles.move(draft.path(), journal.path());
      } else {
        DurableFiles.delete(draft.path());
      }
    }
  }

  /** Completes the entries of release 0.2.0, in the file. Returns whether any has changed. */
  boolean complete() throws IOException {
    List<SavedWithdrawal> incomplete =
        entries.stream().filter(entry -> isUndated(entry) || isUnplaced(entry)).toList();
    if (incomplete.isEmpty()) {
      return false;
    }
    long written = Files.getLastModifiedTime(journal.path()).toMillis();
    Map<SavedWithdrawal, SavedWithdrawal> completed =
        store.onWriter(connection -> completed(connection, incomplete, erasures, written));
    if (!completed.isEmpty()) {
      journal.rewrite(entry -> completed.getOrDefault(entry, entry));
    }
    return !completed.isEmpty();
  }

  /** Gives the store the bars that it lacks because release 0.2.0 carried out their removals. */
  void addMissingBars(LongPredicate isCarriedOut) throws IOException {
    if (firstHashes.isEmpty()) {
      return;
    }
    Map<Long, Long> known =
        store.onWriter(connection -> Bars.among(connection, firstHashes.keySet()));
    if (firstHashes.entrySet().stream()
        .allMatch(bar -> known.getOrDefault(bar.getKey(), Head.NEVER) >= bar.getValue())) {
      return;
    }
    journal.forEach(
        entry -> {
          List<Bar> missing =
              inForce(entry).stream()
                  .filter(
                      bar ->
                          known.getOrDefault(bar.getHashes(0), Head.NEVER) < bar.getUntilMillis())
                  .toList();
          if (!missing.isEmpty() && isCarriedOut.test(entry.getId())) {
            store.addBars(missing, !entry.getAddress().isEmpty());
          }
        });
  }

  /** Names the removals of release 0.2.0 that may come undone, since it kept too little of them. */
  List<String> uncarried() throws IOException {
    List<String> removals = new ArrayList<>();
    for (SavedWithdrawal entry : entries) {
      if (isUnplaced(entry) && entry.getImportId().isEmpty()) {
        for (SavedWithdrawal.Batch batch : entry.getBatchesList()) {
          if (!store.onWriter(connection -> wasPosted(batch, connection))) {
            removals.add("the withdrawal of batch " + batch.getSequence());
          }
        }
      } else if (!entry.getAddress().isEmpty()) {
        IpAddress address = IpAddress.of(entry.getAddress().toByteArray());
        IpAddress other = address.otherForm().orElse(null);
        if (barsItsWholeAddress(entry) && other != null && HostErasure.isLogged(other, store)) {
          removals.add("the erasure of %s, which is still logged as %s".formatted(address, other));
        }
      }
    }
    String drops = "SELECT sequence FROM ledger, owner WHERE sequence <= former_batch AND kind = ?";
    removals.addAll(
        store.onWriter(
            connection ->
                Sql.list(
                    connection,
                    drops,
                    line -> "the drop of held records in batch " + line.getLong(1),
                    Kind.HELD_DROPPED.toString())));
    return removals;
  }

  /** The site cannot read such a batch again by itself. */
  private static boolean wasPosted(SavedWithdrawal.Batch batch, Connection connection)
      throws SQLException {
    return !Sql.list(
            connection,
            "SELECT 1 FROM ledger WHERE sequence = ? AND chain = ? AND origin = ?",
            _ -> true,
            batch.getSequence(),
            batch.getChain().toByteArray(),
            Origin.HTTP.source())
        .isEmpty();
  }

  private List<Bar> inForce(SavedWithdrawal entry) {
    return entry.getBarsList().stream()
        .filter(bar -> bar.getHashesCount() > 0)
        .filter(bar -> bar.getUntilMillis() >= store.head().retainedFromMillis())
        .toList();
  }

  private static boolean isUndated(SavedWithdrawal entry) {
    return !entry.getAddress().isEmpty() && entry.getAtMillis() == 0;
  }

  private static boolean isUnplaced(SavedWithdrawal entry) {
    return entry.getBatchesCount() > 0 && entry.getBarsCount() + entry.getStretchesCount() == 0;
  }

  /**
   * Maps each entry to its completion, if the store knows anything about it.
   *
   * @param writtenMillis when the journal last changed, which no erasure came after
   */
  private static Map<SavedWithdrawal, SavedWithdrawal> completed(
      Connection connection, List<SavedWithdrawal> entries, Set<Long> erasures, long writtenMillis)
      throws SQLException {
    Map<Long, Long> times = times(connection, erasures, writtenMillis);
    Map<SavedWithdrawal, SavedWithdrawal> completed = new HashMap<>();
    for (SavedWithdrawal entry : entries) {
      SavedWithdrawal.Builder more = entry.toBuilder();
      if (isUndated(entry)) {
        long millis = times.getOrDefault(entry.getId(), writtenMillis);
        Bar bar = ErasedRows.allOf(IpAddress.of(entry.getAddress().toByteArray()), millis);
        more.setAtMillis(millis).setClockMillis(millis).addBars(bar);
      }
      for (SavedWithdrawal.Batch batch : entry.getBatchesList()) {
        more.addAllStretches(stretchesOf(connection, batch));
      }
      if (!more.build().equals(entry)) {
        completed.put(entry, more.build());
      }
    }
    return completed;
  }

  /** The ledger forgets its oldest lines, so they are paired with the IDs from the newest back. */
  private static Map<Long, Long> times(
      Connection connection, Set<Long> erasures, long writtenMillis) throws SQLException {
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
