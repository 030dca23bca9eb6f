package org.muster.ingest.sources;

import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Clock;
import org.muster.ingest.RecordSink;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.sflow.SflowDecoder;

/** Decodes agents' datagrams, and gives each sample the time of its arrival. */
final class SflowCollector implements DatagramReceiver.Handler {
  private final SflowDecoder decoder;
  private final Clock clock;

  private final RowQueue queue;

  /** That of the agent whose datagram is being decoded. */
  private RecordSink sink;

  SflowCollector(RowQueue queue, Clock clock) {
    this.queue = queue;
    sink = queue;
    this.clock = clock;
    decoder = new SflowDecoder(new ForwardingSink(() -> sink), queue::lost);
  }

  @Override
  public void received(InetSocketAddress sender, ByteBuffer datagram) {
    queue.receive(
        sender.getAddress(),
        into -> {
          sink = into;
          decoder.decode(
              into.address(),
              sender.getPort(),
              into.address(),
              datagram,
              queue.arrivalMillis(clock));
        });
  }

  @Override
  public void tick() {
    decoder.reportGaps(clock.millis() - SequenceGaps.PATIENCE_MILLIS);
  }

  @Override
  public void stopped() {
    decoder.reportGaps(Long.MAX_VALUE);
  }
}
