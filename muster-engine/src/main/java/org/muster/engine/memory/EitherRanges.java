package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;

/**
 * Reads the logs by ranges of an {@link EitherAddress}. The rows that pick their source come from a
 * scan in that order, and the others from one in the order of destinations.
 *
 * @param ends a scan for each of the key's columns
 */
record EitherRanges(List<SharedRanges> ends, Scalar places) implements RangeReader {
  /** Fewer rows have no more groups than the processor's cache can hold. */
  private static final int LEAST_ROWS = 1 << 16;

  /** Empty unless the logs can be had in both orders. The key was compiled for the pages. */
  static Optional<RangeReader> of(
      EitherAddress key, Pages pages, Pipeline input, Resources resources) {
    if (!input.readsLogs() || pages.mostRows() < LEAST_ROWS) {
      return Optional.empty();
    }
    CodedRows rows = pages.coded().orElseThrow();
    List<SharedRanges> ends = new ArrayList<>();
    for (int column : key.columns()) {
      Pages sorted =
          pages.sortedBy().equals(Optional.of(column))
              ? pages
              : Pages.of(input, List.of(column), resources);
      // A batch may have come meanwhile, and given either address other codes.
      SharedRanges.of(sorted, column, rows.dictionaryOf(column), key.dictionary())
          .filter(_ -> sorted.coded().orElseThrow().hasCodesOf(rows))
          .ifPresent(ends::add);
    }
    return ends.size() == key.columns().size()
        ? Optional.of(new EitherRanges(ends, key.places()))
        : Optional.empty();
  }

  @Override
  public Iterator<Page> read(int fromCode, int toCode) {
    return Iterators.concat(
        CodeSieve.between(0, 1, ends.getFirst().read(fromCode, toCode), places),
        CodeSieve.between(1, 2, ends.getLast().read(fromCode, toCode), places));
  }

  /** Each row is in both scans, and only one gives it. */
  @Override
  public int endOfRange(int fromCode, int mostCodes, long mostRows) {
    return SharedRanges.endOfRange(ends, fromCode, mostCodes, 2 * mostRows);
  }
}
