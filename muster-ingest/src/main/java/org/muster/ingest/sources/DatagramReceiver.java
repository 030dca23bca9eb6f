package org.muster.ingest.sources;

import java.io.Closeable;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.muster.ingest.RecordSink;
import org.muster.store.Gap;
import org.muster.store.GapCause;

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

  private final DatagramSocket socket;
  private final DatagramPacket packet = new DatagramPacket(new byte[1 << 16], 1 << 16);
  private volatile ListeningAddress listener;
  private final RecordSink sink;
  private final Handler handler;
  private final Poller poller;
  private long tickedAtNanos = System.nanoTime();
  private long dropsCountedAtMillis = System.currentTimeMillis();
  private long drops;

  DatagramReceiver(ListeningAddress listener, String name, RecordSink sink, Handler handler)
      throws IOException {
    this.listener = listener;
    this.sink = sink;
    this.handler = handler;
    socket = new DatagramSocket(listener.address());
    socket.setReceiveBufferSize(SOCKET_BUFFER_BYTES);
    socket.setSoTimeout((int) TICK.toMillis());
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
    try {
      socket.receive(packet);
    } catch (SocketTimeoutException quiet) {
      return true;
    }
    if (listener.admits(packet.getAddress(), sink)) {
      handler.received(
          (InetSocketAddress) packet.getSocketAddress(),
          ByteBuffer.wrap(packet.getData(), 0, packet.getLength()));
    }
    return true;
  }

  private void countDrops() throws IOException {
    long now = System.currentTimeMillis();
    long counted = KernelDrops.of((InetSocketAddress) socket.getLocalSocketAddress());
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
    try (socket) {
      handler.stopped();
      countDrops();
    }
  }
}
