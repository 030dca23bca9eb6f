package org.muster.protocol.answers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.answers.ReplicaPact.THIN;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.muster.core.query.PackedAnswer;
import org.muster.testkit.SeededPact;

class LargeAnswersTest {
  private static final int BYTES = 3 << 20;
  private static final String FAST = SeededPact.siteName(1);

  @Test
  void answersThatAreStoredAtOnceTravelInPartsAndStayWithinEachPeersBudget() {
    ReplicaPact pact = new ReplicaPact(18);
    IntSummaryStatistics frames = new IntSummaryStatistics();
    pact.world.network().observe((_, _, frame) -> frames.accept(frame.getSerializedSize()));
    List<ReplicaPact.Attempt> attempts = new ArrayList<>();
    List<String> askers =
        pact.sites().stream().filter(site -> !site.equals(THIN)).limit(6).toList();
    askers.forEach(asker -> pact.startToStore(asker, BYTES, attempts::add));
    long most = 0;
    for (int millis = 0; millis < 20_000; millis += 10) {
      pact.world.runFor(10);
      most = Math.max(most, pact.peer(THIN).heldBytes());
    }

    assertThat(attempts).hasSameSizeAs(askers).allMatch(attempt -> attempt.id().isPresent());
    assertThat(frames.getMax()).isLessThan(2 * PartsDownload.PART_BYTES);
    assertThat(most).isBetween((long) BYTES, 2 * ReplicaPact.BUDGET_BYTES);
    assertThat(pact.sites()).allMatch(site -> pact.peer(site).heldBytes() == 0);
  }

  @Test
  void aLargeAnswerIsFetchedOnceOverALinkOnWhichItTakesLong() {
    ReplicaPact pact = new ReplicaPact(30, AnswerLimits.DEFAULT, 2);
    String id = storeWithout(pact, THIN);
    LongSummaryStatistics sent = new LongSummaryStatistics();
    pact.world
        .network()
        .observe((_, to, frame) -> sent.accept(to.equals(THIN) ? frame.getSerializedSize() : 0));

    assertThat(pact.fetch(THIN, id).map(ByteString::size))
        .hasValueSatisfying(size -> assertThat(size).isGreaterThan(BYTES));
    assertThat(sent.getSum()).isLessThan(BYTES * 5L / 4);
    assertThat(pact.peer(THIN).heldBytes()).isZero();
  }

  @Test
  void aFetchThatGetsNoRoomDoesNotSayThatThereIsNoCopy() {
    ReplicaPact pact = new ReplicaPact(30, AnswerLimits.DEFAULT, 20);
    String id = storeWithout(pact, THIN);
    ByteString filler = ByteString.copyFrom(new byte[(int) ReplicaPact.BUDGET_BYTES]);
    var _ =
        pact.peer(THIN)
            .makeRoomToOpen(PackedAnswer.newBuilder().setCiphertext(filler).build(), () -> {});

    String ending =
        pact.world.await(
            130_000,
            done ->
                pact.peer(THIN).fetch(id, _ -> done.accept("searched"), () -> done.accept("busy")));

    assertThat(ending).isEqualTo("busy");
  }

  @Test
  void aFetchGoesOnWithAnotherHolderIfOneIsDamagedAndOneStopsMidway() {
    ReplicaPact pact = new ReplicaPact(30, AnswerLimits.DEFAULT, 20);
    String id = storeWithout(pact, THIN);
    String locator = Copies.locator(id);
    List<String> holders =
        pact.ranked(locator).stream().filter(pact.holders(locator)::contains).toList();
    pact.disk(holders.get(0)).damage(locator);
    pact.world.schedule(2_000, () -> pact.host(holders.get(1)).pause());

    assertThat(pact.fetch(THIN, id).isPresent()).isTrue();
  }

  @Test
  void aWipedSiteCatchesUpOnCopiesThatTakeMinutesOnItsLink() {
    ReplicaPact pact = new ReplicaPact(4, AnswerLimits.DEFAULT, 1);
    for (int answer = 0; answer < 6; answer++) {
      pact.host(THIN).crash();
      assertThat(pact.tryToStore(FAST, BYTES).failure()).isEmpty();
    }
    pact.restart(THIN);

    assertThat(pact.world.runUntil(200_000, () -> pact.peer(THIN).copies() == 6)).isTrue();
  }

  /** Stores answers until that site is no replica of one, and gives its ID. */
  private static String storeWithout(ReplicaPact pact, String site) {
    for (int earlier = 0; ; earlier++) {
      String id = pact.tryToStore(FAST, BYTES).id().orElseThrow();
      pact.world.runFor(10_000);
      if (pact.ranked(Copies.locator(id)).indexOf(site) >= Placement.COPIES) {
        // It is a replica of the earlier ones, which must not share its link with what is measured.
        int copies = earlier;
        assertThat(pact.world.runUntil(200_000, () -> pact.peer(site).copies() == copies)).isTrue();
        return id;
      }
    }
  }
}
