package org.muster.cli.launching;

import com.google.common.collect.Lists;
import com.google.common.net.HostAndPort;
import com.google.common.util.concurrent.Uninterruptibles;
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
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.muster.client.MusterClient;
import org.muster.client.Question;
import org.muster.client.lists.ListTable;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Charter;
import org.muster.core.roster.CharterRules;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SiteDetails;
import org.muster.core.roster.Steward;
import org.muster.peer.enrolment.NewSite;
import org.muster.peer.warming.RehearsalLogs;
import org.muster.peer.warming.RehearsalQuestions;

/** A throw-away pact on loopback, which runs the code that a peer needs for its first questions. */
record TrainingPact(List<String> configurations, List<MusterClient> clients) {
  /** A smaller pact skips some of the checks on its members. */
  private static final int SITES = 6;

  private static final int ROUNDS = 3;

  /**
   * With fewer, the planner would never choose two passes, nor the engine its ways with many
   * groups.
   */
  private static final int ADDRESSES = 200_000;

  private static final int FEW_ROWS = 2_000;
  private static final int FEW_QUESTIONS = 8;
  private static final int MOST_ATTEMPTS = 10;
  private static final Duration HISTORY = Duration.ofMinutes(12);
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
      draft.addFounders(
          new NewSite(
                  details,
                  Path.of("state"),
                  own.get(0),
                  own.get(1),
                  own.get(2),
                  List.of(),
                  RehearsalLogs.OWN_NETWORKS)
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

  /** Waits for the peers, while they live. */
  void awaitStart(BooleanSupplier alive) throws IOException, InterruptedException {
    Instant limit = Instant.now().plus(PATIENCE);
    for (MusterClient site : clients) {
      await(() -> opens(site), alive, limit);
    }
    for (MusterClient site : clients) {
      await(() -> isReady(site), alive, limit);
    }
  }

  /** Gives the peers logs, and asks them questions. */
  void exercise(boolean isThorough) throws IOException, InterruptedException {
    atEverySite(site -> giveHistory(site, isThorough ? ADDRESSES : FEW_ROWS));
    for (int round = 0; round < (isThorough ? ROUNDS : 1); round++) {
      List<Question> all = questions(HISTORY.dividedBy(round + 1));
      Collections.rotate(all, round);
      atEverySite(site -> askShare(site, isThorough ? all : all.subList(0, FEW_QUESTIONS)));
    }
  }

  /** The first site has the most, and each next one less than half as much. */
  private void giveHistory(int site, int mostFlows) throws IOException {
    RehearsalLogs logs = new RehearsalLogs(site, ADDRESSES);
    int flows = mostFlows / (1 + site * site * site + site);
    ingest(site, "flows", logs.flows(flows, HISTORY));
    if (site == 1) {
      ingest(site, "flows", logs.flood(flows, HISTORY.dividedBy(4)));
    }
    ingest(site, "firewall", logs.firewall(flows / 5, HISTORY));
    ingest(site, "blocklist", logs.blocklist(mostFlows / 40));
  }

  private void askShare(int site, List<Question> questions) throws IOException {
    RehearsalLogs logs = new RehearsalLogs(SITES + site, ADDRESSES);
    for (int next = site; next < questions.size(); next += SITES) {
      // Plans are chosen by the asker's own logs, so the larger sites ask.
      String id = ask(clients.get(site % 2), questions.get(next));
      MusterClient client = clients.get(site);
      client.fetch(id);
      client.status();
      if (next % 3 == 0) {
        ingest(site, "flows", logs.flows(500, Duration.ofSeconds(1)));
      }
    }
  }

  private static List<Question> questions(Duration span) throws IOException {
    List<Question> questions =
        new ArrayList<>(Lists.transform(RehearsalQuestions.about(span), Question::of));
    List<List<@Nullable String>> addresses =
        IntStream.range(0, 256)
            .<List<@Nullable String>>mapToObj(host -> List.of("203.0.113." + host))
            .toList();
    ListTable list = new ListTable(List.of(new ListTable.Column("ip", "inet")), addresses);
    questions.add(
        Question.of(
                "SELECT ip, count(*), max(ts) FROM flows JOIN wanted ON src_ip = ip GROUP BY 1 LIMIT 20")
            .withTables(Map.of("wanted", list)));
    return questions;
  }

  /** Returns the answer's ID. Peers that wait for their compilers may refuse, or be overloaded. */
  private static String ask(MusterClient asker, Question question) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return asker.ask(question.withDeadline(PATIENCE)).id();
      } catch (IOException failure) {
        if (attempt == MOST_ATTEMPTS) {
          throw failure;
        }
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(attempt));
      }
    }
  }

  private void ingest(int site, String table, byte[] csv) throws IOException {
    clients.get(site).ingest(table, BodyPublishers.ofByteArray(csv), UUID.randomUUID().toString());
  }

  private interface SiteStep {
    void take(int site) throws IOException;
  }

  private static void atEverySite(SiteStep step) throws IOException, InterruptedException {
    try (ExecutorService threads = Executors.newFixedThreadPool(SITES)) {
      List<Future<?>> steps = new ArrayList<>();
      for (int number = 0; number < SITES; number++) {
        int site = number;
        steps.add(
            threads.submit(
                () -> {
                  step.take(site);
                  return site;
                }));
      }
      for (Future<?> each : steps) {
        each.get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("The recording failed: " + failure.getMessage(), failure);
    }
  }

  private static void await(BooleanSupplier done, BooleanSupplier alive, Instant limit)
      throws IOException, InterruptedException {
    while (!done.getAsBoolean()) {
      if (!alive.getAsBoolean() || Instant.now().isAfter(limit)) {
        throw new IOException("The peers from which the cache is recorded did not start.");
      }
      Thread.sleep(100);
    }
  }

  private static boolean opens(MusterClient founder) {
    try {
      founder.openPact();
      return true;
    } catch (IOException notYet) {
      return false;
    }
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
