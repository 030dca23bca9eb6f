package org.muster.protocol.query.root;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.muster.core.attestation.CheckedSteps;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Subject;
import org.muster.core.query.Attestation;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Dispute;
import org.muster.core.query.Finding;
import org.muster.core.query.Manifest;
import org.muster.core.query.Precedence;
import org.muster.core.query.Verdict;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.health.PeerHealth;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.query.role.CheckerPool;
import org.muster.protocol.query.role.HeldRoles;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.trust.Disputes;
import org.muster.protocol.query.trust.FailureReports;
import org.muster.protocol.query.wire.CheckReport;
import org.muster.protocol.query.wire.CheckRequest;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Ending;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.Step;

/**
 * The root's checks of one aggregator or reducer. It appoints that holder's checkers, and counts
 * their verdicts on each step.
 *
 * <p>A step passes when more checkers have confirmed it than have not. One is appointed at first.
 * If the root loses touch with it, or it says that it is stuck, the next takes its place. But if it
 * disagrees, or is alive and gives no verdict, the root cannot tell whether it or the holder is at
 * fault. It then counts against the step, and two more are asked. So a checker cannot stop an
 * honest holder, and a holder gains nothing by keeping its rows from an honest checker.
 */
final class CheckTracker implements Cancellable {
  /** So many members cannot all be lying. */
  private static final int ENOUGH = FailureReports.ENOUGH;

  /** What the checks demand of the holder's role. */
  interface Listener {
    /** The holder must be sent {@link #checkers} again. */
    void checkersChanged();

    /** A step is not being confirmed, and nobody can be blamed. Says whether a backup was found. */
    boolean backUp();

    /** Whether the role has a second live holder. */
    boolean hasBackup();

    /** Two checkers have not been able to reproduce a step. */
    void overruled(boolean isProvedWrong);
  }

  /** One step that the holder has signed. */
  private static final class Signed {
    final Attestation attestation;
    final List<CoveredSite> covered;
    final Claim claim;
    final long since;
    final Map<String, Verdict> verdicts = new LinkedHashMap<>();
    boolean hasPassed;

    /** No checker is at work on it, and none is left to ask. */
    boolean isOutOfCheckers;

    /** The asking peer would want more confirmations, so an overdue checker is still awaited. */
    boolean needsOverdueCheckers;

    Signed(Attestation attestation, List<CoveredSite> covered, Claim claim, long since) {
      this.attestation = attestation;
      this.covered = covered;
      this.claim = claim;
      this.since = since;
    }

    List<String> inFavour() {
      return Lists.transform(confirmations(), verdict -> verdict.getChecker().getSite());
    }

    List<Verdict> confirmations() {
      return verdicts.values().stream()
          .filter(verdict -> verdict.getFinding() == Finding.CONFIRMED)
          .toList();
    }
  }

  private final RootContext rootContext;
  private final Job job;
  private final Holder held;
  private final String holder;
  private final long slot;
  private final Listener listener;
  private final Map<String, Appointee> appointees = new LinkedHashMap<>();

  /** By their holder's signature. */
  private final Map<ByteString, Signed> steps = new LinkedHashMap<>();

  private final String firstChecker;
  private boolean hasCandidates = true;
  private boolean hasBackup;
  private boolean isCancelled;

  /**
   * @param slot that of the holder's role
   */
  CheckTracker(RootContext rootContext, Holder held, long slot, Listener listener) {
    this.rootContext = rootContext;
    this.job = rootContext.job();
    this.held = held;
    this.holder = held.site();
    // The asking peer must be able to tell who is first in line for the root's own steps.
    this.slot = holder.equals(job.context().self()) ? job.query().getKey() : slot;
    this.listener = listener;
    job.own(this);
    firstChecker = isWanted() ? appoint().orElse("") : "";
  }

  /** Who was appointed first. Empty if nobody was. */
  String firstChecker() {
    return firstChecker;
  }

