package org.muster.protocol.dataflow;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Receipt;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Effort;
import org.muster.protocol.dataflow.wire.Seal;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.ReplyListener;

/**
 * Asks every roster member of the custodian's cell for its contribution, merges them, and seals.
 *
 * <p>It seals when each site has replied or fallen silent, or time is up. The calls stay open after
 * that, and what comes late goes into a wider seal that replaces the last.
 */
final class CellCollection {
  /** Once time is up, stragglers are gathered for this long rather than sealed one by one. */
  private static final long RESEAL_GAP_MILLIS = 500;

  /** A custodian appointed after the ceiling still has to give its sites a moment. */
  private static final long SHORTEST_COLLECTION_MILLIS = 600;

  /**
   * A site that has just started runs cold code on a cold cache. With churn there is always one
   * somewhere, so if they were waited for like the others, they would set the pace of every query.
   */
  private static final long WARMING_UP_MILLIS = 20_000;

  /** How much longer than its cell-mates such a site may take; or half as long again, if more. */
  private static final long WARMING_UP_GRACE_MILLIS = 600;

  private static final long SECOND_CHANCE_MILLIS = 1_000;

  /** From this many rows on, the custodian has real work, and every cell will have a reducer. */
  private static final long HEAVY_ROWS = 64_000;

  private final Job job;
  private final Runnable onHeavy;
  private final BiConsumer<Seal.Builder, Bundle> onSeal;
  private final Map<String, Reason> missing = new LinkedHashMap<>();
  private final List<Receipt> covered = new ArrayList<>();
  private final SortedSet<String> otherMembers = new TreeSet<>();
  private final List<Effort> efforts = new ArrayList<>();

  /** The rows of all in {@link #covered}, but for those that are being merged just now. */
  private final List<Bundle> bundles = new ArrayList<>();

  private final Set<String> asked = new HashSet<>();
  private final Set<String> warmingUp = new HashSet<>();
  private final Scope calls = new Scope();
  private final Scope secondChances = new Scope();
  private final long startedAt;
  private long rowsIn;
  private boolean timeIsUp;
  private boolean graceBegun;
  private boolean news = true;
  private boolean merging;

  CellCollection(Job job, Runnable onHeavy, BiConsumer<Seal.Builder, Bundle> onSeal) {
    this.job = job;
    this.startedAt = job.context().loop().now();
    this.onHeavy = onHeavy;
    this.onSeal = onSeal;
  }

  void start(CollectRequest request) {
    var overlay = job.context().overlay();
    Cells cells = new Cells(overlay.roster(), job.query().getCellBits());
    int cell = cells.cellOf(overlay.self());
    var contribute =
        ContributeRequest.newBuilder()
            .setQuery(request.getQuery())
            .addAllRosterSummary(request.getRosterSummaryList())
            .build();
    for (Member member : cells.members(cell)) {
      asked.add(member.site());
      missing.put(member.site(), Reason.LATE);
      calls.add(new Site(member.site(), contribute, true).ask());
    }
    job.schedule(SECOND_CHANCE_MILLIS, () -> askNewcomers(cell, contribute));
    // If many are new, it is this peer that has arrived, or the whole pact. Looking twice as far
    // back keeps the last of them from standing out.
    long arrivals =
        missing.keySet().stream()
            .filter(site -> overlay.links().hasJustArrived(site, 2 * WARMING_UP_MILLIS))
            .count();
    if (3 * arrivals <= missing.size()) {
      missing.keySet().stream().filter(this::isWarmingUp).forEach(warmingUp::add);
    }
    job.schedule(
        Math.clamp(
            request.getSealWithinMillis(), SHORTEST_COLLECTION_MILLIS, Timetable.LONGEST_MILLIS),
        this::sealWithoutStragglers);
  }

  /**
   * Past the ceiling there is no time for a wider manifest. Waiting on would only have a site that
   * is behind spend its link on this query rather than the next, and this peer merge it all again.
   */
  void roundHasBegun() {
    secondChances.cancel();
    if (timeIsUp) {
      calls.cancel();
    }
  }

  /** The root may know of a member that this peer had not heard of, and be waiting for it. */
  private void askNewcomers(int cell, ContributeRequest request) {
    if (secondChances.isCancelled()) {
      return;
    }
    Cells cells = new Cells(job.context().overlay().roster(), job.query().getCellBits());
    for (Member member : cells.members(cell)) {
      if (asked.add(member.site())) {
        secondChances.add(new Site(member.site(), request, false).ask());
      }
    }
    job.schedule(SECOND_CHANCE_MILLIS, () -> askNewcomers(cell, request));
  }

