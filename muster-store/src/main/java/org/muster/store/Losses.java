package org.muster.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.plan.Table;
import org.muster.store.batches.Gap;
import org.muster.store.reading.Head;

/**
 * The times from which a site may lack whole batches. Nothing says what those held, so each is a
 * gap in every table: in the logs until retention has passed it, and in the blocklist until that is
 * replaced. They are in no batch, since the sequence goes on from what the disk holds. Thread-safe.
 */
public final class Losses {
  /** The {@link Loss#lastBatch} of one that cannot have cost a list. */
  public static final long NO_BATCH = -1;

  /**
   * One lost disk, or one reboot.
   *
   * @param span of the log records that may be lost
   * @param lastBatch a list that was delivered up to this batch may have had a successor
   * @param outlastsRetention whether that stays in doubt once retention has passed the span
   */
  public record Loss(Gap span, long lastBatch, boolean outlastsRetention) {}

  private record CheckedList(long batch, long currentUntilMillis) {}

  private volatile Supplier<List<Loss>> source = List::of;
  private volatile CheckedList checked = new CheckedList(NO_BATCH, 0);
  private volatile long keptFromMillis = Head.NEVER;

  Losses() {}

  /**
   * Has each manifest ask a source for the losses.
   *
   * @param losses returns at once
   * @return ends that
   */
  public Runnable show(Supplier<List<Loss>> losses) {
    source = losses;
    return () -> source = List::of;
  }

  /**
   * Says that a batch's list is what its files and feeds give, so that it need not be replaced.
   * That takes no batch, which would tie a site to an older disk that it has only tried.
   *
   * @param currentUntilMillis when one of the feeds was first due to be fetched again
   */
  public void listMatchesItsSources(long batch, long currentUntilMillis) {
    checked = new CheckedList(batch, currentUntilMillis);
  }

  /** A site without logs has no mark of retention, which would otherwise end these gaps. */
  void expireBefore(long millis) {
    keptFromMillis = millis;
  }

  /**
   * @param listDeliveredIn the batch that brought the snapshot's list, which may be a later copy
   */
  List<Gap> gapsOf(Head snapshot, long listDeliveredIn) {
    List<Gap> gaps = new ArrayList<>();
    for (Loss loss : source.get()) {
      Gap span = loss.span();
      boolean isKept =
          span.toMillis() >= keptFromMillis && span.toMillis() > snapshot.retainedFromMillis();
      if (isKept) {
        gaps.add(span);
      }
      if ((isKept || loss.outlastsRetention())
          && mayHaveCostAList(loss, snapshot, listDeliveredIn)) {
        gaps.add(new Gap(Table.BLOCKLIST, span.fromMillis(), span.toMillis(), span.cause(), null));
      }
    }
    return gaps;
  }

  private boolean mayHaveCostAList(Loss loss, Head snapshot, long listDeliveredIn) {
    CheckedList list = checked;
    return loss.lastBatch() != NO_BATCH
        && (list.batch() == snapshot.blocklistSequence()
            ? list.currentUntilMillis() <= loss.span().toMillis()
            : listDeliveredIn <= loss.lastBatch());
  }
}
