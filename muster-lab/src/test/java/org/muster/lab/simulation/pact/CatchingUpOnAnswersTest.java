package org.muster.lab.simulation.pact;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.Faults.Outage;
import org.muster.lab.simulation.promises.Progress;
import org.muster.protocol.Readiness;
import org.muster.testkit.world.SimulatedDisk;

/** A site that has lost its disk is ready only once it has its answers again. */
class CatchingUpOnAnswersTest {
  @Test
  void everySiteOfAPactWithOneFounderIsWholeWhenItIsReady() {
    AnswerPact trial = new AnswerPact(1);
    trial.growTo(30);
    trial.store(trial.pact.sites().getLast(), 40);
    trial.world.runFor(120_000);

    for (Site site : trial.pact.sites().subList(1, 30)) {
      List<String> before = site.answersDisk().names();
      wipe(trial, site);

      assertThat(trial.world.runUntil(60_000, site.stack()::isReady)).isTrue();
      assertThat(site.answersDisk().names()).as("%s", site).containsAll(before);
    }
  }

  /** The newcomers are a quorum among themselves long before any of them has the answers. */
  @Test
  void sitesThatJoinTogetherAreNotReadyWhileTheirAnswersAreStillComing() {
    AnswerPact trial = new AnswerPact(3);
    Site founder = trial.pact.sites().getFirst();
    trial.store(founder, 800);
    trial.world.network().setRoundTrips(800, 800);
    for (int joiner = 0; joiner < 5; joiner++) {
      trial.pact.admit();
    }
    trial.world.runFor(5_000);

    List<Site> newcomers = trial.pact.sites().subList(3, 8);
    assertThat(
            trial.world.runUntil(
                300_000, () -> newcomers.stream().anyMatch(site -> site.stack().isReady())))
        .isTrue();
    assertThat(newcomers)
        .filteredOn(site -> site.stack().isReady())
        .allSatisfy(site -> assertThat(site.counters().get("answer_copies")).isEqualTo(800));
  }

  @Test
  void norWhileThoseWhoHoldTheirAnswersAreAway() {
    AnswerPact trial = new AnswerPact(3);
    List<Site> founders = List.copyOf(trial.pact.sites());
    trial.store(founders.getFirst(), 1);
    for (int joiner = 0; joiner < 5; joiner++) {
      trial.pact.admit().answersDisk().setFull(true);
    }
    trial.world.runFor(30_000);
    founders.forEach(founder -> trial.faults.strike(founder, Outage.CRASH));
    Site newcomer = trial.pact.sites().getLast();
    Cancellable outage = trial.faults.strike(newcomer, Outage.CRASH);
    newcomer.answersDisk().setFull(false);
    outage.cancel();

    assertThat(trial.world.runUntil(25_000, newcomer.stack()::isReady)).isFalse();
  }

