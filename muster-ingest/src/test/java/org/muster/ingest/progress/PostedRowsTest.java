package org.muster.ingest.progress;

import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.store.SampleRows.count;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.store.Retention;
import org.muster.store.SiteStore;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Receipt;

class PostedRowsTest {
  private static final IpAddress ERASED = IpAddress.parse("198.51.100.7");
  private static final IpAddress OTHER = IpAddress.parse("198.51.100.8");
  private static final long HOUR = 3_600_000;

  @TempDir Path folder;
  private SiteStore store;

  @BeforeEach
  void erase() throws IOException {
    store = SiteStore.open(folder, "site");
    PostedRows.append(LogBatch.of(Table.FLOWS, flows(ERASED, HOUR, 40)), store);
    store.withdraw(Withdrawal.ofAddress(ERASED));
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void erasedRowsStayOutInEveryPartOfABatchAndAfterARestart() throws Exception {
    for (int run = 1; run <= 2; run++) {
      List<Flow> rows = new ArrayList<>(flows(OTHER, 0, 9_990));
      rows.addAll(flows(ERASED, HOUR, 40));

      assertThat(PostedRows.append(LogBatch.of(Table.FLOWS, rows), store).rows()).isEqualTo(9_990);
      assertThat(count(store, Table.FLOWS)).isEqualTo(run * 9_990L);
      store.close();
      store = SiteStore.open(folder, "site");
    }
  }

  @Test
  void aRowThatMayBeAnErasedOneIsHeldOnceUnderItsKey() throws Exception {
    LogBatch inAnotherZone = LogBatch.of(Table.FLOWS, flows(ERASED, 2 * HOUR, 41)).withKey("key");

    Receipt receipt = PostedRows.append(inAnotherZone, store);

    assertThat(List.of(receipt.rows(), receipt.heldRecords())).containsExactly(1L, 40L);
    assertThat(PostedRows.append(inAnotherZone, store)).isEqualTo(receipt);
    assertThat(store.head().heldRecords()).isEqualTo(40);
  }

  @Test
  void theNumberInTheReplyWithdrawsBothTheStoredRowsAndTheHeld() throws Exception {
    Receipt receipt =
        PostedRows.append(LogBatch.of(Table.FLOWS, flows(ERASED, 2 * HOUR, 41)), store);

    store.withdraw(Withdrawal.ofBatches(List.of(receipt.sequence())));

    assertThat(count(store, Table.FLOWS)).isZero();
    assertThat(store.head().heldRecords()).isZero();
  }

  @Test
  void aRowOfTheAddressThatIsOlderThanRetentionExpiresAndIsNotHeld() throws Exception {
    long now = System.currentTimeMillis();
    PostedRows.append(LogBatch.of(Table.FLOWS, flows(ERASED, now - HOUR, 3)), store);
    new Retention(store, Duration.ofDays(1), OptionalLong.empty()).apply(now + 24 * HOUR);
    store.withdraw(Withdrawal.ofAddress(ERASED));

    Receipt receipt =
        PostedRows.append(LogBatch.of(Table.FLOWS, flows(ERASED, now - 48 * HOUR, 7)), store);

    assertThat(List.of(receipt.expiredRows(), receipt.heldRecords())).containsExactly(7L, 0L);
    assertThat(count(store, Table.FLOWS)).isZero();
  }

  @Test
  void laterRowsOfTheAddressAreStoredWithoutTheDatabase() throws Exception {
    long logged = folder.resolve(StoreFolder.WRITE_AHEAD_LOG).toFile().length();

    PostedRows.append(
        LogBatch.of(Table.FLOWS, flows(ERASED, System.currentTimeMillis() + 1, 5)), store);

    assertThat(count(store, Table.FLOWS)).isEqualTo(5);
    assertThat(folder.resolve(StoreFolder.WRITE_AHEAD_LOG)).hasSize(logged);
  }

  private static List<Flow> flows(IpAddress source, long fromMillis, int count) {
    return LongStream.range(fromMillis, fromMillis + count)
        .mapToObj(time -> new Flow(time, 5, source, OTHER, 1, 2, 6, 1, 1, null))
        .toList();
  }
}
