package org.muster.peer.process;

import java.util.ArrayList;
import java.util.List;
import org.muster.protocol.recovery.Reboot;
import org.muster.protocol.recovery.Recovery;
import org.muster.store.Losses;
import org.muster.store.Losses.Loss;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.reading.Head;

/** Turns a site's lost disks and reboots into the store's {@link Losses}. */
final class RecoveryGaps {
  private RecoveryGaps() {}

  static List<Loss> of(Recovery recovery, Head head) {
    long oldest = Math.max(0, head.retainedFromMillis());
    List<Loss> losses = new ArrayList<>();
    long lostUntil = recovery.lostUntilMillis();
    if (lostUntil > 0) {
      Gap span = span(oldest, lostUntil, GapCause.LOST_LOGS);
      losses.add(new Loss(span, recovery.lastBatchBeforeLoss(), true));
    }
    for (Reboot reboot : recovery.reboots()) {
      long from =
          reboot.getUnconfirmed()
              ? oldest
              : Math.max(oldest, reboot.getLastWriteMillis() - Gap.LONGEST_LAG.toMillis());
      losses.add(
          new Loss(
              span(from, reboot.getStartMillis(), GapCause.REBOOTED),
              reboot.hasLastBatch() ? reboot.getLastBatch() : Losses.NO_BATCH,
              reboot.getUnconfirmed()));
    }
    return losses;
  }

  private static Gap span(long fromMillis, long toMillis, GapCause cause) {
    return new Gap(null, Math.min(fromMillis, toMillis), toMillis, cause, null);
  }
}
