package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.engine.memory.expressions.Page;

/**
 * Cuts both sides of a join by an address that is one of its keys, so that it takes fixed memory. A
 * range is named by the probing side's codes. Of the built side it has the addresses from its own
 * first to the next range's first.
 */
record JoinRanges(HashJoin.Key key, CodeRanges built, CodeRanges probing) {
  /** So many stay in the processor's cache. */
  private static final int ROWS_IF_SORTED = 1 << 15;

  private static final int CODES_IF_SORTED = 1 << 16;

  /** So many are worth a scan. */
  private static final int ROWS_IF_UNSORTED = 1 << 17;

  /** Empty if the built side is small, or no key has codes on both sides. */
  static Optional<JoinRanges> of(
      List<HashJoin.Key> keys, OpenInput built, OpenInput probing, boolean buildsLeft) {
    if (built.pages().mostRows() <= ROWS_IF_SORTED) {
      return Optional.empty();
    }
    List<JoinRanges> choices = new ArrayList<>();
    for (HashJoin.Key key : keys) {
      CodeRanges.of(built, key.of(buildsLeft))
          .flatMap(
              own ->
                  CodeRanges.of(probing, key.of(!buildsLeft))
                      .map(other -> new JoinRanges(key, own, other)))
          .ifPresent(choices::add);
    }
    return choices.stream()
        .max(
            Comparator.comparing(JoinRanges::areSorted)
                .thenComparingInt(each -> each.built.dictionary().size()))
        .filter(best -> best.areSorted() || built.countRows() > ROWS_IF_UNSORTED);
  }

  /**
   * If both sides are large, the key by which they had best be read: an address by which as many of
   * them as possible are sorted already.
   */
  static Optional<HashJoin.Key> worthSortingBy(
      List<HashJoin.Key> keys, OpenInput left, OpenInput right) {
    if (Math.min(left.pages().mostRows(), right.pages().mostRows()) <= ROWS_IF_SORTED) {
      return Optional.empty();
    }
    return keys.stream()
        .filter(key -> left.dictionaryOf(key.left()).isPresent())
        .filter(key -> right.dictionaryOf(key.right()).isPresent())
        .max(
            Comparator.comparingInt(
                key ->
                    (left.isSortedBy(key.left()) ? 2 : 0)
                        + (right.isSortedBy(key.right()) ? 1 : 0)));
  }

  boolean areSorted() {
    return built.isSorted() && probing.isSorted();
  }

  /** Where the last range ends. */
  int end() {
    return probing.dictionary().size();
  }

  int endOfRange(int fromCode) {
    int from = ownCode(fromCode);
    int ownEnd =
        areSorted()
            ? built.endOfRange(from, ROWS_IF_SORTED)
            : built.endOfFullRange(from, ROWS_IF_UNSORTED);
    int end = probing.dictionary().countBefore(built.dictionary(), ownEnd);
    return areSorted() ? Math.min(fromCode + CODES_IF_SORTED, end) : end;
  }

  /** Into how many parts a range is cut by its keys' hashes. One address can have most rows. */
  int partsOf(int fromCode, int toCode) {
    int from = ownCode(fromCode);
    int to = ownCode(toCode);
    if (to - from > 1 && built.endOfRange(from, ROWS_IF_UNSORTED) > to) {
      return 1;
    }
    long rows = areSorted() ? built.countByReading(from, to) : built.count(from, to);
    return (int) Math.max(1, rows / ROWS_IF_UNSORTED);
  }

  Iterator<Page> builtRows(int fromCode, int toCode) {
    return built.read(ownCode(fromCode), ownCode(toCode));
  }

  private int ownCode(int probingCode) {
    return probingCode == 0 ? 0 : built.dictionary().countBefore(probing.dictionary(), probingCode);
  }
}
