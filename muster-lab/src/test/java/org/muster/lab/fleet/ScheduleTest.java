package org.muster.lab.fleet;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.lab.fleet.Fault.Kind;

class ScheduleTest {
  private static final Fleet FLEET = new Fleet(3, Hosts.parse("rack0..124"), 3000, 1, true);
  private static final Churn CHURN = new Churn(5, 60_000, Churn.USUAL_KINDS, 1_200_000, 300_000);

  @Test
  void readsRangesOfHosts() {
    assertThat(Hosts.parse("a, rack9..10.example,10.0.0.1..2"))
        .containsExactly("a", "rack9.example", "rack10.example", "10.0.0.1", "10.0.0.2");
  }

  @Test
  void everySiteHasPortsOfItsOwnAndMachinesGetEqualShares() {
    assertThat(IntStream.range(0, 3300).mapToObj(FLEET::endpoints).map(at -> at.peer()))
        .doesNotHaveDuplicates();
    assertThat(
            IntStream.range(0, 3000).boxed().collect(groupingBy(FLEET::host, counting())).values())
        .hasSize(125)
        .containsOnly(24L);
  }

  @Test
  void churnHasItsRateItsAbsencesAndOneMassLoss() {
    List<Fault> faults = CHURN.schedule(FLEET, 0);

    assertThat(faults).isEqualTo(CHURN.schedule(FLEET, 0)).hasSize(20 * 150 + 150);
    assertThat(faults.stream().filter(fault -> fault.startMillis() == 300_000).count())
        .isBetween(150L, 151L);
    double meanAbsence =
        faults.stream()
            .filter(fault -> fault.kind() != Kind.JOIN && fault.startMillis() < 1_000_000)
            .mapToLong(fault -> fault.endMillis() - fault.startMillis())
            .average()
            .orElseThrow();
    assertThat(meanAbsence).isCloseTo(60_000, within(2_000.0));
    Map<Integer, Long> backAt = new HashMap<>();
    for (Fault fault : faults) {
      assertThat(fault.startMillis()).isGreaterThan(backAt.getOrDefault(fault.process(), -1L));
      backAt.put(fault.process(), fault.endMillis());
    }
  }

  @Test
  void aSiteIsHealthyOnlyWhereNoFaultTouchesTheQuestion() {
    Fleet fleet = new Fleet(1, List.of("a"), 4, 2, false);
    Health health =
        new Health(
            fleet,
            List.of(
                new Fault(Kind.CRASH, 1, 10_000, 20_000), new Fault(Kind.JOIN, 2, 12_000, 12_000)),
            15_000);

    assertThat(health.healthy(0, 9_000).stream()).containsExactly(0, 1, 2, 3);
    assertThat(health.healthy(9_000, 11_000).stream()).containsExactly(0, 1);
    assertThat(health.healthy(30_000, 31_000).stream()).containsExactly(0, 1, 4, 5);
    assertThat(health.healthy(36_000, 37_000).stream()).containsExactly(0, 1, 2, 3, 4, 5);
  }
}
