package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.ProtocolException;
import org.muster.core.runtime.Loop;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket of a link, from the end of its handshake until it closes. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Connection extends SimpleChannelInboundHandler<ByteBuf>
    implements TrafficShaper.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  private final Link link;
  private final AuthenticatedSocket authenticated;
  private final Reassembler reassembler;
  private final Loop loop;
  private final long establishedAt;
  private long usedAt;
  private boolean needsFlush;
  private boolean retiredHere;
  private boolean retiredThere;
  private boolean closed;

  Connection(Link link, AuthenticatedSocket authenticated, Reassembler reassembler, Loop loop) {
    this.link = link;
    this.authenticated = authenticated;
    this.reassembler = reassembler;
    this.loop = loop;
    establishedAt = loop.now();
    usedAt = establishedAt;
  }

  AuthenticatedSocket authenticated() {
    return authenticated;
  }

  Channel channel() {
    return authenticated.channel();
  }

  long establishedAt() {
    return establishedAt;
  }

  long usedAt() {
    return usedAt;
  }

  void write(ByteBuf chunk) {
    needsFlush = true;
    channel().write(chunk, channel().voidPromise());
  }

  void flush() {
    if (needsFlush) {
      needsFlush = false;
      usedAt = loop.now();
      channel().flush();
    }
  }

  /** Writes no more here, but still reads until the other end has retired too. */
  void retire() {
    retiredHere = true;
    write(Chunks.start(channel().alloc(), Chunks.RETIRE, 0));
    flush();
    closeIfRetired();
  }

  /** Closes the socket without telling the link. Nothing more is read. */
  void close() {
    closed = true;
    reassembler.clear();
    // The TLS handler sends what has been written, and waits a few seconds for that at most.
    channel().close();
  }

  @Override
  public void read(ByteBuf chunk) {
    if (closed) {
      return;
    }
    link.traffic().bytesReceived += 2 + chunk.readableBytes();
    try {
      if (retiredThere || !chunk.isReadable()) {
        throw new ProtocolException("an empty chunk, or one after the last");
      }
      int kind = chunk.readUnsignedByte();
      if (kind == Chunks.RETIRE) {
        retiredThere = true;
        reassembler.clear();
        closeIfRetired();
        return;
      }
      usedAt = loop.now();
      link.read(reassembler.add(kind, chunk));
    } catch (IOException e) {
      LOG.warn("Closing the link to {}, which sent {}", link.site(), e.getMessage());
      ended();
    }
  }

  @Override
  public void ended() {
    if (!closed) {
      close();
      link.lost(this, retiredHere);
    }
  }

  /** Leaves the link at once, and closes the socket when all that was written has gone. */
  private void closeIfRetired() {
    if (retiredHere && retiredThere && !closed) {
      closed = true;
      channel().writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
      link.lost(this, true);
    }
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf chunk) {
    read(chunk);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    link.wake();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    ended();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("The connection to {} failed", link.site(), cause);
    context.close();
  }
}
