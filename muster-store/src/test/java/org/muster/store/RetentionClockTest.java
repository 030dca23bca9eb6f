package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.flows;

import com.google.common.base.Ticker;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Receipt;

class RetentionClockTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  @TempDir Path folder;
  private SiteStore store;
  private RetentionClock clock;
  private long start;
  private long runMillis;

  @BeforeEach
  void open() throws StoreException {
    store = SiteStore.open(folder, "site");
    start = store.createdAtMillis();
    restart();
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aRightClockIsBelieved() {
    for (int day = 1; day <= 20; day++) {
      assertThat(afterADay(0)).isEqualTo(start + day * DAY);
    }
  }

  @Test
  void aClockThatIsAheadAtAStartGainsNothingThoughItDatesABatch() throws Exception {
    restart();
    assertThat(clock.believe(start + 365 * DAY)).isEqualTo(start);
    store.append(flows(0, 1));
    restart();
    assertThat(afterADay(365 * DAY)).isEqualTo(start + DAY);
    assertThat(afterADay(0)).isEqualTo(start + 2 * DAY);
  }

  @Test
  void aLongStopIsMadeUpAfterAWeekOfRunningButALaterJumpIsNot() throws Exception {
    beginDaysAgo(40);
    store.append(flows(start + 39 * DAY, 1));
    clock.believe(start + 30 * DAY);
    for (int day = 1; day < 7; day++) {
      assertThat(afterADay(30 * DAY)).isEqualTo(start + day * DAY);
      restart();
    }
    assertThat(afterADay(365 * DAY)).isEqualTo(start + 37 * DAY);
  }

  @Test
  void aJumpThatTheRecordsDoNotShareIsNeverMadeUp() throws Exception {
    beginDaysAgo(40);
    for (int day = 1; day <= 20; day++) {
      store.append(flows(start + day * DAY, 1));
      assertThat(afterADay(365 * DAY)).isEqualTo(start + day * DAY);
    }
  }

  @Test
  void aBackupKeepsTheTime(@TempDir Path restored) throws Exception {
    beginDaysAgo(365);
    store.append(flows(start + 365 * DAY, 1));
    HotCopy.take(folder, (name, content) -> Files.copy(content, restored.resolve(name)));
    store.close();
    store = SiteStore.open(restored, "site");
    restart();

    assertThat(clock.believe(start + 365 * DAY)).isEqualTo(start);
  }

  @Test
  void withoutItsFileItGoesOnFromWhatRetentionLastDropped() throws Exception {
    long rightTime = start - 365 * DAY;
    store.append(flows(rightTime, 1));
    store.retainFrom(rightTime - Retention.DEFAULT_AGE.toMillis());
    store.append(flows(start, 1));
    Files.delete(store.clockFile());
    restart();

    assertThat(clock.believe(start)).isEqualTo(rightTime);
  }

  /** A store of an earlier release has no such file, and neither has its backup. */
  @Test
  void withoutItsFileItDoesNotBelieveTheDateOfABatch() throws Exception {
    long rightTime = start - 365 * DAY;
    store.append(flows(rightTime, 1));
    Files.delete(store.clockFile());
    restart();
    assertThat(clock.believe(start)).isEqualTo(rightTime);
  }

  @Test
  void aKeyIsKeptForAWeekOfRunningWhateverItsDate() throws Exception {
    Retention retention = new Retention(store, Duration.ofDays(1), OptionalLong.empty());
    Receipt first = store.append(flows(0, 1).withKey("key"));
    store.append(flows(1, 1));
    for (int day = 1; day <= 7; day++) {
      afterADay(0);
      retention.forgetBatchesBefore(clock.sequenceAWeekAgo(), start + 365 * DAY);
      assertThat(store.append(flows(0, 1).withKey("key"))).isEqualTo(first);
    }
    afterADay(0);
    retention.forgetBatchesBefore(clock.sequenceAWeekAgo(), start + 365 * DAY);
    assertThat(store.chainAt(first.sequence())).isEmpty();
  }

  @Test
  void aStoreThatWentBackBesideItsClockFileKeepsNewKeysForAWeek(@TempDir Path older)
      throws Exception {
    store.close();
    Path copy =
        Files.copy(folder.resolve(StoreFolder.DATABASE), older.resolve(StoreFolder.DATABASE));
    store = SiteStore.open(folder, "site");
    restart();
    for (int batch = 0; batch < 3; batch++) {
      store.append(flows(batch, 1));
    }
    for (int day = 1; day <= 9; day++) {
      afterADay(0);
    }
    store.close();
    Files.copy(copy, folder.resolve(StoreFolder.DATABASE), StandardCopyOption.REPLACE_EXISTING);
    store = SiteStore.open(folder, "site");
    restart();

    Receipt first = store.append(flows(0, 1).withKey("key"));
    store.append(flows(1, 1));
    new Retention(store, Duration.ofDays(1), OptionalLong.empty())
        .forgetBatchesBefore(clock.sequenceAWeekAgo(), start + 365 * DAY);
    assertThat(store.append(flows(0, 1).withKey("key"))).isEqualTo(first);
  }

  /** So that the test's records are not dated ahead of the real clock. */
  private void beginDaysAgo(int days) {
    start = clock.believe(start - days * DAY);
  }

  private long afterADay(long aheadMillis) {
    runMillis += DAY;
    return clock.believe(start + runMillis + aheadMillis);
  }

  private void restart() throws StoreException {
    Ticker ticker =
        new Ticker() {
          @Override
          public long read() {
            return TimeUnit.MILLISECONDS.toNanos(runMillis);
          }
        };
    clock = new RetentionClock(store, Retention.DEFAULT_AGE, ticker);
  }
}
