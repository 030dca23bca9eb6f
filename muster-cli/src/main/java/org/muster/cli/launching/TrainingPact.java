package org.muster.cli.launching;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.core.identity.SigningKey;
import org.muster.core.plan.Table;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.Steward;
import org.muster.core.schema.IpNetwork;
import org.muster.peer.enrolment.NewSite;
import org.muster.peer.process.Rehearsal;
import org.muster.peer.process.RehearsalLogs;

/** A throw-away pact on loopback, which runs the code that a peer needs for its first questions. */
record TrainingPact(List<String> configurations, List<MusterClient> clients) {
  private static final int SITES = 3;
  private static final int SOURCES = 30_000;
  private static final int FLOWS_A_MINUTE = 6_000;
  private static final int ROUNDS = 12;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Writes the sites' files. Nothing runs yet. */
  static TrainingPact found(Path folder) throws IOException {
    Charter.Builder draft =
        Charter.newBuilder()
            .setVersion(CharterRules.VERSION)
            .setName("training")
            .setSignaturesNeeded(1)
            .addStewards(
                Steward.newBuilder()
                    .setName("steward")
                    .setPublicKey(SigningKey.generate().publicKey()));
    List<HostAndPort> free = freeAddresses(3 * SITES);
    List<Path> homes = new ArrayList<>();
    List<MusterClient> clients = new ArrayList<>();
    for (int number = 0; number < SITES; number++) {
      Path home = folder.resolve("site-" + number);
      List<HostAndPort> own = free.subList(3 * number, 3 * number + 3);
      SiteDetails details =
          SiteDetails.newBuilder()
              .setSite("site-" + number)
              .setKind("isp")
              .setRegion("eu")
              .setAddress(own.get(0).toString())
              .setLinkMegabits(1000)
              .build();
      List<IpNetwork> networks = List.of(IpNetwork.parse(RehearsalLogs.OWN_NETWORK));
      draft.addFounders(
          new NewSite(
                  details,
                  Path.of("state"),
                  own.get(0),
                  own.get(1),
                  own.get(2),
                  List.of(),
                  networks)
              .writeInto(home));
      homes.add(home);
      String token = Files.readString(home.resolve("token")).strip();
      clients.add(new MusterClient(URI.create("http://" + own.get(1)), token));
    }
    byte[] charter = Roster.founding(draft.build()).charter().toByteArray();
    for (Path home : homes) {
      Files.write(home.resolve("charter"), charter);
    }
    return new TrainingPact(
        homes.stream().map(home -> home.resolve("muster.toml").toString()).toList(), clients);
  }

  /** Waits for the peers, while they live, and then gives them logs and asks them questions. */
  void exercise(BooleanSupplier alive) throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(PATIENCE);
    for (MusterClient site : clients) {
      while (!isReady(site)) {
        if (!alive.getAsBoolean() || Instant.now().isAfter(limit)) {
          throw new IOException("The peers from which the cache is recorded did not start.");
        }
        Thread.sleep(100);
      }
    }
    for (int round = 0; round < ROUNDS; round++) {
      for (int site = 0; site < SITES; site++) {
        RehearsalLogs logs = new RehearsalLogs(round * SITES + site, SOURCES);
        // The first round brings a history, and each later one a little more.
        Duration span = round == 0 ? Duration.ofMinutes(20) : Duration.ofSeconds(5);
        int flows = (int) (FLOWS_A_MINUTE * span.toSeconds() / 60);
        ingest(site, logs, Table.FLOWS, flows, span);
        ingest(site, logs, Table.FIREWALL, flows / 4, span);
        if (round == 0) {
          ingest(site, logs, Table.BLOCKLIST, SOURCES / 10, span);
        }
      }
      MusterClient asker = clients.get(round % SITES);
      for (String sql : Rehearsal.questions()) {
        String varied = sql.replace("'10' MINUTE", "'" + (4 + round) + "' MINUTE");
        asker.fetch(asker.ask(Question.of(varied).withDeadline(PATIENCE)).id());
      }
    }
  }

  private void ingest(int site, RehearsalLogs logs, Table table, int rows, Duration span)
      throws IOException {
    String csv = logs.csv(table, rows, span, Instant.now());
    clients
        .get(site)
        .ingest(
            table.name().toLowerCase(Locale.ROOT),
            BodyPublishers.ofString(csv),
            UUID.randomUUID().toString());
  }

  private static boolean isReady(MusterClient site) {
    try {
      return site.status().ready();
    } catch (IOException notYet) {
      return false;
    }
  }

  private static List<HostAndPort> freeAddresses(int count) throws IOException {
    List<ServerSocket> held = new ArrayList<>();
    try {
      while (held.size() < count) {
        held.add(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
      }
      return held.stream()
          .map(
              one ->
                  HostAndPort.fromParts(one.getInetAddress().getHostAddress(), one.getLocalPort()))
          .toList();
    } finally {
      for (ServerSocket socket : held) {
        socket.close();
      }
    }
  }
}
