package org.muster.protocol.scheduling.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

/** Peers are named by their places in the roster. The first one judges the others. */
class PeerLoadsTest {
  private final World world = new World(1);
  private final Roster roster = new SeededPact("loads", 8, SeededPact::plainDetails).roster();
  private final long[] contributionMillis = {20, 20, 20, 20, 20, 20, 20, 20};
  private final List<Overlay> overlays = new ArrayList<>();
  private final List<PeerLoads> loads = new ArrayList<>();

  PeerLoadsTest() {
    for (Member member : roster.members()) {
      int place = loads.size();
      Host host = world.addHost(member.site());
      var notary = new ModelNotary(member.publicKey());
      var overlay = new Overlay(member.site(), host.loop(), host.transport(), () -> roster, notary);
      loads.add(
          new PeerLoads(
              overlay,
              () -> LoadReport.newBuilder().setContributionMillis(contributionMillis[place])));
      loads.getLast().watch(() -> 0);
      overlay.listen();
      overlays.add(overlay);
    }
  }

  @Test
  void aSiteIsSlowerThanItsPartnerLongBeforeItStandsOut() {
    contributionMillis[1] = 100;
    contributionMillis[2] = 50;
    exchange();

    assertThat(judge().isSlower(site(1), site(3))).isTrue();
    assertThat(judge().isSlower(site(2), site(3))).isTrue();
    assertThat(judge().isSlower(site(2), site(1))).isFalse();
    assertThat(judge().standsOut(site(1))).isTrue();
    assertThat(judge().standsOut(site(2))).isFalse();
  }

  @Test
  void aSiteGetsItsRolesBackAsSoonAsItIsQuickAgain() {
    contributionMillis[1] = 1_000;
    exchange();
    assertThat(judge().isSlower(site(1), site(2))).isTrue();

    contributionMillis[1] = 20;
    exchange();

    assertThat(judge().isSlower(site(1), site(2))).isFalse();
  }

  @Test
  void aMemberThatClaimsToTakeNoTimeGetsNoneOfItsPartnersRoles() {
    contributionMillis[1] = 1;
    exchange();

    assertThat(judge().isSlower(site(2), site(1))).isFalse();
  }

  private void exchange() {
    for (int round = 0; round < 3; round++) {
      for (int other = 1; other < overlays.size(); other++) {
        overlays.getFirst().detector().lookAfresh(site(other));
      }
      world.runFor(1_000);
    }
  }

  private PeerLoads judge() {
    return loads.getFirst();
  }

  private String site(int place) {
    return roster.members().get(place).site();
  }
}
