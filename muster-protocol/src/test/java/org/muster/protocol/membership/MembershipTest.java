package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.testkit.SeededPact.siteName;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Records;
import org.muster.core.roster.SiteRecords;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.membership.RosterKeepers.Keeper;
import org.muster.protocol.overlay.Cells;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.SimulatedDisk;

class MembershipTest {
  @Test
  void aNewcomerJoinsWhileTwoFifthsAreDownOrStalled() {
    RosterKeepers pact = RosterKeepers.founded(1, 50);
    for (int index = 0; index < 10; index++) {
      pact.get(index).host.losePower();
      pact.get(10 + index).host.pause();
    }
    Keeper newcomer = pact.join();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();
    assertThat(pact.all().subList(20, 50)).allMatch(keeper -> keeper.knows(newcomer));
    for (int index = 0; index < 10; index++) {
      pact.get(index).restart();
      pact.get(10 + index).host.resume();
    }
    assertThat(pact.eventually(60_000, keeper -> keeper.knows(newcomer))).isTrue();
  }

  @Test
  void aReadyNewcomerIsOnAMajorityOfDisks() {
    RosterKeepers pact = RosterKeepers.founded(2, 9);
    Keeper newcomer = pact.join();
    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();

    pact.all().forEach(keeper -> keeper.host.losePower());
    pact.all().forEach(Keeper::restart);
    assertThat(pact.all().subList(0, 9))
        .filteredOn(keeper -> keeper.knows(newcomer))
        .hasSizeGreaterThan(4);
  }

  @Test
  void aFullDiskAcknowledgesNothing() {
    RosterKeepers pact = RosterKeepers.founded(3, 6);
    pact.all().subList(0, 3).forEach(keeper -> keeper.host.disk().setFull(true));
    Keeper newcomer = pact.join();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isFalse();
    pact.get(0).host.disk().setFull(false);
    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();
  }

  @Test
  void newcomersOnTheSmallSideCannotOutvoteTheRest() {
    RosterKeepers pact = RosterKeepers.founded(4, 5);
    Cancellable cut = pact.world.network().partition(pact.names(2, 5));
    List<Keeper> newcomers = List.of(pact.join(), pact.join(), pact.join(), pact.join());
    pact.world.runFor(60_000);

    assertThat(newcomers).allMatch(pact.get(0)::knows).noneMatch(Keeper::isReady);
    cut.cancel();
    assertThat(pact.eventually(30_000, Keeper::isReady)).isTrue();
  }

  @Test
  void oneFounderAdmitsManyAtOnce() {
    RosterKeepers pact = RosterKeepers.founded(5, 1);
    for (int count = 0; count < 40; count++) {
      pact.join();
    }
    assertThat(
            pact.eventually(
                30_000,
                keeper -> keeper.isReady() && keeper.directory.get().members().size() == 41))
        .isTrue();
  }

  /** Three of five stored the record. One forgets it, and meets only those that never had it. */
  @Test
  void aSiteWithAnOlderDiskIsNotReadyUntilItHasRelearned() {
    RosterKeepers pact = RosterKeepers.founded(6, 5);
    Keeper forgetful = pact.get(2);
    SimulatedDisk.Backup older = forgetful.host.disk().backUp();
    Cancellable cut = pact.world.network().partition(pact.names(3, 5));
    Keeper newcomer = pact.join();
    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isTrue();

    forgetful.host.crash();
    forgetful.host.disk().restore(older);
    cut.cancel();
    cut = pact.world.network().partition(pact.names(2, 5));
    forgetful.restart();
    assertThat(pact.world.runUntil(60_000, forgetful::isReady)).isFalse();
    assertThat(forgetful.knows(newcomer)).isFalse();

    cut.cancel();
    assertThat(pact.world.runUntil(60_000, forgetful::isReady)).isTrue();
    assertThat(forgetful.knows(newcomer)).isTrue();
  }

