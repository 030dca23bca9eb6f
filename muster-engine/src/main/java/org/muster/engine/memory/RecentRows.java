package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;

/** An immutable copy of a table's later rows. Copies that follow one another share segments. */
public final class RecentRows {

  private final List<Type> types;
  private final List<Segment> segments;
  private final long bytes;
  private final Object lineage;

  private RecentRows(List<Type> types, List<Segment> segments, Object lineage) {
    this.lineage = lineage;
    this.types = types;
    this.segments = segments;
    bytes = segments.stream().mapToLong(Segment::bytes).sum();
  }

  static RecentRows none(Table table) {
    return new RecentRows(
        Schema.ingestedColumns(table).stream().map(Column::getType).toList(),
        List.of(),
        new Object());
  }

  /** The same for copies of which one is the other with more rows at its end. */
  Object lineage() {
    return lineage;
  }

  List<Type> types() {
    return types;
  }

  List<Segment> segments() {
    return segments;
  }

  long bytes() {
    return bytes;
  }

  /** Fills up the last segment first, so that many small batches do not make many segments. */
  RecentRows plus(Rows more) {
    List<Segment> longer = new ArrayList<>(segments);
    int[] numbers = Rows.numbers(0, more.size());
    Rows open = Rows.empty(more.fields());
    if (!longer.isEmpty() && longer.getLast().size() < Segment.MOST_ROWS) {
      Segment last = longer.removeLast();
      open = rowsOf(last, Segment.EVERY_ROW, last.size());
    }

    for (int next = 0; next < more.size(); open.clear()) {
      int taken = Math.min(Segment.MOST_ROWS - open.size(), more.size() - next);
      open.append(more, numbers, next, next + taken);
      longer.add(new Segment(open));
      next += taken;
    }
    return new RecentRows(types, longer, lineage);
  }

  /** Without any row from before this time. */
  RecentRows since(long micros) {
    TimeWindow later = TimeWindow.since(micros);
    List<Segment> kept = new ArrayList<>();
    for (Segment segment : segments) {
      if (segment.isWithin(later)) {
        kept.add(segment);
      } else if (segment.overlaps(later)) {
        int[] rows = Rows.numbers(0, segment.size());
        kept.add(new Segment(rowsOf(segment, rows, segment.keepWithin(later, rows, rows.length))));
      }
    }
    return new RecentRows(types, kept, new Object());
  }

  private Rows rowsOf(Segment segment, int[] picks, int count) {
    Rows rows = Rows.empty(Field.of(types));
    for (int field = 0; field < rows.vectors().size(); field++) {
      segment.vector(field).appendTo(rows.vector(field), picks, count);
    }
    return rows;
  }

  int[] fieldsOf(int column) {
    return Field.positions(types, List.of(column));
  }

  Rows emptyRows(int[] fields) {
    List<Field> all = Field.of(types);
    return Rows.empty(Arrays.stream(fields).mapToObj(all::get).toList());
  }
}
