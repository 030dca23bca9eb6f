package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Terms;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.model.Shape;
import org.muster.testkit.world.World;

/** A fifth of a pact is out of reach, and a question asks for nine tenths. */
class VanishedSitesTest {
  private static final Terms TERMS =
      Terms.newBuilder().setMinCoverage(0.9).setDeadlineMillis(20_000).build();
  private static final long LONG_MILLIS = 400_000;

  private final Pact pact = new Pact(new World(1), new PactSize(40, 0.01, 1));
  private final World world = pact.world();
  private final List<Site> absent = pact.sites().subList(32, 40);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRefusalComesAtOnceIfTheyHaveLongBeenGone(boolean cutOff) {
    world.runFor(30_000);
    if (cutOff) {
      new Faults(pact).cutOff(absent, true, true);
    } else {
      absent.forEach(site -> site.stop(false));
    }
    world.runFor(LONG_MILLIS);

    for (Site asker : pact.sites().subList(0, 8)) {
      long sentAt = world.now();
      assertThat(ask(pact, asker)).isInstanceOf(Reply.Refused.class);
      assertThat(world.now() - sentAt).isLessThan(4_000);
    }
  }

  /** In a small pact, so few peers are retrying that a healed cut can go unnoticed for seconds. */
  @ParameterizedTest
  @ValueSource(ints = {3, 6, 40})
  void aLongPartitionThatHasJustHealedIsWaitedFor(int sites) {
    for (int phaseMillis = 0; phaseMillis < 8_000; phaseMillis += 1_100) {
      Pact divided = new Pact(new World(sites), new PactSize(sites, 0.01, 1));
      divided.world().runFor(30_000);
      Cancellable cut =
          new Faults(divided).cutOff(divided.sites().subList(sites * 4 / 5, sites), true, true);
      divided.world().runFor(LONG_MILLIS + phaseMillis);
      cut.cancel();

      assertThat(ask(divided, divided.sites().getFirst()))
          .as("healed at phase %d", phaseMillis)
          .isInstanceOf(Reply.Answered.class);
    }
  }

  @Test
  void aShortAbsenceIsWaitedFor() {
    world.runFor(30_000);
    absent.forEach(site -> site.stop(false));
    world.runFor(120_000);
    List<Reply> replies = new ArrayList<>();
    new SimulatedClients(world).ask(pact.sites().getFirst(), Shape.HISTOGRAM, TERMS, replies::add);
    world.runFor(6_000);
    absent.forEach(Site::start);
    world.runFor(15_000);

    assertThat(replies).singleElement().isInstanceOf(Reply.Answered.class);
  }

  private static Reply ask(Pact pact, Site asker) {
    World world = pact.world();
    return world.await(
        30_000, done -> new SimulatedClients(world).ask(asker, Shape.HISTOGRAM, TERMS, done));
  }
}
