package org.muster.lab.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.Answer;
import org.muster.core.execution.EngineParts;
import org.muster.core.plan.Pass;
import org.muster.core.query.Terms;
import org.muster.core.roster.Directory;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.engine.LocalPact;
import org.muster.engine.SiteProfile;
import org.muster.lab.reference.Reference;
import org.muster.lab.reference.RowComparison;
import org.muster.protocol.ProtocolStack;
import org.muster.protocol.answers.AnswerCodec;
import org.muster.protocol.answers.AnswerLimits;
import org.muster.protocol.query.asking.PlannedQuestion;
import org.muster.protocol.query.exchange.Limits;
import org.muster.protocol.query.question.ClientQuestion;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.recovery.OwnBatches;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;
import org.muster.testkit.synthetic.SyntheticQuestion;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

/**
 * Runs the real planner and the real engine on the simulated network, so that real rows meet faults
 * that a seed can repeat. The rows of each answer are compared with a reference that runs no SQL.
 */
class RealRowsTest {
  private static final int SITES = 12;
  private static final int SEEDS = 6;
  private static final int LONGEST_OUTAGE_MILLIS = 3_000;
  private static final SeededPact PACT = SeededPact.of(SITES);

  /** The logs end in the future, so no batch is due while the test runs. */
  private static final Instant AS_OF = Instant.parse("2100-01-01T00:00:00Z");

  private static final LogDesign LOGS = new LogDesign(1, 0.02, AS_OF.toEpochMilli(), 15);
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(20_000).build();

  /** Long enough for five passes, each of which may meet a fault. */
  private static final Terms PATIENT_TERMS = TERMS.toBuilder().setDeadlineMillis(60_000).build();

  private static final int CHURN_GAP_MILLIS = 2_500;

  /** It takes every hint that it can, since these logs are too small for any to pay. */
  private static final PassPlanner EAGER =
      new PassPlanner(Margins.STANDARD, Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY);

  /**
   * So small that these rows are chunked, spilled and sealed in parts. A cell is split only if its
   * largest sites happen to reply first.
   */
  private static final Limits LIMITS = new Limits(8_000, 60_000, 30_000, 20_000);

  /** With these, cells are split in most orders of reply. */
  private static final Limits SPLITTING_LIMITS = new Limits(8_000, 60_000, 3_000, 20_000);

  private static final List<SyntheticQuestion> QUESTIONS =
      List.of(
          new SyntheticQuestion.Flagship(900, 2, false, 100),
          new SyntheticQuestion.Flagship(900, 2, true, 100),
          new SyntheticQuestion.TopTalkers(900, 22, 50),
          new SyntheticQuestion.Histogram(900, 60, 6),
          new SyntheticQuestion.SkewedJoin(900, 22),
          new SyntheticQuestion.Conversations(900));

  private final Reference reference = new Reference(LOGS);
  private final Multiset<String> pathsTaken = HashMultiset.create();

  @TempDir static Path folder;
  private static LocalPact engines;

  @BeforeAll
  static void loadTheLogs() throws Exception {
    List<SiteProfile> profiles =
        PACT.roster().members().stream()
            .sorted(Comparator.comparing(Member::site))
            .map(member -> new SiteProfile(member.site(), member.kind(), member.region()))
            .toList();
    engines = new LocalPact(folder, profiles);
    for (int site = 0; site < SITES; site++) {
      Feeder.start(engines.store(site), LOGS, SeededPact.siteName(site)).close();
    }
  }

  @AfterAll
  static void closeTheEngines() throws Exception {
    engines.close();
  }

  @Test
  void everyAnswerIsExactThoughPeersFailInTheMiddleOfIt() throws Exception {
    for (int seed = 1; seed <= SEEDS; seed++) {
      new Simulation(seed, LIMITS).run(Simulation::inOnePass);
      new Simulation(seed, SPLITTING_LIMITS).run(Simulation::inOnePass);
    }
    assertThat(pathsTaken.elementSet())
        .contains(
            "aggregator_failovers",
            "reducer_failovers",
            "root_failovers",
            "groups_split",
            "spilled_bytes");
  }

  @Test
  void scoutsAndRetriesGiveExactAnswersThoughPeersFailBetweenThePasses() throws Exception {
    for (int seed = 1; seed <= SEEDS; seed++) {
      new Simulation(seed, Limits.forHeap(1L << 30)).run(Simulation::inPasses);
    }
    assertThat(pathsTaken.elementSet())
        .contains(
            "Hinted after Scout",
            "Scout after Hinted",
            "Plain after Hinted",
            "one row announced",
            "aggregator_failovers",
            "root_failovers");
  }

  /** One seed's pact. The first site asks, and any other may fail. */
  private final class Simulation {
    private final int seed;

    private final Limits limits;
    private final World world;
    private final RandomGenerator random;
    private final List<Host> hosts = new ArrayList<>();
    private final SortedMap<Integer, ProtocolStack> peers = new TreeMap<>();

