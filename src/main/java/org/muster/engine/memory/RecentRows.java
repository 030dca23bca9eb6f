package org.muster.engine.memory;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.plan.Table;
import org.muster.plan.Type;
import org.muster.schema.Schema;

/**
 * An immutable copy of some columns of a table's later rows. A longer copy is made by appending, so
 * within one lineage a row keeps its position.
 */
public final class RecentRows {
  private static final int SEGMENT_ROWS = Segment.MOST_ROWS;

  private final Object lineage;
  private final List<Integer> columns;
  private final List<Type> types;
  private final List<Segment> segments;
  private final long count;
  private final long bytes;

  private RecentRows(
      Object lineage, List<Integer> columns, List<Type> types, List<Segment> segments) {
    this.lineage = lineage;
    this.columns = columns;
    this.types = types;
    this.segments = segments;
    count = segments.stream().mapToLong(segment -> segment.rows().size()).sum();
    bytes = segments.stream().mapToLong(segment -> segment.rows().bytes()).sum();
  }

  static RecentRows none(Table table, List<Integer> columns) {
    return new RecentRows(new Object(), columns, typesOf(table, columns), List.of());
  }

  public static List<Type> typesOf(Table table, List<Integer> columns) {
    return columns.stream().map(column -> Schema.columns(table).get(column).getType()).toList();
  }

  /** Equal for two copies if one is the other with more rows. */
  public Object lineage() {
    return lineage;
  }

  public long count() {
    return count;
  }

  List<Integer> columns() {
    return columns;
  }

  long bytes() {
    return bytes;
  }

  /** Fills up the last segment first, so that many small batches do not make many segments. */
  RecentRows plus(Rows more) {
    List<Segment> longer = new ArrayList<>(segments);
    int[] numbers = Rows.numbers(0, Math.max(more.size(), SEGMENT_ROWS));
    for (int next = 0; next < more.size(); ) {
      Rows open = Rows.empty(more.fields());
      Rows last = longer.isEmpty() ? open : longer.getLast().rows();
      int carried = last.size() < SEGMENT_ROWS ? last.size() : 0;
      int taken = Math.min(SEGMENT_ROWS - carried, more.size() - next);
      open.vectors().forEach(vector -> vector.reserve(carried + taken));
      if (carried > 0) {
        open.append(longer.removeLast().rows(), numbers, 0, carried);
      }
      open.append(more, numbers, next, next + taken);
      longer.add(new Segment(open));
      next += taken;
    }
    return new RecentRows(lineage, columns, types, ImmutableList.copyOf(longer));
  }

  /** The selected rows among those at positions from {@code first} on. */
  public RowSource select(Selection selection, long first) {
    List<Segment.Test> tests = new ArrayList<>();
    for (Range range : selection.allRanges()) {
      int field = fieldsOf(List.of(range.column()))[range.part()];
      tests.add(new Segment.Test(field, range.least(), range.greatest()));
    }
    List<Part> parts = new ArrayList<>();
    for (long start = first; start < count; start += SEGMENT_ROWS - start % SEGMENT_ROWS) {
      Segment segment = segments.get((int) (start / SEGMENT_ROWS));
      if (segment.mayPass(tests)) {
        parts.add(new Part(segment, (int) (start % SEGMENT_ROWS)));
      }
    }
    int[] fields = fieldsOf(selection.columns());
    return new RowSource() {
      @Override
      public long count() {
        return parts.stream().mapToLong(part -> part.segment.rows().size() - part.first).sum();
      }

      @Override
      public Iterator<Rows> read() {
        int[] picks = new int[SEGMENT_ROWS];
        return Iterators.transform(
            parts.iterator(), part -> part.segment.select(part.first, tests, fields, picks));
      }
    };
  }

  private record Part(Segment segment, int first) {}

  private int[] fieldsOf(List<Integer> wanted) {
    return Field.positions(types, wanted.stream().map(columns::indexOf).toList());
  }
}
