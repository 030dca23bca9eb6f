package org.muster.protocol.query.role;

import java.util.Optional;
import java.util.function.Predicate;
import org.muster.core.query.Audience;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.protocol.dht.Dht;
import org.muster.protocol.dht.Key;
import org.muster.protocol.overlay.Cells;

/**
 * The members that may check one holder's steps, and the order in which they are asked.
 *
 * <p>The first is the other owner of the holder's pair of slots. It is linked to the root and to
 * the holder already, and has a fast link. The order comes from the roster and from what the peer
 * that picks has seen for itself. No signature, output or report of the holder enters it.
 *
 * <p>Further checkers come from the holder's cell, and then from the following cells in turn. The
 * first few of those are <em>near</em>. A holder shows to a member of any other only what the root
 * could have had sent there anyway. So a root cannot pool every cell's rows at one accomplice.
 */
public final class CheckerPool {
  /** Further cells are near until they have so many members. */
  private static final int LEAST_OUTSIDERS = 16;

  private final Context context;
  private final Query query;
  private final String holder;
  private final int home;

  public CheckerPool(Context context, Query query, String holder) {
    this.context = context;
    this.query = query;
    this.holder = holder;
    this.home = Cells.prefixOf(Member.idOf(holder), query.getCellBits());
  }

  boolean isNear(String site) {
    Cells cells = new Cells(context.overlay().roster(), query.getCellBits());
    int distance = Math.floorMod(cells.cellOf(Member.idOf(site)) - home, cells.count());
    int between = 0;
    for (int step = 1; step < distance && between < LEAST_OUTSIDERS; step++) {
      between += Audience.of(query).among(cells.members((home + step) % cells.count())).size();
    }
    return between < LEAST_OUTSIDERS;
  }

  boolean includes(String site) {
    return !site.equals(holder)
        && context.appointments().mayCheck(site, query)
        && !Audience.of(query).excludes(site, context.overlay().roster());
  }

  /**
   * The first in line among the wanted members that are not suspected. The root and the asking peer
   * come after all others that are near.
   *
   * @param slot the slot of the holder's role, or its partner
   */
  public Optional<String> next(long slot, String root, Predicate<String> isWanted) {
    Predicate<String> isNear = isWanted.and(this::isNear);
    Predicate<String> notTheAsker = isNear.and(site -> !site.equals(query.getAskingSite()));
    Predicate<String> bystander = notTheAsker.and(site -> !site.equals(root));
    return first(slot, bystander.and(site -> !isSlow(site)))
        .or(() -> first(slot, bystander))
        .or(() -> first(slot, notTheAsker))
        .or(() -> first(slot, isNear))
        .or(() -> first(slot, isWanted));
  }

  /** Such a member is spared other roles too. Unlike those, a check can move to the next cell. */
  private boolean isSlow(String site) {
    return context.overlay().roster().find(site).filter(Cells::isFast).isEmpty()
        || context.loads().hasSteppedDown(site)
        || context.loads().isBehindOthers(site);
  }

  private Optional<String> first(long slot, Predicate<String> isWanted) {
    Dht dht = context.dht().confinedTo(query);
    int cells = 1 << query.getCellBits();
    for (int step = 0; step < cells; step++) {
      int cell = (home + step) % cells;
      Optional<String> found =
          dht.choose(Key.inCell(query.getCellBits(), cell, slot), isWanted.and(this::includes));
      if (found.isPresent()) {
        return found;
      }
    }
    return Optional.empty();
  }
}
