package org.muster.protocol.health;

import java.util.List;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.overlay.FailureDetector;
import org.muster.protocol.overlay.Overlay;

/**
 * Whether other peers are alive, within reach and fit to work. Any of these beliefs may be wrong,
 * so they decide only whom a role waits for, and never what an answer holds.
 */
public final class PeerHealth {
  private final Overlay overlay;
  private final FailureDetector detector;

  public PeerHealth(Overlay overlay) {
    this.overlay = overlay;
    this.detector = overlay.detector();
  }

  /** Whether the site has stopped answering. False for one that has never been tried. */
  public boolean isSuspected(String site) {
    return detector.suspects(site);
  }

  /** Whether the site has been suspected for too long for a busy moment to be the cause. */
  public boolean isAbsent(String site) {
    return detector.isAbsent(site);
  }

  /** Whether the site has been silent for longer than a restart takes. */
  public boolean isLongSilent(String site) {
    return detector.isLongSilent(site);
  }

  /** Until when a busy moment could explain a suspected site's silence. */
  public long mayBeBusyUntil(String site) {
    return detector.mayBeBusyUntil(site);
  }

  /** Whether the site has been heard on a link or through a relay, and is not suspected. */
  public boolean isReachable(String site) {
    return detector.isReachable(site);
  }

  public boolean isLinkedDirectly(String site) {
    return detector.isLinkedDirectly(site);
  }

  /**
   * Tells which sites could probably be reached now. A peer never deals with most members, and
   * knows nothing against them unless it is cut off.
   */
  public Predicate<String> presumedReachable() {
    boolean isCutOff = overlay.neighbours().stream().allMatch(detector::suspects);
    return site ->
        site.equals(overlay.self()) || isReachable(site) || !(isCutOff || isSuspected(site));
  }

  /** Whether the site gets a processor only now and then, unlike most of the others. */
  public boolean isStarved(String site) {
    return overlay.links().isStarved(site);
  }

  /** Asks these sites for a sign of life, and returns the moment by which it should have come. */
  public long lookAfresh(List<String> sites) {
    sites.forEach(detector::lookAfresh);
    return overlay.loop().now() + FailureDetector.FRESH_LOOK_MILLIS;
  }

  public boolean hasHeardSince(String site, long moment) {
    return detector.hasHeardSince(site, moment);
  }

  /** See {@link FailureDetector#takeSecondLook}. */
  public boolean takeSecondLook(String site, Runnable over) {
    return detector.takeSecondLook(site, over);
  }

  /** See {@link FailureDetector#limitTimeouts}. */
  public Cancellable limitTimeouts(long millis) {
    return detector.limitTimeouts(millis);
  }

  /** See {@link FailureDetector#suggestRelay}. */
  public void suggestRelay(String site, String relay) {
    detector.suggestRelay(site, relay);
  }
}
