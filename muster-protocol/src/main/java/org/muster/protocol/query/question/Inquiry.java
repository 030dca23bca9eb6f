package org.muster.protocol.query.question;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Pass;
import org.muster.core.query.Charge;
import org.muster.core.query.LookUps;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.query.Dataflow;
import org.muster.protocol.query.asking.Asking;
import org.muster.protocol.query.asking.IssueDates;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.question.QuestionPlanner.Planned;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.QueryResult.Failed;
import org.muster.protocol.query.wire.QueryResult.Refused;
import org.muster.protocol.scheduling.admission.Admission;
import org.muster.protocol.scheduling.admission.Ticket;

/**
 * One question at the peer where it was asked. It takes its turn in the pact's line, has each pass
 * planned, runs it as a query, and goes on until {@link PassRules} finds a result final. A pass is
 * asked again if its answer was larger than announced, if sites took its date for a replay's, or if
 * only this peer could check the one other site that answered.
 */
public final class Inquiry implements Cancellable {
  private static final long PROGRESS_EVERY_MILLIS = 200;

  /** How often a question is asked again with a larger size. The last time announces none. */
  private static final int MOST_CORRECTIONS = 3;

  private final Loop loop;
  private final Dataflow dataflow;
  private final ClientQuestion question;
  private final QuestionPlanner planner;
  private final long deadline;
  private final Consumer<QueryResult> done;

  private @Nullable Consumer<Progress> watcher;
  private Function<Query, Consumer<Charge>> meter = _ -> _ -> {};
  private BiConsumer<PackedAnswer, Runnable> beforeStoring = (_, store) -> store.run();

  /** The planning or the query that is under way. */
  private Cancellable work = Cancellable.NOTHING;

  /** Null until the question is in the line. */
  private @Nullable Ticket ticket;

  private final Scope whileOpen = new Scope();
  private Cancellable progressTimer = Cancellable.NOTHING;
  private Terms terms;
  private long planningSince;
  private long series;
  private int corrections;
  private boolean isRedated;

  public Inquiry(
      Loop loop,
      Dataflow dataflow,
      ClientQuestion question,
      QuestionPlanner planner,
      long deadline,
      Consumer<QueryResult> done) {
    this.loop = loop;
    this.dataflow = dataflow;
    this.question = question;
    this.terms = question.terms();
    this.planner = planner;
    this.deadline = deadline;
    this.done =
        result -> {
          whileOpen.cancel();
          done.accept(result);
        };
  }

  public void start() {
    Admission admission = dataflow.admission();
    Turn turn = new Turn();
    ticket = admission.queueUp(question.terms(), deadline, turn);
    whileOpen.add(ticket);
    if (!admission.mayBeFull()) {
      turn.planAhead();
    }
  }

  /** Has each pass's progress polled for this listener. */
  public void watch(Consumer<Progress> listener) {
    watcher = listener;
  }

  /** See {@link Asking#meterWith}. Sites tell their charges only if the terms ask for that. */
  public void meterWith(Function<Query, Consumer<Charge>> eachQuery) {
    meter = eachQuery;
  }

  /** See {@link Asking#storeOnlyIf}. */
  public void storeOnlyIf(BiConsumer<PackedAnswer, Runnable> decider) {
    beforeStoring = decider;
  }

  @Override
  public void cancel() {
    progressTimer.cancel();
    whileOpen.cancel();
    work.cancel();
  }

  private static boolean isLookUp(Planned planned) {
    return LookUps.isLookUp(planned.pass().plan());
  }

  private void plan(Function<Consumer<Planned>, Cancellable> planning, Consumer<Planned> then) {
    Scope scope = new Scope();
    work = scope;
    planningSince = loop.now();
    scope.add(
        planning.apply(
            planned -> {
              scope.cancel();
              then.accept(planned);
            }));
  }

  private void ask(Planned planned) {
    ask(planned, planned.size());
  }

