package org.muster.runtime.transport;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.epoll.EpollChannelOption;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.runtime.Cancellable;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.loop.NettyLoop;

/** One attempt to connect to a peer and complete the handshake with it. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Dial implements Cancellable {
  /**
   * The time limit for the TCP connection. The other machine's kernel accepts it, however busy the
   * peer there is.
   */
  private static final int CONNECT_MILLIS = 2_000;

  private final NettyLoop loop;
  private final HostNames names;
  private final Handshaker handshaker;
  private final LinkSettings settings;
  private final @Nullable String site;
  private final Consumer<Optional<AuthenticatedSocket>> done;
  private final long addedRoundTripMillis;
  private @Nullable Channel channel;
  private boolean over;

  /** Prepares a dial. If the site is null, any member may answer. */
  Dial(
      NettyLoop loop,
      HostNames names,
      Handshaker handshaker,
      LinkSettings settings,
      @Nullable String site,
      Consumer<Optional<AuthenticatedSocket>> done) {
    this.loop = loop;
    this.names = names;
    this.handshaker = handshaker;
    this.settings = settings;
    this.site = site;
    this.done = done;
    addedRoundTripMillis = site == null ? 0 : settings.shaper().roundTripMillis(site);
  }

  /** Starts dialling. The result is never reported before this method returns. */
  void start(String address) {
    // TCP costs one round trip here; TLS and the hellos cost two more in the handshake.
    loop.schedule(addedRoundTripMillis, () -> resolve(address));
  }

  void failSoon() {
    loop.execute(() -> end(Optional.empty()));
  }

  /** Whether the other machine has accepted the connection, but the handshake is not complete. */
  boolean isHandshaking() {
    return channel != null && channel.isActive();
  }

  /** Whether the handshake waits for the other peer, and not for the network. */
  boolean isAcknowledged() {
    return channel != null && Connection.isAcknowledged(channel);
  }

  @Override
  public void cancel() {
    if (!over && channel != null) {
      over = true;
      channel.close();
    }
    over = true;
  }

  private void resolve(String address) {
    HostAndPort target;
    try {
      target = HostAndPort.fromString(address).withDefaultPort(0);
    } catch (IllegalArgumentException e) {
      end(Optional.empty());
      return;
    }
    if (InetAddresses.isInetAddress(target.getHost())) {
      connect(new InetSocketAddress(target.getHost(), target.getPort()));
    } else {
      names.resolve(
          target.getHost(),
          found ->
              found.ifPresentOrElse(
                  host -> connect(new InetSocketAddress(host, target.getPort())), this::failSoon));
    }
  }

  private void connect(InetSocketAddress target) {
    if (over || target.isUnresolved()) {
      end(Optional.empty());
      return;
    }
    Bootstrap bootstrap =
        new Bootstrap()
            .group(loop.eventLoop())
            .channel(EventLoops.socketChannel())
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_MILLIS)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel opened) {
                    prepare(opened);
                  }
                });
    if (comesFromOwnAddress(target.getAddress())) {
      bootstrap.localAddress(settings.listen().getAddress(), 0);
    }
    bootstrap
        .connect(target)
        .addListener(
            (ChannelFutureListener)
                connected -> {
                  if (connected.isSuccess()) {
                    startHandshake(connected.channel());
                  } else {
                    failSoon();
                  }
                });
  }

  private void prepare(Channel opened) {
    channel = opened;
    SocketOptions.apply(opened, settings.shaper());
    // Without this option, binding reserves a port for this connection alone, and a busy machine
    // runs out of ports.
    opened.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    opened.closeFuture().addListener(_ -> failSoon());
  }

  /**
   * Sets up TLS once TCP has connected. Doing so earlier would add half to the cost of dialling a
   * dead site.
   */
  private void startHandshake(Channel connected) {
    handshaker.startHandshake(
        connected,
        new Handshake.Dialled(site, 2 * addedRoundTripMillis),
        authenticated -> end(Optional.of(authenticated)));
  }

  /**
   * Returns whether to connect from the listening address, so that a firewall sees all of a site's
   * traffic under the one address that it published.
   */
  private boolean comesFromOwnAddress(InetAddress target) {
    InetAddress own = settings.listen().getAddress();
    return !own.isAnyLocalAddress()
        && !own.equals(target)
        && own.getClass() == target.getClass()
        && (!own.isLoopbackAddress() || target.isLoopbackAddress());
  }

  private void end(Optional<AuthenticatedSocket> result) {
    if (!over) {
      over = true;
      done.accept(result);
    }
  }
}
