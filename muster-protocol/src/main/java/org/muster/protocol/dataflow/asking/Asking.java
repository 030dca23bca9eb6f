package org.muster.protocol.dataflow.asking;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Audience;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Terms;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.AnswerCheck;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.role.Job;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.ProgressRequest;
import org.muster.protocol.dataflow.wire.RoleKeys;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.dataflow.wire.Timetable;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Put;
import org.muster.protocol.overlay.Cells;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One query at the peer where it was asked. It keeps the query put at a live root, which is the
 * key's owner in this peer's own cell, and has an outcome by the deadline whatever happens.
 *
 * <p>It trusts no single root. An answer is checked before it is passed on. Any other outcome
 * cannot be checked, so while there is time the query is put at a second root, which must say the
 * same.
 */
public final class Asking implements Cancellable {
  private static final Logger LOG = LoggerFactory.getLogger(Asking.class);

  /**
   * How long this peer waits after the root's deadline before it refuses by itself. The root's
   * refusal is better, because it can name the missing sites.
   */
  private static final long GRACE_MILLIS = 400;

  /**
   * How far the grace period may run past the client's deadline. A reply may be a second late, and
   * the rest of that second is left for a machine that stalls.
   */
  private static final long MOST_OVERRUN_MILLIS = 100;

  /** A root that has not taken the query on after this, or a sixth of its time, gets a backup. */
  private static final long SHORTEST_PATIENCE_MILLIS = 2_000;

  private static final long SEARCH_GAP_MILLIS = 250;

  private static final String NOT_RECEIVED =
      "The answer was computed, but this peer could not take it in by the deadline. Allow more time, or ask for fewer rows.";

  private static final String NO_MAJORITY =
      "Too few members replied by the deadline to tell which sites are of these kinds or regions. Ask again, or name the sites.";

  private static final String ROOT_FELL_SILENT =
      "The peer that led the query did not reply by the deadline.";

  private final Context context;
  private final AnswerCheck answerCheck;
  private final Archive archive;
  private final IssueDates dates;

  private final Query query;
  private final SignedQuery signed;
  private final boolean isScout;
  private final long startedAt;
  private final long deadline;
  private final long giveUpAt;
  private final Consumer<Outcome> done;
  private final Job job;

  /**
   * This peer, in a pact that is large enough for the others to refuse to follow it. It leads its
   * own query only when it can reach nobody else, so that its refusal can say who is missing.
   */
  private @Nullable String lastResort;

  /** The answer must name all of its members that are addressed. */
  private Roster roster;

  private Put<RunRequest, Outcome> roots;
  private boolean awaitsRoster;
  private final Set<Holder> takenOn = new HashSet<>();
  private final Set<Holder> backedUp = new HashSet<>();

  /** Outcomes other than an answer that only one root has given. */
  private final Map<Outcome.KindCase, Outcome> unconfirmed = new EnumMap<>(Outcome.KindCase.class);

  /** The room that each root's answer has here, or waits for. */
  private final Map<Holder, Scope> roomByRoot = new LinkedHashMap<>();

  /** What the client is told if a root's answer has not been received and checked in time. */
  private @Nullable Outcome unlessReceived;

  /** For each root that has given no outcome, a refusal that names whom it has reached so far. */
  private final Map<Holder, Outcome> unlessRootReplies = new LinkedHashMap<>();

  private @Nullable Outcome ownRefusal;

  /** Takes in the answer that this peer gave as the last resort. */
  private @Nullable Runnable ownAnswer;

  private boolean oneHasResigned;
  private Cancellable unled = Cancellable.NOTHING;

  private Cancellable progressCall = Cancellable.NOTHING;
  private final Scope storage = new Scope();
  private BiConsumer<PackedAnswer, Runnable> beforeStoring = (_, store) -> store.run();

  public Asking(
      Context context,
      AnswerCheck answerCheck,
      Archive archive,
      PlannedQuestion question,
      IssueDates dates,
      long remainingMillis,
      Consumer<Outcome> done) {
    Cells cells = Cells.of(context.overlay().roster());
    this.context = context;
    this.answerCheck = answerCheck;
    this.archive = archive;
    this.dates = dates;
    this.done =
        outcome -> {
          done.accept(outcome);
          freeRoom();
        };
    this.isScout = question.isScout();

    this.startedAt = context.loop().now();
    this.deadline = startedAt + rootsMillis(remainingMillis);
    this.giveUpAt = startedAt + longestMillis(remainingMillis);

    Query unstamped =
        Query.newBuilder()
            .setKey(context.loop().random().nextLong())
            .setAskingSite(context.self())
            .setAnalyst(question.analyst())
            .setIssuedAtMillis(dates.next())
            .setCellBits(cells.bits())
            .setPlan(question.plan())
            .setSql(question.sql())
            .setAsOfMillis(question.asOfMillis())
            .setTerms(question.terms())
            .setScout(isScout)
            .setSeries(question.series())
            .setEarlierTickMillis(question.earlierTickMillis())
            .setCautions(question.cautions())
            .build();
    this.query =
        context.engine().planVersion().stamp(unstamped.toBuilder().setFullManifest(true).build());
    this.signed = context.signatures().sign(query);
    this.job =
        new Job(
            context,
            query,
            this::review,
            bug -> finish(Outcome.newBuilder().setFailure(bug.getFailure()).build()));
    adoptRoster();
  }

