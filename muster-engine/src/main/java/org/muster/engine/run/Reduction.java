package org.muster.engine.run;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiFunction;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.query.Batch;
import org.muster.engine.duckdb.UncheckedSqlException;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.physical.PhysicalPlan;
import org.muster.engine.physical.PlanCounts;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Heap;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.merging.ExternalSort;
import org.muster.engine.rows.merging.MergedRuns;
import org.muster.engine.rows.merging.OutOfOrderException;
import org.muster.engine.rows.packing.Batches;
import org.muster.engine.rows.packing.OutputBudget;
import org.muster.engine.rows.packing.Packer;
import org.muster.engine.rules.PhysicalPlanner;
import org.muster.engine.run.AfterExchange.Received;

/** What the steps that follow an exchange have in common. */
record Reduction(
    Plan plan, QueryLists lists, Workspace workspace, OutputBudget budget, PlanCounts counts) {
  /** Work that relies on each batch being sorted, once it has gone through the function. */
  interface InOrder<T> {
    T run(BiFunction<Integer, Batches, Batches> prepared) throws SQLException;
  }

  /**
   * Does the work, and does it afresh on sorted copies if a batch turns out not to be sorted. Empty
   * if the heap has no room for it.
   */
  <T> Optional<T> inOrder(InOrder<T> work) throws SQLException {
    try {
      return attempt(work, (_, batches) -> batches);
    } catch (OutOfOrderException unsorted) {
      try {
        return attempt(work, this::sorted);
      } catch (OutOfOrderException malformed) {
        throw QueryException.damagedBatch();
      }
    }
  }

  MergedRuns merged(int number, Batches batches) {
    return new MergedRuns(number, plan.getExchanges(number), batches, heap());
  }

  boolean combines(int number) {
    return MergedRuns.combine(number, plan.getExchanges(number));
  }

  /**
   * All of an exchange's rows, on the heap if they are merged and it has room, and otherwise
   * packed. Whether they are merged can show in a stage's rows, so that never depends on the room.
   */
  Received whole(int number, Batches batches) throws SQLException {
    if (!combines(number)) {
      return new Received(batches, false);
    }
    Optional<Received> held = inOrder(prepared -> hold(number, prepared.apply(number, batches)));
    if (held.isPresent()) {
      return held.get();
    }
    OutputBudget scratch = budget.forScratch();
    long reserved = workspace.reservedHeap();
    Optional<Batch> packed =
        inOrder(
            prepared -> {
              Packer packer = new Packer(number, plan.getExchanges(number), false, scratch);
              merged(number, prepared.apply(number, batches))
                  .forEachRemaining(packer::acceptSorted);
              return packer.finish();
            });
    releaseHeapAbove(reserved);
    Batch all = packed.isPresent() ? packed.get() : mergedByPlan(number, batches, scratch);
    return new Received(new Batches(batches.fields(), List.of(all)), true);
  }

  /** The rows of {@link #merged} in their order, for any merge and with hardly any heap. */
  Batch mergedByPlan(int number, Batches batches, OutputBudget output) throws SQLException {
    Exchange exchange = plan.getExchanges(number);
    ExternalSort sort = new ExternalSort(number, exchange, output);
    if (exchange.hasMerge() && batches.count() > 0) {
      run(number, batches, new Target(exchange.getMerge(), exchange.getTypesList(), sort));
    } else {
      batches.copyTo(sort, RowSink.RUN_BYTES);
    }
    return sort.finish();
  }

  PhysicalPlan physical(List<Relation> shared, List<Target> targets) {
    return PhysicalPlanner.plan(
        plan, Optional.empty(), shared, Lists.transform(targets, Target::relation));
  }

  void run(PhysicalPlan physical, Map<Integer, Received> inputs, List<Target> targets)
      throws SQLException {
    PlanExecutor.run(physical, targets, new AfterExchange(plan, inputs, workspace, lists), counts);
  }

  /** Computes a relation over one exchange's rows. */
  void run(int number, RowSource rows, Target target) throws SQLException {
    List<Target> targets = List.of(target);
    run(physical(List.of(), targets), Map.of(number, new Received(rows, false)), targets);
  }

  /** The same, for the plan with one more exchange. */
  Reduction with(Exchange more) {
    return new Reduction(
        plan.toBuilder().addExchanges(more).build(), lists, workspace, budget, counts);
  }

  Heap heap() {
    return new AfterExchange(plan, Map.of(), workspace, lists);
  }

  /**
   * For the little that a step cannot do without if it is to give the rows that its checker gets.
   * Without that much, the step fails as this peer's fault, and another does it.
   */
  Heap neededHeap() {
    return new Heap() {
      @Override
      public boolean reserveHeap(long rows, int bytesPerRow) {
        workspace.insistOnHeap(rows * bytesPerRow);
        return true;
      }

      @Override
      public void releaseHeap(long bytes) {
        workspace.releaseHeap(bytes);
      }
    };
  }

  /** Gives back what has been reserved since the workspace had so much. */
  void releaseHeapAbove(long bytes) {
    workspace.releaseHeap(workspace.reservedHeap() - bytes);
  }

  private <T> Optional<T> attempt(InOrder<T> work, BiFunction<Integer, Batches, Batches> prepared)
      throws SQLException {
    long reserved = workspace.reservedHeap();
    try {
      return Optional.of(work.run(prepared));
    } catch (Fallback heapIsFull) {
      releaseHeapAbove(reserved);
      return Optional.empty();
    } catch (UncheckedSqlException e) {
      throw e.failure();
    } catch (OutOfOrderException unsorted) {
      releaseHeapAbove(reserved);
      throw unsorted;
    }
  }

  private Received hold(int number, Batches batches) {
    long reserved = workspace.reservedHeap();
    Rows all = Rows.empty(batches.fields());
    for (Iterator<Rows> runs = merged(number, batches); runs.hasNext(); ) {
      Rows run = runs.next();
      // The vectors grow by doubling.
      heap().requireHeap(run.usedBytes(), 2);
      all.append(run);
    }
    releaseHeapAbove(reserved + all.bytes());
    return new Received(HeldRows.of(all), true);
  }

  /** The same rows in one sorted batch, whose pages do not depend on the room for sorting. */
  private Batches sorted(int number, Batches batches) {
    ExternalSort sort = new ExternalSort(number, plan.getExchanges(number), budget.forScratch());
    batches.copyTo(sort, RowSink.RUN_BYTES);
    return new Batches(batches.fields(), List.of(sort.finish()));
  }
}
