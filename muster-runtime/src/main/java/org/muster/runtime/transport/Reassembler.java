package org.muster.runtime.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Messages;
import org.muster.core.transport.Transport;

/** Puts one connection's chunks together into frames. */
final class Reassembler {
  /** The memory that all of a peer's unfinished frames may take. */
  static MemoryAccount budgetOn(HeapAccounts heap) {
    MemoryAccount usual = heap.open(HeapUse.LINKS);
    return usual.sibling(Math.max(heap.fitted(Chunks.MAX_UNFINISHED_BYTES), usual.limit()));
  }

  private static final class Unfinished {
    final int size;
    byte[] bytes = new byte[0];
    int filled;

    Unfinished(int size) {
      this.size = size;
    }
  }

  private static final int FIRST_ALLOCATION_BYTES = 256 << 10;
  private static final int SURE_BYTES = 8 << 20;

  private final MemoryAccount budget;
  private final Deque<Unfinished> unfinished = new ArrayDeque<>(1);
  private long announcedBytes;

  Reassembler(MemoryAccount budget) {
    this.budget = budget;
  }

  /**
   * Gives the frame that this chunk ends, if it ends one.
   *
   * @throws IOException if the chunk breaks a rule or a limit; the connection must then close
   */
  @Nullable Frame add(int kind, ByteBuf content) throws IOException {
    return switch (kind) {
      case Chunks.WHOLE -> parse(ByteBufUtil.getBytes(content));
      case Chunks.BEGIN -> begin(content);
      case Chunks.MORE -> append(content);
      default -> throw new ProtocolException("a chunk of unexpected kind " + kind);
    };
  }

  void clear() {
    while (!unfinished.isEmpty()) {
      pop();
    }
  }

  private @Nullable Frame begin(ByteBuf content) throws IOException {
    int size = content.readableBytes() < 4 ? -1 : content.readInt();
    if (size <= 0 || size > Transport.MAX_FRAME_BYTES) {
      throw new ProtocolException("a frame of " + size + " bytes");
    }
    if (unfinished.size() == Chunks.MAX_UNFINISHED_FRAMES
        || announcedBytes + size > Chunks.MAX_UNFINISHED_BYTES) {
      throw new ProtocolException("too many unfinished frames");
    }
    announcedBytes += size;
    unfinished.push(new Unfinished(size));
    return append(content);
  }

  private @Nullable Frame append(ByteBuf content) throws IOException {
    Unfinished frame = unfinished.peek();
    int size = content.readableBytes();
    if (frame == null || size > frame.size - frame.filled) {
      throw new ProtocolException("more bytes than were announced");
    }
    if (frame.filled + size > frame.bytes.length) {
      grow(frame);
    }
    content.readBytes(frame.bytes, frame.filled, size);
    frame.filled += size;
    return frame.filled == frame.size ? parse(pop().bytes) : null;
  }

  /**
   * Enlarges a frame's buffer. Memory grows with the bytes that have arrived, and not with the size
   * that was announced.
   */
  private void grow(Unfinished frame) throws IOException {
    int capacity = Math.min(frame.size, Math.max(FIRST_ALLOCATION_BYTES, 4 * frame.bytes.length));
    int more = capacity - frame.bytes.length;
    // A refusal breaks the link, so a few frames are taken whatever others hold.
    if (budget.held() + more > Math.min(SURE_BYTES, budget.limit()) && more > budget.room()) {
      throw new ProtocolException("a large frame for which this peer has no memory just now");
    }
    frame.bytes = Arrays.copyOf(frame.bytes, capacity);
    budget.add(more);
  }

  private Unfinished pop() {
    Unfinished frame = unfinished.pop();
    announcedBytes -= frame.size;
    budget.add(-frame.bytes.length);
    return frame;
  }

  /** Parses a frame. Its body points into the array instead of being copied out of it. */
  private static Frame parse(byte[] bytes) throws IOException {
    ByteString wrapped = UnsafeByteOperations.unsafeWrap(bytes);
    Messages.checkFields(Frame.getDescriptor(), wrapped);
    CodedInputStream input = wrapped.newCodedInput();
    input.enableAliasing(true);
    return Frame.parseFrom(input);
  }
}
