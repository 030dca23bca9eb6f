package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.answers.ReplicaPact.THIN;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.muster.core.roster.Member;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.overlay.Cells;

/** What a member that lies about storing can and cannot do. */
class HostileReplicaTest {
  /** A replica then takes about twenty small copies a day from each site. */
  private static final AnswerLimits SMALL_QUOTA = new AnswerLimits(0, 40_000);

  /**
   * One whole cell is hostile, so that it holds both coordinators for the answers that go there.
   */
  @Test
  void noIdIsGivenOnTheWordOfACoordinator() {
    ReplicaPact pact = new ReplicaPact(40);
    Cells cells = Cells.of(pact.roster);
    List<HostileReplica> hostiles =
        cells.members((cells.cellOf(THIN) + 1) % cells.count()).stream()
            .map(Member::site)
            .map(pact::corrupt)
            .toList();
    pact.world.runFor(10_000);

    for (int answer = 0; answer < 40; answer++) {
      assertThat(pact.holders(Copies.locator(pact.store(THIN))))
          .hasSizeGreaterThanOrEqualTo(12 - hostiles.size());
    }
    assertThat(hostiles.stream().mapToInt(HostileReplica::placeCalls).sum()).isPositive();
  }

  @Test
  void receiptsFromAccomplicesThatAreNotReplicasDoNotCount() {
    ReplicaPact pact = new ReplicaPact(130);
    Cells cells = Cells.of(pact.roster);
    String coordinator =
        cells
            .owner(
                cells.slotOf(Member.idOf(THIN)),
                (cells.cellOf(THIN) + 1) % cells.count(),
                _ -> true)
            .orElseThrow()
            .site();
    HostileReplica hostile = pact.corrupt(coordinator);
    // Those in the other half of the key space rank last for every answer that it coordinates.
    hostile.signWith(
        site ->
            pact.notary((Member.idOf(site) ^ Member.idOf(coordinator)) < 0 ? site : coordinator));
    pact.world.runFor(10_000);

    for (int answer = 0; answer < 100; answer++) {
      assertThat(pact.holders(Copies.locator(pact.store(THIN)))).hasSizeGreaterThanOrEqualTo(11);
    }
    assertThat(hostile.placeCalls()).isPositive();
  }

  @Test
  void aMembersOwnQuotaBoundsWhatItCanStoreAndNoOtherSitePaysForIt() {
    ReplicaPact pact = new ReplicaPact(5, SMALL_QUOTA);
    String attacker = pact.sites().getLast();
    HostileReplica hostile = pact.corrupt(attacker);
    pact.world.runFor(10_000);
    String victim = pact.sites().getFirst();

    assertThat(keep(pact, hostile, victim, HostileReplica.madeUp(0), THIN)).isFalse();
    long stored =
        IntStream.range(0, 100)
            .filter(number -> keep(pact, hostile, victim, HostileReplica.madeUp(number), attacker))
            .count();

    assertThat(stored).isEqualTo(20);
    String locator = Copies.locator(pact.store(THIN));
    pact.world.runFor(1_000);
    assertThat(pact.holders(locator)).contains(victim);
  }

  @Test
  void repairTakesOnlyAQuotaOnOneHoldersWordButAnyNumberOfCopiesOnTwo() throws IOException {
    ReplicaPact pact = new ReplicaPact(5, SMALL_QUOTA);
    List<Copy> copies = IntStream.range(0, 100).mapToObj(HostileReplica::madeUp).toList();
    List<String> sites = pact.sites();
    HostileReplica hostile = pact.corrupt(sites.getLast());
    pact.world.runFor(10_000);
    hostile.offer(sites.getFirst(), copies);
    pact.world.runFor(600_000);
    assertThat(pact.disk(sites.getFirst()).names()).hasSize(20);

    for (String site : sites.subList(1, 3)) {
      for (Copy copy : copies) {
        new CopyFiles(pact.disk(site)).write(copy);
      }
      pact.restart(site);
    }
    pact.restart(sites.getLast());
    pact.wipeAndCatchUp(sites.getFirst());
    assertThat(pact.disk(sites.getFirst()).names()).hasSize(100);
  }

  @Test
  void aWipedReplicaIsNotGivenOtherBytesUnderARealAnswersName() throws IOException {
    ReplicaPact pact = new ReplicaPact(5);
    List<String> sites = pact.sites();
    Copy signed = HostileReplica.madeUp(1);
    Copy unsigned =
        Copy.newBuilder()
            .setLocator("a".repeat(40))
            .setCiphertext(ByteString.copyFromUtf8("rows"))
            .build();
    String victim = sites.getFirst();
    for (String site : sites.subList(1, 4)) {
      new CopyFiles(pact.disk(site)).write(signed);
      new CopyFiles(pact.disk(site)).write(unsigned);
    }
    HostileReplica hostile = pact.corrupt(sites.getLast());
    pact.world.runFor(10_000);

    // The honest holders have not counted their files, so the forgeries are offered first.
    hostile.offer(
        victim,
        List.of(
            HostileReplica.forged(signed.getLocator()),
            unsigned.toBuilder().setCiphertext(ByteString.copyFromUtf8("junk")).build()));
    pact.world.runFor(10_000);

    assertThat(hostile.served()).hasSize(2);
    assertThat(pact.disk(victim).names()).isEmpty();
  }

  @Test
  void aStrayCopyIsNotDeletedOnOneMembersWord() throws IOException {
    ReplicaPact pact = new ReplicaPact(20);
    Copy copy = HostileReplica.madeUp(1);
    List<String> ranked = pact.ranked(copy.getLocator());
    ranked.forEach(site -> pact.disk(site).setCapacity(0));
    pact.corrupt(ranked.getFirst()).claimToHold(copy);
    new CopyFiles(pact.disk(ranked.getLast())).write(copy);
    pact.restart(ranked.getLast());

    pact.world.runFor(600_000);

    assertThat(pact.holders(copy.getLocator())).containsExactly(ranked.getLast());
  }

  private static boolean keep(
      ReplicaPact pact, HostileReplica hostile, String victim, Copy copy, String askingSite) {
    CompletableFuture<Boolean> stored = hostile.keep(victim, copy, askingSite);
    assertThat(pact.world.runUntil(10_000, stored::isDone)).isTrue();
    return stored.join();
  }
}
