package org.muster.ingest.netflow;

import com.google.common.collect.LinkedListMultimap;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.RecordSink;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;

/**
 * Holds data sets that came before their template, which may be minutes behind. When there are too
 * many, the oldest is dropped.
 */
final class WaitingSets {
  private static final long MOST_BYTES = 8 << 20;
  private static final int OVERHEAD_BYTES = 256;

  record Waiting(
      Message message, int templateId, ByteString set, String place, long arrivedAt, long era) {}

  private final LinkedListMultimap<ExporterTemplates.Key, Waiting> sets =
      LinkedListMultimap.create();
  private final RecordSink sink;

  private long bytes;

  WaitingSets(RecordSink sink) {
    this.sink = sink;
  }

  void add(Waiting waiting) {
    sets.put(
        new ExporterTemplates.Key(waiting.message().header().exporter(), waiting.templateId()),
        waiting);
    bytes += weight(waiting);
    giveUpBefore(Long.MIN_VALUE);
  }

  /** Returns the numbers of the templates that the exporter's sets await. */
  List<Integer> awaitedOf(Exporter exporter) {
    return sets.keySet().stream()
        .filter(key -> key.exporter().equals(exporter))
        .map(ExporterTemplates.Key::id)
        .toList();
  }

  List<Waiting> take(ExporterTemplates.Key key, Predicate<Sender> isWanted) {
    List<Waiting> taken = new ArrayList<>();
    for (Iterator<Waiting> each = sets.get(key).iterator(); each.hasNext(); ) {
      Waiting waiting = each.next();
      if (isWanted.test(waiting.message().header().sender())) {
        each.remove();
        bytes -= weight(waiting);
        taken.add(waiting);
      }
    }
    return taken;
  }

  void giveUpBefore(long millis) {
    for (Iterator<Waiting> oldestFirst = sets.values().iterator(); oldestFirst.hasNext(); ) {
      Waiting waiting = oldestFirst.next();
      if (waiting.arrivedAt() >= millis && bytes <= MOST_BYTES) {
        return;
      }
      oldestFirst.remove();
      bytes -= weight(waiting);
      giveUp(waiting);
    }
  }

  /** Reports a set that has been taken, and cannot be read. */
  void giveUp(Waiting waiting) {
    if (waiting.message().isCopy()) {
      return;
    }
    sink.missing(gapOf(waiting));
    sink.malformed(
        waiting.place(),
        new MalformedException(
            DropReason.NO_TEMPLATE, "a set of template " + waiting.templateId()));
  }

  /** Spans all the sets that wait. */
  Optional<Gap> asGap() {
    return sets.values().stream().map(WaitingSets::gapOf).reduce(Gap::and);
  }

  private static Gap gapOf(Waiting waiting) {
    long sent = waiting.message().header().exportMillis();
    return new Gap(null, sent, sent, GapCause.MISSING_TEMPLATE, null);
  }

  private static long weight(Waiting waiting) {
    return (long) OVERHEAD_BYTES + waiting.set().size();
  }
}
