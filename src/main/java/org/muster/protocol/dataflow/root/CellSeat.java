package org.muster.protocol.dataflow.root;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.rules.Procedures;
import org.muster.protocol.dataflow.rules.Sealed;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.dataflow.wire.SealId;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.overlay.Succession;

/**
 * The root's hold on one cell: it keeps a live custodian there, and has that custodian's newest
 * seal.
 *
 * <p>A call for the next seal stays open until the query ends. It is the custodian's lease, and the
 * root's way of watching it. A silent custodian is succeeded but not dismissed, since it may be
 * back before its successor is done.
 */
final class CellSeat implements Cancellable {
  /** A custodian that was away for longer may have restarted, and be far behind its stand-in. */
  private static final long BRIEF_DOUBT_MILLIS = 3_000;

  private static final long ASK_AGAIN_MILLIS = 200;

  /** The root. */
  interface Listener {
    void changed();

    void failed(String message);

    /** Whether one more custodian that is merely overdue may be given an understudy. */
    boolean mayHedge();
  }

  private final Context context;
  private final Query query;
  private final int cell;
  private final Supplier<CollectRequest.Builder> request;
  private final Listener listener;
  private final Succession succession;
  private final List<Custodian> custodians = new ArrayList<>();
  private boolean lookedAgain;
  private int secondLooks;
  private boolean cancelled;

  CellSeat(
      Context context,
      Query query,
      int cell,
      Supplier<CollectRequest.Builder> request,
      Listener listener) {
    this.context = context;
    this.query = query;
    this.cell = cell;
    this.request = request;
    this.listener = listener;
    this.succession = new Succession(context.overlay(), query.getCellBits(), query.getKey(), cell);
  }

  /** The root is its own cell's custodian. */
  void fillWithSelf() {
    appoint(succession.appoint(context.overlay().self()));
  }

  /** Appoints a custodian unless there is a live one, or nobody is left to try. */
  void fill() {
    if (!isFilled()) {
      succession.next(context.sparing()::isBehindOthers).ifPresent(this::appoint);
    }
    if (!isFilled()) {
      custodians.stream()
          .filter(Custodian::mayBeAskedAgain)
          .findFirst()
          .ifPresent(Custodian::askAgain);
    }
    if (!isFilled() && !lookedAgain) {
      // A whole cell is too much to leave out on a suspicion that may be seconds old.
      lookedAgain = true;
      secondLooks = succession.takeSecondLooks(this::secondLookEnded);
    } else if (!isFilled()) {
      succession.retryAFew();
    }
  }

  /**
   * Has a second custodian collect the cell, if there is just one. In a busy pact the first is most
   * likely only slow, and a second would make it slower.
   */
  void addUnderstudy() {
    if (!context.backlogs().areManyBehind() && liveCustodians() == 1) {
      succession.next(context.sparing()::isBehindOthers).ifPresent(this::appoint);
    }
  }

  /**
   * Lets go of whoever was called in for a custodian that has since shown that it is alive. A burst
   * of queries makes many seem silent for a moment, and each of their cells would be sent and
   * merged twice just when the pact can least afford it.
   */
  void releaseNeedlessStandIns() {
    for (int at = 1; at < custodians.size(); at++) {
      Custodian standIn = custodians.get(at);
      if (standIn.live && standIn.seal == null && custodians.get(at - 1).wasWronglyDoubted()) {
        standIn.release();
      }
    }
  }

  long liveCustodians() {
    return custodians.stream().filter(custodian -> custodian.live).count();
  }

  /** Whether a seal is still to come. */
  boolean isAwaited() {
    return isFilled() ? sealed().isEmpty() : isLookedAtAgain();
  }

  boolean isLookedAtAgain() {
    return !isFilled() && secondLooks > 0;
  }

  /** It grows when a custodian is lost, or only overdue. */
  int appointments() {
    return custodians.size();
  }

  boolean isFilled() {
    return custodians.stream().anyMatch(custodian -> custodian.live);
  }

  /** Whether a custodian has fallen silent, and not come back since on a direct link. */
  boolean hasMetSilence() {
    var liveness = context.overlay().liveness();
    List<Custodian> silenced = custodians.stream().filter(each -> each.wasSilent).toList();
    return !silenced.isEmpty()
        && silenced.stream().noneMatch(each -> liveness.isLinkedDirectly(each.site));
  }

  /** The widest seal of a live custodian. */
  Optional<Sealed> sealed() {
    return custodians.stream()
        .filter(custodian -> custodian.live)
        .flatMap(custodian -> custodian.sealed().stream())
        .max(Comparator.comparingInt(held -> held.seal().getCoveredCount()));
  }

  /** The first seal that a live custodian has promised, if it has not come. */
  Optional<Round.Source> promised() {
    return promises().findFirst();
  }

