package org.muster.ingest.sources;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import org.muster.core.runtime.Disk;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.netflow.SavedTemplates;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decodes exporters' datagrams, and keeps their templates across restarts. */
final class NetflowCollector implements DatagramReceiver.Handler {
  private static final Logger LOG = LoggerFactory.getLogger(NetflowCollector.class);

  /**
   * How long data waits for its template. Common routers repeat their templates within this time.
   */
  private static final Duration TEMPLATE_PATIENCE = Duration.ofMinutes(31);

  private final NetflowDecoder decoder;
  private final Disk disk;
  private final String fileName;
  private long savedChanges;

  NetflowCollector(RecordSink sink, Disk disk, String fileName) {
    this.disk = disk;
    this.fileName = fileName;
    decoder = new NetflowDecoder(sink);
    try {
      Optional<ByteString> saved = disk.read(fileName);
      if (saved.isPresent()) {
        decoder.restoreTemplates(SavedTemplates.parseFrom(saved.get()));
      }
    } catch (IOException | MalformedException e) {
      LOG.warn(
          "The saved NetFlow templates are unreadable; waiting for new ones: {}", e.toString());
    }
    savedChanges = decoder.templateChanges();
  }

  /**
   * Decodes a datagram. The port is left out of the sender's name, because an exporter's port
   * changes when it restarts.
   */
  @Override
  public void received(InetSocketAddress sender, ByteBuffer datagram) {
    String address = sender.getAddress().getHostAddress();
    decoder.decode(address, address, datagram, nowMillis());
  }

  @Override
  public void tick() {
    decoder.giveUpWaiting(nowMillis() - TEMPLATE_PATIENCE.toMillis());
    if (savedChanges != decoder.templateChanges()) {
      savedChanges = decoder.templateChanges();
      try {
        disk.write(fileName, decoder.saveTemplates().toByteString());
      } catch (IOException e) {
        LOG.warn("Cannot save the NetFlow templates: {}", e.toString());
      }
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
