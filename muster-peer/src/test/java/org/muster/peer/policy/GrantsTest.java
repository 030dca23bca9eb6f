package org.muster.peer.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Roster;
import org.muster.peer.saved.JsonFiles;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class GrantsTest {
  private final World world = new World(1);
  private final Host host = world.addHost("hospital");
  private final Roster roster = SeededPact.of(2).roster();

  @Test
  void aStartUnderAClockThatWasSetBackRevivesNoGrant() throws IOException {
    String asker = roster.members().getFirst().site();
    String until = Instant.ofEpochMilli(host.loop().wallClock() + 60_000).toString();
    new JsonFiles<>(host.disk(), Grant.class)
        .write(
            "one", new Grant("one", List.of(asker), List.of(), List.of(), 10, until, "operator"));
    assertThat(start().timesFor(asker)).isEqualTo(10);

    world.runFor(75_000);
    host.crash();
    host.restart();
    host.setClockError(-3_600_000);

    assertThat(start().timesFor(asker)).isOne();
  }

  private Grants start() throws IOException {
    return new Grants(host.loop(), Runnable::run, () -> roster, host.disk());
  }
}
