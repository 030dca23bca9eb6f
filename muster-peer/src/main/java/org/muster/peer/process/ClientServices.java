package org.muster.peer.process;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.muster.core.query.Query;
import org.muster.core.runtime.Disk;
import org.muster.core.runtime.Release;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.progress.ListEndings;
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
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.context.ContextCalls;
import org.muster.peer.health.HealthCalls;
import org.muster.peer.health.HealthMonitor;
import org.muster.peer.http.HttpServer;
import org.muster.peer.lists.ListedQuestions;
import org.muster.peer.lists.NamedListCalls;
import org.muster.peer.lists.NamedLists;
import org.muster.peer.policy.BudgetCalls;
import org.muster.peer.policy.DeclineForecast;
import org.muster.peer.policy.Grants;
import org.muster.peer.policy.TokenShares;
import org.muster.peer.postgres.PostgresServer;
import org.muster.peer.saved.AnswerHistory;
import org.muster.peer.saved.RecordedQuestions;
import org.muster.peer.saved.SavedQuestionCalls;
import org.muster.peer.saved.SavedQuestions;
import org.muster.peer.standing.Permissions;
import org.muster.peer.standing.StandingCalls;
import org.muster.peer.standing.StandingQuestions;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.membership.Census;
import org.muster.protocol.recovery.Standing;
import org.muster.runtime.files.FileDisk;
import org.muster.runtime.transport.LinkReport;
import org.muster.runtime.transport.NettyTransport;

/** What a peer offers its own site's clients: HTTP, the PostgreSQL port, and standing questions. */
final class ClientServices {
  private static final Duration CLIENT_PATIENCE = Duration.ofSeconds(30);

  private final SiteParts parts;
  private final SiteConfiguration configuration;
  private final SharedResources resources;
  private final ProtocolStack stack;
  private final PeerQuestions questions;
  private final Closer closer;
  private final Callers callers;
  private final Routes routes;
  private final NamedLists lists;
  private final Questions logged;
  private final StandingQuestions standing;
  private final AnswerHistory history;
  private volatile Optional<SslContext> renewedTls = Optional.empty();

  /**
   * Reads the grants and the kept questions, and opens no port yet.
   *
   * @param closer is given all that must be closed, now and by {@link #serve}
   */
  ClientServices(SiteParts parts, ProtocolStack stack, PeerQuestions questions, Closer closer)
      throws IOException {
    this.parts = parts;
    this.configuration = parts.configuration();
    this.resources = parts.resources();
    this.stack = stack;
    this.questions = questions;
    this.closer = closer;
    callers = new Callers(configuration.api().tokenSha256(), TokenFile.of(configuration));
    routes = new Routes(callers);
    PseudonymCalls.addTo(routes, parts.identity().pseudonyms());
    showPolicy();
    history = new AnswerHistory(disk("answer-history"), resources.recordsThread);
    history.addTo(routes);
    Questions routed =
        new RoutedQuestions(
            ownLogs(),
            questions,
            new EarlierAnswers(
                questions, stack.overlay()::roster, RollCall.of(stack), resources.listThreads));
    questions.holdTo(
        new TokenShares(
            configuration.site(),
            parts.loop(),
            parts.ledger().meters(),
            disk("token-shares"),
            callers::percentOf));
    lists =
        closer.register(
            new NamedLists(
                disk("named-lists"),
                configuration.stateDir().resolve("uploads"),
                parts.logs().polling(),
                InstantSource.system()));
    NamedListCalls.addTo(routes, lists);
    logged =
        new ListedQuestions(
            new RecordedQuestions(parts.metrics().measure(routed, configuration.site()), history),
            lists);
    LargeRequests large = new LargeRequests(resources.listThreads);
    QueryCalls.addTo(
        routes,
        logged,
        large,
        resources.exportThreads,
        resources.pauseDetector::presumedWaitMillis);
    ListCalls.addTo(routes, large);
    ContextCalls.addTo(routes, parts.networks(), large);
    new ExportCalls(configuration.ownNetworks()).addTo(routes, logged, resources.exportThreads);
    standing =
        keepQuestions(
            new StandingPact(
                configuration.site(), parts.loop(), stack, parts.ledger().meters(), logged));
  }

  /** They are opened last, and the pact should not see a peer come that is bound to go again. */
  static void checkPorts(SiteConfiguration configuration) throws IOException {
    HttpServer.portAt(SiteConfiguration.socket(configuration.api().listen())).checkFree();
    if (configuration.sql() instanceof SiteConfiguration.Sql(HostAndPort listen)) {
      PostgresServer.portAt(SiteConfiguration.socket(listen)).checkFree();
    }
  }

  void serve(NettyTransport transport, HealthMonitor monitor) throws IOException {
    serveHttp(transport, monitor);
    serveSql();
    lists.start();
    standing.start();
    monitor.reportWatches(standing::troubles);
  }

