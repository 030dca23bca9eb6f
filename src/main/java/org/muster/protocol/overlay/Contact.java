package org.muster.protocol.overlay;

import java.util.ArrayList;
import java.util.List;
import org.muster.core.runtime.Cancellable;

/** What this peer believes about one other. */
final class Contact {
  static final long NEVER = Long.MIN_VALUE / 2;

  private static final long ASSUMED_ROUND_TRIP_MILLIS = 250;

  final String site;
  Route route;
  boolean linked;
  boolean suspected;

  /** It had been heard before, and is suspected because a dial failed rather than for silence. */
  boolean refused;

  /** A neighbour has found it silent since it was last heard, and has told the others. */
  boolean doubted;

  long heardAt = NEVER;
  long hurriedAt = NEVER;
  long wantedAt;
  long dialledAt;
  long suspectedAt;

  /** When it was first heard, or last came back from a real absence. */
  long arrivedAt;

  int retries;

  /** Those who wait for the outcome of a second look. */
  final List<Runnable> onlookers = new ArrayList<>(0);

  /** While a probe is unanswered, the verdict; while suspected, the next retry. */
  Cancellable timer = Cancellable.NOTHING;

  boolean awaited;

  private double roundTripMillis = -1;
  private double variationMillis;

  Contact(String site) {
    this.site = site;
    this.route = Route.direct(site);
  }

  /** Smooths as TCP does, and returns by how much the sample was above the usual. */
  double sampleRoundTrip(long millis) {
    if (roundTripMillis < 0) {
      roundTripMillis = Math.min(millis, ASSUMED_ROUND_TRIP_MILLIS);
    }
    double excess = millis - roundTripMillis;
    variationMillis += (Math.abs(excess) - variationMillis) / 4;
    roundTripMillis += excess / 8;
    return excess;
  }

  long longRoundTripMillis() {
    return roundTripMillis < 0
        ? ASSUMED_ROUND_TRIP_MILLIS
        : (long) (roundTripMillis + 2 * variationMillis);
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
