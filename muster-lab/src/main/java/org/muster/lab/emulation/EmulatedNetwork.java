package org.muster.lab.emulation;

import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import io.netty.channel.ChannelOption;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Loop;
import org.muster.runtime.transport.TrafficShaper;

/** Applies an {@link Emulation} to the links of one peer. */
public final class EmulatedNetwork implements TrafficShaper {
  /** The kernel's receive buffer is a queue in front of the thin link, so it is kept small. */
  private static final int THIN_LINK_WINDOW_BYTES = 32 << 10;

  private final String self;
  private final Emulation emulation;
  private @Nullable EmulatedDownlink downlink;

  public EmulatedNetwork(String self, Emulation emulation) {
    this.self = self;
    this.emulation = emulation;
  }

  @Override
  public long roundTripMillis(String site) {
    return emulation.roundTripMillis(self, site);
  }

  @Override
  public void configure(ChannelConfig socket) {
    if (emulation.downlinkMegabits() > 0) {
      socket.setOption(ChannelOption.SO_RCVBUF, THIN_LINK_WINDOW_BYTES);
    }
  }

  @Override
  public void attach(Loop loop, Channel channel, String site, Receiver receiver) {
    if (downlink == null) {
      downlink = new EmulatedDownlink(loop, emulation.downlinkMegabits());
    }
    long delayMillis = roundTripMillis(site) / 2;
    channel.pipeline().addLast(new EmulatedPath(channel, receiver, loop, downlink, delayMillis));
  }
}
