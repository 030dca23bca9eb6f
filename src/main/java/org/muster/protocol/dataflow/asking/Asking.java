package org.muster.protocol.dataflow.asking;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Outcome;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.rules.Procedures;
import org.muster.protocol.dataflow.seams.Archive;
import org.muster.protocol.dataflow.wire.ProgressRequest;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SignedQuery;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.overlay.Succession;

/**
 * One query at the peer where it was asked. It keeps the query put at a live root, which is the
 * key's owner in this peer's own cell, and has an outcome by the deadline whatever happens.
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

  private final Context context;
  private final Archive archive;
  private final Query query;
  private final SignedQuery signed;
  private final long deadline;
  private final long giveUpAt;
  private final Consumer<Outcome> done;
  private final Succession succession;
  private final Scope scope = new Scope();
  private final List<String> liveRoots = new ArrayList<>();
  private boolean oneHasResigned;
  private boolean hasBeenPut;
  private boolean wasTakenOn;
  private Cancellable progressCall = Cancellable.NOTHING;
  private Cancellable storage = Cancellable.NOTHING;

  public Asking(
      Context context,
      Archive archive,
      PlannedQuestion question,
      long remainingMillis,
      Consumer<Outcome> done) {
    Cells cells = Cells.of(context.overlay().roster());
    String self = context.overlay().self();
    this.context = context;
    this.archive = archive;
    this.done = done;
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
    int home = cells.cellOf(self);
    this.succession = new Succession(context.overlay(), cells.bits(), query.getKey(), home);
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

  private void appointRoot() {
    succession.next(context.sparing()::isBehindOthers).ifPresent(this::putAt);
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
            .build();
    var listener =
        new ReplyListener<Outcome>() {
          @Override
          public void replied(Outcome outcome) {
            liveRoots.remove(root);
            if (outcome.getRefusal().getResigned() && liveRoots.isEmpty()) {
              // If the next is cut off too then so is this peer, and that root's refusal will say
              // so.
              oneHasResigned |= !outcome.getRefusal().getOutdated();
              context.counters().add(Counter.ROOT_FAILOVERS, 1);
              putAt(
                  succession
                      .next(context.sparing()::isBehindOthers)
                      .orElse(context.overlay().self()));
            } else if (!outcome.hasRefusal() || liveRoots.isEmpty()) {
              // A root that was paused refuses on waking, while its successor may yet answer.
              finish(outcome);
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

  private void lose(String root) {
    liveRoots.remove(root);
    if (liveRoots.isEmpty()) {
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
        Outcome.newBuilder()
            .setRefusal(refusal(overlay.roster(), overlay.liveness()::isLinked))
            .build());
  }

  /** An answer's ID is given out only once this peer has the replicas' receipts for it. */
  private void finish(Outcome outcome) {
    scope.cancel();
    if (outcome.hasAnswer()) {
      storage = new AnswerStorage(outcome, done).start(context.loop(), archive, query, giveUpAt);
    } else {
      done.accept(outcome);
    }
  }
}
