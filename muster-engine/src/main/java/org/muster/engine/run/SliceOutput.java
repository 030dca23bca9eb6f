package org.muster.engine.run;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Stage;
import org.muster.core.plan.Type;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeapPeak;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;
import org.muster.engine.rules.PhysicalPlanner;

/** One output of a {@link SlicedStage}. Most send each slice's rows straight on. */
interface SliceOutput {
  /** What each slice computes. */
  Target ofSlice();

  default void endSlice() throws SQLException {}

  default void finish() throws SQLException {}

  static SliceOutput of(Reduction reduction, Stage stage, Target target) {
    Relation sort = target.relation();
    while (sort.hasProject()) {
      sort = sort.getProject().getInput();
    }
    if (!sort.getSort().hasLimit()
        || sort.getSort().getOffset() != 0
        || sort.getSort().getLimit() > Leaders.MOST_ROWS) {
      return () -> target;
    }
    List<Type> types =
        PhysicalPlanner.plan(
                reduction.plan(), Optional.empty(), stage.getSharedList(), List.of(sort))
            .outputs()
            .getFirst()
            .types();
    return types.isEmpty() ? () -> target : new Leaders(reduction, target, sort, types);
  }

  /** Keeps each slice's leading rows, and sends on only those that lead among them all. */
  final class Leaders implements SliceOutput {
    private static final long MOST_ROWS = 100_000;

    /** Fewer are ranked only once, at the end. */
    private static final long FEW_ROWS = 20_000;

    private final Target target;
    private final Relation sort;
    private final List<Type> types;

    /** The kept rows stand in as one more exchange of the plan. */
    private final int exchange;

    private final Reduction reduction;
    private final HeapPeak room;
    private Rows kept;

    private Leaders(Reduction original, Target target, Relation sort, List<Type> types) {
      this.target = target;
      this.sort = sort;
      this.types = types;
      exchange = original.plan().getExchangesCount();
      reduction = original.with(Exchange.newBuilder().addAllTypes(types).build());
      room = new HeapPeak(reduction.neededHeap());
      kept = Rows.empty(Field.of(types));
    }

    @Override
    public Target ofSlice() {
      return new Target(sort, types, run -> kept.append(run));
    }

    @Override
    public void endSlice() throws SQLException {
      room.reach(kept.bytes());
      if (kept.size() > Math.max(FEW_ROWS, 2 * sort.getSort().getLimit())) {
        Rows fewer = Rows.empty(Field.of(types));
        rank(new Target(sort, types, fewer::append));
        kept = fewer;
      }
    }

    @Override
    public void finish() throws SQLException {
      rank(target);
    }

    private void rank(Target output) throws SQLException {
      long reserved = reduction.workspace().reservedHeap();
      reduction.run(
          exchange,
          HeldRows.of(kept),
          new Target(overKept(output.relation()), output.types(), output.sink()));
      reduction.releaseHeapAbove(reserved);
    }

    private Relation overKept(Relation relation) {
      return RelationTrees.mapInputs(
          relation,
          input ->
              relation.hasSort()
                  ? Relation.newBuilder().setReceive(exchange).build()
                  : overKept(input));
    }
  }
}
