package org.muster.protocol.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.testkit.SeededPact.siteName;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.roster.Bucket;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteRecords;
import org.muster.core.roster.Statement;
import org.muster.core.roster.Steward;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.membership.RosterPeers.Replica;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;

class MembershipTest {
  @Test
  void aNewcomerJoinsWhileTwoFifthsAreDownOrStalled() {
    RosterPeers pact = RosterPeers.founded(1, 50);
    for (int index = 0; index < 10; index++) {
      pact.get(index).host.losePower();
      pact.get(10 + index).host.pause();
    }
    Replica newcomer = pact.join();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();
    assertThat(pact.all().subList(20, 50)).allMatch(replica -> replica.knows(newcomer));
    for (int index = 0; index < 10; index++) {
      pact.get(index).restart();
      pact.get(10 + index).host.resume();
    }
    assertThat(pact.eventually(60_000, replica -> replica.knows(newcomer))).isTrue();
  }

  @Test
  void aReadyNewcomerIsOnAMajorityOfDisks() {
    RosterPeers pact = RosterPeers.founded(2, 9);
    Replica newcomer = pact.join();
    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();

    pact.all().forEach(replica -> replica.host.losePower());
    pact.all().forEach(Replica::restart);
    assertThat(pact.all().subList(0, 9))
        .filteredOn(replica -> replica.knows(newcomer))
        .hasSizeGreaterThan(4);
  }

  @Test
  void aFullDiskAcknowledgesNothing() {
    RosterPeers pact = RosterPeers.founded(3, 6);
    pact.all().subList(0, 3).forEach(replica -> replica.host.disk().setFull(true));
    Replica newcomer = pact.join();

    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isFalse();
    pact.get(0).host.disk().setFull(false);
    assertThat(pact.world.runUntil(30_000, newcomer::isReady)).isTrue();
  }

  @Test
  void newcomersOnTheSmallSideCannotOutvoteTheRest() {
    RosterPeers pact = RosterPeers.founded(4, 5);
    Cancellable cut = pact.world.network().partition(pact.names(2, 5));
    List<Replica> newcomers = List.of(pact.join(), pact.join(), pact.join(), pact.join());
    pact.world.runFor(60_000);

    assertThat(newcomers).allMatch(pact.get(0)::knows).noneMatch(Replica::isReady);
    cut.cancel();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
  }

  @Test
  void oneFounderAdmitsManyAtOnce() {
    RosterPeers pact = RosterPeers.founded(5, 1);
    for (int count = 0; count < 40; count++) {
      pact.join();
    }
    assertThat(
            pact.eventually(
                30_000,
                replica -> replica.isReady() && replica.directory.get().members().size() == 41))
        .isTrue();
  }

  /** Three of five stored the record. One forgets it, and meets only those that never had it. */
  @ParameterizedTest
  @CsvSource({"3, false", "4, true", "5, false", "5, true", "6, true", "11, true"})
  void aSiteWithAnOlderDiskIsNotReadyUntilItHasRelearned(int founders, boolean marksGoBackToo) {
    assertThat(overlooksANewcomer(founders, marksGoBackToo)).isFalse();
  }

  /** Either way, it must know the newcomer once the cut has healed. */
  private static boolean overlooksANewcomer(int founders, boolean marksGoBackToo) {
    RosterPeers pact = RosterPeers.founded(6, founders);
    Replica forgetful = pact.get(founders / 2);
    pact.world.runFor(10_000);
    SimulatedDisk.Backup older = forgetful.host.disk().backUp();
    SimulatedDisk.Backup olderMarks = forgetful.host.keyDisk().backUp();
    Cancellable cut = pact.world.network().partition(pact.names(founders / 2 + 1, founders));
    Replica newcomer = pact.join();
    // The newcomer may wait for more than a bare majority, and then nobody has to know it yet.
    boolean hasJoined = pact.world.runUntil(60_000, newcomer::isReady);
    assertThat(hasJoined).isEqualTo(founders == 3 || founders % 2 == 0);

    forgetful.host.crash();
    forgetful.host.disk().restore(older);
    if (marksGoBackToo) {
      forgetful.host.keyDisk().restore(olderMarks);
    }
    cut.cancel();
    cut = pact.world.network().partition(pact.names(founders / 2, founders));
    boolean overlooks = false;
    for (int start = 0; start < 2; start++) {
      forgetful.restart();
      overlooks |= pact.world.runUntil(60_000, forgetful::isReady) && hasJoined;
    }
    assertThat(forgetful.knows(newcomer)).isFalse();

    cut.cancel();
    assertThat(pact.eventually(60_000, one -> one.isReady() && one.knows(newcomer))).isTrue();
    return overlooks;
  }

  @Test
  void anImageInAPactOfThreeOverlooksNoNewcomer() {
    assertThat(overlooksANewcomer(3, true)).isFalse();
  }

