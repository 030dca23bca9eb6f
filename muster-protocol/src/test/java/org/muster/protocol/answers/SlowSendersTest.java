package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.muster.core.query.PackedAnswer;
import org.muster.core.query.Query;
import org.muster.core.runtime.Scope;
import org.muster.protocol.answers.wire.KeepRequest;
import org.muster.protocol.answers.wire.Kept;
import org.muster.protocol.overlay.Procedure;

/** A member that announces large copies, and then sends them slowly or not at all. */
class SlowSendersTest {
  /** It counts as small in a peer's budget, and eight nearly fill the share for small ones. */
  private static final int MEDIUM_BYTES = 510 << 10;

  private static final int LARGE_BYTES = 3 << 20;

  /** It is larger than a peer's whole budget, and takes over a minute at the slow pace. */
  private static final int HUGE_BYTES = 9 << 20;

  private static final int PARTS_PER_SECOND = 2;

  private final ReplicaPact pact = new ReplicaPact(20);
  private final String asker = pact.sites().get(1);
  private final String villain = pact.sites().get(2);

  @Test
  void offersThatAreNeverSentDoNotDelayASmallAnswer() {
    offerToAll(pact.corrupt(villain), AnswerProcedures.KEEP, MEDIUM_BYTES, 100);
    long began = pact.world.now();

    pact.store(asker);

    assertThat(pact.world.now() - began).isLessThan(1_000);
  }

  @Test
  void copiesThatTrickleInDoNotKeepALargeAnswerFromBeingStored() {
    HostileReplica hostile = pact.corrupt(villain);
    hostile.trickle(PARTS_PER_SECOND);
    offerToAll(hostile, AnswerProcedures.KEEP, HUGE_BYTES, 20);

    assertThat(pact.tryToStore(asker, LARGE_BYTES).id()).isPresent();
  }

  @Test
  void aCoordinatorTakesItsOwnAnswersInThoughCopiesTrickleIn() {
    HostileReplica hostile = pact.corrupt(villain);
    hostile.trickle(PARTS_PER_SECOND);
    offerToAll(hostile, AnswerProcedures.PLACE, HUGE_BYTES, 1);
    offerToAll(hostile, AnswerProcedures.PLACE, MEDIUM_BYTES, 8);

    assertThat(isReceived(100_000, 100)).isTrue();
    assertThat(isReceived(LARGE_BYTES, 15_000)).isTrue();
  }

  @Test
  void aHolderThatOverstatesASmallCopyAndTricklesItDoesNotHoldUpItsFetch() {
    assertThat(isFetchedPastASlowHolder(100)).isTrue();
  }

  @Test
  void aHolderThatTricklesALargerCopyDoesNotHoldUpItsFetch() {
    assertThat(isFetchedPastASlowHolder(MEDIUM_BYTES)).isTrue();
  }

  @Test
  void aRootThatTricklesItsAnswerDoesNotHoldUpAnotherLargeOne() {
    pact.corrupt(villain).trickle(PARTS_PER_SECOND);
    pact.world.runFor(3_000);
    PackedAnswer.Builder offer = PackedAnswer.newBuilder();
    offer.getOfferedBuilder().setSize(HUGE_BYTES);
    var _ = pact.peer(asker).receive(Query.getDefaultInstance(), villain, offer.build(), _ -> {});

    assertThat(isReceived(LARGE_BYTES, 15_000)).isTrue();
  }

  /** Each takes more than a turn, and is larger than the whole budget. */
  @Test
  void answersOfRootsOnThinLinksAllArriveThoughEachMustGiveWay() {
    List<String> roots = pact.sites().subList(2, 6);
    for (int index = 0; index < roots.size(); index++) {
      pact.corrupt(roots.get(index)).trickle(PARTS_PER_SECOND + 3 * index);
    }
    pact.world.runFor(3_000);
    List<String> arrived = new ArrayList<>();
    for (String root : roots) {
      PackedAnswer.Builder offer = PackedAnswer.newBuilder();
      offer.getOfferedBuilder().setSize(HUGE_BYTES);
      Scope room = new Scope();
      Consumer<Optional<PackedAnswer>> received =
          answer -> {
            answer.ifPresent(_ -> arrived.add(root));
            room.cancel();
          };
      room.add(pact.peer(asker).receive(Query.getDefaultInstance(), root, offer.build(), received));
    }

    pact.world.runFor(180_000);

    assertThat(arrived).containsExactlyInAnyOrderElementsOf(roots).endsWith(roots.getFirst());
  }

  /** Stores an answer of that size, whose first holder then overstates it and trickles. */
  private boolean isFetchedPastASlowHolder(int bytes) {
    String id = pact.tryToStore(asker, bytes).id().orElseThrow();
    pact.world.runFor(1_000);
    String locator = Copies.locator(id);
    List<String> ranked = pact.ranked(locator);
    HostileReplica hostile = pact.corrupt(ranked.getFirst());
    hostile.trickle(PARTS_PER_SECOND);
    hostile.describe(locator, HUGE_BYTES);
    pact.world.runFor(3_000);
    return givesAnswer(
        20_000, done -> pact.peer(ranked.getLast()).fetch(id, done, Assertions::fail));
  }

  private void offerToAll(
      HostileReplica hostile, Procedure<KeepRequest, Kept> procedure, int bytes, int atOnce) {
    pact.world.runFor(3_000);
    for (String victim : pact.sites()) {
      for (int offer = 0; offer < atOnce && !victim.equals(villain); offer++) {
        hostile.keepOffering(victim, procedure, bytes);
      }
    }
    pact.world.runFor(500);
  }

  /** Whether the asking peer takes in a root's answer of that size within that time. */
  private boolean isReceived(int bytes, long millis) {
    PackedAnswer answer =
        PackedAnswer.newBuilder().setCiphertext(ByteString.copyFrom(new byte[bytes])).build();
    return givesAnswer(
        millis,
        done -> {
          var _ = pact.peer(asker).receive(Query.getDefaultInstance(), asker, answer, done);
        });
  }

  private boolean givesAnswer(long millis, Consumer<Consumer<Optional<PackedAnswer>>> start) {
    List<PackedAnswer> given = new ArrayList<>();
    start.accept(answer -> answer.ifPresent(given::add));
    return pact.world.runUntil(millis, () -> !given.isEmpty());
  }
}
