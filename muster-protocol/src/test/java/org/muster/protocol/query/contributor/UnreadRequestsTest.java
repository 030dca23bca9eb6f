package org.muster.protocol.query.contributor;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.muster.core.runtime.Loop;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.testkit.world.World;

class UnreadRequestsTest {
  /** Four fit within the bound, and a fifth does not. */
  private static final ByteString LARGE =
      ByteString.copyFrom(new byte[UnreadRequests.MOST_BYTES / 4 - 100]);

  private final World world = new World(1);
  private final Loop loop = world.addHost("site").loop();
  private final SiteQueue queue = new SiteQueue(loop);
  private final UnreadRequests unread = new UnreadRequests(queue, new Trains(loop));
  private final List<SiteQueue.Turn> seated = new ArrayList<>();
  private final Map<Integer, Runnable> withdrawals = new HashMap<>();
  private final List<Integer> read = new ArrayList<>();

  @BeforeEach
  void fillTheSeatsAndTheBound() {
    fillTheSeats();
    IntStream.rangeClosed(1, 4).forEach(this::request);
    assertThat(read).isEmpty();
  }

  @Test
  void aRequestBeyondTheBoundIsReadAtOnce() {
    request(5);

    assertThat(read).containsExactly(5);
    assertThat(queue.waiting()).isEqualTo(4);
  }

  @Test
  void oneThatIsWithdrawnGivesBackItsRoomOnce() {
    requireNonNull(withdrawals.get(2)).run();
    requireNonNull(withdrawals.get(2)).run();
    request(5);
    request(6);

    assertThat(read).containsExactly(6);
  }

  @Test
  void thoseThatAreReadGiveBackTheirRoom() {
    seated.forEach(SiteQueue.Turn::begin);
    world.runFor(1);
    assertThat(read).containsExactly(1, 2, 3, 4);
    read.clear();

    fillTheSeats();
    IntStream.rangeClosed(5, 9).forEach(this::request);

    assertThat(read).containsExactly(9);
  }

  private void fillTheSeats() {
    for (int seat = 0; seat < SiteQueue.SEATS; seat++) {
      seated.add(queue.turnAt(new Place(0, seat, "asker " + seat)));
      seated.getLast().await(() -> {});
    }
  }

  private void request(int deadline) {
    unread.add(
        ContributeRequest.newBuilder()
            .setPrecedence(deadline)
            .setQuery(SignedQuery.newBuilder().setQuery(LARGE))
            .build(),
        withdrawal -> withdrawals.put(deadline, withdrawal),
        () -> read.add(deadline));
  }
}
