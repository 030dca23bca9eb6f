package org.muster.store;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.core.schema.Row;
import org.muster.store.WithdrawalMessages.Bar;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.WithdrawalMessages.SavedWithdrawals;
import org.muster.store.WithdrawalMessages.Stretch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's withdrawals in a file that is not restored with it, so that an older copy of the
 * store can repeat those that it lacks. The file's next version is written before a withdrawal is
 * committed, and takes its place before anyone sees the result. Both happen in the store's turn.
 */
public final class WithdrawalJournal {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalJournal.class);

  private final SiteStore store;

  /** An entry with the ID 0 has only bars, so no store needs to repeat it. */
  private final CopyOnWriteArrayList<Long> carriedOut = new CopyOnWriteArrayList<>(List.of(0L));

  private volatile @Nullable Path file;
  private volatile boolean isSettled = true;
  private volatile long sequenceAtOpening;
  private volatile List<Stretch> formerStretches = List.of();

  WithdrawalJournal(SiteStore store) {
    this.store = store;
  }

  /** Repeats the file's withdrawals that the store lacks. Call it before any batch or question. */
  public void open(Path file) throws IOException {
    this.file = file;
    sequenceAtOpening = store.head().sequence();
    isSettled = false;
    store.settleWithdrawals();
    for (SavedWithdrawal withdrawal : upgrade(file)) {
      store.recentErasures().note(withdrawal);
      if (!carriedOut.contains(withdrawal.getId())) {
        long rows = store.repeat(withdrawal).withdrawnRows();
        carriedOut.add(withdrawal.getId());
        LOG.info("Repeated a withdrawal that these logs lacked. It took {} rows.", rows);
      }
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
    return carriedOut.stream().mapToLong(id -> id).reduce(0, (all, id) -> all ^ id);
  }

  /** Whether the store has all the withdrawals of an earlier {@link #digest}. Returns at once. */
  public boolean includes(long digest) {
    long rest = digest;
    for (Iterator<Long> ids = carriedOut.iterator(); rest != 0 && ids.hasNext(); ) {
      rest ^= ids.next();
    }
    return rest == 0;
  }

  /** Writes the file's next version, with withdrawals that are about to be committed. */
  void draft(List<SavedWithdrawal> withdrawals) throws StoreException {
    isSettled &= withdrawals.isEmpty();
    Path journal = file;
    if (journal == null || withdrawals.isEmpty()) {
      return;
    }
    try {
      write(
          draftOf(journal),
          Iterables.concat(Lists.transform(read(journal), this::lessExpired), withdrawals));
    } catch (IOException e) {
      throw new StoreException(
          "Nothing was withdrawn, since %s cannot be written (%s): make room on its disk."
              .formatted(journal, e.getMessage()),
          e);
    }
  }

  /** Drops may be routine, so one keeps only its ID once retention would take its records. */
  private SavedWithdrawal lessExpired(SavedWithdrawal entry) {
    return entry.getDroppedCount() > 0
            && entry.getBars(0).getUntilMillis() < store.head().retainedFromMillis()
        ? SavedWithdrawal.newBuilder().setId(entry.getId()).build()
        : entry;
  }

  /** Puts a draft in the file's place if its withdrawals were committed, or else deletes it. */
  void settle(Connection connection) throws SQLException, StoreException {
    if (isSettled) {
      return;
    }
    carriedOut.addAllAbsent(WithdrawalIds.all(connection));
    Path journal = file;
    try {
      if (journal != null && Files.isRegularFile(draftOf(journal))) {
        List<SavedWithdrawal> drafted = read(draftOf(journal));
        if (!drafted.isEmpty() && isCommitted(drafted.getLast(), connection)) {
          DurableFiles.move(draftOf(journal), journal);
        } else {
          DurableFiles.delete(draftOf(journal));
        }
      }
    } catch (IOException e) {
      throw new StoreException(
          "Cannot replace %s (%s): check its disk.".formatted(journal, e.getMessage()), e);
    }
    isSettled = true;
  }

  private boolean isCommitted(SavedWithdrawal entry, Connection connection) throws SQLException {
    if (entry.getId() != 0) {
      return carriedOut.contains(entry.getId());
    }
    Bar bar = entry.getBars(0);
    return Bars.among(connection, bar.getHashesList()).getOrDefault(bar.getHashes(0), Head.NEVER)
        >= bar.getUntilMillis();
  }

  private static Path draftOf(Path file) {
    return file.resolveSibling(file.getFileName() + ".next");
  }

  /** Returns the file's withdrawals, and saves what had to be added to those of release 0.2.0. */
  private List<SavedWithdrawal> upgrade(Path file) throws IOException {
    List<SavedWithdrawal> found = read(file);
    if (found.isEmpty()) {
      return found;
    }
    long written = Files.getLastModifiedTime(file).toMillis();
    List<SavedWithdrawal> completed =
        store.onWriter(
            connection ->
                FormerErasures.completed(
                    connection, FormerWithdrawals.completed(connection, found), written));
    formerStretches =
        completed.stream().flatMap(saved -> saved.getStretchesList().stream()).toList();
    List<SavedWithdrawal> done =
        completed.stream().filter(saved -> carriedOut.contains(saved.getId())).toList();
    if (!done.isEmpty()) {
      store.uphold(done);
    }
    if (!completed.equals(found)) {
      write(file, completed);
    }
    return completed;
  }

  private static void write(Path file, Iterable<SavedWithdrawal> withdrawals) throws IOException {
    SavedWithdrawals all = SavedWithdrawals.newBuilder().addAllWithdrawals(withdrawals).build();
    DurableFiles.replace(file, all.toByteString(), DurableFiles.OWNER_ONLY);
  }

  private static List<SavedWithdrawal> read(Path file) throws IOException {
    if (!Files.exists(file)) {
      return List.of();
    }
    try {
      return SavedWithdrawals.parseFrom(Files.readAllBytes(file)).getWithdrawalsList();
    } catch (InvalidProtocolBufferException damaged) {
      throw new IOException(
          file
              + " is damaged. Delete it, and if the logs are from a backup, repeat the withdrawals"
              + " and erasures that came after that.",
          damaged);
    }
  }
}
