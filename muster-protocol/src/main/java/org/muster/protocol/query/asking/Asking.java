package org.muster.protocol.query.asking;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Engine;
import org.muster.core.query.Audience;
import org.muster.core.query.Charge;
import org.muster.core.query.MissingSite;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Standing;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.engine.AnswerCheck;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.QueryResult.Answered;
import org.muster.protocol.query.wire.QueryResult.Failed;
import org.muster.protocol.query.wire.QueryResult.Overloaded;
import org.muster.protocol.query.wire.QueryResult.Refused;
import org.muster.protocol.query.wire.RootReport;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.protocol.scheduling.Patience;

/**
 * One query at the peer where it was asked. It keeps the query at a live root, and has a result by
 * the deadline whatever happens.
 *
 * <p>It trusts no single root. An answer is checked before it is passed on. Any other result cannot
 * be checked, so while there is time the query is put at a second root, which must say the same.
 */
public final class Asking implements Cancellable {
  /** The states, in order. A query may skip some, and never goes back. */
  private enum State {
    /** The query names kinds or regions, so a majority must first say which sites those are. */
    LEARNING_ROSTER,
    /** No root has taken the query on yet. */
    FINDING_ROOT,
    /** Roots are at work. Lost ones are replaced, and answers are received and checked. */
    RUNNING,
    /** An answer has passed its check. Its ID is given out once the replicas have signed for it. */
    STORING,
    /** The result has been given, or the query was cancelled. */
    ENDED
  }

  private static final long SEARCH_GAP_MILLIS = 250;

  private static final String ALL_OUTDATED =
      "Every site that was addressed runs a version that cannot compute this question.";

  private static final String NO_MAJORITY =
      "Too few members replied by the deadline to tell which sites are of these kinds or regions. Ask again, or name the sites.";

  private final Context context;
  private final Archive archive;
  private final IssueDates dates;
  private final Query query;
  private final AskerTimetable timetable;
  private final Consumer<QueryResult> done;
  private final Job job;
  private final RootSearch roots;
  private final AnswerReception reception;
  private final FallbackResults fallbacks = new FallbackResults();

  private final Scope untilEnded = new Scope();

  private State state = State.LEARNING_ROSTER;

  /** Receives the answer that this peer computed as the last resort, unless a root is found. */
  private @Nullable Runnable ownAnswer;

  private BiConsumer<PackedAnswer, Runnable> beforeStoring = (_, store) -> store.run();

  private Consumer<Standing> onStanding = _ -> {};

  public Asking(
      Context context,
      AnswerCheck answerCheck,
      Archive archive,
      PlannedQuestion question,
      IssueDates dates,
      long remainingMillis,
      Consumer<QueryResult> done) {
    this.context = context;
    this.archive = archive;
    this.dates = dates;
    this.done = done;
    this.timetable = AskerTimetable.of(context.loop().now(), remainingMillis);
    this.query = queryFor(question);
    this.job = new Job(context, query, this::review, bug -> finish(new Failed(bug.getFailure())));
    this.roots = new RootSearch(job, timetable, this::reported, this::replied);
    this.reception = new AnswerReception(job, archive, answerCheck, roots, fallbacks, this::finish);
  }

  private Query queryFor(PlannedQuestion question) {
    Query unstamped =
        Query.newBuilder()
            .setKey(context.loop().random().nextLong())
            .setAskingSite(context.self())
            .setAnalyst(question.analyst())
            .setIssuedAtMillis(dates.next())
            .setCellBits(Cells.of(context.overlay().roster()).bits())
            .setPlan(question.plan())
            .setSql(question.sql())
            .setAsOfMillis(question.asOfMillis())
            .setTerms(question.terms())
            .setScout(question.isScout())
            .setSeries(question.series())
            .setEarlierTickMillis(question.earlierTickMillis())
            .setCautions(question.cautions())
            .build();
    return context.engine().planVersion().stamp(unstamped);
  }

