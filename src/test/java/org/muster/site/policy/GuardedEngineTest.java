package org.muster.site.policy;

import static java.util.concurrent.TimeUnit.HOURS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Table;
import org.muster.core.plan.Type;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.site.audit.AuditEntry;
import org.muster.site.audit.AuditEntry.Outcome;
import org.muster.site.audit.AuditFiles;
import org.muster.site.policy.Policy.Allowance;
import org.muster.testing.simulation.world.Host;
import org.muster.testing.simulation.world.World;

/** Budgets, replays and the audit log, in simulated time and with a scan that only pretends. */
class GuardedEngineTest {
  private static final Contribution DECLINED =
      Contribution.newBuilder().setAbsent(Reason.DECLINED).build();

  @TempDir Path state;
  private final World world = new World(1);
  private final Host host = world.addHost("hospital");
  private Policy policy = Policy.STANDARD;
  private Bookkeeper books;
  private Contribution scanned = rows(2_000);
  private long queueMillis;
  private long scanMillis = 5;
  private long lastKey;

  @BeforeEach
  void start() throws IOException {
    books = new Bookkeeper(host.loop(), host.disk(), AuditFiles.under(state), 1 << 20);
  }

  @Test
  void rawLogsCannotBePagedOutNotEvenAcrossARestart() throws IOException {
    for (int page = 0; page < 5; page++) {
      assertThat(ask(question("isp"))).isEqualTo(scanned);
    }
    assertThat(ask(question("isp"))).isEqualTo(DECLINED);
    assertThat(ask(question("university"))).isEqualTo(scanned);

    restart();
    world.runFor(MINUTES.toMillis(50));
    assertThat(ask(question("isp"))).isEqualTo(DECLINED);
    world.runFor(MINUTES.toMillis(11));
    assertThat(ask(question("isp"))).isEqualTo(scanned);

    scanned = rows(2_001);
    assertThat(ask(question("isp"))).isEqualTo(DECLINED);
  }

  @Test
  void aQuestionIsServedAgainUntilItsDeadlineAndNeverAfter() throws IOException {
    Query query = question("isp");
    assertThat(ask(query)).isEqualTo(scanned);
    world.runFor(15_000);
    assertThat(ask(query)).isEqualTo(scanned);

    for (long minutes : new long[] {1, 30, 45, 600}) {
      world.runFor(MINUTES.toMillis(minutes));
      assertThat(ask(query)).isEqualTo(DECLINED);
      restart();
      assertThat(ask(query)).isEqualTo(DECLINED);
      assertThat(ask(question("isp"))).isEqualTo(scanned);
    }
  }

  @Test
  void wrongClocksStopNoFreshQuestion() {
    scanned = rows(1);
    host.setClockError(MINUTES.toMillis(10));
    for (int round = 0; round < 4; round++) {
      for (long minutesOff : new long[] {10, -10, 0}) {
        assertThat(ask(question("drifting", MINUTES.toMillis(minutesOff)))).isEqualTo(scanned);
      }
      assertThat(ask(question("a day behind", -HOURS.toMillis(24)))).isEqualTo(scanned);
      assertThat(ask(question("years ahead", HOURS.toMillis(50_000)))).isEqualTo(scanned);
      world.runFor(MINUTES.toMillis(45));
    }
  }

  @Test
  void workIsLimitedAndChargedEvenWhenCancelledButWaitingIsNot() throws IOException {
    policy = policy.with(Resource.WORK_MILLIS, new Allowance(1_000, 2_500));
    scanned = rows(1);
    queueMillis = 5_000;
    scanMillis = 900;
    assertThat(ask(question("isp"))).isEqualTo(scanned);

    queueMillis = 0;
    scanMillis = 60_000;
    assertThat(ask(question("isp"))).isEqualTo(DECLINED);
    Cancellable abandoned = contribute(question("isp"), _ -> {});
    world.runFor(500);
    abandoned.cancel();

    scanMillis = 200;
    assertThat(ask(question("isp"))).isEqualTo(DECLINED);
    assertThat(audit())
        .extracting(AuditEntry::outcome)
        .containsExactly(Outcome.RELEASED, Outcome.DECLINED, Outcome.CANCELLED, Outcome.DECLINED);
  }

  @Test
  void anErrorMessageCarriesNoValueOut() throws IOException {
    scanned = Contribution.newBuilder().setFailure("invalid integer: \"10.1.2.3\"").build();

    assertThat(ask(question("isp")).getFailure()).isNotEmpty().doesNotContain("10.1.2.3");
    assertThat(audit().getFirst().reason()).contains("10.1.2.3");
  }

  @Test
  void theLogSaysWhoAskedWhatAndWhatLeft() throws IOException {
    ask(question("isp"));

    AuditEntry entry = audit().getFirst();
    assertThat(List.of(entry.asked().site(), entry.asked().analyst(), entry.asked().sql()))
        .containsExactly("isp", "alice", "SELECT 1 -- or so she says");
    assertThat(entry.release())
        .extracting("outputs")
        .isEqualTo(
            List.of(
                new AuditEntry.Output(
                    "record_rows", 2_000, List.of("flows.ts", "flows.src_ip", "flows.dst_ip"))));
  }

  @Test
  void aSiteThatCannotRecordStopsReleasing() throws IOException {
    policy = Policy.UNLIMITED;
    Files.writeString(state.resolve("audit"), "a file in the folder's place");
    int released = 0;
    while (released <= 10_000 && ask(question("isp")).hasRows()) {
      released++;
    }
    assertThat(released).isEqualTo(10_000);

    Files.delete(state.resolve("audit"));
    assertThat(audit()).hasSize(10_000);
    assertThat(ask(question("isp")).hasRows()).isTrue();
  }

  private void restart() throws IOException {
    world.runFor(2_000);
    host.crash();
    host.restart();
    start();
  }

  private List<AuditEntry> audit() throws IOException {
    world.runFor(3_000);
    List<AuditEntry> entries = new ArrayList<>();
    AuditFiles.under(state).read(Instant.EPOCH, entries::add);
    return entries;
  }

  private Contribution ask(Query query) {
    return world.await(100_000, done -> contribute(query, done));
  }

  private Cancellable contribute(Query query, Consumer<Contribution> done) {
    Examination examination = new Examination(host.loop(), policy, books, query, done);
    examination.begin(
        (_, started, finished) -> {
          host.loop().schedule(queueMillis, started);
          return host.loop().schedule(queueMillis + scanMillis, () -> finished.accept(scanned));
        });
    return examination;
  }

  private Query question(String asker) {
    return question(asker, 0);
  }

  private Query question(String asker, long clockError) {
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addExchangesBuilder()
        .addAllTypes(Collections.nCopies(3, Type.getDefaultInstance()))
        .getSourceBuilder()
        .getScanBuilder()
        .setTable(Table.FLOWS)
        .addAllColumns(List.of(1, 3, 4));
    Query.Builder query =
        Query.newBuilder()
            .setKey(++lastKey)
            .setAskingSite(asker)
            .setAnalyst("alice")
            .setSql("SELECT 1 -- or so she says")
            .setIssuedAtMillis(World.EPOCH_MILLIS + world.now() + clockError)
            .setPlan(plan);
    query.getTermsBuilder().setDeadlineMillis(20_000);
    return query.build();
  }

  private static Contribution rows(long count) {
    Contribution.Builder contribution = Contribution.newBuilder();
    contribution.getRowsBuilder().getBundleBuilder().addBatchesBuilder().setRows(count);
    return contribution.build();
  }
}
