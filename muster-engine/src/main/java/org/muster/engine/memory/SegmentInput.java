package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.muster.engine.kernels.Widening;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.ordering.RowOrder;

/**
 * The rows that a segment is to be made of. They stay where they are, and are read one vector at a
 * time, so merging segments takes little more memory than the result does.
 */
record SegmentInput(List<Field> fields, List<Part> parts) {
  /** Some rows of a block, in ascending order. */
  @SuppressWarnings("ArrayRecordComponent")
  record Part(Page.Block block, int[] rows) {}

  static SegmentInput of(Rows rows) {
    return new SegmentInput(
        rows.fields(),
        List.of(new Part(RunPages.Run.of(rows).block(), Rows.numbers(0, rows.size()))));
  }

  /** There must be at least one. */
  static SegmentInput of(List<Segment> segments) {
    return new SegmentInput(segments.getFirst().fields(), List.of()).after(segments);
  }

  /** The rows of some segments, and then these. */
  SegmentInput after(List<Segment> earlier) {
    Stream<Part> first = earlier.stream().map(each -> new Part(each, Rows.numbers(0, each.size())));
    return new SegmentInput(fields, Stream.concat(first, parts.stream()).toList());
  }

  int size() {
    return parts.stream().mapToInt(part -> part.rows.length).sum();
  }

  /** The rows at some places, which ascend. */
  SegmentInput only(int[] places) {
    List<Part> fewer = new ArrayList<>();
    int next = 0;
    int start = 0;
    for (Part part : parts) {
      int found = Arrays.binarySearch(places, start + part.rows.length);
      int[] rows = new int[(found < 0 ? ~found : found) - next];
      for (int i = 0; i < rows.length; i++) {
        rows[i] = part.rows[places[next++] - start];
      }
      if (rows.length > 0) {
        fewer.add(new Part(part.block, rows));
      }
      start += part.rows.length;
    }
    return new SegmentInput(fields, fewer);
  }

  /** Empties the room, and fills it with one vector. */
  Vector read(int place, Vector room) {
    room.clear();
    parts.forEach(part -> part.block.appendTo(place, room, part.rows, part.rows.length));
    return room;
  }

  /** An empty vector that can take any one of these. */
  Vector room() {
    Vector room = new Vector(Field.BIGINT);
    room.reserve(size());
    return room;
  }

  /** A segment of the rows, by source and then by time. */
  Segment sorted(SegmentFormat format) {
    if (format.sortedBy().isEmpty()) {
      return asTheyAre(format);
    }
    int source = format.sortedBy().get();
    Vector codes = read(source, room());
    Widening.replace(codes.values(), 0, codes.size(), format.dictionaryAt(source).codesOfSerials());
    Rows keys = new Rows(List.of(codes, read(format.time().orElseThrow(), room())));
    int[] order = new RowOrder().sort(keys, new int[] {0, 1});
    return Segment.of(
        fields,
        size(),
        place -> {
          Vector inOrder = keys.vector(1);
          inOrder.clear();
          inOrder.append(read(place, codes), order, 0, size());
          return inOrder;
        },
        format);
  }

  /** A segment of the rows, which must be in order already. */
  Segment asTheyAre(SegmentFormat format) {
    Vector room = room();
    return Segment.of(fields, size(), place -> read(place, room), format);
  }
}
