package org.muster.engine.memory;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.muster.core.plan.Expression;
import org.muster.engine.kernels.Matching;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Heap;

/**
 * Reads one side of a join by ranges of an address's codes. Unless the rows are sorted by that
 * address, each range costs a scan of them all.
 */
final class CodeRanges {
  private final Pages pages;
  private final Heap heap;
  private final int column;
  private final boolean isSorted;
  private final AddressDictionary dictionary;
  private final Scalar codes;
  private final Supplier<int[]> rowsOfCode = Suppliers.memoize(this::countEachCode);

  private CodeRanges(OpenInput side, Expression address, AddressDictionary dictionary) {
    pages = side.pages();
    heap = side.heap();
    column = side.overSource(address).getColumn();
    isSorted = side.isSortedBy(address);
    this.dictionary = dictionary;
    codes = side.compile(List.of(side.coded(address)));
  }

  /** Empty if the address has no codes, or if the rows would have to be made again and again. */
  static Optional<CodeRanges> of(OpenInput side, Expression address) {
    return side.dictionaryOf(address)
        .filter(all -> all.size() > 0 && (side.isSortedBy(address) || side.pages().canSift()))
        .map(all -> new CodeRanges(side, address, all));
  }

  boolean isSorted() {
    return isSorted;
  }

  AddressDictionary dictionary() {
    return dictionary;
  }

  /** Where a range may end, so as to have at most about so many rows. It may have far fewer. */
  int endOfRange(int fromCode, int mostRows) {
    return isSorted && fromCode < dictionary.size()
        ? pages.endOfRange(fromCode, dictionary.size(), mostRows)
        : endOfFullRange(fromCode, mostRows);
  }

  /** The same for a range with no fewer, which costs one scan in all. */
  int endOfFullRange(int fromCode, int mostRows) {
    int end = fromCode;
    for (int rows = 0; end < dictionary.size() && rows < mostRows; end++) {
      rows += rowsOfCode.get()[end];
    }
    return end;
  }

  Iterator<Page> read(int fromCode, int toCode) {
    if (isSorted) {
      return pages.read(fromCode, toCode);
    }
    CodeSieve sieve = new CodeSieve(column, fromCode, toCode);
    return sieve.sift(pages.readAtLeast(sieve), codes);
  }

  long countByReading(int fromCode, int toCode) {
    return Streams.stream(read(fromCode, toCode)).mapToLong(Page::size).sum();
  }

  /** The same, by the one scan that full ranges cost. */
  long count(int fromCode, int toCode) {
    return Arrays.stream(rowsOfCode.get(), fromCode, toCode).sum();
  }

  private int[] countEachCode() {
    heap.requireHeap(dictionary.size(), Integer.BYTES);
    int[] counts = new int[dictionary.size()];
    pages
        .read()
        .forEachRemaining(
            page ->
                Matching.countEach(
                    codes.evaluate(page).getFirst().values(), page.size(), 0, counts));
    return counts;
  }
}
