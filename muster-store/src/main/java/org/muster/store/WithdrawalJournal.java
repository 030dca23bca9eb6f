package org.muster.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.schema.Row;
import org.muster.store.erasures.RecentErasures;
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
 *
 * <p>All that removals leave in memory is kept here, and follows from their entries in {@link
 * #takeEffect}: after a commit, after a failure that hid its outcome, and at a start. What they
 * leave in the database follows from them in {@code Transaction.uphold}.
 */
public final class WithdrawalJournal {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalJournal.class);

  private static final String WAIVED = ".waived";

  private final SiteStore store;

  private final Set<Long> carriedOut = ConcurrentHashMap.newKeySet();

  /** Each value that the {@link #digest} has had. */
  private final Set<Long> digests = ConcurrentHashMap.newKeySet();

  private final RecentErasures erasures = new RecentErasures();
  private final List<Stretch> formerStretches = new CopyOnWriteArrayList<>();

  /** The {@linkplain #outlineOf outlines} of the entries whose commit is not settled yet. */
  private final List<SavedWithdrawal> pending = new ArrayList<>();

  private volatile long erasedUntilMillis = Head.NEVER;
  private volatile long digest;
  private volatile @Nullable JournalFile file;
  private volatile boolean isSettled;
  private volatile long sequenceAtOpening;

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
    List<SavedWithdrawal> outlines = new ArrayList<>();
    FormerJournal former = survey(journal, outlines);
    if (former.complete()) {
      former = survey(journal, outlines);
    }
    former.addMissingBars(carriedOut::contains);
    if (!outlines.stream().map(SavedWithdrawal::getId).allMatch(carriedOut::contains)) {
      journal.forEach(this::repeatIfLacking);
      isSettled = false;
      store.settleWithdrawals();
    }
    outlines.forEach(this::takeEffect);
    uncarried = Files.exists(journal.sibling(WAIVED)) ? List.of() : former.uncarried();
    if (journal.lacksChecksums()) {
      tryToRewrite(journal, entry -> entry);
    }
  }

  /** Checks the whole file before any of it is acted on. An ordinary start reads it only here. */
  private FormerJournal survey(JournalFile journal, List<SavedWithdrawal> outlines)
      throws IOException {
    FormerJournal former = new FormerJournal(journal, store);
    outlines.clear();
    journal.forEach(
        entry -> {
          former.survey(entry);
          outlines.add(outlineOf(entry));
        });
    return former;
  }

  private void repeatIfLacking(SavedWithdrawal entry) throws StoreException {
    if (!carriedOut.contains(entry.getId())) {
      long rows = store.repeat(entry).withdrawnRows();
      noteCarriedOut(entry.getId());
      LOG.info("Repeated a withdrawal that these logs lacked. It took {} rows.", rows);
    }
  }

  /** What {@link #takeEffect} needs of an entry, which may have megabytes of hashes. */
  private static SavedWithdrawal outlineOf(SavedWithdrawal entry) {
    return SavedWithdrawal.newBuilder()
        .setId(entry.getId())
        .setAddress(entry.getAddress())
        .setClockMillis(entry.getClockMillis())
        .addAllStretches(entry.getStretchesList())
        .addAllDropped(Iterables.limit(entry.getDroppedList(), 1))
        .addAllBars(
            Lists.transform(entry.getBarsList(), bar -> Bars.of(List.of(), bar.getUntilMillis())))
        .build();
  }

  private void takeEffect(SavedWithdrawal committed) {
    noteCarriedOut(committed.getId());
    noteExpiry(committed);
    formerStretches.addAll(committed.getStretchesList());
    erasures.note(committed);
  }

  RecentErasures erasures() {
    return erasures;
  }

  /** No record that is dated later is barred by an erasure. Returns at once. */
  public long erasedUntilMillis() {
    return erasedUntilMillis;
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
    return Collections.unmodifiableList(formerStretches);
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
    pending.add(outlineOf(entry));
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
  }

  /**
   * Keeps the pending entries if their withdrawals were committed, or else drops them. It must
   * precede the publishing of any head, and asks the database, which alone knows after a failure.
   */
  void settle(Connection connection) throws SQLException, StoreException {
    if (isSettled) {
      return;
    }
    WithdrawalIds.all(connection).forEach(this::noteCarriedOut);
    // A store that was restored on another machine has bars whose entries are lost.
    erasedUntilMillis = Bars.lastMillis(connection, true);
    pending.stream().filter(entry -> carriedOut.contains(entry.getId())).forEach(this::takeEffect);
    pending.clear();
    JournalFile journal = file;
    if (journal != null) {
      try {
        FormerJournal.settleDraft(journal, entry -> isCommitted(entry, connection));
        if (journal.hasPending()) {
          journal.settle(entry -> isCommitted(entry, connection));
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
    settle(connection);
    long due = firstExpiryMillis;
    if (journal == null || due >= retainedFrom) {
      return;
    }
    firstExpiryMillis = Long.MAX_VALUE;
    if (!tryToRewrite(journal, entry -> noteExpiry(lessExpired(entry, retainedFrom)))) {
      firstExpiryMillis = due;
    }
  }

  /** Neither a start nor retention may wait for room on a full disk. */
  private static boolean tryToRewrite(JournalFile journal, JournalFile.Rewrite rewrite) {
    try {
      journal.rewrite(rewrite);
      return true;
    } catch (IOException e) {
      LOG.warn("Cannot write {} anew: {}", journal.path(), e.getMessage());
      return false;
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
