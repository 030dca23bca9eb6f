package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.StoreLimits;
import org.muster.store.files.Reserve;
import org.muster.store.files.StoreFolder;

/** A store on a small disk of its own, which another program fills. Mounting one needs root. */
class ReserveTest {
  @TempDir Path disk;
  private boolean isMounted;

  @BeforeEach
  void mount() throws Exception {
    isMounted =
        run("mount", "-t", "tmpfs", "-o", "size=80m,nr_inodes=200", "none", disk.toString());
    assumeTrue(isMounted);
  }

  @AfterEach
  void unmount() throws Exception {
    assertThat(!isMounted || run("umount", "--lazy", disk.toString())).isTrue();
  }

  @Test
  void aWithdrawalWorksThoughTheBatchLogIsFullAndNoByteIsFree() throws Exception {
    try (SiteStore store = SiteStore.open(disk.resolve("logs"), "site")) {
      store.withdrawals().open(disk.resolve("withdrawals"));
      store.append(flows(0, 100_000));
      for (int batch = 1; batch <= 15; batch++) {
        store.append(flows(100_000L * batch, 1_000));
      }
      takeEveryByte();

      store.withdraw(Withdrawal.ofBatches(List.of(1L)));

      assertThat(count(store, Table.FLOWS)).isEqualTo(15_000);
    }
  }

  @Test
  void batchesResumeOnceRetentionHasFreedRoomInsideTheDatabase() throws Exception {
    try (SiteStore store = SiteStore.open(disk.resolve("logs"), "site")) {
      for (int batch = 0; batch < 10; batch++) {
        store.append(flows(250_000L * batch, 250_000));
      }
      takeEveryByte();
      assertThatThrownBy(() -> store.append(flows(3_000_000, 1))).hasMessageContaining("is full");

      store.retainFrom(2_400_000);
      takeEveryByte();
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();

      for (int batch = 0; batch < 30; batch++) {
        takeEveryByte();
        store.append(flows(3_000_000 + 5_000L * batch, 5_000));
      }
      assertThat(count(store, Table.FLOWS)).isEqualTo(250_000);
    }
  }

  @Test
  void aStoreOpensAndTakesBatchesThoughNoInodeIsFree() throws Exception {
    try (SiteStore store = SiteStore.open(disk.resolve("logs"), "site")) {
      store.append(flows(0, 10));
    }
    assertThatThrownBy(
            () -> {
              for (int file = 0; file < 200; file++) {
                Files.createFile(disk.resolve("file-" + file));
              }
            })
        .hasMessageContaining("No space");

    try (SiteStore store = SiteStore.open(disk.resolve("logs"), "site")) {
      store.append(flows(10, 40_000));
      assertThat(count(store, Table.FLOWS)).isEqualTo(40_010);
    }
  }

  @Test
  void whatWillWriteNothingLendsNothing() throws Exception {
    try (SiteStore store = SiteStore.open(disk.resolve("logs"), "site")) {
      store.append(flows(0, 100_000));
      takeEveryByte();
      Files.createLink(disk.resolve("witness"), disk.resolve("logs/.reserve-15"));

      assertThatThrownBy(() -> store.append(flows(100_000, 1))).hasMessageContaining("is full");
      store.releaseMemory();
      store.emptyBatchLog();
      store.forgetBatchesBefore(0, 0);
      store.reorganiser().deleteHiddenRecords();

      assertThat(Files.isSameFile(disk.resolve("witness"), disk.resolve("logs/.reserve-15")))
          .isTrue();
    }
  }

  @Test
  void batchesLeaveHalfOfItToRemovalsThoughAnotherWriterTakesAllThatIsLent() throws Exception {
    Files.createDirectory(disk.resolve("logs"));
    try (StoreFolder folder = StoreFolder.lock(disk.resolve("logs"))) {
      Reserve reserve = new Reserve(folder, StoreLimits.DEFAULT.reservedDiskBytes());
      reserve.refill();
      for (int batch = 0; batch < 10; batch++) {
        takeEveryByte();
        reserve.lend(Reserve.Need.LOG);
        takeEveryByte();
        reserve.refill();
      }

      assertThat(reserve.heldBytes()).isEqualTo(8 << 20);
    }
  }

  private void takeEveryByte() throws IOException {
    try (OutputStream filler =
        Files.newOutputStream(
            disk.resolve("filler"), StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      while (disk.toFile().getUsableSpace() > 0) {
        filler.write(new byte[4_096]);
      }
    }
  }

  private static boolean run(String... command) throws Exception {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
