package org.muster.protocol.dataflow.aggregator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Receipt;
import org.muster.core.roster.Member;
import org.muster.protocol.dataflow.engine.Merged;
import org.muster.protocol.dataflow.engine.Submission;
import org.muster.protocol.dataflow.manifest.Analysis;
import org.muster.protocol.dataflow.role.Stragglers;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Effort;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.dataflow.wire.Timetable;
import org.slf4j.LoggerFactory;

/**
 * Merges the contributions of the aggregator's cell, and seals them.
 *
 * <p>It seals when nobody is awaited, or soon after only {@link Stragglers} are, or when time is
 * up. The calls stay open after that, and what comes late goes into a wider seal that replaces the
 * last.
 */
final class CellCollection implements ContributionTracker.Listener {
  /** Once time is up, latecomers are gathered for this long rather than sealed one by one. */
  private static final long RESEAL_GAP_MILLIS = 500;

  /** An aggregator appointed after the ceiling still has to give its sites a moment. */
  private static final long SHORTEST_COLLECTION_MILLIS = 600;

  /** How much longer than its cell-mates a straggler may take; or half as long again, if more. */
  private static final long GRACE_MILLIS = 600;

  /** From this many rows on, the aggregator has real work, and every cell will have a reducer. */
  private static final long HEAVY_ROWS = 64_000;

  private final Job job;
  private final Runnable onHeavy;
  private final BiConsumer<Seal.Builder, Bundle> onSeal;
  private final ContributeRequest request;
  private final long startedAt;
  private final long allowedMillis;
  private final ContributionTracker tracker;
  private final List<Receipt> covered = new ArrayList<>();
  private final SortedSet<String> otherMembers = new TreeSet<>();
  private final List<Effort> efforts = new ArrayList<>();

  /** The rows of those in {@link #covered} that no merge has been given yet. */
  private final List<Submission> submissions = new ArrayList<>();

  /** The result of the last merge, once there has been one. */
  private List<Bundle> merges = List.of();

  private long lastRowsAfterMillis;
  private long rowsIn;
  private boolean graceBegun;
  private boolean news = true;
  private boolean merging;

  CellCollection(
      Job job, CollectRequest order, Runnable onHeavy, BiConsumer<Seal.Builder, Bundle> onSeal) {
    this.job = job;
    this.onHeavy = onHeavy;
    this.onSeal = onSeal;
    this.request =
        ContributeRequest.newBuilder()
            .setQuery(order.getQuery())
            .addAllRosterSummary(order.getRosterSummaryList())
            .setAppointment(order.getAppointment())
            .setPrecedence(order.getPrecedence())
            .build();
    this.startedAt = job.context().loop().now();
    this.allowedMillis =
        Math.clamp(
            order.getSealWithinMillis(), SHORTEST_COLLECTION_MILLIS, Timetable.LONGEST_MILLIS);
    this.tracker = new ContributionTracker(job, request, startedAt + allowedMillis, this);
  }

  void start() {
    tracker.start();
    job.schedule(allowedMillis, this::runOutOfTime);
  }

  /**
   * Past the ceiling there is no time for a wider manifest. Waiting on would only have a site that
   * is behind spend its link on this query rather than the next, and this peer merge it all again.
   */
  void roundHasBegun() {
    // Or a site that gets ready in a surge would start with every open query, and stay behind.
    tracker.stopAskingAgain();
    if (takenMillis() >= allowedMillis) {
      tracker.cancel();
    }
  }

  @Override
  public boolean contributed(String site, ContributeReply reply) {
    Contribution.Rows rows = reply.getContribution().getRows();
    Optional<Receipt> receipt = job.context().attestations().receiptFor(job.query(), site, rows);
    Optional<Member> member = job.context().overlay().roster().find(site);
    if (receipt.isEmpty() || member.isEmpty()) {
      return false;
    }
    lastRowsAfterMillis = takenMillis();
    covered.add(receipt.get());
    submissions.add(
        new Submission(site, member.get().kind(), member.get().region(), rows.getBundle()));
    long before = rowsIn;
    rows.getBundle().getBatchesList().forEach(batch -> rowsIn += batch.getRows());
    if (before < HEAVY_ROWS && rowsIn >= HEAVY_ROWS) {
      onHeavy.run();
    }
    reply.getOtherMembersList().stream()
        .filter(job.context().overlay().roster()::knows)
        .forEach(otherMembers::add);
    if (Analysis.isWanted(job.query().getPlan())) {
      efforts.add(Analysis.effort(0, site, takenMillis(), List.of(), List.of(rows.getBundle())));
    }
    job.rowsCameFrom(site);
    return true;
  }

  @Override
  public void changed(boolean worthSealing) {
    news |= worthSealing;
    if (tracker.awaited().isEmpty()) {
      seal();
    } else if (!graceBegun && awaitsOnlyStragglers()) {
      graceBegun = true;
      job.schedule(Math.max(GRACE_MILLIS, takenMillis() / 2), this::endGrace);
    }
  }

  private void endGrace() {
    graceBegun = false;
    if (awaitsOnlyStragglers()) {
      tracker
          .awaited()
          .forEach(site -> job.context().stragglers().keepOnTrial(site, request, allowedMillis));
      seal();
    }
  }

  private boolean awaitsOnlyStragglers() {
    return job.context().stragglers().areAll(tracker.awaited(), tracker::members, allowedMillis);
  }

  /** When the others were slow too, or many are late, it is the pact or this peer that is busy. */
  private void runOutOfTime() {
    List<String> late = tracker.awaited();
    if (3 * lastRowsAfterMillis < allowedMillis && late.size() <= Math.ceilDiv(covered.size(), 8)) {
      late.forEach(site -> job.context().stragglers().missed(site, allowedMillis));
    }
    sealFromNowOn();
  }

  private void sealFromNowOn() {
    seal();
    job.schedule(RESEAL_GAP_MILLIS, this::sealFromNowOn);
  }

  private void seal() {
    if (merging || !news || tracker.isCancelled()) {
      return;
    }
    news = false;

    Seal.Builder seal =
        job.context().attestations().seal(job.query(), covered).addAllOtherMembers(otherMembers);
    seal.addAllMissing(tracker.missing());
    seal.addAllEfforts(efforts).addAllFailures(tracker.failures());
    if (submissions.isEmpty() && !merges.isEmpty()) {
      // Only a reason for being missing has changed.
      onSeal.accept(seal, merges.getFirst());
      return;
    }
    merging = true;
    List<Submission> inputs = List.copyOf(submissions);
    submissions.clear();
    job.<Merged>compute(
        done -> job.context().engine().merge(job.query(), merges, inputs, done),
        merged -> {
          merging = false;
          merges = List.of(merged.rows());
          if (merged.rejected().isEmpty()) {
            onSeal.accept(seal, merged.rows());
            changed(false);
          } else {
            // That seal names sites whose rows are not in the merge, so another takes its place.
            merged.rejected().forEach(this::reject);
            news = true;
            seal();
          }
        });
  }

  private void reject(String site, String reason) {
    LoggerFactory.getLogger(CellCollection.class)
        .warn("{} rejected the rows of {}: {}", job.context().overlay().self(), site, reason);
    covered.removeIf(receipt -> receipt.getSnapshot().getSite().equals(site));
    efforts.removeIf(effort -> effort.getSite().equals(site));
    tracker.reject(site);
  }

  private long takenMillis() {
    return job.context().loop().now() - startedAt;
  }
}
