package org.muster.testkit.world;

import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;

/** Gives a host's line to the link with the most urgent frame, as the real transport does. */
final class SimulatedUplink {
  private static final Comparator<SimulatedLink> MOST_URGENT =
      Comparator.comparing(SimulatedLink::next);

  private final Line line;
  private final SimulatedLoop loop;
  private final EventQueue events;
  private final Set<SimulatedLink> waiting = new LinkedHashSet<>();
  private boolean turnIsDue;
  private long framesQueued;
  private long unsentBytes;

  SimulatedUplink(Line line, SimulatedLoop loop, EventQueue events) {
    this.line = line;
    this.loop = loop;
    this.events = events;
  }

  /** Numbers a frame, so that equal orders leave in turn. */
  long enter(long bytes) {
    unsentBytes += bytes;
    return framesQueued++;
  }

  void leave(long bytes) {
    unsentBytes -= bytes;
  }

  long backlogMillis() {
    return line.millisFor(unsentBytes);
  }

  /** Says whether the link may send a chunk now. If not, it is fed when its turn comes. */
  boolean grants(SimulatedLink link) {
    if (!turnIsDue && busyMillis() <= 0) {
      return true;
    }
    waiting.add(link);
    if (!turnIsDue) {
      turnIsDue = true;
      loop.scheduleInWorld(busyMillis(), this::takeTurns);
    }
    return false;
  }

  private void takeTurns() {
    waiting.removeIf(link -> !link.canSend());
    while (!waiting.isEmpty() && busyMillis() <= 0) {
      SimulatedLink first = Collections.min(waiting, MOST_URGENT);
      first.sendChunk();
      if (!first.canSend()) {
        waiting.remove(first);
      }
    }
    turnIsDue = !waiting.isEmpty();
    if (turnIsDue) {
      loop.scheduleInWorld(busyMillis(), this::takeTurns);
    }
  }

  private long busyMillis() {
    return line.freeAtMillis() - events.now();
  }
}
