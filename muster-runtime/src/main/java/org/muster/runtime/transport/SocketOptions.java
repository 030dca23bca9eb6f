package org.muster.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Socket options that keep little unsent data in the kernel and in Netty's buffers, where an urgent
 * frame could no longer overtake it.
 */
final class SocketOptions {
  private static final WriteBufferWaterMark UNSENT_IN_NETTY =
      new WriteBufferWaterMark(16 << 10, 48 << 10);
  private static final int READ_BYTES = 64 << 10;
  private static final long UNSENT_IN_KERNEL_BYTES = 32 << 10;

  private SocketOptions() {}

  static void apply(Channel channel, TrafficShaper shaper) {
    ChannelConfig config = channel.config();
    config.setWriteBufferWaterMark(UNSENT_IN_NETTY);
    // Large frames of rows follow small frames, so a buffer size that adapts to the last few reads
    // is always wrong.
    config.setRecvByteBufAllocator(new FixedRecvByteBufAllocator(READ_BYTES));
    config.setOption(ChannelOption.TCP_NODELAY, true);
    // Without epoll this is not supported, and does nothing.
    config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
    shaper.configure(config);
  }
}
