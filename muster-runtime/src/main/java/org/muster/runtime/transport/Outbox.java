package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;

/** The frames that wait for one site, cut into chunks as they leave, most urgent first. */
final class Outbox {
  /** A frame and its place among all that the peer sends. */
  record Queued(Frame frame, long order, long turn, Runnable left) implements Comparable<Queued> {
    private static final int BOOKKEEPING_BYTES = 256;

    /** What the frame counts against the limits on queues. */
    long weight() {
      return (long) frame.getSerializedSize() + BOOKKEEPING_BYTES;
    }

    @Override
    public int compareTo(Queued other) {
      return order != other.order
          ? Long.compare(order, other.order)
          : Long.compare(turn, other.turn);
    }
  }

  private static final class Unfinished {
    final Queued queued;
    final ByteString bytes;
    int sent;

    Unfinished(Queued queued) {
      this.queued = queued;
      this.bytes = Messages.serialize(queued.frame());
    }
  }

  private final Queue<Queued> waiting = new PriorityQueue<>(2);
  private final Deque<Unfinished> unfinished = new ArrayDeque<>(1);
  private long unfinishedBytes;
  private long weight;

  void add(Queued queued) {
    waiting.add(queued);
    weight += queued.weight();
  }

  boolean isEmpty() {
    return weight == 0;
  }

  long weight() {
    return weight;
  }

  /** Returns the frame that the next chunk will come from. */
  Queued next() {
    return beginsAnother() ? waiting.element() : unfinished.element().queued;
  }

  /** Takes the next chunk, and hands over its frame if the chunk is the last of it. */
  ByteBuf take(ByteBufAllocator allocator, Consumer<Queued> finished) {
    if (beginsAnother()) {
      Queued queued = waiting.remove();
      if (fitsOneChunk(queued)) {
        finish(queued, finished);
        return Chunks.of(allocator, Chunks.WHOLE, queued.frame().toByteArray());
      }
      unfinished.push(new Unfinished(queued));
      unfinishedBytes += queued.frame().getSerializedSize();
    }
    Unfinished frame = unfinished.element();
    int room = Chunks.MAX_CONTENT_BYTES - (frame.sent == 0 ? 4 : 0);
    int size = Math.min(room, frame.bytes.size() - frame.sent);
    ByteBuf chunk =
        frame.sent == 0
            ? Chunks.start(allocator, Chunks.BEGIN, 4 + size).writeInt(frame.bytes.size())
            : Chunks.start(allocator, Chunks.MORE, size);
    frame
        .bytes
        .substring(frame.sent, frame.sent + size)
        .asReadOnlyByteBufferList()
        .forEach(chunk::writeBytes);
    frame.sent += size;
    if (frame.sent == frame.bytes.size()) {
      unfinished.pop();
      unfinishedBytes -= frame.bytes.size();
      finish(frame.queued, finished);
    }
    return chunk;
  }

  /** Restarts the frames that are half sent, so that another connection can carry them. */
  void rewind() {
    while (!unfinished.isEmpty()) {
      waiting.add(unfinished.pop().queued);
    }
    unfinishedBytes = 0;
  }

  void dropAll(Consumer<Queued> dropped) {
    rewind();
    while (!waiting.isEmpty()) {
      finish(waiting.remove(), dropped);
    }
  }

  @SuppressWarnings("ReferenceEquality") // An equal frame may have been sent for another reason.
  void dropIfWaiting(Frame frame, Consumer<Queued> dropped) {
    for (Iterator<Queued> all = waiting.iterator(); all.hasNext(); ) {
      Queued queued = all.next();
      if (queued.frame() == frame) {
        all.remove();
        finish(queued, dropped);
        return;
      }
    }
  }

  private void finish(Queued queued, Consumer<Queued> finished) {
    weight -= queued.weight();
    finished.accept(queued);
  }

  private boolean beginsAnother() {
    Unfinished current = unfinished.peek();
    if (current == null) {
      return true;
    }
    Queued first = waiting.peek();
    if (first == null || first.order() >= current.queued.order()) {
      return false;
    }
    return fitsOneChunk(first)
        || (unfinished.size() < Chunks.MAX_UNFINISHED_FRAMES
            && unfinishedBytes + first.frame().getSerializedSize() <= Chunks.MAX_UNFINISHED_BYTES);
  }

  private static boolean fitsOneChunk(Queued queued) {
    return queued.frame().getSerializedSize() <= Chunks.MAX_CONTENT_BYTES;
  }
}
