package org.muster.testing.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.roster.Directory;
import org.muster.protocol.overlay.Overlay;
import org.muster.testing.simulation.world.Host;
import org.muster.testing.simulation.world.World;

/**
 * A mute member keeps its links up and answers probes, so it is never suspected. It serves no call.
 */
class MuteMemberTest {
  private static final long READY_WITHIN_MILLIS = 120_000;

  /** Every pair is tried, so the mute one is convener, delegate, witness and keeper in turn. */
  @ParameterizedTest
  @ValueSource(ints = {4, 7, 12})
  void keepsNoOtherSiteFromBecomingReady(int sites) {
    for (int mute = 0; mute < sites; mute++) {
      for (int step = 1; step < sites; step++) {
        Pact pact = readyPact(sites);
        makeMute(pact, pact.sites().get(mute));
        Site restarted = pact.sites().get((mute + step) % sites);
        restarted.stop(false);
        restarted.start();

        assertThat(pact.world().runUntil(READY_WITHIN_MILLIS, restarted.stack()::isReady))
            .as("%s is ready while site %d is mute", restarted, mute)
            .isTrue();
      }
    }
  }

  private static Pact readyPact(int sites) {
    Pact pact = new Pact(new World(sites), new Profile(sites, 0.01, 1));
    pact.world().runFor(30_000);
    assertThat(pact.sites()).allMatch(site -> site.stack().isReady());
    return pact;
  }

  private static void makeMute(Pact pact, Site site) {
    site.stop(false);
    Host host = site.host();
    host.restart();
    Directory directory = new Directory(site.name(), pact.keys().roster());
    new Overlay(site.name(), host.loop(), host.transport(), directory).start();
    pact.world().runFor(10_000);
  }
}
