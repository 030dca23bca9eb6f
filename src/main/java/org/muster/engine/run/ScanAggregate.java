package org.muster.engine.run;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.muster.engine.memory.RecentRows;
import org.muster.engine.memory.Selection;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.plan.Aggregate;
import org.muster.plan.Measure;
import org.muster.plan.Relation;
import org.muster.plan.Type;

/**
 * An aggregate over a filtered scan, with nothing but filters and projections between them. So it
 * can be computed over any part of the scan's rows.
 *
 * @param path the aggregate and what lies between, from the top down
 */
record ScanAggregate(List<Relation> path, FilteredScan scan) {
  /** Beyond this many rows, DuckDB's hash table is faster than sorting them. */
  private static final long MOST_ROWS_SORTED = 32_000;

  static Optional<ScanAggregate> match(Relation relation) {
    if (!relation.hasAggregate()) {
      return Optional.empty();
    }
    List<Relation> path = new ArrayList<>();
    Relation current = relation;
    Optional<FilteredScan> scan;
    do {
      path.add(current);
      current = Trees.inputsOf(current).getFirst();
      scan = FilteredScan.match(current);
    } while (scan.isEmpty() && (current.hasProject() || current.hasFilter()));
    return scan.map(found -> new ScanAggregate(path, found));
  }

  Aggregate aggregate() {
    return path.getFirst().getAggregate();
  }

  /** The aggregate, given a relation with the rows of the scan's selection. */
  Relation over(Relation selected) {
    Relation rows = scan.over(selected);
    for (Relation step : path.reversed()) {
      rows = Trees.withInputs(step, List.of(rows));
    }
    return rows;
  }

  /** The aggregate of the rows that {@code part} gives for a selection like the scan's. */
  Relation over(Function<Selection, RowSource> part, Inputs inputs) {
    Selection selection = scan.selection();
    List<Integer> read = new ArrayList<>();
    Optional<Aggregate> plain = ofStoredColumns(read);
    if (plain.isPresent()) {
      Optional<HeldRows> few = ifFew(part.apply(selection.of(read)));
      if (few.isPresent()) {
        List<Type> types = RecentRows.typesOf(selection.table(), read);
        return inputs.addAggregated(plain.get(), types, few.get());
      }
    }
    return over(inputs.add(scan.selectedTypes(), part.apply(selection)));
  }

  /**
   * The aggregate over just the stored columns that it adds to {@code read}, if it needs no more.
   */
  private Optional<Aggregate> ofStoredColumns(List<Integer> read) {
    Aggregate aggregate = aggregate();
    if (path.size() > 1
        || !scan.isOnlySelection()
        || aggregate.getKeysCount() == 0
        || aggregate.getMeasuresList().stream().anyMatch(Measure::hasFilter)) {
      return Optional.empty();
    }
    Aggregate.Builder renumbered =
        Aggregate.newBuilder().addAllKeys(positionsIn(read, aggregate.getKeysList()));
    for (Measure measure : aggregate.getMeasuresList()) {
      renumbered.addMeasures(
          measure.toBuilder()
              .clearArguments()
              .addAllArguments(positionsIn(read, measure.getArgumentsList())));
    }
    return read.contains(0) ? Optional.empty() : Optional.of(renumbered.build());
  }

  private List<Integer> positionsIn(List<Integer> read, List<Integer> scanned) {
    List<Integer> positions = new ArrayList<>();
    for (int position : scanned) {
      int column = scan.column(position);
      if (!read.contains(column)) {
        read.add(column);
      }
      positions.add(read.indexOf(column));
    }
    return positions;
  }

  private static Optional<HeldRows> ifFew(RowSource source) {
    HeldRows rows = new HeldRows();
    long count = 0;
    for (Iterator<Rows> pages = source.read(); pages.hasNext(); ) {
      Rows page = pages.next();
      count += page.size();
      if (count > MOST_ROWS_SORTED) {
        return Optional.empty();
      }
      rows.accept(page);
    }
    return Optional.of(rows);
  }
}
