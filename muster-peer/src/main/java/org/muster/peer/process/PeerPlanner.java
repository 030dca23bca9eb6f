package org.muster.peer.process;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.muster.core.memory.NoRoomException;
import org.muster.core.plan.ListReference;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Plan;
import org.muster.core.query.Audience;
import org.muster.core.query.Cautions;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.engine.lanes.Lanes;
import org.muster.peer.api.OpenQuestions;
import org.muster.peer.api.Questions.Question;
import org.muster.peer.api.Verdict;
import org.muster.peer.policy.AnnouncedBytes;
import org.muster.peer.policy.AnnouncedRows;
import org.muster.protocol.query.question.AnnouncedSize;
import org.muster.protocol.query.question.QuestionPlanner;
import org.muster.protocol.query.role.HeldQueries;
import org.muster.protocol.query.wire.QueryResult.Refused;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.explain.TooExpensive;
import org.muster.sql.lists.Attachments;
import org.muster.sql.passes.PassPlanner;

/**
 * Plans one question's passes on the peer's planning threads. If a pass cannot be planned, or could
 * not finish, it completes the question's verdict.
 */
final class PeerPlanner implements QuestionPlanner, Cancellable {
  private final PactInquiry.Asker asker;
  private final Loop loop;
  private final Question question;
  private final Attachments attachments;
  private final Instant asOf;
  private final Cautioner cautioner = new Cautioner();
  private final long deadline;
  private final CompletableFuture<Verdict> verdict;

  /** The same for each pass, so that older questions are finished before others are begun. */
  private final long precedence;

  private volatile boolean hasPlanned;

  // Touched only on the loop.
  private final Scope supplies = new Scope();
  private long number;

  PeerPlanner(
      PactInquiry.Asker asker,
      Question question,
      long deadline,
      CompletableFuture<Verdict> verdict) {
    this.asker = asker;
    this.loop = asker.loop();
    this.question = question;
    this.attachments = question.attachments(asker.networks());
    this.asOf = Instant.ofEpochMilli(question.asOfMillis());
    this.deadline = deadline;
    this.verdict = verdict;
    this.precedence = Precedence.at(loop.now(), deadline - loop.now());
  }

  /** Whether a pass has been handed on to be asked. It may be called from any thread. */
  boolean hasPlanned() {
    return hasPlanned;
  }

  @Override
  public Cancellable planFirst(Consumer<Planned> done) {
    number = asker.nextNumber().getAsLong();
    PassPlanner passes =
        PassPlanner.suiting(asker.disclosureLeft().getAsDouble())
            .sparing(addressed().stream().filter(Member::giant).map(Member::site).toList());
    Function<CostEstimator, Pass> first =
        estimator ->
            asker
                .resources()
                .planner
                .firstPass(
                    question.sql(),
                    attachments,
                    asOf,
                    estimator,
                    passes,
                    tree -> {
                      cautioner.read(question, tree, addressed());
                      cautioner.planIfExplained(question, tree);
                    });
    return new Planning(first, Optional.empty(), done).start();
  }

  @Override
  public Cancellable planNext(
      Supplier<Pass> next, Optional<Refused> earlier, Consumer<Planned> done) {
    return new Planning(_ -> next.get(), earlier, done).start();
  }

  /** Stops offering the question's lists to other peers. */
  @Override
  public void cancel() {
    supplies.cancel();
  }

  private List<Member> addressed() {
    return Audience.of(question.terms()).among(asker.stack().overlay().roster().members());
  }

  /** Offers the plan's lists to other peers, and returns whether there was room for them. */
  private boolean supplyLists(Plan plan) {
    for (ListReference list : plan.getListsList()) {
      Optional<Cancellable> supply =
          asker.stack().lists().supply(list, attachments.contentOf(list));
      if (supply.isEmpty()) {
        return false;
      }
      supplies.add(supply.get());
    }
    return true;
  }

  private void overloaded(String message) {
    verdict.complete(new Verdict.Overloaded(message));
  }

  /** The planning of one pass. */
  private final class Planning implements Lanes.Work {
    private final int members = Math.max(1, addressed().size());
    private final Function<CostEstimator, Pass> planner;
    private final Optional<Refused> earlier;
    private final Consumer<Planned> done;
    private final Scope waiting = new Scope();

    Planning(
        Function<CostEstimator, Pass> planner, Optional<Refused> earlier, Consumer<Planned> done) {
      this.planner = planner;
      this.earlier = earlier;
      this.done = done;
    }

    Cancellable start() {
      Scope scope = new Scope();
      waiting.add(
          loop.schedule(AskerTimetable.planningWaitMillis(deadline - loop.now()), this::shed));
      scope.add(waiting);
      scope.add(asker.resources().planningThreads.submit(precedence, number, this));
      return scope;
    }

    @Override
    public void shed() {
      overloaded("Too many questions are waiting at this peer. Ask again soon, or ask another.");
    }

    @Override
    public void run() {
      loop.execute(waiting::cancel);
      try {
        plan();
      } catch (InvalidQueryException problem) {
        verdict.complete(new Verdict.Invalid(problem));
      } catch (NoRoomException busy) {
        overloaded(String.valueOf(busy.getMessage()));
      } catch (CancellationException stopped) {
        throw stopped;
      } catch (RuntimeException | StackOverflowError bug) {
        verdict.completeExceptionally(bug);
      }
    }

    private void plan() {
      CostEstimator estimator =
          new CostEstimator(asker.masking().applyTo(asker.statistics().get()), members);
      Pass pass = planner.apply(estimator);
      Plan plan = pass.plan();
      Duration allowed = Duration.ofMillis(question.terms().getDeadlineMillis());
      Optional<TooExpensive> objection = TooExpensive.check(plan, asOf, estimator, allowed);
      if (objection.isPresent()) {
        verdict.complete(
            earlier
                .map(RefusalText::verdictOf)
                .orElseGet(() -> new Verdict.TurnedAway(objection.get())));
        return;
      }
      if (!hasPlanned) {
        Query planned = Query.newBuilder().setPlan(plan).setSql(question.sql()).build();
        OpenQuestions.OF_THIS_PROCESS.hold(List.of(), HeldQueries.countedBytesOf(planned), verdict);
      }
      AnnouncedSize size =
          !(pass instanceof Pass.Scout)
              ? new AnnouncedSize(
                  AnnouncedRows.guess(plan, estimator, asOf), AnnouncedBytes.guess(plan))
              : AnnouncedSize.NONE;
      loop.execute(() -> handOn(pass, size));
    }

    private void handOn(Pass pass, AnnouncedSize size) {
      if (verdict.isDone()) {
        return;
      }
      if (supplyLists(pass.plan())) {
        hasPlanned = true;
        Cautions ofPlan = cautioner.about(pass.plan(), question.asOfMillis());
        done.accept(new Planned(pass, size, cautioner.foreseeing(asker.declines(), ofPlan)));
      } else {
        overloaded("Too many long lists are in use at this peer. Ask again soon, or ask another.");
      }
    }
  }
}
