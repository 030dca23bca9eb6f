package org.muster.engine.memory;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Bounds;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Picks;
import org.muster.engine.rows.ValueSet;

/**
 * The pages of a site's recent rows. The conditions on the time make a window, which passes over
 * most segments whole. A page has rows of one segment, so the codes of the address that it is
 * sorted by ascend.
 */
final class StoredPages implements Pages {
  private record Bar(int place, ValueSet values) {}

  private final CodedRows stored;
  private final RecentRows recent;
  private final SegmentScans.Opened opened;

  /** From the oldest on. Their own places are only used within a call. */
  private final List<SegmentScan> scans;

  private @Nullable Reading ofRanges;
  private @Nullable Bar bar;
  private @Nullable SourceHistogram histogram;

  /** Negative until it is known. */
  private long count = -1;

  StoredPages(
      Pipeline.Stored source,
      List<Expression> conditions,
      List<Integer> wanted,
      Resources resources) {
    TimeWindow window = source.windowOf(conditions);
    Optional<Pipeline.Selection> selection = source.selection();
    recent =
        selection.isPresent()
            ? selection.get().recent()
            : resources
                .recentRows(source.table(), window.from())
                .orElseThrow(() -> new Fallback(Fallback.Reason.ROWS_ON_DISK));
    stored = new CodedRows(source, recent::dictionaryOf, recent::textsOf, resources);
    opened = new SegmentScans(source, stored, recent, conditions, resources).open(window, wanted);
    scans = opened.scans;
  }

  @Override
  public Optional<CodedRows> coded() {
    return Optional.of(stored);
  }

  @Override
  public Optional<Integer> sortedBy() {
    return opened.sortedBy;
  }

  /** Bounds on a column that is one number. They cost no reading. */
  Bounds bounds(int column) {
    int place = stored.vectorOf(column);
    Bounds all = Bounds.OF_NOTHING;
    for (SegmentScan scan : scans) {
      all = all.or(scan.segment().bounds(place));
    }
    return all;
  }

  @Override
  public Optional<Bounds> boundsOf(int column) {
    return Optional.of(bounds(column)).filter(bounds -> !bounds.isEmpty());
  }

  /** A bound on the number of rows, for which none is read. */
  @Override
  public long mostRows() {
    return opened.sought();
  }

  @Override
  public int endOfRange(int fromCode, int mostCodes, long mostRows) {
    AddressDictionary sources = sources();
    int end = fromCode + Math.min(mostCodes, sources.size() - fromCode);
    if (end == fromCode || (count < 0 ? mostRows() : count) <= mostRows) {
      return end;
    }
    end = Math.min(end, histogram().endOfRange(fromCode, mostRows));
    int landmark = end - end % Segment.CODES_PER_LANDMARK;
    return landmark > fromCode && end < sources.size() ? landmark : end;
  }

  private SourceHistogram histogram() {
    if (histogram == null) {
      histogram =
          new SourceHistogram(
              Lists.transform(scans, SegmentScan::segment), sources().codesOfSerials());
    }
    return histogram;
  }

  /** The number of rows, for which all are tested. Once it is known, reading them cannot fail. */
  long count() {
    if (count < 0) {
      long rows = 0;
      Picks picks = new Picks(Page.MOST_ROWS);
      for (SegmentScan scan : scans) {
        for (scan.seek(0, Integer.MAX_VALUE); scan.next(picks, Picks.Test.ALL); ) {
          rows += picks.count();
        }
      }
      count = rows;
    }
    return count;
  }

  /**
   * From the next page on, passes only the rows in which a column of whole numbers or times is
   * within these ends, or is NULL. A search for the first few rows raises that bar as it goes.
   */
  void raise(int column, long least, long greatest) {
    bar = new Bar(stored.vectorOf(column), ValueSet.between(least, greatest).withNull(true));
  }

  @Override
  public Iterator<Page> read() {
    return read(false);
  }

  @Override
  public Iterator<Page> read(boolean newestFirst) {
    return new Reading(newestFirst ? scans.reversed() : scans).pages(0, Integer.MAX_VALUE);
  }

  /**
   * The rows that have the codes from one to just before another. It ends the reading of the range
   * before, and costs least if that had lower codes.
   */
  @Override
  public Iterator<Page> read(int fromCode, int toCode) {
    if (ofRanges == null) {
      ofRanges = new Reading(scans);
    }
    return ofRanges.pages(fromCode, toCode);
  }

  /** The dictionary of the addresses by which the rows are sorted. */
  AddressDictionary sources() {
    return stored.dictionaryOf(sortedBy().orElseThrow());
  }

  /** Those of its segments that are the records of a flood, by source. */
  List<Segment> floods() {
    Set<Object> identities = new HashSet<>();
    for (Segment sealed : recent.minutes().sealed()) {
      if (Floods.isFlood(sealed, recent.format())) {
        identities.add(sealed.identity());
      }
    }
    return identities.isEmpty()
        ? List.of()
        : scans.stream()
            .map(SegmentScan::segment)
            .filter(segment -> identities.contains(segment.identity()))
            .toList();
  }

  /** The same ranges, but of only some codes in some of the segments. */
  RangeReader only(CodeSet codes, Predicate<Segment> isNarrowed) {
    StoredCondition test = new StoredCondition.HasAddress(sortedBy().orElseThrow(), codes);
    IdentityHashMap<List<StoredCondition>, List<StoredCondition>> narrower =
        new IdentityHashMap<>();
    UnaryOperator<List<StoredCondition>> narrowing =
        own -> narrower.computeIfAbsent(own, _ -> StoredConditions.and(own, test));
    Reading reading =
        new Reading(
            Lists.transform(
                scans, scan -> isNarrowed.test(scan.segment()) ? scan.with(narrowing) : scan));
    return new RangeReader() {
      @Override
      public Iterator<Page> read(int fromCode, int toCode) {
        return reading.pages(fromCode, toCode);
      }

      @Override
      public int endOfRange(int fromCode, int mostCodes, long mostRows) {
        return StoredPages.this.endOfRange(fromCode, mostCodes, mostRows);
      }
    };
  }

  /** Gives the pages of {@link #read()}, each with its segment. */
  void forEach(BiConsumer<Segment, Page> reader) {
    Reading reading = new Reading(scans);
    reading
        .pages(0, Integer.MAX_VALUE)
        .forEachRemaining(page -> reader.accept(reading.own.get(reading.current).segment(), page));
  }

  /** Of some rows of each segment, which ascend. */
  Pipeline.Selection selectionOf(Map<Segment, int[]> rows) {
    return new Pipeline.Selection(recent, sortedBy(), Map.copyOf(rows));
  }

  /** The room and the places of one reader. */
  private final class Reading {
    private final List<SegmentScan> own = new ArrayList<>();
    private final Page page = new Page(stored.source().types());
    private final Picks picks = new Picks(Page.MOST_ROWS);
    private int current;

    Reading(List<SegmentScan> scans) {
      for (SegmentScan scan : scans) {
        own.add(scan.twin());
      }
    }

    Iterator<Page> pages(int fromCode, int toCode) {
      for (SegmentScan scan : own) {
        scan.seek(fromCode, toCode);
      }
      current = 0;
      return new AbstractIterator<>() {
        @Override
        protected @Nullable Page computeNext() {
          for (; current < own.size(); current++) {
            SegmentScan scan = own.get(current);
            if (scan.next(
                picks,
                bar == null ? Picks.Test.ALL : scan.segment().within(bar.place, bar.values))) {
              return page.turnTo(scan.block(), picks.rows(), picks.count());
            }
          }
          return endOfData();
        }
      };
    }
  }
}
