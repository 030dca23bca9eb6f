package org.muster.sql.fuzz;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Proofs;
import org.muster.core.plan.Table;
import org.muster.core.plan.checks.ContributionBounds;
import org.muster.core.plan.checks.RelationBounds;
import org.muster.core.query.Batch;
import org.muster.core.query.Query;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.filter.FilterBuild;
import org.muster.sql.filter.FilterPlanner;
import org.muster.sql.lists.Attachments;
import org.muster.sql.passes.Pass;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.SampleLogs;

/**
 * What hostile members can and cannot do through a leased filter, as docs/security.md lists it. A
 * scanner is at all nine sites. A bot is at two when the filters are built, and later at six.
 */
final class HostileFilterTest {
  private static final int SITES = 9;
  private static final String SCANNER = "203.0.113.1";
  private static final String BOT = "203.0.113.2";
  private static final String RIGHT = "[[203.0.113.1,9],[203.0.113.2,6]]";
  private static final String SQL =
      "SELECT src_ip, count(DISTINCT site) FROM flows WHERE ts > now() - INTERVAL '15 minutes'"
          + " GROUP BY 1 HAVING count(DISTINCT site) > 4 ORDER BY 1";
  private static final FilterKind KIND =
      FilterKind.newBuilder()
          .setTable(Table.FLOWS)
          .setColumn(3)
          .setMinutes(20)
          .setMostSites(2)
          .build();
  private static final Plan BUILD = new FilterBuild(KIND).plan(SampleLogs.AS_OF);
  private static final ByteString OLDER = ByteString.copyFromUtf8("older");
  private static final ByteString NEWER = ByteString.copyFromUtf8("newer");
  private static final BitSet NOTHING = new BitSet();
  private static final BitSet EVERYTHING = new BitSet();

  static {
    EVERYTHING.set(0, FilterBitmap.BUCKETS);
  }

  private final LoadedPact pact =
      new LoadedPact(logs(site -> site < 2 ? List.of(SCANNER, BOT) : List.of(SCANNER)));

  HostileFilterTest() throws IOException {}

  @BeforeEach
  void buildHonestly() {
    BitSet honest =
        FilterBuild.bitmapOf(
            pact.run(BUILD, 1).rows().stream()
                .map(row -> row.stream().mapToLong(value -> value.asLong()).toArray())
                .toArray(long[][]::new));
    publish(OLDER, honest);
    publish(NEWER, honest);
  }

  @AfterEach
  void close() throws IOException {
    pact.close();
  }

  @Test
  void oneBuilderCannotHideAnAddress() throws IOException {
    publish(NEWER, NOTHING);
    spreadTheBot();

    assertThat(answer(afterFailedProof())).isEqualTo(RIGHT);
  }

  @Test
  void aBuilderThatFillsItsFilterOnlyMakesSitesSendMore() throws IOException {
    publish(OLDER, EVERYTHING);
    spreadTheBot();

    assertThat(answer(question())).isEqualTo(RIGHT);
  }

  /** This is a known limit. */
  @Test
  void twoBuildersInARowCanHideAnAddress() {
    publish(OLDER, NOTHING);
    publish(NEWER, NOTHING);

    assertThat(answer(question())).isEqualTo("[]");
  }

  @Test
  void oneSiteThatVouchesFalselyCannotPassAProof() throws IOException {
    spreadTheBot();
    hold(2, NEWER, EVERYTHING);

    assertThat(answer(afterFailedProof())).isEqualTo(RIGHT);
  }

  /** This is a known limit. The two sites that had the bot first keep their rows at home. */
  @Test
  void twoSuchSitesCanHideWhatWasRareAtTheBuilds() throws IOException {
    spreadTheBot();
    hold(2, NEWER, EVERYTHING);
    hold(3, NEWER, EVERYTHING);

    assertThat(answer(question())).isEqualTo("[[203.0.113.1,9]]");
  }

  @Test
  void anAggregatorAcceptsOneVouchForAnAddressFromEachSite() {
    Plan plan = question().plan();
    Exchange counts = plan.getExchanges(0);
    RelationBounds accepted = new ContributionBounds(plan).of(counts);

    assertThat(accepted.key()).containsExactly(0);
    assertThat(accepted.columns().get(counts.getWithholding().getVouch()).greatest())
        .isEqualTo(BigInteger.ONE);
  }

  private void spreadTheBot() throws IOException {
    pact.append(logs(site -> site < 6 ? List.of(BOT) : List.of(SCANNER)));
  }

  private void publish(ByteString lease, BitSet filter) {
    IntStream.range(0, SITES).forEach(site -> hold(site, lease, filter));
  }

  private void hold(int site, ByteString lease, BitSet filter) {
    Query build = Query.newBuilder().setPlan(BUILD).build();
    Batch reported = pact.engines().contribute(site, build).getRows().getBundle().getBatches(0);
    pact.engines()
        .engine(site)
        .leases()
        .hold(lease, BUILD.getExchanges(0).getTypesList(), reported, FilterBitmap.pack(filter));
  }

  private static Pass.Filtered question() {
    var leases = FilterRole.Use.newBuilder().addLeases(NEWER).addLeases(OLDER).build();
    var filters = new FilterPlanner(2, 4, 0, Map.of(KIND, leases), SampleLogs.AS_OF);
    return (Pass.Filtered)
        new Planner()
            .firstPass(
                SQL,
                Attachments.none(),
                SampleLogs.AS_OF,
                CostEstimator.TYPICAL,
                PassPlanner.NEVER,
                filters);
  }

  private Pass.Filtered afterFailedProof() {
    QueryException failure = catchThrowableOfType(QueryException.class, () -> answer(question()));
    assertThat(failure).hasMessageStartingWith(Proofs.FAILED);
    return (Pass.Filtered)
        question().retry().apply(failure.getMessage() + " (reported by site-0003)");
  }

  private String answer(Pass pass) {
    return pact.engines().run(pass.plan(), 2).replaceAll("[\"\\s]", "");
  }

  private static SampleLogs logs(IntFunction<List<String>> sources) {
    return new SampleLogs(
        IntStream.range(0, SITES).mapToObj(site -> site(site, sources.apply(site))).toList());
  }

  private static SampleLogs.Site site(int number, List<String> sources) {
    StringBuilder flows = new StringBuilder("ts,src_ip,dst_ip,proto,packets,bytes\n");
    sources.forEach(
        each -> flows.append("%s,%s,10.0.0.1,6,1,60\n".formatted(SampleLogs.AS_OF, each)));
    return new SampleLogs.Site(
        new SiteProfile("site-%04d".formatted(number), "isp", "eu"),
        ImmutableMap.of(Table.FLOWS, flows.toString()));
  }
}
