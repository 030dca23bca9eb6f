package org.muster.protocol.query.asking;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Charge;
import org.muster.core.query.Outcome;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Standing;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.dht.Put;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.role.CheckerPool;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Confirmations;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.ProgressRequest;
import org.muster.protocol.query.wire.RoleKeys;
import org.muster.protocol.query.wire.RootReport;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.protocol.scheduling.AskerTimetable;
import org.muster.protocol.scheduling.Patience;

/** Keeps a query put at a working root: an owner of its key, in the asking peer's own cell. */
final class RootSearch {

  private final Job job;
  private final Context context;
  private final Query query;
  private final SignedQuery signed;
  private final AskerTimetable timetable;
  private final BiConsumer<Holder, RootReport> reported;
  private final BiConsumer<Holder, RootReport> replied;
  private final Set<Holder> takenOn = new HashSet<>();
  private final Set<Holder> backedUp = new HashSet<>();
  private final Map<Holder, Long> quietSince = new HashMap<>();
  private final Map<Holder, String> firstCheckers = new HashMap<>();

  /**
   * This peer, in a pact that is large enough for the others to refuse to follow it. It leads its
   * own query only when it can reach nobody else, so that its refusal can say who is missing.
   */
  private @Nullable String lastResort;

  private Roster roster;
  private Put<RunRequest, Outcome> put;
  private boolean oneHasResigned;
  private Consumer<Charge> onCharge = _ -> {};
  private Cancellable progressCall = Cancellable.NOTHING;

  RootSearch(
      Job job,
      AskerTimetable timetable,
      BiConsumer<Holder, RootReport> reported,
      BiConsumer<Holder, RootReport> replied) {
    this.job = job;
    this.context = job.context();
    this.query = job.query();
    this.signed = context.signatures().sign(query);
    this.timetable = timetable;
    this.reported = reported;
    this.replied = replied;
    adoptRoster();
    job.own(() -> progressCall.cancel());
  }

  /** Goes by the peer's present roster from now on. Call it only before the first review. */
  void adoptRoster() {
    roster = context.overlay().roster();
    lastResort = context.appointments().mayLeadOwn(query.getTerms()) ? null : context.self();
    Cells cells = new Cells(roster, query.getCellBits());
    put =
        job.own(
            job.dht()
                .put(
                    RoleKeys.root(query.getKey(), cells.bits(), cells.cellOf(context.self())),
                    Procedures.RUN,
                    Precedence.of(query),
                    lastResort,
                    new Listener()));
  }

  void onCharge(Consumer<Charge> listener) {
    onCharge = listener;
  }

  /** The answer must name all of these members that are addressed. */
  Roster roster() {
    return roster;
  }

  /** Whose confirmations that root's answer needs. */
  Confirmations confirmationsOf(Holder root) {
    return new Confirmations(query, root.site(), firstCheckerOf(root));
  }

  /** It is fixed when the root is appointed. */
  private String firstCheckerOf(Holder root) {
    return firstCheckers.computeIfAbsent(
        root,
        _ ->
            new CheckerPool(context, query, root.site())
                .next(query.getKey(), root.site(), _ -> true)
                .orElse(""));
  }

  void review() {
    put.review();
    others().filter(Holder::isLive).filter(this::hasStalled).toList().forEach(this::backUp);
  }

  /**
   * Whether a root has taken the query on, and has had no news for too long. In a crowded pact a
   * second root would only take another question's place.
   */
  private boolean hasStalled(Holder root) {
    Long since = quietSince.get(root);
    return since != null
        && job.hasReached(since + timetable.quietRootMillis())
        && !context.isCrowded(query, root.since(), since);
  }

  /** A root that says what it awaits is believed, since a second would take as long. */
  private void noteNews(Holder root, RootReport report) {
    if (report instanceof RootReport.Running running
        && running.standing().equals(Standing.getDefaultInstance())) {
      quietSince.putIfAbsent(root, job.now());
      job.reviewSoon();
    } else {
      quietSince.remove(root);
    }
  }

  /** Adds a root unless one is working, and returns whether one is. */
  boolean keepOneWorking() {
    return hasWorkingRoot() || (put.backUp() && hasWorkingRoot());
  }

  /**
   * Whether a live root has accepted the query, or still has time to. Being live is not enough,
   * since a root that only answers probes would never be suspected.
   */
  boolean hasWorkingRoot() {
    return others()
        .filter(Holder::isLive)
        .anyMatch(
            root ->
                takenOn.contains(root) || !job.hasReached(timetable.backUpRootAt(root.since())));
  }

  /** A root that has just fallen silent may only have lost its direct link. */
  boolean mayAnotherAnswer() {
    return !job.hasReached(timetable.ownAnswerAt())
        && others()
            .anyMatch(
                root ->
                    root.isLive()
                        || (root.state() == Holder.State.SILENT
                            && job.mayBeBusy(
                                root.site(), timetable.startedAt(), timetable.rootsReplyBy())));
  }

  boolean isLastResort(Holder root) {
    return root.site().equals(lastResort);
  }

  /** Starts a second root beside this one. Each root may ask for that once. */
  void backUp(Holder root) {
    if (backedUp.add(root)) {
      var _ = put.backUp();
    }
  }

  /** If the next root is cut off too then so is this peer, and that root's refusal will say so. */
  void noteResignation() {
    oneHasResigned = true;
  }

  /** See {@link Put#release}. */
  void release(Holder root) {
    put.release(root);
  }

  /** See {@link Put#dismiss}. */
  void dismiss(Holder root) {
    put.dismiss(root);
  }

  void progress(Consumer<Progress> reply) {
    progressCall.cancel();
    var request = ProgressRequest.newBuilder().setKey(query.getKey()).build();
    progressCall =
        put.holders().stream()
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

  private Stream<Holder> others() {
    return put.holders().stream().filter(root -> !isLastResort(root));
  }

  private final class Listener implements Put.Listener<RunRequest, Outcome> {
    @Override
    public RunRequest itemFor(Holder root) {
      context.counters().add(Counter.ROOT_FAILOVERS, put.appointed() > 1 ? 1 : 0);
      oneHasResigned |= isLastResort(root);
      long remainingMillis = Math.max(0, timetable.rootsReplyBy() - job.now());
      return RunRequest.newBuilder()
          .setQuery(signed)
          .setChecker(firstCheckerOf(root))
          .setRemainingMillis(remainingMillis)
          .addAllRosterSummary(roster.summary())
          .setMayResign(!oneHasResigned)
          .setAppointment(context.appointments().ofRoot(signed, root.site()))
          .build();
    }

    @Override
    public void reported(Holder root, Outcome outcome) {
      takenOn.add(root);
      onCharge.accept(outcome.getCharge());
      RootReport report = RootReport.decode(outcome);
      noteNews(root, report);
      reported.accept(root, report);
    }

    @Override
    public void replied(Holder root, Outcome outcome) {
      onCharge.accept(outcome.getCharge());
      replied.accept(root, RootReport.decode(outcome));
    }

    @Override
    public long patienceWith(Holder root) {
      return Patience.forStallMillis(
          job.now() - root.since(), timetable.rootsReplyBy() - job.now());
    }

    @Override
    public void changed() {
      job.reviewSoon();
    }
  }
}
