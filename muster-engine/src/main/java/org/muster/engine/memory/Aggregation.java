package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Type;
import org.muster.engine.memory.expressions.Interpreter;
import org.muster.engine.memory.expressions.Page;
import org.muster.engine.memory.expressions.Scalar;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.engine.rows.operators.Combiner;
import org.muster.engine.rows.operators.KeyTable;
import org.muster.engine.rows.operators.Totals;

/**
 * Runs a {@link Grouping} over a pipeline. Each row is given the number of its group, by a hash
 * table or by a {@link KeyIndex}, and is then added into arrays.
 *
 * <p>The totals over a site's logs are kept. A later query that differs only in its window starts
 * from them, and adds or subtracts the rows between the two windows' edges. So a second pass over
 * the same window reads only the rows that have arrived since the first.
 */
final class Aggregation {
  /** An index's totals have room for every key, so hashing is quicker for fewer rows than this. */
  private static final int LEAST_ROWS_FOR_INDEX = 10_000;

  /** The totals of fewer rows are made again about as quickly as they are brought up to date. */
  private static final int LEAST_ROWS_TO_KEEP = 2 * Segment.MOST_ROWS;

  private record Name(
      Object lineage,
      Set<Expression> conditions,
      List<Expression> columns,
      int keyCount,
      List<? extends Record> measures) {}

  /** Totals whose groups are numbered by a {@link KeyTable}, or by an index of some lineage. */
  private record Kept(Totals totals, Object numbering, Position end, TimeWindow window) {}

  /** A place among the rows of a lineage, which only ever gain rows at their end. */
  private record Position(int segment, int row) {
    static final Position START = new Position(0, 0);

    static Position endOf(List<Segment> segments) {
      return segments.isEmpty()
          ? START
          : new Position(segments.size() - 1, segments.getLast().size());
    }

    boolean isAfter(Position other) {
      return segment != other.segment ? segment > other.segment : row > other.row;
    }
  }

  private final Pipeline input;
  private final Combiner combiner;
  private final Resources resources;
  private final List<Expression> keyColumns;
  private final Scalar keys;
  private final Scalar arguments;
  private final List<Vector> unreadKeys;
  private final int[] groups = new int[Page.MOST_ROWS];
  private Totals totals;
  private KeyTable table;
  private @Nullable KeyIndex index;
  private long reservedBytes;

  Aggregation(Pipeline pipeline, Grouping grouping, Resources resources) {
    input = pipeline.project(grouping.columns());
    combiner = grouping.combiner();
    this.resources = resources;
    List<Expression> columns = input.outputs();
    keyColumns = columns.subList(0, grouping.keyCount());
    Interpreter interpreter = new Interpreter(input.source().types(), resources);
    keys = interpreter.compile(keyColumns);
    arguments = interpreter.compile(columns.subList(keyColumns.size(), columns.size()));
    List<Field> keyFields = Field.of(input.types().subList(0, keyColumns.size()));
    unreadKeys = Rows.empty(keyFields).vectors();
    table = new KeyTable(keyFields);
    totals = combiner.totals(keyColumns.isEmpty() ? 1 : 0);
  }

  Rows run() {
    Pages pages = Pages.of(input, resources);
    if (pages instanceof StoredPages stored) {
      return runOverLogs(stored, resources.memory().orElseThrow());
    }
    pages.read().forEachRemaining(page -> change(hashed(page), false));
    return result();
  }

  private Rows runOverLogs(StoredPages pages, Memory memory) {
    Name name =
        new Name(
            pages.recent().lineage(),
            pages.timeless(),
            input.outputs(),
            keyColumns.size(),
            combiner.measures());
    Position end = Position.endOf(pages.recent().segments());
    Optional<Kept> kept =
        memory.take(name, Kept.class).filter(earlier -> helps(earlier, pages, end));
    boolean worthKeeping = kept.isPresent() && resume(kept.get(), pages);
    if (worthKeeping) {
      Kept earlier = kept.get();
      for (TimeWindow lost : earlier.window.without(pages.window())) {
        change(pages, Position.START, earlier.end, lost, true);
      }
      for (TimeWindow gained : pages.window().without(earlier.window)) {
        change(pages, Position.START, earlier.end, gained, false);
      }
      change(pages, earlier.end, end, pages.window(), false);
    } else {
      long rows = pages.count();
      worthKeeping = rows >= LEAST_ROWS_TO_KEEP;
      if (rows >= LEAST_ROWS_FOR_INDEX) {
        indexOf(pages).ifPresent(this::use);
      }
      change(pages, Position.START, end, pages.window(), false);
    }
    Rows result = result();
    // A table never loses a key, so it is dropped once most of its keys have left the window.
    if (worthKeeping && table.count() <= 2 * result.size() + Page.MOST_ROWS) {
      Object numbering = index == null ? table : index.lineage();
      long bytesOfName =
          Stream.concat(name.conditions.stream(), name.columns.stream())
              .mapToLong(expression -> 10L * expression.getSerializedSize())
              .sum();
      memory.keep(
          name,
          new Kept(totals, numbering, end, pages.window()),
          totals.bytes() + table.bytes() + bytesOfName);
    }
    return result;
  }

