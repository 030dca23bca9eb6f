package org.muster.protocol.overlay;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.runtime.Cancellable;

/** What this peer believes about one other. */
final class Contact {
  static final long NEVER = Long.MIN_VALUE / 2;

  final String site;
  final RoundTrip roundTrip = new RoundTrip();
  Route route;
  boolean linked;
  boolean suspected;

  /** It had been heard before, and is suspected because a dial failed rather than for silence. */
  boolean refused;

  /** A neighbour has found it silent since it was last heard, and has told the others. */
  boolean doubted;

  /** While it is suspected: how it looked at the last retry. */
  Absence absence = Absence.UNEXPLAINED;

  long heardAt = NEVER;
  long hurriedAt = NEVER;
  long wantedAt;
  long suspectedAt;

  /** When it was first heard, or last came back from a real absence. */
  long arrivedAt;

  /** Its link is new, or a probe has come back on it since it was last suspected. */
  boolean proven;

  /** When it was last dialled, or its link last seemed to work. */
  long triedSince;

  /** Those who wait for the outcome of a second look. */
  final List<Runnable> onlookers = new ArrayList<>(0);

  /** While a probe is unanswered, the verdict; while suspected, the next retry. */
  Cancellable timer = Cancellable.NOTHING;

  boolean awaited;

  Contact(String site) {
    this.site = site;
    this.route = Route.direct(site);
  }

  void endSecondLook() {
    List<Runnable> waiting = List.copyOf(onlookers);
    onlookers.clear();
    waiting.forEach(Runnable::run);
  }

  void stopTimer() {
    timer.cancel();
    timer = Cancellable.NOTHING;
    awaited = false;
  }
}
