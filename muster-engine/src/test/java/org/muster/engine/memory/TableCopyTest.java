package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.core.runtime.Scope;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.RowSink;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;
import org.muster.store.reading.Head;

/** A copy of flows whose addresses are all new, so that each batch takes new dictionaries. */
class TableCopyTest {
  private static final int ROWS_IN_A_BATCH = 10_000;
  private static final int BATCHES = 20;

  /** The two halves of the sources and destinations so far. */
  private static final long ADDRESS_BYTES = 2 * 16L * BATCHES * ROWS_IN_A_BATCH;

  private final long nowMicros = System.currentTimeMillis() * 1000;

  /** Reading a batch takes one. */
  private long nanos;

  private final HeapAccounts heap = new HeapAccounts(200 << 20);
  private final MemoryAccount others = heap.open(HeapUse.KEPT_ROWS);
  private final TableCopy copy =
      new TableCopy(
          Table.FLOWS,
          () -> 1 << 30,
          this::countCopy,
          heap.open(HeapUse.KEPT_ROWS).sibling(Long.MAX_VALUE),
          () -> {},
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });
  private final MemoryAccount newest = heap.open(HeapUse.KEPT_ROWS);

  @Test
  void aVersionIsCountedForAsLongAsAQueryReadsIt() throws SQLException {
    Scope slowQuery = new Scope();
    assertThat(covering(BATCHES, slowQuery)).isPresent();
    assertThat(isServed(BATCHES + 1)).isTrue();
    assertThat(heldBeyondTheNewest()).isGreaterThan(ADDRESS_BYTES);

    slowQuery.cancel();
    assertThat(heldBeyondTheNewest()).isZero();
  }

  @Test
  void aSmallBatchNeedsRoomForWholeNewDictionaries() throws SQLException {
    assertThat(isServed(BATCHES)).isTrue();
    others.add(others.roomOnHeap() - ADDRESS_BYTES / 2);
    assertThat(isServed(BATCHES + 1)).isFalse();

    others.set(0);
    assertThat(isServed(BATCHES + 1)).isTrue();
    assertThat(heldBeyondTheNewest()).isZero();
  }

  @Test
  void aFloodThatTheHeapCouldNeverHoldLeavesNothingBehind() throws SQLException {
    assertThat(isServed(BATCHES)).isTrue();
    assertThat(isServed(10 * BATCHES)).isFalse();

    assertThat(others.roomOnHeap()).isEqualTo(others.mostOnHeap());
  }

  @Test
  void aRefusedLoadIsRepeatedOnlyAfterAPauseOrWithMoreRoom() throws SQLException {
    others.add(others.roomOnHeap() - ADDRESS_BYTES);
    assertThat(isServed(BATCHES)).isFalse();
    long lostNanos = nanos;

    assertThat(isServed(BATCHES)).isFalse();
    assertThat(nanos).isEqualTo(lostNanos);

    nanos += 20 * lostNanos;
    assertThat(isServed(BATCHES)).isFalse();
    assertThat(nanos).isEqualTo(22 * lostNanos);

    others.set(0);
    assertThat(isServed(BATCHES)).isTrue();
  }

  private void countCopy() {
    newest.set(copy.bytes());
  }

  private long heldBeyondTheNewest() {
    return others.mostOnHeap() - others.roomOnHeap() - newest.held();
  }

  private boolean isServed(int batches) throws SQLException {
    Scope query = new Scope();
    boolean isServed = covering(batches, query).isPresent();
    query.cancel();
    return isServed;
  }

  private Optional<RecentRows> covering(int batches, Scope query) throws SQLException {
    Head empty = Head.empty("site");
    Head head = new Head(batches, ByteString.EMPTY, 0, empty.times(), empty.cuts(), empty.doubts());
    TableCopy.Reader reader =
        new TableCopy.Reader() {
          @Override
          public void readSpan(long fromMicros, long untilMicros, RowSink sink) {
            if (fromMicros <= nowMicros && nowMicros < untilMicros) {
              readBatchesAfter(0, fromMicros, sink);
            }
          }

          @Override
          public void readBatchesAfter(long sequence, long fromMicros, RowSink sink) {
            for (long batch = sequence; batch < batches; batch++) {
              nanos++;
              sink.accept(flows(batch * ROWS_IN_A_BATCH));
            }
          }

          @Override
          public boolean reachesBefore(long micros) {
            return true;
          }
        };
    return copy.covering(nowMicros, head, reader, query);
  }

  private Rows flows(long first) {
    Pipeline.Stored table = new Pipeline.Stored(Table.FLOWS);
    Rows rows = Rows.empty(Field.of(table.columns()));
    Vector times = rows.vector(Field.positions(table.columns(), table.time().stream().toList())[0]);
    for (Vector vector : rows.vectors()) {
      for (long row = first; row < first + ROWS_IN_A_BATCH; row++) {
        vector.repeat(
            switch (vector.field()) {
              case UTINYINT -> 6;
              case UBIGINT -> row;
              case VARCHAR -> vector.intern("inbound");
              default -> vector == times ? nowMicros : 1;
            },
            1);
      }
    }
    return rows;
  }
}
