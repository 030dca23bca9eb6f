package org.muster.peer.http;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.peer.clients.ClientMemory;
import org.muster.peer.clients.ConnectionLimit;
import org.muster.runtime.loop.EventLoops;

/** Listens on one address, until it is closed. */
public final class HttpServer implements AutoCloseable {
  private static final int MAX_CONNECTIONS = 1024;

  /**
   * What the server is started with.
   *
   * @param spoolFolder where large bodies wait
   * @param patience how long a client may take over a request's headers. A connection is reused for
   *     twice as long, and may be idle for four times as long
   */
  public record Settings(
      InetSocketAddress address,
      Optional<Supplier<SslContext>> tls,
      Path spoolFolder,
      Duration patience,
      ClientMemory memory) {}

  private final Spool spool;
  private final Channel listener;
  private final ChannelGroup connections;
  private final ConnectionLimit limit = new ConnectionLimit(MAX_CONNECTIONS);

  /** Starts listening. The event loops must use {@link EventLoops#sockets}. */
  public HttpServer(EventLoopGroup threads, Settings settings, RequestRouter router)
      throws IOException {
    spool = new Spool(settings.spoolFolder());
    connections = new DefaultChannelGroup(threads.next(), true);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(threads)
            .channel(EventLoops.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    accept(channel, settings, router);
                  }
                })
            .bind(settings.address())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw portAt(settings.address()).unusable(bound.cause());
    }
    listener = bound.channel();
  }

  public static ListeningPort portAt(InetSocketAddress address) {
    return new ListeningPort("serve HTTP", address);
  }

  private void accept(Channel channel, Settings settings, RequestRouter router) {
    Optional<ConnectionLimit.Place> place =
        limit.admit(
            ((InetSocketAddress) channel.remoteAddress()).getAddress(),
            () -> HttpConnection.disconnect(channel));
    if (place.isEmpty()) {
      var _ = channel.close();
      return;
    }
    var _ = channel.closeFuture().addListener(_ -> place.get().leave());
    connections.add(channel);
    settings
        .tls()
        .ifPresent(tls -> channel.pipeline().addLast(tls.get().newHandler(channel.alloc())));
    serve(channel, settings, spool, router, place.get());
  }

  private static void serve(
      Channel channel,
      Settings settings,
      Spool spool,
      RequestRouter router,
      ConnectionLimit.Place place) {
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(),
            new HttpServerKeepAliveHandler(),
            new RoutingDelay(router),
            new HttpConnection(router, settings, spool, place));
  }

  /** Serves one request on this thread, with no socket, and drops the reply. */
  public static void rehearse(Settings settings, RequestRouter router, byte[] request) {
    EmbeddedChannel channel = new EmbeddedChannel();
    serve(
        channel,
        settings,
        new Spool(settings.spoolFolder()),
        router,
        new ConnectionLimit(1).admit(InetAddress.getLoopbackAddress(), () -> {}).orElseThrow());
    channel.writeInbound(Unpooled.wrappedBuffer(request));
    channel.finishAndReleaseAll();
  }

  InetSocketAddress address() {
    return (InetSocketAddress) listener.localAddress();
  }

  @Override
  public void close() {
    listener.close().awaitUninterruptibly();
    connections.close().awaitUninterruptibly();
  }
}
