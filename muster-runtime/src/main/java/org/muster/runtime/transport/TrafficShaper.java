package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelConfig;
import org.muster.core.runtime.Loop;

/**
 * A hook that may delay a peer's dials and the bytes that it receives. A real peer uses {@link
 * #NONE}. Test pacts supply one that emulates a wide-area network on one machine.
 */
public interface TrafficShaper {
  TrafficShaper NONE = new TrafficShaper() {};

  /** Takes what a connection receives. */
  interface Receiver {
    void read(ByteBuf chunk);

    void ended();
  }

  /** The time to add to each round trip of a handshake with this site. */
  default long roundTripMillis(String site) {
    return 0;
  }

  /** Adjusts a new socket's options. */
  default void configure(ChannelConfig socket) {}

  /**
   * Called when a connection to the site has been authenticated. The shaper may add a handler to
   * the end of the channel's pipeline, and must then pass all that arrives on to the receiver
   * itself.
   */
  default void attach(Loop loop, Channel channel, String site, Receiver receiver) {}
}
