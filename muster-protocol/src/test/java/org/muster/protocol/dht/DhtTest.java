package org.muster.protocol.dht;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Owners are named by their ranks, of which 0 and 1 are the slot's holders. */
class DhtTest {
  private static final Key OF_FEW_CELLS = Key.inCell(1, 0, 0);
  private static final Key OF_MANY_CELLS = Key.inCell(4, 0, 0);

  private final Roster roster =
      new SeededPact(
              "owners",
              500,
              number -> SeededPact.plainDetails(number).toBuilder().setLinkMegabits(1_000).build())
          .roster();

  @Test
  void theQuickerOfTheTwoHoldersTakesTheRole() {
    assertThat(chosen(OF_FEW_CELLS, Map.of(0, 2))).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Map.of(0, 2))).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Map.of(0, 20, 1, 10))).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Map.of(1, 2))).isZero();
  }

  @Test
  void aStandInIsDialledOnlyAmongFewCellsAndIfBothHoldersAreFarSlowerThanMost() {
    assertThat(chosen(OF_FEW_CELLS, Map.of(0, 2, 1, 2))).isZero();
    assertThat(chosen(OF_FEW_CELLS, Map.of(0, 10, 1, 10))).isEqualTo(2);
    assertThat(chosen(OF_MANY_CELLS, Map.of(0, 10, 1, 10))).isZero();
  }

  /** The delays are by rank, and are 1 unless they are given. */
  private int chosen(Key key, Map<Integer, Integer> delays) {
    Member self = roster.members().getLast();
    Host host = new World(1).addHost(self.site());
    var notary = new ModelNotary(self.publicKey());
    var overlay = new Overlay(self.site(), host.loop(), host.transport(), () -> roster, notary);
    List<String> owners = ImmutableList.copyOf(Dht.of(overlay).owners(key));
    ToIntFunction<String> delay = site -> delays.getOrDefault(owners.indexOf(site), 1);
    var reputation =
        new Dht.Reputation(
            _ -> false,
            site -> delay.applyAsInt(site) > 3,
            (site, other) -> delay.applyAsInt(site) > delay.applyAsInt(other));
    return owners.indexOf(new Dht(overlay, reputation).choose(key, _ -> true).orElseThrow());
  }
}
