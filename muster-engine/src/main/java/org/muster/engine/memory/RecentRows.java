package org.muster.engine.memory;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.Table;
import org.muster.engine.kernels.Dictionaries;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * An immutable copy of a table's later rows. Copies that follow one another share most of their
 * segments.
 */
public final class RecentRows {
  private final Pipeline.Stored table;
  private final SegmentFormat format;
  private final Minutes minutes;

  private RecentRows(Pipeline.Stored table, SegmentFormat format, Minutes minutes) {
    this.table = table;
    this.format = format;
    this.minutes = minutes;
  }

  static RecentRows none(Table table) {
    Pipeline.Stored stored = new Pipeline.Stored(table);
    return new RecentRows(stored, SegmentFormat.of(stored), Minutes.NONE);
  }

  SegmentFormat format() {
    return format;
  }

  Minutes minutes() {
    return minutes;
  }

  /**
   * The segments that reach into a window, in a new list. Given a grain, they are weighted and may
   * be roll-ups.
   */
  List<Segment> segments(TimeWindow window, Optional<Grain> grain) {
    List<Segment> records = new ArrayList<>();
    for (Segment segment : minutes.segments()) {
      if (segment.overlaps(window)) {
        records.add(segment);
      }
    }
    return grain.isPresent() ? minutes.rollUps().inPlaceOf(records, grain.get(), format) : records;
  }

  /** Together with those segments of some earlier copies that this one lacks. */
  long bytes(Collection<Minutes> earlier) {
    Set<Segment> all = Sets.newIdentityHashSet();
    Set<Object> counted = Sets.newIdentityHashSet();
    for (Minutes each : Iterables.concat(earlier, List.of(minutes))) {
      all.addAll(each.open());
      if (counted.add(each.sealed())) {
        all.addAll(each.sealed());
      }
      if (counted.add(each.rollUps())) {
        each.rollUps().segments().forEach(all::add);
      }
    }
    return all.stream().mapToLong(Segment::bytes).sum()
        + format.texts().values().stream().mapToLong(TextDictionary::bytes).sum()
        + format.addresses().values().stream().mapToLong(AddressDictionary::bytes).sum();
  }

  /**
   * A copy from which this one grew by {@link #plus}, though with the addresses that came later.
   */
  RecentRows earlier(Minutes itsMinutes) {
    return new RecentRows(table, format, itsMinutes);
  }

  /** The dictionary of a column of addresses. */
  AddressDictionary dictionaryOf(int column) {
    return format.dictionaryAt(table.vectorOf(column));
  }

  /** The texts of a column, by their codes. */
  List<String> textsOf(int column) {
    return format.textsAt(table.vectorOf(column)).texts();
  }

  RecentRows rolledUp() {
    return new RecentRows(table, format, minutes.rolledUp(format));
  }

  RecentRows withoutRollUps() {
    return new RecentRows(table, format, minutes.withoutRollUps());
  }

  RecentRows plus(Rows run) {
    if (run.size() == 0) {
      return this;
    }
    Map<Integer, AddressDictionary> larger = new HashMap<>();
    Map<Integer, TextDictionary> moreTexts = new HashMap<>();
    List<Vector> vectors = new ArrayList<>();
    for (int column = 0, field = 0; column < table.columns().size(); column++) {
      List<Vector> parts =
          run.vectors().subList(field, field + Field.of(table.columns().get(column)).size());
      field += parts.size();
      if (table.isAddress(column)) {
        AddressDictionary.Encoded encoded = dictionaryOf(column).encode(new Rows(parts));
        larger.put(vectors.size(), encoded.dictionary());
        vectors.add(encoded.serials());
      } else if (parts.getFirst().field() == Field.VARCHAR) {
        TextDictionary.Encoded encoded = format.textsAt(vectors.size()).encode(parts.getFirst());
        moreTexts.put(vectors.size(), encoded.dictionary());
        vectors.add(encoded.codes());
      } else {
        vectors.addAll(parts);
      }
    }
    SegmentFormat next = format.with(larger, moreTexts);
    return new RecentRows(table, next, minutes.plus(new Rows(vectors), next));
  }

  /**
   * Without any row from before this time, or the addresses that only such rows had. The result is
   * also as quick to read as it can be: each minute is one segment, and its new addresses have
   * neighbouring serial numbers.
   */
  RecentRows since(long micros) {
    Minutes kept = minutes.since(micros, format).settled(format);
    Map<Integer, AddressDictionary> smaller = new HashMap<>();
    Map<Integer, TextDictionary> fewerTexts = new HashMap<>();
    Vector room = new Vector(Field.INTEGER);
    for (int place : Sets.union(format.addresses().keySet(), format.texts().keySet())) {
      boolean isAddress = format.isAddress(place);
      // A NULL holds zero, even if there is no text at all.
      int[] newNumbers =
          new int
              [isAddress
                  ? format.dictionaryAt(place).size()
                  : format.textsAt(place).texts().size() + 1];
      int[] used = numbersIn(kept, place, newNumbers, room);
      if (isAddress) {
        smaller.put(place, format.dictionaryAt(place).keepingOnly(used, newNumbers));
      } else {
        fewerTexts.put(place, format.textsAt(place).keepingOnly(used));
      }
      kept = kept.map(segment -> segment.renumbered(place, newNumbers, format, room));
    }
    return new RecentRows(table, format.with(smaller, fewerTexts), kept);
  }

  /**
   * The numbers that are in use, in the order in which they first come. It writes the place of
   * each.
   */
  private static int[] numbersIn(Minutes kept, int place, int[] newNumbers, Vector room) {
    int[] used = new int[newNumbers.length];
    int count = 0;
    for (Segment segment : kept.segments()) {
      count =
          Dictionaries.number(
              segment.stored(place, room).values(), room.size(), newNumbers, used, count);
    }
    return Arrays.copyOf(used, count);
  }
}
