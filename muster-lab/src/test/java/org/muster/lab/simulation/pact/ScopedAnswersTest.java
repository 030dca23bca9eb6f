package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Audience;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.core.testing.ExpectedFailure;
import org.muster.lab.simulation.model.Shape;
import org.muster.testkit.world.World;

class ScopedAnswersTest {
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0).setDeadlineMillis(20_000).build();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void nameASiteThatJoinedWhileTheAskerWasCutOff(int seed) {
    Pact pact = new Pact(new World(seed), new PactSize(4, 0.01, 1));
    pact.world().runFor(30_000);
    Site asker = pact.admit("hospital");
    pact.world().runFor(30_000);
    Cancellable cut = pact.world().network().partition(List.of(asker.name()));
    Site newcomer = pact.admit("hospital");
    pact.world().runFor(30_000);
    assertThat(newcomer.stack().isReady()).isTrue();
    pact.world().schedule(2_000, cut::cancel);
    assertThat(ask(pact, asker, Audience.of(List.of(), List.of("hospital"), List.of())).members())
        .isEqualTo(2);
  }

  @Test
  void coverASiteThatCanOnlyDialOut() {
    Pact pact = new Pact(new World(1), new PactSize(81, 0.01, 1));
    Site hidden = pact.sites().getLast();
    hidden.host().setBlocksInbound(true);
    pact.world().runFor(90_000);
    for (Site other : pact.sites().subList(1, 80)) {
      assertThat(ask(pact, pact.sites().getFirst(), named(hidden, other)).covered())
          .as("with %s", other)
          .hasSize(2);
    }
  }

  @Test
  void coverBothEndsOfACutThatHasHealed() {
    for (int number = 2; number < 6; number++) {
      Pact pact = new Pact(new World(number), new PactSize(6, 0.01, 1));
      Site one = pact.sites().get(1);
      Site other = pact.sites().get(number);
      pact.world().runFor(30_000);
      Cancellable cut = pact.world().network().cutPair(one.name(), other.name());
      pact.world().runFor(62_000);
      cut.cancel();
      pact.world().runFor(5_000);
      assertThat(ask(pact, pact.sites().getFirst(), named(one, other)).covered()).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4_000, 7_000, 12_000})
  void coverASiteBehindACutWhileOthersReachBoth(int millisAfterTheCut) {
    assertCoveredBehindACut(millisAfterTheCut, 250, 20_000);
  }

  @ParameterizedTest
  @CsvSource({"20, 3000", "250, 5000"})
  void evenWithAShortDeadline(int longestRoundTrip, int deadline) {
    assertCoveredBehindACut(7_000, longestRoundTrip, deadline);
  }

  @Test
  void evenWithAShortDeadlineAcrossTheWorld() {
    assertCoveredBehindACut(7_000, 250, 3_000);
  }

  @Test
  @ExpectedFailure(value = "both-ends-had-to-find-a-cut", showing = "Expected size: 2 but was: 1")
  void evenIfTheCutIsNewsToBothEnds() {
    assertCoveredBehindACut(500, 250, 3_000);
  }

  private static void assertCoveredBehindACut(
      int millisAfterTheCut, int longestRoundTrip, int deadline) {
    Terms terms = TERMS.toBuilder().setDeadlineMillis(deadline).build();
    for (int seed = 0; seed < 20; seed++) {
      World world = new World(seed);
      world.network().setRoundTrips(Math.min(30, longestRoundTrip / 8), longestRoundTrip);
      Pact pact = new Pact(world, new PactSize(6, 0.01, 1));
      Site asker = pact.sites().getFirst();
      pact.world().runFor(30_000);
      for (Site other : pact.sites().subList(1, 4)) {
        var _ = pact.world().network().cutPair(asker.name(), other.name());
      }
      pact.world().runFor(millisAfterTheCut);

      assertThat(ask(pact, asker, named(asker, pact.sites().get(1)), terms).covered())
          .as("seed %d", seed)
          .hasSize(2);
    }
  }

  private static Audience named(Site one, Site other) {
    return Audience.of(List.of(one.name(), other.name()), List.of(), List.of());
  }

  private static SeenAnswer ask(Pact pact, Site asker, Audience audience) {
    return ask(pact, asker, audience, TERMS);
  }

  private static SeenAnswer ask(Pact pact, Site asker, Audience audience, Terms terms) {
    SimulatedClients clients = new SimulatedClients(pact.world());
    Reply reply =
        pact.world()
            .await(
                30_000, done -> clients.ask(asker, Shape.HISTOGRAM, audience.address(terms), done));
    assertThat(reply).isInstanceOf(Reply.Answered.class);
    return ((Reply.Answered) reply).answer();
  }
}
