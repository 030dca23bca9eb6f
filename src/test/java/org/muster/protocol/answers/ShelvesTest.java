package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Cancellable;
import org.muster.testing.simulation.world.Host;
import org.muster.testing.simulation.world.World;

class ShelvesTest {
  @Test
  void copiesThatNobodyWaitsForAnyMoreDoNotHoldUpTheRest() {
    World world = new World(1);
    Host host = world.addHost("keeper");
    Shelves shelves = new Shelves(host.loop(), host.disk());
    List<Integer> stored = new ArrayList<>();
    List<Cancellable> writes = new ArrayList<>();
    for (int number = 0; number < 100; number++) {
      int copy = number;
      writes.add(
          shelves.write(
              "%040x".formatted(copy), ByteString.copyFromUtf8("rows"), _ -> stored.add(copy)));
    }

    writes.subList(0, 90).forEach(Cancellable::cancel);
    world.runFor(10_000);

    assertThat(stored).hasSize(10).allMatch(copy -> copy >= 90);
    assertThat(shelves.size()).isBetween(10, 20);
    assertThat(shelves.backlogMillis()).isZero();
  }
}
