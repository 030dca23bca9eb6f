package org.muster.protocol.dataflow.asking;

import java.util.Optional;
import java.util.function.Predicate;
import org.muster.core.roster.Member;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.overlay.Cells;

/**
 * Draws a query's key so that its root is the slot's own owner, and fit for the role. A stand-in
 * would have to dial every cell, and find out for itself which of their owners are gone. If no
 * owner can lead at all, a peer always uses the same slot, so that one stand-in has to learn that
 * only once.
 */
final class Keys {
  private static final int MOST_DRAWS = 8;

  /** Until then an owner may still be dialling its slot, and runs cold code. */
  private static final long NEWCOMER_MILLIS = 20_000;

  private Keys() {}

  static long draw(Context context, Cells cells) {
    return drawFor(context, cells, site -> canLead(context, site) && isFit(context, site))
        .or(() -> drawFor(context, cells, site -> canLead(context, site)))
        .orElseGet(() -> drawOnOwnSlot(context, cells));
  }

  private static Optional<Long> drawFor(Context context, Cells cells, Predicate<String> isWanted) {
    int home = cells.cellOf(context.overlay().self());
    for (int draws = 0; draws < MOST_DRAWS; draws++) {
      long key = context.loop().random().nextLong();
      if (cells
          .owner(cells.slotOf(key), home, _ -> true)
          .map(Member::site)
          .filter(isWanted)
          .isPresent()) {
        return Optional.of(key);
      }
    }
    return Optional.empty();
  }

  private static long drawOnOwnSlot(Context context, Cells cells) {
    int slot = cells.slotOf(Member.idOf(context.overlay().self()));
    return (context.loop().random().nextLong() & -cells.slots()) | slot;
  }

  private static boolean canLead(Context context, String site) {
    return site.equals(context.overlay().self())
        ? context.appointments().mayLeadOwnQueries()
        : !context.stragglers().isMute(site);
  }

  private static boolean isFit(Context context, String site) {
    var detector = context.overlay().detector();
    return (site.equals(context.overlay().self()) || detector.isLinked(site))
        && !detector.hasJustArrived(site, NEWCOMER_MILLIS)
        && !context.sparing().isBehindOthers(site);
  }
}