  /** Where the holder is to show its steps. */
  List<Destination> checkers() {
    return appointees.values().stream()
        .filter(checker -> checker.session != null)
        .map(checker -> checker.store)
        .toList();
  }

  /** Takes in a step whose signature has been checked. Only a seal covers sites. */
  void expect(Step step, List<CoveredSite> covered) {
    Attestation signed = step.getAttestation();
    if (isWanted() && !steps.containsKey(signed.getSignature())) {
      Claim claim = Claim.ofEither(Subject.of(job.query()), covered, signed);
      steps.put(signed.getSignature(), new Signed(signed, covered, claim, job.now()));
    }
  }

  /** Whether the holder is no longer needed for the check of this step. */
  boolean hasPassed(Step step) {
    Signed signed = steps.get(step.getAttestation().getSignature());
    return !isWanted() || (signed != null && signed.hasPassed);
  }

  /** The step with its confirmations, once it may be part of an answer with this manifest. */
  Optional<Step> confirmed(Step step, Manifest manifest) {
    Signed signed = steps.get(step.getAttestation().getSignature());
    if (!isWanted() || !CheckedSteps.needsCheck(holder, manifest)) {
      return Optional.of(step);
    }
    if (signed != null
        && signed.hasPassed
        && isOneAtWorkOn(signed)
        && !isEnough(signed, manifest)) {
      signed.hasPassed = false;
      signed.needsOverdueCheckers = true;
      job.reviewSoon();
    }
    if (signed == null || !(signed.hasPassed || isBeyondChecking(signed, manifest))) {
      return Optional.empty();
    }
    Step.Builder confirmed = step.toBuilder();
    signed
        .confirmations()
        .forEach(verdict -> confirmed.getAttestationBuilder().addChecks(verdict.getChecker()));
    return Optional.of(confirmed.build());
  }

  void review() {
    // A role that starting peers keep turning down has many such holders.
    if (held.state() == Holder.State.ENDED && steps.isEmpty()) {
      cancel();
    }
    if (isCancelled || !isWanted() || haveAllPassed()) {
      return;
    }
    List<Destination> before = checkers();
    relieveSlowCheckers();
    if (steps.isEmpty()) {
      keepOneReady();
    }
    for (Signed step : List.copyOf(steps.values())) {
      if (!step.hasPassed && !isCancelled) {
        review(step);
      }
    }
    if (!isCancelled && !checkers().equals(before)) {
      listener.checkersChanged();
    }
  }

  @Override
  public void cancel() {
    isCancelled = true;
    appointees.values().forEach(Appointee::hangUp);
  }

  private boolean haveAllPassed() {
    return !steps.isEmpty() && Iterables.all(steps.values(), step -> step.hasPassed);
  }

  /** A scout's result is only a hint, and the pass that follows it is proved without it. */
  private boolean isWanted() {
    return !job.query().getScout();
  }

  /**
   * Until the first step, one checker waits. A burst of load makes many seem silent for a moment,
   * so a stand-in is let go when the first is back. Each step would otherwise be checked twice.
   */
  private void keepOneReady() {
    List<Appointee> ready =
        appointees.values().stream()
            .filter(checker -> checker.session != null && checker.counts())
            .toList();
    if (ready.isEmpty() && hasCandidates) {
      var _ = appoint();
    }
    for (Appointee standIn : Iterables.skip(ready, 1)) {
      standIn.hangUp();
      appointees.remove(standIn.site());
    }
  }

  /** A member that has stepped down since it was appointed would hold up every later step. */
  private void relieveSlowCheckers() {
    for (Appointee checker : List.copyOf(appointees.values())) {
      if (checker.session != null
          && job.context().loads().hasSteppedDown(checker.site())
          && nextInLine().filter(site -> !job.context().loads().hasSteppedDown(site)).isPresent()) {
        checker.hangUp();
        checker.hasDeclined = true;
        checker.askAgainAt = job.now();
        var _ = appoint();
      }
    }
  }

