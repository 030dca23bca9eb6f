package org.muster.runtime.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.EpollChannelOption;

/**
 * Socket options that keep little unsent data in the kernel and in Netty's buffers, where an urgent
 * frame could no longer overtake it.
 */
final class SocketOptions {
  private static final WriteBufferWaterMark UNSENT_IN_NETTY =
      new WriteBufferWaterMark(16 << 10, 48 << 10);
  private static final long UNSENT_IN_KERNEL_BYTES = 32 << 10;

  /**
   * The kernel keeps an idle link open in firewalls, and closes it within two minutes of the other
   * machine's death. That wakes neither peer.
   */
  private static final int KEEP_ALIVE_SECONDS = 60;

  private static final int KEEP_ALIVE_GAP_SECONDS = 15;
  private static final int KEEP_ALIVE_TRIES = 4;

  private SocketOptions() {}

  static void apply(Channel channel, TrafficShaper shaper) {
    ChannelConfig config = channel.config();
    config.setWriteBufferWaterMark(UNSENT_IN_NETTY);
    config.setRecvByteBufAllocator(new ReusedReadBuffer());
    config.setOption(ChannelOption.TCP_NODELAY, true);
    config.setOption(ChannelOption.SO_KEEPALIVE, true);
    // Without epoll these are not supported, and do nothing.
    config.setOption(EpollChannelOption.TCP_KEEPIDLE, KEEP_ALIVE_SECONDS);
    config.setOption(EpollChannelOption.TCP_KEEPINTVL, KEEP_ALIVE_GAP_SECONDS);
    config.setOption(EpollChannelOption.TCP_KEEPCNT, KEEP_ALIVE_TRIES);
    config.setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, UNSENT_IN_KERNEL_BYTES);
    shaper.configure(config);
  }
}
