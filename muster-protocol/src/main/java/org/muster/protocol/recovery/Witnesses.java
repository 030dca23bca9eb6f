package org.muster.protocol.recovery;

import java.util.List;
import org.muster.core.roster.Member;
import org.muster.protocol.overlay.Overlay;

/**
 * Chooses the witnesses, which are the members that remember this site's snapshots. They are the
 * members nearest to its ID, so they share its cell and have links to it.
 */
final class Witnesses {
  static final int COUNT = 8;

  private Witnesses() {}

  /**
   * Returns the witnesses and then as many substitutes, nearest first. Asking them all also finds
   * those who were witnesses before nearer members joined.
   */
  static List<String> withSubstitutes(Overlay overlay) {
    return overlay.roster().find(overlay.self()).stream()
        .flatMap(self -> overlay.nearest(self.id(), 2 * COUNT + 1).stream())
        .map(Member::site)
        .filter(site -> !site.equals(overlay.self()))
        .toList();
  }

  /**
   * Returns the members to send a note to. Substitutes replace suspected witnesses, unless everyone
   * is suspected.
   */
  static List<String> toTell(Overlay overlay) {
    List<String> all = withSubstitutes(overlay);
    List<String> alive = all.stream().filter(site -> !overlay.detector().suspects(site)).toList();
    return (alive.isEmpty() ? all : alive).stream().limit(COUNT).toList();
  }
}
