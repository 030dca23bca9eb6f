package org.muster.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapAlarm;
import org.muster.core.memory.NoRoomException;

/** Work in a model of a heap of 100 MB. */
class InterruptionTest {
  private long liveMegabytes;
  private long garbageMegabytes;
  private int collections;
  private long nanos;

  private final HeapAlarm alarm =
      new HeapAlarm(
          new HeapAccounts(100 << 20),
          () -> (liveMegabytes + garbageMegabytes) << 20,
          () -> {
            garbageMegabytes = 0;
            collections++;
          },
          new Ticker() {
            @Override
            public long read() {
              return nanos += 1_000_000;
            }
          });

  @Test
  void workThatFillsTheHeapFailsBeforeItIsFull() {
    Runnable hoard =
        () -> {
          for (; liveMegabytes < 100; liveMegabytes++) {
            work();
          }
        };

    assertThatThrownBy(() -> new Interruption(alarm).run(hoard))
        .isInstanceOf(NoRoomException.class);
    assertThat(liveMegabytes).isBetween(88L, 95L);
  }

  @Test
  void allRunningWorkFailsAndLaterWorkDoesNot() {
    Interruption other = new Interruption(alarm);
    liveMegabytes = 96;
    alarm.look();
    liveMegabytes = 10;

    assertThatThrownBy(() -> other.run(Interruption::check)).isInstanceOf(NoRoomException.class);
    new Interruption(alarm).run(InterruptionTest::work);
  }

  @Test
  void garbageBesideFullAccountsFailsNothing() {
    liveMegabytes = 85;

    new Interruption(alarm)
        .run(
            () -> {
              for (int made = 0; made < 1_000; made++, garbageMegabytes++) {
                work();
              }
            });

    assertThat(collections).isBetween(90, 120);
  }

  private static void work() {
    for (int row = 0; row < 100; row++) {
      Interruption.check();
    }
  }
}
