package org.muster.testing.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Terms;
import org.muster.core.roster.Directory;
import org.muster.protocol.overlay.Overlay;
import org.muster.testing.simulation.model.Shape;
import org.muster.testing.simulation.world.Host;
import org.muster.testing.simulation.world.World;

/**
 * A mute member keeps its links up and answers probes, so it is never suspected. It serves no call.
 */
class MuteMemberTest {
  private static final long READY_WITHIN_MILLIS = 120_000;
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.5).setDeadlineMillis(20_000).build();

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

  /** Each site in turn, so that it is root for some questions and custodian for others. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoOtherSiteOutOfAnAnswer(boolean onlyItsEngineHangs) {
    for (int mute = 0; mute < 12; mute++) {
      Pact pact = readyPact(12);
      Site culprit = pact.sites().get(mute);
      if (onlyItsEngineHangs) {
        culprit.model().hang();
      } else {
        makeMute(pact, culprit);
      }
      Clients clients = new Clients(pact.world());
      List<Reply> replies = new ArrayList<>();
      for (Site asker : pact.sites()) {
        if (!asker.equals(culprit)) {
          clients.ask(asker, Shape.FLAGSHIP, TERMS, replies::add);
          pact.world().runUntil(30_000, () -> clients.waiting() == 0);
        }
      }
      assertThat(replies)
          .as("while %s is mute", culprit)
          .hasSize(11)
          .allMatch(
              reply ->
                  reply instanceof Reply.Answered(Answer answer) && answer.covered().size() == 11);
    }
  }

  private static Pact readyPact(int sites) {
    Pact pact = new Pact(new World(sites), new PactSize(sites, 0.01, 1));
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
