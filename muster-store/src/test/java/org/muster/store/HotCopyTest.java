package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.store.database.StoreLimits;
import org.muster.store.files.HotCopy;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Receipt;

class HotCopyTest {
  @TempDir Path folder;
  @TempDir Path copy;

  @Test
  void aCopyHoldsTheBatchesFromBeforeItWhateverIsWrittenMeanwhile() throws Exception {
    Receipt last;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 300_000));
      last = store.append(flows(300_000, 10));
      HotCopy.take(
          folder,
          (name, content) -> {
            if (name.equals(StoreFolder.DATABASE)) {
              // Either of these would cause a checkpoint.
              for (int batch = 1; batch <= 6; batch++) {
                store.append(flows(batch * 1_000_000L, 100_000));
              }
              store.retainFrom(1_000_000);
              store.reorganiser().deleteHiddenRecords();
            }
            Files.copy(content, copy.resolve(name));
          });

      store.append(flows(9_000_000, 1));
      store.emptyBatchLog();
      assertThat(folder.resolve(StoreFolder.WRITE_AHEAD_LOG).toFile().length())
          .as("checkpoints have resumed")
          .isLessThan(1 << 20);
    }
    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.head().snapshot()).isEqualTo(last.snapshot());
      assertThat(count(store, Table.FLOWS)).isEqualTo(300_010);
    }
  }

  @Test
  void aCopyGivesWayWhenTheLogIsLongerThanTheRoomThatIsLeft() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
    }
    StoreLimits noRoom = new StoreLimits(512, 1, Long.MAX_VALUE / 2);
    try (SiteStore store = SiteStore.open(folder, "site", noRoom, List.of())) {
      HotCopy.Target stalled =
          (_, _) -> {
            store.retainFrom(5);
            assertThat(store.reorganiser().deleteHiddenRecords()).as("makes a checkpoint").isTrue();
          };

      assertThatThrownBy(() -> HotCopy.take(folder, stalled)).hasMessageContaining("Try again");
    }
  }

  @Test
  void aCopyFailsIfTheStoreClosesMeanwhile() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));

      assertThatThrownBy(() -> HotCopy.take(folder, (_, _) -> store.close()))
          .hasMessageContaining("Try again");
    }
  }
}
