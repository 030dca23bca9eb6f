package org.muster.lab.simulation.pact;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.Engine;
import org.muster.core.execution.EngineParts;
import org.muster.core.identity.Notary;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Transport;
import org.muster.lab.simulation.hostile.FalsifyingEngine;
import org.muster.lab.simulation.hostile.HostileMember;
import org.muster.lab.simulation.hostile.Misconduct;
import org.muster.lab.simulation.model.ModelEngine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.Readiness;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.membership.StoredRoster;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.recovery.Standing;
import org.muster.protocol.recovery.Waiver;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.TimedProcess;

/** One member: its machine, its logs, and the process that runs there now. */
public final class Site {
  private static final long READY_POLL_MILLIS = 100;
  private static final long NEVER = Long.MAX_VALUE;

  private record Running(
      Directory directory,
      ModelEngine engine,
      ProtocolStack stack,
      @Nullable HostileMember hostile) {}

  private final Pact pact;
  private final Host host;
  private final ModelSite model;
  private final List<SiteRecords> admission;
  private final List<String> contacts;
  private final SiteHealth health;
  private final SiteHealth running;
  private @Nullable Running process;
  private Set<Misconduct> misconduct = Set.of();
  private boolean wasEverHostile;
  private long dismissedByEarlierProcesses;
  private long starts;
  private SitePolicy policy = new OpenPolicy();
  private Cancellable downtime;
  private AnswerLimits answerLimits = AnswerLimits.DEFAULT;
  private long firstReadyAt = NEVER;
  private long diskHarmedAt = -1;
  private boolean hasUnmendedDisk;
  private boolean expelled;
  private boolean destroyed;

  Site(Pact pact, Host host, ModelSite model, List<SiteRecords> admission, List<String> contacts) {
    this.contacts = contacts;
    this.pact = pact;
    this.host = host;
    this.model = model;
    this.admission = admission;
    health = new SiteHealth(pact.world()::now);
    running = new SiteHealth(pact.world()::now);
    host.crash();
    downtime = beginAbsence();
  }

  public String name() {
    return host.site();
  }

  public Host host() {
    return host;
  }

  public ModelSite model() {
    return model;
  }

  /** Returns a record of when the site was ready and under no fault of any kind. */
  public SiteHealth health() {
    return health;
  }

  /** Returns a record of when the site was ready and its process ran, even if it was cut off. */
  public SiteHealth running() {
    return running;
  }

  public boolean wasMemberSince(long time) {
    return firstReadyAt < time && !expelled;
  }

  /** Returns the hostile behaviour, while the site is compromised. */
  public Optional<HostileMember> hostile() {
    return Optional.ofNullable(process().hostile());
  }

  /** Whether this site's roster says that the other is outbound-only. */
  public boolean takesForOutboundOnly(Site other) {
    return process().directory().get().find(other.name()).filter(Member::outboundOnly).isPresent();
  }

  /** The giants in this site's roster. */
  public List<String> knownGiants() {
    return process().directory().get().members().stream()
        .filter(Member::giant)
        .map(Member::site)
        .toList();
  }

  public boolean isExpelled() {
    return expelled;
  }

  public boolean isDestroyed() {
    return destroyed;
  }

  public boolean diskWasHarmedSince(long time) {
    return diskHarmedAt >= time;
  }

  /** Whether the site waits for witnesses, all of which have been destroyed. */
  public boolean awaitsDestroyedWitnesses() {
    List<String> awaited = stack().recovery().awaitedWitnesses();
    return !awaited.isEmpty() && awaited.stream().map(pact::site).allMatch(Site::isDestroyed);
  }

  /** Whether the site waits for its contacts, of which none is a member that can be dialled. */
  public boolean awaitsUselessContacts() {
    return host.isUp()
        && !stack().membership().isBootstrapped()
        && !contacts.isEmpty()
        && pact.sitesAt(contacts).stream()
            .allMatch(
                other -> other.isExpelled() || other.isDestroyed() || other.host.blocksInbound());
  }

  public boolean isRecovering() {
    return stack().recovery().standing() == Standing.RECOVERING;
  }

  /** What the site is waiting for, for the report of a failure. */
  public String condition() {
    return host.isUp() ? stack().readiness() + ", " + stack().recovery().standing() : "down";
  }

  public boolean awaitsAnswers() {
    return stack().readiness() == Readiness.AWAITING_ANSWERS;
  }

  /** Whether the site has lost its disk, and has not been ready since. */
  public boolean hasUnmendedDisk() {
    return hasUnmendedDisk;
  }

