package org.muster.store;

import com.google.common.primitives.Longs;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import org.muster.store.batches.Withdrawal;
import org.muster.store.errors.StoreException;
import org.muster.store.reading.Head;
import org.muster.store.reading.TableReader;

/**
 * Drops a store's oldest log records, by their age and by the room that they take.
 *
 * <p>Age moves a mark, which new snapshots carry as {@code retained_from} and in their IDs. The
 * limit on size makes a {@link Withdrawal}, which hides no record that comes later, however it is
 * dated. The records are deleted once no open snapshot shows them. Blocklists stay.
 */
public final class Retention {
  public static final Duration DEFAULT_AGE = Duration.ofDays(7);

  /** The mark moves in steps, since each move gives the same batches a new snapshot ID. */
  private static final long STEP_MILLIS = Duration.ofHours(1).toMillis();

  /** However small the limit on size, the site must still be able to answer about the present. */
  private static final long ALWAYS_KEPT_MILLIS = Duration.ofMinutes(1).toMillis();

  private static final double FILL_AFTER_DROPPING = 0.8;

  /** No more of the logs goes before their room is measured again. */
  private static final double LARGEST_STEP = 0.75;

  private record Step(long beforeMillis, boolean isLast) {}

  /** Questions are paused to free room once the logs take this share of their limit. */
  private static final double FILL_WORTH_A_PAUSE = 1.1;

  /** They are also paused once so many checks in a row could not free it. */
  private static final int CHECKS_WORTH_A_PAUSE = 60;

  /** The same, while the files hold rows that the operator has withdrawn. */
  private static final int CHECKS_THAT_AN_ERASURE_WAITS = 3;

  private final SiteStore store;
  private final Duration maxAge;
  private final OptionalLong maxBytes;
  private long checkedCutoff = Head.NEVER;
  private long forgottenBefore;
  private int checksInVain;
  private volatile double shareOfLimit;

  public Retention(SiteStore store, Duration maxAge, OptionalLong maxBytes) {
    this.store = store;
    this.maxAge = maxAge;
    this.maxBytes = maxBytes;
  }

  /**
   * To be called about once a minute, by one thread at a time. Mostly it finds nothing to do.
   *
   * @param nowMillis must not be ahead: what it makes look old is gone for good. See {@link
   *     RetentionClock#believe}
   */
  public void apply(long nowMillis) throws StoreException {
    long cutoff = Math.floorDiv(nowMillis - maxAge.toMillis(), STEP_MILLIS) * STEP_MILLIS;
    // A younger store holds old records only if someone has imported them, to look at them.
    if (cutoff != checkedCutoff && store.createdAtMillis() <= nowMillis - maxAge.toMillis()) {
      dropBefore(cutoff);
      checkedCutoff = cutoff;
    }
    applySizeLimit();
  }

  /**
   * Forgets the batches before that one, with their idempotency keys, if they are also older than
   * the logs that are kept. Their dates alone cannot be trusted: a slow clock may have given them.
   */
  public void forgetBatchesBefore(long sequence, long nowMillis) throws StoreException {
    if (sequence != forgottenBefore) {
      store.forgetBatchesBefore(sequence, nowMillis - maxAge.toMillis() - STEP_MILLIS);
      forgottenBefore = sequence;
    }
  }

  /** The part that needs no true clock. */
  public void applySizeLimit() throws StoreException {
    checksInVain++;
    try {
      if (freeRoom() && maxBytes.isPresent()) {
        fit(maxBytes.getAsLong());
      }
    } catch (Purge.BytesRemainException e) {
      // The limit must not wait for work that may itself be waiting for room.
      if (maxBytes.isPresent()) {
        fit(maxBytes.getAsLong());
      }
      throw e;
    }
  }

  /**
   * Frees the room of dropped records, and returns false if questions are in the way. Then call it
   * again in a second or so, on the thread that applies retention. If the room is badly needed, it
   * waits for the running questions, and makes new ones wait.
   */
  public boolean freeRoom() throws StoreException {
    boolean isFreed = store.reorganiser().deleteHiddenRecords();
    // While a snapshot still shows those records, a pause would free nothing.
    if (!isFreed && !store.reorganiser().isReadingHiddenRecords() && isWorthAPause()) {
      checksInVain = 0;
      isFreed = store.reorganiser().deleteHiddenRecordsInAPause();
    }
    if (isFreed) {
      checksInVain = 0;
    }
    return isFreed;
  }

  /**
   * The share of the size limit that the logs took when it was last applied, or 0 without a limit.
   */
  public double shareOfLimit() {
    return shareOfLimit;
  }

  private boolean isWorthAPause() throws StoreException {
    return checksInVain
            >= (store.reorganiser().hasWithdrawnRowsOnDisk()
                ? CHECKS_THAT_AN_ERASURE_WAITS
                : CHECKS_WORTH_A_PAUSE)
        || (maxBytes.isPresent()
            && store.onWriter(LogSizes::inFile) > FILL_WORTH_A_PAUSE * maxBytes.getAsLong());
  }

  /** Drops records in steps, for as long as it can measure what the last has freed. */
  private void fit(long limit) throws StoreException {
    store.emptyBatchLog();
    boolean needsMore = true;
    while (needsMore) {
      Head head = store.head();
      // Hidden records would be weighed, and others dropped in their place.
      if (!store.reorganiser().hasDeletedAllThatIsHiddenBy(head)) {
        return;
      }
      Optional<Step> step = store.read(reader -> nextStep(limit, reader));
      needsMore =
          step.isPresent()
              && take(step.get(), head)
              && store.reorganiser().deleteHiddenRecords()
              && !step.get().isLast();
    }
  }

  /** Returns whether it has dropped any. */
  private boolean take(Step step, Head head) throws StoreException {
    long present = Math.max(System.currentTimeMillis(), head.times().newestMillis());
    // Lines are remembered by their second. If one were split, an import would skip its dropped
    // part.
    long before =
        Longs.min(
            step.beforeMillis(),
            Math.floorDiv(present - ALWAYS_KEPT_MILLIS, 1_000) * 1_000,
            Math.floorDiv(head.times().newestMillis(), 1_000) * 1_000 + 1_000);
    return head.oldestRecord().filter(oldest -> oldest < before).isPresent()
        && store.dropForRoom(before, head.cuts());
  }

  private Optional<Step> nextStep(long limit, TableReader reader) throws SQLException {
    long inFile = LogSizes.inFile(reader.connection());
    if (inFile <= limit) {
      shareOfLimit = (double) inFile / limit;
      return Optional.empty();
    }
    LogSizes sizes = new LogSizes(reader);
    long bytes = Math.min(inFile, sizes.bytes());
    shareOfLimit = Math.min(1, (double) bytes / limit);
    if (bytes <= limit) {
      return Optional.empty();
    }
    long excess = bytes - (long) (FILL_AFTER_DROPPING * limit);
    long most = (long) (LARGEST_STEP * bytes);
    return sizes.millisThatFree(Math.min(excess, most)).stream()
        .mapToObj(millis -> new Step(millis, excess <= most))
        .findFirst();
  }

  /** A snapshot keeps its ID unless something really is dropped. */
  private void dropBefore(long millis) throws StoreException {
    Head head = store.head();
    if (head.oldestRecord().filter(oldest -> oldest < millis).isPresent()) {
      // A mark beyond the newest record would drop no more, and hide records yet to come.
      store.retainFrom(Math.min(millis, head.times().newestMillis() + 1));
    }
    store.dropDoubtsBefore(millis);
  }
}
