package org.muster.engine.physical;

import com.google.common.collect.Streams;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.muster.core.plan.Relation;
import org.muster.core.plan.RelationTrees;
import org.muster.core.plan.Type;
import org.muster.core.plan.Values;
import org.muster.core.runtime.Interruption;
import org.muster.engine.duckdb.UncheckedSqlException;
import org.muster.engine.memory.InMemoryEngine;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.RowSource;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * Runs a {@link PhysicalPlan}. The steps that are DuckDB's, by plan or by {@link Fallback}, become
 * one statement, which reads the others' results as its inputs.
 */
public final class PlanExecutor {
  private static final int FEW_ROWS = 2_000;

  private final Place place;
  private final Consumer<Fallback.Reason> fellBack;
  private final InMemoryEngine engine;
  private final Inputs inputs = new Inputs();
  private final IdentityHashMap<Step, StepResult> results = new IdentityHashMap<>();
  private final List<StepResult> shared = new ArrayList<>();
  private final List<Relation> sharedInDuckDb = new ArrayList<>();

  private PlanExecutor(Place place, Consumer<Fallback.Reason> fellBack) {
    this.place = place;
    this.fellBack = fellBack;
    engine = new InMemoryEngine(place);
  }

  /** There is a target for each of the plan's outputs. */
  public static void run(PhysicalPlan plan, List<Target> targets, Place place, PlanCounts counts)
      throws SQLException {
    PlanExecutor executor = new PlanExecutor(place, counts.begin());
    try {
      plan.shared().forEach(executor::share);
      executor.deliver(plan.outputs(), targets);
    } catch (UncheckedSqlException e) {
      throw e.failure();
    }
  }

  public Place place() {
    return place;
  }

  public InMemoryEngine engine() {
    return engine;
  }

  /** Runs the step, unless it has been run. */
  public StepResult resultOf(Step step) {
    StepResult result = results.get(step);
    if (result == null) {
      Interruption.check();
      result = step.operator().run(step, this);
      results.put(step, result);
    }
    return result;
  }

  List<StepResult> inputsOf(Step step) {
    List<StepResult> below = new ArrayList<>(2);
    for (Step input : step.inputs()) {
      below.add(resultOf(input));
    }
    return below;
  }

  public StepResult shared(int number) {
    return shared.get(number);
  }

  /**
   * Runs a step that reads no shared relation to its end, in a statement of its own if it needs
   * one.
   */
  public void runApart(Step step, List<Type> types, RowSink sink) {
    new PlanExecutor(place, fellBack)
        .deliver(List.of(step), List.of(new Target(step.relation(), types, sink)));
  }

  /** The one place where work passes from memory to DuckDB against the plan. Empty if it does. */
  public <T> Optional<T> attempt(Supplier<T> inMemory) {
    return place.workspace().attempt(() -> Optional.of(inMemory.get()), fellBack);
  }

  /**
   * Tries what would only save time. If it fails nothing passes to DuckDB, so that is not counted.
   */
  public <T> Optional<T> shortcut(Supplier<Optional<T>> inMemory) {
    return place.workspace().attempt(inMemory, _ -> {});
  }

  /**
   * The operator's result if all its inputs are in memory and it can finish, and otherwise
   * DuckDB's.
   */
  public StepResult inMemory(
      Relation relation, List<StepResult> below, Function<List<Pipeline>, Pipeline> operator) {
    List<Pipeline> pipelines = new ArrayList<>(2);
    for (StepResult input : below) {
      if (input.pipeline().isPresent()) {
        pipelines.add(input.pipeline().get());
      }
    }
    return result(
        pipelines.size() < below.size()
            ? Optional.empty()
            : attempt(() -> operator.apply(pipelines)),
        () -> StepResult.over(relation, below));
  }

  public StepResult inDuckDb(Supplier<Relation> relation) {
    return new StepResult(Optional.empty(), relation);
  }

  /** The supplier is asked only if there is no pipeline, or if running it falls back. */
  public StepResult result(Optional<Pipeline> pipeline, Supplier<Relation> otherwise) {
    return new StepResult(
        pipeline,
        () ->
            pipeline
                .filter(rows -> !rows.outputs().isEmpty())
                .flatMap(rows -> attempt(() -> inputs.add(rows.types(), engine.rows(rows))))
                .orElseGet(otherwise));
  }