  void promise(String site, SealId seal) {
    for (Custodian custodian : custodians) {
      if (custodian.site.equals(site)) {
        custodian.promise = Round.Source.newBuilder().setCustodian(site).setSeal(seal).build();
      }
    }
  }

  /** Whether that promised seal is still the best hope for this cell. */
  boolean awaits(Round.Source promise) {
    return sealed().isEmpty() && promises().anyMatch(promise::equals);
  }

  /** That seal, for as long as it is its custodian's newest. */
  Optional<Sealed> find(Round.Source source) {
    return custodians.stream()
        .flatMap(custodian -> custodian.sealed().stream())
        .filter(held -> held.source().equals(source))
        .findFirst();
  }

  /** Whether the rows of that seal can still be had, as far as the root can tell. */
  boolean stillHolds(Sealed chosen) {
    long custody = chosen.seal().getId().getCustody();
    return custodians.stream()
        .anyMatch(
            custodian ->
                custodian.live
                    && custodian.seal != null
                    && custodian.seal.getId().getCustody() == custody);
  }

  /** Replaces a custodian that the root can reach, and the other custodians cannot. */
  void dismiss(String site) {
    for (Custodian custodian : List.copyOf(custodians)) {
      if (custodian.site.equals(site)) {
        custodian.dismissed = true;
        custodian.lose();
      }
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    custodians.forEach(custodian -> custodian.call.cancel());
  }

  private Stream<Round.Source> promises() {
    return custodians.stream()
        .filter(custodian -> custodian.live && custodian.seal == null)
        .flatMap(custodian -> Stream.ofNullable(custodian.promise));
  }

  private void secondLookEnded() {
    secondLooks--;
    if (!cancelled) {
      fill();
      listener.changed();
    }
  }

  private void appoint(String site) {
    if (!custodians.isEmpty()) {
      context.counters().add(Counter.CUSTODIAN_FAILOVERS, 1);
    }
    Custodian custodian = new Custodian(site);
    custodians.add(custodian);
    custodian.askForNextSeal();
  }

  private final class Custodian implements ReplyListener<CollectReply> {
    private final String site;
    private boolean live = true;
    private boolean dismissed;
    private boolean wasSilent;
    private long doubtedAt = Long.MIN_VALUE;
    private long resignedAt = Long.MAX_VALUE;
    private Round.@Nullable Source promise;
    private @Nullable Seal seal;
    private Cancellable call = Cancellable.NOTHING;

    Custodian(String site) {
      this.site = site;
    }

    @Override
    public void replied(CollectReply reply) {
      switch (reply.getKindCase()) {
        case SEAL -> {
          if (!context.attestations().isSealedBy(site, query, reply.getSeal())) {
            lose();
            return;
          }
          live = !dismissed;
          seal = reply.getSeal();
          askForNextSeal();
          listener.changed();
        }
        case FAILURE -> listener.failed(reply.getFailure());
        case RESIGNED, KIND_NOT_SET -> {
          resignedAt = context.loop().now();
          lose();
        }
      }
    }

    @Override
    public void silent() {
      wasSilent = true;
      doubtedAt = context.loop().now();
      lose();
    }

    /** A peer also resigns while it is starting, and a whole cell may start at once. */
    private boolean mayBeAskedAgain() {
      return seal == null
          && !dismissed
          && resignedAt <= context.loop().now() - ASK_AGAIN_MILLIS
          && !context.overlay().liveness().suspects(site);
    }

    private boolean wasWronglyDoubted() {
      return live
          && doubtedAt > context.loop().now() - BRIEF_DOUBT_MILLIS
          && context.overlay().liveness().hasHeardSince(site, doubtedAt);
    }

    /** It can be asked again, like one that resigned. */
    private void release() {
      call.cancel();
      live = false;
      promise = null;
      resignedAt = context.loop().now();
    }

    private void askAgain() {
      resignedAt = Long.MAX_VALUE;
      live = true;
      askForNextSeal();
    }

    private void lose() {
      live = false;
      fill();
      listener.changed();
    }

    /** A needless successor costs one cell's work; a late one costs the whole query its time. */
    @Override
    public void overdue() {
      if (live && listener.mayHedge()) {
        doubtedAt = context.loop().now();
        addUnderstudy();
        listener.changed();
      }
    }

    @Override
    public void back() {
      live = !dismissed;
      listener.changed();
    }

    private Optional<Sealed> sealed() {
      return Optional.ofNullable(seal).map(newest -> new Sealed(cell, site, newest));
    }

    private void askForNextSeal() {
      CollectRequest.Builder next = request.get();
      if (seal != null) {
        next.setKnown(seal.getId());
      }
      call =
          context.calls().call(site, Procedures.COLLECT, next.build(), Precedence.of(query), this);
    }
  }
}
