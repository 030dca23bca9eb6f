package org.muster.protocol.dataflow.root;

import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.overlay.ReplyListener;

/**
 * One aggregator as the root sees it: whether it is live, and what it has promised and sealed.
 *
 * <p>A call for the next seal stays open until the query ends. It is the aggregator's lease, and
 * the root's way of watching it.
 */
final class AggregatorAttempt implements ReplyListener<CollectReply>, Cancellable {
  /** An aggregator that was away for longer may have restarted, and be far behind its stand-in. */
  private static final long BRIEF_DOUBT_MILLIS = 3_000;

  private static final long ASK_AGAIN_MILLIS = 200;

  /** The seat. */
  interface Listener {
    void changed();

    void lost();

    /** The aggregator is live, but has not answered a probe as soon as it should have. */
    void overdue(AggregatorAttempt aggregator);

    void failed(String message);
  }

  private final Context context;
  private final Query query;
  private final String site;
  private final Supplier<CollectRequest.Builder> request;
  private final FailureReports.Tally failures;
  private final Listener listener;
  private boolean live = true;
  private boolean dismissed;
  private boolean outdated;
  private boolean wasSilent;
  private long doubtedAt = Long.MIN_VALUE;
  private long resignedAt = Long.MAX_VALUE;
  private @Nullable Promise promise;
  private @Nullable Seal seal;
  private Cancellable call = Cancellable.NOTHING;

  AggregatorAttempt(
      Context context,
      Query query,
      String site,
      Supplier<CollectRequest.Builder> request,
      FailureReports.Tally failures,
      Listener listener) {
    this.failures = failures;
    this.context = context;
    this.query = query;
    this.site = site;
    this.request = request;
    this.listener = listener;
  }

  String site() {
    return site;
  }

  boolean isLive() {
    return live;
  }

  /** Whether it has said that its version cannot compute the plan. */
  boolean isOutdated() {
    return outdated;
  }

  boolean wasSilent() {
    return wasSilent;
  }

  /** Whether it is live, and has yet to send its first seal. */
  boolean isCollecting() {
    return live && seal == null;
  }

  /** The newest. */
  Optional<Seal> seal() {
    return Optional.ofNullable(seal);
  }

  /** The seal that it has promised, for as long as that can be hoped for and has not come. */
  Optional<Round.Source> promised() {
    return Optional.ofNullable(promise)
        .filter(_ -> isCollecting())
        .map(made -> Round.Source.newBuilder().setAggregator(site).setSeal(made.getSeal()).build());
  }

  boolean hasPromisedManyRows() {
    return isCollecting() && promise != null && !promise.getFewRows();
  }

  /** A peer also resigns while it is starting, and a whole cell may start at once. */
  boolean mayBeAskedAgain() {
    return seal == null
        && !dismissed
        && resignedAt <= context.loop().now() - ASK_AGAIN_MILLIS
        && !context.overlay().detector().suspects(site);
  }

  boolean wasWronglyDoubted() {
    return live
        && doubtedAt > context.loop().now() - BRIEF_DOUBT_MILLIS
        && context.overlay().detector().hasHeardSince(site, doubtedAt);
  }

  /** Puts it to work, for the first time or after it resigned. */
  void ask() {
    resignedAt = Long.MAX_VALUE;
    live = true;
    askForNextSeal();
  }

  void promise(Promise made) {
    // The two promises may have taken different routes.
    if (promise == null || !made.getFewRows() || !made.getSeal().equals(promise.getSeal())) {
      promise = made;
    }
  }

  void doubt() {
    doubtedAt = context.loop().now();
  }

  /** It can be asked again, like one that resigned. */
  void release() {
    call.cancel();
    live = false;
    promise = null;
    resignedAt = context.loop().now();
  }

  /** For good, whatever is heard from it. */
  void dismiss() {
    dismissed = true;
    lose();
  }

  @Override
  public void cancel() {
    call.cancel();
  }

  @Override
  public void replied(CollectReply reply) {
    switch (reply.getKindCase()) {
      case SEAL -> learnItsMembers(reply.getSeal());
      case FAILURE ->
          failures.add(site, reply.getFailure()).ifPresentOrElse(listener::failed, this::dismiss);
      case OUTDATED -> {
        outdated = true;
        dismiss();
      }
      case RESIGNED, KIND_NOT_SET -> resign();
    }
  }

  @Override
  public void silent() {
    wasSilent = true;
    doubt();
    lose();
  }

  @Override
  public void overdue() {
    if (live) {
      listener.overdue(this);
    }
  }

  @Override
  public void back() {
    live = !dismissed;
    listener.changed();
  }

  /**
   * A seal may name members that this peer has not heard of, but its aggregator must prove them.
   */
  private void learnItsMembers(Seal offered) {
    if (knowsAllOf(offered)) {
      take(offered);
      return;
    }
    Scope waiting = new Scope();
    call = waiting;
    context
        .rosterSync()
        .learnFrom(
            site,
            learnt -> {
              if (waiting.isCancelled()) {
                return;
              }
              if (learnt) {
                take(offered);
              } else {
                resign();
              }
            });
  }

  private void take(Seal offered) {
    if (!knowsAllOf(offered) || !context.attestations().isSealedBy(site, query, offered)) {
      lose();
      return;
    }
    Optional<String> failure = failures.add(offered);
    if (failure.isPresent()) {
      listener.failed(failure.get());
      return;
    }
    live = !dismissed;
    seal = offered;
    askForNextSeal();
    listener.changed();
  }

  private boolean knowsAllOf(Seal offered) {
    return Stream.concat(Sealed.sitesOf(offered), offered.getOtherMembersList().stream())
        .allMatch(context.overlay().roster()::knows);
  }

  private void resign() {
    resignedAt = context.loop().now();
    lose();
  }

  private void lose() {
    live = false;
    listener.lost();
  }

  private void askForNextSeal() {
    CollectRequest.Builder next = request.get();
    if (seal != null) {
      next.setKnown(seal.getId());
    }
    call =
        context
            .calls()
            .call(
                site,
                null,
                query.getAskingSite(),
                Procedures.COLLECT,
                next.build(),
                Precedence.of(query),
                this);
  }
}
