package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.lab.simulation.promises.Progress;
import org.muster.lab.testpact.Enrolment;
import org.muster.testkit.world.World;

/** A site joins a cell in which no other member can be dialled, and so owns all its slots. */
class FirewalledMatesTest {
  private static final int SITES = 60;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void theyKnowTheNewcomerByTheTimeThatItIsReady(long seed) {
    World world = new World(seed);
    Pact pact = new Pact(world, new PactSize(SITES, 0.001, 1));
    Enrolment.withFewFounders(SITES)
        .firewalledHalf()
        .forEach(number -> pact.sites().get(number).host().setBlocksInbound(true));
    new Progress(pact, new SimulatedClients(world)).awaitReady();
    world.runFor(20_000);
    List<Site> mates = List.of(pact.site("site-0018"), pact.site("site-0033"));

    Site newcomer = pact.admit();
    assertThat(mates).allMatch(mate -> mate.host().blocksInbound());
    while (!newcomer.stack().membership().isReady()) {
      assertThat(world.now()).isLessThan(120_000);
      world.runFor(10);
    }

    assertThat(mates).allMatch(mate -> mate.stack().overlay().roster().knows(newcomer.name()));
  }
}
