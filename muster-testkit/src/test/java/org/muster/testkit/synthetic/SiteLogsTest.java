package org.muster.testkit.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.DoubleSummaryStatistics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;

class SiteLogsTest {
  private static final long ORIGIN = 1_800_000_000_000L;
  private static final LogDesign FULL = new LogDesign(7, 1, ORIGIN, 15);

  @Test
  void theMedianSiteHasTheTargetsRowsSourcesAndSkew() {
    LongArrayList sources = sources(FULL, 0);
    Population population = new Population(FULL);
    LongOpenHashSet attackers =
        LongOpenHashSet.toSet(
            IntStream.range(0, Population.ATTACKERS).mapToLong(population::attacker));

    assertThat(sources.size()).isCloseTo(300_000, within(1));
    assertThat(new LongOpenHashSet(sources).size()).isCloseTo(20_000, within(500));
    assertThat(sources.longStream().filter(attackers::contains).count())
        .isBetween(89_000L, 91_000L);
    assertThat(sources.longStream().filter(Addresses::isVersion6).count())
        .isBetween(27_000L, 33_000L);
  }

  /** Releases are compared on these logs. The hash was taken before there were any others. */
  @Test
  void theOneWayLogsNeverChange() {
    LogDesign scenario = new LogDesign(7, 0.01, ORIGIN, 15);
    Hasher hasher = Hashing.sha256().newHasher();
    for (int site = 0; site < 3; site++) {
      SiteLogs logs = scenario.site(site);
      for (long sequence = 1; sequence <= 30; sequence++) {
        hasher.putUnencodedChars(BatchText.csv(logs, logs.batch(sequence)));
      }
    }
    assertThat(hasher.hash().toString()).startsWith("7b06a1c8ba1950982a3cbcc29fa68298");
  }

  @Test
  void theLargestSiteIsTwentyFiveTimesTheSmallest() {
    DoubleSummaryStatistics sizes =
        IntStream.range(0, 3000).mapToDouble(SiteLogs::size).summaryStatistics();
    assertThat(sizes.getMax() / sizes.getMin()).isCloseTo(25, within(0.1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWidespreadSourcesAreInTheTargetsRangeForTheirScale(boolean twoWay) {
    LogDesign hundredth =
        new LogDesign(7, 0.01, ORIGIN, 15, twoWay ? new LogDesign.TwoWay(0, 0) : null);
    Long2IntOpenHashMap sitesTouched = new Long2IntOpenHashMap();
    for (int site = 0; site < 3000; site++) {
      new LongOpenHashSet(sources(hundredth, site))
          .forEach(source -> sitesTouched.addTo(source, 1));
    }
    assertThat(sitesTouched.values().intStream().filter(sites -> sites > 40).count())
        .isBetween(300L, 1000L);
  }

  @Test
  void blocklistsOverlapWithinAndAcrossSites() {
    List<AddressBlock> first = FULL.site(1).blocklist().stream().map(Listing::network).toList();
    Set<AddressBlock> others = new HashSet<>();
    for (int site = 2; site < 12; site++) {
      FULL.site(site).blocklist().forEach(listing -> others.add(listing.network()));
    }
    assertThat(first).hasSize(20_000);
    assertThat(new HashSet<>(first).size()).isLessThan(19_500);
    assertThat(first.stream().filter(others::contains).count()).isBetween(18_000L, 18_100L);
  }

  @Test
  void batchesFollowOneAnotherWithoutGapOrOverlap() {
    LogDesign scenario = new LogDesign(7, 0.01, ORIGIN, 12);
    for (Table table : List.of(Table.FLOWS, Table.FIREWALL)) {
      long next = -72;
      for (long sequence = 1; sequence <= Batch.lastOfHistory(scenario) + 14; sequence++) {
        Batch batch = Batch.numbered(sequence, scenario);
        if (batch.table() == table) {
          assertThat(batch.firstSlice()).isEqualTo(next);
          next = batch.endSlice();
        }
      }
      assertThat(next).isEqualTo(12);
    }
  }

  @Test
  void committingEverySecondGivesTheSameRowsInMoreBatches() {
    var traffic = new LogDesign.TwoWay(0, 0);
    LogDesign rare = new LogDesign(7, 0.1, ORIGIN, 5, traffic);
    LogDesign often = new LogDesign(7, 0.1, ORIGIN, 5, traffic, 0, false, true);
    long history = Batch.lastOfHistory(rare);
    for (Table table : List.of(Table.FLOWS, Table.FIREWALL)) {
      List<String> expected = new ArrayList<>();
      List<String> found = new ArrayList<>();
      rare.site(3).scan(table, history + 7, 0, row -> expected.add(describe(row)));
      often.site(3).scan(table, history + 120, 0, row -> found.add(describe(row)));
      assertThat(found.stream().sorted().toList())
          .isNotEmpty()
          .isEqualTo(expected.stream().sorted().toList());
    }
    SiteLogs site = often.site(3);
    assertThat(site.dueMillis(site.batch(history + 23)) - site.dueMillis(site.batch(history + 1)))
        .isEqualTo(11_000);
  }

  private static String describe(Event row) {
    return row.millis() + " " + row.source() + " " + row.destination() + " " + row.sourcePort();
  }

  @Test
  void addressesAndNetworksHaveTheirUsualText() {
    long address = Addresses.version6(0x0db80001L, 0x02ff);
    assertThat(Addresses.text(address)).isEqualTo("2a00:db8:1:2:ff00::ff");
    assertThat(AddressBlock.around(address, 24, 48).text()).isEqualTo("2a00:db8:1::/48");
    assertThat(AddressBlock.around(0xCB007107L, 24, 48).text()).isEqualTo("203.0.113.0/24");
  }

  @Test
  void noQuestionComesTwiceAndTheFlagshipIsFortyPercent() {
    List<SyntheticQuestion> questions =
        Stream.generate(new QuestionMix(FULL, 3000, QuestionKind.ofAttack(), 1))
            .limit(10_000)
            .toList();
    assertThat(questions.stream().map(SyntheticQuestion::sql).distinct().count()).isEqualTo(10_000);
    assertThat(questions.stream().filter(SyntheticQuestion.Flagship.class::isInstance).count())
        .isEqualTo(4000);
  }

  private static LongArrayList sources(LogDesign scenario, int site) {
    LongArrayList sources = new LongArrayList();
    scenario
        .site(site)
        .scan(Table.FLOWS, Batch.lastOfHistory(scenario), 0, row -> sources.add(row.source()));
    return sources;
  }
}