  /** The asker must not take it that it now has the roster that it was told of. */
  @Test
  void aSourceThatLosesItsDiskWhileBeingAskedMisleadsNobody() {
    RosterKeepers pact = RosterKeepers.founded(10, 5);
    // Cell-mates, since only neighbours gossip.
    Cells cells = Cells.of(pact.pact.roster());
    List<Keeper> mates =
        pact.all().stream()
            .filter(one -> cells.cellOf(one.site()) == cells.cellOf(siteName(0)))
            .toList();
    Keeper source = mates.get(0);
    Keeper behind = mates.get(1);
    behind.host.crash();
    assertThat(publish(pact, 0, pact.pact.admit(SeededPact.plainDetails(5)))).isTrue();
    pact.world.network().partition(List.of(behind.site(), source.site()));
    behind.restart();
    boolean[] asked = {false};
    pact.world
        .network()
        .observe(
            (_, to, frame) -> {
              if (!asked[0]
                  && to.equals(source.site())
                  && frame.getRequest().getProcedure().equals("roster.compare")) {
                asked[0] = true;
                source.host.crash();
                source.host.disk().wipe();
                source.restart();
              }
            });
    assertThat(pact.world.runUntil(60_000, () -> asked[0])).isTrue();
    pact.world.runFor(10_000);
    pact.world.network().heal();

    assertThat(pact.eventually(120_000, keeper -> keeper.directory.get().members().size() == 6))
        .isTrue();
  }

  @Test
  void aSoleFounderThatLostItsDiskDoesNotTakeItselfForThePact() {
    RosterKeepers pact = RosterKeepers.founded(11, 1);
    pact.useHellos();
    List<Keeper> admitted = List.of(pact.join(), pact.join(), pact.join(), pact.join());
    assertThat(pact.eventually(30_000, Keeper::isReady)).isTrue();
    Keeper founder = pact.get(0);
    founder.host.crash();
    founder.host.disk().wipe();
    pact.world.runFor(200_000);
    founder.restart();

    assertThat(pact.world.runUntil(60_000, founder::isReady)).isTrue();
    assertThat(admitted).allMatch(founder::knows);
  }

  @Test
  void aDamagedFileIsRefilled() {
    RosterKeepers pact = RosterKeepers.founded(7, 5);
    Keeper newcomer = pact.join();
    assertThat(pact.eventually(30_000, Keeper::isReady)).isTrue();
    Keeper victim = pact.get(1);
    victim.host.disk().names().forEach(victim.host.disk()::damage);
    victim.restart();

    assertThat(victim.knows(newcomer)).isFalse();
    assertThat(pact.world.runUntil(30_000, victim::isReady)).isTrue();
    pact.world.runFor(1_000);
    victim.restart();
    assertThat(victim.knows(newcomer)).isTrue();
  }

  @Test
  void manyAdmissionsTakeOneFileAtFirstAndOutlastAPowerCutAtEveryStep() {
    RosterKeepers pact = RosterKeepers.founded(12, 3);
    Keeper keeper = pact.get(0);
    int members = 3;
    for (int step = 0; step < 8; step++) {
      keeper.directory.learn(
          IntStream.range(members, members + 60)
              .mapToObj(index -> pact.pact.admit(SeededPact.plainDetails(index)))
              .toList());
      members += 60;
      pact.world.runFor(6_000);
      if (step == 0) {
        assertThat(keeper.host.disk().names()).containsExactly("roster-recent");
      }
      keeper.host.losePower();
      keeper.restart();
      assertThat(keeper.directory.get().members()).hasSize(members);
    }
    assertThat(keeper.host.disk().names()).hasSizeGreaterThan(Bucket.COUNT / 2);
  }

