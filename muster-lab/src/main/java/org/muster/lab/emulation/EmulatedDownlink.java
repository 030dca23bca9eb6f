package org.muster.lab.emulation;

import java.util.ArrayDeque;
import java.util.Queue;
import org.muster.core.runtime.Loop;
import org.muster.runtime.transport.Pacer;

/**
 * Shares a thin downlink between a peer's connections, a chunk each in turn, as TCP roughly does.
 */
final class EmulatedDownlink {
  private static final int PACKET_BYTES = 1400;

  private final Loop loop;
  private final Pacer pace;
  private final Queue<EmulatedPath> turns = new ArrayDeque<>();
  private boolean timerSet;

  EmulatedDownlink(Loop loop, int megabits) {
    this.loop = loop;
    this.pace = new Pacer(megabits);
  }

  /** The path had nothing waiting, and now has a chunk of this size. */
  void arrived(EmulatedPath path, int bytes) {
    // On a real link a lone packet waits for other packets, not for other senders' whole chunks.
    if (bytes <= PACKET_BYTES && pace.waitMillis() < 50) {
      pace.charge(path.passOne());
      return;
    }
    turns.add(path);
    if (!timerSet) {
      serve();
    }
  }

  private void serve() {
    while (!turns.isEmpty() && pace.allowsMore()) {
      EmulatedPath path = turns.remove();
      pace.charge(path.passOne());
      if (path.hasWaiting()) {
        turns.add(path);
      }
    }
    timerSet = !turns.isEmpty();
    if (timerSet) {
      long wait = pace.waitMillis();
      loop.suspendTicksFor(wait);
      loop.schedule(wait, this::serve);
    }
  }
}
