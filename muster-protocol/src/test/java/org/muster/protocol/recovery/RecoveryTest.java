package org.muster.protocol.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.recovery.Standing.CHECKING;
import static org.muster.protocol.recovery.Standing.INTACT;
import static org.muster.protocol.recovery.Standing.RECOVERING;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.identity.SigningKey;
import org.muster.core.roster.Member;
import org.muster.core.roster.Records;
import org.muster.core.roster.Roster;
import org.muster.core.roster.SignedRecord;
import org.muster.core.roster.SiteDetails;
import org.muster.core.runtime.Cancellable;
import org.muster.core.testing.ExpectedFailure;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.recovery.OwnBatches.Mark;
import org.muster.testkit.ModelNotary;
import org.muster.testkit.SeededPact;
import org.muster.testkit.world.Flakiness;
import org.muster.testkit.world.Host;
import org.muster.testkit.world.SimulatedDisk;
import org.muster.testkit.world.World;

class RecoveryTest {
  /** How soon a site's witnesses know that it has stored something for others. */
  private static final long NOTICED_AFTER_MILLIS = 16_000;

  private World world = new World(1);
  private Roster roster = SeededPact.of(24).roster();
  private final Map<String, Site> sites = new LinkedHashMap<>();
  private long contents;

  @Test
  void aRestartLosesNothingAndAWipeIsNoticedUntilAccepted() {
    Site site = startPact();
    site.ingest();
    assertThat(site.restart()).isEqualTo(INTACT);

    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.standing()).isEqualTo(INTACT);
    assertThat(site.restart()).isEqualTo(INTACT);

    site.ingest();
    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void anOlderDiskIsNoticedEvenAfterItHasOvertakenItsOldSequence() {
    Site site = startPact();
    site.ingest();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    world.network().partition(List.of(site.name));
    assertThat(site.restart()).isEqualTo(CHECKING);
    for (int i = 0; i < 3; i++) {
      assertThat(site.ingest()).isEqualTo(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    }
    site.host.crash();
    world.network().heal();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void restoringTheWholeDiskEndsRecoveryUnlessBatchesCameMeanwhile() {
    Site site = startPact();
    site.ingest();
    Backup whole = site.backUp();
    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    site.restore(whole);
    assertThat(site.restart()).isEqualTo(INTACT);

    site.wipe();
    site.restart();
    site.ingest();
    site.restore(whole);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aBatchCostsEachWitnessOneNotebookAndOneEditionAndNobodyElseAnything() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    world.runFor(180_000);
    long before = writes();

    site.ingest();
    world.runFor(1_000);
    assertThat(sites.values().stream().filter(other -> other.hasOnDiskABatchOf(site)))
        .containsExactlyInAnyOrderElementsOf(site.witnesses());
    assertThat(writes() - before).isLessThanOrEqualTo(2 * Witnesses.COUNT);
  }

  @Test
  void aNoteThatIsRepeatedWhileItIsBeingWrittenIsWrittenOnce() {
    Site site = startPact();
    world.runFor(180_000);
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(5_000));
    SimulatedDisk disk = site.witnesses().getFirst().host.disk();
    long before = disk.writes();

    site.beginToIngest();
    for (int second = 0; second < 10; second++) {
      world.runFor(1_020);
      site.recovery.announce();
    }
    assertThat(disk.writes() - before).isOne();
    assertThat(site.witnesses()).allMatch(witness -> witness.hasOnDiskABatchOf(site));
  }

  @Test
  void othersHaveABatchOnDiskBeforeItIsAcknowledgedIfTheWitnessesDisksHang() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    site.ingest();
    assertThat(sites.values().stream().filter(other -> other.hasOnDiskABatchOf(site))).hasSize(24);
  }

