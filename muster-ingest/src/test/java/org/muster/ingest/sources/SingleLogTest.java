package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SiteStore;
import org.muster.store.batches.Gap;
import org.muster.store.batches.GapCause;
import org.muster.store.database.StoreLimits;

/** Lines that wait in a followed file are a gap until they are stored. */
class SingleLogTest {
  @TempDir Path folder;
  private Path file;
  private SiteStore store;
  private FileFollower follower;
  private SingleLog log;

  @BeforeEach
  void open() throws IOException {
    file = folder.resolve("fw.log");
    start(StoreLimits.DEFAULT);
  }

  @AfterEach
  void stop() throws IOException {
    follower.close();
    store.close();
  }

  @Test
  void aBacklogIsAGapFromTheStartUntilItsLastBatch() throws IOException {
    Files.writeString(file, FirewallLog.lines("fw", 0, 26_000));
    assertLinesWait();
    assertThat(log.step()).isTrue();
    assertLinesWait();
    assertThat(log.step()).isFalse();
    assertThat(log.unstoredGaps()).isEmpty();
  }

  @Test
  void soAreLinesThatAFullDiskKeepsOut() throws IOException {
    readFirstLines();
    stop();
    start(new StoreLimits(512, 1, Long.MAX_VALUE));
    log.step();
    assertThat(log.unstoredGaps()).isEmpty();
    Files.writeString(file, FirewallLog.lines("fw", 3, 6), APPEND);
    assertThatThrownBy(log::step).hasMessageContaining("is full");
    assertLinesWait();
  }

  @Test
  void soIsAFileThatCannotBeOpened() throws IOException {
    readFirstLines();
    follower.close();
    Files.delete(file);
    Files.createSymbolicLink(file, file);
    assertThatThrownBy(log::step).isInstanceOf(IOException.class);
    assertLinesWait();
  }

  @Test
  void soIsWhatAStalledFollowerHasNotLookedAt() throws IOException {
    readFirstLines();
    await().untilAsserted(this::assertLinesWait);
  }

  @Test
  void aFileThatIsNotThereYetIsNoGap() {
    assertThatThrownBy(log::step).hasMessageContaining("there is no file");
    assertThat(log.unstoredGaps()).isEmpty();
  }

  private void readFirstLines() throws IOException {
    Files.writeString(file, FirewallLog.lines("fw", 0, 3));
    log.step();
    assertThat(log.unstoredGaps()).isEmpty();
  }

  private void assertLinesWait() {
    long now = System.currentTimeMillis();
    assertThat(log.unstoredGaps())
        .allMatch(gap -> gap.fromMillis() < now && gap.toMillis() >= now)
        .extracting(Gap::cause)
        .containsExactly(GapCause.NOT_STORED);
  }

  private void start(StoreLimits limits) throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site", limits, List.of());
    follower =
        new FileFollower(
            file,
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            new LineOptions(Clock.systemUTC(), null),
            store,
            new SourceStatus("fw"),
            Duration.ZERO);
    log = new SingleLog(file, follower);
  }
}
