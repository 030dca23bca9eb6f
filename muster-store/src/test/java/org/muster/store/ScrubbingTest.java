package org.muster.store;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.flows;
import static org.muster.store.SampleRows.select;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.testing.ExpectedFailure;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.files.BlockChecksums;
import org.muster.store.files.HotCopy;
import org.muster.store.files.OpenFiles;
import org.muster.store.files.StoreFolder;

/** Damage that DuckDB's own checksum misses. */
class ScrubbingTest {
  @TempDir Path top;
  private Path folder;

  /** A page of the mask that says which flows have a port. All its words are equal. */
  private long pageOfEqualWords;

  @BeforeEach
  void fill() throws Exception {
    folder = top.resolve("logs");
    IpAddress host = IpAddress.ipv4(1);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 100_000));
      store.append(
          LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, host, host, null, null, 1, 1, 1, null))));
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      String sql =
          "SELECT (block_id << 16) + block_offset FROM pragma_storage_info('flows')"
              + " WHERE column_name = 'dst_port' AND segment_type = 'VALIDITY'";
      long mask = store.onWriter(connection -> Database.number(connection, sql)).orElseThrow();
      pageOfEqualWords = OpenFiles.HEADER_BYTES + Math.ceilDiv(mask + 8, 4_096) * 4_096;
    }
  }

  @Test
  void aPageThatWasZeroedDuringAStopGivesNoRow() throws Exception {
    zeroThePage();

    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(
              () -> {
                try (SiteStore store = SiteStore.open(folder, "site")) {
                  withPorts(store);
                }
              })
          .hasMessageContaining("Corrupt");
    }
  }

  @Test
  void upkeepAndABackupFindAPageThatIsZeroedUnderARunningStore() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(200_000, 10));
      zeroThePage();
      Path copy = Files.createDirectory(top.resolve("copy"));
      HotCopy.take(folder, (name, content) -> Files.copy(content, copy.resolve(name)));
      assertThatThrownBy(
              () -> {
                try (SiteStore copied = SiteStore.open(copy, "site")) {
                  copied.readEverything();
                }
              })
          .isInstanceOf(StoreException.class);

      store.scrub(1 << 30);

      assertThat(store.trouble()).get().asString().contains("is damaged");
      assertThatThrownBy(() -> withPorts(store)).hasMessageContaining("Corrupt");
    }
  }

  @Test
  @ExpectedFailure(
      value = "zeroed-page-gave-wrong-rows",
      showing = "Expecting code to raise a throwable")
  void aQuestionFailsThatReadsTheDamageBeforeUpkeepDoes() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      zeroThePage();
      assertThatThrownBy(() -> withPorts(store)).hasMessageContaining("Corrupt");
    }
  }

  @Test
  void checksumsThatAreOldOrDamagedCondemnNothing() throws Exception {
    Path file = folder.resolve(BlockChecksums.FILE);
    byte[] old = Files.readAllBytes(file);
    for (int round = 0; round < 6; round++) {
      try (SiteStore store = SiteStore.open(folder, "site")) {
        store.withdraw(Withdrawal.ofBatches(List.of(store.append(flows(0, 64)).sequence())));
        assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
        store.readEverything();
        assertThat(store.trouble()).isEmpty();
        assertThat(withPorts(store)).isEqualTo("100000");
      }
      old[16 * round + 25] ^= 1;
      Files.write(file, old);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4_096})
  void aBlockThatReadsWellAgainIsSoundAgain(int zeroedBytes) throws Exception {
    byte[] sound = overwrite(new byte[zeroedBytes]);
    assertThatThrownBy(
            () -> {
              try (SiteStore store = SiteStore.open(folder, "site")) {
                withPorts(store);
              }
            })
        .hasMessageContaining("Corrupt");

    overwrite(sound);

    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(withPorts(store)).isEqualTo("100000");
      assertThat(store.trouble()).isEmpty();
    }
  }

  @Test
  void aFaultyReadingGivesNoBlockItsChecksum() throws Exception {
    Files.delete(folder.resolve(BlockChecksums.FILE));
    byte[] sound = overwrite(new byte[1]);
    try (StoreFolder closed = StoreFolder.lock(folder)) {
      BlockChecksums.checkClosed(closed, Long.MAX_VALUE);
      overwrite(sound);

      assertThat(BlockChecksums.checkClosed(closed, Long.MAX_VALUE)).isEmpty();
    }
  }

  /** Their files have equal headers, and blocks with the same words in another order. */
  @Test
  void theChecksumsOfAnotherHistoryCondemnNothing() throws Exception {
    Path one = top.resolve("one");
    SiteStore.open(one, "site").close();
    Path other = Files.createDirectory(top.resolve("other"));
    HotCopy.take(one, (name, content) -> Files.copy(content, other.resolve(name)));
    appendRandomFlows(one, 1, 2);
    appendRandomFlows(other, 2, 1);

    Files.copy(
        other.resolve(StoreFolder.DATABASE), one.resolve(StoreFolder.DATABASE), REPLACE_EXISTING);

    try (SiteStore store = SiteStore.open(one, "site")) {
      assertThat(store.trouble()).isEmpty();
      store.readEverything();
    }
  }

  private static void appendRandomFlows(Path folder, int... seeds) throws StoreException {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int seed : seeds) {
        List<Flow> rows =
            new Random(seed)
                .ints(8_192)
                .mapToObj(IpAddress::ipv4)
                .map(host -> new Flow(0, 5, host, host, null, null, 1, 1, 1, null))
                .toList();
        store.append(LogBatch.of(Table.FLOWS, rows));
      }
    }
  }

  private void zeroThePage() throws IOException {
    overwrite(new byte[4_096]);
  }

  /** Returns the bytes that the page began with. */
  private byte[] overwrite(byte[] bytes) throws IOException {
    try (RandomAccessFile file =
        new RandomAccessFile(folder.resolve(StoreFolder.DATABASE).toFile(), "rw")) {
      byte[] before = new byte[bytes.length];
      file.seek(pageOfEqualWords);
      file.readFully(before);
      file.seek(pageOfEqualWords);
      file.write(bytes);
      return before;
    }
  }

  private static String withPorts(SiteStore store) throws StoreException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      return select(snapshot, "count(dst_port)", Table.FLOWS).getFirst();
    }
  }
}
