package org.muster.testkit.synthetic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Table;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.SiteNetworks;

class TwoWayTrafficTest {
  private static final long ORIGIN = 1_800_000_000_000L;
  private static final int SLICES_PER_DAY = 8640;
  private static final LogDesign FULL =
      new LogDesign(7, 1, ORIGIN, 15, new LogDesign.TwoWay(1, 3_000_000));
  private static final List<Flow> MEDIAN_SITE = window(0, Table.FLOWS, 0, Feeder::flow);

  @Test
  void theMedianSiteHasTheTargetsRowsSourcesAndSkew() {
    Population population = new Population(FULL);
    Set<IpAddress> attackers =
        IntStream.range(0, Population.ATTACKERS)
            .mapToObj(number -> Addresses.real(population.attacker(number)))
            .collect(Collectors.toSet());
    assertThat(MEDIAN_SITE.size()).isCloseTo(300_000, withinPercentage(2));
    assertThat(outsideSources(MEDIAN_SITE).size()).isCloseTo(20_000, withinPercentage(5));
    assertThat(MEDIAN_SITE.stream().filter(flow -> attackers.contains(flow.source())).count())
        .isCloseTo(90_000L, withinPercentage(2));
    assertThat(MEDIAN_SITE.stream().filter(flow -> flow.source().family() == 6).count())
        .isCloseTo(30_000L, withinPercentage(15));
    assertThat(window(0, Table.FIREWALL, 0, Event::millis).size())
        .isCloseTo(45_000, withinPercentage(3));
  }

  @Test
  void directionsAgreeWithTheSitesNetworksAndEachReplyFollowsItsRequest() {
    SiteNetworks networks = new SiteNetworks(FULL.site(0).networks());
    assertThat(MEDIAN_SITE)
        .allMatch(
            flow -> flow.direction() == networks.direction(flow.source(), flow.destination()));
    int[] replies =
        IntStream.range(0, MEDIAN_SITE.size())
            .filter(row -> Boolean.TRUE.equals(MEDIAN_SITE.get(row).reply()))
            .toArray();
    assertThat(replies.length).isGreaterThan(100_000);
    for (int row : replies) {
      Flow reply = MEDIAN_SITE.get(row);
      assertThat(
              MEDIAN_SITE
                  .get(row - 1)
                  .withReply(reply.packets(), reply.bytes(), reply.tcpFlags())
                  .getLast())
          .isEqualTo(reply);
    }
  }

  @Test
  void portsDestinationsAndRulesHaveLongTails() {
    List<FirewallEvent> events = window(0, Table.FIREWALL, 0, Feeder::firewallEvent);
    for (Function<FirewallEvent, ?> column :
        List.<Function<FirewallEvent, ?>>of(
            FirewallEvent::destinationPort, FirewallEvent::destination, FirewallEvent::rule)) {
      Multiset<String> values = HashMultiset.create();
      events.forEach(event -> values.add(String.valueOf(column.apply(event))));
      assertThat(values.elementSet().size()).isGreaterThan(1000);
      assertThat(values.entrySet()).anyMatch(entry -> entry.getCount() > events.size() / 40);
    }
  }

  @Test
  void everyPlantedAttackShowsWithinAQuarterOfAnHour() {
    Set<AddressBlock> involved = new HashSet<>();
    LogDesign small = new LogDesign(7, 0.001, ORIGIN, 15, new LogDesign.TwoWay(0, 0));
    small
        .site(1)
        .scan(
            new Batch(Table.FLOWS, 0, 90),
            row -> {
              if (((Conversation) row).isHostile()) {
                involved.add(AddressBlock.around(row.source(), 32, 128));
                involved.add(AddressBlock.around(row.source(), 24, 48));
              }
            });
    for (PlantedAttack attack : PlantedAttack.values()) {
      int bits = attack == PlantedAttack.SUBNET_SCAN ? 24 : 32;
      assertThat(involved).as(attack.name()).contains(new AddressBlock(attack.outsider(), bits));
    }
  }

  @Test
  void aFloodedSiteSeesMillionsOfSources() {
    LongOpenHashSet sources = new LongOpenHashSet();
    FULL.site(1).scan(new Batch(Table.FLOWS, -90, 0), row -> sources.add(row.source()));
    assertThat(sources.size()).isCloseTo(3_000_000, withinPercentage(1));
  }

  @Test
  void sourcesComeAndGoOverDays() {
    Set<IpAddress> now = outsideSources(MEDIAN_SITE);
    Set<IpAddress> hourAgo =
        outsideSources(window(0, Table.FLOWS, -SLICES_PER_DAY / 24, Feeder::flow));
    Set<IpAddress> weekAgo =
        outsideSources(window(0, Table.FLOWS, -7 * SLICES_PER_DAY, Feeder::flow));
    assertThat(Sets.intersection(now, weekAgo).size())
        .isBetween(1_000, Sets.intersection(now, hourAgo).size() - 400);
    IpAddress attacker = Addresses.real(new Population(FULL).attacker(0));
    assertThat(hourAgo.contains(attacker)).isTrue();
    assertThat(weekAgo.contains(attacker)).isFalse();
  }

  private static Set<IpAddress> outsideSources(List<Flow> flows) {
    return flows.stream()
        .filter(flow -> flow.direction() == Direction.INBOUND)
        .map(Flow::source)
        .collect(Collectors.toSet());
  }

  /** The 15 minutes before a slice. */
  private static <T> List<T> window(int site, Table table, long endSlice, Function<Event, T> copy) {
    List<T> rows = new ArrayList<>();
    FULL.site(site)
        .scan(new Batch(table, endSlice - 90, endSlice), row -> rows.add(copy.apply(row)));
    return rows;
  }
}
