package org.muster.engine.memory;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Column;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.schema.Schema;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.Totals;

/** An immutable copy of a table's later rows. Copies that follow one another share segments. */
public final class RecentRows {
  private static final int FEW_ROWS = 20_000;

  private final List<Type> types;
  private final List<Segment> segments;
  private final long bytes;

  private RecentRows(List<Type> types, List<Segment> segments) {
    this.types = types;
    this.segments = segments;
    bytes = segments.stream().mapToLong(Segment::bytes).sum();
  }

  static RecentRows none(Table table) {
    return new RecentRows(
        Schema.ingestedColumns(table).stream().map(Column::getType).toList(), List.of());
  }

  public RowSource select(Selection selection) {
    List<Segment.Test> tests = testsOf(selection.allRanges());
    List<Segment> candidates = segments.stream().filter(segment -> segment.mayPass(tests)).toList();
    int[] fields = fieldsOf(selection.columns());
    return new RowSource() {
      @Override
      public long count() {
        return candidates.stream().mapToLong(Segment::size).sum();
      }

      @Override
      public Iterator<Rows> read() {
        Segment.Picks picks = new Segment.Picks();
        Rows page = emptyRows(fields);
        return Iterators.transform(
            candidates.iterator(),
            segment -> {
              segment.select(tests, picks);
              page.clear();
              for (int i = 0; i < fields.length; i++) {
                segment.vector(fields[i]).appendTo(page.vector(i), picks.rows, picks.count);
              }
              return page;
            });
      }
    };
  }

  /** The one row of an aggregate without keys, whose input is the selection's columns. */
  public Rows total(Selection selection, Combiner combiner) {
    List<Segment.Test> tests = testsOf(selection.allRanges());
    Adder adder = new Adder(this, selection, combiner);
    Totals totals = combiner.totals(1);
    segments.forEach(segment -> adder.add(segment, null, tests, totals));
    return totals.finish(List.of());
  }

  /** The same with keys, which must be columns. Empty unless the selection finds few rows. */
  public Optional<HeldRows> groupFew(Selection selection, Combiner combiner) {
    Rows rows = emptyRows(fieldsOf(selection.columns()));
    for (Iterator<Rows> pages = select(selection).read(); pages.hasNext(); ) {
      rows.append(pages.next());
      if (rows.size() > FEW_ROWS) {
        return Optional.empty();
      }
    }
    HeldRows groups = new HeldRows();
    combiner.combine(rows, groups);
    return Optional.of(groups);
  }

  /** Whether these begin with all the segments of the others but the last, which may fill up. */
  boolean follow(RecentRows earlier) {
    int closed = Math.max(0, earlier.segments.size() - 1);
    return segments.size() >= earlier.segments.size()
        && segments.subList(0, closed).equals(earlier.segments.subList(0, closed));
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
    return new RecentRows(types, longer);
  }

  /** Without any row from before this time. */
  RecentRows since(long micros) {
    List<Segment.Test> later = List.of(Segment.Test.ofTime(micros, Long.MAX_VALUE));
    List<Segment> kept = new ArrayList<>();
    Segment.Picks picks = new Segment.Picks();
    for (Segment segment : segments) {
      if (segment.mayPass(later)) {
        segment.select(later, picks);
        kept.add(
            picks.count == segment.size()
                ? segment
                : new Segment(rowsOf(segment, picks.rows, picks.count)));
      }
    }
    return new RecentRows(types, kept);
  }

  private Rows rowsOf(Segment segment, int[] picks, int count) {
    Rows rows = Rows.empty(Field.of(types));
    for (int field = 0; field < rows.vectors().size(); field++) {
      segment.vector(field).appendTo(rows.vector(field), picks, count);
    }
    return rows;
  }

  List<Segment.Test> testsOf(List<Range> ranges) {
    List<Segment.Test> tests = new ArrayList<>();
    for (Range range : ranges) {
      int field = fieldsOf(List.of(range.column()))[range.part()];
      tests.add(new Segment.Test(field, range.least(), range.greatest()));
    }
    return tests;
  }

  /** The copy has every column of the common schema but the first, which is {@code site}. */
  int[] fieldsOf(List<Integer> columns) {
    return Field.positions(types, columns.stream().map(column -> column - 1).toList());
  }

  Rows emptyRows(int[] fields) {
    List<Field> all = Field.of(types);
    return Rows.empty(Arrays.stream(fields).mapToObj(all::get).toList());
  }
}
