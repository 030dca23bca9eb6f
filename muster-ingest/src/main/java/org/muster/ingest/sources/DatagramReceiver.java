package org.muster.ingest.sources;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.time.Duration;
import org.muster.ingest.sources.Unstored.Sockets;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/** A UDP socket, and a thread that hands its datagrams on. */
final class DatagramReceiver implements Closeable {
  /**
   * The receive buffer is large because exporters send in bursts. Linux grants no more than
   * net.core.rmem_max.
   */
  private static final int SOCKET_BUFFER_BYTES = 16 << 20;

  private static final Duration TICK = Duration.ofMillis(500);

  /** Handles the datagrams. It is called by one thread at a time. */
  interface Handler {
    void received(InetSocketAddress sender, ByteBuffer datagram);

    /** Runs about twice a second, whether or not datagrams come. */
    default void tick() {}

    /** Runs after the last datagram, if the receiver is closed in good order. */
    default void stopped() {}
  }

  private final DatagramChannel socket;
  private final Selector selector;
  private final ByteBuffer packet = ByteBuffer.allocate(1 << 16);
  private volatile ListeningAddress listener;
  private final RowQueue sink;
  private final Handler handler;
  private final Poller poller;
  private final Closer closer = Closer.create();
  private long tickedAtNanos = System.nanoTime();
  private long dropsCountedAtMillis = System.currentTimeMillis();
  private long drops;

  DatagramReceiver(ListeningAddress listener, String name, RowQueue sink, Handler handler)
      throws IOException {
    this.listener = listener;
    this.sink = sink;
    this.handler = handler;
    try {
      selector = closer.register(Selector.open());
      socket = closer.register(DatagramChannel.open());
      socket
          .setOption(StandardSocketOptions.SO_RCVBUF, SOCKET_BUFFER_BYTES)
          .bind(listener.address());
      socket.configureBlocking(false).register(selector, SelectionKey.OP_READ);
    } catch (IOException e) {
      closer.close();
      throw e;
    }
    sink.unstored().readUpTo(Sockets.DATAGRAMS, System.nanoTime());
    poller = new Poller(new SourceStatus(name), TICK, this::receive);
  }

  /** Takes datagrams from these senders from now on. */
  void allow(ListeningAddress senders) {
    listener = senders;
  }

  private boolean receive() throws IOException {
    if (System.nanoTime() - tickedAtNanos >= TICK.toNanos()) {
      tickedAtNanos = System.nanoTime();
      handler.tick();
      countDrops();
    }
    long askedNanos = System.nanoTime();
    InetSocketAddress sender = (InetSocketAddress) socket.receive(packet.clear());
    if (sender == null) {
      sink.unstored().readUpTo(Sockets.DATAGRAMS, askedNanos);
      selector.select(_ -> {}, TICK.toMillis());
    } else if (listener.admits(sender.getAddress(), sink)) {
      handler.received(sender, packet.flip().duplicate());
    }
    return true;
  }

  private void countDrops() throws IOException {
    long now = System.currentTimeMillis();
    long counted = KernelDrops.of((InetSocketAddress) socket.getLocalAddress());
    if (counted > drops) {
      sink.remark(
          new Gap(
              null, dropsCountedAtMillis, System.currentTimeMillis(), GapCause.SOCKET_FULL, null));
      drops = counted;
    }
    dropsCountedAtMillis = now;
  }

  @Override
  public void close() throws IOException {
    poller.close();
    sink.unstored().closed(Sockets.DATAGRAMS);
    try (closer) {
      handler.stopped();
      countDrops();
    }
  }
}
