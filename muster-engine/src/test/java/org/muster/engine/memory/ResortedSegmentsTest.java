package org.muster.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Table;
import org.muster.engine.rows.Field;
import org.muster.engine.rows.Rows;
import org.muster.engine.rows.Vector;

class ResortedSegmentsTest {
  private static final Pipeline.Stored FLOWS = new Pipeline.Stored(Table.FLOWS);
  private static final int DESTINATION =
      FLOWS.vectorOf(StoredTable.of(Table.FLOWS).destination().orElseThrow());

  private final RecentRows recent = RecentRows.none(Table.FLOWS).plus(randomFlows(), _ -> {});
  private final List<Segment> segments = recent.minutes().segments();
  private final SegmentFormat format = recent.format().resortedBy(DESTINATION);
  private final MemoryAccount account = MemoryAccount.alone(1 << 30);
  private long room = Long.MAX_VALUE;
  private long nanos;
  private final ResortedSegments resorted =
      new ResortedSegments(
          account,
          () -> room,
          new Ticker() {
            @Override
            public long read() {
              return nanos;
            }
          });

  @Test
  void aSegmentIsSortedOnceAndCountedUntilItIsIdle() {
    Segment copy = resorted.of(segments, format).orElseThrow().getFirst();
    int[] codes = format.dictionaryAt(DESTINATION).codesOfSerials();
    long[] serials = copy.stored(DESTINATION, new Vector(Field.INTEGER)).values();
    assertThat(Arrays.stream(serials, 0, copy.size()).map(serial -> codes[(int) serial]).toArray())
        .isSorted();
    assertThat(resorted.of(segments, format).orElseThrow()).containsExactly(copy);
    assertThat(account.held()).isEqualTo(copy.bytes());

    nanos += Duration.ofMinutes(3).toNanos();
    resorted.tidy();
    assertThat(account.held()).isZero();
  }

  @Test
  void nothingIsSortedWithoutRoomForAll() {
    room = segments.getFirst().bytes() - 1;
    assertThat(resorted.of(segments, format)).isEmpty();
    assertThat(account.held()).isZero();
  }

  private static Rows randomFlows() {
    Random random = new Random(1);
    Rows rows = Rows.empty(Field.of(FLOWS.columns()));
    for (Vector vector : rows.vectors()) {
      for (int row = 0; row < 5000; row++) {
        vector.repeat(
            switch (vector.field()) {
              case UTINYINT -> 6;
              case VARCHAR -> vector.intern("inbound");
              default -> random.nextInt(100);
            },
            1);
      }
    }
    return rows;
  }
}
