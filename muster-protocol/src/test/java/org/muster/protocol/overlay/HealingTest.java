package org.muster.protocol.overlay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class HealingTest {
  private final World world = new World(7);
  private final Roster roster = SeededPact.of(200).roster();
  private final Map<String, Overlay> overlays = new LinkedHashMap<>();
  private final List<String> mates =
      Cells.of(roster).members(0).stream().map(Member::site).toList();
  private final String watcher = mates.getFirst();

  @BeforeEach
  void startPact() {
    for (Member member : roster.members()) {
      Host host = world.addHost(member.site(), 20);
      overlays.put(
          member.site(),
          new Overlay(
              member.site(),
              host.loop(),
              host.transport(),
              () -> roster,
              ModelNotary.of(roster, member.site())));
    }
    overlays.values().forEach(Overlay::start);
    world.runFor(3_000);
  }

  @Test
  void oneSiteThatComesBackHasAnotherDialledAtOnce() {
    List<Cancellable> cuts = List.of(cutOff(mates.get(1)), cutOff(mates.get(2)));
    world.runFor(9_000);
    cuts.forEach(Cancellable::cancel);
    detector(watcher).takeSecondLook(mates.get(1), () -> {});
    world.runFor(1_000);
    assertThat(detector(watcher).isLinkedDirectly(mates.get(2))).isTrue();
  }

  @Test
  void itDoesNotMakeQueriesWaitForOneThatIsStillAway() {
    Cancellable cut = cutOff(mates.get(1));
    cutOff(mates.get(2));
    world.runFor(4_000);
    cut.cancel();
    for (int step = 0; step < 100; step++) {
      world.runFor(50);
      assertThat(detector(watcher).suspects(mates.get(2))).isTrue();
    }
    assertThat(detector(watcher).isLinked(mates.get(1))).isTrue();
  }

  private Cancellable cutOff(String site) {
    detector(watcher).check(site, 0);
    return world.network().cut((from, to) -> from.equals(site) || to.equals(site));
  }

  private FailureDetector detector(String site) {
    return requireNonNull(overlays.get(site)).detector();
  }
}
