package org.muster.peer.process;

import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.Plan;
import org.muster.core.query.LookUps;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.engine.lanes.Lanes;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.sql.InvalidQueryException;

/**
 * Lets a new question in, or turns it away before it is planned. A look-up can pass a full queue,
 * but only its plan shows what it is. So a few questions at a time are then planned on trial.
 */
final class QuestionAdmission {
  private static final int MOST_ON_TRIAL = 2;

  /** One that is not planned within this time gets its 429 unseen. */
  private static final long TRIAL_MILLIS = 800;

  private final Loop loop;
  private final ProtocolStack stack;
  private final Lanes planningThreads;
  private int onTrial;

  QuestionAdmission(Loop loop, ProtocolStack stack, Lanes planningThreads) {
    this.loop = loop;
    this.stack = stack;
    this.planningThreads = planningThreads;
  }

  /**
   * Call it on the loop. There {@code decided} gets the 429, or nothing if the question is let in.
   *
   * @param planner is called off the loop, if at all
   */
  void decide(
      long waitedMillis,
      long deadline,
      Supplier<Plan> planner,
      Consumer<Optional<QueryResult.Overloaded>> decided) {
    Consumer<Boolean> judge =
        isLookUp -> decided.accept(stack.turnAway(deadline - loop.now(), isLookUp));
    // A trial takes two more turns of the loop.
    long trialMillis = TRIAL_MILLIS - 3 * waitedMillis;
    if (trialMillis > 0
        && onTrial < MOST_ON_TRIAL
        && stack.takesOnlyLookUps(deadline - loop.now())) {
      new Trial(planner, judge).start(trialMillis);
    } else {
      judge.accept(false);
    }
  }

  private final class Trial implements Lanes.Work {
    private final Supplier<Plan> planner;
    private final Consumer<Boolean> judge;
    private final Scope scope = new Scope();

    Trial(Supplier<Plan> planner, Consumer<Boolean> judge) {
      this.planner = planner;
      this.judge = judge;
    }

    void start(long millis) {
      onTrial++;
      scope.add(() -> onTrial--);
      scope.add(loop.schedule(millis, () -> end(false)));
      scope.add(
          planningThreads.submit(Precedence.at(loop.now(), Precedence.LOOK_UP_MILLIS), 0, this));
    }

    @Override
    public void run() {
      try {
        boolean isLookUp = LookUps.isLookUp(planner.get());
        loop.execute(() -> end(isLookUp));
      } catch (InvalidQueryException | NoRoomException unplanned) {
        shed();
      }
    }

    @Override
    public void shed() {
      loop.execute(() -> end(false));
    }

    private void end(boolean isLookUp) {
      if (!scope.isCancelled()) {
        scope.cancel();
        judge.accept(isLookUp);
      }
    }
  }
}