  @Test
  void anImageFromBeforeAnExpulsionOverlooksNoNewcomer() {
    assertThat(overlooksANewcomerAfterAnExpulsion()).isFalse();
  }

  private static boolean overlooksANewcomerAfterAnExpulsion() {
    RosterPeers pact = RosterPeers.founded(6, 5);
    Replica forgetful = pact.get(2);
    pact.world.runFor(10_000);
    SimulatedDisk.Backup older = forgetful.host.disk().backUp();
    SimulatedDisk.Backup olderMarks = forgetful.host.keyDisk().backUp();
    Cancellable cut = pact.world.network().partition(pact.names(3, 5));
    List<SiteRecords> expulsion = List.of(pact.pact.expel(siteName(4)));
    Membership publisher = pact.get(0).membership;
    if (pact.world.<Boolean>await(25_000, done -> publisher.mayPublish(expulsion, done))) {
      pact.get(0).directory.learn(expulsion);
      pact.world.runFor(30_000);
    }
    Replica newcomer = pact.join();
    boolean hasJoined = pact.world.runUntil(60_000, newcomer::isReady);

    forgetful.host.crash();
    forgetful.host.disk().restore(older);
    forgetful.host.keyDisk().restore(olderMarks);
    cut.cancel();
    pact.world.network().partition(pact.names(2, 5));
    forgetful.restart();
    boolean isReady = pact.world.runUntil(60_000, forgetful::isReady);

    boolean overlooks = hasJoined && isReady && !forgetful.knows(newcomer);

    pact.world.network().heal();
    assertThat(pact.world.runUntil(60_000, () -> forgetful.knows(newcomer))).isTrue();
    return overlooks;
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "4, 1", "5, 1", "6, 2", "7, 2"})
  void aNewcomerJoinsWhileSomeAreDown(int founders, int down) {
    RosterPeers pact = RosterPeers.founded(6, founders);
    pact.all().subList(0, down).forEach(founder -> founder.host.crash());

    assertThat(pact.world.runUntil(60_000, pact.join()::isReady)).isTrue();
  }

  @Test
  void aMinorityDoesNotGoOnWithoutANewcomerThatJoinedBehindTheCut() {
    RosterPeers pact = RosterPeers.founded(6, 3);
    pact.world.network().partition(pact.names(0, 1));
    pact.world.runUntil(60_000, pact.join()::isReady);
    List<SiteRecords> records = pact.names(1, 3).stream().map(pact.pact::expel).toList();

    assertThat(
            pact.world.<Boolean>await(
                25_000, done -> pact.get(0).membership.mayPublish(records, done)))
        .isFalse();
  }

  @Test
  void itGoesOnIfTheStewardsCloseTheRosterAndThatNewcomerIsThenNoMemberAnywhere() {
    RosterPeers pact = RosterPeers.founded(6, 3);
    pact.world.network().partition(pact.names(0, 1));
    Replica newcomer = pact.join();
    assertThat(pact.world.runUntil(60_000, newcomer::isReady)).isTrue();
    List<SiteRecords> keepingIt = expelAndKeep(pact, pact.names(1, 3), newcomer);
    List<SiteRecords> closing = expelAndKeep(pact, pact.names(1, 3), pact.get(0));
    Membership cutOff = pact.get(0).membership;

    assertThat(pact.world.<Boolean>await(25_000, done -> cutOff.mayPublish(keepingIt, done)))
        .isFalse();
    assertThat(pact.world.<Boolean>await(25_000, done -> cutOff.mayPublish(closing, done)))
        .isTrue();
    assertThat(newcomer.directory.get().with(closing).members())
        .extracting(Member::site)
        .containsExactly(siteName(0));
  }

  /** Nothing signs them, so a member must not be able to plant them at another site. */
  @Test
  void noRosterHoldsTheHintsOfAStewardsFile() {
    SeededPact pact = SeededPact.of(3);
    SiteRecords admission = pact.admit(SeededPact.plainDetails(3));
    SiteRecords hinted =
        admission.toBuilder()
            .addExpelledSites(siteName(0))
            .addRoster(pact.expel(siteName(1)))
            .build();

    assertThat(pact.roster().with(List.of(hinted)).recordsOf(siteName(3)))
        .isEqualTo(pact.roster().with(List.of(admission)).recordsOf(siteName(3)));
  }

  @ParameterizedTest
  @CsvSource({"3, 1, true", "4, 3, false", "4, 4, true", "6, 1, false", "6, 6, true"})
  void aMinorityMayExpelOnlyAllTheSilentAtOnce(int silent, int expelled, boolean allowed) {
    RosterPeers pact = RosterPeers.founded(6, 7);
    pact.world.network().partition(pact.names(0, silent));
    List<SiteRecords> records = expelAndKeep(pact, pact.names(0, expelled), pact.get(6));

    assertThat(
            pact.world.<Boolean>await(
                25_000, done -> pact.get(6).membership.mayPublish(records, done)))
        .isEqualTo(allowed);
  }

  /** The asker must not conclude that it now has the roster that it was told of. */
  @Test
  void aSourceThatLosesItsDiskWhileBeingAskedMisleadsNobody() {
    RosterPeers pact = RosterPeers.founded(10, 5);
    // The two are cell-mates, because only neighbours gossip.
    Cells cells = Cells.of(pact.pact.roster());
    List<Replica> mates =
        pact.all().stream()
            .filter(one -> cells.cellOf(one.site()) == cells.cellOf(siteName(0)))
            .toList();
    Replica source = mates.get(0);
    Replica behind = mates.get(1);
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

    assertThat(pact.eventually(120_000, replica -> replica.directory.get().members().size() == 6))
        .isTrue();
  }

  @Test
  void aSoleFounderThatLostItsDiskDoesNotTakeItselfForThePact() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    pact.useHellos();
    List<Replica> admitted = List.of(pact.join(), pact.join(), pact.join(), pact.join());
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    Replica founder = pact.get(0);
    founder.host.crash();
    founder.host.disk().wipe();
    pact.world.runFor(200_000);
    founder.restart();

    assertThat(pact.world.runUntil(60_000, founder::isReady)).isTrue();
    assertThat(admitted).allMatch(founder::knows);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "3, false", "3, true"})
  void foundersThatLostTheirRostersAreNotThePactHoweverLongTheyAreCutOff(
      int count, boolean earlyBackup) {
    RosterPeers pact = RosterPeers.founded(11, count);
    pact.useHellos();
    pact.world.runFor(1_000);
    List<Replica> founders = pact.all();
    var backups = founders.stream().map(founder -> founder.host.disk().backUp()).toList();
    List<Replica> admitted = List.of(pact.join(), pact.join(), pact.join(), pact.join());
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    pact.world.runFor(10_000);
    var cut = pact.world.network().partition(pact.names(0, count));
    for (int index = 0; index < count; index++) {
      Replica founder = founders.get(index);
      founder.host.crash();
      founder.host.disk().wipe();
      if (earlyBackup) {
        founder.host.disk().restore(backups.get(index));
      }
    }
    founders.forEach(Replica::restart);

    assertThat(pact.world.runUntil(120_000, pact.get(0)::isReady)).isFalse();
    assertThat(pact.get(0).membership.awaitsFormerMembers()).isTrue();
    cut.cancel();
    assertThat(pact.eventually(60_000, Replica::isReady)).isTrue();
    assertThat(admitted).allMatch(pact.get(0)::knows);
  }

  @Test
  void aSoleFounderThatLostItsMarksTooIsNotThePact() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndCutOffFounder(pact);
    founder.host.keyDisk().wipe();
    founder.restartWithEmptyDisk();

    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
    founder.restart();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {6_000, 11_000, 25_000, 200_000, 207_000, 214_000})
  void aSoleFounderWhoseMachineWentBackInTimeIsDialledBeforeItIsReady(int awayMillis) {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndTurnBackFoundersMachine(pact);
    pact.world.runFor(awayMillis);
    founder.restart();

    assertThat(pact.world.runUntil(60_000, founder::isReady)).isTrue();
    assertThat(pact.all()).allMatch(founder::knows);
  }

  @Test
  void aSoleFounderWhoseMachineWentBackInTimeIsNotThePactWhileItIsCutOff() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndTurnBackFoundersMachine(pact);
    pact.world.network().partition(pact.names(0, 1));
    founder.restart();

    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "1, 2"})
  void aPactThatHasLostEveryRosterStartsAgainAtTheWordOfOneFounder(int founders, int admitted) {
    RosterPeers pact = RosterPeers.founded(11, founders);
    pact.useHellos();
    for (int joined = 0; joined < admitted; joined++) {
      pact.join();
    }
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    pact.world.runFor(10_000);
    pact.all().forEach(Replica::restartWithEmptyDisk);
    assertThat(pact.world.runUntil(20_000, pact.get(0)::isReady)).isFalse();

    pact.get(0).membership.openPact();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
  }

  @Test
  void openingThePactDoesNotMakeAFounderAllOfItWhileItsMarksShowOthers() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndCutOffFounder(pact);
    founder.restartWithEmptyDisk();
    pact.world.runFor(20_000);

    founder.membership.openPact();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @Test
  void aFounderThatWentBackToWhenItWasAloneGetsNoVoteByRestartingBesideANewcomer() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndTurnBackFoundersMachine(pact);
    pact.world.network().partition(pact.names(1, pact.all().size()));
    founder.restart();
    Replica newcomer = pact.join();
    pact.world.runFor(20_000);
    founder.restart();
    pact.world.runFor(20_000);

    assertThat(founder.knows(newcomer)).isTrue();
    assertThat(List.of(founder, newcomer)).noneMatch(Replica::isReady);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 5, 80})
  void foundersWithNothingOnTheirMachinesWaitUntilOneOfThemOpensThePact(int founders) {
    RosterPeers pact = RosterPeers.founded(11, founders);
    pact.all().forEach(founder -> founder.host.crash());
    pact.all().forEach(founder -> founder.host.keyDisk().wipe());
    pact.all().forEach(Replica::restartWithEmptyDisk);
    pact.world.runFor(20_000);
    pact.all().forEach(Replica::restart);
    pact.world.runFor(20_000);
    assertThat(pact.all())
        .noneMatch(Replica::isReady)
        .allMatch(one -> one.membership.awaitsOpening());

    assertThat(pact.get(0).membership.openPact()).isTrue();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
  }

  @Test
  void norOneWhoseOwnMoveIsAmongItsRecords() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = growAndCutOffFounder(pact);
    founder.restartWithEmptyDisk();
    founder.directory.learn(List.of(move(pact, founder)));
    pact.world.runFor(20_000);

    founder.membership.openPact();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @Test
  void aFounderThatHadMovedIsNotThePactWithADiskFromWhenItWasAlone() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = pact.get(0);
    founder.directory.learn(List.of(move(pact, founder)));
    pact.world.runFor(10_000);
    SimulatedDisk.Backup alone = founder.host.disk().backUp();
    growAndCutOffFounder(pact);
    founder.host.crash();
    founder.host.disk().restore(alone);
    founder.restart();

    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @Test
  void norOneWhoseMarksCouldNotBeWrittenAtFirst() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = pact.get(0);
    pact.world.runFor(10_000);
    SimulatedDisk.Backup alone = founder.host.disk().backUp();
    founder.host.keyDisk().setFull(true);
    growAndCutOffFounder(pact);
    pact.world.runFor(10_000);
    founder.host.keyDisk().setFull(false);
    pact.world.runFor(10_000);
    founder.host.crash();
    founder.host.disk().restore(alone);
    founder.restart();

    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @Test
  void norOneWithADiskFromBeforeASiteReturned() {
    RosterPeers pact = RosterPeers.founded(11, 2);
    Replica founder = pact.get(0);
    pact.get(1).host.crash();
    founder.directory.learn(List.of(resignation(pact, 1)));
    pact.world.runFor(10_000);
    SimulatedDisk.Backup alone = founder.host.disk().backUp();
    founder.directory.learn(List.of(pact.pact.admit(SeededPact.plainDetails(1), 7)));
    pact.world.runFor(10_000);
    founder.host.crash();
    founder.host.disk().restore(alone);
    founder.restart();

    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
  }

  @Test
  void membersWhoseDisksWentBackTogetherAreNotThePactThatTheyOnceWere() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    pact.useHellos();
    pact.join();
    pact.world.runFor(20_000);
    List<Replica> first = pact.all();
    var backups = first.stream().map(one -> one.host.disk().backUp()).toList();
    IntStream.range(0, 5).forEach(_ -> pact.join());
    pact.world.runFor(20_000);
    Cancellable cut = pact.world.network().partition(pact.names(0, 2));
    for (int index = 0; index < 2; index++) {
      first.get(index).host.crash();
      first.get(index).host.disk().restore(backups.get(index));
    }
    first.forEach(Replica::restart);
    pact.world.runFor(20_000);
    first.forEach(one -> one.membership.openPact());
    pact.world.runFor(20_000);
    assertThat(first).noneMatch(Replica::isReady);

    cut.cancel();
    assertThat(pact.eventually(60_000, Replica::isReady)).isTrue();
  }

  @Test
  void aWipedFounderRemembersWhoWasExpelled() {
    RosterPeers pact = RosterPeers.founded(11, 3);
    Replica founder = pact.get(0);
    List<Replica> expelled = pact.all().subList(1, 3);
    pact.useHellos();
    IntStream.range(0, 3).forEach(_ -> pact.join());
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    expelled.forEach(one -> one.host.crash());
    expelled.forEach(one -> publish(pact, 0, pact.pact.expel(one.site())));
    pact.world.runFor(10_000);
    pact.world.network().partition(pact.names(0, 3));
    founder.restartWithEmptyDisk();
    for (Replica one : expelled) {
      one.host.disk().wipe();
      one.host.keyDisk().wipe();
      one.restart();
    }

    assertThat(pact.world.runUntil(30_000, founder::isReady)).isFalse();
  }

  @Test
  void aWipedSiteRemembersWhoTheStewardsAre() {
    RosterPeers pact = RosterPeers.founded(8, 5);
    SiteRecords rival = amendment(pact, "eve");
    assertThat(publish(pact, 0, amendment(pact, "dan"))).isTrue();
    pact.world.runFor(10_000);
    Replica wiped = pact.get(4);
    wiped.restartWithEmptyDisk();

    wiped.directory.learn(List.of(rival, pact.pact.expel(siteName(0))));

    assertThat(wiped.directory.get().digest()).isEqualTo(pact.get(0).directory.get().digest());
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5, 20})
  void aConfirmedResignationOutlastsAPowerCut(int size) {
    RosterPeers pact = RosterPeers.founded(8, size);
    assertThat(publish(pact, 0, resignation(pact, 0))).isTrue();
    pact.all().forEach(one -> one.host.crash());

    pact.all().subList(1, size).forEach(Replica::restart);

    assertThat(pact.eventually(60_000, one -> one.directory.get().hasDeparted(siteName(0))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void andTheLossOfAnyOneDisk(int lost) {
    RosterPeers pact = RosterPeers.founded(8, 5);
    assertThat(publish(pact, 0, resignation(pact, 0))).isTrue();
    pact.get(0).host.crash();

    pact.get(lost).host.keyDisk().wipe();
    pact.get(lost).restartWithEmptyDisk();

    assertThat(pact.eventually(60_000, one -> one.directory.get().hasDeparted(siteName(0))))
        .isTrue();
  }

  @Test
  void aWipedFounderThatGoesOnWithoutItsContactHasNoVoteBeforeItHasCaughtUp() {
    RosterPeers pact = RosterPeers.founded(11, 5);
    Replica founder = pact.get(0);
    founder.nameContact(pact.get(1));
    pact.all().subList(1, 4).forEach(other -> other.host.crash());
    founder.restartWithEmptyDisk();
    pact.world.runFor(20_000);

    founder.membership.openPact();
    pact.world.runFor(20_000);
    assertThat(founder.membership.hasLostRoster()).isTrue();

    pact.all().subList(2, 4).forEach(Replica::restart);
    assertThat(pact.world.runUntil(60_000, founder::isReady)).isTrue();
  }

  @Test
  void foundersThatAreEachOthersContactsStartAgainAtOneWordOnceAllHaveLostTheirRosters() {
    RosterPeers pact = RosterPeers.founded(11, 3);
    for (int index = 0; index < 3; index++) {
      pact.get(index).nameContact(pact.get((index + 1) % 3));
    }
    pact.all().forEach(Replica::restartWithEmptyDisk);
    assertThat(pact.world.runUntil(20_000, pact.get(0)::isReady)).isFalse();

    pact.get(0).membership.openPact();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
  }

  @Test
  void aFounderThatIsAloneGoesOnWithANewKeyAtItsOperatorsWord() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    Replica founder = pact.get(0);
    founder.directory.learn(List.of(pact.pact.admit(SeededPact.plainDetails(0), 7)));
    pact.world.runFor(10_000);
    founder.restart();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();

    founder.membership.openPact();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soDoTheMembersThatAreLeftWithoutAFounder(int left) {
    RosterPeers pact = RosterPeers.founded(11, 1);
    List<Replica> members = new ArrayList<>();
    for (int number = 1; number <= left; number++) {
      members.add(pact.join(pact.get(0)));
      assertThat(pact.world.runUntil(60_000, members.getLast()::isReady)).isTrue();
    }
    publish(pact, 1, pact.pact.expel(siteName(0)));
    pact.get(0).host.crash();
    for (int number = 1; number <= left; number++) {
      SiteRecords newKey = pact.pact.admit(SeededPact.plainDetails(number), 7);
      members.forEach(member -> member.directory.learn(List.of(newKey)));
    }
    pact.world.runFor(10_000);
    members.forEach(Replica::restart);
    assertThat(pact.world.runUntil(20_000, members.getFirst()::isReady)).isFalse();

    members.forEach(member -> member.membership.openPact());
    pact.world.runFor(20_000);
    assertThat(members).allMatch(Replica::isReady);
  }

  @Test
  void aPeerLearnsOfAConfirmedExpulsionFromAMajorityOrSaysThatItCannot() {
    RosterPeers pact = RosterPeers.founded(8, 5);
    Replica behind = pact.get(4);
    Cancellable cut = pact.world.network().partition(List.of(behind.site()));
    assertThat(publish(pact, 0, pact.pact.expel(siteName(9)))).isTrue();

    assertThat(pact.world.<Boolean>await(120_000, behind.membership::learnFromMajority)).isFalse();
    cut.cancel();
    assertThat(pact.world.<Boolean>await(120_000, behind.membership::learnFromMajority)).isTrue();
    assertThat(behind.directory.get().hasDeparted(siteName(9))).isTrue();
  }

  @Test
  void aFounderIsAloneAgainOnceItsOperatorDeletesItsMarksAndOpensThePact() {
    RosterPeers pact = RosterPeers.founded(11, 1);
    pact.useHellos();
    Replica other = pact.join();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    other.host.crash();
    Replica founder = pact.get(0);
    founder.restartWithEmptyDisk();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();

    founder.host.crash();
    founder.host.keyDisk().wipe();
    founder.restart();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
    founder.membership.openPact();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isTrue();
    pact.world.runFor(1_000);
    founder.host.crash();
    founder.restart();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isFalse();
    founder.membership.openPact();
    assertThat(pact.world.runUntil(20_000, founder::isReady)).isTrue();
  }

  @Test
  void oneMemberCannotPassForAMajority() {
    RosterPeers pact = RosterPeers.founded(7, 5);
    pact.all().forEach(founder -> founder.host.crash());
    lieAboutTallies(pact, pact.get(0));

    List<Replica> restarted = List.of(pact.get(1), pact.get(2), pact.get(3), pact.get(4));
    for (Replica replica : restarted) {
      replica.restart();
      assertThat(pact.world.runUntil(30_000, replica::isReady)).isFalse();
      replica.host.crash();
    }
  }

  @Test
  void norCanManyInALargePactOfWhichMostAreDown() {
    RosterPeers pact = RosterPeers.founded(7, 100);
    pact.all().forEach(founder -> founder.host.crash());
    pact.all().subList(0, 20).forEach(liar -> lieAboutTallies(pact, liar));
    List<Replica> restarted = pact.all().subList(20, 30);
    restarted.forEach(Replica::restart);
    pact.world.runFor(60_000);

    assertThat(restarted).noneMatch(Replica::isReady);
  }

  @Test
  void norWhileTheSitesNearestMembersAreTheOnlyOnesUp() {
    assertNotReadyAmongItsNearestLiars(40);
  }

  @Test
  void notEvenInALargePact() {
    assertNotReadyAmongItsNearestLiars(70);
  }

  @Test
  void aCoordinatorThatGivesNoSignaturesDoesNotKeepASiteFromStarting() {
    RosterPeers pact = RosterPeers.founded(7, 100);
    Cells cells = Cells.of(pact.pact.roster());
    List<Member> ranked = cells.ranked(RollCallCoordinator.SLOT, 0);
    Function<Member, Replica> peerOf =
        member ->
            pact.all().stream()
                .filter(one -> one.site().equals(member.site()))
                .findAny()
                .orElseThrow();
    lieAboutTallies(pact, peerOf.apply(ranked.getFirst()));
    Replica site = peerOf.apply(ranked.getLast());
    site.restart();

    assertThat(pact.world.runUntil(10_000, site::isReady)).isTrue();
  }

  private static void assertNotReadyAmongItsNearestLiars(int founders) {
    RosterPeers pact = RosterPeers.founded(7, founders);
    pact.all().forEach(founder -> founder.host.crash());
    Replica site = pact.get(0);
    long id = Member.idOf(site.site());
    List<Replica> nearest =
        pact.all().stream()
            .sorted(
                Comparator.comparing(one -> Member.idOf(one.site()) ^ id, Long::compareUnsigned))
            .skip(1)
            .limit(12)
            .toList();
    nearest.forEach(liar -> lieAboutTallies(pact, liar));
    site.restart();

    assertThat(pact.world.runUntil(30_000, site::isReady)).isFalse();
  }

  @Test
  void aMemberThatPassesOnARosterWithoutOneRecordDoesNotHideItForGood() {
    RosterPeers pact = RosterPeers.founded(7, 5);
    SiteRecords expulsion = pact.pact.expel(siteName(9));
    long digest = pact.pact.roster().with(List.of(expulsion)).digest();
    Overlay liar = takeOver(pact, pact.get(0));
    liar.calls()
        .serve(
            Gossip.COMPARE,
            (_, responder) ->
                responder.reply(DifferingBuckets.newBuilder().setKnowsWanted(true).build()));
    pact.world.runFor(5_000);
    RosterDigest hint = RosterDigest.newBuilder().setDigest(digest).build();
    pact.names(1, 5).forEach(site -> liar.calls().notice(site, Gossip.HINT, hint));
    pact.world.runFor(5_000);
    pact.get(0).host.crash();

    pact.all().subList(1, 4).forEach(replica -> replica.directory.learn(List.of(expulsion)));

    assertThat(pact.eventually(120_000, replica -> replica.directory.get().digest() == digest))
        .isTrue();
  }

  @Test
  void aDamagedFileIsRefilled() {
    RosterPeers pact = RosterPeers.founded(7, 5);
    Replica newcomer = pact.join();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    Replica victim = pact.get(1);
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
    RosterPeers pact = RosterPeers.founded(12, 3);
    Replica replica = pact.get(0);
    int members = 3;
    for (int step = 0; step < 8; step++) {
      replica.directory.learn(
          IntStream.range(members, members + 60)
              .mapToObj(index -> pact.pact.admit(SeededPact.plainDetails(index)))
              .toList());
      members += 60;
      pact.world.runFor(6_000);
      if (step == 0) {
        assertThat(replica.host.disk().names()).containsExactly("roster-recent", "standing");
      }
      replica.host.losePower();
      replica.restart();
      assertThat(replica.directory.get().members()).hasSize(members);
    }
    assertThat(replica.host.disk().names()).hasSizeGreaterThan(Bucket.COUNT / 2);
  }

  @Test
  void theResignedAndTheExpelledLeaveEveryRoster() {
    RosterPeers pact = RosterPeers.founded(8, 20);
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
        .allMatch(replica -> replica.directory.get().members().size() == 18);
  }

  @Test
  void aMemberCannotSpreadWhatFormerStewardsSignAfterTheirTime() {
    RosterPeers pact = RosterPeers.founded(8, 5);
    publish(pact, 0, amendment(pact, "dan"));
    pact.world.runFor(5_000);

    // A modified peer leaves out the check that `pact publish` makes.
    publish(pact, 4, pact.pact.expel(siteName(1)));
    publish(pact, 4, pact.pact.admit(SeededPact.plainDetails(5)));
    pact.world.runFor(5_000);

    assertThat(pact.get(0).directory.get().members()).isEqualTo(pact.pact.roster().members());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void aPeerThatMissedAnAmendmentDropsWhatItVoidsAndRegainsWhatThatDisplaced(int seed) {
    RosterPeers pact = RosterPeers.founded(seed, 5);
    pact.useHellos();
    Replica admitted = pact.join();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    pact.world.runFor(10_000);
    Replica behind = pact.get(4);
    Cancellable cut = pact.world.network().partition(List.of(behind.site()));
    assertThat(publish(pact, 0, amendment(pact, "dan"))).isTrue();
    Roster sound = pact.get(0).directory.get();

    behind.directory.learn(
        List.of(
            pact.pact.expel(siteName(1)),
            pact.pact.admit(SeededPact.plainDetails(5), 99),
            pact.pact.admit(SeededPact.plainDetails(9))));
    pact.world.runFor(10_000);
    cut.cancel();

    assertThat(pact.eventually(90_000, one -> one.directory.get().digest() == sound.digest()))
        .isTrue();
    pact.world.runFor(10_000);
    behind.restart();
    assertThat(behind.directory.get().digest()).isEqualTo(sound.digest());
    admitted.restartWithEmptyDisk();
    assertThat(pact.world.runUntil(60_000, admitted::isReady)).isTrue();
  }

  /** The same keys have signed both. */
  @Test
  void aPeerThatWasShownARivalAmendmentFirstTurnsNoOtherAndComesRoundOnceItIsReset() {
    RosterPeers pact = RosterPeers.founded(8, 5);
    Replica behind = pact.get(4);
    SiteRecords rival = amendment(pact, "eve");
    Cancellable cut = pact.world.network().partition(List.of(behind.site()));
    publish(pact, 0, amendment(pact, "dan"));
    behind.directory.learn(List.of(rival));
    cut.cancel();
    pact.world.runFor(120_000);
    Consumer<Replica> hasTheTrueStewards =
        replica ->
            assertThat(replica.directory.get().stewards().members())
                .extracting(Steward::getName)
                .containsExactly("dan");
    assertThat(pact.all().subList(0, 4)).allSatisfy(hasTheTrueStewards);

    behind.host.keyDisk().wipe();
    behind.restartWithEmptyDisk();
    assertThat(pact.world.runUntil(60_000, behind::isReady)).isTrue();
    assertThat(pact.all()).allSatisfy(hasTheTrueStewards);
  }

  @Test
  void aLargePactStartsWithAFewCallsForEachMemberAndIdlesCheaply() {
    RosterPeers pact = RosterPeers.founded(9, 1_000);
    long[] rollFrames = {0};
    pact.world.network().observe((_, _, frame) -> rollFrames[0] += frame.hasRequest() ? 1 : 0);
    pact.all().forEach(Replica::restart);
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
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
      RosterPeers pact = new RosterPeers(seed, SeededPact.of(2 + seed % 9));
      RandomGenerator random = pact.world.newRandom();
      List<Replica> everReady = new ArrayList<>();
      for (int step = 0; step < 25; step++) {
        disturb(pact, random);
        for (int moment = random.nextInt(1, 40); moment > 0; moment--) {
          pact.world.runFor(100);
          pact.all().stream()
              .filter(replica -> replica.isReady() && !everReady.contains(replica))
              .forEach(everReady::add);
          for (Replica joined : everReady) {
            assertThat(isOverlooked(pact, joined)).as("seed %d: %s", seed, joined.site()).isFalse();
          }
        }
      }
      pact.world.network().heal();
      pact.all().stream().filter(replica -> !replica.host.isUp()).forEach(Replica::restart);
      int members = pact.all().size();
      assertThat(
              pact.eventually(
                  90_000,
                  replica ->
                      replica.isReady() && replica.directory.get().members().size() == members))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  private static void disturb(RosterPeers pact, RandomGenerator random) {
    Replica victim = pact.get(random.nextInt(pact.all().size()));
    switch (random.nextInt(7)) {
      case 0, 1 -> pact.join();
      case 2 -> victim.host.losePower();
      case 3 -> pact.all().stream().filter(one -> !one.host.isUp()).forEach(Replica::restart);
      case 4 -> {
        // The promise allows for one lost disk at a time.
        if (pact.all().stream().allMatch(Replica::isReady)) {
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

  private static boolean isOverlooked(RosterPeers pact, Replica joined) {
    List<Replica> unaware =
        pact.all().stream()
            .filter(replica -> replica.host.isUp() && replica.isReady() && !replica.knows(joined))
            .toList();
    long known =
        pact.all().stream()
            .filter(member -> unaware.stream().anyMatch(replica -> replica.knows(member)))
            .count();
    return 2L * unaware.size() > known;
  }

  private static SiteRecords move(RosterPeers pact, Replica founder) {
    Statement.Move move =
        Statement.Move.newBuilder()
            .setSequence(1)
            .setAddress("elsewhere.invalid:7400")
            .setLinkMegabits(100)
            .build();
    return Records.alone(
        new Records(pact.pact.charter()).move(founder.site(), move, pact.pact.key(founder.site())));
  }

  private static SiteRecords resignation(RosterPeers pact, int founder) {
    String site = siteName(founder);
    return Records.alone(
        new Records(pact.pact.charter()).resignation(site, 0, pact.pact.key(site)));
  }

  /** Expulsions, with an amendment that keeps only them and what one peer knows. */
  private static List<SiteRecords> expelAndKeep(
      RosterPeers pact, List<String> sites, Replica exporter) {
    Roster roster = exporter.directory.get();
    List<SiteRecords> records = new ArrayList<>(sites.stream().map(pact.pact::expel).toList());
    List<SignedRecord> kept =
        roster.with(records).records().stream()
            .flatMap(site -> site.getRecordsList().stream())
            .toList();
    records.add(
        pact.pact.approve(roster.stewards().amendment(roster.stewards().members(), 1, kept)));
    return records;
  }

  /** Hands the office to one new steward, and keeps what the first founder knows. */
  private static SiteRecords amendment(RosterPeers pact, String name) {
    Steward successor =
        Steward.newBuilder().setName(name).setPublicKey(pact.pact.key(name).publicKey()).build();
    Roster roster = pact.get(0).directory.get();
    List<SignedRecord> valid =
        roster.members().stream()
            .flatMap(member -> roster.recordsOf(member.site()).stream())
            .flatMap(records -> records.getRecordsList().stream())
            .toList();
    return pact.pact.approve(roster.stewards().amendment(List.of(successor), 1, valid));
  }

  /** Restarts the site as a coordinator that says that everyone has answered. */
  private static void lieAboutTallies(RosterPeers pact, Replica liar) {
    Calls calls = takeOver(pact, liar).calls();
    Tally tally = Tally.newBuilder().setAnswered(pact.all().size() - 1).build();
    calls.serve(RollCallCoordinator.COORDINATE, (_, responder) -> responder.reply(tally));
    Attendance.Builder everyone = Attendance.newBuilder();
    pact.all().forEach(one -> everyone.addEstablished(Member.idOf(one.site())));
    calls.serve(CellRollCall.CALL_CELL, (_, responder) -> responder.reply(everyone.build()));
    calls.serve(CellRollCall.CALL_MEMBER, (_, responder) -> responder.reply(everyone.build()));
  }

  /** Restarts the site with an overlay that serves nothing yet. */
  private static Overlay takeOver(RosterPeers pact, Replica replica) {
    Host host = replica.host;
    host.restart();
    Roster roster = pact.pact.roster();
    Overlay overlay =
        new Overlay(
            host.site(),
            host.loop(),
            host.transport(),
            () -> roster,
            ModelNotary.of(roster, host.site()));
    overlay.start();
    return overlay;
  }

  private static boolean publish(RosterPeers pact, int through, SiteRecords records) {
    return pact.world.<Boolean>await(
        30_000, done -> pact.get(through).membership.publish(records, done));
  }

  /** Leaves the founder down, with the disk and the marks that it had while it was alone. */
  private static Replica growAndTurnBackFoundersMachine(RosterPeers pact) {
    pact.useHellos();
    pact.world.runFor(1_000);
    Host host = pact.get(0).host;
    SimulatedDisk.Backup state = host.disk().backUp();
    for (int joined = 0; joined < 9; joined++) {
      pact.join();
    }
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    pact.world.runFor(10_000);
    host.crash();
    host.disk().restore(state);
    host.keyDisk().wipe();
    return pact.get(0);
  }

  private static Replica growAndCutOffFounder(RosterPeers pact) {
    pact.useHellos();
    pact.join();
    assertThat(pact.eventually(30_000, Replica::isReady)).isTrue();
    pact.world.network().partition(pact.names(0, 1));
    return pact.get(0);
  }
}