  /** Whether it has lost its disk before it was ever ready, and has not been ready since. */
  public boolean hasLostItsDiskAsANewcomer() {
    return hasUnmendedDisk && firstReadyAt == NEVER;
  }

  public NoteTrace notes() {
    return pact.lostNotes().of(name());
  }

  /** Returns the members whose IDs are nearest to the site's, nearest first. */
  public List<Site> nearestOthers(int count) {
    return stack().overlay().nearest(Member.idOf(name()), 1 + count).stream()
        .map(member -> pact.site(member.site()))
        .filter(other -> !other.equals(this))
        .toList();
  }

  /** Does what an operator does with {@code muster site accept-loss}. */
  public void acceptLoss() {
    pact.tell("the operator of " + name() + " accepts a loss");
    stack().acceptLoss(Waiver.KNOWN_WITHDRAWALS, _ -> {});
  }

  public SortedMap<String, Long> counters() {
    return host.isUp() ? stack().counters() : new TreeMap<>();
  }

  /** The kinds of soft state that it holds, and how much of each. */
  public SortedMap<String, Long> queryState() {
    SortedMap<String, Long> state = counters();
    state.keySet().removeIf(name -> !name.endsWith("_held"));
    state.put("jobs", host.isUp() ? process().engine().jobs() : 0L);
    state.values().removeIf(count -> count == 0);
    return state;
  }

  @Override
  public String toString() {
    return name();
  }

  public boolean wasEverHostile() {
    return wasEverHostile;
  }

  /** How many peers it has dismissed for their reports, in all its processes. */
  public long liarsDismissed() {
    return dismissedByEarlierProcesses
        + (process == null ? 0 : requireNonNull(stack().counters().get("liars_dismissed")));
  }

  ProtocolStack stack() {
    return process().stack();
  }

  Directory directory() {
    return process().directory();
  }

  List<SiteRecords> admission() {
    return admission;
  }

  /** Does work of this cost beside the loop, and then runs the task on it. It may take no time. */
  void compute(ToDoubleFunction<PeerCosts> millis, Runnable done) {
    pact.deployment()
        .map(Deployment::costs)
        .ifPresentOrElse(
            costs -> host.loop().timed().orElseThrow().compute(millis.applyAsDouble(costs), done),
            done);
  }

  boolean isAwake() {
    return host.isUp() && !host.isPaused();
  }

  void start() {
    boolean wasChecking = process != null && stack().recovery().standing() == Standing.CHECKING;
    pact.lostNotes().starts(name(), model.newest().sequence(), wasChecking);
    start(pact.keys().roster());
    if (isAlone() && !destroyed) {
      stack().membership().openPact();
    }
  }

  /** Whether no other site has finished joining, so that the operator may say so at a start. */
  private boolean isAlone() {
    return pact.founders().equals(List.of(this))
        && pact.sites().stream().allMatch(site -> site.equals(this) || site.firstReadyAt == NEVER);
  }

  /** Starts one of the first sites for the first time. A founder's operator opens the pact. */
  void startWithThePact() {
    start();
    if (admission.isEmpty() && !destroyed) {
      stack().membership().openPact();
    }
  }

