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
      cutOff();
    } else {
      absent.forEach(site -> site.stop(false));
    }
    world.runFor(LONG_MILLIS);

    for (Site asker : pact.sites().subList(0, 8)) {
      long sentAt = world.now();
      assertThat(ask(asker)).isInstanceOf(Reply.Refused.class);
      assertThat(world.now() - sentAt).isLessThan(4_000);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1_300, 2_600, 3_900, 5_200, 6_500})
  void aLongPartitionThatHasJustHealedIsWaitedFor(int phaseMillis) {
    world.runFor(30_000);
    Cancellable cut = cutOff();
    world.runFor(LONG_MILLIS + phaseMillis);
    cut.cancel();

    assertThat(ask(pact.sites().getFirst())).isInstanceOf(Reply.Answered.class);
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

  private Cancellable cutOff() {
    return new Faults(pact).cutOff(absent, true, true);
  }

  private Reply ask(Site asker) {
    return world.await(
        30_000, done -> new SimulatedClients(world).ask(asker, Shape.HISTOGRAM, TERMS, done));
  }
}
