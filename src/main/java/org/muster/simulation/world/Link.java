package org.muster.simulation.world;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.muster.transport.Frame;

/** What one process has queued for one site. It feeds the wire a chunk at a time, best first. */
final class Link {
  private static final int MICROS_PER_MILLI = 1000;

  /** Of TCP, IP and TLS. */
  private static final int HEADER_BYTES = 80;

  final SimulatedTransport transport;
  final Host remote;
  private final Network network;
  private final PriorityQueue<Outgoing> queue = new PriorityQueue<>(2);
  private @Nullable Wire wire;
  private long queuedCount;
  private long freeAtMicros;
  private boolean waiting;
  private boolean closed;

  Link(SimulatedTransport transport, Host remote, Network network) {
    this.transport = transport;
    this.remote = remote;
    this.network = network;
  }

  void send(Frame frame, long order, Runnable left) {
    Weigher.Load load = network.weigh(frame, order);
    queue.add(new Outgoing(frame, load.order(), queuedCount++, left, load.bytes() + HEADER_BYTES));
    feed();
  }

  boolean needsConnection() {
    return wire == null && !closed;
  }

  boolean uses(Wire candidate) {
    return candidate.equals(wire);
  }

  /** A new connection replaces any old one, which the other end has forgotten. */
  void connected(Wire fresh) {
    wire = fresh;
    transport.loop.execute(
        () -> {
          if (!closed) {
            transport.receiver().heard(remote.site());
            feed();
          }
        });
  }

  void feed() {
    while (!waiting && wire != null && wire.hasRoom() && !queue.isEmpty()) {
      long now = network.events.now();
      long busyMillis = freeAtMicros / MICROS_PER_MILLI - now;
      if (busyMillis > 0) {
        waiting = true;
        transport.loop.schedule(busyMillis, this::wake);
        return;
      }
      sendChunk(wire, now);
    }
  }

  private void wake() {
    waiting = false;
    feed();
  }

  private void sendChunk(Wire onto, long now) {
    Line up = transport.host.upward;
    Line down = remote.downward;
    Outgoing next = queue.element();
    long size = Math.min(next.unsent, Math.min(up.chunkBytes(), down.chunkBytes()));
    long start = Math.max(freeAtMicros, now * MICROS_PER_MILLI);
    freeAtMicros = Math.max(up.book(start, size), down.book(start, size));
    long leavesAt = freeAtMicros / MICROS_PER_MILLI;
    next.unsent -= size;
    if (next.unsent > 0) {
      onto.carry(leavesAt, size, null);
      return;
    }
    queue.remove();
    onto.carry(leavesAt, size, next.frame);
    transport.loop.schedule(leavesAt - now, next.left);
  }

  /** A process that dies may not have handed its last frames to the kernel. */
  void loseLastFramesByChance() {
    if (wire != null && network.random.nextBoolean()) {
      wire.sever();
    }
  }

  void close(boolean withReset) {
    closed = true;
    if (wire != null && withReset) {
      wire.reset();
    }
    wire = null;
    while (!queue.isEmpty()) {
      transport.loop.execute(queue.remove().left);
    }
  }

  private static final class Outgoing implements Comparable<Outgoing> {
    final Frame frame;
    final long order;
    final long number;
    final Runnable left;
    long unsent;

    Outgoing(Frame frame, long order, long number, Runnable left, long size) {
      this.frame = frame;
      this.order = order;
      this.number = number;
      this.left = left;
      unsent = size;
    }

    @Override
    public int compareTo(Outgoing other) {
      return order != other.order
          ? Long.compare(order, other.order)
          : Long.compare(number, other.number);
    }
  }
}
