package org.muster.engine.run;

import static org.muster.plan.Measure.Function.BIT_AND;
import static org.muster.plan.Measure.Function.BIT_OR;
import static org.muster.plan.Measure.Function.BOOL_AND;
import static org.muster.plan.Measure.Function.BOOL_OR;
import static org.muster.plan.Measure.Function.COUNT;
import static org.muster.plan.Measure.Function.MAX;
import static org.muster.plan.Measure.Function.MIN;
import static org.muster.plan.Measure.Function.SUM;

import com.google.common.collect.Iterators;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.engine.memory.Memory;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.Selection;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.sql.Statements;
import org.muster.plan.Aggregate;
import org.muster.plan.Measure;
import org.muster.plan.Relation;
import org.muster.plan.Type;

/**
 * Shares one aggregate of a site's logs between the queries that compute it over different windows.
 *
 * <p>A summary is the aggregate of the rows from a whole minute on, as far as they had arrived. A
 * query takes the best summary inside its window, and adds the two things that it lacks: the rows
 * from before that minute, and those that have arrived since, however late their own time is.
 */
final class Summaries {
  /** For fewer rows, a second aggregation costs more than it saves. */
  private static final long LEAST_ROWS = 16_000;

  private static final long STEP_MICROS = 60_000_000;
  private static final int MOST_KEPT = 16;
  private static final long MOST_BYTES = 32 << 20;

  private record Key(Object lineage, Relation aggregate, Selection selection) {}

  /** Of the rows at positions before {@code end}. */
  private record Summary(long fromMicros, long end, HeldRows rows) {}

  /** The types are empty if the aggregate hardly shrinks its input, and is not worth keeping. */
  private record Shelf(List<Type> types, List<Summary> summaries) {}

  private static final class TooLarge extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final Place place;
  private final Memory memory;
  private final RecentRows recent;
  private final ScanAggregate source;
  private final Selection selection;

  Summaries(Place place, Memory memory, RecentRows recent, ScanAggregate source) {
    this.place = place;
    this.memory = memory;
    this.recent = recent;
    this.source = source;
    selection = source.scan().selection();
  }

  /** The aggregate, in a form that reads a summary; empty if that would not pay. */
  Optional<Relation> rewrite(Inputs inputs) throws SQLException {
    long scanned = recent.select(selection, 0).count();
    if (scanned < LEAST_ROWS
        || !source.aggregate().getMeasuresList().stream().allMatch(Summaries::merges)) {
      return Optional.empty();
    }
    Shelf shelf = memory.find(key(), Shelf.class).orElse(null);
    if (shelf == null) {
      // Most aggregates that come once never come again.
      keep(new Shelf(outputTypes(), List.of()));
      return Optional.empty();
    }
    if (shelf.types.isEmpty()) {
      return Optional.empty();
    }
    long from = selection.fromMicros();
    long minute = from == Selection.ALWAYS ? from : Math.ceilDiv(from, STEP_MICROS) * STEP_MICROS;
    Summary best =
        shelf.summaries.stream()
            .filter(summary -> summary.fromMicros >= minute && summary.end <= recent.count())
            .min(Comparator.comparingLong(summary -> lackingCount(summary, minute)))
            .orElse(null);
    try {
      if (best == null
          || lackingCount(best, minute) > Math.max(LEAST_ROWS, best.rows.count()) / 2) {
        best = summarise(shelf, best, minute, scanned / 2);
      }
      return Optional.of(completed(best, from, shelf.types, inputs));
    } catch (TooLarge e) {
      keep(new Shelf(List.of(), List.of()));
      return Optional.empty();
    }
  }

  private Summary summarise(Shelf shelf, @Nullable Summary base, long minute, long mostRows)
      throws SQLException {
    Inputs inputs = new Inputs(place.workspace());
    Relation relation =
        base == null
            ? source.over(wanted -> recent.select(wanted.from(minute), 0), inputs)
            : completed(base, minute, shelf.types, inputs);
    HeldRows rows = new HeldRows();
    place.produce(
        inputs,
        List.of(),
        List.of(new Target(relation, shelf.types, run -> hold(run, rows, mostRows))));
    List<Summary> kept = new ArrayList<>(shelf.summaries);
    kept.removeIf(summary -> summary.fromMicros == minute);
    kept.add(new Summary(minute, recent.count(), rows));
    while (kept.size() > MOST_KEPT || bytesOf(kept) > MOST_BYTES) {
      kept.removeFirst();
    }
    keep(new Shelf(shelf.types, kept));
    return kept.getLast();
  }

  private Relation completed(Summary summary, long fromMicros, List<Type> types, Inputs inputs)
      throws SQLException {
    Inputs raw = new Inputs(place.workspace());
    HeldRows partials = new HeldRows();
    Relation rest = source.over(wanted -> lacking(wanted, summary, fromMicros), raw);
    place.produce(
        raw,
        List.of(),
        List.of(new Target(rest, types, run -> hold(run, partials, Long.MAX_VALUE))));
    summary.rows.read().forEachRemaining(partials::accept);
    int keys = source.aggregate().getKeysCount();
    Aggregate.Builder merge =
        Aggregate.newBuilder().addAllKeys(IntStream.range(0, keys).boxed().toList());

    for (Measure measure : source.aggregate().getMeasuresList()) {
      Measure.Function function = measure.getFunction() == COUNT ? SUM : measure.getFunction();
      int column = keys + merge.getMeasuresCount();
      merge
          .addMeasuresBuilder()
          .setFunction(function)
          .addArguments(column)
          .setType(measure.getType());
    }
    return inputs.addAggregated(merge.build(), types, partials);
  }

  private static void hold(Rows run, HeldRows rows, long mostRows) {
    rows.accept(run);
    if (rows.count() > mostRows || rows.bytes() > MOST_BYTES) {
      throw new TooLarge();
    }
  }

  private long lackingCount(Summary summary, long fromMicros) {
    return lacking(selection, summary, fromMicros).count();
  }

  private RowSource lacking(Selection wanted, Summary summary, long fromMicros) {

    RowSource since = recent.select(wanted.from(summary.fromMicros), summary.end);
    if (fromMicros == summary.fromMicros) {
      return since;
    }
    RowSource earlier = recent.select(wanted.from(fromMicros).before(summary.fromMicros), 0);
    return new RowSource() {
      @Override
      public long count() {
        return earlier.count() + since.count();
      }

      @Override
      public Iterator<Rows> read() {
        return Iterators.concat(earlier.read(), since.read());
      }
    };
  }

  private static boolean merges(Measure measure) {
    return !measure.getDistinct()
        && EnumSet.of(COUNT, SUM, MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR)
            .contains(measure.getFunction());
  }

  private List<Type> outputTypes() {
    Inputs inputs = new Inputs(place.workspace());
    Relation relation = source.over(inputs.add(source.scan().selectedTypes(), new HeldRows()));
    return Statements.typesOf(relation, List.of(), inputs.described());
  }

  private Key key() {
    Relation shape = source.over(Relation.newBuilder().setReceive(0).build());
    return new Key(recent.lineage(), shape, selection.from(Selection.ALWAYS));
  }

  private void keep(Shelf shelf) {
    Key key = key();
    memory.keep(key, shelf, key.aggregate.getSerializedSize() * 10L + bytesOf(shelf.summaries));
  }

  private static long bytesOf(List<Summary> summaries) {
    return summaries.stream().mapToLong(summary -> summary.rows.bytes()).sum();
  }
}
