package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.answers.ReplicaPact.THIN;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.PackedAnswer;
import org.muster.protocol.answers.wire.Copy;
import org.muster.protocol.overlay.Overlay;

/** A member that knows an answer's ID signs other bytes for its locator. */
class RivalsTest {
  private static final long REPAIR_MILLIS = 120_000;

  @ParameterizedTest
  @ValueSource(ints = {100, 600_000})
  void junkAtEverySuccessorDoesNotDisplaceTheAnswer(int bytes) {
    ReplicaPact pact = new ReplicaPact(40);
    String id = pact.tryToStore(THIN, bytes).id().orElseThrow();
    List<String> ranked = pact.ranked(Copies.locator(id));
    HostileReplica hostile = pact.corrupt(ranked.getLast());
    pact.world.runFor(10_000);
    for (String site : ranked.subList(Placement.COPIES, 39)) {
      var _ = hostile.keep(site, junk(id, 0), ranked.getLast());
    }

    for (String replica : ranked.subList(0, Placement.COPIES)) {
      pact.world.runFor(REPAIR_MILLIS);
      pact.host(replica).crash();
    }

    assertThat(pact.fetch(ranked.get(38), id)).isPresent();
  }

  @Test
  void junkThatIsOfferedToEachEmptiedDiskDoesNotDisplaceTheAnswer() {
    ReplicaPact pact = new ReplicaPact(5);
    String id = pact.store(THIN);
    displace(pact, pact.corrupt(pact.sites().getLast()), id);

    assertThat(pact.fetch(THIN, id)).isPresent();
  }

  @Test
  void theAnswerIsFoundAmongThousandsOfRivals() {
    ReplicaPact pact = new ReplicaPact(3);
    String id = pact.store(THIN);
    HostileReplica hostile = pact.corrupt(pact.sites().getLast());
    displace(pact, hostile, id);
    hostile.offer(
        THIN, IntStream.range(0, 2_000).mapToObj(number -> asRival(junk(id, number))).toList());
    pact.world.runFor(REPAIR_MILLIS);

    for (int fetch = 0; fetch < 5; fetch++) {
      assertThat(pact.fetch(THIN, id)).isPresent();
    }
  }

  @Test
  void aReplicaThatListsRivalsWithoutEndDoesNotHoldAFetchForEver() {
    ReplicaPact pact = new ReplicaPact(3);
    HostileReplica hostile = pact.corrupt(pact.sites().getLast());
    String id = "a".repeat(40);
    pact.world.runFor(10_000);
    hostile.offer(THIN, List.of(junk(id, 0), asRival(junk(id, 1))));
    pact.world.runFor(10_000);
    hostile.listWithoutEnd();

    Optional<PackedAnswer> found =
        pact.world.await(
            2 * RivalSearch.PATIENCE_MILLIS,
            done -> pact.peer(THIN).fetch(id, done, Assertions::fail));
    assertThat(found).isEmpty();
  }

  @Test
  void junkThatAnEarlierBuildTookUnannouncedDoesNotDisplaceTheAnswer() throws IOException {
    ReplicaPact pact = new ReplicaPact(3);
    String id = pact.store(THIN);
    pact.world.runFor(REPAIR_MILLIS);
    for (String site : pact.sites().subList(1, 3)) {
      new CopyFiles(pact.disk(site)).write(junk(id, 0));
      pact.restart(site);
    }
    pact.world.runFor(REPAIR_MILLIS);
    pact.host(pact.sites().getFirst()).crash();

    assertThat(pact.fetch(pact.sites().getLast(), id)).isPresent();
  }

  @Test
  void theCopiesOfAGatheringAreAnnouncedToTwoReplicasThatAreDrawnAnewEachTime() {
    ReplicaPact pact = new ReplicaPact(8);
    Multiset<String> told = HashMultiset.create();
    List<String> others = pact.sites().stream().filter(site -> !site.equals(THIN)).toList();
    List<HostileReplica> senders = new ArrayList<>();
    for (String site : others) {
      Overlay overlay = pact.newOverlay(site);
      senders.add(new HostileReplica(overlay, pact.notary(site)));
      overlay
          .calls()
          .serve(
              AnswerProcedures.COMPARE,
              (request, responder) -> {
                told.add(site, request.getArrivalsCount());
                responder.reply(Empty.getDefaultInstance());
              });
      overlay.start();
    }
    pact.world.runFor(REPAIR_MILLIS);

    Set<String> everTold = new HashSet<>();
    for (int gathering = 0; gathering < 30; gathering++) {
      told.clear();
      for (int copy = 0; copy < 10; copy++) {
        var _ =
            senders
                .getFirst()
                .keep(THIN, HostileReplica.madeUp(10 * gathering + copy), others.getFirst());
      }
      pact.world.runFor(10_000);

      assertThat(told.entrySet()).extracting(Multiset.Entry::getCount).containsExactly(10, 10);
      everTold.addAll(told);
    }
    assertThat(everTold).containsExactlyInAnyOrderElementsOf(others);
  }

  @Test
  void otherBytesCannotTakeARivalName() {
    Copy rival = asRival(junk("a".repeat(40), 0));
    Copy other = junk("a".repeat(40), 1).toBuilder().setLocator(rival.getLocator()).build();

    assertThat(Copies.isPlausible(rival, Copies.digest(rival))).isTrue();
    assertThat(Copies.isPlausible(other, Copies.digest(other))).isFalse();
  }

  /** Empties each honest disk in turn, and has junk arrive there before the true copy. */
  private static void displace(ReplicaPact pact, HostileReplica hostile, String id) {
    String locator = Copies.locator(id);
    pact.world.runFor(REPAIR_MILLIS);
    for (String site : pact.sites().subList(0, pact.sites().size() - 1)) {
      pact.wipeAndCatchUp(site);
      pact.disk(site).delete(locator);
      hostile.offer(site, List.of(junk(id, 0)));
      pact.world.runFor(REPAIR_MILLIS);
    }
  }

  private static Copy junk(String id, int number) {
    ByteString bytes = ByteString.copyFromUtf8("junk " + number);
    return Copies.of(PackedAnswer.newBuilder().setId(id).setCiphertext(bytes).build());
  }

  private static Copy asRival(Copy copy) {
    return copy.toBuilder()
        .setLocator(Copies.rivalName(copy.getLocator(), Copies.digest(copy)))
        .build();
  }
}
