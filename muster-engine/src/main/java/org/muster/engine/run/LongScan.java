package org.muster.engine.run;

import com.google.common.math.LongMath;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Join;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Sort;
import org.muster.core.plan.Type;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.duckdb.sql.ScanPeriods;
import org.muster.engine.duckdb.sql.Searches;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.Target;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.store.ScanEstimate;
import org.muster.store.Snapshot;
import org.muster.store.errors.StoreException;
import org.muster.store.segments.Period;

/**
 * Computes the aggregates, or the newest or oldest rows, of a statement that scans many stored
 * rows, slice by slice, on the {@link ScanThreads}. A slice is a period of time, so each row is in
 * exactly one, even if compaction moves it between two slices' transactions.
 *
 * @param inputs those of the statement, to which the slices' results are added
 */
record LongScan(SiteData site, Workspace workspace, Inputs inputs, ScanEstimate work) {
  /** Results that outgrow this are left to one statement, which can spill to disk. */
  private static final long MOST_BYTES_HELD = 128 << 20;

  /** Ends the slices when their results do not fit on the heap. */
  private static final class TooManyRows extends RuntimeException {}

  /** Takes rows from several threads. */
  private final class Partials implements RowSink {
    private final HeldRows rows = new HeldRows();
    private long bytes;
    private long count;

    @Override
    public synchronized void accept(Rows run) {
      bytes += run.bytes();
      if (bytes > MOST_BYTES_HELD || !workspace.reserveHeap(run.bytes(), 1)) {
        throw new TooManyRows();
      }
      rows.accept(run);
      count += run.size();
    }
  }

  /**
   * An equal relation, which combines the slices' results where it can. The inputs of a join stay
   * as they are, since the join may tell their scans which addresses it needs, unless a search
   * tells them that.
   */
  Relation rewrite(Relation whole) throws SQLException {
    boolean selects = seeksAddresses(whole) && whole.getJoin().getKind() == Join.Kind.SEMI;
    Relation relation = selects ? Searches.pushedDown(whole.getJoin()) : whole;
    if (isFirstByTime(relation.getSort())) {
      return fromOneEnd(relation);
    }
    if (isDivisible(relation)) {
      return inSlices(relation);
    }
    List<Relation> below = new ArrayList<>();
    for (Relation input : RelationTrees.inputs(relation)) {
      below.add(relation.hasJoin() && !seeksAddresses(input) ? input : rewrite(input));
    }
    return RelationTrees.withInputs(relation, below);
  }

  private boolean seeksAddresses(Relation relation) {
    return inputs.searchedBy(relation).flatMap(StoreStatement::soughtIn).isPresent();
  }

  private Relation inSlices(Relation relation) throws SQLException {
    List<Type> types = inputs.typesOf(relation);
    Partials partials = new Partials();
    Target target = new Target(relation, types, partials);
    try {
      site.scanThreads()
          .runAll(
              work.slices(site.scanThreads().rowsPerSliceOf(work.records())).stream()
                  .<ScanThreads.Slice>map(each -> () -> scan(target, each))
                  .toList());
    } catch (TooManyRows e) {
      return relation;
    }
    Aggregate partial = relation.getAggregate();
    Aggregate.Builder whole = Aggregate.newBuilder().setInput(inputs.add(types, partials.rows));
    for (int key = 0; key < partial.getKeysCount(); key++) {
      whole.addKeys(key);
    }
    for (Measure measure : partial.getMeasuresList()) {
      int column = partial.getKeysCount() + whole.getMeasuresCount();
      boolean counts = measure.getFunction() == Measure.Function.COUNT;
      whole
          .addMeasuresBuilder()
          .setFunction(counts ? Measure.Function.SUM : measure.getFunction())
          .addArguments(column)
          .setType(measure.getType());
    }
    return Relation.newBuilder().setAggregate(whole).build();
  }

  /**
   * Reads twice as many hours each time, from the end that sorts first, until it has enough rows.
   * Rows that tie have one time, and so are read together.
   */
  private Relation fromOneEnd(Relation relation) throws SQLException {
    Sort sort = relation.getSort();
    long wanted = LongMath.saturatedAdd(sort.getOffset(), sort.getLimit());
    List<Type> types = inputs.typesOf(relation);
    Partials found = new Partials();
    Relation first =
        Relation.newBuilder().setSort(sort.toBuilder().clearOffset().setLimit(wanted)).build();
    List<Period> all = work.slices(0);
    List<Period> hours = sort.getKeys(0).getDescending() ? all.reversed() : all;
    try {
      for (int from = 0; from < hours.size() && found.count < wanted; from = 2 * from + 2) {
        Period next = hours.get(from).span(hours.get(Math.min(2 * from + 1, hours.size() - 1)));
        site.scanThreads().runAll(List.of(() -> scan(new Target(first, types, found), next)));
      }
    } catch (TooManyRows e) {
      return relation;
    }
    return Relation.newBuilder()
        .setSort(sort.toBuilder().setInput(inputs.add(types, found.rows)))
        .build();
  }

  private boolean isFirstByTime(Sort sort) {
    return sort.hasLimit()
        && sort.getKeysCount() > 0
        && readsOneLog(sort.getInput())
        && ScanPeriods.isTime(sort.getKeys(0).getColumn(), sort.getInput());
  }

  private boolean readsOneLog(Relation relation) {
    Relation input = relation;
    while (input.hasFilter() || input.hasProject() || inputs.searchedBy(input).isPresent()) {
      input = RelationTrees.inputs(input).getFirst();
    }
    return input.hasScan() && Trees.tableOf(input.getScan()).isLog();
  }

  private void scan(Target target, Period slice) throws SQLException {
    try (Snapshot own = site.snapshot().duplicate()) {
      // The store may have been opened anew since the scan began.
      own.equip(AddedFunctions::register);
      own.read(
          reader ->
              new StoreStatement(reader, inputs.onlyNetworkSets(), slice, 0)
                  .run(site, site.pseudonyms(), List.of(), List.of(target)));
    } catch (StoreException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private boolean isDivisible(Relation relation) {
    Aggregate aggregate = relation.getAggregate();
    return readsOneLog(aggregate.getInput())
        && aggregate.getKeysCount() + aggregate.getMeasuresCount() > 0
        && aggregate.getMeasuresList().stream().allMatch(LongScan::isDivisible);
  }

  private static boolean isDivisible(Measure measure) {
    return switch (measure.getFunction()) {
      case COUNT, SUM -> !measure.getDistinct();
      case MIN, MAX, BOOL_AND, BOOL_OR, BIT_AND, BIT_OR -> true;
      case STRING_AGG, COVARIANCE, UNRECOGNIZED -> false;
    };
  }
}
