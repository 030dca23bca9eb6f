package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Type;
import org.muster.core.plan.Window;
import org.muster.core.plan.WindowCall;
import org.muster.engine.rows.Fallback;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.Rows;

class JoinTableTest {
  private static final List<Type> TYPES =
      List.of(Type.newBuilder().setKind(Type.Kind.BIGINT).build());

  private static final class OneMegabyte implements Resources {
    private final List<Runnable> freeings = new ArrayList<>();
    private long reserved;

    @Override
    public void onFallback(Runnable freeing) {
      freeings.add(freeing);
    }

    @Override
    public boolean reserveHeap(long rows, int bytesPerRow) {
      boolean fits = reserved + rows * bytesPerRow <= 1 << 20;
      reserved += fits ? rows * bytesPerRow : 0;
      return fits;
    }

    @Override
    public void releaseHeap(long bytes) {
      reserved -= bytes;
    }
  }

  @Test
  void aTableThatHasNoRoomKeepsNone() {
    Rows rows = Rows.empty(Field.of(TYPES));
    rows.vector(0).grow(200_000);
    HeldRows held = new HeldRows();
    held.accept(rows);
    OneMegabyte heap = new OneMegabyte();
    OpenInput side =
        new OpenInput(Pipeline.of(new Pipeline.Held(TYPES, held)), false, List.of(), heap);
    Band band = Band.ofSide(true, List.of(), HashJoin.concat(TYPES, TYPES), 1);
    JoinTable table = new JoinTable(side, side, List.of(), band, true, heap);

    assertThatThrownBy(table::buildWhole).isInstanceOf(Fallback.class);

    assertThat(table.field(0).bytes()).isZero();
  }

  @Test
  void aWholeTableIsFreedWhenItsReaderFallsBackAndIsBuiltAgainForTheNext() {
    OneMegabyte heap = new OneMegabyte();
    OpenInput side = new OpenInput(zeroes(5_000), false, List.of(), heap);
    Band band = Band.ofSide(true, List.of(), HashJoin.concat(TYPES, TYPES), 1);
    JoinTable table = new JoinTable(side, side, List.of(), band, true, heap);
    table.buildWhole();

    heap.freeings.forEach(Runnable::run);

    assertThat(table.field(0).bytes()).isZero();
    table.buildWhole();
    assertThat(table.size()).isEqualTo(5_000);
  }

  @Test
  void aWindowThatHasNoRoomKeepsNone() {
    OneMegabyte heap = new OneMegabyte();
    InMemoryEngine engine = new InMemoryEngine(heap);
    Window.Builder window = Window.newBuilder();
    window.addCallsBuilder().setFunction(WindowCall.Function.ROW_NUMBER).setType(TYPES.getFirst());
    Pipeline numbered =
        Windows.of(window.build(), TYPES, List.of()).orElseThrow().run(zeroes(200_000), engine);
    assertThatThrownBy(() -> engine.hold(numbered)).isInstanceOf(Fallback.class);
    assertThat(heap.reserved).isPositive();

    heap.freeings.forEach(Runnable::run);

    assertThat(heap.reserved).isZero();
  }

  private static Pipeline zeroes(int count) {
    Rows rows = Rows.empty(Field.of(TYPES));
    rows.vector(0).grow(count);
    return Pipeline.of(new Pipeline.Held(TYPES, HeldRows.of(rows)));
  }
}
