package org.muster.protocol.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Expression;
import org.muster.core.plan.Literal;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.core.plan.Type.Kind;
import org.muster.core.plan.checks.Queries;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.TestPact;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.SignedQuery;

/** A real member attacks a real peer process, which must turn it away and live on. */
@Timeout(120)
class HostileMemberIT {
  @TempDir static Path folder;
  private static TestPact pact;
  private static PactSite victim;
  private static Insider insider;
  private static long victimProcess;

  /**
   * At least two of the sites share a half of the key space, and so a cell. It takes four, since a
   * site that restarts needs most of the others, and the insider answers no roll call.
   */
  @BeforeAll
  static void start() throws IOException {
    pact =
        TestPact.found(
            folder.resolve("pact"), PactDesign.of(4).withJavaOptions(List.of("-Xmx512m")));
    List<PactSite> low =
        pact.sites().stream().filter(site -> Member.idOf(site.site()) >= 0).toList();
    List<PactSite> mates =
        low.size() >= 2 ? low : pact.sites().stream().filter(site -> !low.contains(site)).toList();
    victim = mates.get(0);
    Path rules = Path.of(victim.command().getLast(), victim.site() + ".toml");
    Files.writeString(
        rules,
        Files.readString(rules)
            .replace(
                "unlimited = true",
                "unlimited = true\ncolumns = { \"flows.dst_ip\" = \"/24 /48\" }"));
    pact.start();
    victimProcess = victim.process().handle().orElseThrow().pid();
    PactSite turncoat = mates.get(1);
    turncoat.process().stop();
    insider = new Insider(turncoat);
  }

  @AfterEach
  void thePeerLivesOn() throws IOException {
    assertThat(insider.demand(victim, insider.sign(query(harmless()))).hasRows()).isTrue();
    assertThat(victim.process().handle().map(ProcessHandle::pid)).contains(victimProcess);
    assertThat(Files.readString(Path.of(victim.logFile()))).doesNotContain("ERROR");
  }

  @AfterAll
  static void stop() throws IOException {
    insider.close();
    pact.close();
  }

  @Test
  void aContributionCountsOnlyInItsSendersNameAndUnderItsSignature() {
    Contribution real = insider.demand(victim, insider.sign(query(harmless())));
    Contribution own = renamed(real, insider.site());

    insider.contributeWith(query -> insider.sign(query, own));
    assertThat(covered(collect())).contains(insider.site());

    List<Function<Query, Contribution>> lies =
        List.of(
            query -> insider.sign(query, renamed(real, victim.site())),
            query -> insider.sign(query, renamed(real, "site-9999")),
            _ -> real,
            _ -> insider.sign(query(harmless()), own),
            query -> withoutRows(insider.sign(query, own)));
    for (var lie : lies) {
      insider.contributeWith(lie);
      AggregateReport report = collect();
      assertThat(covered(report))
          .containsOnlyOnce(victim.site())
          .doesNotContain(insider.site(), "site-9999");
      assertThat(report.getMissingList())
          .anyMatch(
              site -> site.getSite().equals(insider.site()) && site.getReason() == Reason.FAILED);
    }
  }

  @Test
  void aQueryInAnotherSitesNameIsDeclined() {
    Query framed = query(harmless()).toBuilder().setAskingSite(victim.site()).build();
    assertThat(insider.demand(victim, insider.sign(framed)).getAbsent()).isEqualTo(Reason.DECLINED);
  }

  @Test
  void aSignatureThatHasPassedOnceVouchesForNoOtherQuery() {
    SignedQuery sound = insider.sign(query(harmless()));
    assertThat(insider.demand(victim, sound).hasRows()).isTrue();
    SignedQuery other = sound.toBuilder().setQuery(query(harmless()).toByteString()).build();
    assertThat(insider.demand(victim, other).getAbsent()).isEqualTo(Reason.DECLINED);
  }

  @Test
  void aReplayedQueryIsDeclinedEvenAfterARestart() throws Exception {
    Query.Builder brief = query(harmless()).toBuilder();
    brief.getTermsBuilder().setDeadlineMillis(1);
    SignedQuery recorded = insider.sign(brief.build());
    assertThat(insider.demand(victim, recorded).hasRows()).isTrue();
    Instant graceEnds = Instant.now().plusSeconds(11);

    victim.process().stop();
    pact.start(List.of(victim));
    victimProcess = victim.process().handle().orElseThrow().pid();
    Thread.sleep(Duration.between(Instant.now(), graceEnds));

    assertThat(insider.demand(victim, recorded).getAbsent()).isEqualTo(Reason.DECLINED);
  }

  @Test
  void aPlanCanNeitherReadNorWriteAFile() throws IOException {
    Path secret = Files.writeString(folder.resolve("secret"), "the crown jewels");
    Path loot = folder.resolve("loot");
    for (String quote : List.of("", "'", "\\'", "''", "\"", "\0'", "$$", "1")) {
      for (String attack :
          List.of(
              quote + " || (SELECT content FROM read_text('" + secret + "')) || " + quote,
              quote + "); COPY (SELECT 1) TO '" + loot + "'; --")) {
        Contribution text = run(constant(Kind.TEXT, Literal.newBuilder().setText(attack)));
        Contribution digits = run(constant(Kind.DECIMAL, Literal.newBuilder().setDigits(attack)));

        assertThat(
                text.hasFailure()
                    || text.getRows()
                        .getBundle()
                        .getBatches(0)
                        .getData()
                        .toStringUtf8()
                        .contains(attack))
            .as("%s is refused, or comes back as the mere text that it is", attack)
            .isTrue();
        assertThat(digits.getAbsent()).as(attack).isEqualTo(Reason.DECLINED);
        assertThat(text.toString() + digits).doesNotContain("crown jewels");
      }
    }
    assertThat(loot).doesNotExist();
  }

