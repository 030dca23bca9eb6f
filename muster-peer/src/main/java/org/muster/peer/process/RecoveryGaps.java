package org.muster.peer.process;

import java.util.ArrayList;
import java.util.List;
import org.muster.protocol.recovery.Reboot;
import org.muster.protocol.recovery.Recovery;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.reading.Head;

/**
 * The gaps that follow from a site's lost disks and reboots. They are in no batch, since the
 * sequence goes on from what the disk holds.
 */
final class RecoveryGaps {
  private RecoveryGaps() {}

  static List<Gap> of(Recovery recovery, Head head) {
    long oldest = Math.max(0, head.retainedFromMillis());
    List<Gap> gaps = new ArrayList<>();
    add(gaps, oldest, recovery.lostUntilMillis(), GapCause.LOST_LOGS);
    for (Reboot reboot : recovery.reboots()) {
      long from =
          reboot.getUnconfirmed()
              ? oldest
              : Math.max(oldest, reboot.getLastWriteMillis() - Gap.LONGEST_LAG.toMillis());
      add(gaps, from, reboot.getStartMillis(), GapCause.REBOOTED);
    }
    return gaps;
  }

  private static void add(List<Gap> gaps, long fromMillis, long toMillis, GapCause cause) {
    if (fromMillis < toMillis) {
      gaps.add(new Gap(null, fromMillis, toMillis, cause, null));
    }
  }
}