  private void sealWithoutStragglers() {
    timeIsUp = true;
    seal();
    job.schedule(RESEAL_GAP_MILLIS, this::sealWithoutStragglers);
  }

  private void sealIfComplete() {
    if (!missing.containsValue(Reason.LATE)) {
      seal();
    } else if (!graceBegun && awaitsOnlySitesWarmingUp()) {
      graceBegun = true;
      long taken = job.context().loop().now() - startedAt;
      job.schedule(Math.max(WARMING_UP_GRACE_MILLIS, taken / 2), this::endGrace);
    }
  }

  private void endGrace() {
    graceBegun = false;
    if (awaitsOnlySitesWarmingUp()) {
      seal();
    }
  }

  private boolean awaitsOnlySitesWarmingUp() {
    return missing.entrySet().stream()
        .allMatch(site -> site.getValue() != Reason.LATE || warmingUp.contains(site.getKey()));
  }

  private boolean isWarmingUp(String site) {
    return job.context().overlay().links().hasJustArrived(site, WARMING_UP_MILLIS);
  }

  private void seal() {
    if (merging || !news || calls.isCancelled()) {
      return;
    }
    merging = true;
    news = false;

    Seal.Builder seal =
        job.context().attestations().seal(job.query(), covered).addAllOtherMembers(otherMembers);
    missing.forEach((site, reason) -> seal.addMissingBuilder().setSite(site).setReason(reason));
    seal.addAllEfforts(efforts);
    List<Bundle> inputs = List.copyOf(bundles);
    bundles.clear();
    job.<Bundle>compute(
        done -> job.context().engine().merge(job.query(), inputs, done),
        merged -> {
          merging = false;
          bundles.add(merged);
          onSeal.accept(seal, merged);
          sealIfComplete();
        });
  }

  private final class Site implements ReplyListener<ContributeReply> {
    private final String name;
    private final ContributeRequest request;

    /** Whether the seal waits for this site while it is alive. */
    private final boolean awaited;

    private final long askedAt = job.context().loop().now();

    Site(String name, ContributeRequest request, boolean awaited) {
      this.name = name;
      this.request = request;
      this.awaited = awaited;
    }

    Cancellable ask() {
      return job.call(name, Procedures.CONTRIBUTE, request, this);
    }

    @Override
    public void replied(ContributeReply reply) {
      Contribution contribution = reply.getContribution();
      news |= contribution.hasRows() || contribution.getAbsent() != missing.get(name);
      switch (contribution.getKindCase()) {
        case ROWS -> accept(reply);
        case ABSENT -> {
          missing.put(name, finalReason(contribution.getAbsent()));
          if (contribution.getAbsent() == Reason.RECOVERING) {
            job.schedule(SECOND_CHANCE_MILLIS, this::askAgain);
          }
        }
        case FAILURE -> {
          job.failQuery(contribution.getFailure());
          return;
        }
        case KIND_NOT_SET -> missing.put(name, Reason.FAILED);
      }
      sealIfComplete();
    }

    @Override
    public void silent() {
      missing.put(name, Reason.UNREACHABLE);
      sealIfComplete();
    }

    @Override
    public void back() {
      if (!awaited) {
        return;
      }
      missing.put(name, Reason.LATE);
      if (isWarmingUp(name)) {
        warmingUp.add(name);
      }
      sealIfComplete();
    }

    /**
     * A site that was still starting may be ready before its cell-mates, or before the deadline.
     */
    private void askAgain() {
      if (!secondChances.isCancelled()) {
        secondChances.add(new Site(name, request, false).ask());
      }
    }

    private void accept(ContributeReply reply) {
      Contribution.Rows rows = reply.getContribution().getRows();
      Optional<Receipt> receipt = job.context().attestations().receiptFor(job.query(), name, rows);
      if (receipt.isEmpty()) {
        missing.put(name, Reason.FAILED);
        return;
      }
      missing.remove(name);
      covered.add(receipt.get());
      bundles.add(rows.getBundle());
      long before = rowsIn;
      rows.getBundle().getBatchesList().forEach(batch -> rowsIn += batch.getRows());
      if (before < HEAVY_ROWS && rowsIn >= HEAVY_ROWS) {
        onHeavy.run();
      }
      otherMembers.addAll(reply.getOtherMembersList());

      if (Analysis.isWanted(job.query().getPlan())) {
        long millis = job.context().loop().now() - askedAt;
        efforts.add(Analysis.effort(0, name, millis, List.of(), List.of(rows.getBundle())));
      }
      job.rowsCameFrom(name);
    }

    /** Late means awaited here, and a site that has replied is not. */
    private static Reason finalReason(Reason given) {
      return given == Reason.LATE || given == Reason.UNRECOGNIZED ? Reason.FAILED : given;
    }
  }
}
