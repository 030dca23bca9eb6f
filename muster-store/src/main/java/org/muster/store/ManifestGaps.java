package org.muster.store;

import static java.util.Comparator.comparing;
import static java.util.Comparator.comparingLong;

import com.google.common.base.Ascii;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.Schema;
import org.muster.store.batches.Gap;
import org.muster.store.ledger.Gaps;
import org.muster.store.segments.Period;

/** Chooses and joins the gaps that a manifest lists for a question. */
final class ManifestGaps {
  /**
   * More would swell the manifest of a large pact, so each cause then gets one that spans its own.
   */
  private static final int MOST_SHOWN_APART = 4;

  private ManifestGaps() {}

  /**
   * Returns the gaps that touch what a question reads of each table, with the earliest first.
   *
   * @param unstored shown without their counts, since some of them may be stored too
   */
  static List<CoveredSite.Gap> of(
      List<Gap> stored, List<Gap> unstored, Map<Table, Period> windows) {
    List<Gap> touching =
        Stream.concat(stored.stream(), unstored.stream().map(ManifestGaps::uncounted))
            .filter(gap -> touches(gap, windows))
            .sorted(comparing(Gap::cause).thenComparingLong(Gap::fromMillis))
            .toList();
    List<Gap> runs = join(touching, Gaps.JOINED_WITHIN_MILLIS);
    return (runs.size() > MOST_SHOWN_APART ? join(runs, Long.MAX_VALUE) : runs)
        .stream()
            .map(ManifestGaps::entry)
            .sorted(
                comparingLong(CoveredSite.Gap::getFromMillis)
                    .thenComparing(CoveredSite.Gap::getCause))
            .toList();
  }

  private static Gap uncounted(Gap gap) {
    return new Gap(gap.table(), gap.fromMillis(), gap.toMillis(), gap.cause(), null);
  }

  private static boolean touches(Gap gap, Map<Table, Period> windows) {
    for (Map.Entry<Table, Period> read : windows.entrySet()) {
      Table table = read.getKey();
      if ((gap.table() == null ? Schema.definition(table).isLog() : gap.table() == table)
          && gap.toMillis() * 1000 >= read.getValue().fromMicros()
          && gap.fromMillis() * 1000 < read.getValue().untilMicros()) {
        return true;
      }
    }
    return false;
  }

  /** Joins neighbours of one cause, in gaps that are sorted by cause and then by their start. */
  private static List<Gap> join(List<Gap> sorted, long withinMillis) {
    List<Gap> runs = new ArrayList<>();
    for (Gap gap : sorted) {
      boolean continues =
          !runs.isEmpty()
              && runs.getLast().cause() == gap.cause()
              && gap.fromMillis() - runs.getLast().toMillis() <= withinMillis;
      runs.add(continues ? runs.removeLast().and(gap) : gap);
    }
    return runs;
  }

  private static CoveredSite.Gap entry(Gap gap) {
    CoveredSite.Gap.Builder entry =
        CoveredSite.Gap.newBuilder()
            .setFromMillis(gap.fromMillis())
            .setToMillis(gap.toMillis())
            .setCause(Ascii.toLowerCase(gap.cause().name()));
    Long records = gap.records();
    if (records != null && records >= 0) {
      entry.setRecords(records);
    }
    return entry.build();
  }
}
