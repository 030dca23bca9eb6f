package org.muster.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.store.files.ConfirmedBatches;
import org.muster.store.files.HotCopy;
import org.muster.store.files.LogChecksums;
import org.muster.store.files.StoreFolder;

/** A write-ahead log lies beside the database of another checkpoint. */
class SwappedDatabaseTest {
  private static final int ROWS = 50_000;

  @TempDir Path folder;
  @TempDir Path crashed;
  @TempDir Path older;

  @BeforeEach
  void crashWithTheThirdBatchInTheLog() throws Exception {
    for (int batch = 0; batch < 3; batch++) {
      try (SiteStore store = SiteStore.open(folder, "site")) {
        store.append(flows((long) batch * ROWS, ROWS));
        if (batch > 0) {
          Path copy = batch == 1 ? older : crashed;
          HotCopy.take(folder, (name, content) -> Files.copy(content, copy.resolve(name)));
        }
      }
    }
    assertThat(crashed.resolve(StoreFolder.WRITE_AHEAD_LOG)).isNotEmptyFile();
  }

  @Test
  void anOlderDatabaseIsALossAndTheLogIsKept() throws Exception {
    checkThatAnOlderDatabaseIsALoss();
  }

  private void checkThatAnOlderDatabaseIsALoss() throws Exception {
    byte[] log = Files.readAllBytes(crashed.resolve(StoreFolder.WRITE_AHEAD_LOG));

    try (SiteStore store = openWithTheDatabaseOf(older)) {
      assertThat(store.hasLostLogs()).isTrue();
      assertThat(count(store, Table.FLOWS)).isEqualTo(ROWS);
    }
    assertThat(crashed.resolve(StoreFolder.WRITE_AHEAD_LOG + ".aside-1")).hasBinaryContent(log);
  }

  @Test
  void soItIsIfNoOtherFileTellsOfTheLog() throws Exception {
    Files.delete(crashed.resolve(ConfirmedBatches.FILE));
    Files.delete(crashed.resolve(LogChecksums.FILE));

    checkThatAnOlderDatabaseIsALoss();
  }

  @Test
  void andIfTheOlderDatabaseHasNoBatchAtAll(@TempDir Path empty) throws Exception {
    SiteStore.open(empty, "site").close();
    Files.delete(crashed.resolve(ConfirmedBatches.FILE));
    Files.delete(crashed.resolve(LogChecksums.FILE));

    try (SiteStore store = openWithTheDatabaseOf(empty)) {
      assertThat(store.hasLostLogs()).as("logs are known to be lost").isTrue();
    }
    assertThat(crashed.resolve(StoreFolder.WRITE_AHEAD_LOG + ".aside-1")).isNotEmptyFile();
  }

  @Test
  void aStoreWhoseBatchesAreAllInALogWithoutChecksumsLosesNone(
      @TempDir Path young, @TempDir Path copy) throws Exception {
    try (SiteStore store = SiteStore.open(young, "site")) {
      for (int batch = 0; batch < 3; batch++) {
        store.append(flows(batch * 10L, 10));
      }
      HotCopy.take(young, (name, content) -> Files.copy(content, copy.resolve(name)));
    }
    Files.delete(copy.resolve(LogChecksums.FILE));

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(30);
    }
  }

  @Test
  void aLogWithoutChecksumsStillCountsForItsOwnDatabase() throws Exception {
    Files.delete(crashed.resolve(LogChecksums.FILE));

    try (SiteStore store = SiteStore.open(crashed, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(3 * ROWS);
    }
  }

  @Test
  void aNewerDatabaseGetsNoBatchTwice() throws Exception {
    try (SiteStore store = openWithTheDatabaseOf(folder)) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(3 * ROWS);
    }
  }

  private SiteStore openWithTheDatabaseOf(Path other) throws Exception {
    Files.copy(
        other.resolve(StoreFolder.DATABASE),
        crashed.resolve(StoreFolder.DATABASE),
        REPLACE_EXISTING);
    return SiteStore.open(crashed, "site");
  }
}
