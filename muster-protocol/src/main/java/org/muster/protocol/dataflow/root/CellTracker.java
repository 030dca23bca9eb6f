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
import org.muster.protocol.dataflow.manifest.Sealed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.Round;
import org.muster.protocol.overlay.Succession;

/**
 * The root's hold on one cell: it keeps a live aggregator there, and has that aggregator's newest
 * seal.
 *
 * <p>A silent aggregator is succeeded but not dismissed, since it may be back before its successor
 * is done.
 */
final class CellTracker implements Cancellable {

  /** The root. */
  interface Listener {
    void changed();

    void failed(String message);

    /** Whether one more aggregator that is merely overdue may be given a backup. */
    boolean mayHedge();
  }

  private final Context context;
  private final Query query;
  private final int cell;
  private final Function<String, CollectRequest.Builder> request;
  private final FailureReports.Tally failures;
  private final Listener listener;
  private final Succession succession;
  private final List<AggregatorAttempt> aggregators = new ArrayList<>();
  private boolean lookedAgain;
  private int secondLooks;
  private boolean cancelled;

  CellTracker(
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

  /** The root is its own cell's aggregator. */
  void fillWithSelf() {
    appoint(succession.appoint(context.overlay().self()));
  }

  /** Appoints an aggregator unless there is a live one, or nobody is left to try. */
  void fill() {
    if (!isFilled()) {
      appointNext();
    }
    if (!isFilled()) {
      aggregators.stream()
          .filter(AggregatorAttempt::mayBeAskedAgain)
          .findFirst()
          .ifPresent(AggregatorAttempt::ask);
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
   * Has a second aggregator collect the cell, if there is just one. In a busy pact the first is
   * most likely only slow, and a second would make it slower.
   */
  void addBackup() {
    if (!context.backlogs().areManyBehind() && liveAggregators() == 1) {
      appointNext();
    }
  }

  /**
   * Lets go of whoever was called in for an aggregator that has since shown that it is alive. A
   * burst of queries makes many seem silent for a moment, and each of their cells would be sent and
   * merged twice just when the pact can least afford it.
   */
  void releaseNeedlessStandIns() {
    for (int at = 1; at < aggregators.size(); at++) {
      AggregatorAttempt standIn = aggregators.get(at);
      if (standIn.isCollecting() && aggregators.get(at - 1).wasWronglyDoubted()) {
        standIn.release();
      }
    }
  }

  long liveAggregators() {
    return aggregators.stream().filter(AggregatorAttempt::isLive).count();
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
    var detector = context.overlay().detector();
    return sealed().stream()
        .flatMap(held -> held.seal().getMissingList().stream())
        .filter(missing -> missing.getReason() == Reason.UNREACHABLE)
        .map(MissingSite::getSite)
        .anyMatch(
            site ->
                !detector.suspects(site)
                    && !detector.hasJustArrived(site, CellTrackers.WIDENING_MILLIS));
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

  /** It grows when an aggregator is lost, or only overdue. */
  int appointments() {
    return aggregators.size();
  }

  boolean isFilled() {
    return aggregators.stream().anyMatch(AggregatorAttempt::isLive);
  }

  /** Whether an aggregator has fallen silent, and not come back since on a direct link. */
  boolean hasMetSilence() {
    var detector = context.overlay().detector();
    List<AggregatorAttempt> silenced =
        aggregators.stream().filter(AggregatorAttempt::wasSilent).toList();
    return !silenced.isEmpty()
        && silenced.stream().noneMatch(each -> detector.isLinkedDirectly(each.site()));
  }

  /** Why a member of this cell is missing, for as long as no seal says so. */
  Reason reasonFor(String site) {
    if (aggregators.stream().anyMatch(each -> each.isOutdated() && each.site().equals(site))) {
      return Reason.OUTDATED;
    }
    return isFilled() && sealed().isEmpty() ? Reason.LATE : Reason.UNREACHABLE;
  }

  /** The widest seal of a live aggregator. */
  Optional<Sealed> sealed() {
    return aggregators.stream()
        .filter(AggregatorAttempt::isLive)
        .flatMap(this::sealOf)
        .max(Comparator.comparingInt(held -> held.seal().getCoveredCount()));
  }

  /** The first seal that a live aggregator has promised, if it has not come. */
  Optional<Round.Source> promised() {
    return promises().findFirst();
  }

  boolean awaitsManyRows() {
    return aggregators.stream().anyMatch(AggregatorAttempt::hasPromisedManyRows);
  }

  void promise(String site, Promise promise) {
    for (AggregatorAttempt aggregator : aggregators) {
      if (aggregator.site().equals(site)) {
        aggregator.promise(promise);
      }
    }
  }

  /** Whether that promised seal is still the best hope for this cell. */
  boolean awaits(Round.Source promise) {
    return sealed().isEmpty() && promises().anyMatch(promise::equals);
  }

  /** That seal, for as long as it is its aggregator's newest. */
  Optional<Sealed> find(Round.Source source) {
    return aggregators.stream()
        .flatMap(this::sealOf)
        .filter(held -> held.source().equals(source))
        .findFirst();
  }

  /** Whether the rows of that seal can still be had, as far as the root can tell. */
  boolean stillHolds(Sealed chosen) {
    long aggregation = chosen.seal().getId().getAggregation();
    return aggregators.stream()
        .filter(AggregatorAttempt::isLive)
        .flatMap(aggregator -> aggregator.seal().stream())
        .anyMatch(seal -> seal.getId().getAggregation() == aggregation);
  }

  /** Replaces an aggregator that the root can reach, and the other aggregators cannot. */
  void dismiss(String site) {
    for (AggregatorAttempt aggregator : List.copyOf(aggregators)) {
      if (aggregator.site().equals(site)) {
        aggregator.dismiss();
      }
    }
  }

  @Override
  public void cancel() {
    cancelled = true;
    aggregators.forEach(AggregatorAttempt::cancel);
  }

  private Stream<Round.Source> promises() {
    return aggregators.stream().flatMap(aggregator -> aggregator.promised().stream());
  }

  private Stream<Sealed> sealOf(AggregatorAttempt aggregator) {
    return aggregator.seal().map(seal -> new Sealed(cell, aggregator.site(), seal)).stream();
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
    if (!aggregators.isEmpty()) {
      context.counters().add(Counter.AGGREGATOR_FAILOVERS, 1);
    }
    AggregatorAttempt aggregator =
        new AggregatorAttempt(
            context, query, site, () -> request.apply(site), failures, new News());
    aggregators.add(aggregator);
    aggregator.ask();
  }

  private final class News implements AggregatorAttempt.Listener {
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
    public void overdue(AggregatorAttempt aggregator) {
      if (listener.mayHedge()) {
        aggregator.doubt();
        addBackup();
        listener.changed();
      }
    }

    @Override
    public void failed(String message) {
      listener.failed(message);
    }
  }
}
