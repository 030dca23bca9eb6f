package org.muster.ingest.sources;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.runtime.Disk;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.netflow.SavedTemplates;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.batches.HoldCause;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes exporters' datagrams, and keeps their templates and options across restarts. Sources that
 * listen on one port of several addresses share one, as they share its file.
 */
final class NetflowCollector {
  private static final Logger LOG = LoggerFactory.getLogger(NetflowCollector.class);

  /**
   * How long data waits for its template. Common routers repeat their templates within this time.
   */
  private static final Duration TEMPLATE_PATIENCE = Duration.ofMinutes(31);

  private final NetflowDecoder decoder;
  private final Disk disk;
  private final String fileName;
  private long savedChanges;

  /** What state format 3 has saved, until a source has been given it. */
  private TotalsBatch formerTotals = new TotalsBatch();

  /** One for each source. */
  private final List<Rereading> rereadings = new ArrayList<>();

  private final Map<RowQueue, SenderSettings> settingsOfSources = new LinkedHashMap<>();
  private boolean failing;
  private int listeners;

  /** That of the source whose datagram is being decoded, or was last. */
  private RecordSink sink = new RowList(null);

  NetflowCollector(Disk disk, String fileName) {
    this.disk = disk;
    this.fileName = fileName;
    decoder =
        new NetflowDecoder(
            new ForwardingSink(() -> sink),
            subject -> rereadings.forEach(each -> each.settled(subject)));
    boolean stale = false;
    try {
      Optional<ByteString> saved = disk.read(fileName);
      if (saved.isPresent()) {
        SavedTemplates known = SavedTemplates.parseFrom(saved.get());
        decoder.restoreTemplates(known);
        NetflowDecoder.totalsIn(known).forEach(formerTotals::adopt);
        // After a crash, these sequence numbers would show a gap where there is none.
        stale = known.getPositionsCount() > 0 && !save(known.toBuilder().clearPositions().build());
      }
    } catch (IOException | MalformedException e) {
      LOG.warn(
          "The saved NetFlow templates are unreadable; waiting for new ones: {}", e.toString());
    }
    savedChanges = stale ? -1 : decoder.templateChanges();
  }

  /** Returns the handler for one more source. */
  DatagramReceiver.Handler handlerFor(RowQueue source) {
    Rereading rereading = new Rereading(HoldCause.MISSING_OPTIONS, this::readAgain);
    TotalsBatch adopted = join(rereading);
    if (!adopted.isEmpty()) {
      source.enqueue(adopted::commit);
    }
    source.enqueue((transaction, origin, _) -> transaction.holdFormerRepeats(origin));
    source.followUpWith(rereading::due);
    return new DatagramReceiver.Handler() {
      @Override
      public void received(InetSocketAddress sender, ByteBuffer datagram) {
        source.together(
            () -> source.receive(sender.getAddress(), into -> decode(into, sender, datagram)));
      }

      @Override
      public void tick() {
        giveUpWaiting(source);
        saveChanges();
      }

      @Override
      public void stopped() {
        leave(source);
        forgetSettingsOf(source);
      }
    };
  }

  /** Takes one source's settings, in place of those that it had. They go when it stops. */
  synchronized void configure(RowQueue source, SenderSettings settings) {
    settingsOfSources.put(source, settings);
    useSettings();
  }

  private synchronized void forgetSettingsOf(RowQueue source) {
    settingsOfSources.remove(source);
    useSettings();
  }

  private void useSettings() {
    Map<String, ExporterSettings> all = new HashMap<>();
    settingsOfSources.values().forEach(each -> all.putAll(each.exporters()));
    decoder.use(new SenderSettings(LateLines.STORED, null, all));
  }

  private synchronized TotalsBatch join(Rereading rereading) {
    listeners++;
    rereadings.add(rereading);
    TotalsBatch adopted = formerTotals;
    formerTotals = new TotalsBatch();
    return adopted;
  }

  private synchronized void readAgain(String raw, RecordSink into) {
    decoder.readAgain(raw, into);
  }

  private synchronized void decode(
      RecordSink source, InetSocketAddress sender, ByteBuffer datagram) {
    sink = source;

    String address = sender.getAddress().getHostAddress();
    decoder.decode(address, sender.getPort(), address, datagram, nowMillis());
  }

  private synchronized void giveUpWaiting(RowQueue source) {
    decoder.giveUpWaiting(nowMillis() - TEMPLATE_PATIENCE.toMillis());
    decoder.giveUpOnOptions(nowMillis());
    decoder.reportGaps(nowMillis() - SequenceGaps.PATIENCE_MILLIS);
    source.undecoded(decoder.openGaps(nowMillis() - SequenceGaps.PATIENCE_MILLIS));
  }

  private synchronized void saveChanges() {
    if (savedChanges != decoder.templateChanges() && save(decoder.saveTemplates())) {
      savedChanges = decoder.templateChanges();
    }
  }

  private synchronized void leave(RecordSink source) {
    if (--listeners == 0) {
      sink = source;
      decoder.finish();
      save(decoder.saveAll());
    }
  }

  private boolean save(SavedTemplates saved) {
    try {
      disk.write(fileName, saved.toByteString());
      failing = false;
      return true;
    } catch (IOException e) {
      if (!failing) {
        LOG.warn("Cannot save the NetFlow templates: {}", e.toString());
      }
      failing = true;
      return false;
    }
  }

  private static long nowMillis() {
    return System.nanoTime() / 1_000_000;
  }
}
