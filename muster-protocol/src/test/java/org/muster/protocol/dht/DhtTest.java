package org.muster.protocol.dht;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.Set;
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
  void thePartnerTakesTheRolesOfAHolderThatHasSteppedDown() {
    assertThat(chosen(OF_FEW_CELLS, Set.of(0), Set.of())).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Set.of(0), Set.of())).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Set.of(0), Set.of(1))).isEqualTo(1);
  }

  @Test
  void amongManyCellsAStandInIsDialledOnlyIfBothHoldersAreBehindToo() {
    assertThat(chosen(OF_FEW_CELLS, Set.of(0, 1), Set.of())).isEqualTo(2);
    assertThat(chosen(OF_MANY_CELLS, Set.of(0, 1), Set.of())).isZero();
    assertThat(chosen(OF_MANY_CELLS, Set.of(0, 1), Set.of(0))).isEqualTo(1);
    assertThat(chosen(OF_MANY_CELLS, Set.of(0, 1), Set.of(0, 1))).isEqualTo(2);
  }

  private int chosen(Key key, Set<Integer> steppedDown, Set<Integer> behind) {
    Member self = roster.members().getLast();
    Host host = new World(1).addHost(self.site());
    var notary = new ModelNotary(self.publicKey());
    var overlay = new Overlay(self.site(), host.loop(), host.transport(), () -> roster, notary);
    List<String> owners = ImmutableList.copyOf(Dht.of(overlay).owners(key));
    var reputation =
        new Dht.Reputation(
            _ -> false,
            site -> steppedDown.contains(owners.indexOf(site)),
            site -> behind.contains(owners.indexOf(site)));
    return owners.indexOf(new Dht(overlay, reputation).choose(key, _ -> true).orElseThrow());
  }
}
