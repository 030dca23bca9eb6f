package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;

class GroupedTest implements Resources {
  private static final List<Type> TYPES =
      List.of(Type.newBuilder().setKind(Type.Kind.BIGINT).build());

  private final List<Runnable> freeings = new ArrayList<>();
  private long reserved;
  private long limit = Long.MAX_VALUE;

  @Test
  void keptGroupsGoWithTheirReservationAndAreMadeAgain() {
    Grouped groups = groupsOf(50_000);
    groups.keepMore();
    assertThat(groups.isCounted()).isTrue();

    freeings.forEach(Runnable::run);

    assertThat(groups.isCounted()).isFalse();
    assertThat(Streams.stream(groups.runs()).mapToInt(RunPages.Run::end).sum()).isEqualTo(50_000);
  }

  @Test
  void aLargeRunIsCountedWhileItIsRead() {
    Iterator<RunPages.Run> runs = groupsOf(300_000).runs();

    assertThat(runs.next().end()).isEqualTo(300_000);
    assertThat(reserved).isPositive();
    assertThat(runs).isExhausted();
    assertThat(reserved).isZero();
  }

  @Test
  void totalsThatFindNoRoomAreNeverMade() {
    Measure.Builder sum =
        Measure.newBuilder()
            .setFunction(Measure.Function.MAX)
            .addArguments(0)
            .setType(TYPES.getFirst());
    Grouped groups = groupsOf(4_000, Collections.nCopies(1_500, sum.build()));
    limit = reserved + (8 << 20);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(groups.runs()).hasNext();

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(24 << 20);
    limit = reserved;
    assertThatThrownBy(() -> groups.runs().next()).isInstanceOf(Fallback.class);
  }

  private Grouped groupsOf(int count) {
    return groupsOf(count, List.of());
  }

  private Grouped groupsOf(int count, List<Measure> more) {
    Rows rows = Rows.empty(Field.of(TYPES));
    rows.vector(0).append(Rows.numbers(0, count), count);
    Grouping grouping =
        Grouping.of(
                Aggregate.newBuilder()
                    .addKeys(0)
                    .addAllMeasures(more)
                    .addMeasures(
                        Measure.newBuilder()
                            .setFunction(Measure.Function.COUNT)
                            .setType(TYPES.getFirst()))
                    .build(),
                TYPES)
            .orElseThrow();
    return new Grouped(
        new Aggregation(Pipeline.of(new Pipeline.Held(TYPES, HeldRows.of(rows))), grouping, this),
        this);
  }

  @Override
  public void onFallback(Runnable freeing) {
    freeings.add(freeing);
  }

  @Override
  public boolean reserveHeap(long rows, int bytesPerRow) {
    boolean fits = rows * bytesPerRow <= limit - reserved;
    reserved += fits ? rows * bytesPerRow : 0;
    return fits;
  }

  @Override
  public void releaseHeap(long bytes) {
    reserved -= bytes;
  }
}