  /**
   * Starts, for the first time, a site whose disk has the roster already. Sites share the roster
   * object, which saves parsing it.
   */
  void startAsEarlierMember() {
    try {
      StoredRoster.write(rosterDisk(), new Directory(name(), pact.firstRoster()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    start(pact.firstRoster());
  }

  private void start(Roster known) {
    if (destroyed) {
      return;
    }
    host.restart();
    dismissedByEarlierProcesses = liarsDismissed();
    Directory directory = new Directory(name(), known);
    directory.learn(admission);
    host.transport().restrict(site -> directory.get().find(site).isPresent(), this::greetedBy);
    directory.onChange(host.transport()::closeLinksOfDeparted);
    model.padBatchesTo(pact.paddedBytes());
    ModelEngine engine = new ModelEngine(model, host.loop());
    Notary notary =
        new SiteNotary(
            ModelNotary.of(directory.get(), name()),
            () -> pact.keys().key(name()),
            new ModelEnvelopes(ModelEnvelopes.keyOf(name(), ++starts)));
    SitePolicy enforced = policy;
    if (pact.deployment().isPresent()) {
      Deployment deployment = pact.deployment().get();
      TimedProcess timed = host.loop().timed().orElseThrow();
      deployment.starting(timed);
      notary = new ChargedNotary(notary, timed, deployment.costs());
      enforced = new AuditedPolicy(timed, deployment.costs());
    }
    try {
      var storage =
          new ProtocolStack.Storage(
              rosterDisk(),
              answersDisk(),
              host.disk().folder("recovery"),
              host.keyDisk(),
              model,
              answerLimits,
              pact.rowLimits());
      HostileMember hostile =
          misconduct.isEmpty() ? null : new HostileMember(host.transport(), misconduct);
      Transport transport = hostile == null ? host.transport() : hostile;
      Engine computing =
          misconduct.contains(Misconduct.FALSIFIED_STEPS) ? new FalsifyingEngine(engine) : engine;
      EngineParts parts = new EngineParts(computing, engine, engine);
      var stack =
          new ProtocolStack(host.loop(), transport, directory, notary, parts, enforced, storage);
      process = new Running(directory, engine, stack, hostile);
      if (hostile != null) {
        hostile.takeOver(stack.overlay());
      }
      stack.start(contacts);
    } catch (IOException e) {
      throw new UncheckedIOException(name() + " cannot start", e);
    }
    pollReadiness();
  }

  void stop(boolean withPower) {
    Cancellable earlier = downtime;
    downtime = beginAbsence();
    earlier.cancel();
    if (withPower) {
      host.losePower();
    } else {
      host.crash();
    }
  }

  /** Pauses the site. Cancelling the result resumes it. */
  Cancellable pause() {
    Cancellable absence = beginAbsence();
    host.pause();
    return () -> {
      host.resume();
      absence.cancel();
    };
  }

  /** Restarts it as a hostile member. Cancelling the result restarts it as an honest one. */
  Cancellable compromise(Set<Misconduct> kinds) {
    Cancellable absence = beginAbsence();
    restartWith(kinds);
    return () -> {
      restartWith(Set.of());
      absence.cancel();
    };
  }

  /** Sets the limits on stored answers, from the next start on. */
  void limitAnswers(AnswerLimits limits) {
    answerLimits = limits;
  }

  /** Sets the policy, from the next start on. */
  void enforce(SitePolicy changed) {
    policy = changed;
  }

  SimulatedDisk answersDisk() {
    return host.disk().folder("answers");
  }

  void noteHarmToDisk() {
    diskHarmedAt = pact.world().now();
  }

  void noteLossOfDisk() {
    noteHarmToDisk();
    hasUnmendedDisk = true;
    pact.lostNotes().diskWasLost(name());
  }

  void destroy() {
    stop(true);
    host.disk().wipe();
    noteLossOfDisk();
    destroyed = true;
  }

  void noteExpulsion() {
    expelled = true;
    noteHarmToDisk();
    beginAbsence();
  }

  void publish(SiteRecords records) {
    stack().membership().publish(records, _ -> {});
  }

  /**
   * Models the handshake, in which a site shows its admission and its latest move, and a site that
   * has departed is shown its records.
   */
  private boolean greetedBy(String site) {
    Directory own = directory();
    Directory theirs = pact.site(site).directory();
    if (own.get().find(site).isEmpty()
        || theirs.get().moveSequenceOf(site) > own.get().moveSequenceOf(site)) {
      own.introduced(theirs.introduction());
      if (own.get().hasDeparted(site)) {
        theirs.learn(own.get().recordsOf(site).stream().toList());
      }
    }
    return own.get().find(site).isPresent();
  }

  private void restartWith(Set<Misconduct> kinds) {
    stop(false);
    misconduct = kinds;
    wasEverHostile |= !kinds.isEmpty();
    start();
  }

  private SimulatedDisk rosterDisk() {
    return host.disk().folder("roster");
  }

  private void pollReadiness() {
    if (stack().isReady()) {
      host.loop().affectWorld(this::becomeReady);
    } else {
      host.loop().schedule(READY_POLL_MILLIS, this::pollReadiness);
    }
  }

  private void becomeReady() {
    pact.tell(name() + " is ready");
    hasUnmendedDisk = false;
    pact.lostNotes().becameReady(name());
    firstReadyAt = Math.min(firstReadyAt, pact.world().now());
    downtime.cancel();
  }

  private Cancellable beginAbsence() {
    Cancellable unhealthy = health.beginTrouble();
    Cancellable stopped = running.beginTrouble();
    return () -> {
      unhealthy.cancel();
      stopped.cancel();
    };
  }

  private Running process() {
    return requireNonNull(process, "The site has never started");
  }
}
