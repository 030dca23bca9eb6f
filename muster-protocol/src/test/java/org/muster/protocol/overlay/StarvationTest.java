package org.muster.protocol.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class StarvationTest {
  private final World world = new World(1);
  private final Host host = world.addHost("a");
  private final Starvation starvation = new Starvation(host.loop(), () -> 6);
  private final List<Long> announcements = new ArrayList<>();

  @Test
  void aPeerThatKeepsStallingSaysSoNowAndThen() {
    stall(45, 500, 100);
    assertThat(announcements).hasSize(3);
    assertThat(announcements.getFirst()).isLessThan(6_000);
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
  void aSiteIsSparedOnlyForAWhileAndWhileFewOthersAre() {
    starvation.told("b");
    world.runFor(20_000);
    starvation.told("c");
    assertThat(starvation.singlesOut("b")).isTrue();
    assertThat(starvation.singlesOut("d")).isFalse();

    starvation.told("d");
    assertThat(starvation.singlesOut("c")).isFalse();

    world.runFor(10_000);
    assertThat(starvation.singlesOut("b")).isFalse();
    assertThat(starvation.singlesOut("c")).isTrue();
  }

  @Test
  void amongManyStarvedPeersEachSaysSoSeldomAndNoneIsSpared() {
    IntStream.range(0, 40).forEach(site -> starvation.told("site-" + site));
    stall(90, 500, 100);
    starvation.told("site-0");

    assertThat(announcements).hasSize(1);
    assertThat(starvation.isWidespread()).isTrue();
    assertThat(starvation.singlesOut("site-0")).isFalse();
    world.runFor(30_000);
    assertThat(starvation.isWidespread()).isFalse();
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
