package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import com.google.common.io.ByteSource;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpNetwork;
import org.muster.core.schema.Timestamps;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.StoreLimits;
import org.muster.store.database.Upgrade;
import org.muster.store.errors.KeyReusedException;
import org.muster.store.ledger.Receipt;

/** Format 1 is tested in {@link DirectionTest}. */
class StoreFormatTest {
  @TempDir Path folder;

  /** Build 3acf31bf wrote these files, and was killed. */
  @Test
  void format4OpensWholeAndItsKeysKeepTheirReceipts() throws Exception {
    for (String name : List.of("logs.duckdb", "logs.duckdb.wal")) {
      try (InputStream in =
          new GZIPInputStream(getClass().getResourceAsStream("format-4/" + name + ".gz"))) {
        Files.copy(in, folder.resolve(name));
      }
    }
    try (SiteStore store = SiteStore.open(folder, "site-0000")) {
      assertThat(Receipt.unchanged(store.head()).snapshotText())
          .isEqualTo("43cd2523065f63e24833709c");
      assertThat(store.head().oldestRecord()).contains(Timestamps.parse("2027-01-04T13:00:00Z"));
      assertThat(store.append(request("first", 40)).snapshotText())
          .isEqualTo("4aae0a9419b4d5af09d2858f");
      assertThatThrownBy(() -> store.append(request("first", 41)))
          .isInstanceOf(KeyReusedException.class);
      assertThat(store.upgrade().map(Upgrade::lastSequence)).contains(3L);
      assertThat(count(store, Table.FLOWS)).isEqualTo(2);
      assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);
    }
  }

  @ParameterizedTest(name = "the site had named its networks before the upgrade: {0}")
  @ValueSource(booleans = {true, false})
  void aKeyOfAnEarlierFormatComesOnlyWithItsOwnRows(boolean hadNetworks) throws Exception {
    List<IpNetwork> own = List.of(IpNetwork.parse("10.0.0.0/8"));
    Receipt second;
    try (SiteStore store =
        SiteStore.open(folder, "site", StoreLimits.DEFAULT, hadNetworks ? own : List.of())) {
      store.append(request("first", 1));
      second = store.append(request("second", 2));
    }
    OldFormats.turnBack(folder, 4);

    try (SiteStore store = SiteStore.open(folder, "site", StoreLimits.DEFAULT, own)) {
      assertThat(store.append(request("second", 2))).isEqualTo(second);
      assertThatThrownBy(() -> store.append(request("second", 1)))
          .isInstanceOf(KeyReusedException.class);
      LogBatch otherTable = SampleRows.blocklist().withRequestKey(request("second", 2).key());
      assertThatThrownBy(() -> store.append(otherTable)).isInstanceOf(KeyReusedException.class);

      store.forgetBatchesBefore(2, Long.MAX_VALUE);
      assertThatThrownBy(() -> store.append(request("second", 2)))
          .as("without the batch before it, nothing is left to compare with")
          .hasMessageContaining("If this is a retry, its rows are stored already");
      assertThat(store.append(request("third", 3)).sequence()).isEqualTo(3);
      assertThat(count(store, Table.FLOWS)).isEqualTo(3);
    }
  }

  private static LogBatch request(String key, int bytes) {
    String csv =
        "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,6,1,";
    ByteSource body = ByteSource.wrap((csv + bytes).getBytes(UTF_8));
    return LogBatch.ofCsv(Table.FLOWS, body).withRequestKey(RequestKey.of(key, Table.FLOWS, body));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void aBatchOfAnEarlierFormatCanBeWithdrawn(int format) throws Exception {
    Receipt last;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.append(flows(100, 5));
      last = store.append(flows(Duration.ofDays(1).toMillis(), 1));
      if (format >= 3) {
        SampleRows.compact(store, 1);
      }
    }
    OldFormats.turnBack(folder, format);

    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(store.head().snapshot()).isEqualTo(last.snapshot());
      assertThat(store.withdraw(Withdrawal.ofBatches(List.of(1L))).withdrawnRows()).isEqualTo(10);
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(count(store, Table.FLOWS)).isEqualTo(6);
      assertThat(store.head().oldestRecord()).contains(100L);
      assertThat(store.hasLostLogs()).isFalse();
    }
  }
}
