package org.muster.runtime.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.transport.Frame;
import org.muster.core.transport.Transport;
import org.muster.runtime.loop.EventLoops;

/** The links have no connections, so all that is queued stays. */
class UplinkTest implements Link.Owner {
  private static final int HEAP_MEGABYTES = 1024;
  private static final long ORDER_OF_ROWS = 1;

  @AutoClose private final EventLoops loops = new EventLoops(1);
  private final HeapAccounts heap = new HeapAccounts((long) HEAP_MEGABYTES << 20);
  private final Uplink uplink = new Uplink(loops.newLoop(), 20, heap);
  private final Frame megabyte = Endpoint.frame(0, 1 << 20);

  @Test
  void oneLinkTakesAnEighthOfTheHeapAndAllOfThemAQuarter() {
    int first = fill(link("a"));
    int others = fill(link("b")) + fill(link("c")) + fill(link("d"));

    assertThat(first).isBetween(HEAP_MEGABYTES / 8 - 2, HEAP_MEGABYTES / 8);
    assertThat(first + others).isBetween(HEAP_MEGABYTES / 4 - 2, HEAP_MEGABYTES / 4);
  }

  @Test
  void aProbeFindsRoomInQueuesThatAreFullOfRows() {
    Link full = link("a");
    var _ = fill(full) + fill(link("b")) + fill(link("c"));

    assertThat(uplink.offer(full, Endpoint.frame(0, 1 << 19), Transport.URGENT, () -> {})).isTrue();
  }

  @Test
  void framesThatAreDroppedGiveTheirRoomBack() {
    Link broken = link("a");
    int queued = fill(broken);
    var _ = fill(link("b")) + fill(link("c"));

    uplink.dropQueued(broken);

    assertThat(fill(link("d"))).isEqualTo(queued);
  }

  @Test
  void whileOthersHaveThePoolRowsKeepToTheShareOfLinksAndAProbeStillGoes() {
    MemoryAccount operators = heap.open(HeapUse.OPERATORS);
    operators.add(operators.roomOnHeap());
    Link link = link("a");

    assertThat(fill(link)).isEqualTo(HEAP_MEGABYTES * 3 / 100);
    assertThat(uplink.offer(link, megabyte, Transport.URGENT, () -> {})).isTrue();
  }

  private Link link(String site) {
    return new Link("self", site, this, uplink, loops.newLoop());
  }

  /** Returns how many megabytes were taken, or gives up at the size of the heap. */
  private int fill(Link link) {
    int queued = 0;
    while (queued < HEAP_MEGABYTES && uplink.offer(link, megabyte, ORDER_OF_ROWS, () -> {})) {
      queued++;
    }
    return queued;
  }

  @Override
  public void read(Link link, @Nullable Frame frame) {}

  @Override
  public void taken(Connection connection) {}

  @Override
  public void summoned(Connection member, Contest message) {}

  @Override
  public void finished(Link link, boolean broken) {}

  @Override
  public boolean canSpare(Link link) {
    return false;
  }
}
