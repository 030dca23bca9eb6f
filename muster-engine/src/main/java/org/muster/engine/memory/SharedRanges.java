package org.muster.engine.memory;

import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.expressions.Page;

/**
 * Reads a scan by ranges of {@link SharedCodes}. Those are in the order of its own, so each is one
 * range of these too.
 */
record SharedRanges(Pages pages, AddressDictionary own, AddressDictionary shared)
    implements RangeReader {
  /** Empty unless the scan is sorted by the column, with these codes for it. */
  static Optional<SharedRanges> of(
      Pages pages, int column, AddressDictionary own, AddressDictionary shared) {
    return Optional.of(new SharedRanges(pages, own, shared))
        .filter(_ -> pages.sortedBy().equals(Optional.of(column)))
        .filter(_ -> pages.coded().orElseThrow().dictionaryOf(column).equals(own));
  }

  /** Where a range of all of some scans must end, which each get an equal part of the rows. */
  static int endOfRange(List<SharedRanges> all, int fromCode, int mostCodes, long mostRows) {
    int end = Integer.MAX_VALUE;
    for (SharedRanges each : all) {
      end = Math.min(end, each.endOfRange(fromCode, mostCodes, mostRows / all.size()));
    }
    return end;
  }

  @Override
  public Iterator<Page> read(int fromCode, int toCode) {
    return pages.read(ownCode(fromCode), ownCode(toCode));
  }

  @Override
  public int endOfRange(int fromCode, int mostCodes, long mostRows) {
    int ownEnd = pages.endOfRange(ownCode(fromCode), mostCodes, mostRows);
    return (int) Math.min((long) fromCode + mostCodes, shared.countBefore(own, ownEnd));
  }

  private int ownCode(int sharedCode) {
    return own.countBefore(shared, sharedCode);
  }
}
