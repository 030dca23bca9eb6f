package org.muster.protocol.query.contributor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.protocol.query.contributor.SiteQueue.SEATS;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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
  void thoseThatWaitedStartTogetherInOrderOnceTheEngineHasBegunTheBatch() {
    fillABatch();
    List.of(303, 301, 302).forEach(this::ask);
    ask(300).cancel();
    for (int scan = 1; scan < SEATS; scan++) {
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
  void aLookUpDoesNotWaitForAFullBatch() {
    fillABatch();
    ask(300);

    ask(3);

    assertThat(seated).containsExactly(3);
  }

  @Test
  void aSeatThatIsNotUsedGoesToTheNext() {
    fillABatch();
    List.of(300, 301).forEach(this::ask);

    engine.pollFirstEntry().getValue().cancel();
    world.runFor(1);

    assertThat(seated).containsExactly(300);
  }

  @Test
  void aFloodWithEarlierDeadlinesDelaysAnotherMemberByOneBatch() {
    int flood = 10_000;
    while (flood > 9_000) {
      ask(flood--, "mallory");
    }
    ask(1_000_000, "alice");

    int scans = 0;
    while (beginNext() != 1_000_000) {
      ask(flood--, "mallory");
      assertThat(++scans).isLessThanOrEqualTo(SiteQueue.SEATS_FOR_OVERTAKING);
    }
  }

  @Test
  void aLoneMembersBurstIsAllServedInOrder() {
    IntStream.range(0, 200).forEach(deadline -> ask(deadline, "alice"));

    while (!engine.isEmpty()) {
      beginNext();
    }

    assertThat(seated).hasSize(200).isSortedAccordingTo(Comparator.naturalOrder());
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

  private void fillABatch() {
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
