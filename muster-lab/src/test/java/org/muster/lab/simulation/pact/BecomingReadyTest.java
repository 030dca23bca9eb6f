package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.muster.core.query.Terms;
import org.muster.lab.simulation.model.Shape;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

/** Whole peers, in a pact with three founders, from their start until they are ready. */
class BecomingReadyTest {
  private final World world = new World(1);

  @Test
  void aPeerThatReachesANeighbourOnlyThroughARelayBecomesReady() {
    Pact pact = readyPact(16);
    Faults faults = new Faults(pact);
    for (Site site : pact.sites().subList(0, 6)) {
      faults.cutPair(site, pact.site(site.stack().overlay().neighbours().getLast()));
      faults.strike(site, Faults.Outage.CRASH).cancel();

      assertThat(world.runUntil(20_000, site.stack()::isReady)).as(site.name()).isTrue();
      faults.repairAll();
    }
  }

  @Test
  void mostSitesJoinWithoutEverCallingAFounderFirst() {
    Pact pact = new Pact(world, new PactSize(120, 0.01, 1));
    List<String> founders = pact.founders().stream().map(Site::name).toList();
    Set<String> calledByAFounder = new HashSet<>();
    Set<String> callers = new HashSet<>();
    world
        .network()
        .observe(
            (from, to, frame) -> {
              if (frame.hasRequest() && founders.contains(from)) {
                calledByAFounder.add(to);
              } else if (frame.hasRequest()
                  && founders.contains(to)
                  && !calledByAFounder.contains(from)
                  && !pact.site(from).stack().membership().isBootstrapped()) {
                callers.add(from);
              }
            });

    assertThat(world.runUntil(20_000, () -> isReady(pact))).isTrue();
    assertThat(callers).hasSizeLessThan(30);
  }

  @Test
  void aPeerThatHasLostItsRosterLeadsNoQueryOfOthers() {
    Pact pact = readyPact(16);
    Faults faults = new Faults(pact);
    pact.founders().forEach(faults::destroy);
    SimulatedClients clients = new SimulatedClients(world);
    Terms unmeetable = Terms.newBuilder().setMinCoverage(1).setDeadlineMillis(600).build();
    List<Site> admitted = pact.sites().subList(3, 16);
    List<Reply> replies = new ArrayList<>();

    for (Site wiped : admitted) {
      faults.loseDisk(wiped, SimulatedDisk.Backup.EMPTY).cancel();
      admitted.stream()
          .filter(asker -> !asker.equals(wiped))
          .forEach(asker -> clients.ask(asker, Shape.HISTOGRAM, unmeetable, replies::add));
      assertThat(world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
      world.runFor(5_000);
    }

    assertThat(replies)
        .filteredOn(Reply.Refused.class::isInstance)
        .hasSizeGreaterThan(100)
        .extracting(reply -> ((Reply.Refused) reply).refusal())
        .extracting(refusal -> refusal.getReached() + refusal.getMissingCount())
        .containsOnly(16);
  }

  private Pact readyPact(int sites) {
    Pact pact = new Pact(world, new PactSize(sites, 0.01, 1));
    assertThat(world.runUntil(30_000, () -> isReady(pact))).isTrue();
    return pact;
  }

  private static boolean isReady(Pact pact) {
    return pact.sites().stream().allMatch(site -> site.running().isGood());
  }
}
