package org.muster.protocol.overlay;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;

/** What this peer knows about one other. Only {@link FailureDetector} changes it. */
final class Contact {
  static final long NEVER = Long.MIN_VALUE / 2;

  /** The failure detector's states. The package's comment gives the transitions. */
  enum State {
    /** Nothing speaks against the site. A site that has never been tried starts here. */
    TRUSTED,

    /** A probe is unanswered, and its timeout is running. */
    PROBED,

    /** Like {@link #PROBED}, but a neighbour has already told everyone that the site is silent. */
    DOUBTED,

    /** Suspected for an unknown reason. The site may be down, or only the way to it may be cut. */
    SILENT,

    /** Suspected, but its machine acknowledges what is sent, so its process is standing still. */
    STALLED,

    /** Suspected because a dial failed at once. Across a cut, it would have met silence. */
    REFUSED,

    /** A neighbour that refused a dial. It will dial this peer itself when it starts again. */
    GONE;

    boolean isAwaited() {
      return this == PROBED || this == DOUBTED;
    }

    boolean isSuspected() {
      return this != TRUSTED && !isAwaited();
    }
  }

  /** What is known about the direct link, whichever route is in use. */
  enum Link {
    /** There is no link, or it is still being dialled. */
    NONE,

    /** The link is new, or a probe has come back on it since the site was last suspected. */
    TWO_WAY,

    /** Frames may come in on the link, but it is not known whether any get out. */
    UNPROVEN
  }

  final String site;
  final RoundTrip roundTrip = new RoundTrip();
  State state = State.TRUSTED;
  Link link = Link.NONE;
  Route route;

  /** A way round a cut, through a peer that was last known to reach the site. */
  @Nullable Route suggestedRoute;

  /** The timeout while the site is awaited, and the next retry while it is suspected. */
  Cancellable timer = Cancellable.NOTHING;

  /** The callbacks that wait for the outcome of a second look. */
  final List<Runnable> onlookers = new ArrayList<>(0);

  /** Whether the timeout that is running was started because a cut seemed to have healed. */
  boolean isAwaitedSinceHealing;

  /** When the timeout that is running began, and when it ends. */
  long awaitedAt;

  long dueAt;

  long heardAt = NEVER;
  long hurriedAt = NEVER;
  long lookedAt = NEVER;
  long retriedAt = NEVER;
  long wantedAt;
  long suspectedAt;

  /**
   * When the site was first suspected since it was last heard. A healed partition does not reset
   * it.
   */
  long missedAt = NEVER;

  /** When the site was first heard, or last came back from a real absence. */
  long arrivedAt;

  /** When the site was last dialled, or its link was last known to work. */
  long triedAt;

  Contact(String site) {
    this.site = site;
    this.route = Route.direct(site);
  }

  boolean hasLink() {
    return link != Link.NONE;
  }

  boolean isRelayed() {
    return route.relay() != null;
  }

  boolean wasEverHeard() {
    return heardAt != NEVER;
  }
}