  /** The pruner's rows if it gives any, and otherwise all. */
  public StepResult pruned(StepResult all, Function<Pipeline, Optional<Pipeline>> pruner) {
    Optional<Pipeline> fewer = all.pipeline().flatMap(rows -> shortcut(() -> pruner.apply(rows)));
    return fewer.isPresent() ? result(fewer, all::forDuckDb) : all;
  }

  public StepResult ofRows(List<Type> types, RowSource rows) {
    return ofInput(inputs.add(types, rows));
  }

  /**
   * What stands for the networks as the right side of a join, which DuckDB then runs as a search.
   */
  public Relation forDuckDb(NetworkSet networks) {
    return inputs.add(networks);
  }

  /** The rows, if they have been computed and fit on the heap. Many codes are left as they are. */
  public Optional<Pipeline.Held> held(StepResult result) {
    return result
        .pipeline()
        .filter(rows -> !rows.readsLogs() && rows.countOfEncoded() <= FEW_ROWS)
        .flatMap(_ -> inputs.held(result.forDuckDb()));
  }

  /** The same result, which is read from the heap if it can be {@link #held}. */
  public StepResult settled(StepResult result) {
    return held(result).isPresent() ? ofInput(result.forDuckDb()) : result;
  }

  /**
   * Has DuckDB compute a result now, and brings it to the heap, if it is made from only a few rows.
   */
  public StepResult collectedIfSmall(StepResult result, List<Type> types) {
    Relation leaf = result.forDuckDb();
    while (RelationTrees.inputs(leaf).size() == 1) {
      leaf = RelationTrees.inputs(leaf).getFirst();
    }
    if (types.isEmpty() || inputs.held(leaf).filter(held -> held.count() <= FEW_ROWS).isEmpty()) {
      return result;
    }
    HeldRows rows = new HeldRows();
    try {
      execute(List.of(), List.of(new Target(result.forDuckDb(), types, rows)));
      long bytes = Streams.stream(rows.read()).mapToLong(Rows::bytes).sum();
      return place.reserveHeap(bytes, 1) ? ofRows(types, rows) : result;
    } catch (QueryException perhapsNeverNeeded) {
      return result;
    }
  }

  private StepResult ofInput(Relation input) {
    return result(inputs.source(input).map(Pipeline::of), () -> input);
  }

  /** An input can be read again, which costs less than DuckDB's copy of a shared relation does. */
  private void share(Step step) {
    // If one reader fell back later, DuckDB might give it other ties or last bits than the rest
    // had.
    StepResult rows =
        Trees.dependsOnOrder(step.relation())
            ? ofInput(resultOf(step).forDuckDb())
            : resultOf(step);
    rows.pipeline().ifPresent(each -> shortcut(() -> Optional.of(each.keepingGroups())));
    int number = shared.size();
    // This keeps the place of a relation that DuckDB may never need.
    sharedInDuckDb.add(Relation.newBuilder().setValues(Values.getDefaultInstance()).build());
    shared.add(
        result(
            rows.pipeline(),
            () -> {
              if (rows.forDuckDb().hasReceive()) {
                return rows.forDuckDb();
              }
              sharedInDuckDb.set(number, rows.forDuckDb());
              return Relation.newBuilder().setShared(number).build();
            }));
  }

  private void deliver(List<Step> steps, List<Target> targets) {
    List<Target> rest = new ArrayList<>();
    for (int output = 0; output < targets.size(); output++) {
      Target target = targets.get(output);
      StepResult result = resultOf(steps.get(output));
      if (result.pipeline().filter(rows -> stream(rows, target)).isEmpty()) {
        rest.add(new Target(result.forDuckDb(), target.types(), target.sink()));
      }
    }
    // Rows that only led to others can be collected while the outputs are packed.
    results.clear();
    rest.removeIf(inputs::handOver);
    if (!rest.isEmpty()) {
      execute(sharedInDuckDb, rest);
    }
  }

  /** Gives a target its rows without holding them, if they come in its order. Says if it did. */
  private boolean stream(Pipeline rows, Target target) {
    return target.sink() instanceof SortingSink sink
        && Field.areAlike(rows.types(), target.types())
        && shortcut(
                () -> {
                  Optional<Iterator<Rows>> runs = engine.ascending(rows, sink.order());
                  runs.ifPresent(sink::acceptAscending);
                  return runs;
                })
            .isPresent();
  }

  private void execute(List<Relation> sharedRelations, List<Target> targets) {
    try {
      place.execute(inputs, sharedRelations, targets);
    } catch (SQLException e) {
      throw new UncheckedSqlException(e);
    }
  }
}
