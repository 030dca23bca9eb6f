package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;

class CrowdedPurgeTest {
  @TempDir Path folder;

  /** The question lowers the limit on memory, which stands for taking most of it. */
  @Test
  void withdrawnRowsLeaveTheDiskThoughAQuestionHasTheMemory() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 300_000));
      long mistaken = store.append(flows(300_000, 10)).sequence();
      store.append(flows(System.currentTimeMillis(), 1));
      SampleRows.compact(store, 1);
      store.withdraw(Withdrawal.ofBatches(List.of(mistaken)));
      FutureTask<Boolean> purge = new FutureTask<>(store.reorganiser()::deleteHiddenRecords);

      store.read(
          question -> {
            Database.execute(question.connection(), "SET memory_limit = '8MiB'");
            Thread purging = Thread.ofPlatform().start(purge);
            while (purging.isAlive() && !awaitsQuestions(purging)) {
              LockSupport.parkNanos(1_000_000);
            }
            return Database.execute(question.connection(), "SET memory_limit = '512MiB'");
          });

      assertThat(purge.get()).isTrue();
      assertThat(store.reorganiser().hasWithdrawnRowsOnDisk()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(300_001);
    }
  }

  private static boolean awaitsQuestions(Thread thread) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals("tryToPauseReadings"));
  }
}
