package org.muster.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.lab.testpact.PactDesign;

class FleetTest {
  @Test
  void anyNumberOfMachinesShareTheSitesAndTheThinLinksEvenly() {
    int period = PactDesign.Network.WIDE_AREA.thinEvery();
    for (int machines = 1; machines <= 40; machines++) {
      Fleet fleet = new Fleet(1, Hosts.loopback(machines), 100 * machines, 1, true);
      int[] sites = new int[machines];
      int[] thin = new int[machines];
      for (int site = 0; site < fleet.founders(); site++) {
        sites[fleet.machineOf(site)]++;
        thin[fleet.machineOf(site)] += site % period == period - 1 ? 1 : 0;
      }
      assertThat(sites).containsOnly(100);
      assertThat(IntStream.of(thin).max().orElseThrow())
          .as("%d machines", machines)
          .isLessThanOrEqualTo(2 * 100 / period);
    }
  }
}
