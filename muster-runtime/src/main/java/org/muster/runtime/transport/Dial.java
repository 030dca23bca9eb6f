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

/** One attempt to reach a peer and greet it. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Dial implements Cancellable {
  /** The other machine's kernel answers this, however busy its peer is. */
  private static final int CONNECT_MILLIS = 2_000;

  private final NettyLoop loop;
  private final Greeter greeter;
  private final LinkSettings settings;
  private final @Nullable String site;
  private final Consumer<Optional<Greeted>> done;
  private final long addedRoundTripMillis;
  private @Nullable Channel channel;
  private boolean over;

  /** With no site, any member may answer. */
  Dial(
      NettyLoop loop,
      Greeter greeter,
      LinkSettings settings,
      @Nullable String site,
      Consumer<Optional<Greeted>> done) {
    this.loop = loop;
    this.greeter = greeter;
    this.settings = settings;
    this.site = site;
    this.done = done;
    addedRoundTripMillis = site == null ? 0 : settings.shaper().roundTripMillis(site);
  }

  /** Never ends within this call. */
  void start(String address) {
    // TCP costs one round trip here; TLS and the hellos cost two more in the greeting.
    loop.schedule(addedRoundTripMillis, () -> resolve(address));
  }

  void failSoon() {
    loop.execute(() -> end(Optional.empty()));
  }

  /** Whether the other machine has taken the connection, and its peer has yet to greet. */
  boolean isGreeting() {
    return channel != null && channel.isActive();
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
      loop.offload(() -> new InetSocketAddress(target.getHost(), target.getPort()), this::connect);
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
                    greet(connected.channel());
                  } else {
                    failSoon();
                  }
                });
  }

  private void prepare(Channel opened) {
    channel = opened;
    SocketOptions.apply(opened, settings.shaper());
    // Otherwise binding takes a port for this connection alone, and a busy machine runs out.
    opened.config().setOption(EpollChannelOption.IP_BIND_ADDRESS_NO_PORT, true);
    opened.closeFuture().addListener(_ -> failSoon());
  }

  /** Not before the connection is there: a TLS engine is a third of what a dead site costs. */
  private void greet(Channel connected) {
    greeter.greet(
        connected,
        new Greeting.Dialled(site, 2 * addedRoundTripMillis),
        greeted -> end(Optional.of(greeted)));
  }

  /** So that a firewall sees all of a site's traffic under the one address that it published. */
  private boolean comesFromOwnAddress(InetAddress target) {
    InetAddress own = settings.listen().getAddress();
    return !own.isAnyLocalAddress()
        && !own.equals(target)
        && own.getClass() == target.getClass()
        && (!own.isLoopbackAddress() || target.isLoopbackAddress());
  }

  private void end(Optional<Greeted> result) {
    if (!over) {
      over = true;
      done.accept(result);
    }
  }
}
