package org.muster.protocol.dataflow.root;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.muster.core.query.MissingSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.context.FailureReports;
import org.muster.protocol.dataflow.rules.Sealed;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.overlay.Succession;

/**
 * The root's hold on one cell: it keeps a live custodian there, and has that custodian's newest
 * seal.
 *
 * <p>A silent custodian is succeeded but not dismissed, since it may be back before its successor
 * is done.
 */
final class CellSeat implements Cancellable {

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
  private final Function<String, CollectRequest.Builder> request;
  private final FailureReports.Tally failures;
  private final Listener listener;
  private final Succession succession;
  private final List<Appointee> custodians = new ArrayList<>();
  private boolean lookedAgain;
  private int secondLooks;
  private boolean cancelled;

  CellSeat(
      Context context,
      Query query,
      int cell,
      Function<String, CollectRequest.Builder> request,
      FailureReports.Tally failures,
      Listener listener) {
    this.context = context;
    this.query = query;
    this.cell = cell;
    this.request = request;
    this.failures = failures;
    this.listener = listener;
    this.succession =
        new Succession(
            context.overlay(), query.getCellBits(), query.getKey(), cell, query.getAskingSite());
  }

  /** The root is its own cell's custodian. */
  void fillWithSelf() {
    appoint(succession.appoint(context.overlay().self()));
  }

  /** Appoints a custodian unless there is a live one, or nobody is left to try. */
  void fill() {
    if (!isFilled()) {
      appointNext();
    }
    if (!isFilled()) {
      custodians.stream().filter(Appointee::mayBeAskedAgain).findFirst().ifPresent(Appointee::ask);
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
      appointNext();
    }
  }

  /**
   * Lets go of whoever was called in for a custodian that has since shown that it is alive. A burst
   * of queries makes many seem silent for a moment, and each of their cells would be sent and
   * merged twice just when the pact can least afford it.
   */
  void releaseNeedlessStandIns() {
    for (int at = 1; at < custodians.size(); at++) {
      Appointee standIn = custodians.get(at);
      if (standIn.isCollecting() && custodians.get(at - 1).wasWronglyDoubted()) {
        standIn.release();
      }
    }
  }

  long liveCustodians() {
    return custodians.stream().filter(Appointee::isLive).count();
  }

  /** Whether a seal is still to come. */
  boolean isAwaited() {
    return isFilled() ? sealed().isEmpty() : isLookedAtAgain();
  }

  /**
   * Whether the seal calls a site unreachable that this peer has back. One that was really away
   * does not count, or churn would hold queries up.
   */
  boolean wasSealedInACut() {
    var liveness = context.overlay().liveness();
    return sealed().stream()
        .flatMap(held -> held.seal().getMissingList().stream())
        .filter(missing -> missing.getReason() == Reason.UNREACHABLE)
        .map(MissingSite::getSite)
        .anyMatch(
            site ->
                !liveness.suspects(site) && !liveness.hasJustArrived(site, Seats.WIDENING_MILLIS));
  }

  /** The asking site has reached the root, so a seal that calls it unreachable is out of date. */
  boolean missesAsker() {
    return sealed().stream()
        .flatMap(held -> held.seal().getMissingList().stream())
        .anyMatch(
            missing ->
                missing.getReason() == Reason.UNREACHABLE
                    && missing.getSite().equals(query.getAskingSite()));
  }

  boolean isLookedAtAgain() {
    return !isFilled() && secondLooks > 0;
  }

  /** It grows when a custodian is lost, or only overdue. */
  int appointments() {
    return custodians.size();
  }

  boolean isFilled() {
    return custodians.stream().anyMatch(Appointee::isLive);
  }

  /** Whether a custodian has fallen silent, and not come back since on a direct link. */
  boolean hasMetSilence() {
    var liveness = context.overlay().liveness();
    List<Appointee> silenced = custodians.stream().filter(Appointee::wasSilent).toList();
    return !silenced.isEmpty()
        && silenced.stream().noneMatch(each -> liveness.isLinkedDirectly(each.site()));
  }

  /** Why a member of this cell is missing, for as long as no seal says so. */
  Reason reasonFor(String site) {
    if (custodians.stream().anyMatch(each -> each.isOutdated() && each.site().equals(site))) {
      return Reason.OUTDATED;
    }
    return isFilled() && sealed().isEmpty() ? Reason.LATE : Reason.UNREACHABLE;
  }

  /** The widest seal of a live custodian. */
  Optional<Sealed> sealed() {
    return custodians.stream()
        .filter(Appointee::isLive)
        .flatMap(this::sealOf)
        .max(Comparator.comparingInt(held -> held.seal().getCoveredCount()));
  }

  /** The first seal that a live custodian has promised, if it has not come. */
  Optional<Round.Source> promised() {
    return promises().findFirst();
  }

  boolean awaitsManyRows() {
    return custodians.stream().anyMatch(Appointee::hasPromisedManyRows);
  }

  void promise(String site, Promise promise) {
    for (Appointee custodian : custodians) {
      if (custodian.site().equals(site)) {
        custodian.promise(promise);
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
        .flatMap(this::sealOf)
        .filter(held -> held.source().equals(source))
        .findFirst();
  }

  /** Whether the rows of that seal can still be had, as far as the root can tell. */
  boolean stillHolds(Sealed chosen) {
    long custody = chosen.seal().getId().getCustody();
    return custodians.stream()
        .filter(Appointee::isLive)
        .flatMap(custodian -> custodian.seal().stream())
        .anyMatch(seal -> seal.getId().getCustody() == custody);
  }

  /** Replaces a custodian that the root can reach, and the other custodians cannot. */
  void dismiss(String site) {
    for (Appointee custodian : List.copyOf(custodians)) {
      if (custodian.site().equals(site)) {
        custodian.dismiss();
      }
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    custodians.forEach(Appointee::cancel);
  }

  private Stream<Round.Source> promises() {
    return custodians.stream().flatMap(custodian -> custodian.promised().stream());
  }

  private Stream<Sealed> sealOf(Appointee custodian) {
    return custodian.seal().map(seal -> new Sealed(cell, custodian.site(), seal)).stream();
  }

  private void secondLookEnded() {
    secondLooks--;
    if (!cancelled) {
      fill();
      listener.changed();
    }
  }

  /** The asking site collects its own cell only if nobody else there can. */
  private void appointNext() {
    succession
        .next(context.sparing()::isBehindOthers)
        .or(succession::lastResort)
        .ifPresent(this::appoint);
  }

  private void appoint(String site) {
    if (!custodians.isEmpty()) {
      context.counters().add(Counter.CUSTODIAN_FAILOVERS, 1);
    }
    Appointee custodian =
        new Appointee(context, query, site, () -> request.apply(site), failures, new News());
    custodians.add(custodian);
    custodian.ask();
  }

  private final class News implements Appointee.Listener {
    @Override
    public void changed() {
      listener.changed();
    }

    @Override
    public void lost() {
      fill();
      listener.changed();
    }

    /** A needless successor costs one cell's work; a late one costs the whole query its time. */
    @Override
    public void overdue(Appointee custodian) {
      if (listener.mayHedge()) {
        custodian.doubt();
        addUnderstudy();
        listener.changed();
      }
    }

    @Override
    public void failed(String message) {
      listener.failed(message);
    }
  }
}
