package org.muster.protocol.overlay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.World;

class CellsTest {
  private static final Roster ROSTER = SeededPact.of(3_000).roster();

  private final World world = new World(1);

  @Test
  void everyMemberIsInOneOfAboutRootNCells() {
    Cells cells = Cells.of(ROSTER);
    assertThat(cells.count()).isEqualTo(64);
    assertThat(
            IntStream.range(0, 64).boxed().flatMap(cell -> cells.members(cell).stream()).toList())
        .isEqualTo(ROSTER.members());
    assertThat(Cells.of(SeededPact.of(10).roster()).count()).isEqualTo(4);
  }

  @Test
  void theNextInRankTakesOverFromAnUnusableOwner() {
    Cells cells = Cells.of(ROSTER);
    List<Member> ranked = cells.ranked(5, 9);
    assertThat(cells.owner(5, 9, _ -> true)).contains(ranked.get(0));
    assertThat(cells.owner(5, 9, site -> !site.equals(ranked.get(0).site())))
        .contains(ranked.get(1));
  }

  @Test
  void aCharterCanMakeCellsLargerButNotSmaller() {
    assertThat(cellsOf(48, 0)).isEqualTo(8);
    assertThat(cellsOf(48, 47)).isOne();
    assertThat(cellsOf(188, 47)).isEqualTo(4);
    assertThat(cellsOf(48, 2)).isEqualTo(8);
  }

  private static int cellsOf(int sites, int cellSize) {
    return Cells.of(new SeededPact("", sites, SeededPact::plainDetails, cellSize).roster()).count();
  }

  @Test
  void theOwnersOfASlotAreNeighboursAndNobodyHasTooMany() {
    Cells cells = Cells.of(ROSTER);
    List<String> owners =
        IntStream.range(0, 64)
            .mapToObj(cell -> cells.owner(3, cell, _ -> true).orElseThrow().site())
            .toList();
    assertThat(overlay(owners.getFirst()).neighbours()).containsAll(owners.subList(1, 64));

    IntSummaryStatistics links = new IntSummaryStatistics();
    IntSummaryStatistics linksWithoutPartners = new IntSummaryStatistics();
    for (Member member : ROSTER.members()) {
      if (!member.site().equals(owners.getFirst())) {
        Set<String> neighbours = new HashSet<>(overlay(member.site()).neighbours());
        links.accept(neighbours.size());
        neighbours.removeAll(ownersOfPartnerSlots(cells, member));
        linksWithoutPartners.accept(neighbours.size());
      }
    }
    assertThat(linksWithoutPartners.getAverage()).isLessThan(100);
    assertThat(linksWithoutPartners.getMax()).isLessThan(170);
    assertThat(links.getAverage()).isLessThan(140);
    assertThat(links.getMax()).isLessThan(300);
  }

  /**
   * For each slot that the member owns, the owner of the partner slot in every other cell. These
   * links are the whole price of keeping aggregators and reducers on different peers.
   */
  private static Set<String> ownersOfPartnerSlots(Cells cells, Member member) {
    int home = cells.cellOf(member.id());
    Set<String> partners = new HashSet<>();
    for (int slot = 0; slot < cells.slots(); slot++) {
      if (cells.owner(slot, home, _ -> true).orElseThrow().equals(member)) {
        for (int cell = 0; cell < cells.count(); cell++) {
          if (cell != home) {
            partners.add(cells.owner(Cells.partnerOf(slot), cell, _ -> true).orElseThrow().site());
          }
        }
      }
    }
    return partners;
  }

  @Test
  void newcomersMoveNoSlotWhereTheirCellsHaveOwnersEnough() {
    SeededPact pact = SeededPact.of(3_000);
    Cells before = Cells.of(pact.roster());
    Cells after =
        Cells.of(
            pact.roster()
                .with(
                    IntStream.range(3_000, 3_200)
                        .mapToObj(index -> pact.admit(SeededPact.plainDetails(index)))
                        .toList()));
    for (int cell = 0; cell < before.count(); cell++) {
      for (int slot = 0;
          slot < before.slots() && before.members(cell).size() >= before.slots();
          slot++) {
        assertThat(after.owner(slot, cell, _ -> true))
            .isEqualTo(before.owner(slot, cell, _ -> true));
      }
    }
  }

  @Test
  void theSuccessorOfAStalledOwnerLinksToItsSlotAndTellsOfTheStall() {
    Roster roster = SeededPact.of(200).roster();
    Map<String, Host> hosts = new LinkedHashMap<>();
    Map<String, Overlay> overlays = new LinkedHashMap<>();
    for (Member member : roster.members()) {
      Host host = world.addHost(member.site());
      hosts.put(member.site(), host);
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
    Cells cells = Cells.of(roster);
    String owner = cells.ranked(3, 0).get(0).site();
    String successor = cells.ranked(3, 0).get(1).site();
    requireNonNull(hosts.get(owner)).pause();
    requireNonNull(overlays.get(successor)).detector().check(owner, 0);
    world.runFor(4_000);

    for (int cell = 1; cell < cells.count(); cell++) {
      var detector =
          requireNonNull(overlays.get(cells.ranked(3, cell).getFirst().site())).detector();
      assertThat(detector.isLinked(successor)).isTrue();
      assertThat(detector.suspects(owner)).isTrue();
    }
  }

  @Test
  void theNearestMembersAreThoseThatAFullSortGives() {
    Overlay overlay = overlay(SeededPact.siteName(0));
    for (long point : world.newRandom().longs(50).toArray()) {
      assertThat(overlay.nearest(point, 16))
          .isEqualTo(
              ROSTER.members().stream()
                  .sorted(
                      Comparator.comparing(member -> member.id() ^ point, Long::compareUnsigned))
                  .limit(16)
                  .toList());
    }
  }

  private Overlay overlay(String site) {
    Host host = world.addHost(site);
    return new Overlay(
        site, host.loop(), host.transport(), () -> ROSTER, ModelNotary.of(ROSTER, site));
  }
}
