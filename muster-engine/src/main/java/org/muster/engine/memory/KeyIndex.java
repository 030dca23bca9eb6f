package org.muster.engine.memory;

import com.google.common.collect.Lists;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.NarrowVector;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Totals;
import org.muster.engine.rows.ordering.FirstColumn;
import org.muster.engine.rows.ordering.Groups;

/**
 * A sorted dictionary of one column of addresses, with the number of each recent row's address in
 * it. It is made once, for all the queries that group by that column, whatever their windows,
 * filters and measures. It is immutable, and a number keeps its meaning in the indexes that follow
 * this one.
 */
public final class KeyIndex {
  private static final int MOST_KEYS = 3_000_000;
  private static final int SEGMENTS_AT_A_TIME = 64;

  /** An address is three numbers, and is never NULL in a log. */
  private static final FirstColumn ADDRESS = new FirstColumn(3);

  private final int column;
  private final Object lineage;
  private final RecentRows rows;
  private final Map<Segment, NarrowVector> numbers;
  private final Rows sortedKeys;
  private final int[] numberOfSorted;

  private final int keysAtFirst;
  private final long numbersBytes;

  private KeyIndex(
      int column,
      Object lineage,
      RecentRows rows,
      Map<Segment, NarrowVector> numbers,
      Rows sortedKeys,
      int[] numberOfSorted,
      int keysAtFirst) {
    this.column = column;
    this.lineage = lineage;
    this.rows = rows;
    this.numbers = numbers;
    this.sortedKeys = sortedKeys;
    this.numberOfSorted = numberOfSorted;
    this.keysAtFirst = keysAtFirst;
    numbersBytes = numbers.values().stream().mapToLong(NarrowVector::bytes).sum();
  }

  static KeyIndex empty(int column, RecentRows none) {
    Rows noKeys = none.emptyRows(none.fieldsOf(column));
    return new KeyIndex(column, new Object(), none, Map.of(), noKeys, new int[0], 0);
  }

  RecentRows rows() {
    return rows;
  }

  /** The same for indexes whose numbers agree. */
  Object lineage() {
    return lineage;
  }

  NarrowVector numbersOf(Segment segment) {
    return Objects.requireNonNull(numbers.get(segment));
  }

  /** The groups that have rows, in order. */
  Rows result(Totals totals) {
    int[] places = totals.placesWithRows(numberOfSorted);
    if (places.length == keyCount()) {
      return totals.result(sortedKeys.vectors(), numberOfSorted);
    }
    Rows keys = sortedKeys.pick(places, places.length);
    Arrays.setAll(places, i -> numberOfSorted[places[i]]);
    return totals.result(keys.vectors(), places);
  }

  /** The keys that have these numbers. */
  Rows keysOf(Vector keyNumbers) {
    int[] placeOfNumber = new int[keyCount()];
    for (int place = 0; place < placeOfNumber.length; place++) {
      placeOfNumber[numberOfSorted[place]] = place;
    }
    int[] places = new int[keyNumbers.size()];
    Arrays.setAll(places, row -> placeOfNumber[(int) keyNumbers.value(row)]);
    return sortedKeys.pick(places, places.length);
  }

  int keyCount() {
    return numberOfSorted.length;
  }

  long bytes() {
    return sortedKeys.bytes() + 4L * numberOfSorted.length + numbersBytes;
  }

  /** The index of newer rows; empty if they have too many different keys. */
  Optional<KeyIndex> updatedTo(RecentRows newer) {
    if (newer == rows) {
      return Optional.of(this);
    }
    // Keys of dropped rows are never taken out, so now and then the index starts again.
    KeyIndex index = keyCount() > 2 * keysAtFirst + Segment.MOST_ROWS ? empty(column, newer) : this;
    boolean fresh = index.keyCount() == 0;
    IdentityHashMap<Segment, NarrowVector> kept = new IdentityHashMap<>();
    List<Segment> unnumbered = new ArrayList<>();
    for (Segment segment : newer.segments()) {
      NarrowVector known = index.numbers.get(segment);
      if (known == null) {
        unnumbered.add(segment);
      } else {
        kept.put(segment, known);
      }
    }
    index =
        new KeyIndex(
            column,
            index.lineage,
            newer,
            kept,
            index.sortedKeys,
            index.numberOfSorted,
            index.keysAtFirst);
    for (List<Segment> some : Lists.partition(unnumbered, SEGMENTS_AT_A_TIME)) {
      index = index.numbering(some, fresh);
      if (index.keyCount() > MOST_KEYS) {
        return Optional.empty();
      }
    }
    return Optional.of(index);
  }