  private void adoptRoster() {
    roster = context.overlay().roster();
    lastResort = context.appointments().mayLeadOwn(query.getTerms()) ? null : context.self();
    Cells cells = new Cells(roster, query.getCellBits());
    roots =
        job.own(
            job.dht()
                .put(
                    RoleKeys.root(query.getKey(), cells.bits(), cells.cellOf(context.self())),
                    Procedures.RUN,
                    Precedence.of(query),
                    lastResort,
                    new RootListener()));
  }

  /** The longest that a query with this much time left takes to give an outcome. */
  public static long longestMillis(long remainingMillis) {
    return Math.min(
        rootsMillis(remainingMillis) + GRACE_MILLIS, remainingMillis + MOST_OVERRUN_MILLIS);
  }

  private static long rootsMillis(long remainingMillis) {
    return remainingMillis - Math.min(GRACE_MILLIS, remainingMillis / 5);
  }

  /** The refusal for a query to which no root has replied. It may be called from any thread. */
  public static Outcome.Refusal refusal(Roster roster, Terms terms, Predicate<String> isReachable) {
    var refusal =
        Outcome.Refusal.newBuilder()
            .setMessage("No peer that could run the query replied by the deadline.");
    Audience.of(terms).among(roster.members()).stream()
        .map(Member::site)
        .sorted()
        .forEach(
            site ->
                refusal
                    .addMissingBuilder()
                    .setSite(site)
                    .setReason(
                        isReachable.test(site)
                            ? MissingSite.Reason.LATE
                            : MissingSite.Reason.UNREACHABLE));
    return refusal.build();
  }

  public void start() {
    context.counters().add(Counter.QUERIES_ASKED, 1);
    job.own(context.loop().schedule(Math.max(0, giveUpAt - job.now()), this::giveUp));
    job.own(() -> progressCall.cancel());
    unled = job.own(context.admission().outsideTheQueue());
    awaitsRoster = Audience.of(query).isOpenEnded() && !isScout;
    if (awaitsRoster) {
      // The sites that it covers may be few, and may all have missed a newcomer.
      job.own(
          context
              .rosterSync()
              .learnOfReadySites(
                  () -> {
                    adoptRoster();
                    findRoot();
                  }));
    } else {
      findRoot();
    }
  }

  private void findRoot() {
    awaitsRoster = false;
    roots.review();
    job.reviewSoon();
  }

  /**
   * Leaves it to the caller whether a checked answer is stored. The caller gets the draft, and then
   * either runs the task on the loop, or cancels this query, which then has no outcome.
   */
  public void storeOnlyIf(BiConsumer<PackedAnswer, Runnable> decider) {
    beforeStoring = decider;
  }

  /**
   * Asks the root how far it is. No reply comes if the query ends, or this is called again, first.
   */
  public void progress(Consumer<Progress> reply) {
    progressCall.cancel();
    var request = ProgressRequest.newBuilder().setKey(query.getKey()).build();
    progressCall =
        roots.holders().stream()
            .filter(Holder::isLive)
            .findFirst()
            .map(
                root ->
                    job.dht()
                        .call(
                            root.site(),
                            Procedures.PROGRESS,
                            request,
                            Long.MAX_VALUE,
                            reply::accept))
            .orElse(Cancellable.NOTHING);
  }

  /** Stops the query across the pact: each role that loses its item cancels those it put. */
  @Override
  public void cancel() {
    job.cancel();
    storage.cancel();
    freeRoom();
  }

  private void freeRoom() {
    roomByRoot.values().forEach(Scope::cancel);
  }

  private void review() {
    roots.review();
    Runnable own = ownAnswer;
    if (own != null && !mayAnotherRootAnswer()) {
      ownAnswer = null;
      own.run();
    }
    if (hasWorkingRoot() || (roots.backUp() && hasWorkingRoot())) {
      return;
    }
    if (unconfirmed.isEmpty()) {
      var _ = job.hasReached(job.now() + SEARCH_GAP_MILLIS);
    } else {
      // Nobody is left to give a second opinion.
      giveUp();
    }
  }

