package org.muster.lab.emulation;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import org.muster.core.runtime.Loop;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.transport.TrafficShaper.Receiver;

/**
 * Holds back what one connection receives: first for its turn on the downlink, then for the
 * distance. The end of the connection waits behind its data.
 */
final class EmulatedPath extends ChannelInboundHandlerAdapter {
  /** Past this the socket is not read, so the sender feels the thin link. */
  private static final int MAX_WAITING_BYTES = 32 << 10;

  /** What is due this soon comes with what is due now, to save the loop a waking. */
  private static final long EARLY_MILLIS = 2;

  private record Event(long dueAt, Runnable fire) {}

  private final Channel channel;
  private final Receiver receiver;
  private final Loop loop;
  private final EmulatedDownlink downlink;
  private final long delayMillis;
  private final Queue<byte[]> waiting = new ArrayDeque<>(2);
  private final Queue<Event> travelling = new ArrayDeque<>(2);
  private int waitingBytes;
  private boolean ended;

  /** How much of its journey the chunk that passes the downlink at once has spent in the socket. */
  private long unreadMillis;

  EmulatedPath(
      Channel channel, Receiver receiver, Loop loop, EmulatedDownlink downlink, long delayMillis) {
    this.channel = channel;
    this.receiver = receiver;
    this.loop = loop;
    this.downlink = downlink;
    this.delayMillis = delayMillis;
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    // A copy, because a slice would pin the whole of the buffer that the socket was read into.
    ByteBuf slice = (ByteBuf) message;
    byte[] chunk = ByteBufUtil.getBytes(slice);
    slice.release();
    waiting.add(chunk);
    waitingBytes += chunk.length;
    if (waiting.size() == 1) {
      unreadMillis = unreadMillis();
      downlink.arrived(this, chunk.length);
      unreadMillis = 0;
    } else if (waitingBytes > MAX_WAITING_BYTES) {
      channel.config().setAutoRead(false);
    }
  }

  /** On a real path a chunk would wait for the loop's tick only once, when it has arrived. */
  private long unreadMillis() {
    long most = Math.min(loop.tickMillis(), delayMillis);
    return most == 0 ? 0 : Math.min(most, EventLoops.sinceLastReceived(channel).toMillis());
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    ended = true;
    endIfDrained();
  }

  boolean hasWaiting() {
    return !waiting.isEmpty();
  }

  /** Lets one chunk through the downlink, and gives its size. */
  int passOne() {
    byte[] chunk = waiting.remove();
    waitingBytes -= chunk.length;
    travel(() -> receiver.read(Unpooled.wrappedBuffer(chunk)));
    if (waitingBytes <= MAX_WAITING_BYTES / 2 && !channel.config().isAutoRead()) {
      channel.config().setAutoRead(true);
    }
    endIfDrained();
    return chunk.length;
  }

  private void endIfDrained() {
    if (ended && waiting.isEmpty()) {
      travel(receiver::ended);
    }
  }

  private void travel(Runnable event) {
    long millis = delayMillis - unreadMillis;
    travelling.add(new Event(loop.now() + millis, event));
    if (travelling.size() == 1) {
      loop.schedule(millis, this::arrive);
    }
  }

  private void arrive() {
    long now = loop.now();
    while (!travelling.isEmpty() && travelling.element().dueAt() <= now + EARLY_MILLIS) {
      travelling.remove().fire().run();
    }
    if (!travelling.isEmpty()) {
      loop.schedule(travelling.element().dueAt() - now, this::arrive);
    }
  }
}
