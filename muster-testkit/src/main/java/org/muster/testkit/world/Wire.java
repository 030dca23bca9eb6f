package org.muster.testkit.world;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;
import org.muster.core.transport.Frame;

/**
 * One direction of one TCP connection. Chunks arrive in order. Where they cannot pass they wait and
 * are tried again, and once a socket's buffer of them is waiting the sender has to wait too.
 */
final class Wire {
  private static final int BUFFER_BYTES = 256 << 10;
  private static final int SEGMENT_BYTES = 1_460;
  private static final int FIRST_RETRY_MILLIS = 200;
  private static final int GIVE_UP_MILLIS = 60_000;
  private static final int LONGEST_REORDERING_MILLIS = 2000;

  /** Part of a frame on the wire. Only a frame's last chunk holds the frame itself. */
  private record Chunk(long size, @Nullable Frame frame, Trail trail) {}

  private final SimulatedLink sender;
  private final SimulatedLink receiver;
  private final Network network;
  private final int delayMillis;
  private final ArrayDeque<Chunk> stuck = new ArrayDeque<>(0);
  private Wire reverse = this;
  private long lastArrival;

  /** As in the real transport, only a single segment passes for acknowledged while it travels. */
  private long acknowledgedAt;

  private long firstRetryAt;
  private long unreadBytes;
  private boolean severed;

  private Wire(SimulatedLink sender, SimulatedLink receiver, int delayMillis, Network network) {
    this.sender = sender;
    this.receiver = receiver;
    this.delayMillis = delayMillis;
    this.network = network;
  }

  static void connect(
      SimulatedLink one, SimulatedLink other, int roundTripMillis, Network network) {
    Wire out = new Wire(one, other, roundTripMillis / 2, network);
    Wire back = new Wire(other, one, roundTripMillis - roundTripMillis / 2, network);
    out.reverse = back;
    back.reverse = out;
    one.connected(out);
    other.connected(back);
  }

  boolean hasRoom() {
    return unreadBytes < BUFFER_BYTES;
  }

  boolean isAcknowledged() {
    return stuck.isEmpty()
        && hasRoom()
        && reverse.passes()
        && network.events.now() >= acknowledgedAt;
  }

  boolean isBackingOff() {
    return !stuck.isEmpty() && network.events.now() >= firstRetryAt;
  }

  void carry(long leavesAt, long size, @Nullable Frame frame, Trail cause) {
    lastArrival = leavesAt + delayMillis;
    if (size > SEGMENT_BYTES) {
      acknowledgedAt = lastArrival + reverse.delayMillis;
    }
    Chunk chunk =
        new Chunk(
            size,
            frame,
            sender.transport.isTimed()
                ? cause.then(Trail.Wait.FLIGHT, leavesAt, lastArrival, sender.transport.host)
                : cause);
    network.events.add(lastArrival, () -> arrive(chunk));
  }

  /** Drops all that is still on its way. */
  void sever() {
    severed = true;
  }

  /** Tells the receiver, after what was sent before, that the connection is gone. */
  void reset() {
    network.events.add(
        Math.max(lastArrival, network.events.now() + delayMillis),
        () -> {
          if (passes() && isOpen()) {
            receiver.transport.lose(receiver);
          }
        });
  }

  private boolean passes() {
    return network.passes(sender.transport.host, sender.remote);
  }

  private boolean isOpen() {
    return receiver.uses(reverse);
  }

  private void arrive(Chunk chunk) {
    unreadBytes += chunk.size();
    if (stuck.isEmpty() && passes()) {
      land(chunk);
      return;
    }
    if (stuck.isEmpty()) {
      firstRetryAt = network.events.now() + FIRST_RETRY_MILLIS;
      retryAfter(FIRST_RETRY_MILLIS, network.events.now() + GIVE_UP_MILLIS);
    }
    stuck.add(chunk);
  }

  private void retryAfter(int waitMillis, long giveUpAt) {
    network.after(
        waitMillis,
        () -> {
          if (passes()) {
            while (!stuck.isEmpty()) {
              land(stuck.remove());
            }
          } else if (network.events.now() < giveUpAt && !severed) {
            retryAfter(2 * waitMillis, giveUpAt);
          } else if (sender.uses(this)) {
            sender.transport.lose(sender);
          }
        });
  }

  private void land(Chunk chunk) {
    if (severed) {
      return;
    }
    if (isOpen()) {
      receiver.transport.loop.run(() -> read(chunk));
    } else {
      reverse.reset();
    }
  }

  private void read(Chunk chunk) {
    boolean wasFull = !hasRoom();
    unreadBytes -= chunk.size();
    if (wasFull && hasRoom()) {
      sender.transport.loop.scheduleInWorld(delayMillis, sender::feed);
    }
    Frame frame = chunk.frame();
    if (frame != null) {
      deliverFlakily(chunk, frame);
    } else if (isOpen()) {
      receiver.transport.readPart(receiver.remote.site(), chunk.size(), chunk.trail());
    }
  }

  private void deliverFlakily(Chunk last, Frame frame) {
    Flakiness flakiness = network.flakiness();
    if (network.happens(flakiness.loss())) {
      return;
    }
    if (network.happens(flakiness.duplication())) {
      deliverLate(last, frame);
    }
    if (network.happens(flakiness.breaking())) {
      network.after(0, () -> sender.transport.lose(sender));
    }
    if (network.happens(flakiness.reordering())) {
      deliverLate(last, frame);
    } else if (isOpen()) {
      deliver(last, frame);
    }
  }

  private void deliverLate(Chunk last, Frame frame) {
    receiver.transport.loop.scheduleInWorld(
        network.random.nextInt(LONGEST_REORDERING_MILLIS), () -> deliver(last, frame));
  }

  private void deliver(Chunk last, Frame frame) {
    String from = receiver.remote.site();
    SimulatedLoop loop = receiver.transport.loop;
    network.record(from, sender.remote.site(), frame);
    Runnable receive = () -> receiver.transport.read(from, frame, last.size(), last.trail());
    if (loop.isPaused() || loop.isStopped()) {
      // An observer has just injected a fault.
      loop.run(receive);
    } else {
      receive.run();
    }
  }
}