  /** A root that has just fallen silent may only have lost its direct link. */
  private boolean mayAnotherRootAnswer() {
    return !job.hasReached(deadline - (deadline - startedAt) / 3)
        && roots.holders().stream()
            .filter(root -> !root.site().equals(lastResort))
            .anyMatch(
                root ->
                    root.isLive()
                        || (root.state() == Holder.State.SILENT
                            && job.mayBeBusy(root.site(), startedAt, deadline)));
  }

  /**
   * Whether a live root has accepted the query, or still has time to. Being live is not enough,
   * since a root that only answers probes would never be suspected.
   */
  private boolean hasWorkingRoot() {
    long patience = Math.max(SHORTEST_PATIENCE_MILLIS, (deadline - startedAt) / 6);
    return roots.holders().stream()
        .filter(root -> root.isLive() && !root.site().equals(lastResort))
        .anyMatch(root -> takenOn.contains(root) || !job.hasReached(root.since() + patience));
  }

  /** Waits for room for a root's answer, fetches it if it is large, and checks it. */
  private void receive(Holder root, Outcome outcome) {
    Scope room = new Scope();
    if (roomByRoot.putIfAbsent(root, room) != null) {
      return;
    }
    room.add(context.admission().outsideTheQueue());
    unlessReceived = refusalFrom(outcome, NOT_RECEIVED);
    Consumer<Optional<PackedAnswer>> received =
        answer ->
            answer.ifPresentOrElse(
                whole -> check(root, outcome.toBuilder().setAnswer(whole).build(), room),
                () -> reject(root));
    room.add(archive.receive(query, root.site(), outcome.getAnswer(), received));
  }

  /** Takes in what a root says before it has an outcome. */
  private void noteNews(Holder root, Outcome news) {
    if (news.hasUnlessStored() && isTooLateForASecondOpinion()) {
      unlessRootReplies.put(root, refusalFrom(news, ROOT_FELL_SILENT));
    }
    if (news.getWantsBackup() && backedUp.add(root)) {
      var _ = roots.backUp();
    }
  }

  private static Outcome refusalFrom(Outcome report, String message) {
    return Outcome.newBuilder()
        .setRefusal(report.getUnlessStored().toBuilder().setMessage(message))
        .build();
  }

  private void check(Holder root, Outcome outcome, Scope room) {
    Scope opening = new Scope();
    room.add(opening);
    Consumer<List<String>> checked =
        problems -> {
          opening.cancel();
          checked(root, outcome, problems);
        };
    PackedAnswer answer = outcome.getAnswer();
    Runnable inspect = () -> answerCheck.check(query, roster, root.site(), answer, checked);
    opening.add(
        archive.makeRoomToOpen(
            answer, () -> job.learnEnclosed(root.site(), outcome.getNewcomersList(), inspect)));
  }

  private void reject(Holder root) {
    requireNonNull(roomByRoot.get(root)).cancel();
    roots.dismiss(root);
  }

  private void checked(Holder root, Outcome answer, List<String> problems) {
    if (job.isCancelled()) {
      return;
    }
    if (problems.isEmpty()) {
      Maps.filterKeys(roomByRoot, other -> !other.equals(root)).values().forEach(Scope::cancel);
      finish(answer);
    } else {
      context.counters().add(Counter.ANSWERS_REJECTED, 1);
      LOG.warn(
          "{} rejected an answer from {}: {}", context.self(), root.site(), problems.getFirst());
      unlessReceived = null;
      reject(root);
    }
  }

  /** Decides what to do about a refusal, a failure, or word that the pact is overloaded. */
  private void weigh(Holder root, Outcome outcome) {
    roots.release(root);
    if (outcome.hasRefusal() && root.site().equals(lastResort)) {
      // Others do not follow this peer, so its refusal stands only if no root is found in time.
      ownRefusal = outcome;
    } else if (!outcome.hasRefusal() || !hasWorkingRoot()) {
      // A root that was paused refuses on waking, while its successor may yet answer.
      boolean believed =
          leadsToAnotherPass(outcome)
              // A second root would add to the load that this peer has seen for itself.
              || (outcome.hasOverloaded() && context.admission().wasQueueLongSince(startedAt))
              || (lastResort == null && root.site().equals(context.self()))
              || unconfirmed.containsKey(outcome.getKindCase());
      Outcome attributed = attributed(outcome, root.site());
      unconfirmed.put(outcome.getKindCase(), attributed);
      if (believed || isTooLateForASecondOpinion()) {
        finish(believed ? outcome : attributed);
      }
    }
    roots.dismiss(root);
  }

