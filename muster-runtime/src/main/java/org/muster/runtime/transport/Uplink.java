package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.Outbox.Queued;

/**
 * Decides which link writes next: the one with the most urgent frame, at the site's declared pace.
 * A backlog then waits here, where urgent frames can pass it, and not in a router.
 *
 * <p>Writing happens after the callback that queued the frames, with one flush for each socket.
 */
final class Uplink {
  /** At any peer of 1g or more, a frame of the largest size must find room beside others. */
  private static final long LEAST_LINK_WEIGHT = Transport.MAX_FRAME_BYTES * 5L / 4;

  /**
   * The part of the queue that is kept for urgent frames, so that a queue full of rows does not
   * make the peer look dead.
   */
  private static final long URGENT_RESERVE = 1 << 20;

  /** After writing this much, the uplink lets other work on the loop have a turn. */
  private static final int MAX_BYTES_AT_ONCE = 1 << 20;

  /** A socket that has no room again by then is held up by the distance, and not by ticks. */
  private static final long DRAINING_MILLIS = 10;

  private static final Comparator<Link> MOST_URGENT =
      Comparator.comparing(link -> link.outbox().next());

  private final NettyLoop loop;
  private final Pacer pace;
  private final long maxPeerWeight;
  private final long maxLinkWeight;
  private final Set<Link> woken = new LinkedHashSet<>();
  private long turns;
  private final MemoryAccount weight;
  private boolean writeIsDue;

  /**
   * While the heap has room, the frames of all links may take a quarter, and those of one an
   * eighth.
   */
  Uplink(NettyLoop loop, int megabits, HeapAccounts heap) {
    this.weight = heap.open(HeapUse.LINKS);
    this.maxLinkWeight = Math.max(heap.fitted(LEAST_LINK_WEIGHT), weight.limit() / 2);
    this.maxPeerWeight = Math.max(heap.fitted(LEAST_LINK_WEIGHT * 5 / 4), weight.limit());
    this.loop = loop;
    this.pace = new Pacer(megabits);
  }

  /** Queues a frame. It does nothing and returns false if there is no room for it. */
  boolean offer(Link link, Frame frame, long order, Runnable left) {
    Queued queued = new Queued(frame, order, turns++, left);
    long needed = queued.weight() + (order == Transport.URGENT ? 0 : URGENT_RESERVE);
    if (frame.getSerializedSize() > Transport.MAX_FRAME_BYTES
        || link.outbox().weight() + needed > maxLinkWeight
        || weight.held() + needed > maxPeerWeight
        || (order != Transport.URGENT && queued.weight() > weight.roomOnHeap())) {
      return false;
    }
    weight.add(queued.weight());
    link.outbox().add(queued);
    wake(link);
    return true;
  }

  /** Tells the uplink that the link may have become able to write. */
  void wake(Link link) {
    if (link.canWrite()) {
      woken.add(link);
      writeSoon();
    }
  }

  void dropQueued(Link link) {
    link.outbox().dropAll(this::dropped);
  }

  void withdraw(Link link, Frame frame) {
    link.outbox().dropIfWaiting(frame, this::dropped);
  }

  long backlogMillis() {
    return pace.millisFor(weight.held());
  }

  /**
   * Writes what the socket will take now, ignoring the pace. It is for a link that is about to
   * close.
   */
  void writeLastWords(Link link) {
    while (link.canWrite()) {
      writeChunk(link, loop::execute);
    }
  }

  private void dropped(Queued queued) {
    weight.add(-queued.weight());
    loop.execute(queued.left());
  }

  private void writeSoon() {
    if (writeIsDue) {
      return;
    }
    writeIsDue = true;
    long wait = pace.waitMillis();
    if (wait == 0) {
      loop.execute(this::write);
    } else {
      loop.suspendTicksFor(wait);
      loop.schedule(wait, this::write);
    }
  }

  private void write() {
    writeIsDue = false;
    List<Link> links = List.copyOf(woken);
    woken.clear();
    Queue<Link> ready = new PriorityQueue<>(links.size() + 1, MOST_URGENT);
    for (Link link : links) {
      if (link.canWrite()) {
        ready.add(link);
      }
    }
    List<Runnable> callbacks = new ArrayList<>();
    int bytes = 0;
    while (!ready.isEmpty() && bytes < MAX_BYTES_AT_ONCE && pace.allowsMore()) {
      Link link = ready.remove();
      bytes += writeChunk(link, callbacks::add);
      if (link.canWrite()) {
        ready.add(link);
      }
    }
    for (Link link : links) {
      link.flush();
      wake(link);
      if (!link.outbox().isEmpty()) {
        loop.suspendTicksFor(DRAINING_MILLIS);
      }
    }
    // The callbacks run last, because they may send or disconnect.
    callbacks.forEach(loop::run);
  }

  private int writeChunk(Link link, Consumer<Runnable> callbacks) {
    Connection connection = link.writer();
    ByteBuf chunk =
        link.outbox()
            .take(
                connection.channel().alloc(),
                queued -> {
                  weight.add(-queued.weight());
                  link.traffic().framesSent++;
                  callbacks.accept(queued.left());
                });
    int bytes = chunk.readableBytes();
    link.traffic().bytesSent += bytes;
    pace.charge(bytes);
    connection.write(chunk);
    return bytes;
  }
}
