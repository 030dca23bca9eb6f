package org.muster.protocol.query.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineLoad;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;

/**
 * An engine that knows how long it takes, and when it stands still. A long queue and a hung engine
 * both have much work waiting, but only the first keeps finishing some.
 */
public final class WatchedEngine implements Engine {
  private static final int AVERAGED_CONTRIBUTIONS = 64;

  /** An empty job that has not ended in this time is tried afresh. */
  private static final long PROBE_MILLIS = 15_000;

  private final Engine engine;
  private final EngineLoad load;
  private final Loop loop;
  private int stepsOfRoles;
  private long movedAt;
  private long ended;
  private int contributions;
  private double contributionMillis;
  private double contributionRows;
  private boolean isInDoubt;

  public WatchedEngine(Engine engine, EngineLoad load, Loop loop) {
    this.load = load;
    this.engine = engine;
    this.loop = loop;
  }

  /**
   * For how long a role or a probe has waited for the engine, while no work of any kind was
   * finished.
   */
  public long standstillMillis() {
    return stepsOfRoles == 0 ? 0 : loop.now() - movedAt;
  }

  /** Whether not even an empty job gets done. A long merge alone does not show that. */
  public boolean hangs() {
    return isInDoubt && standstillMillis() >= PROBE_MILLIS;
  }

  /** A moving average of how long a contribution takes, with its waits for a processor. */
  public long contributionMillis() {
    return (long) Math.ceil(contributionMillis);
  }

  /** The same average of its rows. */
  public long contributionRows() {
    return (long) contributionRows;
  }

  @Override
  public PlanVersion planVersion() {
    return engine.planVersion();
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    AtomicLong since = new AtomicLong(loop.now());
    long endedBefore = ended;
    Cancellable running =
        engine.contribute(
            query,
            leastSequence,
            new Attempts() {
              @Override
              public void started() {
                since.set(loop.now());
                attempts.started();
              }

              @Override
              public void stopped() {
                attempts.stopped();
              }
            },
            moving(
                contribution -> {
                  count(loop.now() - since.get());
                  contributionRows += (rowsOf(contribution) - contributionRows) / contributions;
                  done.accept(contribution);
                }));
    return () -> {
      running.cancel();
      if (ended == endedBefore && !isInDoubt) {
        probe();
      }
    };
  }

  private static long rowsOf(Contribution contribution) {
    long rows = 0;
    for (Batch batch : contribution.getRows().getBundle().getBatchesList()) {
      rows += batch.getRows();
    }
    return rows;
  }

  /**
   * Nothing was finished in a contribution's whole time. An empty job shows whether that question
   * was heavy, or the engine hangs.
   */
  private void probe() {
    isInDoubt = true;
    Scope doubt = new Scope();
    doubt.add(() -> isInDoubt = false);
    doubt.add(
        this.<Boolean>step(_ -> doubt.cancel(), done -> new Probing(() -> done.accept(true))));
  }

  private final class Probing implements Cancellable {
    private final Runnable done;
    private Scope attempt = new Scope();

    Probing(Runnable done) {
      this.done = done;
      tryAfresh();
    }

    private void tryAfresh() {
      attempt.cancel();
      attempt = new Scope();
      attempt.add(load.probe(done));
      attempt.add(loop.schedule(PROBE_MILLIS, this::tryAfresh));
    }

    @Override
    public void cancel() {
      attempt.cancel();
    }
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {
    return step(done, watched -> engine.merge(query, submissions, watched));
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return step(done, watched -> engine.split(query, merged, layout, watched));
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return step(done, watched -> engine.reduce(query, stage, blocks, layout, watched));
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    return step(done, watched -> engine.finish(query, blocks, watched));
  }

  @Override
  public Cancellable haveSameRows(
      Query query, List<Bundle> blocks, List<Bundle> others, Consumer<Computed<Boolean>> done) {
    return step(done, watched -> engine.haveSameRows(query, blocks, others, watched));
  }

  /**
   * One contribution can at most double a settled mean. Otherwise the sites that finish a sweep
   * first would seem far slower than those that are still at it.
   */
  private void count(long millis) {
    double most = contributions == AVERAGED_CONTRIBUTIONS ? contributionMillis + 1 : millis;
    contributions = Math.min(contributions + 1, AVERAGED_CONTRIBUTIONS);
    contributionMillis += Math.min(most, (millis - contributionMillis) / contributions);
  }

  private <T> Cancellable step(Consumer<T> done, Function<Consumer<T>, Cancellable> work) {
    if (stepsOfRoles++ == 0) {
      movedAt = loop.now();
    }
    Scope counted = new Scope();
    counted.add(() -> stepsOfRoles--);
    Cancellable running =
        work.apply(
            moving(
                result -> {
                  counted.cancel();
                  done.accept(result);
                }));
    return () -> {
      counted.cancel();
      running.cancel();
    };
  }

  private <T> Consumer<T> moving(Consumer<T> done) {
    return result -> {
      movedAt = loop.now();
      ended++;
      done.accept(result);
    };
  }
}
