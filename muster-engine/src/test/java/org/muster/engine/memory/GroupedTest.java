package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Measure;
import org.muster.core.plan.Type;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;

class GroupedTest implements Resources {
  private static final List<Type> TYPES =
      List.of(Type.newBuilder().setKind(Type.Kind.BIGINT).build());

  private final List<Runnable> freeings = new ArrayList<>();
  private long reserved;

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

  private Grouped groupsOf(int count) {
    Rows rows = Rows.empty(Field.of(TYPES));
    rows.vector(0).append(Rows.numbers(0, count), count);
    Grouping grouping =
        Grouping.of(
                Aggregate.newBuilder()
                    .addKeys(0)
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
    reserved += rows * bytesPerRow;
    return true;
  }

  @Override
  public void releaseHeap(long bytes) {
    reserved -= bytes;
  }
}