  /** Whether the totals can be brought to this window, by reading fewer segments than it has. */
  private boolean helps(Kept kept, StoredPages pages, Position end) {
    TimeWindow window = pages.window();
    List<TimeWindow> lost = kept.window.without(window);
    if (kept.end.isAfter(end) || window.isEmpty() || !(lost.isEmpty() || combiner.isReversible())) {
      return false;
    }
    List<Segment> segments = pages.recent().segments();
    ToLongFunction<TimeWindow> cost =
        part -> segments.stream().filter(segment -> segment.overlaps(part)).count();
    return Stream.concat(lost.stream(), window.without(kept.window).stream()).mapToLong(cost).sum()
        < cost.applyAsLong(window);
  }

  /** Goes on from the kept totals, unless the index that numbered them has been replaced. */
  private boolean resume(Kept kept, StoredPages pages) {
    if (kept.numbering instanceof KeyTable earlier) {
      table = earlier;
      totals = kept.totals;
      return true;
    }
    Optional<KeyIndex> same = indexOf(pages).filter(now -> now.lineage().equals(kept.numbering));
    if (same.isPresent()) {
      totals = kept.totals;
      use(same.get());
    }
    return same.isPresent();
  }

  /** A site indexes its logs by each address, since hashing and sorting those costs the most. */
  private Optional<KeyIndex> indexOf(StoredPages pages) {
    return keyColumns.size() == 1
            && keyColumns.getFirst().hasColumn()
            && input.types().getFirst().getKind() == Type.Kind.INET
        ? resources
            .index(pages.table(), keyColumns.getFirst().getColumn(), pages.window().from())
            .filter(found -> found.rows().equals(pages.recent()))
        : Optional.empty();
  }

  private void use(KeyIndex found) {
    index = found;
    makeRoom(found.keyCount());
  }

  /** Adds or subtracts the rows between two positions that are in a window. */
  private void change(
      StoredPages pages, Position start, Position end, TimeWindow window, boolean subtracting) {
    List<Segment> segments = pages.recent().segments();
    Page page = new Page(input.source().types());
    int[] rows = new int[Page.MOST_ROWS];
    for (int place = start.segment; place <= end.segment && place < segments.size(); place++) {
      int first = place == start.segment ? start.row : 0;
      int last = place == end.segment ? end.row : Page.MOST_ROWS;
      int count = pages.select(place, first, last, window, rows);
      if (count == 0) {
        continue;
      }
      page.turnTo(segments.get(place), rows, count);
      if (index == null) {
        change(hashed(page), subtracting);
      } else {
        index.numbersOf(segments.get(place)).getSmall(rows, count, groups);
        makeRoom(index.keyCount());
        change(page, subtracting);
      }
    }
  }

  /** Finds the groups of the page's rows in the table. Without keys, all are of group 0. */
  private Page hashed(Page page) {
    if (!keyColumns.isEmpty()) {
      table.add(keys.evaluate(page), groups);
    }
    makeRoom(Math.max(1, table.count()));
    return page;
  }

  private void makeRoom(int groupCount) {
    // The totals' own bytes include the values that DISTINCT measures have seen.
    long needed = table.bytes() + totals.bytes() + (long) groupCount * combiner.bytesPerGroup();
    if (needed > reservedBytes) {
      Fallback.unless(resources.reserveHeap(needed - reservedBytes, 1));
      reservedBytes = needed;
    }
    totals.makeRoom(groupCount);
  }

  private void change(Page page, boolean subtracting) {
    List<Vector> fields = new ArrayList<>(unreadKeys);
    fields.addAll(arguments.evaluate(page));
    if (subtracting) {
      totals.subtract(groups, page.size(), new Rows(fields));
    } else {
      totals.add(groups, page.size(), new Rows(fields));
    }
  }

  private Rows result() {
    if (index != null) {
      return index.result(totals);
    }
    if (keyColumns.isEmpty()) {
      return totals.result(List.of(), new int[] {0});
    }
    int[] present = totals.placesWithRows(Rows.numbers(0, table.count()));
    return totals.result(table.keys(present), present);
  }
}