    Simulation(int seed, Limits limits) {
      this.limits = limits;
      this.seed = seed;

      this.world = new World(seed);
      this.random = world.newRandom();
      for (int site = 0; site < SITES; site++) {
        hosts.add(world.addHost(SeededPact.siteName(site)));
        start(site);
      }
    }

    void run(BiFunction<Simulation, String, QueryResult> asking) throws IOException {
      for (SyntheticQuestion question : QUESTIONS) {
        world.runFor(30_000);
        assertThat(peers.values()).allMatch(ProtocolStack::isReady);
        for (int fault = 0; fault < 3; fault++) {
          int victim = 1 + (random.nextInt(3) + 4 * fault + seed) % (SITES - 1);
          world.schedule(random.nextInt(2_000), () -> strike(victim));
        }
        check(question, asking.apply(this, question.sql()));
        peers
            .values()
            .forEach(
                peer ->
                    peer.counters()
                        .forEach((name, count) -> pathsTaken.add(name, Long.signum(count))));
      }
    }

    QueryResult inOnePass(String sql) {
      var planned =
          new PlannedQuestion(
              sql, new Planner().plan(sql, AS_OF), AS_OF.toEpochMilli(), TERMS, "analyst");
      return world.await(21_000, done -> peers.firstEntry().getValue().ask(planned, 20_000, done));
    }

    /** Faults go on for as long as the passes do. */
    QueryResult inPasses(String sql) {
      Loop loop = hosts.getFirst().loop();
      Pass first =
          new Planner().firstPass(sql, AS_OF, new CostEstimator(SiteStatistics.NONE, SITES), EAGER);
      var planner = new SteppedPlanner(loop, first, pathsTaken);
      var question = new ClientQuestion(sql, AS_OF.toEpochMilli(), PATIENT_TERMS, "analyst", 0);
      long millis = PATIENT_TERMS.getDeadlineMillis();
      Scope churn = new Scope();
      for (long after = CHURN_GAP_MILLIS; after < millis; after += CHURN_GAP_MILLIS) {
        world.schedule(
            after,
            () -> {
              if (!churn.isCancelled()) {
                strike(1 + random.nextInt(SITES - 1));
              }
            });
      }
      ProtocolStack asker = peers.firstEntry().getValue();
      QueryResult result =
          world.await(
              millis + 1_000,
              done -> asker.inquiry(question, planner, loop.now() + millis, done).start());
      churn.cancel();
      return result;
    }

    private void check(SyntheticQuestion question, QueryResult outcome) throws IOException {
      assertThat(outcome)
          .as("seed %d, %s", seed, question)
          .isInstanceOf(QueryResult.Answered.class);
      Answer answer =
          Answer.parse(AnswerCodec.open(((QueryResult.Answered) outcome).answer()).toStringUtf8());
      SortedMap<String, Long> sequences = new TreeMap<>();
      answer.manifest().covered().forEach(site -> sequences.put(site.site(), site.sequence()));
      assertThat(answer.rows()).isNotEmpty();
      assertThat(
              RowComparison.difference(reference.rows(question, AS_OF, sequences), answer.rows()))
          .as("seed %d, %s", seed, question)
          .isEmpty();
    }

    private void strike(int site) {
      Host host = hosts.get(site);
      int outage = random.nextInt(LONGEST_OUTAGE_MILLIS);
      if (!host.isUp() || host.isPaused()) {
        return;
      }
      switch (random.nextInt(3)) {
        case 0 -> {
          host.losePower();
          world.schedule(
              outage,
              () -> {
                host.restart();
                start(site);
              });
        }
        case 1 -> {
          host.pause();
          world.schedule(outage, host::resume);
        }
        default -> world.schedule(outage, world.network().partition(List.of(host.site()))::cancel);
      }
    }

    private void start(int site) {
      Host host = hosts.get(site);
      SimulatedDisk disk = host.disk();
      var storage =
          new ProtocolStack.Storage(
              disk.folder("roster"),
              disk.folder("answers"),
              disk.folder("recovery"),
              host.keyDisk(),
              new UnchangingLogs(),
              AnswerLimits.DEFAULT,
              limits);
      try {
        ProtocolStack peer =
            new ProtocolStack(
                host.loop(),
                host.transport(),
                new Directory(host.site(), PACT.roster()),
                ModelNotary.of(PACT.roster(), host.site()),
                EngineParts.of(new SteppedEngine(engines.engine(site), host.loop())),
                storage);
        peers.put(site, peer);
        peer.start(List.of());
        peer.membership().openPact();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** No site ingests or loses anything here, so its witnesses have nothing to remember. */
  private record UnchangingLogs() implements OwnBatches {
    @Override
    public Mark newest() {
      return new Mark(0, ByteString.EMPTY);
    }

    @Override
    public boolean contradicts(Mark earlier) {
      return false;
    }
  }
}
