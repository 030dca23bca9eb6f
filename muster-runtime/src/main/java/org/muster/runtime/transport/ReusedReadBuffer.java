package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.concurrent.FastThreadLocal;

/**
 * Has all of a thread's sockets read into one buffer, which stays in the processor's caches. A new
 * one is made only if TLS still holds part of a record in the last.
 *
 * <p>Its size is fixed. Large frames of rows follow small frames, so one that adapted to the last
 * few reads would always be wrong.
 */
final class ReusedReadBuffer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int BYTES = 64 << 10;

  private static final FastThreadLocal<ByteBuf> OF_THREAD =
      new FastThreadLocal<>() {
        @Override
        protected void onRemoval(ByteBuf buffer) {
          buffer.release();
        }
      };

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return BYTES;
      }

      @Override
      public ByteBuf allocate(ByteBufAllocator allocator) {
        ByteBuf buffer = OF_THREAD.getIfExists();
        if (buffer == null || buffer.refCnt() > 1) {
          OF_THREAD.remove();
          buffer = allocator.ioBuffer(BYTES, BYTES);
          OF_THREAD.set(buffer);
        }
        return buffer.clear().retain();
      }
    };
  }
}
