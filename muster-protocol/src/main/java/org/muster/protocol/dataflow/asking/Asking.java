package org.muster.protocol.dataflow.asking;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.AnswerCheck;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.ProgressRequest;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.ReplyListener;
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
  /** For the root's refusal, which can name who is missing, to get here before this peer's own. */
  private static final long GRACE_MILLIS = 400;

  /**
   * The grace comes out of the query's own time, but for this much when that is short. The rest of
   * the second that the contract allows beyond the deadline is left for a machine that stalls.
   */
  private static final long MOST_OVERRUN_MILLIS = 100;

  private static final long SHORTEST_ECHO_MILLIS = 2_000;
  private static final long SEARCH_GAP_MILLIS = 250;

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final SignedQuery signed;
  private final boolean isScout;
  private final long deadline;
  private final long giveUpAt;
  private final Consumer<Outcome> done;
  private final AnswerCheck answerCheck;
  private final Roster roster;
  private final long startedAt;
  private final RootCandidates candidates;
  private final Scope scope = new Scope();
  private final List<String> liveRoots = new ArrayList<>();

  /** Outcomes other than an answer that only one root has given. */
  private final Map<Outcome.KindCase, Outcome> unconfirmed = new EnumMap<>(Outcome.KindCase.class);

  private Cancellable search = Cancellable.NOTHING;
  private @Nullable Outcome ownRefusal;
  private boolean hasTriedSelf;
  private boolean oneHasResigned;
  private boolean hasBeenPut;
  private boolean wasTakenOn;
  private Cancellable progressCall = Cancellable.NOTHING;
  private Cancellable storage = Cancellable.NOTHING;

  public Asking(
      Context context,
      AnswerCheck answerCheck,
      Archive archive,
      PlannedQuestion question,
      long remainingMillis,
      Consumer<Outcome> done) {
    Cells cells = Cells.of(context.overlay().roster());
    String self = context.overlay().self();
    this.context = context;
    this.archive = archive;
    this.done = done;
    this.isScout = question.isScout();
    this.answerCheck = answerCheck;
    this.roster = cells.roster();
    this.startedAt = context.loop().now();
    this.deadline = context.loop().now() + rootsMillis(remainingMillis);
    this.giveUpAt = context.loop().now() + longestMillis(remainingMillis);
    Query unstamped =
        Query.newBuilder()
            .setKey(Keys.draw(context, cells))
            .setAskingSite(self)
            .setAnalyst(question.analyst())
            .setIssuedAtMillis(context.loop().wallClock())
            .setCellBits(cells.bits())
            .setPlan(question.plan())
            .setSql(question.sql())
            .setAsOfMillis(question.asOfMillis())
            .setTerms(question.terms())
            .build();
    this.query = context.engine().planVersion().stamp(unstamped);
    this.signed = context.signatures().sign(query);
    this.candidates = new RootCandidates(context, cells, query.getKey());
  }

  /** How soon there is an outcome, if the loop is on time. */
  public static long longestMillis(long remainingMillis) {
    return Math.min(
        rootsMillis(remainingMillis) + GRACE_MILLIS, remainingMillis + MOST_OVERRUN_MILLIS);
  }

  private static long rootsMillis(long remainingMillis) {
    return remainingMillis - Math.min(GRACE_MILLIS, remainingMillis / 5);
  }

  /** For when nothing has come of a query. It reads nothing but its arguments. */
  public static Outcome.Refusal refusal(Roster roster, Predicate<String> isLinked) {
    var refusal =
        Outcome.Refusal.newBuilder()
            .setMessage("No peer that could run the query replied by the deadline.");
    roster.members().stream()
        .map(Member::site)
        .sorted()
        .forEach(
            site ->
                refusal
                    .addMissingBuilder()
                    .setSite(site)
                    .setReason(
                        isLinked.test(site)
                            ? MissingSite.Reason.LATE
                            : MissingSite.Reason.UNREACHABLE));
    return refusal.build();
  }

  public void start() {
    context.counters().add(Counter.QUERIES_ASKED, 1);
    long patience = Math.max(0, giveUpAt - context.loop().now());
    scope.add(context.loop().schedule(patience, this::giveUp));
    scope.add(() -> progressCall.cancel());
    scope.add(() -> search.cancel());
    scope.add(() -> context.keysAwaitingEcho().remove(query.getKey()));
    appointRoot();
  }

  /**
   * Asks the root how far it is. No reply comes if the query ends, or this is called again, first.
   */
  public void progress(Consumer<Progress> reply) {
    progressCall.cancel();
    if (!scope.isCancelled() && !liveRoots.isEmpty()) {
      var request = ProgressRequest.newBuilder().setKey(query.getKey()).build();
      progressCall =
          context
              .calls()
              .call(
                  liveRoots.getFirst(),
                  Procedures.PROGRESS,
                  request,
                  Calls.BACKGROUND,
                  reply::accept);
    }
  }

  /** Stops the query across the pact: each role that loses its call cancels those it made. */
  @Override
  public void cancel() {
    scope.cancel();
    storage.cancel();
  }

  /**
   * When nobody else can be reached, this peer leads the query itself, so that its refusal can say
   * who is missing. The others would not follow it, so it goes on looking for a root meanwhile.
   */
  private void appointRoot() {
    search.cancel();
    Optional<String> root = candidates.next();
    if (root.isPresent()) {
      putAt(root.get());
      return;
    }
    if (!hasTriedSelf && !liveRoots.contains(context.overlay().self())) {
      hasTriedSelf = true;
      oneHasResigned = true;
      putAt(context.overlay().self());
    }
    search = context.loop().schedule(SEARCH_GAP_MILLIS, this::searchAgain);
  }

  /** A root that resigned because it had only just started may be ready by now. */
  private void searchAgain() {
    if (!hasOtherLiveRoot()) {
      candidates
          .next()
          .or(candidates::nextResigned)
          .ifPresentOrElse(this::putAt, this::appointRoot);
    }
  }

  private void putAt(String root) {
    liveRoots.add(root);
    // An echo shows that a root has taken the query on.
    wasTakenOn |= hasBeenPut && !context.keysAwaitingEcho().contains(query.getKey());
    hasBeenPut = true;
    awaitEcho(root);
    var request =
        RunRequest.newBuilder()
            .setQuery(signed)
            .setRemainingMillis(remainingMillis())
            .setMayResign(!oneHasResigned)
            .setResumed(wasTakenOn)
            .setAppointment(context.appointments().ofRoot(signed, root))
            .build();
    var listener =
        new ReplyListener<Outcome>() {
          @Override
          public void replied(Outcome outcome) {
            if (outcome.hasAnswer()) {
              answerCheck.check(
                  query,
                  roster,
                  root,
                  outcome.getAnswer(),
                  problems -> checked(root, outcome, problems));
            } else if (outcome.getRefusal().getResigned()) {
              // If the next is cut off too then so is this peer, and that root's refusal will say
              // so.
              if (!outcome.getRefusal().getOutdated()) {
                oneHasResigned = true;
                candidates.resigned(root);
              }
              lose(root);
            } else {
              weigh(root, outcome);
            }
          }

          @Override
          public void silent() {
            lose(root);
          }

          @Override
          public void back() {
            liveRoots.add(root);
          }
        };
    scope.add(context.calls().call(root, Procedures.RUN, request, Precedence.of(query), listener));
  }

  /**
   * A root that does its job asks this peer, its cell-mate, for a contribution. One that only
   * answers probes would never be suspected.
   */
  private void awaitEcho(String root) {
    context.keysAwaitingEcho().add(query.getKey());
    scope.add(
        context
            .loop()
            .schedule(
                Math.max(SHORTEST_ECHO_MILLIS, remainingMillis() / 6),
                () -> {
                  if (context.keysAwaitingEcho().contains(query.getKey())
                      && liveRoots.contains(root)) {
                    lose(root);
                  }
                }));
  }

  private void checked(String root, Outcome answer, List<String> problems) {
    if (scope.isCancelled()) {
      return;
    }
    if (problems.isEmpty()) {
      finish(answer);
    } else {
      context.counters().add(Counter.ANSWERS_REJECTED, 1);
      LoggerFactory.getLogger(Asking.class)
          .warn(
              "{} rejected an answer from {}: {}",
              context.overlay().self(),
              root,
              problems.getFirst());
      lose(root);
    }
  }

  /** Decides what to do about a refusal, a failure, or word that the pact is overloaded. */
  private void weigh(String root, Outcome outcome) {
    liveRoots.remove(root);
    boolean isOwn = root.equals(context.overlay().self());
    if (outcome.hasRefusal() && hasOtherLiveRoot()) {
      // A root that was paused refuses on waking, while its successor may yet answer.
      return;
    }
    if (outcome.hasRefusal() && isOwn && hasTriedSelf) {
      // Others do not follow this peer, so its refusal stands only if no root is found in time.
      ownRefusal = outcome;
      return;
    }
    // These lead only to another pass, so a lie costs no more than asking a second root would.
    boolean isProvisional =
        isScout || (outcome.hasFailure() && query.getPlan().hasCounterexamples());
    boolean believed =
        isProvisional
            || (isOwn && context.appointments().mayLeadOwnQueries())
            || unconfirmed.containsKey(outcome.getKindCase())
            || (outcome.hasOverloaded() && context.admission().seesQueues());
    if (believed) {
      finish(outcome);
      return;
    }
    Outcome attributed = attributed(outcome, root);
    unconfirmed.put(outcome.getKindCase(), attributed);
    if (context.loop().now() - startedAt > remainingMillis()) {
      finish(attributed);
    } else if (!hasOtherLiveRoot()) {
      candidates.next().ifPresentOrElse(this::putAt, () -> finish(attributed));
    }
  }

  private static Outcome attributed(Outcome outcome, String root) {
    return outcome.hasFailure()
        ? outcome.toBuilder()
            .setFailure(
                outcome.getFailure() + " (on the word of " + root + ", which led the query)")
            .build()
        : outcome;
  }

  /** Not counting this peer, if it leads the query only because it could reach nobody else. */
  private boolean hasOtherLiveRoot() {
    return liveRoots.stream()
        .anyMatch(root -> !hasTriedSelf || !root.equals(context.overlay().self()));
  }

  private void lose(String root) {
    liveRoots.remove(root);
    if (!hasOtherLiveRoot()) {
      context.counters().add(Counter.ROOT_FAILOVERS, 1);
      appointRoot();
    }
  }

  private long remainingMillis() {
    return Math.max(0, deadline - context.loop().now());
  }

  private void giveUp() {
    var overlay = context.overlay();
    finish(
        unconfirmed.values().stream()
            .findFirst()
            .or(() -> Optional.ofNullable(ownRefusal))
            .orElseGet(
                () ->
                    Outcome.newBuilder()
                        .setRefusal(refusal(overlay.roster(), overlay.detector()::isLinked))
                        .build()));
  }

  /** An answer's ID is given out only once this peer has the replicas' receipts for it. */
  private void finish(Outcome outcome) {
    scope.cancel();
    if (outcome.hasAnswer() && !isScout) {
      storage = new AnswerStorage(outcome, done).start(context.loop(), archive, query, giveUpAt);
    } else {
      done.accept(outcome);
    }
  }
}
