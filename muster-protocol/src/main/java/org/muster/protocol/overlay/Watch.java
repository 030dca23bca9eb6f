package org.muster.protocol.overlay;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;

/**
 * Decides which of the sites that this peer's calls wait for are probed.
 *
 * <p>Any frame is a sign of life, so a probe is wanted only on a link that has fallen silent. In a
 * slow pact that is most links, and probing them all would slow it further. So probes come out of a
 * fixed allowance, and the site that has been silent for longest goes first. A stalled site soon is
 * that one.
 *
 * <p>Only evidence of a fault lifts the allowance, and lateness is none. A site that has timed out
 * has all other silent links probed once, since failures come together. A frame that has provably
 * been lost has probes repeated quickly, for as long as more are found to be lost.
 */
final class Watch {
  private static final long SHORTEST_TURN_MILLIS = 100;
  private static final long LOSS_MEMORY_MILLIS = 10_000;

  /**
   * When a link next wants a probe.
   *
   * @param policy whose allowance pays for it; null if it is owed, as a renewal is
   */
  record Due(OutgoingCalls link, long at, @Nullable RenewalPolicy policy, long heardAt) {}

  private final Loop loop;
  private final Collection<OutgoingCalls> links;
  private final Map<RenewalPolicy, Allowance> allowances = new EnumMap<>(RenewalPolicy.class);
  private Cancellable timer = Cancellable.NOTHING;
  private long timerAt = Long.MAX_VALUE;
  private long turnAt = Contact.NEVER;

  /** The site whose link has lost a frame last, and when. */
  private String lossySite = "";

  private long lossAt = Contact.NEVER;

  /** When any other link last did. */
  private long otherLossAt = Contact.NEVER;

  private boolean probesAll;

  /**
   * @param links a live view of the links that have open calls
   */
  Watch(Loop loop, Collection<OutgoingCalls> links) {
    this.loop = loop;
    this.links = links;
  }

  /** Looks at the links at that moment, if not before. */
  void lookAt(long moment) {
    long at = Math.max(moment, Math.max(loop.now(), turnAt + SHORTEST_TURN_MILLIS));
    if (at < timerAt) {
      timer.cancel();
      timerAt = at;
      timer = loop.schedule(at - loop.now(), this::takeTurn);
    }
  }

  /** A site that calls wait for has timed out. */
  void noteTimeout() {
    probesAll = true;
    lookAt(loop.now());
  }

  /** A frame was lost on a link that has not broken. */
  void noteLoss(String site) {
    if (!site.equals(lossySite)) {
      otherLossAt = lossAt;
      lossySite = site;
    }
    lossAt = loop.now();
    lookAt(loop.now());
  }

  /** One site's word counts only for its own link. Losses on two are a fault of the network. */
  boolean isLosingFramesTo(String site) {
    return loop.now() - (site.equals(lossySite) ? lossAt : otherLossAt) < LOSS_MEMORY_MILLIS;
  }

  private void takeTurn() {
    timerAt = Long.MAX_VALUE;
    turnAt = loop.now();
    List<Due> due = new ArrayList<>();
    long next = Long.MAX_VALUE;
    for (OutgoingCalls link : links) {
      Due probe = link.nextProbe();
      if (probe.at() <= turnAt) {
        due.add(probe);
      } else {
        next = Math.min(next, probe.at());
      }
    }
    due.sort(Comparator.comparingLong(Due::heardAt));
    for (Due probe : due) {
      RenewalPolicy policy = probe.policy();
      if (policy == null || probesAll || allowanceOf(policy).take()) {
        probe.link().probe();
        next = Math.min(next, probe.link().nextProbe().at());
      } else {
        next = Math.min(next, allowanceOf(policy).nextAt());
      }
    }
    probesAll = false;
    lookAt(next);
  }

  private Allowance allowanceOf(RenewalPolicy policy) {
    return allowances.computeIfAbsent(policy, _ -> policy.newAllowance(loop));
  }
}
