package org.muster.peer.process;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import java.io.Closeable;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.BindException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Release;
import org.muster.engine.LocalEngine;
import org.muster.engine.SiteProfile;
import org.muster.peer.access.Callers;
import org.muster.peer.access.ClientTls;
import org.muster.peer.access.TokenFile;
import org.muster.peer.api.ApiRehearsal;
import org.muster.peer.api.AuditCalls;
import org.muster.peer.api.BatchCalls;
import org.muster.peer.api.ExportCalls;
import org.muster.peer.api.ImportCalls;
import org.muster.peer.api.LargeRequests;
import org.muster.peer.api.ListCalls;
import org.muster.peer.api.Pages;
import org.muster.peer.api.PseudonymCalls;
import org.muster.peer.api.QueryCalls;
import org.muster.peer.api.Questions;
import org.muster.peer.api.Routes;
import org.muster.peer.api.ShipperCalls;
import org.muster.peer.api.SiteCalls;
import org.muster.peer.api.SourceCalls;
import org.muster.peer.api.TableCalls;
import org.muster.peer.audit.AuditFiles;
import org.muster.peer.backup.StateFolder;
import org.muster.peer.configuration.LogRetention;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.context.ContextCalls;
import org.muster.peer.context.NetworkDatabases;
import org.muster.peer.health.HealthCalls;
import org.muster.peer.health.HealthMonitor;
import org.muster.peer.health.SizeLimits;
import org.muster.peer.http.HttpServer;
import org.muster.peer.metrics.PeerMetrics;
import org.muster.peer.policy.AuditedPolicy;
import org.muster.peer.policy.BudgetCalls;
import org.muster.peer.policy.DeclineForecast;
import org.muster.peer.policy.Grants;
import org.muster.peer.policy.Policy;
import org.muster.peer.policy.PolicyLedger;
import org.muster.peer.policy.Resource;
import org.muster.peer.postgres.PostgresServer;
import org.muster.peer.saved.AnswerHistory;
import org.muster.peer.saved.RecordedQuestions;
import org.muster.peer.saved.SavedQuestionCalls;
import org.muster.peer.saved.SavedQuestions;
import org.muster.peer.standing.Permissions;
import org.muster.peer.standing.StandingCalls;
import org.muster.peer.standing.StandingQuestions;
import org.muster.peer.statistics.StatisticsCache;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.dataflow.engine.SitePolicy;
import org.muster.protocol.dataflow.trust.Appointments;
import org.muster.protocol.membership.Census;
import org.muster.protocol.recovery.Standing;
import org.muster.runtime.files.FannedDisk;
import org.muster.runtime.files.FileDisk;
import org.muster.runtime.files.Tripwire;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.Claim;
import org.muster.runtime.transport.Credentials;
import org.muster.runtime.transport.LinkReport;
import org.muster.runtime.transport.LinkSettings;
import org.muster.runtime.transport.NettyTransport;
import org.muster.store.SiteStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One site, running: its store and engine, its links and protocol, and its servers for clients. */
final class Peer implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final Duration CLIENT_PATIENCE = Duration.ofSeconds(30);

  private final Closer closer = Closer.create();
  private final PeerMetrics metrics = new PeerMetrics();
  private final CompletableFuture<String> twin = new CompletableFuture<>();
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
  private Supplier<CompletableFuture<?>> windDown = () -> CompletableFuture.completedFuture(null);

  /** Does the work that needs no other member. After a failure, nothing of it is left running. */
  Peer(
      SiteConfiguration configuration,
      SiteStore store,
      SharedResources resources,
      PeerHooks hooks,
      boolean isFirstStart)
      throws IOException {
    this.configuration = configuration;
    this.store = store;
    this.resources = resources;
    this.hooks = hooks;
    this.loop = resources.loops.newLoop();
    try {
      networks = NetworkDatabases.open(configuration.contextDatabases());
      identity = SiteIdentity.read(configuration, resources);
      marks = marksFolder();
      store.withdrawals().open(marks.resolve("withdrawals"));
      SiteProfile profile =
          new SiteProfile(
              configuration.site(), identity.kind(), identity.region(), identity.pseudonyms());
      engine = new LocalEngine(loop, resources.workers, store, profile);
      audit = AuditFiles.under(configuration.stateDir());
      ledger = SiteRules.openLedger(configuration, loop, resources.auditThreads, audit);
      closer.register(ledger::close);
      logs = closer.register(new PeerLogs(configuration, store, resources));
      warmUp = closer.register(new WarmUp(resources, loop, store, profile));
      warmUp.begin(isFirstStart, this::plansRun);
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
      checkClientPorts();
      ProtocolStack stack = protocol(identity, transport, policy(identity, ledger));
      stack.keepReceiptsWith(ledger::sealed);
      stack.noteUptime(ManagementFactory.getRuntimeMXBean().getUptime());
      stack.contributeOnlyIf(warmUp::letsQuestionIn);
      StatisticsCache statistics =
          closer.register(
              new StatisticsCache(store, identity.pseudonyms(), resources.housekeeping));
      PeerQuestions questions =
          new PeerQuestions(
              loop,
              stack,
              resources,
              statistics,
              () -> ledger.disclosureLeft(configuration.site()),
              ledger.policy().limits(Resource.DISCLOSED_ROWS),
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
      logs.keepTidy(monitor::confirmedTime);

      Callers callers = new Callers(configuration.api().tokenSha256(), TokenFile.of(configuration));
      Routes routes = new Routes(callers);
      PseudonymCalls.addTo(routes, identity.pseudonyms());
      showPolicy(routes, stack, questions);
      AnswerHistory history = new AnswerHistory(disk("answer-history"), resources.recordsThread);
      history.addTo(routes);
      Questions routed =
          new RoutedQuestions(
              ownLogs(stack, statistics),
              questions,
              new EarlierAnswers(questions, stack.overlay()::roster, resources.listThreads));
      Questions logged =
          new RecordedQuestions(metrics.measure(routed, configuration.site()), history);
      LargeRequests large = new LargeRequests(resources.listThreads);
      QueryCalls.addTo(routes, logged, large, resources.exportThreads);
      ListCalls.addTo(routes, large);
      ContextCalls.addTo(routes, networks, large);
      ExportCalls.addTo(routes, logged, resources.exportThreads);
      StandingQuestions standing =
          keepQuestions(
              routes,
              callers,
              new StandingPact(configuration.site(), loop, stack, ledger.meters(), logged));
      // The peer joins meanwhile. No client may hear that it is ready before it contributes.
      warmUp.await();
      serveHttp(routes, stack, transport, questions, monitor);
      serveSql(callers, logged, new BudgetCalls(stack.overlay()));
      standing.start();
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

  /** They are opened last, and the pact should not see a peer come that is bound to go again. */
  private void checkClientPorts() throws IOException {
    HttpServer.portAt(SiteConfiguration.socket(configuration.api().listen())).checkFree();
    if (configuration.sql() instanceof SiteConfiguration.Sql(HostAndPort listen)) {
      PostgresServer.portAt(SiteConfiguration.socket(listen)).checkFree();
    }
  }

  private LocalInquiry.Site ownLogs(ProtocolStack stack, StatisticsCache statistics) {
    return new LocalInquiry.Site(
        configuration.site(),
        stack.overlay()::roster,
        loop,
        resources,
        engine,
        networks,
        statistics,
        () -> store.hasLostLogs() || stack.recovery().standing() == Standing.RECOVERING,
        ledger::recordLocal);
  }

  private void showPolicy(Routes routes, ProtocolStack stack, PeerQuestions questions)
      throws IOException {
    // Beside the key, so that a restored state folder does not revive one that was revoked.
    Grants grants =
        new Grants(loop, stack.overlay()::roster, new FileDisk(marks.resolve("grants")));
    ledger.honour(grants);
    grants.addTo(routes, resources.recordsThread);
    BudgetCalls.addTo(routes, stack.overlay(), ledger);
    AuditCalls.addTo(routes, audit, resources.replayThreads);
    questions.foreseeDeclinesBy(new DeclineForecast(configuration.site(), ledger)::of);
  }

  private void watchForTwin(ProtocolStack stack, NettyTransport transport) {
    transport.afterDisplacement(stack.recovery()::wasDisplaced);
    transport.yieldToTwin(
        stack.overlay()::neighbours,
        () ->
            switch (stack.recovery().standing()) {
              case CHECKING -> Claim.Logs.LOGS_UNCHECKED;
              case INTACT -> Claim.Logs.LOGS_WHOLE;
              case RECOVERING -> Claim.Logs.LOGS_LACKING;
            },
        twin::complete);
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
        metrics.ofContributions());
  }

  private ProtocolStack protocol(SiteIdentity identity, NettyTransport transport, SitePolicy policy)
      throws IOException {
    Path state = configuration.stateDir();
    Tripwire tripwire = new Tripwire(marks);
    ProtocolStack.Storage storage =
        new ProtocolStack.Storage(
            tripwire.cover(state.resolve("roster")),
            new FannedDisk(state.resolve("answers")),
            tripwire.cover(state.resolve("recovery")),
            tripwire.cover(marks),
            new StoreHistory(store),
            answerLimits(),
            resources.limits);
    return new ProtocolStack(
        loop,
        transport,
        identity.directory(),
        identity.notary(),
        hooks.engine(configuration.site(), engine),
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

  private Disk disk(String name) throws IOException {
    return new FileDisk(configuration.stateDir().resolve(name));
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

  /** Reads the saved and the standing questions, and adds their calls. */
  private StandingQuestions keepQuestions(Routes routes, Callers callers, StandingPact pact)
      throws IOException {
    SavedQuestions saved = new SavedQuestions(disk("saved-questions"));
    Permissions permissions =
        new Permissions(
            callers::named, Objects.requireNonNullElse(configuration.api().webhooks(), List.of()));
    StandingQuestions standing =
        closer.register(
            new StandingQuestions(
                disk("standing-questions"),
                configuration.stateDir().resolve("standing-reserves"),
                pact,
                saved,
                permissions));
    SavedQuestionCalls.addTo(routes, saved, standing::delete, resources.recordsThread);
    StandingCalls.addTo(routes, standing, saved, resources.recordsThread);
    return standing;
  }

  private void serveHttp(
      Routes routes,
      ProtocolStack stack,
      NettyTransport transport,
      PeerQuestions questions,
      HealthMonitor monitor)
      throws IOException {
    PeerSite site = new PeerSite(loop, stack, transport, questions, store);
    Pages.addTo(routes);
    SiteCalls.addTo(routes, site);
    HealthCalls.addTo(routes, monitor, site, metrics);
    RosterCalls.addTo(routes, stack, transport, startCensus(stack, transport));
    PeerIntake intake = new PeerIntake(store, loop, stack.recovery(), resources);
    TableCalls.Intake metered = metrics.measure(intake, logs.statuses());
    TableCalls.addTo(routes, metered, resources.ingestThreads);
    ShipperCalls.addTo(routes, intake, logs::statusOfShippers);
    BatchCalls.addTo(routes, intake);
    ImportCalls.addTo(routes, metered, store::positions, resources.ingestThreads);
    SourceCalls.addTo(routes, logs.statuses());

    new Replays(configuration.site(), configuration.stateDir(), questions, engine, resources)
        .addTo(routes);
    HttpServer.Settings settings =
        new HttpServer.Settings(
            SiteConfiguration.socket(configuration.api().listen()),
            ClientTls.forServer(configuration.api().listen(), configuration.api()),
            Files.createDirectories(configuration.stateDir().resolve("uploads")),
            CLIENT_PATIENCE,
            resources.clientMemory);
    ApiRehearsal.run(settings);
    closer.register(new HttpServer(resources.httpThreads, settings, routes)::close);
  }

  private Census startCensus(ProtocolStack stack, NettyTransport transport) throws IOException {
    Census census =
        new Census(
            stack.overlay(),
            disk("census"),
            Release.VERSION,
            () ->
                transport.links().stream()
                    .collect(Collectors.toMap(LinkReport::site, LinkReport::release)));
    loop.execute(census::start);
    return census;
  }

  private void serveSql(Callers callers, Questions logged, BudgetCalls budgets) throws IOException {
    if (configuration.sql() instanceof SiteConfiguration.Sql(HostAndPort listen)) {
      Optional<SSLContext> tls = ClientTls.forPlainSockets(listen, configuration.api());
      closer.register(
          PostgresServer.listen(
              SiteConfiguration.socket(listen),
              new PostgresServer.Services(
                  logged,
                  engine::computeAlone,
                  budgets::at,
                  callers,
                  tls,
                  resources.clientMemory)));
    }
  }

  /** Takes this site's sources and policy from its new configuration, or logs why it does not. */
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
      logs.runSourcesOf(wanted);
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

  long plansRun() {
    return engine.planCounts().plans();
  }

  /** Completes with the reason if the peer has cut its links for good, and must be closed. */
  CompletableFuture<String> failure() {
    return twin.thenApply(
        member ->
            ("Another peer runs %s with the same key, as %s has found, so this one stops."
                    + " To run the site here, stop that peer first.")
                .formatted(configuration.site(), member));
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