  /** Reads the certificate's files again, and returns what gives them to new connections. */
  Runnable renewCertificate() throws IOException {
    Optional<SslContext> read =
        ClientTls.forServer(configuration.api().listen(), configuration.api());
    return () -> renewedTls = read;
  }

  private Optional<Supplier<SslContext>> tlsAt(HostAndPort listen) throws IOException {
    return ClientTls.forServer(listen, configuration.api())
        .map(first -> () -> renewedTls.orElse(first));
  }

  private LocalInquiry.Site ownLogs() {
    return new LocalInquiry.Site(
        configuration.site(),
        stack.overlay()::roster,
        parts.loop(),
        resources,
        parts.engine(),
        parts.networks(),
        parts.statistics()::forLocalQuestions,
        () -> parts.store().hasLostLogs() || stack.recovery().standing() != Standing.INTACT,
        this::auditLocal);
  }

  /** Behind a stalled disk, the question would hold its lists until the disk resumed. */
  private void auditLocal(Query query, Consumer<Boolean> mayRun) {
    if (stack.overlay().diskStalls().isStalledHere()) {
      mayRun.accept(false);
    } else {
      parts.ledger().recordLocal(query, mayRun);
    }
  }

  private void showPolicy() throws IOException {
    // Beside the key, so that a restored state folder does not revive one that was revoked.
    Grants grants =
        new Grants(
            parts.loop(),
            resources.recordsThread,
            stack.overlay()::roster,
            new FileDisk(parts.marks().resolve("grants")));
    parts.ledger().honour(grants);
    grants.addTo(routes);
    BudgetCalls.addTo(routes, stack.overlay(), parts.ledger());
    AuditCalls.addTo(routes, parts.audit(), resources.replayThreads);
    questions.foreseeDeclinesBy(new DeclineForecast(configuration.site(), parts.ledger())::of);
  }

  /** Reads the saved and the standing questions, and adds their calls. */
  private StandingQuestions keepQuestions(StandingPact pact) throws IOException {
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
                lists,
                permissions));
    SavedQuestionCalls.addTo(
        routes, saved, standing, parts.networks(), lists::attachTo, resources.recordsThread);
    StandingCalls.addTo(routes, standing, saved, resources.recordsThread);
    return standing;
  }

  private void serveHttp(NettyTransport transport, HealthMonitor monitor) throws IOException {
    PeerSite site = new PeerSite(parts.loop(), stack, transport, questions, parts.store());
    Pages.addTo(routes);
    SiteCalls.addTo(routes, site);
    HealthCalls.addTo(routes, monitor, site, parts.metrics());
    RosterCalls.addTo(routes, stack, transport, startCensus(transport));
    PeerIntake intake = new PeerIntake(parts.store(), parts.loop(), stack.recovery(), resources);
    TableCalls.Intake metered = parts.metrics().measure(intake, parts.logs().statuses());
    TableCalls.addTo(routes, metered, resources.ingestThreads);
    ShipperCalls.addTo(routes, intake, parts.logs()::shipper);
    BatchCalls.addTo(routes, intake, this::eraseMentions);
    ImportCalls.addTo(
        routes, metered, ListEndings.positionsIn(parts.store()), resources.ingestThreads);
    SourceCalls.addTo(routes, parts.logs().statuses());

    new Replays(
            configuration.site(), configuration.stateDir(), questions, parts.engine(), resources)
        .addTo(routes);
    HttpServer.Settings settings =
        new HttpServer.Settings(
            SiteConfiguration.socket(configuration.api().listen()),
            tlsAt(configuration.api().listen()),
            Files.createDirectories(configuration.stateDir().resolve("uploads")),
            CLIENT_PATIENCE,
            resources.clientMemory);
    ApiRehearsal.run(settings);
    closer.register(new HttpServer(resources.httpThreads, settings, routes)::close);
  }

  private Census startCensus(NettyTransport transport) throws IOException {
    Census census =
        new Census(
            stack.overlay(),
            disk("census"),
            Release.VERSION,
            () ->
                transport.links().stream()
                    .collect(Collectors.toMap(LinkReport::site, LinkReport::release)));
    parts.loop().execute(census::start);
    return census;
  }

  private void serveSql() throws IOException {
    if (configuration.sql() instanceof SiteConfiguration.Sql(HostAndPort listen)) {
      Optional<Supplier<SSLContext>> tls =
          tlsAt(listen).map(latest -> () -> ClientTls.forPlainSockets(latest.get()));
      closer.register(
          PostgresServer.listen(
              SiteConfiguration.socket(listen),
              new PostgresServer.Services(
                  logged,
                  parts.engine()::computeAlone,
                  new BudgetCalls(stack.overlay())::at,
                  callers,
                  tls,
                  resources.clientMemory)));
    }
  }

  private CompletableFuture<?> eraseMentions(IpAddress host) {
    return CompletableFuture.runAsync(
        () -> {
          try {
            standing.erase(host);
            history.erase(host);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        resources.recordsThread);
  }

  private Disk disk(String name) throws IOException {
    return new FileDisk(configuration.stateDir().resolve(name));
  }
}
