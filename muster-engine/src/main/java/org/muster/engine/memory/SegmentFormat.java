package org.muster.engine.memory;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.muster.engine.kernels.Widening;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * How one table's rows lie in a {@link Segment}. Each number here is the place of a vector.
 *
 * @param source the address by which rows are sorted
 * @param dictionaries one for each address
 */
record SegmentFormat(
    Optional<Integer> time,
    Optional<Integer> source,
    Map<Integer, AddressDictionary> dictionaries) {
  static SegmentFormat of(Pipeline.Stored table) {
    Map<Integer, AddressDictionary> dictionaries = new HashMap<>();
    IntStream.range(0, table.columns().size())
        .filter(table::isAddress)
        .forEach(column -> dictionaries.put(table.vectorOf(column), AddressDictionary.EMPTY));
    return new SegmentFormat(
        table.time().map(table::vectorOf), table.source().map(table::vectorOf), dictionaries);
  }

  SegmentFormat with(Map<Integer, AddressDictionary> others) {
    return new SegmentFormat(time, source, others);
  }

  AddressDictionary dictionaryAt(int place) {
    return requireNonNull(dictionaries.get(place));
  }

  boolean isAddress(int place) {
    return dictionaries.containsKey(place);
  }

  /** The rows' numbers in the order of their times. Rows that tie stay in their order. */
  int[] byTime(Rows rows) {
    return time.map(place -> sorted(rows.vector(place)))
        .orElseGet(() -> Rows.numbers(0, rows.size()));
  }

  /** Some of the rows, in the order of their sources. Rows that tie stay in their order. */
  int[] bySource(Rows rows, int[] picks) {
    if (source.isEmpty()) {
      return picks;
    }
    Vector codes = new Vector(Field.INTEGER);
    codes.append(rows.vector(source.get()), picks, 0, picks.length);
    Widening.replace(codes.values(), 0, picks.length, dictionaryAt(source.get()).codesOfSerials());
    int[] order = sorted(codes);
    for (int place = 0; place < order.length; place++) {
      order[place] = picks[order[place]];
    }
    return order;
  }

  private static int[] sorted(Vector keys) {
    return new RowOrder().sort(new Rows(List.of(keys)), new int[] {0});
  }
}
