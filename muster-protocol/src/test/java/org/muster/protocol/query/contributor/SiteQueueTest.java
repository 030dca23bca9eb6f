package org.muster.protocol.query.contributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.query.contributor.SiteQueue.SEATS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.query.Query;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.testkit.world.World;

class SiteQueueTest {
  private final World world = new World(1);
  private final SiteQueue queue = new SiteQueue(world.addHost("site").loop());

  /** The deadlines of those that have been given seats, in that order. */
  private final List<Integer> seated = new ArrayList<>();

  /** The scans that the engine has been given and has not begun, by deadline. */
  private final NavigableMap<Integer, SiteQueue.Turn> engine = new TreeMap<>();

  @Test
  void aSiteThatKeepsUpHoldsNothingBack() {
    for (int deadline = 0; deadline < 100; deadline++) {
      ask(deadline, "alice");
      assertThat(seated).endsWith(deadline);
      engine.pollFirstEntry().getValue().begin();
    }
  }

  @Test
  void thoseThatWaitedStartTogetherInOrderOnceTheEngineHasNearlyRunOut() {
    fillTheSeats();
    List.of(303, 301, 302).forEach(this::ask);
    ask(300).cancel();
    for (int scan = 1; scan < SEATS - SiteQueue.LOW_WATER; scan++) {
      beginNext();
    }
    world.runFor(60_000);
    assertThat(seated).isEmpty();
    assertThat(queue.waiting()).isEqualTo(3);
    assertThat(queue.backlogMillis()).isGreaterThanOrEqualTo(60_000);

    beginNext();

    assertThat(seated).containsExactly(301, 302, 303);
    assertThat(queue.backlogMillis()).isZero();
  }

  @Test
  void aLookUpDoesNotWaitForALongQueue() {
    fillTheSeats();
    ask(300);

    ask(3);

    assertThat(seated).containsExactly(3);
  }

  @Test
  void seatsThatAreNotUsedGoToTheNext() {
    fillTheSeats();
    List.of(300, 301).forEach(this::ask);

    List.copyOf(engine.values()).forEach(SiteQueue.Turn::cancel);
    world.runFor(1);

    assertThat(seated).containsExactly(300, 301);
  }

  @Test
  void aFloodWithEarlierDeadlinesDelaysAnotherMemberByAFewScans() {
    IntStream.range(10_000, 11_000).forEach(deadline -> ask(deadline, "mallory"));
    int flood = 9_999;
    ask(1_000_000, "alice");

    int scans = 0;
    while (beginNext() != 1_000_000) {
      ask(flood--, "mallory");
      assertThat(++scans).isLessThanOrEqualTo(SEATS);
    }
  }

  /** Sites that served a burst in different orders would each finish other queries in time. */
  @ParameterizedTest
  @ValueSource(ints = {1, 200})
  void aBurstIsScannedByDeadlineInWhateverOrderItArrives(int askers) {
    List<Integer> deadlines = new ArrayList<>(IntStream.range(0, 200).boxed().toList());
    Collections.shuffle(deadlines, new Random(1));
    deadlines.forEach(deadline -> ask(deadline, "asker " + deadline % askers));
    assertThat(seated).hasSizeLessThan(100);

    for (int deadline = 0; deadline < 200; deadline++) {
      assertThat(beginNext()).isEqualTo(deadline);
    }
  }

  @Test
  void anUnreadRequestHasThePlaceOfItsQuery() {
    Query query =
        Query.newBuilder().setKey(-7).setAskingSite("alice").setSql("…").setPrecedence(5).build();

    assertThat(Place.claimedBy(request(query.toByteString()))).isEqualTo(Place.of(query));
    assertThat(Place.claimedBy(request(query.toByteString().substring(0, 12))))
        .isEqualTo(new Place(5, 0, ""));
  }

  private static ContributeRequest request(ByteString query) {
    return ContributeRequest.newBuilder()
        .setPrecedence(5)
        .setQuery(SignedQuery.newBuilder().setQuery(query))
        .build();
  }

  private void fillTheSeats() {
    IntStream.range(100, 100 + SEATS).forEach(this::ask);
    assertThat(seated).hasSize(SEATS);
    seated.clear();
  }

  private int beginNext() {
    var next = engine.pollFirstEntry();
    next.getValue().begin();
    world.runFor(1);
    return next.getKey();
  }

  private SiteQueue.Turn ask(int deadline) {
    return ask(deadline, "asker of " + deadline);
  }

  private SiteQueue.Turn ask(int deadline, String asker) {
    SiteQueue.Turn turn = queue.turnAt(new Place(deadline, 0, asker));
    turn.await(
        () -> {
          seated.add(deadline);
          engine.put(deadline, turn);
        });
    return turn;
  }
}