  public void start() {
    context.counters().add(Counter.QUERIES_ASKED, 1);
    job.trace().mark("asked");
    untilEnded.add(context.health().limitTimeouts(Patience.forSignOfLifeMillis(query)));
    job.own(context.loop().schedule(Math.max(0, timetable.giveUpAt() - job.now()), this::giveUp));
    if (Audience.of(query).isOpenEnded() && !query.getScout()) {
      // The sites that it covers may be few, and may all have missed a newcomer.
      job.own(
          context
              .rosterSync()
              .learnOfReadySites(
                  () -> {
                    roots.adoptRoster();
                    findRoot();
                  }));
    } else {
      findRoot();
    }
  }

  /**
   * Leaves it to the caller whether a checked answer is stored. The caller gets the draft, and then
   * either runs the task on the loop, or cancels this query, which then has no result.
   */
  public void storeOnlyIf(BiConsumer<PackedAnswer, Runnable> decider) {
    beforeStoring = decider;
  }

  /** Has the listener told where the query stands, whenever a root says so. */
  public void onStanding(Consumer<Standing> listener) {
    onStanding = listener;
  }

  /** The meter is shown the query, and gives the listener for what its roots say was charged. */
  public void meterWith(Function<Query, Consumer<Charge>> meter) {
    roots.onCharge(meter.apply(query));
  }

  /**
   * Asks the root how far it is. No reply comes if the query ends, or this is called again, first.
   */
  public void progress(Consumer<Progress> reply) {
    roots.progress(reply);
  }

  /** Stops the query across the pact: each role that loses its item cancels those it put. */
  @Override
  public void cancel() {
    advanceTo(State.ENDED);
    job.cancel();
    untilEnded.cancel();
    reception.cancel();
  }

  /** Enters that state, and returns false if the query was already there or beyond it. */
  private boolean advanceTo(State next) {
    if (state.compareTo(next) >= 0) {
      return false;
    }
    state = next;
    return true;
  }

  private void findRoot() {
    if (advanceTo(State.FINDING_ROOT)) {
      roots.review();
      job.reviewSoon();
    }
  }

  private void review() {
    roots.review();
    Runnable own = ownAnswer;
    if (own != null && !roots.mayAnotherAnswer()) {
      ownAnswer = null;
      own.run();
    }
    if (roots.keepOneWorking()) {
      return;
    }
    if (fallbacks.hasUnconfirmed()) {
      // Nobody is left to give a second opinion.
      giveUp();
    } else {
      job.reviewAt(job.now() + SEARCH_GAP_MILLIS);
    }
  }

  /** Takes in the report of a root that goes on holding the query. */
  private void reported(Holder root, RootReport report) {
    advanceTo(State.RUNNING);
    fallbacks.forgetReach(root);
    switch (report) {
      case RootReport.Running running -> {
        if (isTooLateForASecondOpinion()) {
          running.reached().ifPresent(reached -> fallbacks.noteReach(root, reached));
        }
        onStanding.accept(running.standing());
        if (running.wantsBackup()) {
          roots.backUp(root);
        }
      }
      case Answered answered when !context.transfers().limits().canOpen(answered.answer()) ->
          weigh(root, new Failed(Engine.TOO_LARGE_FOR_PEER));
      case Answered answered when roots.isLastResort(root) -> {
        // Others do not follow this peer, so any other root would cover more sites.
        ownAnswer = () -> reception.receive(root, answered);
        job.reviewSoon();
      }
      case Answered answered -> reception.receive(root, answered);
      case QueryResult uncheckable -> weigh(root, uncheckable);
      case RootReport.Resigned _ -> roots.dismiss(root);
    }
  }

  /** Takes in the last word of a root that has let go of the query. */
  private void replied(Holder root, RootReport reply) {
    fallbacks.forgetReach(root);
    switch (reply) {
      case RootReport.Resigned(boolean isOutdated) when !isOutdated -> roots.noteResignation();
      case RootReport.Resigned _ -> dismissOutdated(root);
      case RootReport.Running _, Answered _ -> roots.dismiss(root);
      case QueryResult uncheckable -> weigh(root, uncheckable);
    }
  }

  /** A scope need not include this peer, and may then have nobody to lead the query. */
  private void dismissOutdated(Holder root) {
    fallbacks.noteOutdated(root.site());
    roots.dismiss(root);
    if (context.addressed(query).stream().map(Member::site).allMatch(fallbacks::isOutdated)) {
      finish(Refused.of(unanswered().refusal(), ALL_OUTDATED));
    }
  }

