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
import java.util.function.LongConsumer;
import org.muster.core.plan.Table;
import org.muster.engine.kernels.Dictionaries;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

/**
 * An immutable copy of a table's later rows. Copies that follow one another share most of their
 * segments.
 *
 * <p>A method that makes a further copy tells {@code reserve} the bytes of each large allocation
 * beforehand, and that may throw.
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

  /**
   * The bytes of its parts, and of some earlier copies' segments, that have not been counted yet.
   * It adds those parts to the set.
   */
  long bytesBeyond(Set<Object> counted, Collection<Minutes> earlier) {
    List<Segment> segments = new ArrayList<>();
    for (Minutes each : Iterables.concat(earlier, List.of(minutes))) {
      if (counted.add(each.open())) {
        segments.addAll(each.open());
      }
      if (counted.add(each.sealed())) {
        segments.addAll(each.sealed());
      }
      if (counted.add(each.rollUps())) {
        each.rollUps().segments().forEach(segments::add);
      }
    }
    long bytes = 0;
    for (Segment segment : segments) {
      bytes += counted.add(segment) ? segment.bytes() : 0;
    }
    for (TextDictionary texts : format.texts().values()) {
      bytes += counted.add(texts.identity()) ? texts.bytes() : 0;
    }
    for (AddressDictionary addresses : format.addresses().values()) {
      bytes += counted.add(addresses) ? addresses.bytes() : 0;
    }
    return bytes;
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

  RecentRows rolledUp(LongConsumer reserve) {
    return new RecentRows(table, format, minutes.rolledUp(format, reserve));
  }

  RecentRows withoutRollUps() {
    return new RecentRows(table, format, minutes.withoutRollUps());
  }

  RecentRows plus(Rows run, LongConsumer reserve) {
    if (run.size() == 0) {
      return this;
    }
    // Its segments and texts. The run's own room covers encoding and sorting it.
    reserve.accept(run.bytes() / 4 + run.vectors().stream().mapToLong(Vector::textBytes).sum());
    Map<Integer, AddressDictionary> larger = new HashMap<>();
    Map<Integer, TextDictionary> moreTexts = new HashMap<>();
    List<Vector> vectors = new ArrayList<>();
    for (int column = 0, field = 0; column < table.columns().size(); column++) {
      List<Vector> parts =
          run.vectors().subList(field, field + Field.of(table.columns().get(column)).size());
      field += parts.size();
      if (table.isAddress(column)) {
        AddressDictionary.Encoded encoded = dictionaryOf(column).encode(new Rows(parts), reserve);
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

  /** Without any row from before this time. It allocates next to nothing. */
  RecentRows since(long micros) {
    Minutes kept = minutes.since(micros, format);
    return new RecentRows(
        table, kept.segments().isEmpty() ? SegmentFormat.of(table) : format, kept);
  }

  /**
   * Without the addresses and texts that no row has. The result is also as quick to read as it can
   * be: each minute is one segment, and its new addresses have neighbouring serial numbers.
   */
  RecentRows compacted(LongConsumer reserve) {
    Minutes kept = minutes.settled(format, reserve);
    Map<Integer, AddressDictionary> smaller = new HashMap<>();
    Map<Integer, TextDictionary> fewerTexts = new HashMap<>();
    Vector room = new Vector(Field.INTEGER);
    for (int place : Sets.union(format.addresses().keySet(), format.texts().keySet())) {
      boolean isAddress = format.isAddress(place);
      // A NULL holds zero, even if there is no text at all.
      int count =
          isAddress ? format.dictionaryAt(place).size() : format.textsAt(place).texts().size() + 1;
      // The new numbers, and the used ones before and after they are cut to length.
      reserve.accept(3L * Integer.BYTES * count);
      int[] newNumbers = new int[count];
      int[] used = numbersIn(kept, place, newNumbers, room);
      if (isAddress) {
        smaller.put(place, format.dictionaryAt(place).keepingOnly(used, newNumbers, reserve));
      } else {
        reserve.accept(format.textsAt(place).bytes());
        fewerTexts.put(place, format.textsAt(place).keepingOnly(used));
      }
      kept =
          kept.map(
              segment -> {
                reserve.accept(segment.bytesAt(place));
                return segment.renumbered(place, newNumbers, format, room);
              });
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
