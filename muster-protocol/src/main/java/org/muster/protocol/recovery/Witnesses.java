package org.muster.protocol.recovery;

import java.util.List;
import org.muster.core.roster.Member;
import org.muster.protocol.overlay.Overlay;

/** Who remembers this site's snapshots. Members near its ID share its cell, so links exist. */
final class Witnesses {
  static final int COUNT = 8;

  private Witnesses() {}

  /**
   * The witnesses and then as many stand-ins, nearest first. Asking them all also finds those who
   * were witnesses before nearer members joined.
   */
  static List<String> withStandIns(Overlay overlay) {
    return overlay.roster().find(overlay.self()).stream()
        .flatMap(self -> overlay.nearest(self.id(), 2 * COUNT + 1).stream())
        .map(Member::site)
        .filter(site -> !site.equals(overlay.self()))
        .toList();
  }

  /** Stand-ins replace the suspected. If everyone is suspected, suspicion is no guide. */
  static List<String> toTell(Overlay overlay) {
    List<String> all = withStandIns(overlay);
    List<String> alive = all.stream().filter(site -> !overlay.detector().suspects(site)).toList();
    return (alive.isEmpty() ? all : alive).stream().limit(COUNT).toList();
  }
}
