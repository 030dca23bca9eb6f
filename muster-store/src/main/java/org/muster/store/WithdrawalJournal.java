package org.muster.store;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.muster.core.files.DurableFiles;
import org.muster.store.WithdrawalMessages.SavedWithdrawal;
import org.muster.store.WithdrawalMessages.SavedWithdrawals;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a store's withdrawals in a file that is not restored with it, so that an older copy of the
 * store can repeat those that it lacks. Thread-safe.
 */
public final class WithdrawalJournal {
  private static final Logger LOG = LoggerFactory.getLogger(WithdrawalJournal.class);

  private final SiteStore store;
  private final CopyOnWriteArrayList<Long> carriedOut = new CopyOnWriteArrayList<>();
  private SavedWithdrawals saved = SavedWithdrawals.getDefaultInstance();
  private @Nullable Path file;

  WithdrawalJournal(SiteStore store) {
    this.store = store;
  }

  /** Repeats the file's withdrawals that the store lacks. Call it before any batch or question. */
  public synchronized void open(Path file) throws IOException {
    carriedOut.addAllAbsent(store.onWriter(WithdrawalIds::all));
    if (Files.exists(file)) {
      saved = read(file);
    }
    for (SavedWithdrawal withdrawal : saved.getWithdrawalsList()) {
      if (!carriedOut.contains(withdrawal.getId())) {
        long rows = store.repeat(withdrawal).withdrawnRows();
        carriedOut.add(withdrawal.getId());
        LOG.info("Repeated a withdrawal that these logs lacked. It took {} rows.", rows);
      }
    }
    this.file = file;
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

  /**
   * Adds one that is committed. It stands even if the file's disk is full, since a withdrawal is
   * how room is made.
   */
  synchronized void add(SavedWithdrawal withdrawal) {
    carriedOut.add(withdrawal.getId());
    if (file == null) {
      return;
    }
    saved = saved.toBuilder().addWithdrawals(withdrawal).build();
    try {
      DurableFiles.replace(file, saved.toByteString(), DurableFiles.OWNER_ONLY);
    } catch (IOException e) {
      LOG.warn(
          "Cannot write {}, so a restore would not repeat this withdrawal: {}", file, e.toString());
    }
  }

  private static SavedWithdrawals read(Path file) throws IOException {
    try {
      return SavedWithdrawals.parseFrom(Files.readAllBytes(file));
    } catch (InvalidProtocolBufferException damaged) {
      throw new IOException(
          file
              + " is damaged. Delete it, and if the logs are from a backup, repeat the withdrawals"
              + " and erasures that came after that.",
          damaged);
    }
  }
}
