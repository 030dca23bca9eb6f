package org.muster.peer.process;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.client.Answer;
import org.muster.client.Question;
import org.muster.client.display.DeclineText;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Plan;
import org.muster.core.query.Audience;
import org.muster.core.query.LookUps;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.query.Warning;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.engine.lanes.Lanes;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Verdict;
import org.muster.peer.http.HttpException;
import org.muster.peer.policy.AnnouncedRows;
import org.muster.peer.policy.Announcement;
import org.muster.peer.statistics.MaskingShare;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.dataflow.asking.Asking;
import org.muster.protocol.dataflow.asking.IssueDates;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.PlannerBusyException;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.lists.Attachments;
import org.muster.sql.lists.NetworkDirectory;
import org.muster.sql.passes.Pass;
import org.muster.sql.passes.PassPlanner;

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
  void decide(long waitedMillis, long deadline, Supplier<Plan> planner, Consumer<Optional<Outcome>> decided) {
    Consumer<Boolean> judge = isLookUp -> decided.accept(stack.turnAway(deadline - loop.now(), isLookUp));
    // A trial takes two more turns of the loop.
    long trialMillis = TRIAL_MILLIS - 3 * waitedMillis;
    if (trialMillis > 0 && onTrial < MOST_ON_TRIAL && stack.takesOnlyLookUps(deadline - loop.now())) {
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
      scope.add(planningThreads.submit(Precedence.at(loop.now(), Precedence.LOOK_UP_MILLIS), 0, this));
    }

    @Override
    public void run() {
      try {
        boolean isLookUp = LookUps.isLookUp(planner.get());
        loop.execute(() -> end(isLookUp));
      } catch (InvalidQueryException | PlannerBusyException unplanned) {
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
