package org.muster.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PeerMemoryTest {
  /** What the JVM of a peer under ruinous questions was seen to hold outside its heap. */
  private static final int JVM_MEGABYTES = 347;

  @Test
  void theSharesOfAPeerOfAnySizeFitIntoWhatIsSetAside() {
    for (long megabytes = PeerMemory.LEAST_MEGABYTES; megabytes < 5_000; megabytes++) {
      assertThat(given(megabytes).describe().bytes())
          .isBetween((megabytes - 2) << 20, megabytes << 20);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {682, 800, 1024})
  void theSharesOfASmallPeerFitBesideItsHeap(int megabytes) {
    PeerMemory memory = given(megabytes);
    long heapAndJobs = (memory.heap().bytes() + memory.bytesForJobs()) >> 20;
    assertThat(JVM_MEGABYTES + memory.megabytesForStore(1) + heapAndJobs)
        .isLessThanOrEqualTo(megabytes);
  }

  @Test
  void accountsThatTakeAllTheyCanStayWithinTheHeapAndStarveNoUse() {
    Random random = new Random(1);
    List<HeapUse> uses = Arrays.asList(HeapUse.values());
    for (int round = 0; round < 50; round++) {
      HeapAccounts heap = new HeapAccounts(1000L << 20);
      Collections.shuffle(uses, random);
      long all = 0;
      for (HeapUse use : uses) {
        long taken = megabytesTaken(heap.open(use)) + megabytesTaken(heap.open(use));
        assertThat(taken).isGreaterThanOrEqualTo(10L * use.sharePercent);
        all += taken;
      }
      assertThat(all).isEqualTo(850);
    }
  }

  @Test
  void whatOneUseGivesBackAnotherCanBorrow() {
    HeapAccounts heap = new HeapAccounts(1000L << 20);
    MemoryAccount links = heap.open(HeapUse.LINKS);
    MemoryAccount planning = heap.open(HeapUse.PLANNING);

    links.add(900L << 20);
    assertThat(megabytesTaken(planning)).isEqualTo(20);
    links.set(0);
    assertThat(megabytesTaken(planning)).isEqualTo(230);
  }

  @Test
  void whatCanBeDroppedOrSpilledLeavesOperatorsTheirLimitBesideAFullCopyOfTheLogs() {
    HeapAccounts heap = new HeapAccounts(1000L << 20);
    heap.open(HeapUse.KEPT_ROWS).add(320L << 20);
    for (HeapUse use :
        List.of(HeapUse.ROWS_IN_TRANSIT, HeapUse.ROWS_IN_TRANSIT, HeapUse.KEPT_ROWS)) {
      MemoryAccount account = heap.open(use);
      account.add(account.spareRoom());
    }
    MemoryAccount operators = heap.open(HeapUse.OPERATORS);
    assertThat(operators.room()).isEqualTo(operators.limit());
  }

  @Test
  void onlyAPeerWithLessThanAGigabyteHasLowerLimits() {
    assertThat(given(1024).heap().fitted(2_000_000)).isEqualTo(2_000_000);
    assertThat(given(700).heap().fitted(2_000_000)).isBetween(500_000L, 1_000_000L);
  }

  private static long megabytesTaken(MemoryAccount account) {
    return LongStream.range(0, 2_000).takeWhile(_ -> account.tryTake(1 << 20, 0)).count();
  }

  private static PeerMemory given(long megabytes) {
    return new PeerMemory(new HeapAccounts(PeerMemory.heapMegabytes(megabytes) << 20));
  }
}
