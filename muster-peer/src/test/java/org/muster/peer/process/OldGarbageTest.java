package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.lang.management.MemoryUsage;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class OldGarbageTest {
  private static final long MEGABYTE = 1 << 20;

  /**
   * The figures are from a calm test peer's collection log: 35 MB of live data, and 1.5 MB promoted
   * every 8 s.
   */
  @Test
  void aCalmPeersHeapNeverGrows() {
    SerialHeap heap = new SerialHeap(68, 1_000);
    heap.runForAnHour(1.5);
    assertThat(heap.committed).isEqualTo(68 * MEGABYTE);
    assertThat(heap.collections).isBetween(10, 36);
  }

  @Test
  void aBusyPeersHeapGrowsOnlySoFar() {
    SerialHeap heap = new SerialHeap(68, 8_000);
    heap.runForAnHour(80);
    assertThat(heap.committed).isLessThan(420 * MEGABYTE);
  }

  @Test
  void aHeapOfFixedSizeIsLeftToFill() {
    SerialHeap heap = new SerialHeap(750, 750);
    heap.runForAnHour(1.5);
    assertThat(heap.collections).isZero();
  }

  @Test
  void aStarvedPeerPutsCollectionsOffButNotForEver() {
    SerialHeap heap = new SerialHeap(68, 8_000);
    heap.slowdown = 7;
    heap.runForAnHour(1.5);
    assertThat(heap.collections).isBetween(1, 4);
    assertThat(heap.committed).isLessThan(500 * MEGABYTE);
  }

  /** An old generation that grows by what does not fit, and never shrinks. */
  private static final class SerialHeap extends Ticker implements OldGarbage.Heap {
    private static final long ALIVE = 35 * MEGABYTE;
    private static final long YOUNG = 34 * MEGABYTE;

    private final long max;
    private long committed;
    private long used = ALIVE;
    private long seconds;
    private int collections;
    private double slowdown = 1;

    SerialHeap(long megabytes, long maxMegabytes) {
      committed = megabytes * MEGABYTE;
      max = maxMegabytes * MEGABYTE;
    }

    void runForAnHour(double promotedMegabytes) {
      OldGarbage watch = new OldGarbage(this, this);
      for (; seconds < 3_600; seconds += 2) {
        used += seconds % 8 == 0 ? (long) (promotedMegabytes * MEGABYTE) : 0;
        committed = Math.max(committed, used);
        watch.run();
      }
    }

    @Override
    public long read() {
      return TimeUnit.SECONDS.toNanos(seconds);
    }

    @Override
    public MemoryUsage whole() {
      return new MemoryUsage(0, used, committed + YOUNG, max + YOUNG);
    }

    @Override
    public MemoryUsage old() {
      return new MemoryUsage(0, used, committed, max);
    }

    @Override
    public void collect() {
      used = ALIVE;
      collections++;
    }

    @Override
    public double slowdown() {
      return slowdown;
    }
  }
}
