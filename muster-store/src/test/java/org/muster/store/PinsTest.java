package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.store.reading.Head;
import org.muster.store.reading.Pins;
import org.muster.store.reading.RecordTimes;

class PinsTest {
  private static final HashCode CONTENT = HashCode.fromInt(1);
  private static final Head FIRST = appended(Head.empty("site"), Table.FLOWS);
  private static final Head SECOND = appended(FIRST, Table.FLOWS);

  private final Pins pins = new Pins(FIRST);

  @Test
  void aNewBatchIsLeftOutUntilItIsDemandedAndNeverAfter() {
    readAndThenPublish(SECOND);

    assertThat(pins.pinAtLeast(1, false, 1)).isEqualTo(FIRST);
    assertThat(pins.pinAtLeast(2, false, 2)).isEqualTo(SECOND);
    assertThat(pins.pinAtLeast(1, false, 3)).isEqualTo(SECOND);
  }

  @Test
  void aDemandedBatchDoesNotBringTheNextWithItUnlessReadersHavePaused() {
    Head third = appended(SECOND, Table.FLOWS);
    readAndThenPublish(SECOND);
    pins.publish(third);

    assertThat(pins.pinAtLeast(2, false, 1)).isEqualTo(SECOND);
    assertThat(pins.pinAtLeast(2, false, Pins.LONGEST_REUSE.toNanos())).isEqualTo(third);
  }

  @Test
  void aGapThatWasShownIsNotLeftOutByAHeadInBetween() {
    Head withTheGap = appended(SECOND, Table.FLOWS);
    pins.pinAtLeast(1, false, 0);
    pins.pinAtLeast(1, true, 1);
    pins.publish(SECOND);
    pins.publish(withTheGap);

    assertThat(pins.pinAtLeast(1, false, 2)).isEqualTo(withTheGap);
  }

  @Test
  void reuseDoesNotProlongItself() {
    readAndThenPublish(SECOND);
    long limit = Pins.LONGEST_REUSE.toNanos();

    assertThat(pins.pinAtLeast(1, false, limit - 1)).isEqualTo(FIRST);
    assertThat(pins.pinAtLeast(1, false, limit)).isEqualTo(SECOND);
  }

  @Test
  void aGapThatMovesIntoTheNewBatchIsNotOverlooked() {
    pins.pinAtLeast(1, true, 0);
    pins.publish(SECOND);

    assertThat(pins.pinAtLeast(1, false, 1)).isEqualTo(SECOND);
  }

  @ParameterizedTest
  @MethodSource("otherChanges")
  void anyOtherChangeIsSeenAtOnce(Head changed) {
    readAndThenPublish(changed);
    Head newest = appended(changed, Table.FLOWS);
    pins.publish(newest);

    assertThat(pins.pinAtLeast(1, false, 1)).isEqualTo(newest);
  }

  @Test
  void aSeriesKeepsItsFirstHeadAndLendsItToNoOther() {
    pins.pinAtLeast(1, "one", false, 0);
    pins.publish(SECOND);

    assertThat(pins.pinAtLeast(2, "two", false, 1)).isEqualTo(SECOND);
    assertThat(pins.pinAtLeast(2, "one", false, 2)).isEqualTo(FIRST);
    assertThat(pins.pinAtLeast(2, "one", true, 3)).isEqualTo(SECOND);
  }

  @ParameterizedTest
  @MethodSource("otherChanges")
  void aSeriesSeesAnyOtherChange(Head changed) {
    pins.pinAtLeast(1, "one", false, 0);
    pins.publish(changed);

    assertThat(pins.pinAtLeast(1, "one", false, 1)).isEqualTo(changed);
  }

  static List<Head> otherChanges() {
    return List.of(
        appended(FIRST, Table.BLOCKLIST),
        FIRST.afterWithdrawal(CONTENT, 0, Head.NEVER),
        FIRST.retainingFrom(5),
        SECOND.with(SECOND.doubts().holding(1)),
        Head.empty("site"));
  }

  private void readAndThenPublish(Head next) {
    pins.release(pins.pinAtLeast(1, false, 0));
    pins.publish(next);
  }

  private static Head appended(Head head, Table table) {
    return head.after(table, CONTENT, RecordTimes.NONE);
  }
}
