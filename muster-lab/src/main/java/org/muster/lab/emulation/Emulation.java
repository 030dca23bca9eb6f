package org.muster.lab.emulation;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * A wide-area network for benchmarks on one machine. Every peer of a pact needs the same seed and
 * round trips. Loss and TCP's slow start are not emulated.
 *
 * @param downlinkMegabits what this peer can take in; 0 for no limit. The uplink setting limits the
 *     other direction
 */
public record Emulation(
    long seed, int minRoundTripMillis, int maxRoundTripMillis, int downlinkMegabits) {
  public Emulation {
    checkArgument(
        0 <= minRoundTripMillis && minRoundTripMillis <= maxRoundTripMillis,
        "Round trips cannot range from %s to %s ms",
        minRoundTripMillis,
        maxRoundTripMillis);
    checkArgument(downlinkMegabits >= 0, "A downlink cannot carry less than nothing");
  }

  /** Spread evenly over the range, and the same from either end. */
  int roundTripMillis(String one, String other) {
    if (minRoundTripMillis == maxRoundTripMillis) {
      return minRoundTripMillis;
    }
    String pair = one.compareTo(other) < 0 ? one + "\n" + other : other + "\n" + one;
    long hash = Hashing.sipHash24(seed, seed).hashString(pair, UTF_8).asLong();
    return minRoundTripMillis + Math.floorMod(hash, maxRoundTripMillis - minRoundTripMillis + 1);
  }
}
