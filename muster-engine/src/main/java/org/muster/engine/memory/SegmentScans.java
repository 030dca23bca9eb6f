package org.muster.engine.memory;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Page;

/**
 * Opens a scan of each segment that a pipeline reads, in the order that suits it: by source or by
 * destination. The order in which a search leaves few rows wins, and otherwise the reader's.
 */
final class SegmentScans {
  /** Fewer rows cost little in any order. */
  private static final int LEAST_ROWS_TO_RESORT = 2 * Page.MOST_ROWS;

  /** A reader does without its order if a search in the other leaves one row in so many. */
  private static final int GAIN_WORTH_AN_ORDER = 8;

  private static final Comparator<Segment> OLDEST_FIRST =
      (one, other) -> Long.compare(one.latest(), other.latest());

  /** The scans are from the oldest on. */
  static final class Opened {
    final Optional<Integer> sortedBy;
    final List<SegmentScan> scans = new ArrayList<>();
    private long sought = -1;

    private Opened(Optional<Integer> sortedBy) {
      this.sortedBy = sortedBy;
    }

    /** How many rows the searches leave, before any is tested. */
    long sought() {
      if (sought < 0) {
        long rows = 0;
        for (SegmentScan scan : scans) {
          rows += scan.countSought();
        }
        sought = rows;
      }
      return sought;
    }
  }

  private final Pipeline.Stored table;
  private final CodedRows rows;
  private final RecentRows recent;
  private final List<Expression> conditions;
  private final Resources resources;
  private final StoredConditions translator;
  private final List<StoredCondition> conjuncts;

  SegmentScans(
      Pipeline.Stored table,
      CodedRows rows,
      RecentRows recent,
      List<Expression> conditions,
      Resources resources) {
    this.table = table;
    this.rows = rows;
    this.recent = recent;
    this.conditions = conditions;
    this.resources = resources;
    translator = new StoredConditions(rows);
    conjuncts = translator.of(conditions);
  }

  /** See {@link Pages#of(Pipeline, List, Resources)}. */
  Opened open(TimeWindow window, List<Integer> wanted) {
    if (table.selection().isPresent()) {
      Pipeline.Selection selection = table.selection().get();
      return open(new ArrayList<>(selection.rows().keySet()), selection.sortedBy());
    }
    List<Segment> segments = recent.segments(window, table.grain());
    Optional<Integer> destination = StoredTable.of(table.table()).destination();
    long all = 0;
    for (Segment segment : segments) {
      all += segment.size();
    }
    if (destination.isEmpty() || table.grain().isPresent() || all < LEAST_ROWS_TO_RESORT) {
      return open(segments, table.source());
    }
    int source = table.source().orElseThrow();
    boolean wantsDestination = wanted.contains(destination.get()) && !wanted.contains(source);
    if (!wantsDestination && !searchesFor(destination.get())) {
      return open(segments, table.source());
    }
    Supplier<Opened> bySource = Suppliers.memoize(() -> open(segments, table.source()));
    if (searchesFor(source) && bySource.get().sought() * GAIN_WORTH_AN_ORDER <= all) {
      return bySource.get();
    }
    return resources
        .memory()
        .orElseThrow()
        .resorted()
        .of(segments, formatOf(destination))
        .map(resorted -> open(resorted, destination))
        .filter(isWorth(wantsDestination, wanted.isEmpty() ? 1 : GAIN_WORTH_AN_ORDER, all))
        .orElseGet(bySource);
  }

  private static Predicate<Opened> isWorth(boolean isWanted, int gain, long all) {
    return opened -> isWanted || opened.sought() * gain < all;
  }

  /** Whether the conditions want only a small part of a column's addresses, in few ranges. */
  private boolean searchesFor(int column) {
    for (StoredCondition conjunct : conjuncts) {
      if (conjunct instanceof StoredCondition.HasAddress test && test.column() == column) {
        return test.codes().isSparse() && test.codes().ranges().isPresent();
      }
    }
    return false;
  }

  private SegmentFormat formatOf(Optional<Integer> sortedBy) {
    return sortedBy.isPresent()
        ? recent.format().resortedBy(table.vectorOf(sortedBy.get()))
        : recent.format();
  }

  private Opened open(List<Segment> segments, Optional<Integer> sortedBy) {
    segments.sort(OLDEST_FIRST);
    SegmentFilter filter = new SegmentFilter(rows, formatOf(sortedBy));
    // Tests of addresses come first, and are quick as it is.
    boolean mayBeKnown =
        table.selection().isEmpty()
            && table.grain().isEmpty()
            && !conjuncts.isEmpty()
            && !(conjuncts.getFirst() instanceof StoredCondition.HasAddress);
    List<Expression> costly = new ArrayList<>();
    List<Expression> rest = new ArrayList<>();
    for (Expression each : conditions) {
      (mayBeKnown && KnownRows.isWorthKnowing(each, table) ? costly : rest).add(each);
    }
    Map<Segment, int[]> known =
        costly.isEmpty()
            ? Map.of()
            : KnownRows.of(table.table(), costly, resources.memory().orElseThrow())
                .map(few -> few.in(segments, filter, translator.of(costly)))
                .orElse(Map.of());
    List<StoredCondition> ofKnown = known.isEmpty() ? conjuncts : translator.of(rest);
    Map<Segment, int[]> chosen = table.selection().map(Pipeline.Selection::rows).orElse(known);
    Opened opened = new Opened(sortedBy);
    for (Segment segment : segments) {
      int[] some = chosen.get(segment);
      opened.scans.add(new SegmentScan(segment, filter, some == null ? conjuncts : ofKnown, some));
    }
    return opened;
  }
}
