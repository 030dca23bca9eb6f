package org.muster.ingest.progress;

import static org.muster.store.removals.WithdrawnLines.UNHASHED;
import static org.muster.store.removals.WithdrawnLines.byEvent;
import static org.muster.store.removals.WithdrawnLines.byPlace;
import static org.muster.store.removals.WithdrawnLines.byRow;
import static org.muster.store.removals.WithdrawnLines.bySource;
import static org.muster.store.removals.WithdrawnLines.byValues;
import static org.muster.store.removals.WithdrawnLines.cutAt;
import static org.muster.store.removals.WithdrawnLines.underAnyMap;
import static org.muster.store.removals.WithdrawnLines.underAnyName;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.muster.core.schema.Row;
import org.muster.store.removals.WithdrawnLines;
import org.muster.store.writing.RecordHash;
import org.muster.store.writing.Transaction;

/** Tells which lines of a follower's offer have been withdrawn. */
final class BarredLines {
  enum Verdict {
    FREE,
    IN_DOUBT,
    WITHDRAWN
  }

  /** What follows for a line if a hash is barred. Its first such sign decides. */
  private record Sign(long number, long hash, Verdict verdict) {}

  private final Offer offer;
  private final long renaming;
  private final List<Sign> signs = new ArrayList<>();
  private final Map<Long, Verdict> verdicts = new HashMap<>();

  /**
   * @param former the numbers of the lines that release 0.2.0 withdrew
   */
  BarredLines(Offer offer, List<RecordHash> lines, Set<Long> former, Transaction transaction)
      throws SQLException {
    this.offer = offer;
    renaming = offer.renaming();
    if (!offer.reader().follows()) {
      return;
    }
    Stream<Long> hashes =
        lines.stream()
            .flatMap(
                line ->
                    Stream.of(
                            byPlace(line),
                            byValues(line),
                            cutAt(line),
                            byPlace(unnamed(line)),
                            underAnyMap(line),
                            underAnyName(line))
                        .distinct());
    Map<Long, Long> barred =
        WithdrawnLines.among(transaction, Stream.concat(hashes, Stream.of(UNHASHED)));
    former.forEach(number -> verdicts.put(number, Verdict.WITHDRAWN));
    for (int i = 0; i < lines.size() && !barred.isEmpty(); i++) {
      addSigns(offer.records().get(i), lines.get(i), barred);
    }
    if (!signs.isEmpty()) {
      Map<Long, Long> found = WithdrawnLines.among(transaction, signs.stream().map(Sign::hash));
      signs.stream()
          .filter(sign -> found.containsKey(sign.hash()))
          .forEach(sign -> verdicts.putIfAbsent(sign.number(), sign.verdict()));
    }
  }

  Verdict on(FileRecord record) {
    return verdicts.getOrDefault(record.number(), Verdict.FREE);
  }

  private void addSigns(FileRecord record, RecordHash line, Map<Long, Long> barred) {
    if (barred.containsKey(byPlace(line)) || barred.containsKey(byValues(line))) {
      verdicts.put(line.number(), Verdict.WITHDRAWN);
      return;
    }
    if (barred.containsKey(underAnyMap(line))) {
      verdicts.putIfAbsent(line.number(), Verdict.IN_DOUBT);
    }
    if (barred.containsKey(cutAt(line))) {
      for (int length = 1; length < record.text().length(); length++) {
        RecordHash cut =
            line.withHash(offer.scope() ^ FileRecord.hash(record.text().substring(0, length)));
        add(line, bySource(cut, line.source()), Verdict.WITHDRAWN);
        add(line, byPlace(cut), Verdict.IN_DOUBT);
      }
    }
    // A source that had no name may be this device, or another with equal lines.
    RecordHash unnamed = unnamed(line);
    if (barred.containsKey(byPlace(unnamed))) {
      add(line, bySource(unnamed, line.source()), Verdict.WITHDRAWN);
      offer
          .reader()
          .otherSources()
          .forEach(other -> add(line, bySource(unnamed, other), Verdict.FREE));
      add(line, byPlace(unnamed), Verdict.IN_DOUBT);
    }
    if (barred.containsKey(underAnyName(line))) {
      add(line, underAnyName(line), Verdict.IN_DOUBT);
    }
    if (record.timeMillis() <= barred.getOrDefault(UNHASHED, Long.MIN_VALUE)) {
      for (Row row : record.possibleRows()) {
        add(line, byRow(row), offer.device().isEmpty() ? Verdict.WITHDRAWN : Verdict.IN_DOUBT);
        add(line, byEvent(row), Verdict.IN_DOUBT);
      }
    }
  }

  private void add(RecordHash line, long hash, Verdict verdict) {
    signs.add(new Sign(line.number(), hash, verdict));
  }

  private RecordHash unnamed(RecordHash line) {
    return line.withHash(line.hash() ^ renaming);
  }
}
