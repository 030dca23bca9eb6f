package org.muster.runtime.transport;

import java.net.InetSocketAddress;

/**
 * How one peer's links behave.
 *
 * @param listen outgoing connections come from this address too, unless it is a wildcard
 * @param uplinkMegabits the pace of all links together; 0 for none
 * @param handshakeMillis the time limit for TLS and the hellos. It is long, because a busy peer is
 *     not a dead one
 * @param idleMillis the time after which an unused link closes
 * @param descriptors when these run short, unused links close sooner
 */
public record LinkSettings(
    InetSocketAddress listen,
    int uplinkMegabits,
    TrafficShaper shaper,
    long handshakeMillis,
    long idleMillis,
    Descriptors descriptors) {

  public static LinkSettings listeningOn(InetSocketAddress listen) {
    return new LinkSettings(
        listen, 0, TrafficShaper.NONE, 30_000, 600_000, Descriptors.OF_THIS_PROCESS);
  }

  public LinkSettings withUplinkMegabits(int megabits) {
    return new LinkSettings(listen, megabits, shaper, handshakeMillis, idleMillis, descriptors);
  }

  public LinkSettings withShaper(TrafficShaper other) {
    return new LinkSettings(
        listen, uplinkMegabits, other, handshakeMillis, idleMillis, descriptors);
  }
}
