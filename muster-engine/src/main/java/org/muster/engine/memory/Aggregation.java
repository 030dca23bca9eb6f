package org.muster.engine.memory;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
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
import org.muster.engine.rows.operators.Totals;

/**
 * Runs a {@link Grouping} over a pipeline. Each row is given the number of its group, and is then
 * added into arrays.
 *
 * <p>The totals over a site's logs are kept. A later query that differs only in its window starts
 * from them, and adds or subtracts the rows between the two windows' edges. So a second pass over
 * the same window reads only the rows that have arrived since the first.
 */
final class Aggregation {
  /** Using an index costs time for each of its keys, so hashing is quicker for fewer rows. */
  private static final int LEAST_ROWS_FOR_INDEX = 10_000;

  /** The totals of fewer rows are made again about as quickly as they are brought up to date. */
  private static final int LEAST_ROWS_TO_KEEP = 2 * Segment.MOST_ROWS;

  private record Name(
      Object lineage,
      Set<Expression> conditions,
      List<Expression> columns,
      int keyCount,
      List<? extends Record> measures) {}

  private record Kept(
      Totals totals, GroupNumbers.State numbering, Position end, TimeWindow window) {}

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
  private final Interpreter interpreter;
  private final Pipeline keys;
  private final Scalar arguments;
  private final List<Vector> unreadKeys;
  private final int[] groups = new int[Page.MOST_ROWS];
  private Totals totals;
  private GroupNumbers numbers;
  private long reservedBytes;

  Aggregation(Pipeline pipeline, Grouping grouping, Resources resources) {
    input = pipeline.project(grouping.columns());
    combiner = grouping.combiner();
    this.resources = resources;
    List<Expression> columns = input.outputs();
    keys = new Pipeline(input.source(), List.of(), columns.subList(0, grouping.keyCount()));
    interpreter = new Interpreter(input.source().types(), resources);
    arguments = interpreter.compile(columns.subList(grouping.keyCount(), columns.size()));
    unreadKeys = Rows.empty(Field.of(keys.types())).vectors();
    numbers = new GroupNumbers(keys, Map.of(), Optional.empty(), interpreter);
    totals = combiner.totals(1);
  }

  Rows run() {
    Pages pages = Pages.of(input, resources);
    if (pages instanceof StoredPages stored) {
      return runOverLogs(stored, resources.memory().orElseThrow());
    }
    pages
        .read()
        .forEachRemaining(
            page -> {
              numbers.number(page, groups);
              change(page, false);
            });
    return numbers.result(totals);
  }

  private Rows runOverLogs(StoredPages pages, Memory memory) {
    Name name =
        new Name(
            pages.recent().lineage(),
            pages.timeless(),
            input.outputs(),
            keys.outputs().size(),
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
        numbers = new GroupNumbers(keys, indexesOf(pages), Optional.empty(), interpreter);
      }
      change(pages, Position.START, end, pages.window(), false);
    }
    makeRoom();
    Rows result = numbers.result(totals);
    GroupNumbers.State numbering = numbers.state();
    // A table never loses a key, so it is dropped once most of its keys have left the window.
    if (worthKeeping && numbering.table().count() <= 2 * result.size() + Page.MOST_ROWS) {

      long bytesOfName =
          Stream.concat(name.conditions.stream(), name.columns.stream())
              .mapToLong(expression -> 10L * expression.getSerializedSize())
              .sum();
      memory.keep(
          name,
          new Kept(totals, numbering, end, pages.window()),
          totals.bytes() + numbers.bytes() + bytesOfName);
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

  /** Goes on from the kept totals, unless an index that numbered them has been replaced. */
  private boolean resume(Kept kept, StoredPages pages) {
    Map<Integer, Object> lineages = kept.numbering.lineages();
    Map<Integer, KeyIndex> indexes = lineages.isEmpty() ? Map.of() : indexesOf(pages);
    if (!GroupNumbers.lineagesOf(indexes).equals(lineages)) {
      return false;
    }
    totals = kept.totals;
    numbers = new GroupNumbers(keys, indexes, Optional.of(kept.numbering.table()), interpreter);
    return true;
  }

  /** By the place of the key. Only addresses are indexed, since they cost the most to hash. */
  private Map<Integer, KeyIndex> indexesOf(StoredPages pages) {
    Map<Integer, KeyIndex> indexes = new HashMap<>();
    for (int place = 0; place < keys.outputs().size(); place++) {
      Expression key = keys.outputs().get(place);
      Optional<KeyIndex> index =
          key.hasColumn() && keys.types().get(place).getKind() == Type.Kind.INET
              ? resources.index(pages.table(), key.getColumn(), pages.window().from())
              : Optional.empty();
      if (index.isPresent() && index.get().rows().equals(pages.recent())) {
        indexes.put(place, index.get());
      }
    }
    return indexes;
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
      numbers.number(page, segments.get(place), rows, groups);
      change(page, subtracting);
    }
  }

  private void makeRoom() {
    int groupCount = numbers.count();
    // The totals' own bytes include the values that DISTINCT measures have seen.
    long needed = numbers.bytes() + totals.bytes() + (long) groupCount * combiner.bytesPerGroup();
    if (needed > reservedBytes) {
      Fallback.unless(resources.reserveHeap(needed - reservedBytes, 1));
      reservedBytes = needed;
    }
    totals.makeRoom(groupCount);
  }

  private void change(Page page, boolean subtracting) {
    makeRoom();
    List<Vector> fields = new ArrayList<>(unreadKeys);
    fields.addAll(arguments.evaluate(page));
    if (subtracting) {
      totals.subtract(groups, page.size(), new Rows(fields));
    } else {
      totals.add(groups, page.size(), new Rows(fields));
    }
  }
}
