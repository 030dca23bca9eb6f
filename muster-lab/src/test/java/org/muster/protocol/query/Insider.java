package org.muster.protocol.query;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.muster.core.attestation.Claim;
import org.muster.core.identity.Notary;
import org.muster.core.identity.SigningKey;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.roster.Charter;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteRecords;
import org.muster.core.transport.Frame;
import org.muster.lab.simulation.hostile.HostileMember;
import org.muster.lab.testpact.PactSite;
import org.muster.peer.configuration.ConfigurationFile;
import org.muster.peer.configuration.SiteConfiguration;
import org.muster.peer.enrolment.PublicFiles;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.overlay.Session;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.Attestations;
import org.muster.protocol.query.trust.QuerySignatures;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.runtime.loop.EventLoops;
import org.muster.runtime.loop.NettyLoop;
import org.muster.runtime.transport.Credentials;
import org.muster.runtime.transport.LinkSettings;
import org.muster.runtime.transport.NettyTransport;
import org.muster.runtime.transport.Tls;

/** A member gone bad: it has a stopped site's key and address, and says what a test tells it to. */
final class Insider implements AutoCloseable {
  private final EventLoops loops = new EventLoops(1);
  private final NettyLoop loop = loops.newLoop();
  private final NettyTransport transport;
  private final HostileMember hostile;
  private final Overlay overlay;
  private final Notary notary;
  private volatile Function<Query, Contribution> lie = _ -> Contribution.getDefaultInstance();

  Insider(PactSite stopped) throws IOException {
    Path folder = Path.of(stopped.command().getLast());
    SiteConfiguration site = ConfigurationFile.read(ConfigurationFile.within(folder).getFirst());
    notary = SigningKey.read(site.identity().key()).notary();
    Charter charter = Charter.parseFrom(Files.readAllBytes(site.identity().charter()));
    Directory directory = new Directory(site.site(), Roster.founding(charter));
    directory.learn(admissionsUnder(folder.resolve("..")));
    transport =
        NettyTransport.listen(
            loop,
            Tls.create(),
            new Credentials(notary, directory),
            LinkSettings.listeningOn(SiteConfiguration.socket(site.links().listen())));
    hostile = new HostileMember(transport, Set.of());
    overlay = new Overlay(site.site(), loop, hostile, directory, notary);
    QuerySignatures signatures = new QuerySignatures(overlay, notary, PlanVersion.CURRENT);
    overlay
        .calls()
        .serve(
            Procedures.CONTRIBUTE,
            (request, responder) ->
                signatures
                    .open(
                        request.getQuery(),
                        responder,
                        ContributeReply.getDefaultInstance(),
                        ContributeReply.getDefaultInstance())
                    .map(query -> ContributeReply.newBuilder().setContribution(lie.apply(query)))
                    .ifPresent(reply -> responder.reply(reply.build())));
    loop.execute(
        () -> {
          hostile.takeOver(overlay);
          overlay.start();
        });
  }

  /** The insider takes no part in gossip, so it reads the members from the pact's files. */
  private static List<SiteRecords> admissionsUnder(Path processes) throws IOException {
    List<SiteRecords> admissions = new ArrayList<>();
    try (Stream<Path> files = Files.walk(processes, 2)) {
      for (Path file : files.filter(one -> one.toString().endsWith(".admission")).toList()) {
        admissions.add(PublicFiles.records(file));
      }
    }
    return admissions;
  }

  String site() {
    return overlay.self();
  }

  HostileMember hostile() {
    return hostile;
  }

  /** As the query's asker and root, which only the smallest pacts let one peer be. */
  Appointment appoint(SignedQuery query, String aggregator) {
    Appointments appointments = new Appointments(overlay);
    return appointments.ofAggregator(query, appointments.ofRoot(query, site()), aggregator);
  }

  void contributeWith(Function<Query, Contribution> contribution) {
    lie = contribution;
  }

  SignedQuery sign(Query query) {
    return new QuerySignatures(overlay, notary, PlanVersion.CURRENT).sign(query);
  }

  Contribution sign(Query query, Contribution contribution) {
    Contribution.Rows rows = contribution.getRows();
    return contribution.toBuilder()
        .setRows(
            new Attestations(overlay, notary).signed(query, rows, Claim.digestOf(rows.getBundle())))
        .build();
  }

  Contribution demand(PactSite victim, SignedQuery query) {
    ContributeRequest request =
        ContributeRequest.newBuilder()
            .setQuery(query)
            .setAppointment(appoint(query, site()))
            .build();
    return call(victim, Procedures.CONTRIBUTE, request).getContribution();
  }

  <Q extends MessageLite, R extends MessageLite> R call(
      PactSite victim, Procedure<Q, R> procedure, Q request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    loop.execute(() -> overlay.calls().call(victim.site(), procedure, request, 0, reply::complete));
    return reply.orTimeout(1, TimeUnit.MINUTES).join();
  }

  /** Opens a session, and gives the first report that is wanted. */
  <Q extends MessageLite, R extends MessageLite> R awaitReport(
      PactSite victim, Procedure<Q, R> procedure, Q request, Predicate<R> isWanted) {
    CompletableFuture<R> wanted = new CompletableFuture<>();
    Session.Listener<R> listener =
        new Session.Listener<>() {
          @Override
          public void reported(R report) {
            if (isWanted.test(report)) {
              wanted.complete(report);
            }
          }

          @Override
          public void replied(R reply) {
            wanted.completeExceptionally(new AssertionError("The session ended with a reply"));
          }

          @Override
          public void forgotten() {
            wanted.completeExceptionally(new AssertionError("The session was forgotten"));
          }
        };
    loop.execute(
        () -> {
          Session<Q> session = overlay.calls().open(victim.site(), procedure, request, 0, listener);
          var _ = wanted.thenRun(session::cancel);
        });
    return wanted.orTimeout(1, TimeUnit.MINUTES).join();
  }

  /** Returns once the request has left, so that a later call of order 0 arrives behind it. */
  void sendRaw(PactSite victim, String procedure, ByteString body) {
    var request = Frame.Request.newBuilder().setProcedure(procedure).setBody(body);
    CompletableFuture<Boolean> left = new CompletableFuture<>();
    Frame frame = Frame.newBuilder().setRequest(request).build();
    loop.execute(() -> transport.send(victim.site(), frame, 0, () -> left.complete(true)));
    left.orTimeout(1, TimeUnit.MINUTES).join();
  }

  @Override
  public void close() {
    transport.close();
    loop.close();
    loops.close();
  }
}