  @Test
  void evenIfTheyAreFewAndTheWitnessesHaveLongBeenSlow() {
    roster = SeededPact.of(12).roster();
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(3_000));
    for (long batch : LongStream.rangeClosed(1, 10).toArray()) {
      site.ingest();
      assertThat(sites.values())
          .filteredOn(each -> each.lastBatchOnDiskOf(site) == batch)
          .hasSize(3);
      world.runFor(2_000);
    }
  }

  @Test
  void andEvenIfTheyHaveOnceBeenLate() {
    roster = SeededPact.of(12).roster();
    Site site = startPact();
    List<Site> others =
        sites.values().stream()
            .filter(each -> !each.equals(site) && !site.witnesses().contains(each))
            .toList();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(3_000));
    others.forEach(other -> other.host.loop().slowDisk(2_000));
    for (int batch = 0; batch < 10; batch++) {
      site.ingest();
      world.runFor(2_000);
      others.forEach(other -> other.host.loop().slowDisk(0));
    }
    site.ingest();

    assertThat(others).hasSize(3).allMatch(other -> other.lastBatchOnDiskOf(site) == 11);
  }

  @Test
  void andSoonAfterIfTheirOwnDisksAreSlow() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    sites.values().forEach(each -> each.host.loop().slowDisk(1_000));
    sites.values().stream().filter(each -> !each.equals(site)).forEach(Site::beginToIngest);
    world.runFor(2_500);
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    site.ingest();
    world.runFor(7_000);
    assertThat(sites.values().stream().filter(other -> other.hasOnDiskABatchOf(site))).hasSize(24);
  }

  /** Eight notebooks and two editions for each batch, and up to two notebooks of spares. */
  @ParameterizedTest
  @ValueSource(longs = {0, 100, 200, 300, 500, 1_000, 4_000})
  void theWritesAndNotesForABatchAreFewHoweverSlowTheDisks(long diskMillis) {
    roster = SeededPact.of(48).roster();
    startPact();
    world.runFor(60_000);
    long before = writes();
    Multiset<String> requests = HashMultiset.create();
    world.network().observe((_, _, frame) -> requests.add(frame.getRequest().getProcedure()));
    int batches = 0;
    for (Site site : sites.values()) {
      site.host.loop().slowDisk(diskMillis);
      for (long at = site.host.loop().random().nextLong(10_000); at < 60_000; at += 10_000) {
        site.host.loop().schedule(at, site::beginToIngest);
        batches++;
      }
    }
    world.runFor(60_000);
    assertThat(writes() - before).isLessThanOrEqualTo(12L * batches);
    // A batch and an edition for each witness, or for the whole vicinity if they are late.
    int told = diskMillis < 200 ? Witnesses.COUNT : 4 * Witnesses.COUNT;
    assertThat(requests.count("note")).isLessThanOrEqualTo(2 * told * batches);
  }

  @Test
  void aSlowWitnessHasTwoNotesOutstandingAndThenGetsTheNewest() {
    Site site = startPact();
    // The editions that follow the start have been announced by then.
    world.runFor(20_000);
    Site slow = site.witnesses().getFirst();
    slow.host.loop().slowDisk(2_000);
    Multiset<String> told = notesFrom(site);
    Multiset<String> called = notesFrom(site, call -> call != 0);
    for (int batch = 0; batch < 10; batch++) {
      site.beginToIngest();
      world.runFor(150);
    }
    assertThat(site.recovery.isNoted(8)).isTrue();
    world.runFor(5_000);

    assertThat(called.count(slow.name)).isEqualTo(3);
    // Each batch in between leaves as a notice at most, and has no reply.
    assertThat(told.count(slow.name)).isLessThanOrEqualTo(2 + 9);
    assertThat(slow.lastBatchOnDiskOf(site)).isEqualTo(10);
  }

  @Test
  void quickSparesHaveEveryBatchWhileFiveWitnessesDisksHang() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    site.witnesses().subList(0, 5).forEach(witness -> witness.host.loop().stallDisk());
    for (long batch : LongStream.rangeClosed(1, 100).toArray()) {
      site.ingest();
      assertThat(site.lastWasNoted).isFalse();
      assertThat(sites.values())
          .filteredOn(each -> each.lastBatchOnDiskOf(site) == batch)
          .hasSize(3 + 24);
    }
  }

  @Test
  void slowSparesAllGetTheLastBatchOnceTheWitnessesHaveStalled() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    sites.values().forEach(each -> each.host.loop().slowDisk(1_000));
    site.ingest();
    world.runFor(10_000);
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    site.ingest();
    world.runFor(20_000);

    assertThat(sites.values()).filteredOn(each -> each.lastBatchOnDiskOf(site) == 2).hasSize(24);
  }

  /** All spares were slow for a while. Then every other one recovers, and the witnesses hang. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sparesThatHaveRecoveredHaveTheNextBatchWhenItIsAcknowledged(boolean areBusy) {
    Site site = startPactWithSlowDisks(700);
    List<Site> spares = site.nearest(32).subList(Witnesses.COUNT, 32);
    List<Site> recovered = IntStream.range(0, 12).mapToObj(i -> spares.get(2 * i)).toList();
    recovered.forEach(spare -> spare.host.loop().slowDisk(0));
    if (areBusy) {
      everySiteIngestsFor(2);
    } else {
      world.runFor(12_000);
    }
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());

    for (int batch = 0; batch < 3; batch++) {
      site.ingest();
      assertThat(recovered).allMatch(spare -> spare.lastBatchOnDiskOf(site) == site.batches.size());
    }
  }

  @Test
  void sparesThatStaySlowWriteABatchAfterFiveSecondsWithoutAQuorum() {
    Site site = startPactWithSlowDisks(700);
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    long batch = site.batches.size() + 1L;
    everySiteIngestsFor(7);

    assertThat(site.nearest(32).subList(Witnesses.COUNT, 32))
        .allMatch(spare -> spare.lastBatchOnDiskOf(site) >= batch);
  }

  /** There are no spares, and the second batch comes while the first is still being written. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void slowWitnessesExposeTheLossOfABatchThatWasConfirmedUnnoted(boolean byAnAnswer) {
    roster = SeededPact.of(9).roster();
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(4_000));
    site.ingest();
    Backup old = site.backUp();
    if (byAnAnswer) {
      site.batches.add(++contents);
      site.contribute();
    } else {
      site.ingest();
    }
    site.restore(old);
    world.runFor(10_000);

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void slowWitnessesExposeALossAfterTheQuickOnesHaveLostTheirDisks() {
    roster = SeededPact.of(9).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    witnesses.subList(0, 4).forEach(witness -> witness.host.loop().slowDisk(2_000));
    site.ingest();
    Backup old = site.backUp();
    site.ingest();
    assertThat(site.lastWasNoted).isTrue();
    site.restore(old);
    witnesses.subList(4, 8).forEach(Site::wipe);
    witnesses.subList(4, 8).forEach(Site::boot);
    world.runFor(10_000);

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anIdleSitesLossIsNoticedThoughItsWitnessesGoAwayInTwoWaves(boolean secondWaveIsWiped) {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    List<Site> witnesses = site.witnesses();
    witnesses.subList(0, 3).forEach(Site::wipe);
    world.runFor(20_000);
    site.restore(old);
    witnesses.subList(3, 8).forEach(witness -> witness.host.crash());
    if (secondWaveIsWiped) {
      witnesses.subList(3, 8).forEach(Site::wipe);
      witnesses.forEach(Site::boot);
    }

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aMemberCannotReplaceAnotherSitesNote() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    Site liar = site.witnesses().getFirst();
    Note forged =
        Notes.sign(liar.overlay, Note.newBuilder().setIncarnation(Long.MAX_VALUE).build());
    for (Site witness : site.witnesses().subList(1, Witnesses.COUNT)) {
      NoteRequest asOwn = NoteRequest.newBuilder().setNote(forged).setDurable(true).build();
      PassedNote passed = PassedNote.newBuilder().setSite(site.name).setNote(forged).build();
      liar.overlay.calls().call(witness.name, Witness.NOTE, asOwn, 0, _ -> {});
      liar.overlay.calls().call(witness.name, HandOver.PASS, passed, 0, _ -> {});
    }
    world.runFor(1_000);
    liar.host.crash();
    site.restore(old);

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** The second batch's note has been awaited for a second, but only for the first one's sake. */
  @Test
  void aBatchThatAnAnswerCountsUnnotedHasBeenMarked() {
    Site site = startPact();
    world.network().partition(List.of(site.name));
    site.ingest();
    world.runFor(30_000);
    site.batches.add(++contents);
    site.recovery.announce();
    site.recovery.whenNoted(1, () -> {});
    world.runFor(1_000);
    site.contribute();
    site.host.losePower();
    site.batches.removeLast();

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  private Site startPactWithSlowDisks(long diskMillis) {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    sites.values().forEach(each -> each.host.loop().slowDisk(diskMillis));
    everySiteIngestsFor(20);
    return site;
  }

  private void everySiteIngestsFor(int seconds) {
    for (int second = 0; second < seconds; second++) {
      sites.values().forEach(Site::beginToIngest);
      world.runFor(1_000);
    }
  }

  @Test
  void contributionsOfOneSnapshotWaitOneSecondBetweenThem() {
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    site.batches.add(++contents);
    assertThat(site.contribute()).isEqualTo(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    assertThat(site.contribute()).isZero();

    site.batches.add(++contents);
    assertThat(site.contribute()).isEqualTo(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
  }

  @Test
  void aDisplacedPeerGivesSlowWitnessesAWholeSecondForEachContribution() {
    Site site = startPact();
    site.ingest();
    site.witnesses().forEach(witness -> witness.host.pause());
    site.recovery.wasDisplaced();
    world.runFor(1_000);

    assertThat(site.contribute()).isEqualTo(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
  }

  @Test
  void amidQuestionsACollectorsBatchesShareANoteThatIsWrittenWithinTheSecond() {
    Site site = startPact();
    world.runFor(20_000);
    Multiset<String> told = notesFrom(site);
    for (int second = 1; second <= 10; second++) {
      for (int question = 0; question < 20; question++) {
        if (question >= 1 && question <= 3) {
          site.batches.add(++contents);
        }
        site.recovery.announce();
        world.runFor(50);
      }
      assertThat(site.recovery.confirmedSequence()).isEqualTo(3L * second);
    }
    assertThat(told).hasSize(10 * Witnesses.COUNT);
  }

  @Test
  void newConnectionsShareOneRoundOfNotes() {
    Site site = startPact();
    site.ingest();
    Multiset<String> told = notesFrom(site);
    site.nearest(2 * Witnesses.COUNT).forEach(other -> site.recovery.madeConnection(other.name));

    assertThat(site.contribute()).isPositive();
    assertThat(site.contribute()).isZero();
    world.runFor(500);
    assertThat(told).hasSize(Witnesses.COUNT);
  }

  @Test
  void aShortAbsenceTakesOneRoundOfNotesAndItsEndNone() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS + 5_000);
    Multiset<String> requests = HashMultiset.create();
    world.network().observe((_, _, frame) -> requests.add(frame.getRequest().getProcedure()));
    long witnessed = sites.values().stream().filter(each -> each.nearest(8).contains(site)).count();
    long before = writes();
    site.host.crash();
    world.runFor(30_000);
    // Each site that it witnessed names a substitute. That raises each witness's edition once.
    assertThat(writes() - before).isLessThanOrEqualTo(2 * Witnesses.COUNT * witnessed);
    assertThat((long) requests.count("note")).isLessThanOrEqualTo(4 * Witnesses.COUNT * witnessed);
    // Each of its sixteen candidates that holds its note passes that to eight at most.
    assertThat(requests.count("note.pass")).isLessThanOrEqualTo(16 * Witnesses.COUNT);

    requests.clear();
    site.boot();
    world.runFor(5_000);
    // It asks its vicinity, and tells its own witnesses.
    assertThat((long) requests.count("note")).isEqualTo(5 * Witnesses.COUNT + witnessed);
  }

  @Test
  @ExpectedFailure(value = "absent-witness-costs-many-notes", showing = "writes for an absence")
  void aShortAbsenceCostsOneNoteAndOneWriteForEachWitnessedSite() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS + 5_000);
    Multiset<String> requests = HashMultiset.create();
    world.network().observe((_, _, frame) -> requests.add(frame.getRequest().getProcedure()));
    long witnessed = sites.values().stream().filter(each -> each.nearest(8).contains(site)).count();
    long before = writes();
    site.host.crash();
    world.runFor(30_000);

    assertThat(writes() - before).as("writes for an absence").isEqualTo(witnessed);
    assertThat((long) requests.count("note")).isEqualTo(witnessed);
    assertThat(requests).doesNotContain("note.pass");
  }

  @Test
  void aWitnessThatCannotVouchYetIsAskedOnceMoreAndRepliesWhenItCan() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    witnesses.forEach(witness -> witness.isRosterCaughtUp = false);
    witnesses.forEach(Site::boot);
    witnesses.getLast().host.crash();
    site.boot();
    Multiset<String> told = notesFrom(site);
    world.runFor(60_000);
    assertThat(told.count(witnesses.getFirst().name)).isEqualTo(2);
    assertThat(site.standing()).isEqualTo(CHECKING);

    witnesses.forEach(witness -> witness.isRosterCaughtUp = true);
    witnesses.getLast().boot();
    assertThat(world.runUntil(2_000, () -> site.standing() == INTACT)).isTrue();
  }

  private Multiset<String> notesFrom(Site site) {
    return notesFrom(site, _ -> true);
  }

  private Multiset<String> notesFrom(Site site, LongPredicate isCountedCall) {
    Multiset<String> told = HashMultiset.create();
    world
        .network()
        .observe(
            (from, to, frame) -> {
              if (from.equals(site.name)
                  && frame.getRequest().getProcedure().equals("note")
                  && isCountedCall.test(frame.getRequest().getCall())) {
                told.add(to);
              }
            });
    return told;
  }

  /** Each site has a batch a second, at a moment of its own. Eight writes would be one for each. */
  @Test
  void amidQuestionsAWitnessWritesTheNotesOfSeveralSitesTogether() {
    startPact();
    world.runFor(20_000);
    long before = writes();
    for (int tick = 0; tick < 200; tick++) {
      int phase = 0;
      for (Site site : sites.values()) {
        if (phase++ % 20 == tick % 20) {
          // The last batch is a second old, so a question would have to wait for it.
          assertThat(site.recovery.confirmedSequence()).isEqualTo(site.batches.size());
          site.batches.add(++contents);
        }
        site.recovery.announce();
      }
      world.runFor(50);
    }
    assertThat(writes() - before).isLessThan(10L * sites.size() * Witnesses.COUNT / 3);
  }

  @Test
  void aClientsBatchDoesNotWaitForTheSlackOfACollectorsNote() {
    Site site = startPactAndSendANoteWithSlack();

    assertThat(site.ingest()).isLessThan(300);
    assertThat(site.witnesses()).allMatch(witness -> witness.lastBatchOnDiskOf(site) == 2);
  }

  @Test
  void aQuestionThatMeetsANoteWithSlackGivesTheSparesTheirTimeToo() {
    roster = SeededPact.of(48).roster();
    Site site = startPactAndSendANoteWithSlack();
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    site.contribute();

    assertThat(sites.values()).filteredOn(each -> each.hasOnDiskABatchOf(site)).hasSize(24);
  }

  private Site startPactAndSendANoteWithSlack() {
    Site site = startPact();
    world.runFor(20_000);
    site.recovery.announce();
    site.batches.add(++contents);
    site.recovery.announce();
    world.runFor(260);
    return site;
  }

  /** One spare outlives the site and all its witnesses, and was resting until then. */
  @ParameterizedTest
  @CsvSource({"8, false", "31, false", "8, true", "31, true"})
  void anyRestingSpareExposesTheLossOfABatchThatWasConfirmedUnnoted(int rank, boolean byAnAnswer) {
    Site site = startPactWithSlowDisks(700);
    site.witnesses().forEach(witness -> witness.host.loop().stallDisk());
    sites.values().stream().filter(each -> !each.equals(site)).forEach(Site::beginToIngest);
    Backup old = site.backUp();
    if (byAnAnswer) {
      site.batches.add(++contents);
      site.contribute();
    } else {
      site.ingest();
    }
    List<Site> others = new ArrayList<>(site.nearest(32));
    others.remove(rank);
    site.restore(old);
    others.forEach(other -> other.host.losePower());
    sites.values().forEach(each -> each.host.loop().slowDisk(0));
    others.forEach(Site::boot);

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** The question then comes on a connection between two sites of that machine, which survives. */
  @Test
  void aPeerThatIsSetBackWithItsMemoryFindsThatOutAtAConnectionToAnyMember() {
    Site site = startPact();
    site.ingest();
    site.hasForgottenItsNoteOf(new Mark(2, ByteString.copyFromUtf8("a batch after the snapshot")));
    site.recovery.madeConnection(site.nearest(2 * Witnesses.COUNT).getLast().name);
    site.contribute();

    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void anIdleSiteThatHasLostThreeWitnessesDoesNotWaitForAFourth() {
    Site site = startPact();
    site.ingest();
    List<Site> witnesses = site.witnesses();
    witnesses.subList(0, 3).forEach(witness -> witness.host.crash());
    world.runFor(10_000);
    witnesses.get(3).host.crash();

    assertThat(site.restart()).isEqualTo(INTACT);
  }

  /** Its machine takes the note, as a proxy does that has stopped forwarding. */
  @Test
  void aWitnessThatDoesNotReplyIsPassedTheNoteThoughItsLinkSeemsSound() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Backup old = site.backUp();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(130));
    List<Site> reached = loseAllButTheFirstNoteOf(site);
    site.ingest();
    world.runFor(300);
    site.restore(old);
    assertThat(reached).hasSize(1);
    reached.getFirst().wipe();
    reached.getFirst().boot();

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aNoteThatWasUnderWayWhenItsSiteCrashedIsPassedToTheOtherWitnesses() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Backup old = site.backUp();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(130));
    List<Site> reached = loseAllButTheFirstNoteOf(site);
    site.batches.add(++contents);
    site.contribute();
    site.restore(old);
    world.runFor(20_000);
    assertThat(reached).hasSize(1);
    reached.getFirst().wipe();
    reached.getFirst().boot();

    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** Returns a list that will hold the witness that is reached. No reply may take under 130 ms. */
  private List<Site> loseAllButTheFirstNoteOf(Site site) {
    List<Site> reached = new ArrayList<>();
    Cancellable observer =
        world
            .network()
            .observe(
                (from, to, frame) -> {
                  if (from.equals(site.name) && frame.hasRequest()) {
                    reached.add(sites.get(to));
                    world.network().setFlakiness(new Flakiness(1, 0, 0, 0));
                  }
                });
    site.host.loop().schedule(130, observer::cancel);
    site.host.loop().schedule(130, world.network()::heal);
    return reached;
  }

  @Test
  void whileAllDisksAreSlowOnlyTheWitnessesAreCalledAndTheirRepliesCount() {
    roster = SeededPact.of(48).roster();
    Site site = startPact();
    world.runFor(60_000);
    sites.values().forEach(each -> each.host.loop().slowDisk(4_000));
    for (int batch = 0; batch < 6; batch++) {
      site.beginToIngest();
      world.runFor(10_000);
    }
    Set<String> told = new HashSet<>();
    world
        .network()
        .observe(
            (from, to, frame) -> {
              if (from.equals(site.host.site())
                  && frame.getRequest().getCall() != 0
                  && frame.getRequest().getProcedure().equals("note")) {
                told.add(to);
              }
            });
    site.batches.add(++contents);
    site.recovery.announce();
    world.runFor(9_000);

    assertThat(told).hasSize(Witnesses.COUNT);
    assertThat(site.recovery.confirmedSequence()).isEqualTo(7);
  }

  @Test
  void notesToDisksThatAreKnownToBeSlowAreSeldomRenewed() {
    roster = SeededPact.of(48).roster();
    startPact();
    world.runFor(60_000);
    sites.values().forEach(site -> site.host.loop().slowDisk(4_000));
    framesInTwoMinutesOfBatches();
    List<Long> renewed = new ArrayList<>();
    world.network().observe((_, _, frame) -> renewed.addAll(frame.getProbe().getCallsList()));
    framesInTwoMinutesOfBatches();

    assertThat(renewed.size()).isLessThan(12 * sites.size());
  }

  @Test
  @ExpectedFailure(value = "slow-disk-multiplied-its-own-work", showing = "frames with slow disks")
  void slowDisksDrawNoMoreFramesThanQuickOnes() {
    roster = SeededPact.of(48).roster();
    startPact();
    world.runFor(60_000);
    long quick = framesInTwoMinutesOfBatches();
    sites.values().forEach(site -> site.host.loop().slowDisk(4_000));

    assertThat(framesInTwoMinutesOfBatches())
        .as("frames with slow disks")
        .isLessThanOrEqualTo(quick);
  }

  private long framesInTwoMinutesOfBatches() {
    long before = world.network().framesDelivered();
    for (int batch = 0; batch < 12; batch++) {
      sites.values().forEach(Site::beginToIngest);
      world.runFor(10_000);
    }
    return world.network().framesDelivered() - before;
  }

  @Test
  void aNoteThatIsStillBeingWrittenConfirmsNothing() {
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.loop().slowDisk(2_000));
    site.batches.add(++contents);
    site.recovery.announce();
    world.runFor(1_900);
    assertThat(site.recovery.confirmedSequence()).isZero();
    world.runFor(60_000);
    assertThat(site.recovery.confirmedSequence()).isEqualTo(1);
  }

  @Test
  void aBatchIsConfirmedOnceItIsNotedOrAcknowledged() {
    Site site = startPact();
    site.batches.add(++contents);
    site.recovery.announce();
    assertThat(site.recovery.confirmedSequence()).isZero();
    world.runFor(1_000);
    assertThat(site.recovery.confirmedSequence()).isEqualTo(1);

    world.network().partition(List.of(site.name));
    site.ingest();
    assertThat(site.recovery.confirmedSequence()).isEqualTo(2);
  }

  @Test
  void aNoteOutlivesAPowerCutOfTheWholePact() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    sites.values().forEach(each -> each.host.losePower());
    site.restore(old);
    sites.values().forEach(Site::boot);
    world.runFor(10_000);
    assertThat(sites.values()).filteredOn(each -> each.standing() != INTACT).containsExactly(site);
  }

  @Test
  void deadWitnessesDelayOneBatchAndAreReplacedBySubstitutes() {
    Site site = startPact();
    site.witnesses().forEach(witness -> witness.host.crash());
    site.ingest();
    world.runFor(3_000);
    assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS / 2);
    site.batches.removeLast();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void anIdleSiteTeachesWitnessesThatLostTheirDisks() {
    Site site = startPact();
    site.ingest();
    for (Site witness : site.witnesses()) {
      witness.wipe();
      witness.boot();
    }
    world.runFor(Announcer.REPEAT_EVERY_MILLIS + 2 * Announcer.ANNOUNCE_EVERY_MILLIS);
    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void batchesThatNoClientWaitsOnAreNotedTooWithOneNoteInTenSeconds() {
    Site site = startPact();
    int[] replies = {0};
    world
        .network()
        .observe((_, to, frame) -> replies[0] += to.equals(site.name) && frame.hasReply() ? 1 : 0);
    for (int batch = 0; batch < 9; batch++) {
      site.batches.add(++contents);
      world.runFor(Announcer.ANNOUNCE_EVERY_MILLIS + 500);
      assertThat(site.witnesses())
          .allMatch(witness -> witness.lastBatchOnDiskOf(site) == site.batches.size());
    }
    assertThat(replies[0]).isEqualTo(9 * Witnesses.COUNT);
    site.batches.removeLast();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aNoteThatWasLostIsMadeUpForThoughNoBatchFollows() {
    Site site = startPact();
    site.ingest();
    world.network().setFlakiness(new Flakiness(1, 0, 0, 0));
    site.batches.add(++contents);
    world.runFor(Announcer.ANNOUNCE_EVERY_MILLIS);
    world.network().heal();
    world.runFor(2 * Announcer.ANNOUNCE_EVERY_MILLIS);

    site.batches.removeLast();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void formerWitnessesAreAskedAfterThePactHasGrown() {
    roster = SeededPact.of(2).roster();
    Site site = startPact();
    site.ingest();
    site.wipe();
    roster = SeededPact.of(17).roster();
    startPact();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aJoinerDoesNotWaitForOneDeadWitness() {
    Site joiner = join();
    joiner.witnesses().getFirst().host.crash();
    world.runFor(4_500);
    assertThat(joiner.standing()).isEqualTo(INTACT);
  }

  /** Those that reply have no note, either because they were wiped or because they are far off. */
  @ParameterizedTest
  @ValueSource(ints = {0, Witnesses.COUNT - 1})
  void aJoinerThatLostItsDiskWaitsForThoseWhoWereTold(int wipedWitnesses) {
    Site joiner = join();
    world.runFor(10_000);
    joiner.ingest();
    world.runFor(Witness.LAZY_SAVE_MILLIS);
    List<Site> witnesses = joiner.witnesses();
    joiner.wipe();
    witnesses.forEach(witness -> witness.host.crash());
    witnesses.subList(0, wipedWitnesses).forEach(Site::wipe);
    witnesses.subList(0, wipedWitnesses).forEach(Site::boot);
    joiner.boot();
    world.runFor(4_500);
    assertThat(joiner.standing()).isEqualTo(CHECKING);
    witnesses.getLast().boot();
    world.runFor(10_000);
    assertThat(joiner.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aWitnessThatReturnsLateStillExposesTheLoss() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    Site late = site.witnesses().getFirst();
    Site wipedToo = site.witnesses().getLast();
    late.host.crash();
    wipedToo.wipe();
    wipedToo.boot();
    site.wipe();
    site.restart();
    world.runFor(2 * Announcer.REPEAT_EVERY_MILLIS);
    site.ingest();
    site.ingest();
    late.boot();
    world.runFor(2 * Announcer.REPEAT_EVERY_MILLIS);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void anAcceptanceCoversALossThatIsHeardOfLater() {
    Site site = startPact();
    site.ingest();
    site.wipe();
    site.restart();
    site.accept();
    site.ingest();
    site.wipe();
    world.network().partition(List.of(site.name));
    assertThat(site.restart()).isEqualTo(CHECKING);
    assertThat(site.accept()).isTrue();
    world.network().heal();
    world.runFor(30_000);
    assertThat(site.standing()).isEqualTo(INTACT);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  /** The drill is held twice, on a machine that cannot reach the pact. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptanceInADrillDoesNotCoverTheBatchesThatFollow(boolean onAnEmptyDisk) {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    Backup real = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name));
    if (onAnEmptyDisk) {
      site.wipe();
      site.host.keyDisk().restore(real.marks());
    }
    for (int drill = 0; drill < 2; drill++) {
      site.restart();
      assertThat(site.accept()).isTrue();
    }
    Backup standby = site.backUp();
    site.restore(real);
    mendOnceItsFramesAreLost(cut);
    assertThat(site.restart()).isEqualTo(INTACT);
    site.ingest();

    site.restore(standby);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void norDoTwoDrillsCoverThemIfTheRealSiteHasAcceptedOnce() {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    Backup real = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name));
    for (int drill = 0; drill < 2; drill++) {
      site.restart();
      assertThat(site.accept()).isTrue();
    }
    Backup standby = site.backUp();
    site.restore(real);
    site.restart();
    assertThat(site.accept()).isTrue();
    mendOnceItsFramesAreLost(cut);
    assertThat(site.restart()).isEqualTo(INTACT);
    site.ingest();

    site.restore(standby);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void aSitesOwnMarkDoesNotUndoAnAcceptanceThatNobodyHasHeard() {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    site.ingest();
    world.runFor(1_000);
    Backup whole = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name));
    site.wipe();
    site.host.keyDisk().restore(whole.marks());
    assertThat(site.restart()).isEqualTo(RECOVERING);
    site.ingest();
    assertThat(site.accept()).isTrue();
    site.host.crash();
    mendOnceItsFramesAreLost(cut);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void anAcceptanceThatNobodyHasHeardStillCoversTheLossThatWasKnown() {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    site.ingest();
    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    Cancellable cut = world.network().partition(List.of(site.name));
    site.ingest();
    site.restart();
    assertThat(site.accept()).isTrue();
    site.host.crash();
    mendOnceItsFramesAreLost(cut);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void anAcceptanceThatCannotBeSavedChangesNothing() {
    Site site = startPact();
    site.ingest();
    site.wipe();
    site.restart();
    site.host.disk().setFull(true);
    assertThat(site.accept()).isFalse();
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aSiteThatComesBackWithANewKeyAndAnEmptyDiskNoticesItsLoss() {
    Site site = startPact();
    site.ingest();
    site.wipe();
    replaceFirstSitesKey();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  /** A witness that was away still has a note that the earlier key has signed. */
  @Test
  void soDoesOneThatIsRestoredAndAdmittedAgainWithAnEarlierKey() {
    roster = SeededPact.of(5).roster();
    Site site = startPact();
    admitFirstSiteWith("the earlier key", 1);
    site.restart();
    site.ingest();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    Backup old = site.backUp();
    Site absent = site.witnesses().getFirst();
    absent.host.crash();
    admitFirstSiteWith("the later key", 2);
    site.restart();
    site.ingest();

    site.restoreOnANewMachine(old);
    admitFirstSiteWith("the earlier key", 3);
    absent.boot();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  /** The notes of that release, like a twin's here, name no generation. */
  @Test
  void batchesAreNotedAfterAnUpgradeFromF9e5d496HasBeenUndone() {
    Site site = startPact();
    replaceFirstSitesKey();
    site.restart();
    site.ingest();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    site.hasTwinWith(new Mark(2, ByteString.copyFromUtf8("taken by the earlier release")));
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aWitnessCannotInventANote() {
    Site site = startPact();
    site.ingest();
    site.witnesses().getFirst().inventNotes();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void aWitnessCannotInventANoteOnceANewKeyHasBeenChecked() {
    Site site = startPact();
    site.ingest();
    replaceFirstSitesKey();
    assertThat(site.restart()).isEqualTo(INTACT);
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    site.witnesses().getFirst().inventNotes();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void anOlderDiskWaitsWhileThoseWhoNotedItsBatchesAreAway() {
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    Cancellable cut = world.network().partition(names(witnesses));
    site.boot();
    world.runFor(120_000);
    assertThat(site.standing()).isEqualTo(CHECKING);

    cut.cancel();
    world.runFor(30_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void anIntactDiskComesBackByItselfWhenItsWitnessesDo() {
    Site site = startPact();
    site.ingest();
    site.host.crash();
    List<Site> away = site.witnesses().subList(0, Witnesses.COUNT / 2);
    away.forEach(witness -> witness.host.crash());
    assertThat(site.restart()).isEqualTo(CHECKING);

    away.getFirst().boot();
    world.runFor(10_000);
    assertThat(site.standing()).isEqualTo(INTACT);
  }

  @Test
  void formerWitnessesCannotVouchForWhatTheirSubstitutesNoted() {
    Site site = startPact();
    Cancellable cut = world.network().partition(names(site.witnesses()));
    site.ingest();
    world.runFor(10_000);
    Backup old = site.backUp();
    site.ingest();
    List<Site> substitutes = site.witnesses();
    site.restore(old);
    cut.cancel();
    substitutes.forEach(substitute -> substitute.host.crash());
    site.boot();
    world.runFor(120_000);
    assertThat(site.standing()).isEqualTo(CHECKING);
  }

  /** The first witnesses come back with old notes, and their substitutes' reserves are away. */
  @Test
  void witnessesThatWereReplacedTwiceDoNotClearAnOlderDisk() {
    roster = SeededPact.of(40).roster();
    Site site = startPact();
    List<Site> nearest = site.nearest(3 * Witnesses.COUNT);
    Cancellable first = world.network().partition(names(nearest.subList(0, 8)));
    world.runFor(20_000);
    Cancellable second = world.network().partition(names(nearest.subList(8, 13)));
    world.runFor(20_000);
    Backup old = site.backUp();
    assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    site.restore(old);
    nearest.subList(13, 24).forEach(other -> other.host.crash());
    world.runFor(30_000);
    first.cancel();
    second.cancel();
    site.boot();
    world.runFor(60_000);
    assertThat(site.standing()).isNotEqualTo(INTACT);
  }

  @Test
  void everyWitnessHasANoteOnDiskBeforeItsBatchIsAcknowledged() {
    roster = SeededPact.of(5).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    site.ingest();
    sites.values().forEach(each -> each.host.losePower());
    witnesses.subList(0, 3).forEach(Site::wipe);
    site.restore(old);
    witnesses.forEach(Site::boot);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void witnessesThatLostTheirOwnDisksVouchForNothing(boolean wholly) {
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    List<Site> forgetful = witnesses.subList(0, Witnesses.COUNT - 1);
    List<Backup> backups = forgetful.stream().map(Site::backUp).toList();
    Backup old = site.backUp();
    forgetful.forEach(Site::ingest);
    site.ingest();
    site.restore(old);
    witnesses.getLast().host.crash();
    for (int index = 0; index < forgetful.size(); index++) {
      forgetful.get(index).restore(backups.get(index));
    }
    if (wholly) {
      forgetful.forEach(Site::wipe);
    }
    forgetful.forEach(Site::boot);
    site.boot();
    world.runFor(120_000);
    assertThat(site.standing()).isEqualTo(CHECKING);

    witnesses.getLast().boot();
    world.runFor(30_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void theOnlyWitnessInReachPassesTheNoteOn() {
    roster = SeededPact.of(5).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    witnesses.stream().skip(1).forEach(other -> world.network().cutPair(site.name, other.name));
    site.ingest();
    witnesses.getFirst().host.crash();
    site.restore(old);
    world.network().heal();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** The other witness is a quorum by itself, and then loses its disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aWitnessBehindACutLinkIsPassedEachNote(boolean losesABatch) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Site cutOff = site.witnesses().getFirst();
    Site holder = site.witnesses().getLast();
    Cancellable cut = world.network().cutPair(site.name, cutOff.name);
    Backup old = site.backUp();
    site.ingest();
    world.runFor(300);
    site.host.crash();
    if (losesABatch) {
      site.restore(old);
    }
    holder.wipe();
    holder.missesItsRoster = true;
    mendOnceItsFramesAreLost(cut);
    holder.boot();
    assertThat(site.restart()).isEqualTo(losesABatch ? RECOVERING : INTACT);
  }

  @Test
  void aLossThatOnlyAWipedWitnessKnewOfIsNotOverlooked() {
    assertThat(afterACutAndAWipedWitness(true)).isEqualTo(RECOVERING);
  }

  /** This history leaves the same disks as the last test's. */
  @Test
  void aWholeSiteWaitsForItsOperatorAfterACutAndAWipedWitness() {
    assertThat(afterACutAndAWipedWitness(false)).isEqualTo(RECOVERING);
    assertIsCountedOnceAccepted(1);
  }

  private void assertIsCountedOnceAccepted(int batches) {
    Site site = Objects.requireNonNull(sites.get(SeededPact.siteName(0)));
    assertThat(site.accept()).isTrue();
    assertThat(site.standing()).isEqualTo(INTACT);
    assertThat(site.restart()).isEqualTo(INTACT);
    assertThat(site.batches).hasSize(batches);
  }

  private Standing afterACutAndAWipedWitness(boolean losesABatch) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Site sound = site.witnesses().getFirst();
    Site wiped = site.witnesses().getLast();
    Cancellable away = world.network().partition(List.of(sound.name));
    Cancellable alone = world.network().partition(List.of(site.name));
    site.ingest();
    Backup image = site.backUp();
    if (losesABatch) {
      alone.cancel();
      world.runFor(10_000);
      assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    }
    site.restore(image);
    wiped.wipe();
    wiped.missesItsRoster = true;
    mendOnceItsFramesAreLost(away);
    world.network().heal();
    wiped.boot();
    return site.restart();
  }

  @Test
  void aLossIsNotOverlookedIfAWipedWitnessGoesBackDuringItsCheck() {
    assertThat(afterAWitnessRestartedInItsCheck(true)).isEqualTo(RECOVERING);
  }

  /** This history leaves the same disks as the last test's. */
  @Test
  void aWholeSiteAwaitsItsOperatorIfAWipedWitnessRestartsDuringItsCheck() {
    assertThat(afterAWitnessRestartedInItsCheck(false)).isEqualTo(RECOVERING);
  }

  private Standing afterAWitnessRestartedInItsCheck(boolean losesABatch) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Site sound = site.witnesses().getFirst();
    Site wiped = site.witnesses().getLast();
    wiped.wipe();
    wiped.missesItsRoster = true;
    wiped.isRosterCaughtUp = false;
    assertThat(wiped.restart()).isEqualTo(CHECKING);
    site.ingest();
    Cancellable away = world.network().partition(List.of(sound.name));
    site.ingest();
    world.runFor(1_000);
    Backup image = site.backUp();
    Backup ofWitness = wiped.backUp();
    if (losesABatch) {
      assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    }
    site.restore(image);
    wiped.restore(ofWitness);
    mendOnceItsFramesAreLost(away);
    wiped.isRosterCaughtUp = true;
    wiped.boot();
    return site.restart();
  }

  @Test
  void aLossBeforeANewcomersFirstNoteIsNotOverlooked() {
    assertThat(afterANewcomerLostItsDisk(true)).isEqualTo(RECOVERING);
  }

  /** This history leaves the same disks as the last test's. */
  @Test
  void aNewcomerThatLostADiskWithoutBatchesAwaitsItsOperator() {
    assertThat(afterANewcomerLostItsDisk(false)).isEqualTo(RECOVERING);
  }

  private Standing afterANewcomerLostItsDisk(boolean losesABatch) {
    Site site = join();
    Cancellable cut = world.network().partition(List.of(site.name));
    if (losesABatch) {
      site.host.keyDisk().setFull(true);
      site.ingest();
    }
    assertThat(site.host.keyDisk().names()).isEmpty();
    site.wipe();
    site.host.keyDisk().setFull(false);
    site.missesItsRoster = true;
    mendOnceItsFramesAreLost(cut);
    return site.restart();
  }

  @Test
  void aLossIsNotOverlookedWithTwoWitnessesWipedAndTwoSilent() {
    assertThat(whileTwoAreSilentAndAfter(true)).containsExactly(CHECKING, RECOVERING);
  }

  @Test
  void aWholeSiteWaitsForThoseTwoAndIsCountedOnceTheyAreBack() {
    assertThat(whileTwoAreSilentAndAfter(false)).containsExactly(CHECKING, INTACT);
  }

  @Test
  void aSiteWithAllItsBatchesWaitsForItsOperatorAfterItAndFourWitnessesLostTheirState() {
    assertThat(afterItAndFourWitnessesLostTheirState(false)).isEqualTo(RECOVERING);
    assertIsCountedOnceAccepted(1);
  }

  @Test
  void aLossThatOnlyThoseFourKnewOfIsNotOverlooked() {
    assertThat(afterItAndFourWitnessesLostTheirState(true)).isEqualTo(RECOVERING);
  }

  private Standing afterItAndFourWitnessesLostTheirState(boolean losesABatch) {
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    List<Site> struck = new ArrayList<>(site.witnesses().subList(0, 4));
    struck.add(site);
    Cancellable cut = world.network().partition(names(struck));
    if (losesABatch) {
      Backup image = site.backUp();
      assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
      site.restore(image);
    }
    for (Site each : struck) {
      each.host.crash();
      each.host.disk().wipe();
      each.missesItsRoster = true;
    }
    mendOnceItsFramesAreLost(cut);
    struck.forEach(Site::boot);
    world.runFor(60_000);
    return site.standing();
  }

  private List<Standing> whileTwoAreSilentAndAfter(boolean losesABatch) {
    Site site = startPact();
    List<Site> quorum = site.witnesses().subList(0, 4);
    List<Site> wiped = quorum.subList(0, 2);
    List<Site> silent = quorum.subList(2, 4);
    site.ingest();
    Backup image = site.backUp();
    List<String> together = new ArrayList<>(names(quorum));
    together.add(site.name);
    Cancellable cut = world.network().partition(together);
    if (losesABatch) {
      assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS);
    }
    site.restore(image);
    silent.forEach(witness -> witness.host.crash());
    wiped.forEach(Site::wipe);
    wiped.forEach(witness -> witness.missesItsRoster = true);
    mendOnceItsFramesAreLost(cut);
    wiped.forEach(Site::boot);
    site.boot();
    world.runFor(60_000);
    Standing withoutThem = site.standing();

    silent.forEach(Site::boot);
    world.runFor(20_000);
    return List.of(withoutThem, site.standing());
  }

  @Test
  void anImageHasAGapForItsUnnotedBatchWhileItsOnlyWitnessIsAway() {
    Site site = startPact();
    assertThat(restoreAfterACutWith(site.witnesses().getFirst(), site)).isEqualTo(INTACT);
    assertThat(site.lastWasNoted).isFalse();
    assertThat(site.recovery.reboots())
        .singleElement()
        .satisfies(
            reboot ->
                assertThat(site.lastStoredAt)
                    .isBetween(reboot.getLastWriteMillis(), reboot.getStartMillis()));
  }

  /** The others see just what they do in the last test. */
  @Test
  void aSiteThatLostItsPowerWithAWitnessDoesNotWaitForIt() {
    Site site = startPact();
    Site companion = site.witnesses().getFirst();
    site.host.losePower();
    companion.host.losePower();
    world.runFor(30_000);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  private Standing restoreAfterACutWith(Site companion, Site site) {
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name, companion.name));
    site.ingest();
    companion.host.crash();
    site.restore(old);
    mendOnceItsFramesAreLost(cut);
    return site.restart();
  }

  @Test
  void anImageIsFoundOnceTheWitnessThatWasCutOffWithItReturns() {
    Site site = startPact();
    Site companion = site.witnesses().getFirst();
    var _ = restoreAfterACutWith(companion, site);
    companion.boot();
    assertThat(world.runUntil(20_000, () -> site.standing() == RECOVERING)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMachineThatKnowsThatItWasPutBackWaitsForThatWitness(boolean withItsMarks) {
    Site site = startPact();
    Site companion = site.witnesses().getFirst();
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name, companion.name));
    site.ingest();
    companion.host.crash();
    if (withItsMarks) {
      site.restoreCopies(old);
    } else {
      site.restoreOnANewMachine(old);
    }
    mendOnceItsFramesAreLost(cut);
    assertThat(site.restart()).isEqualTo(CHECKING);
    assertThat(site.restart()).isEqualTo(CHECKING);

    companion.restart();
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aMachineThatWasMovedWholeWaitsForEveryoneOnlyOnce() {
    roster = SeededPact.of(5).roster();
    Site site = startPact();
    Site absent = site.witnesses().getFirst();
    site.ingest();
    absent.host.crash();
    site.restoreCopies(site.backUp());
    assertThat(site.restart()).isEqualTo(CHECKING);
    absent.restart();
    assertThat(site.standing()).isEqualTo(INTACT);

    absent.host.crash();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  /** The batch comes before anybody is suspected, and those who note it are not its witnesses. */
  @ParameterizedTest
  @ValueSource(ints = {Witnesses.COUNT, 22})
  void anyNearbyMemberInReachNotesWhatTheWitnessesCannot(int nearestCutOff) {
    Site site = startPact();
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(names(site.nearest(nearestCutOff)));
    site.ingest();
    site.restore(old);
    mendOnceItsFramesAreLost(cut);
    site.boot();
    assertThat(world.runUntil(30_000, () -> site.standing() != CHECKING)).isTrue();
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aNoteOutlastsTheFewWitnessesThatTheSiteReached() {
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(names(witnesses.subList(0, 5)));
    site.ingest();
    witnesses.subList(5, Witnesses.COUNT).forEach(witness -> witness.host.crash());
    site.restore(old);
    mendOnceItsFramesAreLost(cut);
    site.boot();
    assertThat(world.runUntil(30_000, () -> site.standing() != CHECKING)).isTrue();
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aSubstituteThatReturnsLongAfterTheStartStillExposesTheLoss() {
    Site site = startPact();
    Site companion = site.nearest(2 * Witnesses.COUNT).getLast();
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name, companion.name));
    world.runFor(10_000);
    site.ingest();
    companion.host.crash();
    site.restore(old);
    mendOnceItsFramesAreLost(cut);
    site.boot();
    world.runFor(3 * Announcer.REPEAT_EVERY_MILLIS);
    companion.boot();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aSiteThatKnowsOfItsLostDiskIsNotClearedBecauseEveryNoteIsLostToo() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    sites.values().forEach(Site::wipe);
    site.missesItsRoster = true;
    sites.values().forEach(Site::boot);
    world.runFor(10_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);

    assertThat(site.accept()).isTrue();
    site.missesItsRoster = false;
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void aWitnessThatLosesItsDiskIsGivenTheNotesOfAbsentSitesAgain() {
    roster = SeededPact.of(5).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    List<Backup> theirs = witnesses.stream().map(Site::backUp).toList();
    site.ingest();
    site.restore(old);
    world.runFor(30_000);
    for (int index = 0; index < witnesses.size(); index++) {
      witnesses.get(index).restore(theirs.get(index));
      witnesses.get(index).restart();
    }
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void aSiteIsNotClearedByWitnessesThatHaveAllLostItsNote(int members) {
    roster = SeededPact.of(members).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    witnesses.forEach(Site::wipe);
    witnesses.forEach(witness -> witness.missesItsRoster = true);
    witnesses.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(site.restart()).isEqualTo(RECOVERING);

    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void aSiteStillKnowsOfItsLostDiskWhenItsAnswersAreBackBeforeItsWitnesses() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    sites.values().forEach(Site::wipe);
    site.missesItsRoster = true;
    site.boot();
    site.recovery.refilled();
    sites.values().stream().filter(other -> !other.equals(site)).forEach(Site::boot);
    world.runFor(10_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);
    assertThat(site.recovery.mayLackCopies()).isFalse();
  }

  @Test
  void norByItsOwnMarkWhenThatWentBackWithIt() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    wipeAllBut(site);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void norByTheOldNotesOfWitnessesThatWereRestoredFromBackups() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    List<Site> witnesses = site.witnesses();
    List<Backup> backups = witnesses.stream().map(Site::backUp).toList();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    for (int index = 0; index < witnesses.size(); index++) {
      witnesses.get(index).restore(backups.get(index));
      witnesses.get(index).missesItsRoster = true;
    }
    witnesses.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void norWhenItHasLostItsWholeMachine() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    site.wipe();
    wipeAllBut(site);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void anImageIsNotClearedByTheOldNoteOfAWitnessThatMissedTheLastBatch() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    Site absent = site.witnesses().getFirst();
    Site holder = site.witnesses().getLast();
    Backup old = site.backUp();
    absent.host.crash();
    site.ingest();
    site.restore(old);
    holder.wipe();
    holder.missesItsRoster = true;
    world.runFor(30_000);
    holder.boot();
    absent.boot();
    world.runFor(10_000);
    site.restart();
    assertHidesNoLoss(site);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theOnlyHolderOfANoteStillHasItAfterLosingItsStateFolder(boolean losesABatch) {
    assertThat(afterTheHolderLostItsState(losesABatch, false))
        .isEqualTo(losesABatch ? RECOVERING : INTACT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesTheOnlyHolderOfAProvisionalNote(boolean losesABatch) {
    assertThat(afterTheHolderLostItsState(losesABatch, true))
        .isEqualTo(losesABatch ? RECOVERING : INTACT);
  }

  private Standing afterTheHolderLostItsState(boolean losesABatch, boolean isChecking) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    Site absent = site.witnesses().getFirst();
    Site holder = site.witnesses().getLast();
    Backup image = site.backUp();
    absent.host.crash();
    if (isChecking) {
      assertThat(site.restart()).isEqualTo(CHECKING);
    }
    if (losesABatch) {
      site.ingest();
    }
    world.runFor(100);
    site.restore(image);
    holder.host.crash();
    holder.host.disk().wipe();
    holder.missesItsRoster = true;
    world.runFor(30_000);
    holder.boot();
    absent.boot();
    world.runFor(10_000);
    return site.restart();
  }

  /** Something shows the site that it has gone back, or that this witness has missed a batch. */
  @ParameterizedTest
  @ValueSource(strings = {"copied files", "older edition", "missed batch"})
  void butNotByThatNoteIfTheSiteHasReasonToDoubtIt(String sign) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    Site absent = site.witnesses().getFirst();
    Site holder = site.witnesses().getLast();
    Backup old = site.backUp();
    if (sign.equals("older edition")) {
      site.copies++;
      world.runFor(NOTICED_AFTER_MILLIS + Witness.LAZY_SAVE_MILLIS);
    }
    absent.host.crash();
    if (sign.equals("missed batch")) {
      site.ingest();
      world.runFor(1_000);
      old = site.backUp();
    }
    site.ingest();
    site.restore(old);
    if (sign.equals("copied files")) {
      site.restoreCopies(old);
    }
    holder.wipe();
    holder.missesItsRoster = true;
    world.runFor(30_000);
    holder.boot();
    absent.boot();
    world.runFor(10_000);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void oneDiskThatIsLostWhileAllAreDownHoldsUpNoOtherSite() {
    roster = SeededPact.of(3).roster();
    Site wiped = startPact();
    sites.values().forEach(Site::ingest);
    sites.values().forEach(each -> each.host.losePower());
    wiped.wipe();
    wiped.missesItsRoster = true;
    sites.values().forEach(Site::boot);
    world.runFor(10_000);
    assertThat(sites.values()).filteredOn(each -> each.standing() != INTACT).containsExactly(wiped);
  }

  /** Wiped witnesses have no note to pass on, and restored ones have an old one. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norByNewcomersThatJoinedAfterItsWitnessesLostTheirDisks(boolean wholly) {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    List<Backup> backups = witnesses.stream().map(Site::backUp).toList();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    for (int index = 0; index < witnesses.size(); index++) {
      witnesses.get(index).restore(backups.get(index));
      witnesses.get(index).missesItsRoster = true;
    }
    if (wholly) {
      witnesses.forEach(Site::wipe);
    }
    witnesses.forEach(Site::boot);
    world.runFor(10_000);
    roster = SeededPact.of(6).roster();
    roster.members().forEach(member -> sites.computeIfAbsent(member.site(), Site::new));
    world.runFor(30_000);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void norByNewcomersWhenItHasLostItsWholeMachine() {
    SeededPact pact = SeededPact.of(3);
    roster = pact.roster();
    Site site = startPact();
    site.ingest();
    site.wipe();
    wipeAllBut(site);
    for (int number = 3; number < 6; number++) {
      roster = roster.with(List.of(pact.admit(SeededPact.plainDetails(number))));
      sites.computeIfAbsent(SeededPact.siteName(number), Site::new);
    }
    world.runFor(10_000);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void norByWitnessesThatDoNotKnowThatTheyHaveLostTheirDisks() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    witnesses.forEach(Site::wipe);
    witnesses.forEach(Site::boot);
    world.runFor(10_000);
    witnesses.forEach(Site::accept);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** The disks of f9e5d496 have no edition. */
  @Test
  void norWhenItWentBackToBeforeItsUpgrade() throws IOException {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    site.host.disk().delete("edition");
    site.host.disk().delete("incarnation");
    wipeAllBut(site);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aNewcomerIsNotBlamedForADiskThatAMemberLostEarlier() {
    roster = SeededPact.of(2).roster();
    Site first = startPact();
    wipeAllBut(first);
    Site second = first.nearest(1).getFirst();
    roster = SeededPact.of(3).roster();
    second.missesItsRoster = false;
    second.restart();
    Site newcomer = sites.computeIfAbsent(SeededPact.siteName(2), Site::new);
    world.runFor(10_000);
    assertThat(newcomer.standing()).isEqualTo(INTACT);
  }

  /** Two witnesses have the last note, and only the one that doubts it can pass it on. */
  @Test
  void aDoubtThatWasPassedOnYieldsToASoundWitnessWithTheSameNote() {
    roster = SeededPact.of(9).roster();
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    Site sound = witnesses.getFirst();
    Site restored = witnesses.getLast();
    List<Site> others = witnesses.subList(1, Witnesses.COUNT - 1);
    others.forEach(other -> other.host.crash());
    site.ingest();
    site.host.crash();
    Cancellable cut = world.network().partition(List.of(site.name, sound.name));
    world.runFor(30_000);
    restored.missesItsRoster = true;
    restored.boot();
    others.forEach(Site::boot);
    world.runFor(30_000);

    site.missesItsRoster = true;
    site.boot();
    mendOnceItsFramesAreLost(cut);
    assertThat(world.runUntil(30_000, () -> site.standing() != CHECKING)).isTrue();
    assertThat(site.standing()).isEqualTo(INTACT);
  }

  /** The others know that they have lost their disks. */
  private void wipeAllBut(Site site) {
    List<Site> others = sites.values().stream().filter(other -> !other.equals(site)).toList();
    others.forEach(Site::wipe);
    others.forEach(other -> other.missesItsRoster = true);
    others.forEach(Site::boot);
    world.runFor(10_000);
  }

  @Test
  void theMarksShowTheLossWhenEveryStateFolderGoesBack() {
    roster = SeededPact.of(3).roster();
    startPact();
    List<Site> all = List.copyOf(sites.values());
    List<Backup> backups = all.stream().map(Site::backUp).toList();
    all.forEach(Site::ingest);
    world.runFor(100);
    for (int index = 0; index < all.size(); index++) {
      Site site = all.get(index);
      SimulatedDisk.Backup marks = site.host.keyDisk().backUp();
      site.restore(backups.get(index));
      site.host.keyDisk().restore(marks);
    }
    all.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(all).allMatch(site -> site.standing() == RECOVERING);
  }

  @Test
  void aPactThatIsRestoredOnNewMachinesIsNotCountedUnasked() {
    roster = SeededPact.of(3).roster();
    startPact();
    List<Site> all = List.copyOf(sites.values());
    all.forEach(Site::ingest);
    world.runFor(20_000);
    List<Backup> backups = all.stream().map(Site::backUp).toList();
    all.forEach(Site::ingest);
    for (int index = 0; index < all.size(); index++) {
      all.get(index).restoreOnANewMachine(backups.get(index));
    }
    all.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(all).noneMatch(site -> site.standing() == INTACT);
  }

  @Test
  void aPactThatIsSetBackToImagesComesBackWithGapsThatHaveNoStart() {
    roster = SeededPact.of(3).roster();
    startPact();
    List<Site> all = List.copyOf(sites.values());
    all.forEach(Site::ingest);
    world.runFor(20_000);
    List<Backup> backups = all.stream().map(Site::backUp).toList();
    all.forEach(Site::ingest);
    world.runFor(20_000);
    for (int index = 0; index < all.size(); index++) {
      all.get(index).restore(backups.get(index));
    }
    all.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(all).allMatch(site -> site.standing() == INTACT).allSatisfy(this::assertHidesNoLoss);

    // The witnesses now have first-hand notes again, but only of what the images hold.
    for (Site site : all) {
      assertThat(site.restart()).isEqualTo(INTACT);
      assertThat(site.unconfirmedReboots()).containsExactly(true);
    }
    Site site = all.getFirst();
    site.host.losePower();
    site.restart();
    assertThat(site.unconfirmedReboots()).containsExactly(true, false);
    site.restore(backups.getFirst());
    site.restart();
    assertHidesNoLoss(site);
  }

  /** It is not counted, or it has a gap that covers every record up to its lost batch. */
  private void assertHidesNoLoss(Site site) {
    if (site.standing() == INTACT) {
      assertThat(site.recovery.reboots())
          .anyMatch(
              reboot -> reboot.getUnconfirmed() && reboot.getStartMillis() >= site.lastStoredAt);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anImageThatItsWitnessesKnowToBeOneHasAGapWithNoStart(boolean hasRestarted) {
    Site site = startPact();
    site.ingest();
    world.runFor(20_000);
    Backup image = site.backUp();
    if (hasRestarted) {
      site.restart();
    } else {
      site.witnesses().forEach(Site::ingest);
      site.copies++;
      world.runFor(20_000);
    }
    world.network().partition(List.of(site.name));
    site.ingest();

    site.restore(image);
    world.runFor(60_000);
    world.network().heal();
    assertThat(site.restart()).isEqualTo(INTACT);

    assertThat(site.unconfirmedReboots()).containsExactly(true);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptanceBeforeAnyWitnessRepliesLeavesAGapJustIfTheDiskWentBack(boolean isRestored) {
    Site site = startPact();
    site.ingest();
    world.runFor(20_000);
    Backup backup = site.backUp();
    site.ingest();
    if (isRestored) {
      site.restoreOnANewMachine(backup);
    }
    world.network().partition(List.of(site.name));
    assertThat(site.restart()).isEqualTo(CHECKING);

    assertThat(site.accept()).isTrue();
    site.restart();

    assertThat(site.recovery.lostUntilMillis() > 0).isEqualTo(isRestored);
  }

  @Test
  void witnessesWhoseNotebooksHaveRottedVouchForNothing() {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(60_000);
    Backup image = site.backUp();
    Map<Site, ByteString> older = new LinkedHashMap<>();
    site.witnesses().forEach(each -> older.put(each, each.notebook()));
    site.ingest();

    sites.values().forEach(each -> each.host.crash());
    older.forEach((witness, notebook) -> witness.host.disk().rotBackTo("notebook", notebook));
    site.restoreCopies(image);
    sites.values().forEach(Site::boot);
    world.runFor(20_000);

    assertThat(site.standing()).isNotEqualTo(INTACT);
    assertThat(older.keySet()).allMatch(witness -> witness.standing() == INTACT);
  }

  @Test
  void aRestartedProcessHasNoGap() {
    Site site = startPact();
    site.ingest();
    assertThat(site.restart()).isEqualTo(INTACT);
    assertThat(site.recovery.reboots()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 24})
  void sitesThatRebootInTurnHaveGapsFromTheirLastWritesAlone(int members) {
    roster = SeededPact.of(members).roster();
    startPact();
    for (Site site : sites.values()) {
      long before = site.host.loop().wallClock();
      site.ingest();
      world.runFor(10_000);
      site.host.losePower();
      assertThat(site.restart()).isEqualTo(INTACT);
      assertThat(site.restart()).isEqualTo(INTACT);
      assertThat(site.unconfirmedReboots()).containsExactly(false);
      assertThat(site.recovery.reboots().getFirst().getLastWriteMillis())
          .isGreaterThanOrEqualTo(before);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void aRebootIsConfirmedOnlyByAReadQuorumThatHasNotRebooted(int rebooted) {
    Site site = startPact();
    site.ingest();
    List<Site> witnesses = site.witnesses();
    world.runFor(Witness.LAZY_SAVE_MILLIS);
    site.host.losePower();
    witnesses.subList(0, rebooted).forEach(witness -> witness.host.losePower());
    witnesses.forEach(Site::boot);
    world.runFor(10_000);

    assertThat(site.restart()).isEqualTo(INTACT);
    assertThat(site.unconfirmedReboots()).containsExactly(rebooted == 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 24})
  void aPactThatLosesPowerComesBackAndItsOperatorsCanBoundTheGaps(int members) {
    roster = SeededPact.of(members).roster();
    Site site = startPact();
    sites.values().forEach(Site::ingest);
    sites.values().forEach(each -> each.host.losePower());
    sites.values().forEach(Site::boot);
    world.runFor(10_000);
    assertThat(sites.values()).allMatch(each -> each.standing() == INTACT);
    assertThat(site.unconfirmedReboots()).containsExactly(true);

    assertThat(site.accept()).isTrue();
    world.runFor(1_000);
    site.restart();
    assertThat(site.unconfirmedReboots()).containsExactly(false);
  }

  @Test
  void manyRebootsTakeBoundedRoomAndNoneIsForgotten() {
    roster = SeededPact.of(1).roster();
    Site site = startPact();
    long first = site.host.loop().wallClock();
    for (int reboot = 0; reboot < 40; reboot++) {
      site.host.losePower();
      site.restart();
    }
    assertThat(site.recovery.reboots()).hasSizeLessThan(20);
    assertThat(site.recovery.reboots().getFirst().getLastWriteMillis()).isLessThanOrEqualTo(first);
  }

  @Test
  void aJumpOfTheClockCountsAsAReboot() {
    Site site = startPact();
    site.ingest();
    site.host.setClockError(Reboots.CLOCK_JUMP_MILLIS);
    site.recovery.announce();
    assertThat(site.recovery.reboots()).isEmpty();

    site.host.setClockError(86_400_000);
    site.recovery.announce();
    assertThat(site.unconfirmedReboots()).containsExactly(true);
    Reboot jump = site.recovery.reboots().getFirst();
    assertThat(jump.getStartMillis() - jump.getLastWriteMillis()).isGreaterThan(86_000_000);
    world.runFor(1_000);
    assertThat(site.unconfirmedReboots()).containsExactly(false);
  }

  @Test
  void aBatchThatMissesItsQuorumIsCountedAndIsNotedLater() {
    Site site = startPact();
    site.ingest();
    assertThat(site.lastWasNoted).isTrue();
    Cancellable cut = world.network().partition(List.of(site.name));
    site.ingest();
    assertThat(site.lastWasNoted).isFalse();
    assertThat(site.recovery.isNoted(1)).isTrue();

    cut.cancel();
    assertThat(world.runUntil(60_000, () -> site.recovery.isNoted(2))).isTrue();
    site.ingest();
    assertThat(site.recovery.unnotedBatches()).isOne();
  }

  @Test
  void sitesThatAreMovedOneRightAfterAnotherReportNoLoss() {
    roster = SeededPact.of(3).roster();
    startPact();
    List<Site> all = List.copyOf(sites.values());
    all.forEach(Site::ingest);
    world.runFor(20_000);
    for (int move = 0; move < 9; move++) {
      Site site = all.get(move % all.size());
      site.restoreCopies(site.backUp());
      site.boot();
      for (int step = 0; step < 1_000 && site.standing() == CHECKING; step++) {
        world.runFor(10);
      }
      assertThat(site.standing()).isEqualTo(INTACT);
    }
  }

  @Test
  void aNoteOutlastsWitnessesThatDepartInItsSitesAbsence() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    expelOneByOne(site.nearest(2 * Witnesses.COUNT));
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** They hear each other before they hear the members that know of their losses. */
  @Test
  void witnessesThatWentBackTogetherDoNotClearEachOther() {
    Site site = startPact();
    List<Site> together = rollBackWithMostWitnesses(site, true, 0);
    Cancellable cut = world.network().partition(names(together));
    together.forEach(Site::boot);
    world.runFor(1_000);
    cut.cancel();
    world.runFor(60_000);
    assertThat(site.standing()).isEqualTo(CHECKING);
  }

  @Test
  void imagesOfIdleWitnessesAreNotBelieved() {
    Site site = startPact();
    rollBackWithMostWitnesses(site, false, 0).forEach(Site::boot);
    world.runFor(60_000);
    assertHidesNoLoss(site);
  }

  @Test
  void imagesOfIdleWitnessesAreFoundOnceOneThatRemembersReturns() {
    Site site = startPact();
    Site remembering = site.witnesses().getLast();
    rollBackWithMostWitnesses(site, false, 0).forEach(Site::boot);
    world.runFor(60_000);

    remembering.boot();
    assertThat(world.runUntil(20_000, () -> site.standing() == RECOVERING)).isTrue();
  }

  @Test
  void witnessesWhoseFilesWereCopiedBackAreNotBelieved() {
    Site site = startPact();
    List<Site> together = rollBackWithMostWitnesses(site, false, 0);
    together.stream()
        .filter(other -> !other.equals(site))
        .forEach(witness -> witness.restoreCopies(witness.backUp()));
    together.forEach(Site::boot);
    world.runFor(60_000);
    assertThat(site.standing()).isEqualTo(CHECKING);
  }

  @Test
  void idleWitnessesNoticeThatTheirNotesWentBack() {
    Site site = startPact();
    List<Site> witnesses = site.witnesses();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    rollBackWithMostWitnesses(site, false, NOTICED_AFTER_MILLIS).forEach(Site::boot);
    world.runFor(60_000);
    assertThat(site.standing()).isEqualTo(CHECKING);

    witnesses.getLast().boot();
    world.runFor(30_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aDiskThatLostCopiesButNoBatchKnowsThatItMayLackThem() {
    Site site = startPact();
    world.runFor(Announcer.REPEAT_EVERY_MILLIS);
    Backup old = site.backUp();
    site.copies++;
    world.runFor(NOTICED_AFTER_MILLIS);
    site.restore(old);
    assertThat(site.restart()).isEqualTo(INTACT);
    assertThat(site.recovery.mayLackCopies()).isTrue();

    site.recovery.refilled();
    world.runFor(1_000);
    site.host.losePower();
    assertThat(site.restart()).isEqualTo(INTACT);
    assertThat(site.recovery.mayLackCopies()).isFalse();
  }

  @Test
  void aDiskThatIsStillBeingCheckedMayLackCopies() {
    Site site = startPact();
    site.host.crash();
    site.witnesses().subList(0, Witnesses.COUNT / 2).forEach(witness -> witness.host.crash());
    assertThat(site.restart()).isEqualTo(CHECKING);
    assertThat(site.recovery.mayLackCopies()).isTrue();
  }

  @Test
  void theMarkBesideTheKeyShowsTheLossOfABatchThatNobodyNoted() {
    Site site = startPact();
    Backup old = site.backUp();
    Cancellable cut = world.network().partition(List.of(site.name));
    site.ingest();
    SimulatedDisk.Backup marks = site.host.keyDisk().backUp();
    site.restore(old);
    site.host.keyDisk().restore(marks);
    cut.cancel();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aBatchThatComesDuringTheCheckIsNotedToo() {
    Site site = startPact();
    site.host.crash();
    Backup old = site.backUp();
    List<Site> away = site.witnesses().subList(0, Witnesses.COUNT / 2);
    away.forEach(witness -> witness.host.crash());
    assertThat(site.restart()).isEqualTo(CHECKING);
    site.ingest();
    site.restore(old);
    away.forEach(Site::boot);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aNoteFollowsItsSiteWhenThePactGrowsInItsAbsence() {
    roster = SeededPact.of(3).roster();
    Site site = startPact();
    site.ingest();
    site.wipe();
    roster = SeededPact.of(150).roster();
    roster.members().forEach(member -> sites.computeIfAbsent(member.site(), Site::new));
    world.runFor(20_000);
    assertThat(Witnesses.candidatesOf(site.name, site.overlay))
        .doesNotContain(SeededPact.siteName(1), SeededPact.siteName(2));
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aFounderWithADiskFromWhenItWasAloneAsksTheFirstMembersThatItLearnsOf() {
    Roster alone = SeededPact.of(1).roster();
    Roster grown = SeededPact.of(4).roster();
    roster = alone;
    Site site = startPact();
    Backup old = site.backUp();
    roster = grown;
    startPact();
    site.ingest();
    site.restore(old);
    site.knownRoster = () -> alone;
    assertThat(site.restart()).isEqualTo(INTACT);

    site.knownRoster = () -> grown;
    assertThat(site.standing()).isEqualTo(CHECKING);
    assertThat(world.runUntil(5_000, () -> site.standing() != CHECKING)).isTrue();
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void notesOutlastAResignation() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    resign(site);
    sites.values().stream().filter(other -> !other.equals(site)).forEach(Site::ingest);
    world.runFor(2 * Witness.LAZY_SAVE_MILLIS);
    replaceFirstSitesKey();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void theNoteOfASiteThatResignedOutlastsItsWitnessesToo() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    List<Site> candidates = site.nearest(2 * Witnesses.COUNT);
    resign(site);
    expelOneByOne(candidates);
    replaceFirstSitesKey();
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @Test
  void aNoteUnderAReplacedKeyOutlastsItsWitnesses() {
    Site site = startPact();
    Backup old = site.backUp();
    site.ingest();
    site.restore(old);
    replaceFirstSitesKey();
    expelOneByOne(site.nearest(2 * Witnesses.COUNT));
    assertThat(site.restart()).isNotEqualTo(INTACT);
  }

  @Test
  void aNewKeyOutranksWhateverAThiefSignedWithTheOldOne() throws IOException {
    Site site = startPact();
    Backup own = site.backUp();
    site.wipe();
    site.host
        .disk()
        .write(
            "incarnation",
            Incarnation.newBuilder().setNumber(Long.MAX_VALUE).build().toByteString());
    site.restart();
    site.ingest();
    site.restore(own);
    replaceFirstSitesKey();
    site.restart();
    site.accept();
    world.runFor(2 * Announcer.REPEAT_EVERY_MILLIS);
    Backup old = site.backUp();
    assertThat(site.restart()).isEqualTo(INTACT);

    site.ingest();
    site.restore(old);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** A link that the old key proved stays open for up to a second after the key is replaced. */
  @Test
  void aThiefCannotSendANoteInTheNameOfTheNewKey() {
    Site site = startPact();
    replaceFirstSitesKey();
    Note forged =
        Notes.sign(
            site.overlay,
            Note.newBuilder().setGeneration(1).setIncarnation(Long.MAX_VALUE).build());
    NoteRequest request = NoteRequest.newBuilder().setNote(forged).setProvisional(forged).build();
    sites.keySet().stream()
        .filter(other -> !other.equals(site.name))
        .forEach(other -> site.overlay.calls().call(other, Witness.NOTE, request, 0, _ -> {}));
    world.runFor(1_000);
    site.restart();
    site.accept();
    world.runFor(2 * Announcer.REPEAT_EVERY_MILLIS);
    Backup old = site.backUp();

    site.ingest();
    site.restore(old);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void witnessesThatWereExpelledTogetherDelayNoBatch(int membersLeft) {
    SeededPact pact = SeededPact.of(6);
    roster = pact.roster();
    Site site = startPact();
    for (int number = membersLeft; number < 6; number++) {
      roster = roster.with(List.of(pact.expel(SeededPact.siteName(number))));
      Objects.requireNonNull(sites.get(SeededPact.siteName(number))).host.crash();
    }
    world.runFor(5_000);
    assertThat(site.ingest()).isLessThan(Recovery.ACKNOWLEDGE_WITHIN_MILLIS / 2);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void aRestoredCopyThatRunsTooDoesNotDiscreditTheRealSite() {
    Site real = startPact();
    real.ingest();
    real.hasTwinWith(real.newest());

    real.ingest();
    world.runFor(10_000);
    assertThat(real.standing()).isEqualTo(INTACT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPeerThatHasJustStartedHasItsBatchesNoted(boolean acknowledged) {
    Site site = startPact();
    Backup old = site.backUp();
    site.boot();
    if (acknowledged) {
      site.ingest();
    } else {
      site.batches.add(++contents);
      world.runFor(Announcer.ANNOUNCE_EVERY_MILLIS + 1_000);
    }

    site.restore(old);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** Members take a twin's notes only while the site is out of their reach. */
  @Test
  void aSiteFindsOutThatATwinHasTakenABatchInItsPlace() {
    Site real = startPact();
    real.ingest();
    real.hasTwinWith(new Mark(2, ByteString.copyFromUtf8("a batch of the old machine")));

    real.ingest();
    assertThat(real.standing()).isEqualTo(RECOVERING);
  }

  @Test
  void aPeerThatWasDisplacedIsNotCountedBehindItsTwin() {
    Site site = startPact();
    site.ingest();
    site.hasTwinWith(new Mark(2, ByteString.copyFromUtf8("a batch that this peer lacks")));
    site.recovery.wasDisplaced();

    Standing whenItAnswers =
        world.await(5_000, done -> site.recovery.whenNoted(1, () -> done.accept(site.standing())));
    assertThat(whenItAnswers).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "2, true", "5, true", "0, false", "2, false", "5, false"})
  void aRunningPeerThatIsSetBackWithItsMemoryIsNotCounted(int batchesSince, boolean isWitness) {
    Site site = startPact();
    for (int batch = 0; batch < 100; batch++) {
      site.ingest();
    }
    site.hasForgottenItsNoteOf(
        new Mark(102, ByteString.copyFromUtf8("a batch after the snapshot")));
    for (int batch = 0; batch < batchesSince; batch++) {
      site.batches.add(++contents);
    }
    site.recovery.madeConnection(site.nearest(isWitness ? 1 : 2 * Witnesses.COUNT).getLast().name);

    Standing whenItAnswers =
        world.await(
            5_000, done -> site.recovery.whenNoted(100, () -> done.accept(site.standing())));
    assertThat(whenItAnswers).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void anAcceptanceDoesNotCoverABatchThatATwinTakesLater() {
    Site site = startPact();
    site.ingest();
    assertThat(site.accept()).isTrue();
    site.hasTwinWith(new Mark(2, ByteString.copyFromUtf8("a batch that this peer lacks")));
    site.recovery.wasDisplaced();
    world.runFor(2_000);
    assertThat(site.standing()).isEqualTo(RECOVERING);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAcceptanceBehindACutDoesNotCoverALostErasure(boolean restarts) {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    site.ingest();
    Backup old = site.backUp();
    site.withdrawals = 1;
    site.ingest();
    site.restoreOnANewMachine(old);
    site.withdrawals = 0;
    Cancellable cut = world.network().partition(List.of(site.name));
    assertThat(site.restart()).isEqualTo(CHECKING);
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);
    if (restarts) {
      site.restart();
    }
    world.runFor(2 * Announcer.REPEAT_EVERY_MILLIS);
    cut.cancel();
    world.runFor(30_000);

    assertThat(site.standing()).isEqualTo(RECOVERING);
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.WITHDRAWALS_LOST);
    assertThat(site.accept(Waiver.ANY_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void batchesThatSourcesReadAgainAtTheStartHaveReusedNumbers(int backedUp) {
    Site site = startPact();
    IntStream.range(0, backedUp).forEach(_ -> site.ingest());
    Backup old = site.backUp();
    site.withdrawals = 1;
    site.ingest();
    site.ingest();
    site.restoreOnANewMachine(old);
    site.withdrawals = 0;
    site.readAtStart = backedUp;
    IntStream.range(0, backedUp).forEach(_ -> site.batches.add(7L));
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.recovery.mayHaveReused(backedUp)).isFalse();
    assertThat(site.recovery.mayHaveReused(backedUp + 1)).isTrue();
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.WITHDRAWALS_LOST);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void aWaiverDoesNotCoverABackupThatTurnsUpLater(int batchesSince) {
    Site site = startPact();
    Backup old = loseAWithdrawalWithTheMachine(site);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept()).isTrue();
    IntStream.range(0, batchesSince).forEach(_ -> site.ingest());

    assertNeedsAWaiver(site, old);
    assertNeedsAWaiver(site, old);
  }

  @Test
  void aWaiverBehindACutDoesNotCoverABackupThatTurnsUpLater() {
    roster = SeededPact.of(4).roster();
    Site site = startPact();
    Backup old = loseAWithdrawalWithTheMachine(site);
    Cancellable cut = world.network().partition(List.of(site.name));
    assertThat(site.restart()).isEqualTo(CHECKING);
    assertThat(site.accept(Waiver.ANY_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);
    cut.cancel();
    world.runFor(30_000 + 2 * Announcer.REPEAT_EVERY_MILLIS);
    assertThat(site.standing()).isEqualTo(INTACT);

    assertNeedsAWaiver(site, old);
  }

  @Test
  void aWaiverCoversLaterBackupsAndEmptyDisks() {
    Site site = startPact();
    Backup old = loseAWithdrawalWithTheMachine(site);
    site.restart();
    site.wipe();
    site.restart();
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.WITHDRAWALS_LOST);
    assertThat(site.accept()).isTrue();
    site.ingest();
    site.restoreOnANewMachine(site.backUp());
    assertThat(site.restart()).isEqualTo(INTACT);
    site.wipe();
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);

    assertNeedsAWaiver(site, old);
  }

  @Test
  void aBackupThatTurnsUpWithItsWithdrawalsNeedsNoWaiver() {
    Site site = startPact();
    Backup old = loseAWithdrawalWithTheMachine(site);
    site.restart();
    assertThat(site.accept()).isTrue();
    site.restoreOnANewMachine(old);
    site.withdrawals = 1;
    site.restart();
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);
  }

  /** Returns a backup from before the withdrawal. */
  private static Backup loseAWithdrawalWithTheMachine(Site site) {
    site.ingest();
    Backup old = site.backUp();
    site.withdrawals = 1;
    site.ingest();
    site.wipe();
    site.withdrawals = 0;
    return old;
  }

  private static void assertNeedsAWaiver(Site site, Backup backup) {
    site.restoreOnANewMachine(backup);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.WITHDRAWALS_LOST);
    assertThat(site.accept()).isTrue();
    assertThat(site.restart()).isEqualTo(INTACT);
  }

  @Test
  void anAcceptedLossIsStillAGapAfterTheSameRestore() {
    Site site = startPact();
    site.ingest();
    Backup old = site.backUp();
    site.ingest();
    site.restoreOnANewMachine(old);
    site.restart();
    assertThat(site.accept(Waiver.NO_WITHDRAWALS)).isEqualTo(Acceptance.ACCEPTED);
    long lostUntil = site.recovery.lostUntilMillis();
    site.restoreOnANewMachine(old);
    site.restart();
    assertThat(site.recovery.lostUntilMillis()).isPositive().isGreaterThanOrEqualTo(lostUntil);
  }

  @Test
  void theFilesOfAMoveAreNoCopyButTheirBackupIs() {
    SeededPact pact = SeededPact.of(4);
    roster = pact.roster();
    Site site = startPact();
    site.restoreOnANewMachine(site.backUp());
    roster = roster.with(List.of(pact.move(site.name, 1)));
    site.restart();
    assertThat(site.recovery.timesCopied()).isZero();
    site.restoreOnANewMachine(site.backUp());
    site.restart();
    assertThat(site.recovery.timesCopied()).isOne();
  }

  @Test
  void aLossThatTheLastReleaseFoundIsAGap() throws Exception {
    Site site = startPact();
    site.host
        .disk()
        .write(
            "incarnation",
            Incarnation.newBuilder().setNumber(1).setRecovering(true).build().toByteString());
    assertThat(site.restart()).isEqualTo(RECOVERING);
    assertThat(site.recovery.lostUntilMillis()).isPositive();
  }

  @Test
  void aRestoredCopyRemembersThatItIsOne() {
    Site site = startPact();
    site.restart();
    assertThat(site.recovery.timesCopied()).isZero();
    site.restoreOnANewMachine(site.backUp());
    for (int start = 0; start < 2; start++) {
      site.restart();
      assertThat(site.recovery.timesCopied()).isOne();
    }
  }

  @Test
  void aMarkThatCouldNotBeWrittenIsWrittenLater() {
    roster = SeededPact.of(1).roster();
    Site site = startPact();
    Backup old = site.backUp();
    site.host.keyDisk().setFull(true);
    site.ingest();
    world.runFor(3_000);
    site.host.keyDisk().setFull(false);
    world.runFor(3_000);

    SimulatedDisk.Backup marks = site.host.keyDisk().backUp();
    site.restore(old);
    site.host.keyDisk().restore(marks);
    assertThat(site.restart()).isEqualTo(RECOVERING);
  }

  /** The backups of f9e5d496 have neither an edition nor anything else to tell their age by. */
  @Test
  void aPactThatIsRestoredFromBackupsOfAnEarlierReleaseIsNotCountedUnasked() throws IOException {
    roster = SeededPact.of(3).roster();
    startPact();
    List<Site> all = List.copyOf(sites.values());
    all.forEach(Site::ingest);
    List<Backup> backups = all.stream().map(Site::backUp).toList();
    all.forEach(Site::ingest);
    for (int index = 0; index < all.size(); index++) {
      Site site = all.get(index);
      site.restoreOnANewMachine(backups.get(index));
      site.host.disk().delete("edition");
      site.host.disk().delete("incarnation");
      site.knowsOfItsRestore = true;
    }
    all.forEach(Site::boot);
    world.runFor(10_000);
    assertThat(all).allMatch(site -> site.standing() == RECOVERING);

    assertThat(all).allMatch(Site::accept);
    assertThat(all).allMatch(site -> site.restart() == INTACT);
  }

  @Test
  void theLastMemberIsNotBlamedForStartingTogetherWithANewcomer() {
    SeededPact pact = SeededPact.of(2);
    roster = pact.roster();
    Site last = startPact();
    last.ingest();
    expelOneByOne(last.witnesses());
    last.host.crash();
    roster = roster.with(List.of(pact.admit(SeededPact.plainDetails(2))));
    sites.computeIfAbsent(SeededPact.siteName(2), Site::new);
    assertThat(last.restart()).isEqualTo(INTACT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLastMemberIsNotBlamedThoughItWasKilledAsSoonAsItWasAlone(boolean beforeItCouldReact) {
    SeededPact pact = SeededPact.of(2);
    roster = pact.roster();
    Site last = startPact();
    last.ingest();
    last.witnesses().getFirst().host.crash();
    roster = roster.with(List.of(pact.expel(SeededPact.siteName(1))));
    if (beforeItCouldReact) {
      last.isRosterCaughtUp = false;
    } else {
      last.recovery.rosterChanged();
      world.runFor(100);
      roster = roster.with(List.of(pact.admit(SeededPact.plainDetails(2))));
    }
    last.boot();
    if (beforeItCouldReact) {
      roster = roster.with(List.of(pact.admit(SeededPact.plainDetails(2))));
    }
    last.isRosterCaughtUp = true;
    sites.computeIfAbsent(SeededPact.siteName(2), Site::new);
    world.runFor(10_000);
    assertThat(last.standing()).isEqualTo(INTACT);
  }

  /** After a reboot it may be an image from before batches that only that witness had noted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSiteWhoseOnlyWitnessDepartedInItsAbsenceCannotTell(boolean reboots) {
    SeededPact pact = SeededPact.of(2);
    roster = pact.roster();
    Site last = startPact();
    last.ingest();
    if (reboots) {
      last.host.losePower();
    } else {
      last.host.crash();
    }
    expelOneByOne(last.witnesses());
    roster = roster.with(List.of(pact.admit(SeededPact.plainDetails(2))));
    sites.computeIfAbsent(SeededPact.siteName(2), Site::new);
    assertThat(last.restart()).isEqualTo(reboots ? RECOVERING : INTACT);
    assertThat(last.recovery.lostUntilMillis()).isPositive();
  }

  @Test
  void theOnlyMemberNeedsNoWitness() {
    roster = SeededPact.of(1).roster();
    assertThat(startPact().ingest()).isZero();
  }

  @Test
  void theOnlyMemberIsNotCountedUnaskedOnceItsMarksWereCopiedBack() {
    roster = SeededPact.of(1).roster();
    Site site = startPact();
    for (int round = 0; round < 2; round++) {
      site.ingest();
      world.runFor(1_000);
      assertThat(site.restart()).isEqualTo(INTACT);
      site.host.losePower();
      assertThat(site.restart()).isEqualTo(INTACT);

      Backup old = site.backUp();
      site.ingest();
      site.restoreCopies(old);
      assertThat(site.restart()).isEqualTo(RECOVERING);
      assertThat(site.accept()).isTrue();
      assertThat(site.restart()).isEqualTo(INTACT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theAnchorOfStateFormat3StillShowsWhetherTheMarksAreCopies(boolean areCopies)
      throws IOException {
    roster = SeededPact.of(1).roster();
    Site site = startPact();
    site.ingest();
    world.runFor(1_000);
    SimulatedDisk marks = site.host.keyDisk();
    assertThat(marks.delete("anchor-link")).isTrue();
    marks.writeStamp("anchor");
    if (areCopies) {
      marks.restoreCopies(marks.backUp());
    }

    assertThat(site.restart()).isEqualTo(areCopies ? RECOVERING : INTACT);
    assertThat(marks.has("anchor-link")).isTrue();
  }

  /** A site is recovering exactly when a batch that it acknowledged is gone, and never counted. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void randomLossesAmongRestartingWitnesses(long seed) {
    world = new World(seed);
    startPact();
    RandomGenerator random = world.newRandom();
    List<Site> all = List.copyOf(sites.values());
    for (int step = 0; step < 40; step++) {
      Site site = all.get(random.nextInt(all.size()));
      Site absent = site.witnesses().get(random.nextInt(Witnesses.COUNT));
      Backup old = site.backUp();
      int lost = random.nextInt(3);
      for (int i = 0; i < lost; i++) {
        site.ingest();
      }
      absent.host.losePower();
      site.restore(old);
      site.boot();
      world.runUntil(20_000, () -> site.standing() != CHECKING);
      assertThat(site.standing()).as("step %d", step).isEqualTo(lost > 0 ? RECOVERING : INTACT);
      site.accept();
      assertThat(absent.restart()).isEqualTo(INTACT);
    }
  }

  /** Without its marks, a site knows where it stands only once the absent witness is back. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5})
  void randomLossesOfWholeMachinesAmongRestartingWitnesses(long seed) {
    world = new World(seed);
    startPact();
    RandomGenerator random = world.newRandom();
    List<Site> all = List.copyOf(sites.values());
    for (int step = 0; step < 40; step++) {
      Site site = all.get(random.nextInt(all.size()));
      Site absent = site.witnesses().get(random.nextInt(Witnesses.COUNT));
      Backup old = site.backUp();
      int lost = random.nextInt(3);
      for (int i = 0; i < lost; i++) {
        site.ingest();
      }
      absent.host.losePower();
      site.restoreOnANewMachine(old);
      site.boot();
      world.runFor(5_000);
      if (lost > 0) {
        assertThat(site.standing()).as("step %d", step).isNotEqualTo(INTACT);
      }
      assertThat(absent.restart()).isEqualTo(INTACT);
      world.runUntil(20_000, () -> site.standing() != CHECKING);
      assertThat(site.standing()).as("step %d", step).isEqualTo(lost > 0 ? RECOVERING : INTACT);
      site.accept();
    }
  }

  private Site startPact() {
    roster.members().forEach(member -> sites.computeIfAbsent(member.site(), Site::new));
    world.runFor(10_000);
    Site first = Objects.requireNonNull(sites.get(SeededPact.siteName(0)));
    assertThat(first.standing()).isEqualTo(INTACT);
    return first;
  }

  /**
   * Takes the site and five of its witnesses back to before a batch, and crashes the other three.
   *
   * @param allIngest whether those witnesses lose a batch of their own too
   * @param afterMillis how long after the batch that happens
   */
  private List<Site> rollBackWithMostWitnesses(Site site, boolean allIngest, long afterMillis) {
    List<Site> witnesses = site.witnesses();
    List<Site> together = new ArrayList<>(witnesses.subList(0, 5));
    together.add(site);
    List<Backup> backups = together.stream().map(Site::backUp).toList();
    (allIngest ? together : List.of(site)).forEach(Site::ingest);
    world.runFor(afterMillis);
    witnesses.subList(5, Witnesses.COUNT).forEach(witness -> witness.host.crash());
    for (int index = 0; index < together.size(); index++) {
      together.get(index).restore(backups.get(index));
    }
    return together;
  }

  /** What a site sent into a cut before it crashed could otherwise still be delivered. */
  private void mendOnceItsFramesAreLost(Cancellable cut) {
    world.runFor(30_000);
    cut.cancel();
  }

  private long writes() {
    return sites.values().stream().mapToLong(site -> site.host.disk().writes()).sum();
  }

  private static List<String> names(List<Site> some) {
    return some.stream().map(site -> site.name).toList();
  }

  private void resign(Site site) {
    SeededPact pact = SeededPact.of(sites.size());
    SignedRecord resignation =
        new Records(pact.charter()).resignation(site.name, 0, pact.key(site.name));
    roster = roster.with(List.of(Records.alone(resignation)));
  }

  private void expelOneByOne(List<Site> leavers) {
    SeededPact pact = SeededPact.of(sites.size());
    for (Site leaver : leavers) {
      roster = roster.with(List.of(pact.expel(leaver.name)));
      leaver.host.crash();
      sites.values().forEach(site -> site.host.loop().execute(site.recovery::rosterChanged));
      world.runFor(10_000);
    }
  }

  private void replaceFirstSitesKey() {
    admitFirstSiteWith("a new key", 1);
  }

  private void admitFirstSiteWith(String keyName, int generation) {
    SeededPact stewards = SeededPact.of(sites.size());
    SigningKey key = stewards.key(keyName);
    SiteDetails details =
        SeededPact.plainDetails(0).toBuilder().setPublicKey(key.publicKey()).build();
    roster =
        roster.with(
            List.of(
                stewards.approve(
                    new Records(stewards.charter()).request(details, generation, key))));
  }

  private Site join() {
    startPact();
    String name = SeededPact.siteName(sites.size());
    roster = SeededPact.of(sites.size() + 1).roster();
    return sites.computeIfAbsent(name, Site::new);
  }

  private record Backup(
      SimulatedDisk.Backup files, SimulatedDisk.Backup marks, List<Long> batches, long storedAt) {}

  private final class Site implements OwnBatches {
    final String name;
    final Host host;
    final List<Long> batches = new ArrayList<>();
    Supplier<Roster> knownRoster = () -> roster;
    Overlay overlay;
    Recovery recovery;
    boolean isRosterCaughtUp = true;
    boolean missesItsRoster;
    boolean knowsOfItsRestore;
    int copies;
    long withdrawals;
    long readAtStart;

    /** When the last batch was stored, and when the last that is still on the disk was. */
    long lastStoredAt;

    long onDiskSince;
    boolean lastWasNoted;

    Site(String name) {
      this.name = name;
      host = world.addHost(name);
      build();
    }

    @Override
    public long sequenceAtOpening() {
      return batches.size() - readAtStart;
    }

    @Override
    public long writtenAtOpeningMillis() {
      return onDiskSince;
    }

    @Override
    public Mark newest() {
      return markAt(batches.size());
    }

    @Override
    public boolean contradicts(Mark earlier) {
      return !markAt((int) earlier.sequence()).equals(earlier);
    }

    Standing standing() {
      return recovery.standing();
    }

    /** Returns how long the acknowledgement took. */
    long ingest() {
      batches.add(++contents);
      long start = world.now();
      lastStoredAt = host.loop().wallClock();
      onDiskSince = lastStoredAt;
      long took =
          world.<Long>await(
              5_000, done -> recovery.whenNoted(() -> done.accept(world.now() - start)));
      lastWasNoted = recovery.isNoted(batches.size());
      return took;
    }

    /** Returns how long rows of the newest batch waited for the witnesses. */
    long contribute() {
      long start = world.now();
      return world.<Long>await(
          5_000,
          done -> recovery.whenNoted(batches.size(), () -> done.accept(world.now() - start)));
    }

    List<Boolean> unconfirmedReboots() {
      return recovery.reboots().stream().map(Reboot::getUnconfirmed).toList();
    }

    void beginToIngest() {
      batches.add(++contents);
      recovery.whenNoted(() -> {});
    }

    boolean hasOnDiskABatchOf(Site site) {
      return lastBatchOnDiskOf(site) > 0;
    }

    long lastBatchOnDiskOf(Site site) {
      try {
        Notebook notebook = Notebook.parseFrom(notebook());
        return notebook.getNotesOrDefault(site.name, Note.getDefaultInstance()).getSequence();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    ByteString notebook() {
      try {
        return host.disk().read("notebook").orElseThrow();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    boolean accept() {
      return accept(Waiver.KNOWN_WITHDRAWALS) == Acceptance.ACCEPTED;
    }

    Acceptance accept(Waiver waiver) {
      return world.await(5_000, done -> recovery.accept(waiver, done));
    }

    @Override
    public long withdrawalsDigest() {
      return withdrawals;
    }

    @Override
    public boolean hasWithdrawals(long digest) {
      return digest <= withdrawals;
    }

    /** Comes back as a witness that tells every site that it had once got much further. */
    void inventNotes() {
      host.crash();
      host.restart();
      overlay =
          new Overlay(
              name, host.loop(), host.transport(), () -> roster, ModelNotary.of(roster, name));
      Note invented = Notes.sign(overlay, Note.newBuilder().setSequence(1L << 40).build());
      NoteReply lie = NoteReply.newBuilder().setEarlier(invented).build();
      overlay.calls().serve(Witness.NOTE, (_, responder) -> responder.reply(lie));
      overlay.start();
    }

    /** Tells the witnesses what a second peer with this site's key and those batches would. */
    void hasTwinWith(Mark newest) {
      Note.Builder note =
          Note.newBuilder()
              .setRun(1)
              .setRevision(1_000)
              .setSequence(newest.sequence())
              .setChain(newest.chain());
      tellWitnesses(note);
    }

    private void tellWitnesses(Note.Builder note) {
      NoteRequest request =
          NoteRequest.newBuilder().setNote(Notes.sign(overlay, note.build())).build();
      witnesses()
          .forEach(each -> overlay.calls().call(each.name, Witness.NOTE, request, 0, _ -> {}));
      world.runFor(500);
    }

    /** Gives the witnesses a note of this very run, of which its memory has no trace. */
    void hasForgottenItsNoteOf(Mark lost) {
      String witness = witnesses().getFirst().name;
      NoteReply held =
          world.await(
              5_000,
              done ->
                  overlay
                      .calls()
                      .call(
                          witness,
                          Witness.NOTE,
                          NoteRequest.getDefaultInstance(),
                          0,
                          done::accept));
      tellWitnesses(
          held.getEarlier().toBuilder().setSequence(lost.sequence()).setChain(lost.chain()));
    }

    List<Site> witnesses() {
      return Witnesses.inReach(overlay).stream().map(sites::get).toList();
    }

    List<Site> nearest(int count) {
      return overlay.nearest(Member.idOf(name), 1 + count).stream()
          .skip(1)
          .map(member -> sites.get(member.site()))
          .toList();
    }

    Backup backUp() {
      return new Backup(
          host.disk().backUp(), host.keyDisk().backUp(), List.copyOf(batches), onDiskSince);
    }

    /** Puts back an image of the whole machine, which leaves no sign of that. */
    void restore(Backup backup) {
      restoreOnANewMachine(backup);
      host.keyDisk().restore(backup.marks());
    }

    /** Copies every file of the machine back. */
    void restoreCopies(Backup backup) {
      restoreOnANewMachine(backup);
      host.keyDisk().restoreCopies(backup.marks());
    }

    void restoreOnANewMachine(Backup backup) {
      wipe();
      host.disk().restore(backup.files());
      batches.addAll(backup.batches());
      onDiskSince = backup.storedAt();
    }

    /** Loses the whole machine, with the marks beside its key. */
    void wipe() {
      host.crash();
      host.disk().wipe();
      host.keyDisk().wipe();
      batches.clear();
    }

    Standing restart() {
      boot();
      world.runFor(10_000);
      return standing();
    }

    void boot() {
      host.crash();
      host.restart();
      build();
    }

    private void build() {
      overlay =
          new Overlay(
              name,
              host.loop(),
              host.transport(),
              () -> knownRoster.get(),
              ModelNotary.of(roster, name));
      try {
        recovery = new Recovery(overlay, host.disk(), host.keyDisk(), this, () -> isRosterCaughtUp);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      overlay.start();
      recovery.countCopiesWith(() -> copies);
      if (knowsOfItsRestore) {
        recovery.wasRestored(() -> knowsOfItsRestore = false);
      }
      recovery.start(missesItsRoster);
      recovery.check();
    }

    private Mark markAt(int sequence) {
      long content = sequence == 0 ? 0 : batches.get(sequence - 1);
      return new Mark(sequence, ByteString.copyFromUtf8("content " + content));
    }
  }
}
