package org.muster.core.transport.netty;

import java.net.InetSocketAddress;

/**
 * How one peer's links behave.
 *
 * @param listen outgoing connections come from this address too, unless it is a wildcard
 * @param uplinkMegabits the pace of all links together; 0 for none
 * @param greetingMillis for TLS and the hellos. Long, since a busy peer is not a dead one
 * @param idleMillis after which an unused link closes
 */
public record LinkSettings(
    InetSocketAddress listen,
    int uplinkMegabits,
    Emulation emulation,
    long greetingMillis,
    long idleMillis) {

  public static LinkSettings listeningOn(InetSocketAddress listen) {
    return new LinkSettings(listen, 0, Emulation.NONE, 30_000, 600_000);
  }

  public LinkSettings withUplinkMegabits(int megabits) {
    return new LinkSettings(listen, megabits, emulation, greetingMillis, idleMillis);
  }

  public LinkSettings withEmulation(Emulation network) {
    return new LinkSettings(listen, uplinkMegabits, network, greetingMillis, idleMillis);
  }
}