  @Test
  void theResignedAndTheExpelledLeaveEveryRoster() {
    RosterKeepers pact = RosterKeepers.founded(8, 20);
    SiteRecords resignation =
        Records.alone(
            new Records(pact.pact.charter())
                .resignation(siteName(1), 0, pact.pact.key(siteName(1))));
    SiteRecords expulsion = pact.pact.expel(siteName(2));

    assertThat(publish(pact, 1, resignation)).isTrue();
    assertThat(publish(pact, 3, expulsion)).isTrue();
    assertThat(pact.get(1).isReady()).isFalse();
    pact.world.runFor(5_000);
    assertThat(pact.all().subList(3, 20))
        .allMatch(keeper -> keeper.directory.get().members().size() == 18);
  }

  @Test
  void aLargePactStartsWithAFewCallsForEachMemberAndIdlesCheaply() {
    RosterKeepers pact = RosterKeepers.founded(9, 1_000);
    long[] rollFrames = {0};
    pact.world.network().observe((_, _, frame) -> rollFrames[0] += frame.hasRequest() ? 1 : 0);
    pact.all().forEach(Keeper::restart);
    assertThat(pact.eventually(30_000, Keeper::isReady)).isTrue();
    assertThat(rollFrames[0]).isLessThan(20_000);

    pact.world.runFor(10_000);
    rollFrames[0] = 0;
    pact.world.runFor(20_000);
    assertThat(rollFrames[0]).isLessThan(5_000);
  }

  /**
   * The promise behind a manifest's member list: at any moment, the ready sites that lack a ready
   * newcomer are no majority of the members that they know of.
   */
  @Test
  void noMajorityEverOverlooksAReadySite() {
    for (int seed = 0; seed < 150; seed++) {
      RosterKeepers pact = new RosterKeepers(seed, SeededPact.of(2 + seed % 9));
      RandomGenerator random = pact.world.newRandom();
      List<Keeper> everReady = new ArrayList<>();
      for (int step = 0; step < 25; step++) {
        disturb(pact, random);
        for (int moment = random.nextInt(1, 40); moment > 0; moment--) {
          pact.world.runFor(100);
          pact.all().stream()
              .filter(keeper -> keeper.isReady() && !everReady.contains(keeper))
              .forEach(everReady::add);
          for (Keeper joined : everReady) {
            assertThat(isOverlooked(pact, joined)).as("seed %d: %s", seed, joined.site()).isFalse();
          }
        }
      }
      pact.world.network().heal();
      pact.all().stream().filter(keeper -> !keeper.host.isUp()).forEach(Keeper::restart);
      int members = pact.all().size();
      assertThat(
              pact.eventually(
                  90_000,
                  keeper -> keeper.isReady() && keeper.directory.get().members().size() == members))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  private static void disturb(RosterKeepers pact, RandomGenerator random) {
    Keeper victim = pact.get(random.nextInt(pact.all().size()));
    switch (random.nextInt(7)) {
      case 0, 1 -> pact.join();
      case 2 -> victim.host.losePower();
      case 3 -> pact.all().stream().filter(one -> !one.host.isUp()).forEach(Keeper::restart);
      case 4 -> {
        // The promise allows for one lost disk at a time.
        if (pact.all().stream().allMatch(Keeper::isReady)) {
          victim.host.crash();
          victim.host.disk().wipe();
          victim.restart();
        }
      }
      case 5 -> pact.world.network().heal();
      default -> {
        pact.world.network().heal();
        pact.world
            .network()
            .partition(pact.names(0, 40).stream().filter(_ -> random.nextBoolean()).toList());
      }
    }
  }

  private static boolean isOverlooked(RosterKeepers pact, Keeper joined) {
    List<Keeper> unaware =
        pact.all().stream()
            .filter(keeper -> keeper.host.isUp() && keeper.isReady() && !keeper.knows(joined))
            .toList();
    long known =
        pact.all().stream()
            .filter(member -> unaware.stream().anyMatch(keeper -> keeper.knows(member)))
            .count();
    return 2L * unaware.size() > known;
  }

  private static boolean publish(RosterKeepers pact, int through, SiteRecords records) {
    return pact.world.<Boolean>await(
        30_000, done -> pact.get(through).membership.publish(records, done));
  }
}