  private boolean isOneAtWorkOn(Signed step) {
    return appointees.values().stream()
        .anyMatch(
            checker ->
                checker.session != null
                    && checker.counts()
                    && !step.verdicts.containsKey(checker.site()));
  }

  private boolean isEnough(Signed step, Manifest manifest) {
    return rootContext
        .confirmations()
        .suffice(step.inFavour(), holder, manifest, job.context().appointments());
  }

  private boolean isBeyondChecking(Signed step, Manifest manifest) {
    return step.isOutOfCheckers
        && step.verdicts.isEmpty()
        && rootContext.confirmations().needed(holder, manifest, job.context().appointments()) == 0;
  }

  private void review(Signed step) {
    appointees.values().forEach(checker -> checker.takeVerdictOn(step));
    List<String> inFavour = step.inFavour();
    int dissent = step.verdicts.size() - inFavour.size();
    int against = dissent;
    List<String> hoped = new ArrayList<>(inFavour);
    List<String> soFar = new ArrayList<>();
    boolean hasMajority = false;
    for (Appointee checker : appointees.values()) {
      if (inFavour.contains(checker.site())) {
        // A checker that gives no verdict counts only against those who come after it in line.
        soFar.add(checker.site());
        hasMajority |= wouldPass(soFar, against);
      }
      if (step.verdicts.containsKey(checker.site()) || !checker.counts()) {
        continue;
      }
      if (checker.session != null && !isOverdue(checker, step)) {
        hoped.add(checker.site());
      } else if (!rootContext.admitsToStandingStill(checker.site())) {
        against++;
      }
    }
    if (dissent >= ENOUGH && dissent > inFavour.size()) {
      Dispute dispute = publish(step);
      cancel();
      listener.overruled(!Disputes.culprits(dispute).isEmpty());
      return;
    }
    hasCandidates = true;
    // Once somebody has confirmed the step, checkers whose engines fail are outvoted however many.
    long mostAgainst = ENOUGH + (inFavour.isEmpty() ? 0 : countResigned(step));
    while (!hasMajority && hasCandidates && against <= mostAgainst && !wouldPass(hoped, against)) {
      appoint().ifPresent(hoped::add);
    }
    step.isOutOfCheckers =
        !hasCandidates && hoped.size() == inFavour.size() && !mayOneComeBack(step);
    boolean awaitsOne =
        step.needsOverdueCheckers
            && !rootContext.confirmations().suffice(inFavour, holder)
            && isOneAtWorkOn(step);
    // Where members are few, the holder's own signature breaks a tie.
    step.hasPassed =
        hasMajority
            || (step.isOutOfCheckers && inFavour.size() >= Math.max(1, dissent) && !awaitsOne);
    if (step.hasPassed && dissent > 0) {
      var _ = publish(step);
    } else if (!step.hasPassed
        && !(hasBackup && listener.hasBackup())
        && ((against >= ENOUGH && hoped.size() == inFavour.size())
            || (step.isOutOfCheckers && against > 0))) {
      hasBackup = listener.backUp();
    }
  }

  private long countResigned(Signed step) {
    return appointees.values().stream()
        .filter(checker -> checker.session == null && checker.counts())
        .filter(checker -> !step.verdicts.containsKey(checker.site()))
        .count();
  }

  /** Whether a suspected member that could check the step may only be busy. */
  private boolean mayOneComeBack(Signed step) {
    PeerHealth health = job.context().health();
    return job.context().addressed(job.query()).stream()
        .map(Member::site)
        .filter(site -> health.isSuspected(site) && !step.verdicts.containsKey(site))
        .anyMatch(site -> !job.hasReached(health.mayBeBusyUntil(site)));
  }

  private boolean wouldPass(List<String> inFavour, int against) {
    return inFavour.size() > against && rootContext.confirmations().suffice(inFavour, holder);
  }

