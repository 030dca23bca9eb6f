package org.muster.engine.memory;

import com.google.common.collect.Lists;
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
import org.muster.engine.rows.ordering.Groups;

/**
 * Gives every recent row the number of its group, once, for all the queries that group by the same
 * column. Whatever their windows, filters and measures, they then only add into arrays, and read
 * the groups out in order. Immutable; a number keeps its meaning in the indexes that follow this
 * one.
 */
public final class KeyIndex {
  private static final int MOST_KEYS = 600_000;
  private static final int SEGMENTS_AT_A_TIME = 64;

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

  /** Sorts the known keys together with the segments'. Adds to the map, which is not yet shared. */
  private KeyIndex numbering(List<Segment> segments, boolean fresh) {
    Rows all = Rows.empty(sortedKeys.fields());
    int count = keyCount() + segments.stream().mapToInt(Segment::size).sum();
    all.vectors().forEach(vector -> vector.reserve(count));
    all.append(sortedKeys);
    segments.forEach(segment -> appendKeys(segment, all));
    Groups groups = Groups.of(all, Rows.numbers(0, all.vectors().size()));

    int[] numberOfGroup = new int[groups.keys().size()];
    Arrays.fill(numberOfGroup, -1);
    int row = 0;
    for (; row < keyCount(); row++) {
      numberOfGroup[groups.groupOfRow()[row]] = numberOfSorted[row];
    }
    int next = keyCount();
    for (int group = 0; group < numberOfGroup.length; group++) {
      numberOfGroup[group] = numberOfGroup[group] < 0 ? next++ : numberOfGroup[group];
    }
    groups.keys().vectors().forEach(Vector::spellOut);
    Vector ofSegment = new Vector(Field.INTEGER);
    for (Segment segment : segments) {
      ofSegment.clear();
      ofSegment.grow(segment.size());
      for (int i = 0; i < segment.size(); i++) {
        ofSegment.values()[i] = numberOfGroup[groups.groupOfRow()[row++]];
      }
      numbers.put(segment, new NarrowVector(ofSegment));
    }

    return new KeyIndex(
        column, lineage, rows, numbers, groups.keys(), numberOfGroup, fresh ? next : keysAtFirst);
  }

  private void appendKeys(Segment segment, Rows target) {
    int[] fields = rows.fieldsOf(column);
    for (int i = 0; i < fields.length; i++) {
      segment.appendTo(fields[i], target.vector(i), Segment.EVERY_ROW, segment.size());
    }
  }
}
