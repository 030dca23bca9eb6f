package org.muster.ingest.progress;

import static java.util.Comparator.comparingLong;

import com.google.protobuf.InvalidProtocolBufferException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.errors.StoreException;
import org.muster.store.writing.Transaction;

/**
 * Finds the holes between one exporter's imported captures by their sequence numbers. The files may
 * come in any order and by any number of commands. A hole is a gap until a capture fills it.
 */
final class CaptureSeries {
  private static final int MOST_RUNS_KEPT = 256;

  private CaptureSeries() {}

  static void add(ImportedRecords request, Transaction transaction)
      throws SQLException, StoreException {
    CaptureRuns files = request.captures();
    Offer offer = request.offer();
    String name = nameOf(request);
    CaptureRuns known = parse(transaction.position(name));
    List<CaptureRun> before = known.getRunsList();
    // Raw sFlow is dated by its file, so a copy is known only by its numbers.
    if (request.mayBeRedated()
        && files.getRunsList().stream()
            .allMatch(file -> before.stream().anyMatch(run -> hasNumbersOf(run, file)))) {
      return;
    }
    List<CaptureRun> after =
        joined(Stream.concat(before.stream(), files.getRunsList().stream()).toList());
    List<Gap> holes = holesIn(after);
    List<Gap> changes = new ArrayList<>();
    holesIn(before).stream()
        .filter(old -> !holes.contains(old))
        .forEach(old -> changes.add(old.filled()));
    // Those beside these files are stated again, since their import may have been undone.
    holes.stream()
        .filter(hole -> files.getRunsList().stream().anyMatch(file -> touches(hole, file)))
        .forEach(changes::add);
    Origin origin = new Origin(name, offer.origin().importId());
    transaction.appendNewGaps(changes, origin);
    CaptureRuns.Builder kept =
        known.toBuilder()
            .clearRuns()
            .addAllRuns(after.subList(Math.max(0, after.size() - MOST_RUNS_KEPT), after.size()));
    if (files.hasWithoutRate()) {
      CaptureRun added = files.getWithoutRate();
      CaptureRun old = known.hasWithoutRate() ? known.getWithoutRate() : added;
      kept.getWithoutRateBuilder()
          .setFirstMillis(Math.min(old.getFirstMillis(), added.getFirstMillis()))
          .setLastMillis(Math.max(old.getLastMillis(), added.getLastMillis()));
    }
    if (!kept.build().equals(known)) {
      byte[] saved = kept.build().toByteArray();
      transaction.append(
          LogBatch.withoutRows()
              .withBookmark(new Bookmark(name, Base64.getEncoder().encodeToString(saved)))
              .from(offer.origin()));
    }
  }

  /** Puts in doubt the earlier captures without a rate, since their exporter has announced one. */
  static void doubtLackOfRate(ImportedRecords request, Transaction transaction)
      throws SQLException, StoreException {
    CaptureRuns known = parse(transaction.position(nameOf(request)));
    if (known.hasWithoutRate()) {
      CaptureRun span = known.getWithoutRate();
      Gap doubt =
          new Gap(
              Table.FLOWS,
              span.getFirstMillis(),
              span.getLastMillis(),
              GapCause.ASSUMED_RATE,
              null);
      transaction.appendGaps(
          List.of(doubt.reachingBack(Gap.LONGEST_LAG.toMillis())), request.offer().origin());
    }
  }

  private static String nameOf(ImportedRecords request) {
    return "captures "
        + Long.toHexString(request.captures().getExporter() ^ request.offer().scope());
  }

  private static List<CaptureRun> joined(List<CaptureRun> pieces) {
    List<CaptureRun> runs = new ArrayList<>();
    pieces.stream()
        .sorted(comparingLong(CaptureRun::getFirstMillis).thenComparingInt(CaptureRun::getFirst))
        .forEach(
            next -> {
              if (runs.isEmpty() || !meet(runs.getLast(), next)) {
                runs.add(next);
              } else if (endsLater(next, runs.getLast())) {
                CaptureRun earlier = runs.removeLast();
                runs.add(
                    next.toBuilder()
                        .setFirst(earlier.getFirst())
                        .setFirstCount(earlier.getFirstCount())
                        .setFirstMillis(earlier.getFirstMillis())
                        .build());
              }
            });
    return runs;
  }

  /** Exporters number a message by the records before it, or by those and its own. */
  private static boolean meet(CaptureRun earlier, CaptureRun later) {
    int step = later.getFirst() - earlier.getLast();
    return step < 0
        ? later.getFirstMillis() <= earlier.getLastMillis()
        : later.getFirstMillis() < earlier.getLastMillis()
            || step <= earlier.getLastCount()
            || step == later.getFirstCount();
  }

  private static boolean hasNumbersOf(CaptureRun run, CaptureRun part) {
    return part.getFirst() - run.getFirst() >= 0 && run.getLast() - part.getLast() >= 0;
  }

  private static boolean endsLater(CaptureRun one, CaptureRun other) {
    return one.getLastMillis() == other.getLastMillis()
        ? one.getLast() - other.getLast() >= 0
        : one.getLastMillis() > other.getLastMillis();
  }

  private static List<Gap> holesIn(List<CaptureRun> runs) {
    return IntStream.range(1, runs.size())
        .mapToObj(i -> hole(runs.get(i - 1).getLastMillis(), runs.get(i).getFirstMillis()))
        .toList();
  }

  private static boolean touches(Gap hole, CaptureRun file) {
    return hole.fromMillis() <= file.getLastMillis() && file.getFirstMillis() <= hole.toMillis();
  }

  private static Gap hole(long fromMillis, long toMillis) {
    return new Gap(null, fromMillis, toMillis, GapCause.SEQUENCE_GAP, null)
        .reachingBack(Gap.LONGEST_LAG.toMillis());
  }

  private static CaptureRuns parse(String position) throws SQLException {
    try {
      return CaptureRuns.parseFrom(Base64.getDecoder().decode(position));
    } catch (InvalidProtocolBufferException e) {
      throw new SQLException("the bookmark of an exporter's captures is damaged", e);
    }
  }
}