  /**
   * Whether this outcome only makes the question go on to another pass. One root is then believed,
   * because a lie costs no more than asking a second root would.
   */
  private boolean leadsToAnotherPass(Outcome outcome) {
    return (isScout && !outcome.hasOverloaded())
        || (outcome.hasFailure() && query.getPlan().hasCounterexamples());
  }

  private static Outcome attributed(Outcome outcome, String root) {
    return outcome.hasFailure()
        ? outcome.toBuilder()
            .setFailure(
                outcome.getFailure() + " (on the word of " + root + ", which led the query)")
            .build()
        : outcome;
  }

  private boolean isTooLateForASecondOpinion() {
    return job.now() - startedAt > remainingMillis();
  }

  private long remainingMillis() {
    return Math.max(0, deadline - job.now());
  }

  private void giveUp() {
    var overlay = context.overlay();
    var detector = overlay.detector();
    // A peer never deals with most members, and knows nothing against them unless it is cut off.
    boolean isCutOff = overlay.neighbours().stream().allMatch(detector::suspects);
    Predicate<String> isReachable =
        site ->
            site.equals(context.self())
                || detector.isReachable(site)
                || !(isCutOff || detector.suspects(site));
    var unanswered = refusal(overlay.roster(), query.getTerms(), isReachable).toBuilder();
    if (awaitsRoster) {
      unanswered.setMessage(NO_MAJORITY);
    }
    finish(
        unconfirmed.values().stream()
            .findFirst()
            .or(() -> Optional.ofNullable(unlessReceived))
            .or(() -> Optional.ofNullable(ownRefusal))
            .orElseGet(() -> Outcome.newBuilder().setRefusal(unanswered).build()));
  }

  /** An answer's ID is given out only once this peer has the replicas' receipts for it. */
  private void finish(Outcome outcome) {
    job.cancel();
    dates.learnFrom(outcome);
    if (outcome.hasAnswer() && !isScout) {
      beforeStoring.accept(outcome.getAnswer(), () -> store(outcome));
    } else {
      done.accept(outcome.hasRefusal() ? bestInformed(outcome) : outcome);
    }
  }

  /** A root that took over at the last moment has reached fewer sites than the one it followed. */
  private Outcome bestInformed(Outcome refusal) {
    return Stream.concat(Stream.of(refusal), unlessRootReplies.values().stream())
        .max(Comparator.comparingInt(outcome -> outcome.getRefusal().getReached()))
        .orElseThrow();
  }

  private void store(Outcome outcome) {
    if (!storage.isCancelled()) {
      storage.add(new AnswerStorage(outcome, done).start(context, archive, query, giveUpAt));
    }
  }

  private final class RootListener implements Put.Listener<RunRequest, Outcome> {
    @Override
    public RunRequest itemFor(Holder root) {
      context.counters().add(Counter.ROOT_FAILOVERS, roots.appointed() > 1 ? 1 : 0);

      // If the next root is cut off too then so is this peer, and that root's refusal will say so.
      oneHasResigned |= root.site().equals(lastResort);
      long collectingMillis = Timetable.of(0, remainingMillis(), query.getCellBits()).sealBy();
      return RunRequest.newBuilder()
          .setQuery(signed)
          .setRemainingMillis(remainingMillis())
          .addAllRosterSummary(roster.summary())
          .setMayResign(!oneHasResigned)
          .putAllMuteForMillis(context.stragglers().muteForMillis(collectingMillis))
          .setAppointment(context.appointments().ofRoot(signed, root.site()))
          .build();
    }

    @Override
    public void reported(Holder root, Outcome outcome) {
      takenOn.add(root);
      unled.cancel();
      unlessRootReplies.remove(root);
      if (!context.transfers().limits().canOpen(outcome.getAnswer())) {
        weigh(root, Outcome.newBuilder().setFailure(Engine.TOO_LARGE_FOR_PEER).build());
      } else if (outcome.hasAnswer() && root.site().equals(lastResort)) {
        // Others do not follow this peer, so any other root would cover more sites.
        ownAnswer = () -> receive(root, outcome);
        job.reviewSoon();
      } else if (outcome.hasAnswer()) {
        receive(root, outcome);
      } else if (outcome.getKindCase() == Outcome.KindCase.KIND_NOT_SET) {
        noteNews(root, outcome);
      } else {
        weigh(root, outcome);
      }
    }

    @Override
    public void replied(Holder root, Outcome outcome) {
      unlessRootReplies.remove(root);
      if (outcome.getRefusal().getOutdated()
          || outcome.hasAnswer()
          || outcome.getKindCase() == Outcome.KindCase.KIND_NOT_SET) {
        roots.dismiss(root);
      } else if (outcome.getRefusal().getResigned()) {
        oneHasResigned = true;
      } else {
        weigh(root, outcome);
      }
    }

    @Override
    public void changed() {
      job.reviewSoon();
    }
  }
}
