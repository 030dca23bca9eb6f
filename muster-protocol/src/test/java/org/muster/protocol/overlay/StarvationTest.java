package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class StarvationTest {
  private final World world = new World(1);
  private final Host host = world.addHost("a");
  private final Starvation starvation =
      new Starvation(host.loop(), () -> List.of("b", "c", "d", "e", "f"));
  private final List<Long> announcements = new ArrayList<>();

  @Test
  void aPeerThatKeepsStallingSaysSoOnceAndIsStarvedUntilItStops() {
    stall(45, 500, 100);
    assertThat(announcements).hasSize(1);
    assertThat(announcements.getFirst()).isLessThan(6_000);
    assertThat(starvation.isStarvedHere()).isTrue();
    world.runFor(11_000);
    assertThat(starvation.isStarvedHere()).isFalse();
  }

  @Test
  void longStallsWithLittleRunningBetweenThemAreStarvation() {
    stall(4, 5_000, 150);
    assertThat(announcements).isNotEmpty();
  }

  @Test
  void rareStallsAreNoStarvation() {
    stall(10, 5_000, 5_000);
    assertThat(announcements).isEmpty();
  }

  @Test
  void aSiteIsSparedOnlyWhileItSaysSoAndFewOthersDo() {
    starvation.told("b", true);
    starvation.told("c", true);
    assertThat(starvation.singlesOut("b")).isTrue();
    assertThat(starvation.singlesOut("d")).isFalse();

    starvation.told("d", true);
    assertThat(starvation.singlesOut("c")).isFalse();

    starvation.told("b", false);
    assertThat(starvation.singlesOut("b")).isFalse();
    assertThat(starvation.singlesOut("c")).isTrue();
  }

  @Test
  void amongManyStarvedPeersNoneSendsAFrameToSaySoAndNoneIsSpared() {
    List.of("b", "c", "d").forEach(site -> starvation.told(site, true));
    stall(90, 500, 100);

    assertThat(announcements).isEmpty();
    assertThat(starvation.isStarvedHere()).isTrue();
    assertThat(starvation.singlesOutThisPeer()).isFalse();
    assertThat(starvation.singlesOut("b")).isFalse();
  }

  private void stall(int times, long pausedMillis, long runningMillis) {
    starvation.watch(() -> announcements.add(world.now()));
    for (int time = 0; time < times; time++) {
      host.pause();
      world.runFor(pausedMillis);
      host.resume();
      world.runFor(runningMillis);
    }
  }
}
