package org.muster.protocol.query.engine;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.execution.Merged;
import org.muster.core.execution.Submission;
import org.muster.core.plan.checks.PlanVersion;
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

  private final Engine engine;
  private final Loop loop;
  private int stepsOfRoles;
  private long movedAt;
  private int contributions;
  private double contributionMillis;

  public WatchedEngine(Engine engine, Loop loop) {
    this.engine = engine;
    this.loop = loop;
  }

  /** For how long some role has waited for the engine, while no work of any kind was finished. */
  public long standstillMillis() {
    return stepsOfRoles == 0 ? 0 : loop.now() - movedAt;
  }

  /** A moving average of how long a contribution takes, with its waits for a processor. */
  public long contributionMillis() {
    return (long) Math.ceil(contributionMillis);
  }

  @Override
  public PlanVersion planVersion() {
    return engine.planVersion();
  }

  @Override
  public Cancellable contribute(
      Query query, long leastSequence, Attempts attempts, Consumer<Contribution> done) {
    AtomicLong since = new AtomicLong(loop.now());
    return engine.contribute(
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
              done.accept(contribution);
            }));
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
      done.accept(result);
    };
  }
}
