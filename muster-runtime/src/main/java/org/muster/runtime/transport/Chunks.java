package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.muster.core.transport.Transport;

/**
 * The framing of the bytes inside TLS. A chunk is a two-byte length, then one byte for its kind,
 * then content.
 *
 * <p>A frame is only ever interrupted by a more urgent one, which ends before the first resumes.
 * Unfinished frames therefore form a stack, and chunks need not say which frame they belong to.
 */
final class Chunks {
  /**
   * A chunk that holds a {@link Hello}. It is the first chunk in each direction, and appears
   * nowhere else, except that a long refusal takes several.
   */
  static final int HELLO = 0;

  /** A whole frame. */
  static final int WHOLE = 1;

  /** A frame's size in four bytes, and its first part. */
  static final int BEGIN = 2;

  /** The next part of the latest unfinished frame. */
  static final int MORE = 3;

  /** The sender will write no more here. The connection closes once both ends have said so. */
  static final int RETIRE = 4;

  /** A {@link Contest}. It may follow {@link #RETIRE}, since each end may write elsewhere. */
  static final int CONTEST = 5;

  /**
   * The largest content of a chunk, which then fills one TLS record exactly. Otherwise every record
   * of a large frame would straddle two chunks, and both ends would copy it once more.
   */
  static final int MAX_CONTENT_BYTES = (16 << 10) - 3;

  static final int MAX_UNFINISHED_FRAMES = 8;
  static final long MAX_UNFINISHED_BYTES = 2L * Transport.MAX_FRAME_BYTES;

  private static final int MAX_LENGTH = 0xFFFF;

  private Chunks() {}

  /** Returns a handler that cuts a stream into chunks, and strips their lengths. */
  static ChannelHandler newSplitter() {
    return new LengthFieldBasedFrameDecoder(2 + MAX_LENGTH, 0, 2, 0, 2);
  }

  /** A chunk whose content is still to be written. */
  static ByteBuf start(ByteBufAllocator allocator, int kind, int contentBytes) {
    if (contentBytes >= MAX_LENGTH) {
      throw new IllegalArgumentException(contentBytes + " bytes do not fit a chunk");
    }
    return allocator.directBuffer(3 + contentBytes).writeShort(1 + contentBytes).writeByte(kind);
  }

  static ByteBuf of(ByteBufAllocator allocator, int kind, byte[] content) {
    return start(allocator, kind, content.length).writeBytes(content);
  }
}
