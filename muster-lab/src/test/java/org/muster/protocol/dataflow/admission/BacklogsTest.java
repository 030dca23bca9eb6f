package org.muster.protocol.dataflow.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.lab.simulation.model.ModelEngine;
import org.muster.lab.simulation.model.ModelSite;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** One site of a large pact has reported a very long queue, and its cell-mate has heard. */
class BacklogsTest {
  private final World world = new World(1);
  private final Roster roster = SeededPact.of(80).roster();
  private final String reporter = Cells.of(roster).members(0).get(0).site();
  private final String mate = Cells.of(roster).members(0).get(1).site();
  private final Map<String, Backlogs> backlogs = new LinkedHashMap<>();
  private long queueMillis = 40_000;

  @BeforeEach
  void fallBehind() {
    for (Member member : roster.members()) {
      Host host = world.addHost(member.site());
      Overlay overlay =
          new Overlay(
              member.site(),
              host.loop(),
              host.transport(),
              () -> roster,
              ModelNotary.of(roster, member.site()));
      var model = new ModelSite(member.site(), 1, 0.01, 1, world::now);
      Backlogs own = new Backlogs(overlay, new ModelEngine(model, host.loop()));
      overlay.calls().serve(Procedures.BUSY, own::heard);
      overlay.start();
      backlogs.put(member.site(), own);
    }
    at(reporter).countAlso(() -> queueMillis);
    // An estimate counts in full only once the site has been behind for a while.
    var _ = at(reporter).ownMillis();
    world.runFor(10_000);
    at(reporter).reportOwn();
    world.runFor(1_500);
    assertThat(believedMillis()).isEqualTo(queueMillis);
  }

  @Test
  void itIsBelievedForAsLongAsTheQueueLasts() {
    world.runFor(10_000);
    assertThat(believedMillis()).isEqualTo(queueMillis);
  }

  @Test
  void itIsTakenBackOnceTheSiteHasCaughtUp() {
    queueMillis = 0;
    world.runFor(1_500);
    assertThat(believedMillis()).isZero();
  }

  private long believedMillis() {
    return at(mate).reportOf(reporter).map(Backlogs.Report::millis).orElse(0L);
  }

  private Backlogs at(String site) {
    return Objects.requireNonNull(backlogs.get(site));
  }
}
