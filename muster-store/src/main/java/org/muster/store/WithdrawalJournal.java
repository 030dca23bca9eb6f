package org.muster.store;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.schema.Row;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.removals.JournalFile;
import org.muster.store.writing.Bars;
import org.muster.store.writing.WithdrawalIds;
import org.muster.store.writing.WithdrawalMessages.Bar;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.writing.WithdrawalMessages.Stretch;
import org.muster.store.writing.WithdrawnLists;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's withdrawals in a file that is not restored with it, so that an older copy of the
 * store can repeat those that it lacks. An entry is appended before its withdrawal is committed,
 * and is confirmed before anyone sees the result. Both happen in the store's turn.
 */
public final class WithdrawalJournal {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalJournal.class);

  private static final String WAIVED = ".waived";

  private final SiteStore store;

  private final Set<Long> carriedOut = ConcurrentHashMap.newKeySet();

  /** Each value that the {@link #digest} has had. */
  private final Set<Long> digests = ConcurrentHashMap.newKeySet();

  private volatile long digest;
  private volatile @Nullable JournalFile file;
  private volatile boolean isSettled = true;
  private volatile long sequenceAtOpening;
  private volatile List<Stretch> formerStretches = List.of();
  private volatile List<String> uncarried = List.of();

  /** No entry expires before retention has passed this time. */
  private volatile long firstExpiryMillis = Long.MAX_VALUE;

  WithdrawalJournal(SiteStore store) {
    this.store = store;
    // An entry with the ID 0 has only bars, so no store needs to repeat it.
    noteCarriedOut(0);
  }

  /** Repeats the file's withdrawals that the store lacks. Call it before any batch or question. */
  public void open(Path path) throws IOException {
    JournalFile journal = new JournalFile(path);
    file = journal;
    sequenceAtOpening = store.head().sequence();
    isSettled = false;
    store.settleWithdrawals();
    FormerJournal.complete(journal, store);
    FormerJournal.addMissingBars(journal, store, carriedOut::contains);
    List<Stretch> stretches = new ArrayList<>();
    journal.forEach(
        entry -> {
          stretches.addAll(entry.getStretchesList());
          noteExpiry(entry);
          store.recentErasures().note(entry);
          if (!carriedOut.contains(entry.getId())) {
            long rows = store.repeat(entry).withdrawnRows();
            noteCarriedOut(entry.getId());
            LOG.info("Repeated a withdrawal that these logs lacked. It took {} rows.", rows);
          }
        });
    formerStretches = List.copyOf(stretches);
    uncarried =
        Files.exists(journal.sibling(WAIVED)) ? List.of() : FormerJournal.uncarried(journal, store);
  }

  /** The removals of release 0.2.0 that may come undone, in words, until they are waived. */
  public List<String> uncarried() {
    return uncarried;
  }

  /** Takes the operator's word that the {@link #uncarried} removals have been seen to. */
  public void waiveUncarried() throws IOException {
    JournalFile journal = file;
    if (journal != null && !uncarried.isEmpty()) {
      DurableFiles.replace(journal.sibling(WAIVED), ByteString.EMPTY);
      uncarried = List.of();
    }
  }

  /** What release 0.2.0 withdrew of followed files. */
  public List<Stretch> formerStretches() {
    return formerStretches;
  }

  /** Whether a source's last blocklist was withdrawn without a bar, as release 0.2.0 did. */
  public boolean lacksBarOnList(String source) throws StoreException {
    return store.onWriter(connection -> WithdrawnLists.lackBar(connection, source));
  }

  /** Keeps a source from loading these entries, which are those of its withdrawn list. */
  public void barList(String source, Iterable<? extends Row> entries) throws StoreException {
    store.transact(
        null,
        transaction -> {
          Optional<Bar> bar =
              new WithdrawnLists(transaction.connection(), source)
                  .barOf(entries, transaction.head().blocklistSequence());
          if (bar.isPresent()) {
            transaction.journal(SavedWithdrawal.newBuilder().addBars(bar.get()).build());
          }
        });
  }

  /** The last batch that the store had before {@link #open}. */
  public long sequenceAtOpening() {
    return sequenceAtOpening;
  }

  /** Stands for all the withdrawals that the store has carried out; 0 for none. Returns at once. */
  public long digest() {
    return digest;
  }

  /** Whether the store has all the withdrawals of an earlier {@link #digest}. Returns at once. */
  public boolean includes(long earlier) {
    return digests.contains(earlier);
  }

  /** Writes a withdrawal that is about to be committed. */
  void append(SavedWithdrawal entry) throws StoreException {
    isSettled = false;
    JournalFile journal = file;
    if (journal == null) {
      return;
    }
    try {
      journal.append(entry);
    } catch (IOException e) {
      throw new StoreException(
          "Nothing was withdrawn, since %s cannot be written (%s): make room on its disk."
              .formatted(journal.path(), e.getMessage()),
          e);
    }
    noteExpiry(entry);
  }

  /** Keeps the pending entries if their withdrawals were committed, or else drops them. */
  void settle(Connection connection) throws SQLException, StoreException {
    if (isSettled) {
      return;
    }
    WithdrawalIds.all(connection).forEach(this::noteCarriedOut);
    JournalFile journal = file;
    if (journal != null) {
      try {
        FormerJournal.settleDraft(journal, entry -> isCommitted(entry, connection));
        if (journal.hasPending()) {
          Optional<SavedWithdrawal> last = journal.lastPending();
          if (last.isPresent() && isCommitted(last.get(), connection)) {
            journal.keepPending();
          } else {
            journal.dropPending();
          }
        }
      } catch (IOException e) {
        throw new StoreException(
            "Cannot update %s (%s): check its disk.".formatted(journal.path(), e.getMessage()), e);
      }
    }
    isSettled = true;
  }

  /** Leaves only the IDs of the drops whose records retention has passed. */
  void expire(Connection connection) throws SQLException, StoreException {
    JournalFile journal = file;
    long retainedFrom = store.head().retainedFromMillis();
    long due = firstExpiryMillis;
    if (journal == null || due >= retainedFrom) {
      return;
    }
    settle(connection);
    firstExpiryMillis = Long.MAX_VALUE;
    try {
      journal.rewrite(entry -> noteExpiry(lessExpired(entry, retainedFrom)));
    } catch (IOException e) {
      // Retention is what makes room on a full disk, so it goes on, and tries again next time.
      firstExpiryMillis = due;
      LOG.warn("Cannot shorten {}: {}", journal.path(), e.getMessage());
    }
  }

  private static SavedWithdrawal lessExpired(SavedWithdrawal entry, long retainedFromMillis) {
    return expiryOf(entry) < retainedFromMillis
        ? SavedWithdrawal.newBuilder().setId(entry.getId()).build()
        : entry;
  }

  /**
   * Drops of held records may be routine, so they expire. Other removals never do, since a new disk
   * takes records of any age, and its followers read their old files again.
   */
  private static long expiryOf(SavedWithdrawal entry) {
    return entry.getDroppedCount() > 0 ? entry.getBars(0).getUntilMillis() : Long.MAX_VALUE;
  }

  private SavedWithdrawal noteExpiry(SavedWithdrawal entry) {
    firstExpiryMillis = Math.min(firstExpiryMillis, expiryOf(entry));
    return entry;
  }

  private synchronized void noteCarriedOut(long id) {
    if (carriedOut.add(id)) {
      digests.add(digest ^ id);
      digest ^= id;
    }
  }

  private boolean isCommitted(SavedWithdrawal entry, Connection connection) throws SQLException {
    if (entry.getId() != 0) {
      return carriedOut.contains(entry.getId());
    }
    Bar bar = entry.getBars(0);
    return Bars.among(connection, bar.getHashesList()).getOrDefault(bar.getHashes(0), Head.NEVER)
        >= bar.getUntilMillis();
  }
}