  private void ask(Planned planned, AnnouncedSize size) {
    Pass pass = planned.pass();
    if (series == 0 && pass instanceof Pass.Scout) {
      series = loop.random().nextLong();
    }
    var query =
        new PlannedQuestion(
            question.sql(),
            pass.plan(),
            question.asOfMillis(),
            size.addTo(PassRules.termsFor(pass, terms)),
            question.analyst(),
            pass instanceof Pass.Scout,
            series,
            planned.cautions(),
            question.earlierTickMillis());
    // The time left is negative if planning ran over, so that the two grace periods do not add up.
    long millis = PassRules.millisFor(pass, deadline - loop.now(), loop.now() - planningSince);
    Asking asking = dataflow.ask(query, millis, result -> afterPass(planned, size, result));
    work = asking;
    asking.storeOnlyIf(beforeStoring);
    asking.meterWith(meter);
    asking.onStanding(requireNonNull(ticket)::stands);
    if (watcher != null) {
      poll(asking, watcher);
    }
  }

  /** The next request waits for the reply to the last one, or until that reply counts as lost. */
  private void poll(Asking asking, Consumer<Progress> listener) {
    progressTimer = loop.schedule(10 * PROGRESS_EVERY_MILLIS, () -> poll(asking, listener));
    asking.progress(
        progress -> {
          listener.accept(progress);
          progressTimer.cancel();
          progressTimer = loop.schedule(PROGRESS_EVERY_MILLIS, () -> poll(asking, listener));
        });
  }

  private void afterPass(Planned planned, AnnouncedSize size, QueryResult result) {
    progressTimer.cancel();
    Optional<AnnouncedSize> larger =
        result instanceof Failed failed ? size.correctedBy(failed.cause()) : Optional.empty();
    if (larger.isPresent() && ++corrections <= MOST_CORRECTIONS) {
      ask(planned, corrections < MOST_CORRECTIONS ? larger.get() : AnnouncedSize.NONE);
    } else if (result instanceof Refused refused
        && IssueDates.namesAReplay(refused.refusal())
        && !isRedated) {
      isRedated = true;
      planNext(planned::pass, result);
    } else if (result instanceof Refused(Outcome.Refusal refusal)
        && refusal.hasOnlyOtherSite()
        && !terms.hasOnlyOtherSite()) {
      terms = terms.toBuilder().setOnlyOtherSite(refusal.getOnlyOtherSite()).build();
      planNext(planned::pass, result);
    } else {
      PassRules.after(planned.pass(), result)
          .ifPresentOrElse(next -> planNext(next, result), () -> done.accept(result));
    }
  }

  private void planNext(Supplier<Pass> next, QueryResult previous) {
    Optional<Refused> earlier =
        previous instanceof Refused refused ? Optional.of(refused) : Optional.empty();
    plan(planned -> planner.planNext(next, earlier, planned), this::ask);
  }

  /**
   * Follows the keepers' verdicts. A waiting question is planned ahead if the peer has time for
   * that, since only its plan shows whether it is a look-up, which need not wait.
   */
  private final class Turn implements Ticket.Listener {
    private final Scope whileWaiting = new Scope();
    private boolean hasBegunPlanning;
    private @Nullable Planned first;

    @Override
    public void waits(int ahead) {
      if (watcher != null) {
        watcher.accept(
            Progress.newBuilder()
                .setMembers(dataflow.countAddressed(question.terms()))
                .setQueuedBehind(ahead)
                .build());
      }
      planAhead();
    }

    @Override
    public void mayStart() {
      whileWaiting.cancel();
      if (first != null) {
        // The wait is no part of a scout's share of the time.
        planningSince = loop.now();
        begin(first);
      } else if (!hasBegunPlanning) {
        planFirst();
      }
    }

    @Override
    public void turnedAway() {
      cancel();
      done.accept(dataflow.turnedAway());
    }

    void planAhead() {
      if (!hasBegunPlanning) {
        dataflow.admission().leaveToPlanAhead().ifPresent(this::planWith);
      }
    }

    private void planWith(Cancellable leave) {
      whileOpen.add(whileWaiting);
      whileWaiting.add(leave);
      planFirst();
    }

    private void planFirst() {
      hasBegunPlanning = true;
      plan(
          planner::planFirst,
          planned -> {
            first = planned;
            if (whileWaiting.isCancelled() || isLookUp(planned)) {
              begin(planned);
            }
          });
    }

    private void begin(Planned planned) {
      whileWaiting.cancel();
      requireNonNull(ticket).underWay(isLookUp(planned));
      ask(planned);
    }
  }
}