  /** Decides what to do about a refusal, a failure, or word that the pact is overloaded. */
  private void weigh(Holder root, QueryResult result) {
    roots.release(root);
    if (result instanceof Refused refused
        && isForOutdatedSites(refused)
        && root.site().equals(context.self())) {
      finish(refused);
    } else if (result instanceof Refused refused && roots.isLastResort(root)) {
      // Others do not follow this peer, so its refusal stands only if no root is found in time.
      fallbacks.noteOwnRefusal(refused);
    } else if (!(result instanceof Refused) || !roots.hasWorkingRoot()) {
      // A root that was paused refuses on waking, while its successor may yet answer.
      if (isBelieved(root, result)) {
        finish(result);
      } else {
        QueryResult unconfirmed = fallbacks.noteUnconfirmed(root, result);
        if (isTooLateForASecondOpinion()) {
          finish(unconfirmed);
        }
      }
    }
    roots.dismiss(root);
  }

  /** Whether the terms need sites that cannot compute the plan, whoever leads the query. */
  private boolean isForOutdatedSites(Refused refused) {
    List<String> outdated =
        refused.refusal().getMissingList().stream()
            .filter(site -> site.getReason() == MissingSite.Reason.OUTDATED)
            .map(MissingSite::getSite)
            .toList();
    int members = refused.refusal().getReached() + refused.refusal().getMissingCount();
    return (double) (members - outdated.size()) / members < query.getTerms().getMinCoverage()
        || query.getTerms().getRequireSitesList().stream().anyMatch(outdated::contains);
  }

  private boolean isBelieved(Holder root, QueryResult result) {
    return leadsToAnotherPass(result)
        || (root.site().equals(context.self()) && !roots.isLastResort(root))
        || fallbacks.confirms(result);
  }

  /**
   * Whether this result only makes the question go on to another pass. One root is then believed,
   * because a lie costs no more than asking a second root would.
   */
  private boolean leadsToAnotherPass(QueryResult result) {
    return (query.getScout() && !(result instanceof Overloaded))
        || (result instanceof Failed && query.getPlan().hasCounterexamples());
  }

  private boolean isTooLateForASecondOpinion() {
    return job.now() > timetable.secondOpinionUntil();
  }

  private void giveUp() {
    finish(fallbacks.best().orElseGet(this::unanswered));
  }

  private Refused unanswered() {
    Refused refused =
        fallbacks.namingTheOutdated(
            FallbackResults.withoutRoot(
                context.overlay().roster(),
                query.getTerms(),
                context.health().presumedReachable()));
    return state == State.LEARNING_ROSTER ? Refused.of(refused.refusal(), NO_MAJORITY) : refused;
  }

  /** Ends the work with roots. The answer of a query that is no scout must still be stored. */
  private void finish(QueryResult result) {
    if (!advanceTo(State.STORING)) {
      return;
    }
    job.trace().mark("received");
    job.cancel();
    dates.learnFrom(result);
    switch (result) {
      case Answered answered when !query.getScout() ->
          beforeStoring.accept(answered.answer(), () -> store(answered));
      case Refused refused -> end(fallbacks.bestInformed(refused));
      case Answered _, Failed _, Overloaded _ -> end(result);
    }
  }

  private void store(Answered answered) {
    if (state != State.STORING) {
      return;
    }
    Consumer<String> refuse = why -> end(Refused.of(answered.reached(), why));
    untilEnded.add(
        context
            .loop()
            .schedule(
                Math.max(0, timetable.giveUpAt() - job.now()),
                () -> refuse.accept("The answer could not be stored safely by the deadline.")));
    untilEnded.add(
        archive.store(
            query, answered.answer(), stored -> end(answered.withAnswer(stored)), refuse));
  }

  /** The answer's memory is freed only after the caller has reserved its own. */
  private void end(QueryResult result) {
    if (advanceTo(State.ENDED)) {
      job.trace().mark("ended");
      job.trace().end();
      untilEnded.cancel();
      done.accept(result);
      reception.cancel();
    }
  }
}
