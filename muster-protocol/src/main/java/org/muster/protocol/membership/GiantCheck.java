package org.muster.protocol.membership;

import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this site is a giant, and keeps its roster record saying so. A giant's large
 * contributions fill its link, as under a flood. Askers then take a second pass to spare it, which
 * costs every site, so a site with a fast link or a quiet pact says nothing.
 */
public final class GiantCheck {
  private static final Logger LOG = LoggerFactory.getLogger(GiantCheck.class);

  /** Without a flood, even the largest site seldom sends this much for a question. */
  private static final long LARGE_BYTES = 1 << 20;

  private static final long PERIOD_MILLIS = 10_000;

  /** A few heavy questions are large at every site. */
  private static final int LEAST_LARGE = 10;

  private static final double FULL_SHARE = 0.7;

  /** A giant that is spared still sends about a third as much, so it stays one down to this. */
  private static final double EASY_SHARE = 0.15;

  private static final long HOLD_MILLIS = 300_000;

  private final Overlay overlay;
  private final Membership membership;
  private long periodStart;
  private int large;
  private double millisOnLink;
  private long strainedAt;

  public GiantCheck(Overlay overlay, Membership membership) {
    this.overlay = overlay;
    this.membership = membership;
    periodStart = overlay.loop().now();
    strainedAt = periodStart;
  }

  /** Counts a contribution that this site has made. */
  public void count(int bytes) {
    Roster roster = overlay.roster();
    Member self = roster.find(overlay.self()).orElse(null);
    if (self == null) {
      return;
    }
    long now = overlay.loop().now();
    if (now - periodStart > PERIOD_MILLIS && !isLinkStillFull(now)) {
      periodStart = now;
      large = 0;
      millisOnLink = 0;
    }
    if (bytes >= LARGE_BYTES) {
      large++;
      millisOnLink += bytes * 8e-3 / self.linkMegabits();
    }
    if (millisOnLink > EASY_SHARE * PERIOD_MILLIS) {
      strainedAt = now;
    }
    boolean isGiant =
        self.giant()
            ? now - strainedAt < HOLD_MILLIS
            : large >= LEAST_LARGE && millisOnLink > FULL_SHARE * PERIOD_MILLIS;
    if (isGiant != self.giant()) {
      LOG.info(
          "{} {} more rows than its link can carry",
          self.site(),
          isGiant ? "has" : "no longer has");
      membership.publish(
          Records.declare(roster, self, move -> move.setGiant(isGiant), overlay.notary()), _ -> {});
    }
  }

  /**
   * A period lasts while its large contributions keep the link behind. The line starts questions
   * only as fast as they end, so a full link may never be offered ten in a fixed time. A checked
   * contribution crosses the link twice, so half the share can fill it.
   */
  private boolean isLinkStillFull(long now) {
    return overlay.links().backlogMillis() > 0
        && millisOnLink > FULL_SHARE / 2 * (now - periodStart);
  }
}
