package org.muster.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.engine.duckdb.Workspace;

class WorkersTest {
  @Test
  void takesTheOldestQueryFirstAndSkipsWhatIsCancelled(@TempDir Path directory) throws Exception {
    List<String> order = new CopyOnWriteArrayList<>();
    CountDownLatch submitted = new CountDownLatch(1);
    CountDownLatch finished = new CountDownLatch(1);
    try (Workers workers = new Workers(1, 1, directory)) {
      submit(workers, 0, 0, () -> Uninterruptibles.awaitUninterruptibly(submitted));
      submit(workers, 9, 0, finished::countDown);
      submit(workers, 2, 1, () -> order.add("later"));
      submit(workers, 1, 7, () -> order.add("same time, greater key"));
      submit(workers, 1, 5, () -> order.add("cancelled")).cancel();
      submit(workers, 1, 3, () -> order.add("first"));
      submitted.countDown();
      finished.await();
    }
    assertThat(order).containsExactly("first", "same time, greater key", "later");
  }

  private static Cancellable submit(Workers workers, long issuedAt, long key, Runnable body) {
    return workers.submit(
        Query.newBuilder().setIssuedAtMillis(issuedAt).setKey(key).build(),
        false,
        new Workers.Work() {
          @Override
          public void run(Workspace workspace) {
            body.run();
          }

          @Override
          public void shed() {
            throw new AssertionError();
          }
        });
  }
}
