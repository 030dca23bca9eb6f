package org.muster.ingest.progress;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.schema.Flow;
import org.muster.store.repeats.StoredFlows;
import org.muster.store.repeats.StoredFlows.Found;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.RecordHash.Fate;
import org.muster.store.writing.SharedBatches;
import org.muster.store.writing.Transaction;

/**
 * Finds the imported flows that the site has in other words, by their addresses, ports, counts and
 * times. Each stored row accounts for one record. See journal/bugs/another-format-counts-twice.md.
 */
final class EqualFlows {
  private static final long SECOND = 1_000;

  private record Values(StoredFlows.Ends ends, long second, long packets, long bytes) {
    static Values of(Flow flow) {
      return new Values(
          StoredFlows.Ends.of(flow),
          Math.floorDiv(flow.timeMillis(), SECOND),
          flow.packets(),
          flow.bytes());
    }
  }

  private EqualFlows() {}

  /**
   * Returns the indexes of the records that are new by their text, and not by their values.
   *
   * @param judged the offer's records, with their fates
   */
  static BitSet in(Offer offer, List<RecordHash> judged, Transaction transaction)
      throws SQLException {
    // Those that are repeats by their text take their originals first.
    List<Integer> indexes =
        IntStream.range(0, judged.size())
            .filter(i -> hasAFlow(offer.records().get(i)))
            .boxed()
            .sorted(Comparator.comparing(i -> judged.get(i).fate() == Fate.NEW))
            .toList();
    BitSet equal = new BitSet();
    if (indexes.isEmpty() || judged.get(indexes.getLast()).fate() != Fate.NEW) {
      return equal;
    }
    List<Flow> flows =
        indexes.stream().map(i -> (Flow) offer.records().get(i).rows().getFirst()).toList();
    ListMultimap<Values, Found> stored = LinkedListMultimap.create();
    StoredFlows.ofOtherFiles(
            transaction,
            offer.origin(),
            flows,
            Matches.startsOf(flows),
            Range.closed(-SECOND, SECOND))
        .all()
        .forEach(row -> stored.put(Values.of(row.flow()), row));
    Set<Long> shared = new HashSet<>();
    for (int i = 0; i < flows.size() && !stored.isEmpty(); i++) {
      for (Iterator<Found> rows = stored.get(Values.of(flows.get(i))).iterator();
          rows.hasNext(); ) {
        Found row = rows.next();
        if (areEqual(flows.get(i), row.flow(), offer)) {
          rows.remove();
          if (judged.get(indexes.get(i)).fate() == Fate.NEW) {
            equal.set(indexes.get(i));
            shared.add(row.batch());
          }
          break;
        }
      }
    }
    new SharedBatches(transaction).add(shared, offer.origin());
    return equal;
  }

  private static boolean hasAFlow(FileRecord record) {
    return !record.cut() && !record.rows().isEmpty() && record.rows().getFirst() instanceof Flow;
  }

  /**
   * One time may be the other without its fraction. Otherwise times that differ are of two devices.
   * A named device's flow may well be another's to the millisecond, and so may two sampled packets,
   * or a scan and the row of its start.
   */
  private static boolean areEqual(Flow ours, Flow stored, Offer offer) {
    boolean isRounded = ours.timeMillis() % SECOND == 0 || stored.timeMillis() % SECOND == 0;
    Integer duration = ours.durationMillis();
    Integer storedDuration = stored.durationMillis();
    return (ours.timeMillis() == stored.timeMillis() ? offer.device().isEmpty() : isRounded)
        && ((duration == null || storedDuration == null)
            ? (ours.packets() != 1 && ours.bytes() > 0)
            : Math.abs(duration - storedDuration) <= SECOND);
  }
}