  /** A newcomer restarts in the middle of the copying, and the holders go away for a while. */
  @Test
  void norAfterARestartInTheMiddleOfTheCopying() {
    AnswerPact trial = new AnswerPact(3);
    List<Site> founders = List.copyOf(trial.pact.sites());
    trial.store(founders.getFirst(), 300);
    trial.world.network().setRoundTrips(800, 800);
    List<Site> newcomers = Stream.generate(trial.pact::admit).limit(5).toList();
    Site restarted = newcomers.getLast();
    for (Site site : newcomers) {
      assertThat(
              trial.world.runUntil(
                  60_000, () -> site.stack().readiness() == Readiness.AWAITING_ANSWERS))
          .isTrue();
    }
    trial.world.runFor(5_000);
    assertThat(restarted.counters().get("answer_copies")).isBetween(1L, 299L);
    List<Cancellable> outages =
        founders.stream().map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    trial.faults.strike(restarted, Outage.CRASH).cancel();

    assertThat(
            trial.world.runUntil(
                90_000, () -> newcomers.stream().anyMatch(site -> site.stack().isReady())))
        .isFalse();
    outages.forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(120_000, restarted.stack()::isReady)).isTrue();
    assertThat(restarted.counters().get("answer_copies")).isEqualTo(300);
  }

  @Test
  void norDoTheySettleForAMemberThatMissedAnAnswer() {
    AnswerPact trial = new AnswerPact(3);
    List<Site> holders = List.copyOf(trial.pact.sites().subList(0, 2));
    trial.pact.sites().getLast().answersDisk().setFull(true);
    trial.store(holders.getFirst(), 1);
    for (int joiner = 0; joiner < 5; joiner++) {
      trial.pact.admit().answersDisk().setFull(true);
    }
    trial.world.runFor(30_000);
    holders.forEach(holder -> trial.faults.strike(holder, Outage.CRASH));
    Site newcomer = trial.pact.sites().getLast();
    Cancellable outage = trial.faults.strike(newcomer, Outage.CRASH);
    newcomer.answersDisk().setFull(false);
    outage.cancel();

    assertThat(trial.world.runUntil(60_000, newcomer.stack()::isReady)).isFalse();
  }

  private static String storeAmongJuniors(AnswerPact trial) {
    trial.growTo(7);
    trial.pact.founders().forEach(founder -> founder.answersDisk().setFull(true));
    return trial.store(trial.pact.sites().getLast(), 1).getFirst();
  }

  /** Returns the outages of the holders. */
  private static List<Cancellable> admitEightWithout(List<Site> holders, AnswerPact trial) {
    List<Site> newcomers = Stream.generate(trial.pact::admit).limit(8).toList();
    newcomers.forEach(site -> site.answersDisk().setFull(true));
    trial.world.runFor(30_000);
    List<Cancellable> outages =
        holders.stream().map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    for (Site site : newcomers) {
      site.answersDisk().setFull(false);
      trial.faults.strike(site, Outage.CRASH).cancel();
      trial.world.runUntil(60_000, site.stack()::isReady);
    }
    return outages;
  }

  /** To the newcomers, this is a join while a minority is down. */
  @Test
  void aNewcomerThatIsReadyWithoutAnAnswerOfSilentJuniorsStaysUnfilledUntilItHasIt() {
    AnswerPact trial = new AnswerPact(3);
    String id = storeAmongJuniors(trial);
    List<Site> holders = trial.holdersOf(id);
    List<Cancellable> outages = admitEightWithout(holders, trial);

    Site newcomer = trial.pact.sites().getLast();
    assertThat(newcomer.stack().isReady()).isTrue();
    assertThat(newcomer.stack().recovery().isUnfilled()).isTrue();
    assertThat(trial.holdersOf(id)).isEqualTo(holders);

    outages.forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(120_000, () -> !newcomer.stack().recovery().isUnfilled()))
        .isTrue();
    assertThat(trial.holdersOf(id)).contains(newcomer).containsAll(holders);
  }

  @Test
  void newcomersDoNotVouchForAnAnswerOfSilentJuniors() {
    AnswerPact trial = new AnswerPact(3);
    String id = storeAmongJuniors(trial);
    List<Site> holders = trial.holdersOf(id);
    List<Cancellable> outages = admitEightWithout(holders, trial);
    assertThat(trial.holdersOf(id)).isEqualTo(holders);

    Site wiped = holders.getFirst();
    outages.getFirst().cancel();
    wipe(trial, wiped);
    assertThat(trial.world.runUntil(90_000, wiped.stack()::isReady)).isFalse();
    assertThat(wiped.stack().readiness()).isEqualTo(Readiness.AWAITING_ANSWERS);
    outages.stream().skip(1).forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  @Test
  void manyThatJoinTogetherGetReadyThoughAMinorityIsDown() {
    AnswerPact trial = new AnswerPact(3);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    List<Site> unfilled = Stream.generate(trial.pact::admit).limit(8).toList();
    unfilled.forEach(site -> site.answersDisk().setFull(true));
    trial.world.runFor(10_000);
    unfilled.subList(0, 4).forEach(site -> trial.faults.strike(site, Outage.CRASH));
    List<Site> running = Stream.generate(trial.pact::admit).limit(5).toList();

    for (Site site : running) {
      trial.world.runUntil(60_000, site.stack()::isReady);
      assertThat(site.stack().readiness()).isEqualTo(Readiness.READY);
      assertThat(trial.holdersOf(id)).contains(site);
    }
  }

  @Test
  void aSiteThatJoinedWithAFullDiskCountsOnceItHasItsAnswers() {
    assertOnceFullNewcomerCounts(false);
  }

  @Test
  void aSiteThatJoinedWithAFullDiskCountsAfterARestart() {
    assertOnceFullNewcomerCounts(true);
  }

  /** One founder dies while the newcomer's disk is full, and another later loses its own. */
  private static void assertOnceFullNewcomerCounts(boolean restarts) {
    AnswerPact trial = new AnswerPact(3);
    List<Site> founders = List.copyOf(trial.pact.sites());
    String id = trial.store(founders.getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    Site newcomer = trial.pact.admit();
    newcomer.answersDisk().setFull(true);
    assertThat(trial.world.runUntil(60_000, newcomer.stack()::isReady)).isTrue();
    trial.faults.strike(founders.getLast(), Outage.CRASH);
    newcomer.answersDisk().setFull(false);
    trial.world.runFor(300_000);
    assertThat(trial.holdersOf(id)).contains(newcomer);

    Site wiped = founders.getFirst();
    wipe(trial, wiped);
    if (restarts) {
      trial.faults.strike(newcomer, Outage.CRASH).cancel();
    }
    assertThat(trial.world.runUntil(90_000, wiped.stack()::isReady)).isTrue();
  }

  /** One of the two may have gone back, and have lost an answer that only the third still has. */
  @Test
  void aSiteThatJoinsTwoRestartedMembersOfThreeWaitsUntilTheThirdIsBack() {
    AnswerPact trial = new AnswerPact(3);
    Cancellable absence = stopTheThirdOnceThereAreAnswers(trial);
    trial
        .pact
        .sites()
        .subList(0, 2)
        .forEach(site -> trial.faults.strike(site, Outage.CRASH).cancel());
    Site newcomer = trial.pact.admit();
    assertThat(trial.world.runUntil(90_000, newcomer.stack()::isReady)).isFalse();
    assertThat(newcomer.stack().readiness()).isEqualTo(Readiness.AWAITING_ANSWERS);

    absence.cancel();
    assertThat(trial.world.runUntil(90_000, newcomer.stack()::isReady)).isTrue();
  }

  @Test
  void aSiteCanJoinTwoOfThreeMembers() {
    AnswerPact trial = new AnswerPact(3);
    var _ = stopTheThirdOnceThereAreAnswers(trial);

    assertThat(trial.world.runUntil(90_000, trial.pact.admit().stack()::isReady)).isTrue();
  }

  private static Cancellable stopTheThirdOnceThereAreAnswers(AnswerPact trial) {
    trial.store(trial.pact.sites().getFirst(), 8);
    trial.world.runFor(10_000);
    return trial.faults.strike(trial.pact.sites().getLast(), Outage.CRASH);
  }

  @Test
  void someOfEightWipedSitesGetReadyThoughThreeMembersAreGone() {
    AnswerPact trial = new AnswerPact(32);
    assertThat(anyGetsReady(trial, wipeBesideThreeDestroyed(trial, 8))).isTrue();
  }

  /** Those twelve may have been all the holders of an answer, and the three may only be cut off. */
  @Test
  void nineWipedSitesWaitForTheirOperatorsIfThreeMembersAreGone() {
    AnswerPact trial = new AnswerPact(32);
    List<Site> wiped = wipeBesideThreeDestroyed(trial, 9);
    assertThat(anyGetsReady(trial, wiped)).isFalse();
    assertThat(wiped).allMatch(site -> site.stack().readiness() == Readiness.AWAITING_ANSWERS);

    // The first acceptance may be needed for the site's own logs.
    for (int round = 0; round < 2; round++) {
      wiped.forEach(Site::acceptLoss);
      trial.world.runFor(40_000);
    }
    assertThat(wiped).allMatch(site -> site.stack().isReady());
  }

  private static boolean anyGetsReady(AnswerPact trial, List<Site> sites) {
    return trial.world.runUntil(
        90_000, () -> sites.stream().anyMatch(site -> site.stack().isReady()));
  }

  private static List<Site> wipeBesideThreeDestroyed(AnswerPact trial, int wipedSites) {
    List<Site> sites = List.copyOf(trial.pact.sites());
    trial.store(sites.getFirst(), 1);
    trial.world.runFor(10_000);
    sites.subList(29, 32).forEach(site -> trial.faults.strike(site, Outage.CRASH));
    List<Site> wiped = sites.subList(10, 10 + wipedSites);
    wiped.forEach(site -> wipe(trial, site));
    return wiped;
  }

  @Test
  void silentReplicasAreWaitedFor() {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    List<Site> holders = trial.holdersOf(id);
    Site wiped = holders.getFirst();
    List<Cancellable> outages =
        holders.stream().skip(1).map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    wipe(trial, wiped);

    assertThat(trial.world.runUntil(25_000, wiped.stack()::isReady)).isFalse();
    outages.forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  @Test
  void wipedReplicasDoNotVouchForEachOther() {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(60_000);
    List<Site> holders = trial.holdersOf(id);
    List<Site> wiped = holders.subList(0, 9);
    List<Cancellable> outages =
        holders.stream().skip(9).map(site -> trial.faults.strike(site, Outage.CRASH)).toList();
    wiped.forEach(site -> wipe(trial, site));

    assertThat(
            trial.world.runUntil(
                60_000, () -> wiped.stream().anyMatch(site -> site.stack().isReady())))
        .isFalse();
    outages.forEach(Cancellable::cancel);
    for (Site site : wiped) {
      assertThat(trial.world.runUntil(60_000, site.stack()::isReady)).isTrue();
      assertThat(trial.holdersOf(id)).contains(site);
    }
  }

  /** The operator accepts soon after the start, or later while the witnesses are away too. */
  @ParameterizedTest
  @CsvSource({"15000, 0", "45000, 8"})
  void acceptingTheLossOfLogsDoesNotGiveUpOnAnswers(int afterMillis, int witnessesAway) {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    List<Site> holders = trial.holdersOf(id);
    Site wiped = holders.getFirst();
    Stream<Site> witnesses =
        wiped.stack().overlay().nearest(Member.idOf(wiped.name()), 1 + witnessesAway).stream()
            .map(member -> trial.pact.site(member.site()));
    List<Cancellable> outages =
        Stream.concat(holders.stream(), witnesses)
            .distinct()
            .skip(1)
            .map(site -> trial.faults.strike(site, Outage.CRASH))
            .toList();
    wipe(trial, wiped);
    trial.world.runFor(afterMillis);
    wiped.acceptLoss();

    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isFalse();
    outages.forEach(Cancellable::cancel);
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replicasThatAreGoneForGoodAreAwaitedUntilTheyAreExpelledOrGivenUp(boolean expelled) {
    AnswerPact trial = new AnswerPact(48);
    String id = trial.store(trial.pact.sites().getFirst(), 1).getFirst();
    trial.world.runFor(10_000);
    List<Site> holders = trial.holdersOf(id);
    Site wiped = holders.getFirst();
    holders.stream().skip(2).forEach(trial.faults::destroy);
    wipe(trial, wiped);

    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isFalse();
    if (expelled) {
      holders.stream().skip(2).forEach(gone -> trial.faults.expel(gone, holders.get(1)));
    } else {
      // The first acceptance is for the site's own logs, and the second for the answers.
      wiped.acceptLoss();
      trial.world.runFor(2_000);
      wiped.acceptLoss();
    }
    assertThat(trial.world.runUntil(60_000, wiped.stack()::isReady)).isTrue();
    assertThat(trial.holdersOf(id)).contains(wiped);
  }

  /** The wiped site's quorum needs a later site, which rightly waits for destroyed witnesses. */
  @Test
  void theCheckOfProgressLetsEachOperatorActWithoutWaitingForAnother() {
    AnswerPact trial = new AnswerPact(31);
    trial.world.runFor(20_000);
    Site last = trial.pact.sites().getLast();
    List<Site> destroyed = last.nearestOthers(10);
    Site wiped =
        trial.pact.sites().stream()
            .filter(site -> site.nearestOthers(8).stream().noneMatch(destroyed::contains))
            .filter(site -> !destroyed.contains(site))
            .findFirst()
            .orElseThrow();
    Cancellable outage = trial.faults.strike(last, Outage.CRASH);
    destroyed.forEach(trial.faults::destroy);
    outage.cancel();
    wipe(trial, wiped);
    trial.world.runFor(60_000);
    assertThat(last.stack().readiness()).isEqualTo(Readiness.AWAITING_WITNESSES);
    assertThat(wiped.stack().readiness()).isEqualTo(Readiness.AWAITING_ANSWERS);

    new Progress(trial.pact, trial.clients).awaitReady();
    assertThat(wiped.stack().isReady()).isTrue();
  }

  @Test
  void replicasThatNeverTookAnAnswerDoNotVouchForIt() {
    assertWholeWhenReadyThoughOnlyTwelveHadRoom(24);
  }

  @Test
  void holdersFarDownTheRankingAreWaitedFor() {
    assertWholeWhenReadyThoughOnlyTwelveHadRoom(48);
  }

  @Test
  void andSoTheyAreInALargePact() {
    assertWholeWhenReadyThoughOnlyTwelveHadRoom(66);
  }

  @Test
  void anAnswerIsRefusedRatherThanStoredBeyondItsElectorate() {
    AnswerPact trial = new AnswerPact(128);
    List<Site> sites = trial.pact.sites();
    sites.subList(12, 128).forEach(trial.faults::fillDisk);

    assertThat(trial.ask(sites.getFirst()))
        .isInstanceOf(Reply.Refused.class)
        .asString()
        .contains("could not be stored");
  }

  /** None of the members nearest to the answer is an earlier one, so the search must go further. */
  @Test
  void aCrowdOfNewcomersFindsTheFormerReplicasWhereverTheyRank() {
    AnswerPact trial = new AnswerPact(1);
    List<String> ids = trial.store(trial.pact.sites().getFirst(), 20);
    List<Site> newcomers = Stream.generate(trial.pact::admit).limit(80).toList();
    Map<Site, List<String>> heldWhenReady = new HashMap<>();
    for (int step = 0; step < 600 && heldWhenReady.size() < newcomers.size(); step++) {
      trial.world.runFor(100);
      newcomers.stream()
          .filter(site -> site.stack().isReady())
          .forEach(site -> heldWhenReady.putIfAbsent(site, site.answersDisk().names()));
    }
    trial.world.runFor(120_000);

    assertThat(ids).allMatch(id -> trial.holdersOf(id).size() >= 16);
    assertThat(newcomers)
        .allSatisfy(
            site -> assertThat(site.answersDisk().names()).isSubsetOf(heldWhenReady.get(site)));
  }

  private static void assertWholeWhenReadyThoughOnlyTwelveHadRoom(int members) {
    AnswerPact trial = new AnswerPact(members);
    List<Site> sites = trial.pact.sites();
    sites.subList(12, members).forEach(trial.faults::fillDisk);
    Site wiped = sites.getFirst();
    // Beyond 64 members, an answer is refused unless all twelve are in its electorate.
    long stored =
        Stream.generate(() -> trial.ask(wiped))
            .limit(members <= 64 ? 10 : 40)
            .filter(Reply.Answered.class::isInstance)
            .count();
    assertThat(stored).isGreaterThanOrEqualTo(10);
    sites.subList(1, 12).forEach(site -> trial.faults.strike(site, Outage.CRASH));
    wipe(trial, wiped);
    trial.world.runFor(5_000);
    wiped.acceptLoss();

    boolean wasReady = trial.world.runUntil(20_000, wiped.stack()::isReady);
    List<String> heldThen = wiped.answersDisk().names();
    trial.faults.repairAll();
    trial.world.runFor(90_000);
    assertThat(wasReady && !heldThen.containsAll(wiped.answersDisk().names()))
        .as("It was ready without answers that it was later given")
        .isFalse();
  }

  private static void wipe(AnswerPact trial, Site site) {
    trial.faults.loseDisk(site, SimulatedDisk.Backup.EMPTY).cancel();
  }
}