  private boolean isOverdue(Appointee checker, Signed step) {
    return rootContext.isCheckOverdue(checker.site(), Math.max(checker.since, step.since));
  }

  private Dispute publish(Signed step) {
    Dispute dispute =
        Disputes.of(
            job.query(), step.attestation, step.covered, List.copyOf(step.verdicts.values()));
    job.context().disputes().publish(dispute);
    return dispute;
  }

  private Optional<String> appoint() {
    Optional<String> next = nextInLine();
    hasCandidates = next.isPresent();
    next.ifPresent(site -> appointees.put(site, new Appointee(site)));
    return next;
  }

  private Optional<String> nextInLine() {
    CheckerPool pool = new CheckerPool(job.context(), job.query(), holder);
    String root = job.context().self();
    Predicate<String> mayBeAsked =
        site ->
            !rootContext.isOutdated(site)
                && (!appointees.containsKey(site) || appointees.get(site).mayBeAskedAgain());
    return pool.next(slot, root, site -> !appointees.containsKey(site) && mayBeAsked.test(site))
        .or(() -> pool.next(slot, root, mayBeAsked));
  }

  /** One member that has been asked to check the holder. */
  private final class Appointee implements Session.Listener<CheckReport> {
    /** It may only have been starting. */
    private static final long ASK_AGAIN_MILLIS = 200;

    final Destination store;
    final long since = job.now();
    @Nullable Session<CheckRequest> session;

    private boolean isAway;
    boolean hasDeclined;

    long askAgainAt = Long.MAX_VALUE;
    private List<Verdict> reported = List.of();

    Appointee(String site) {
      store =
          Destination.newBuilder()
              .setSite(site)
              .setStore(job.context().loop().random().nextLong())
              .build();
      session =
          job.dht()
              .put(
                  site,
                  Procedures.CHECK,
                  rootContext.forChecker(holder, store),
                  Precedence.of(job.query()),
                  this);
    }

    String site() {
      return store.getSite();
    }

    /**
     * False while it is away, or if it never took the role. The holder can bring about neither. A
     * peer of release 0.3.0 does not know the request, and never replies.
     */
    boolean counts() {
      return !isAway && !hasDeclined && !rootContext.isOutdated(site());
    }

    boolean mayBeAskedAgain() {
      return job.now() >= askAgainAt;
    }

    /** A verdict can be here before its step is, so it is verified only now. */
    void takeVerdictOn(Signed step) {
      if (step.verdicts.containsKey(site())) {
        return;
      }
      Optional<Verdict> verdict =
          reported.stream().filter(each -> each.getStep().equals(step.claim.digest())).findFirst();
      if (verdict.isPresent()
          && job.context().attestations().isSignedBy(site(), verdict.get(), holder, step.claim)) {
        step.verdicts.put(site(), verdict.get());
      } else if (verdict.isPresent()) {
        reported = List.of();
        hangUp();
      }
    }

    void hangUp() {
      if (session != null) {
        session.cancel();
      }
      session = null;
    }

    @Override
    public void reported(CheckReport report) {
      reported = report.getVerdictsList();
      job.reviewSoon();
    }

    @Override
    public void replied(CheckReport reply) {
      Ending ending = reply.getEnding();
      session = null;
      hasDeclined = ending.hasOutdated() || ending.getStarting() || ending.equals(HeldRoles.UNABLE);
      if (hasDeclined && !ending.hasOutdated()) {
        askAgainAt = job.now() + ASK_AGAIN_MILLIS;
      }
      job.reviewSoon();
    }

    @Override
    public boolean isRepeatable() {
      return true;
    }

    @Override
    public void forgotten() {}

    @Override
    public void silent() {
      isAway = true;
      job.reviewSoon();
    }

    @Override
    public void back() {
      isAway = false;
      job.reviewSoon();
    }
  }
}
