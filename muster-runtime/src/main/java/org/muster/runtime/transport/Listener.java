package org.muster.runtime.transport;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.loop.NettyLoop;

/** The peer's port, and the sockets on it that have not yet proved who they are. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Listener {
  static final int MAX_STRANGERS = 1024;

  private final Handshaker handshaker;
  private final TrafficShaper shaper;
  private final Consumer<AuthenticatedSocket> accepted;
  private final Map<Channel, InetAddress> strangers = new LinkedHashMap<>();
  private final Multiset<InetAddress> strangersFrom = HashMultiset.create();
  private final Channel port;

  /** Blocks until the port is bound. Nothing is accepted before {@link #open}. */
  Listener(
      NettyLoop loop,
      Handshaker handshaker,
      LinkSettings settings,
      Consumer<AuthenticatedSocket> accepted)
      throws IOException {
    this.handshaker = handshaker;
    this.shaper = settings.shaper();
    this.accepted = accepted;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop.eventLoop())
            .channel(EventLoops.serverChannel())
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    accept(channel);
                  }
                })
            .bind(settings.listen())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      BindException failure =
          new BindException(settings.listen() + ": " + bound.cause().getMessage());
      failure.initCause(bound.cause());
      throw failure;
    }
    port = bound.channel();
  }

  void open() {
    port.config().setAutoRead(true);
  }

  boolean hasStrangers() {
    return !strangers.isEmpty();
  }

  void close() {
    port.close();
    List.copyOf(strangers.keySet()).forEach(Channel::close);
  }

  private void accept(SocketChannel channel) {
    if (strangers.size() >= MAX_STRANGERS) {
      makeRoom();
    }
    InetAddress from = channel.remoteAddress().getAddress();
    strangers.put(channel, from);
    strangersFrom.add(from);
    channel.closeFuture().addListener(_ -> forget(channel));
    SocketOptions.apply(channel, shaper);
    handshaker.startHandshake(
        channel,
        null,
        authenticated -> {
          forget(channel);
          accepted.accept(authenticated);
        });
  }

  /**
   * Closes the oldest socket of the address that has the most, so that a flood mostly displaces its
   * own connections.
   */
  private void makeRoom() {
    Channel evicted =
        Collections.max(
                strangers.entrySet(),
                Comparator.comparingInt(entry -> strangersFrom.count(entry.getValue())))
            .getKey();
    forget(evicted);
    evicted.close();
  }

  private void forget(Channel channel) {
    InetAddress from = strangers.remove(channel);
    if (from != null) {
      strangersFrom.remove(from);
    }
  }
}
