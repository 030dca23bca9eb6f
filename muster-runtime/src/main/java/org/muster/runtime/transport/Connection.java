package org.muster.runtime.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.io.IOException;
import java.net.ProtocolException;
import java.util.Optional;
import org.muster.core.runtime.Loop;
import org.muster.core.transport.Frame;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One socket of a link, from the end of its handshake until it closes. */
@SuppressWarnings("FutureReturnValueIgnored") // Netty tells the handlers of every failure.
final class Connection extends SimpleChannelInboundHandler<ByteBuf>
    implements TrafficShaper.Receiver {
  private static final Logger LOG = LoggerFactory.getLogger(Connection.class);

  /** More than the uplink ever leaves unsent, so only an end that never reads gets this far. */
  private static final int MOST_UNSENT_BYTES = 256 << 10;

  private static final int LARGEST_CONTEST_BYTES = 512;

  private static final long DELAYED_ACK_MILLIS = 200;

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

  long run() {
    return authenticated.run();
  }

  /** Whether the other machine's TCP has acknowledged all that was sent. */
  boolean isAcknowledged() {
    return isAcknowledged(channel());
  }

  static boolean isAcknowledged(Channel channel) {
    return tcpInfo(channel)
        .filter(tcp -> tcp.backoff() == 0 && (tcp.unacked() == 0 || hasJustSent(tcp)))
        .isPresent();
  }

  /** A machine whose peer does not reply holds back its acknowledgement for a moment. */
  private static boolean hasJustSent(EpollTcpInfo tcp) {
    return tcp.unacked() == 1 && tcp.retrans() == 0 && tcp.lastDataSent() < DELAYED_ACK_MILLIS;
  }

  /** How often TCP has repeated the segment whose acknowledgement it awaits now. */
  int retransmissions() {
    return tcpInfo(channel()).map(EpollTcpInfo::retransmits).orElse(0);
  }

  private static Optional<EpollTcpInfo> tcpInfo(Channel channel) {
    return channel instanceof EpollSocketChannel socket && socket.isActive()
        ? Optional.of(socket.tcpInfo())
        : Optional.empty();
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

  /** Sends the message ahead of the link's queue, if the other end would understand it. */
  void say(Contest message) {
    if (channel().bytesBeforeWritable() < MOST_UNSENT_BYTES) {
      write(Chunks.of(channel().alloc(), Chunks.CONTEST, message.toByteArray()));
      flush();
    }
  }

  /** Writes no more frames here, but still reads until the other end has retired too. */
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
      if (!chunk.isReadable()) {
        throw new ProtocolException("an empty chunk");
      }
      int kind = chunk.readUnsignedByte();
      if (kind == Chunks.CONTEST) {
        link.contested(this, parseContest(chunk));
        return;
      }
      if (retiredThere) {
        throw new ProtocolException("a chunk after the last");
      }
      if (kind == Chunks.RETIRE) {
        retiredThere = true;
        reassembler.clear();
        closeIfRetired();
        link.retiredThere(this);
        return;
      }
      usedAt = loop.now();
      Frame frame = reassembler.add(kind, chunk);
      link.read(this, frame);
    } catch (IOException e) {
      LOG.warn("Closing the link to {}, which sent {}", link.site(), e.getMessage());
      ended();
    }
  }

  private static Contest parseContest(ByteBuf chunk) throws IOException {
    if (chunk.readableBytes() > LARGEST_CONTEST_BYTES) {
      throw new ProtocolException("a contest that is too large");
    }
    return Contest.parseFrom(chunk.nioBuffer());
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
