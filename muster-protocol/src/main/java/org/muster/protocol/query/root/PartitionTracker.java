package org.muster.protocol.query.root;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Key;
import org.muster.protocol.dht.Put;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.ReduceReport;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.RoleKeys;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.Step;
import org.muster.protocol.query.wire.Topology;

/** The root's state for one partition. It keeps the reducer's role put at a live peer. */
final class PartitionTracker implements Role, Put.Listener<ReduceRequest, ReduceReport> {
  private final RootContext rootContext;
  private final Job job;
  private final Layout layout;
  private final int partition;
  private final int initialProgress;
  private final Key key;
  private final Put<ReduceRequest, ReduceReport> put;
  private final Map<Holder, CheckTracker> checks = new LinkedHashMap<>();
  private final Map<Holder, ReduceReport> reports = new HashMap<>();
  private final Map<Holder, Round> rounds = new HashMap<>();
  private @Nullable Holder chosen;
  private long roundBeganAt;
  private long reportedAt = Long.MAX_VALUE;

  /**
   * @param isReducer whether a site is the reducer of any of the layout's partitions
   */
  PartitionTracker(
      RootContext rootContext, Layout layout, int partition, Predicate<String> isReducer) {
    this.rootContext = rootContext;
    this.job = rootContext.job();
    this.roundBeganAt = job.now();
    this.layout = layout;
    this.partition = partition;
    Query query = job.query();
    Topology topology = new Topology(query.getPlan(), layout.getPartitions());
    this.initialProgress = Topology.progress(topology.stageAfter(0, partition), false);
    int home = Cells.prefixOf(Member.idOf(job.context().self()), query.getCellBits());
    this.key = RoleKeys.reducer(query.getKey(), query.getCellBits(), home, partition);
    this.put = rootContext.put(key, Procedures.REDUCE, this);
    // The first partition runs the last stage, whose rows are needed here.
    put.avoid(
        partition == 0
            ? site -> !site.equals(job.context().self())
            : isReducer.or(rootContext::isOutdated));
    // This peer can always be the reducer, so the asker never has to see other sites' rows.
    if (!query.getAskingSite().equals(job.context().self())) {
      put.exclude(query.getAskingSite());
    }
  }

  /** The reducer for the next round. It changes only when that one is lost or gets a backup. */
  Optional<Holder> reducer() {
    put.review();
    if (chosen == null || !chosen.isLive()) {
      chooseNewest();
    }
    return Optional.ofNullable(chosen);
  }

  /** Has the present reducer run this round. Earlier ones go on with the rounds that they have. */
  void run(Round round) {
    rounds.put(requireNonNull(chosen), round);
    roundBeganAt = job.now();
    put.update();
  }

  boolean isAt(String site) {
    return chosen != null && chosen.site().equals(site);
  }

  /** The greatest long if no reducer has reported yet. */
  long reportedAt() {
    return reportedAt;
  }

  ReduceReport reportOf(Holder holder) {
    return reports.getOrDefault(holder, ReduceReport.getDefaultInstance());
  }

  CheckTracker checksOf(Holder holder) {
    return requireNonNull(checks.get(holder));
  }

  void reviewChecks() {
    List.copyOf(checks.values()).forEach(CheckTracker::review);
  }

  void dismiss(Holder holder, String reason) {
    reports.remove(holder);
    checksOf(holder).cancel();
    rootContext.dismissLiar(put, holder, reason);
  }

  void close() {
    put.cancel();
    checks.values().forEach(CheckTracker::cancel);
    // The root lives on until its answer has been fetched, and must not keep the rows as well.
    reports.clear();
  }

  @Override
  public boolean isHeld() {
    return chosen != null && chosen.isLive();
  }

  @Override
  public int progress() {
    ReduceReport report = reportOf(requireNonNull(chosen));
    Round round = rounds.get(chosen);
    return round != null && round.getNumber() == report.getRound()
        ? Math.max(initialProgress, report.getProgress())
        : initialProgress;
  }

  @Override
  public boolean isDone() {
    return progress() >= Topology.progress(job.query().getPlan().getStagesCount(), false);
  }

  @Override
  public long appointedAt() {
    return Math.max(requireNonNull(chosen).since(), roundBeganAt);
  }

  @Override
  public List<String> workers() {
    return List.of(requireNonNull(chosen).site());
  }

  @Override
  public boolean hasBackup() {
    return put.hasBackup();
  }

  @Override
  public boolean backUp() {
    boolean found = put.backUp();
    if (found) {
      rootContext.noteStuck(workers());
      chooseNewest();
      job.reviewSoon();
    }
    return found;
  }

  @Override
  public ReduceRequest itemFor(Holder holder) {
    if (reports.putIfAbsent(holder, ReduceReport.getDefaultInstance()) == null) {
      job.context().counters().add(Counter.REDUCER_FAILOVERS, put.appointed() > 1 ? 1 : 0);
      checks.put(holder, new CheckTracker(rootContext, holder, key.slot(), new Checked(holder)));
    }
    return rootContext
        .forReducer(holder)
        .addAllCheckers(checksOf(holder).checkers())
        .setLayout(layout)
        .setPartition(partition)
        .setRound(rounds.getOrDefault(holder, Round.getDefaultInstance()))
        .build();
  }

  @Override
  public void reported(Holder holder, ReduceReport report) {
    List<Step> checked = reportOf(holder).getStepsList();
    Attestations attestations = job.context().attestations();
    if (report.getStepsList().stream()
        .allMatch(
            step ->
                checked.contains(step)
                    || (step.getAttestation().getPartition() == partition
                        && attestations.isSignedBy(holder.site(), job.query(), step)))) {
      reports.put(holder, report);
      report.getStepsList().forEach(step -> checksOf(holder).expect(step, List.of()));
      reportedAt = job.now();
      job.reviewSoon();
    } else {
      dismiss(holder, "it reported a step that it has not signed");
    }
  }

  @Override
  public void replied(Holder holder, ReduceReport reply) {
    rootContext.ended(put, holder, reply.getEnding());
    if (reply.getEnding().getLacksMemory() && put.holders().isEmpty()) {
      rootContext.failForLackOfMemory();
    }
  }

  @Override
  public long patienceWith(Holder holder) {
    return rootContext.patienceWithAStallOf(holder);
  }

  @Override
  public void changed() {
    job.reviewSoon();
  }

  private void chooseNewest() {
    put.holders().stream().filter(Holder::isLive).forEach(holder -> chosen = holder);
  }

  /** Does what the checks of one reducer demand. */
  private final class Checked implements CheckTracker.Listener {
    private final Holder holder;

    Checked(Holder holder) {
      this.holder = holder;
    }

    @Override
    public void checkersChanged() {
      put.update();
    }

    @Override
    public boolean backUp() {
      return holder.equals(chosen) && PartitionTracker.this.backUp();
    }

    @Override
    public boolean hasBackup() {
      return put.hasBackup();
    }

    @Override
    public void overruled(boolean isProvedWrong) {
      reports.remove(holder);
      rootContext.overrule(put, holder, isProvedWrong);
    }
  }
}
