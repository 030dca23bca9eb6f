package org.muster.testkit.world;

import static java.util.Objects.requireNonNull;

import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;

/**
 * What one process has queued for one site. It feeds the wire a chunk at a time, most urgent first.
 */
final class SimulatedLink {
  /** The headers of TCP, IP and TLS. */
  private static final int HEADER_BYTES = 80;

  final SimulatedTransport transport;
  final Host remote;
  private final Network network;
  private final SimulatedUplink uplink;
  private final PriorityQueue<Outgoing> queue = new PriorityQueue<>(2);
  private @Nullable Wire wire;
  private long lastLeftAt;

  /** True while the last chunk waits for its turn on the receiver's line. */
  private boolean congested;

  private boolean closed;

  SimulatedLink(SimulatedTransport transport, Host remote, Network network) {
    this.transport = transport;
    this.remote = remote;
    this.network = network;
    uplink = transport.uplink;
  }

  Cancellable send(Frame frame, Weigher.Load load, Runnable left, Trail cause) {
    long size = load.bytes() + HEADER_BYTES;
    Outgoing outgoing =
        new Outgoing(
            frame, load.order(), uplink.enter(size), left, size, cause, network.events.now());
    queue.add(outgoing);
    feed();
    return () -> {
      if (outgoing.unsent == size && queue.remove(outgoing)) {
        drop(outgoing);
      }
    };
  }

  boolean needsConnection() {
    return wire == null && !closed;
  }

  boolean isAcknowledged() {
    return wire != null && wire.isAcknowledged();
  }

  boolean isBackingOff() {
    return wire != null && wire.isBackingOff();
  }

  boolean uses(Wire candidate) {
    return candidate.equals(wire);
  }

  /** A new connection replaces any old one, which the other end has forgotten. */
  void connected(Wire fresh) {
    wire = fresh;
    transport.loop.scheduleInWorld(
        0,
        () -> {
          if (!closed) {
            transport.connected(remote.site());
            feed();
          }
        });
  }

  void feed() {
    while (canSend() && uplink.grants(this)) {
      sendChunk();
    }
  }

  boolean canSend() {
    return !queue.isEmpty() && !congested && wire != null && wire.hasRoom();
  }

  Outgoing next() {
    return queue.element();
  }

  void sendChunk() {
    Line up = transport.host.upward;
    Line down = remote.downward;
    long now = network.events.now();
    Outgoing next = next();
    long size = Math.min(next.unsent, Math.min(up.chunkBytes(), down.chunkBytes()));
    long sentAt = up.book(now, size);
    lastLeftAt = Math.max(lastLeftAt, Math.max(sentAt, down.book(now, size)));
    next.unsent -= size;
    uplink.leave(size);
    Trail trail =
        transport.isTimed()
            ? next.cause.then(Trail.Wait.LINK, next.queuedAt, lastLeftAt, congesting(sentAt))
            : Trail.NONE;
    requireNonNull(wire).carry(lastLeftAt, size, next.unsent == 0 ? next.frame : null, trail);
    if (next.unsent == 0) {
      transport.loop.scheduleInWorld(lastLeftAt - now, queue.remove().left);
    }
    if (lastLeftAt > sentAt) {
      congested = true;
      transport.loop.scheduleInWorld(lastLeftAt - now, this::resume);
    }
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
      drop(queue.remove());
    }
  }

  /** The host whose line the last chunk was the later to pass. */
  private Host congesting(long sentAt) {
    return lastLeftAt > sentAt ? remote : transport.host;
  }

  private void resume() {
    congested = false;
    feed();
  }

  private void drop(Outgoing outgoing) {
    uplink.leave(outgoing.unsent);
    transport.loop.scheduleInWorld(0, outgoing.left);
  }

  static final class Outgoing implements Comparable<Outgoing> {
    private final Frame frame;
    private final long order;
    private final long number;
    private final Runnable left;
    private final Trail cause;
    private final long queuedAt;
    private long unsent;

    private Outgoing(
        Frame frame,
        long order,
        long number,
        Runnable left,
        long size,
        Trail cause,
        long queuedAt) {
      this.cause = cause;
      this.queuedAt = queuedAt;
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
