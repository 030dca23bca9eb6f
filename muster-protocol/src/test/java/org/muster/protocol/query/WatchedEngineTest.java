package org.muster.protocol.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.muster.core.query.Query;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.engine.WatchedEngine;
import org.muster.testkit.world.World;

class WatchedEngineTest {
  private final World world = new World(1);
  private final Loop loop = world.addHost("a").loop();
  private final NameEngine engine = new NameEngine("a", loop);
  private final WatchedEngine watched = new WatchedEngine(engine, engine, loop);

  @Test
  void oneSweepDoesNotMakeASiteSeemSlowButSeveralSlowContributionsDo() {
    contribute(100, 20);
    contribute(1, 30_000);
    assertThat(watched.contributionMillis()).isBetween(20L, 45L);

    contribute(5, 30_000);
    assertThat(watched.contributionMillis()).isGreaterThan(500);
  }

  private void contribute(int times, long millis) {
    for (int time = 0; time < times; time++) {
      engine.hold();
      watched.contribute(Query.getDefaultInstance(), 0, () -> {}, _ -> {});
      world.runFor(millis);
      engine.release();
      world.runFor(1);
    }
  }
}
