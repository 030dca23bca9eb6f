package org.muster.ingest.sources;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Disk;
import org.muster.core.schema.Row;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.netflow.SavedTemplates;
import org.muster.ingest.packets.SequenceGaps;
import org.muster.ingest.totals.TotalsBatch;
import org.muster.store.HeldSelection;
import org.muster.store.HoldCause;
import org.muster.store.LogBatch;
import org.muster.store.TakenRecord;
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

  private static final int MOST_READ_AGAIN_AT_ONCE = 20_000;

  private final NetflowDecoder decoder;
  private final Disk disk;
  private final String fileName;
  private long savedChanges;

  /** What state format 3 has saved, until a source has been given it. */
  private TotalsBatch formerTotals = new TotalsBatch();

  /** For each source, the subjects whose held records can now be read again. */
  private final List<Set<String>> settled = new ArrayList<>();

  private boolean failing;
  private int listeners;

  /** That of the source whose datagram is being decoded, or was last. */
  private RecordSink sink = new RowList(null);

  NetflowCollector(Disk disk, String fileName) {
    this.disk = disk;
    this.fileName = fileName;
    decoder =
        new NetflowDecoder(
            new ForwardingSink(() -> sink, () -> {}),
            subject -> settled.forEach(each -> each.add(subject)));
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
    Set<String> subjects = new HashSet<>();
    TotalsBatch adopted = join(subjects);
    if (!adopted.isEmpty()) {
      source.enqueue(adopted::commit);
    }
    source.followUpWith(() -> rereading(subjects));
    return new DatagramReceiver.Handler() {
      @Override
      public void received(InetSocketAddress sender, ByteBuffer datagram) {
        source.together(() -> decode(source.from(sender.getAddress()), sender, datagram));
      }

      @Override
      public void tick() {
        giveUpWaiting(source);
        saveChanges();
      }

      @Override
      public void stopped() {
        leave(source);
      }
    };
  }

  private synchronized TotalsBatch join(Set<String> subjects) {
    listeners++;
    settled.add(subjects);
    TotalsBatch adopted = formerTotals;
    formerTotals = new TotalsBatch();
    return adopted;
  }

  private synchronized List<RowQueue.Work> rereading(Set<String> subjects) {
    Set<String> due = Set.copyOf(subjects);
    subjects.clear();
    if (due.isEmpty()) {
      return List.of();
    }
    return List.of(
        (transaction, origin, appender) -> {
          List<TakenRecord> held =
              transaction.takeHeldRaw(
                  new HeldSelection(origin.source(), HoldCause.MISSING_OPTIONS),
                  due,
                  MOST_READ_AGAIN_AT_ONCE);
          ListMultimap<Set<Table>, TakenRecord> byTables = ArrayListMultimap.create();
          RowList found = readAgain(held, byTables, due, subjects);
          for (LogBatch batch : found.batches()) {
            transaction.releaseInNextBatch(byTables.get(tablesOf(batch.rows())));
            appender.append(batch.from(origin));
          }
        });
  }

  /** If these may not be all, their subjects are due again in the next round. */
  private synchronized RowList readAgain(
      List<TakenRecord> held,
      ListMultimap<Set<Table>, TakenRecord> byTables,
      Set<String> due,
      Set<String> nextRound) {
    RowList found = new RowList(null);
    for (TakenRecord record : held) {
      int before = found.rows.size();
      decoder.readAgain(record.raw(), found);
      if (found.rows.size() > before) {
        byTables.put(tablesOf(Iterables.skip(found.rows, before)), record);
      }
    }
    if (held.size() == MOST_READ_AGAIN_AT_ONCE && !found.rows.isEmpty()) {
      nextRound.addAll(due);
    }
    return found;
  }

  private static Set<Table> tablesOf(Iterable<? extends Row> rows) {
    return ImmutableSet.copyOf(Iterables.transform(rows, Row::table));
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
    source.undecoded(decoder.awaitingTemplates().stream().toList());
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