  /**
   * Sorts the segments' keys, and merges the new ones among the known. It adds to the map, which is
   * not yet shared.
   */
  private KeyIndex numbering(List<Segment> segments, boolean fresh) {
    Rows added = Rows.empty(sortedKeys.fields());
    segments.forEach(segment -> appendKeys(segment, added));
    Groups groups = Groups.of(added, Rows.numbers(0, added.vectors().size()));
    int[] numberOfGroup = new int[groups.keys().size()];
    // For each new key: its group, and how many known keys come before it.
    IntList newGroups = new IntArrayList();
    IntList places = new IntArrayList();
    for (int group = 0, place = 0; group < numberOfGroup.length; group++) {
      long[] key = ADDRESS.valueAt(groups.keys(), group);
      place = firstNotBefore(key, place);
      if (place < keyCount() && ADDRESS.compare(sortedKeys, place, key) == 0) {
        numberOfGroup[group] = numberOfSorted[place];
      } else {
        numberOfGroup[group] = keyCount() + newGroups.size();
        newGroups.add(group);
        places.add(place);
      }
    }
    Vector ofSegment = new Vector(Field.INTEGER);
    int row = 0;
    for (Segment segment : segments) {
      ofSegment.clear();
      ofSegment.grow(segment.size());
      for (int i = 0; i < segment.size(); i++) {
        ofSegment.values()[i] = numberOfGroup[groups.groupOfRow()[row++]];
      }
      numbers.put(segment, new NarrowVector(ofSegment));
    }
    return inserting(
        groups.keys().pick(newGroups.toIntArray(), newGroups.size()), places.toIntArray(), fresh);
  }

  /** Searches from a place that is known not to be too late, in steps that double. */
  private int firstNotBefore(long[] key, int from) {
    int low = from;
    int high = from;
    for (int step = 1; high < keyCount() && ADDRESS.compare(sortedKeys, high, key) < 0; step *= 2) {
      low = high + 1;
      high = Math.min(keyCount(), high + step);
    }
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ADDRESS.compare(sortedKeys, middle, key) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** This index with more keys, each of which goes before the known key at its place. */
  private KeyIndex inserting(Rows newKeys, int[] places, boolean fresh) {
    int count = keyCount() + places.length;
    Rows keys = Rows.empty(sortedKeys.fields());
    for (int field = 0; field < keys.vectors().size(); field++) {
      keys.vector(field).grow(count);
      long[] merged = keys.vector(field).values();
      spread(sortedKeys.vector(field).values(), places, merged);
      for (int i = 0; i < places.length; i++) {
        merged[places[i] + i] = newKeys.vector(field).value(i);
      }
    }
    int[] merged = new int[count];
    spread(numberOfSorted, places, merged);
    for (int i = 0; i < places.length; i++) {
      merged[places[i] + i] = keyCount() + i;
    }
    return new KeyIndex(column, lineage, rows, numbers, keys, merged, fresh ? count : keysAtFirst);
  }

  /**
   * Copies an array with a value for each known key, and leaves a gap before each of the places.
   */
  private void spread(Object known, int[] places, Object target) {
    int from = 0;
    for (int gaps = 0; gaps <= places.length; gaps++) {
      int to = gaps < places.length ? places[gaps] : keyCount();
      System.arraycopy(known, from, target, from + gaps, to - from);
      from = to;
    }
  }

  private void appendKeys(Segment segment, Rows target) {
    int[] fields = rows.fieldsOf(column);
    for (int i = 0; i < fields.length; i++) {
      segment.appendTo(fields[i], target.vector(i), Segment.EVERY_ROW, segment.size());
    }
  }
}
