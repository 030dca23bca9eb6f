package org.muster.peer.process;

import com.google.common.io.Closer;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.EngineParts;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.backup.StateFolder;
import org.muster.peer.configuration.LogRetention;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.context.NetworkDatabases;
import org.muster.peer.enrolment.OwnMove;
import org.muster.peer.health.HealthMonitor;
import org.muster.peer.health.SizeLimits;
import org.muster.peer.metrics.PeerMetrics;
import org.muster.peer.policy.AuditedPolicy;
import org.muster.peer.policy.Policy;
import org.muster.peer.policy.PolicyLedger;
import org.muster.peer.statistics.StatisticsCache;
import org.muster.peer.verification.DisputeFiles;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.recovery.Recovery;
import org.muster.runtime.files.FannedDisk;
import org.muster.runtime.files.FileDisk;
import org.muster.runtime.files.Tripwire;
import org.muster.runtime.files.Volumes.Volume;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.Claim;
import org.muster.runtime.transport.Credentials;
import org.muster.runtime.transport.LinkSettings;
import org.muster.runtime.transport.NettyTransport;
import org.muster.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One site, running: its store and engine, its links and protocol, and its servers for clients. */
final class Peer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);

  private final Closer closer = Closer.create();
  private final PeerMetrics metrics = new PeerMetrics();
  private final CompletableFuture<String> failure = new CompletableFuture<>();
  private final SiteConfiguration configuration;
  private final SiteStore store;
  private final SharedResources resources;
  private final PeerHooks hooks;
  private final NettyLoop loop;
  private final PeerLogs logs;
  private final LocalEngine engine;
  private final NetworkDatabases networks;
  private final SiteIdentity identity;
  private final Path marks;
  private final AuditFiles audit;
  private final PolicyLedger ledger;
  private final WarmUp warmUp;
  private final Warming warming;
  private final CompletableFuture<Boolean> joined = new CompletableFuture<>();
  private volatile @Nullable ClientServices served;
  private Supplier<CompletableFuture<?>> windDown = () -> CompletableFuture.completedFuture(null);

  /** Does the work that needs no other member. After a failure, nothing of it is left running. */
  Peer(
      SiteConfiguration configuration,
      SiteStore store,
      SharedResources resources,
      PeerHooks hooks,
      Warming warming)
      throws IOException {
    this.configuration = configuration;
    this.store = store;
    this.resources = resources;
    this.hooks = hooks;
    this.warming = warming;
    this.loop = resources.loops.newLoop();
    try {
      networks = NetworkDatabases.open(configuration.contextDatabases());
      identity = SiteIdentity.read(configuration, resources);
      var _ =
          OwnMove.whenSuperseded(identity.directory())
              .thenAccept(
                  address ->
                      giveWay(
                          "%s has moved to a machine at %s with the same key"
                              .formatted(configuration.site(), address)));
      marks = marksFolder();
      store.withdrawals().open(marks.resolve("withdrawals"));
      SiteProfile profile =
          new SiteProfile(
              configuration.site(), identity.kind(), identity.region(), identity.pseudonyms());
      engine = new LocalEngine(loop, resources.workers, store, profile);
      warmUp = closer.register(new WarmUp(resources, loop, store, profile));
      Duration age = Duration.ofMillis(ManagementFactory.getRuntimeMXBean().getUptime());
      warmUp.begin(warming.isFirstStart(), age, this::plansRun);
      audit = AuditFiles.under(configuration.stateDir());
      ledger = SiteRules.openLedger(configuration, loop, resources.volumes, audit);
      closer.register(ledger::close);
      logs = closer.register(new PeerLogs(configuration, store, resources));
      metrics.measure(engine.planCounts());
    } catch (IOException failure) {
      closer.close();
      throw failure;
    }
  }

  /** Listens, and begins to join the pact. After a failure, nothing of it is left running. */
  void start() throws IOException {
    try {
      NettyTransport transport = listenToPeers(identity);
      ClientServices.checkPorts(configuration);
      ProtocolStack stack = protocol(identity, transport, policy(identity, ledger));
      if (failure.isDone()) {
        // The stored roster has a later move than this machine's.
        return;
      }
      closer.register(
          store.losses().show(() -> RecoveryGaps.of(stack.recovery(), store.head()))::run);
      stack.keepReceiptsWith(ledger::sealed);
      Path state = configuration.stateDir();
      stack.keepDisputesWith(
          new DisputeFiles(state).keeperOn(resources.volumes.of(state).chores()));
      closer.register(
          resources.volumes.watch(state, loop::execute, stack.overlay().diskStalls()::setOwn)
              ::cancel);
      stack.contributeOnlyIf(warmUp::letsQuestionIn);
      stack.sayReadyOnlyIf(warming::isWarmOrNeeded);
      loop.execute(() -> stack.membership().whenReady(() -> joined.complete(true)));
      StatisticsCache statistics =
          closer.register(
              new StatisticsCache(store, identity.pseudonyms(), resources.housekeeping));
      PeerQuestions questions =
          new PeerQuestions(
              loop,
              stack,
              resources,
              () -> statistics.forPactQuestions(ledger.policy()::hasRuleFor),
              () -> ledger.disclosureLeft(configuration.site()),
              networks);
      windDown =
          () -> {
            loop.execute(transport::beginLeaving);
            return questions.finish();
          };
      List<String> contacts =
          Objects.requireNonNullElse(configuration.links().contacts(), List.of());
      HealthMonitor monitor =
          new HealthMonitor(
              loop,
              stack,
              transport,
              store,
              logs.statuses(),
              () ->
                  new SizeLimits(
                      logs.shareOfSizeLimit(), audit.isFillingTooFast(), !ledger.canRecord()),
              logs::upkeep,
              resources::longestStuck,
              configuration.stateDir());
      stack.dateQuestionsFrom(
          () -> Math.max(monitor.medianTime(), ledger.earliestIssueTime(configuration.site())),
          () -> ledger.latestIssueTime(configuration.site()));
      ledger.checkClockAgainst(monitor::agreedTime);
      reportRestore(stack);
      loop.execute(() -> watchForTwin(stack, transport));
      loop.execute(() -> stack.start(contacts, identity.expelledSites()));
      if (hooks.opensPact()) {
        loop.execute(stack.membership()::openPact);
      }
      loop.execute(monitor::start);
      logs.keepTidy(monitor::confirmedTime, monitor::latestTime);

      SiteParts parts =
          new SiteParts(
              configuration,
              identity,
              marks,
              resources,
              loop,
              store,
              logs,
              engine,
              networks,
              statistics,
              audit,
              ledger,
              metrics);
      ClientServices clients = new ClientServices(parts, stack, questions, closer);
      // The peer joins meanwhile. No client may hear that it is ready before it contributes.
      warmUp.await();
      if (failure.isDone()) {
        return;
      }
      clients.serve(transport, monitor);
      served = clients;
    } catch (IOException failure) {
      closer.close();
      throw failure;
    }
    LOG.info(
        "{} listens to peers on {} and to clients on {}",
        configuration.site(),
        configuration.links().listen(),
        configuration.api().listen());
  }

  private void watchForTwin(ProtocolStack stack, NettyTransport transport) {
    transport.afterDisplacement(stack.recovery()::wasDisplaced);
    transport.afterConnecting(stack.recovery()::madeConnection);
    transport.yieldToTwin(
        stack.overlay()::neighbours,
        () -> claimOf(stack.recovery()),
        member ->
            giveWay(
                "Another peer runs %s with the same key, as %s has found"
                    .formatted(configuration.site(), member)));
    // Its hellos would now show the later move, and members would let it in.
    var _ = failure.thenRun(transport::close);
  }

  private static Claim.Builder claimOf(Recovery recovery) {
    return Claim.newBuilder()
        .setTimesCopied(recovery.timesCopied())
        .setLogs(
            switch (recovery.standing()) {
              case CHECKING -> Claim.Logs.LOGS_UNCHECKED;
              case INTACT -> Claim.Logs.LOGS_WHOLE;
              case RECOVERING -> Claim.Logs.LOGS_LACKING;
            });
  }

  private void giveWay(String why) {
    failure.complete(
        why
            + ", so this peer stops. To run the site here, stop the other, and run `muster site move` here.");
  }

  private void reportRestore(ProtocolStack stack) {
    Path state = configuration.stateDir();
    if (StateFolder.isRestored(state)) {
      Runnable forget = () -> loop.offload(() -> StateFolder.endRestore(state), _ -> {});
      loop.execute(() -> stack.recovery().wasRestored(forget));
    }
  }

  private NettyTransport listenToPeers(SiteIdentity identity) throws IOException {
    SiteConfiguration.Links links = configuration.links();
    LinkSettings settings =
        LinkSettings.listeningOn(SiteConfiguration.socket(links.listen()))
            .withShaper(hooks.trafficShaper(configuration.site()));
    if (links.uplinkMegabits() != null) {
      settings = settings.withUplinkMegabits(links.uplinkMegabits());
    }

    try {
      Credentials credentials = new Credentials(identity.notary(), identity.directory());
      NettyTransport transport = NettyTransport.listen(loop, resources.tls, credentials, settings);
      closer.register(loop::close);
      closer.register(transport::close);
      return transport;
    } catch (BindException taken) {
      throw new IOException(
          "Cannot listen to peers on %s (%s): stop what is using that port, or configure another."
              .formatted(links.listen(), taken.getMessage()),
          taken);
    }
  }

  private SitePolicy policy(SiteIdentity identity, PolicyLedger ledger) {
    return new AuditedPolicy(
        loop,
        ledger,
        asker ->
            asker.equals(configuration.site())
                || identity.directory().get().members().size()
                    < Appointments.SMALLEST_ENFORCING_PACT,
        query ->
            !query.getAskingSite().equals(configuration.site())
                && Appointments.needsTheAskerToCheck(query, identity.directory().get()),
        metrics.ofContributions());
  }

  private ProtocolStack protocol(SiteIdentity identity, NettyTransport transport, SitePolicy policy)
      throws IOException {
    Path state = configuration.stateDir();
    Path recovery = state.resolve("recovery");
    Volume ofMarks = resources.volumes.of(marks);
    Tripwire tripwire = new Tripwire(marks, ofMarks.renewals());
    ProtocolStack.Storage storage =
        new ProtocolStack.Storage(
            tripwire.cover(state.resolve("roster")),
            new FannedDisk(state.resolve("answers")),
            tripwire.cover(recovery).savingOn(resources.volumes.of(recovery)),
            tripwire.ownDisk().savingOn(ofMarks),
            new StoreHistory(store),
            answerLimits(),
            resources.limits);
    return new ProtocolStack(
        loop,
        transport,
        identity.directory(),
        identity.notary(),
        new EngineParts(hooks.engine(configuration.site(), engine), engine, engine),
        policy,
        storage);
  }

  private AnswerLimits answerLimits() {
    AnswerLimits usual = AnswerLimits.forDisk(configuration.stateDir().toFile().getTotalSpace());
    return Optional.ofNullable(configuration.retention())
        .map(LogRetention::reserveGigabytes)
        .map(gigabytes -> usual.withReserve(Math.round(gigabytes * 1e9)))
        .orElse(usual);
  }

  /** Makes the folder beside the key. A site that may not write there runs without that guard. */
  private Path marksFolder() {
    Path folder = SiteConfiguration.Identity.marksBeside(configuration.identity().key());
    try {
      var _ = new FileDisk(folder);
      return folder;
    } catch (IOException readOnly) {
      LOG.warn(
          "Cannot make {}, so only other members can tell this site that its disk is an older one: {}",
          folder,
          readOnly.toString());
      return configuration.stateDir().resolve("marks");
    }
  }

  /** Takes this site's sources, policy and certificate anew, or logs why it does not. */
  void reload(List<SiteConfiguration> sites) {
    String site = configuration.site();
    try {
      SiteConfiguration wanted =
          sites.stream()
              .filter(each -> each.site().equals(site))
              .findFirst()
              .orElseThrow(() -> new IOException("No file configures it any more."));
      List<String> fixed = SiteRules.needingARestart(configuration, wanted);
      if (!fixed.isEmpty()) {
        throw new IOException("Only a restart can change " + String.join(", ", fixed) + ".");
      }
      Policy policy = SiteRules.policy(wanted);
      Runnable renewal = served == null ? () -> {} : served.renewCertificate();
      logs.runSourcesOf(wanted);
      renewal.run();
      loop.execute(
          () -> {
            ledger.enforce(policy);
            LOG.info("{} has reloaded its sources and its policy", site);
          });
    } catch (IOException refusal) {
      refuseReload(refusal);
    }
  }

  void refuseReload(IOException why) {
    logs.noteRefusedReload();
    LOG.error("{} keeps its old configuration. {}", configuration.site(), why.getMessage());
  }

  CompletableFuture<?> joined() {
    return joined;
  }

  long plansRun() {
    return engine.planCounts().plans();
  }

  /** Completes with the reason if the peer has cut its links for good, and must be closed. */
  CompletableFuture<String> failure() {
    return failure;
  }

  /** Takes no more questions, and completes when those that were asked here have ended. */
  CompletableFuture<?> beginLeaving() {
    LOG.info("{} is leaving", configuration.site());
    return windDown.get();
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }
}