  /** The policy once read the forged literal as all of IPv4, while the engine read one host. */
  @Test
  void aMistypedLiteralDoesNotGetRoundAColumnRule() {
    String sql = "SELECT count(*) FROM flows WHERE dst_ip <<= '10.0.9.0/%d'";
    Plan subnet = Queries.of(sql.formatted(24)).getPlan();
    Plan host = Queries.of(sql.formatted(32)).getPlan();
    assertThat(run(subnet).hasRows()).isTrue();
    assertThat(run(host).getAbsent()).isEqualTo(Reason.DECLINED);

    List<Plan> forged =
        Queries.variants(
            subnet,
            Expression.class,
            value -> {
              Expression.Builder changed = value.toBuilder();
              if (value.getLiteral().hasNetwork()) {
                changed.getTypeBuilder().setKind(Kind.INET);
                changed.getLiteralBuilder().getNetworkBuilder().setBits(0);
              }
              return changed.build();
            });
    assertThat(forged).isNotEmpty().allMatch(plan -> run(plan).getAbsent() == Reason.DECLINED);
  }

  @Test
  void aPlanThatDoublesItsWidthAgainAndAgainIsDeclined() {
    Plan.Builder plan = harmless().toBuilder();
    plan.getStagesBuilder(0).addShared(plan.getExchanges(0).getSource());
    for (int step = 0; step < 40; step++) {
      Relation last = Relation.newBuilder().setShared(step).build();
      plan.getStagesBuilder(0).addSharedBuilder().getJoinBuilder().setLeft(last).setRight(last);
    }
    plan.getExchangesBuilder(0).getSourceBuilder().setShared(40);

    assertThat(run(plan.build()).getAbsent()).isEqualTo(Reason.DECLINED);
  }

  /** Thirty million empty messages would take several times the victim's heap. */
  @Test
  void aMessageThatUnfoldsIntoGigabytesIsDropped() {
    ByteString emptySlice = ByteString.fromHex("2200");
    ByteString megabyte = ByteString.copyFrom(Collections.nCopies(1 << 19, emptySlice));
    ByteString flat = ByteString.copyFrom(megabyte.toByteArray());

    insider.sendRaw(
        victim, Procedures.REDUCE.name(), ByteString.copyFrom(Collections.nCopies(60, flat)));
  }

  private static Contribution run(Plan plan) {
    return insider.demand(victim, insider.sign(query(plan)));
  }

  /**
   * Has the victim act as aggregator, and gives its first report in which the insider has replied.
   */
  private static AggregateReport collect() {
    SignedQuery query = insider.sign(query(harmless()));
    var request =
        AggregateRequest.newBuilder()
            .setQuery(query)
            .setAppointment(insider.appoint(query, victim.site()))
            .setGroup(Groups.of(1, Cells.prefixOf(Member.idOf(victim.site()), 1)))
            .setSealWithinMillis(60_000);
    return insider.awaitReport(
        victim,
        Procedures.AGGREGATE,
        request.build(),
        report ->
            report.getComplete()
                && report.getMissingList().stream()
                    .allMatch(site -> site.getReason() == Reason.FAILED));
  }

  private static List<String> covered(AggregateReport report) {
    return report.getSealsList().stream()
        .flatMap(seal -> seal.getCoveredList().stream())
        .map(CoveredSite::getSite)
        .toList();
  }

  private static Contribution renamed(Contribution contribution, String site) {
    Contribution.Builder changed = contribution.toBuilder();
    changed.getRowsBuilder().getSnapshotBuilder().setSite(site);
    return changed.build();
  }

  private static Contribution withoutRows(Contribution contribution) {
    Contribution.Builder changed = contribution.toBuilder();
    changed.getRowsBuilder().clearBundle();
    return changed.build();
  }

  private static Query query(Plan plan) {
    Query.Builder query =
        Query.newBuilder()
            .setKey(ThreadLocalRandom.current().nextLong())
            .setAskingSite(insider.site())
            .setIssuedAtMillis(System.currentTimeMillis())
            .setCellBits(1)
            .setPlan(plan);
    query.getTermsBuilder().setDeadlineMillis(120_000);
    return query.build();
  }

  private static Plan harmless() {
    return constant(Kind.BIGINT, Literal.newBuilder().setInteger(1));
  }

  /** Each site sends this one value. */
  private static Plan constant(Kind kind, Literal.Builder value) {
    Type type = Type.newBuilder().setKind(kind).build();
    Plan.Builder plan = Plan.newBuilder();
    plan.addStagesBuilder();
    plan.addStagesBuilder().setSingle(true).addReads(0);
    plan.getResultBuilder().setReceive(0);
    plan.addColumnsBuilder().setType(type);
    Exchange.Builder exchange = plan.addExchangesBuilder().addTypes(type);
    exchange.setDistribution(Exchange.Distribution.GATHER);
    exchange.getSourceBuilder().getValuesBuilder().addTypes(type).addRowsBuilder().addValues(value);
    return plan.build();
  }
}
