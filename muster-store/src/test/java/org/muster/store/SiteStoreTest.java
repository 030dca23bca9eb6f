package org.muster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.blocklist;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;
import static org.muster.store.SampleRows.select;

import java.io.ByteArrayInputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.CoveredSite.Silence;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;
import org.muster.store.errors.BadRowException;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Ledger;
import org.muster.store.ledger.Receipt;
import org.muster.store.reading.Head;
import org.muster.store.segments.Period;

class SiteStoreTest {
  private static final String HEADER = "ts,src_ip,dst_ip,proto,action,rule\n";
  private static final String GOOD = "2027-01-04T13:00:00Z,192.0.2.1,192.0.2.2,6,drop,\n";

  @TempDir Path folder;
  private SiteStore store;

  @BeforeEach
  void open() throws StoreException {
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  /** DuckDB aborts the process if it closes with such a file, and cannot delete it. */
  @Test
  void whatAKilledProcessHadSpilledIsRemoved() throws Exception {
    store.close();
    Path spill = Files.createDirectory(folder.resolve("logs.duckdb.tmp"));
    Files.createFile(spill.resolve("duckdb_temp_storage_S32K-0.tmp"));
    open();

    assertThat(spill).doesNotExist();
  }

  @Test
  void storesEveryValueOfACsvBatch() throws Exception {
    csv(
        Table.FLOWS,
        """
        \uFEFFbytes,ts,src_ip,dst_ip,proto,packets,src_port,tcp_flags\r
        9223372036854775807,2027-01-04T14:00:00.1239+01:00,::ffff:1.2.3.4,ffff::1,6,1,,18\r
        """);
    csv(
        Table.BLOCKLIST,
        "network,reason\n2001:db8::1,\"a, \"\"b\"\"\nand a longer é\"\n10.0.0.0/8,");
    try (Snapshot snapshot = store.pin()) {
      assertThat(select(snapshot, "* REPLACE (ts::TEXT AS ts)", Table.FLOWS))
          .containsExactly(
              "2027-01-04 13:00:00.123 null 6 0 281470698652420 6 18446462598732840960 1"
                  + " null null 6 1 9223372036854775807 18 null null null 1");
      assertThat(select(snapshot, "network_bits, reason", Table.BLOCKLIST))
          .containsExactly("128 a, \"b\"\nand a longer é", "8 null");
      assertThat(snapshot.covered().getNewestRecordMillis()).isEqualTo(1_799_067_600_123L);
    }
  }

  @Test
  void aStrayOldRowDoesNotMakeALogSpanAWindow() throws Exception {
    flowsAt("2026-12-29T13:00", "2027-01-04T12:30", "2027-01-04T13:30");
    assertThat(silenceSince("2026-12-30T14:00", Table.FLOWS)).isEqualTo(Silence.SOME_HOURS);
    assertThat(silenceSince("2027-01-04T11:00", Table.FLOWS)).isEqualTo(Silence.SOME_HOURS);
    assertThat(silenceSince("2027-01-04T12:00", Table.FLOWS)).isEqualTo(Silence.NONE_KNOWN);
    assertThat(silenceSince("2027-01-04T12:00", Table.FIREWALL)).isEqualTo(Silence.ALL_HOURS);

    flowsAt("2027-01-04T11:30");
    assertThat(silenceSince("2027-01-04T11:00", Table.FLOWS)).isEqualTo(Silence.NONE_KNOWN);
  }

  @Test
  void aLiveLogDoesNotVouchForOneThatHasEnded() throws Exception {
    flowsAt("2027-01-04T12:30", "2027-01-04T13:30");
    csv(
        Table.FIREWALL,
        "ts,src_ip,dst_ip,proto,action\n2027-01-04T14:00:00Z,192.0.2.1,192.0.2.2,6,deny\n");
    assertThat(silenceSince("2027-01-04T13:00", Table.FLOWS)).isEqualTo(Silence.SOME_HOURS);

    flowsAt("2027-01-04T13:56");
    assertThat(silenceSince("2027-01-04T13:00", Table.FLOWS)).isEqualTo(Silence.NONE_KNOWN);
  }

  private void flowsAt(String... minutes) throws Exception {
    String rest = ":00Z,192.0.2.1,192.0.2.2,6,1,1\n";
    csv(Table.FLOWS, "ts,src_ip,dst_ip,proto,packets,bytes\n" + String.join(rest, minutes) + rest);
  }

  private static long millis(String minute) {
    return Instant.parse(minute + ":00Z").toEpochMilli();
  }

  private Silence silenceSince(String minute, Table table) throws Exception {
    Period window = new Period(1000 * millis(minute), 1000 * millis("2027-01-04T14:05"));
    try (Snapshot snapshot = store.pin()) {
      return snapshot.silenceIn(window, () -> Map.of(table, Period.ALWAYS));
    }
  }

  @Test
  void storesTextThatIsLongerThanABlock() throws Exception {
    String reason = "€".repeat(65_535);
    csv(Table.BLOCKLIST, "network,reason\n::/0," + reason);
    close();
    open();
    try (Snapshot snapshot = store.pin()) {
      assertThat(select(snapshot, "reason", Table.BLOCKLIST)).containsExactly(reason);
    }
  }

  @Test
  void aBadRowNamesItsLineAndStoresNothing() throws Exception {
    Map<String, String> problems =
        Map.of(
            GOOD.replace("192.0.2.1", "192.0.2.256"), "src_ip",
            GOOD.replace(",6,", ",six,"), "proto",
            GOOD.replace(",6,", ",,"), "must not be empty",
            GOOD.replace("01-04", "02-30"), "ISO 8601",
            GOOD.replace("drop", "eat"), "action",
            GOOD.replace("drop,", "drop,,"), "7 fields",
            GOOD.replace("drop,", "drop,\"open"), "never closed",
            GOOD.replace("drop,", "drop,\"a\"b"), "stray quote",
            GOOD.replace("drop,", "drop,\u00ff"), "UTF-8");
    problems.forEach(
        (bad, problem) -> {
          byte[] body = (HEADER + GOOD.repeat(5000) + bad + GOOD).getBytes(ISO_8859_1);
          assertThatThrownBy(
                  () -> store.appendCsv(Table.FIREWALL, new ByteArrayInputStream(body), "key"))
              .isInstanceOf(BadRowException.class)
              .hasMessageContainingAll("line 5002:", problem);
        });
    assertThatThrownBy(() -> csv(Table.FIREWALL, "site," + HEADER)).hasMessageContaining("line 1");

    assertThat(csv(Table.FIREWALL, HEADER + GOOD).sequence()).isEqualTo(1);
    assertThat(count(store, Table.FIREWALL)).isEqualTo(1);
  }

  @Test
  void aRepeatedKeyGivesTheFirstReceiptAfterARestartToo() throws Exception {
    Receipt first = store.append(flows(0, 10).withKey("a"));
    store.append(flows(10, 10).withKey("b").withBookmark(new Bookmark("file", "20")));
    assertThat(store.append(flows(0, 10).withKey("a"))).isEqualTo(first);
    Head head = store.head();

    close();
    open();

    assertThat(store.append(flows(0, 10).withKey("a"))).isEqualTo(first);
    assertThat(store.head()).isEqualTo(head);
    assertThat(store.position("file")).contains("20");
    assertThat(store.chainAt(1)).contains(first.snapshot());
    assertThat(count(store, Table.FLOWS)).isEqualTo(20);
  }

  @Test
  void batchesThatAreAppendedTogetherAreStoredAllOrNone() throws Exception {
    LogBatch last = blocklist("10.0.0.0/8").withBookmark(new Bookmark("file", "20"));
    LogBatch bad = LogBatch.of(Table.FIREWALL, flows(0, 1).rows());
    assertThatThrownBy(() -> store.appendTogether(List.of(flows(0, 10), last, bad)))
        .isInstanceOf(IllegalArgumentException.class);
    assertThat(store.position("file")).isEmpty();

    assertThat(store.appendTogether(List.of(flows(0, 10), last)).sequence()).isEqualTo(2);
    close();
    open();
    assertThat(store.position("file")).contains("20");
    assertThat(count(store, Table.FLOWS)).isEqualTo(10);
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);
  }

  @Test
  void aSnapshotStaysFixedThroughIngestReplacementAndRetention() throws Exception {
    store.append(flows(0, 10));
    Receipt receipt = store.append(blocklist("10.0.0.0/8", "10.0.0.0/8"));
    try (Snapshot old = store.pin()) {
      store.append(blocklist());
      store.append(flows(10, 10));
      store.retainFrom(15);
      store.reorganiser().deleteHiddenRecords();
      store.append(flows(20, 1));

      assertThat(old.covered().getSnapshot()).isEqualTo(receipt.snapshot());
      assertThat(count(old, Table.FLOWS)).isEqualTo(10);
      assertThat(count(old, Table.BLOCKLIST)).isEqualTo(2);
      assertThat(count(store, Table.FLOWS)).isEqualTo(6);
      assertThat(count(store, Table.BLOCKLIST)).isZero();
    }
    store.reorganiser().deleteHiddenRecords();
    for (int newer = 1; newer < Ledger.KEPT_BLOCKLISTS; newer++) {
      store.append(blocklist());
    }
    store.append(flows(21, 1));
    store.emptyBatchLog();
    try (Snapshot now = store.pin()) {
      assertThat(Database.number(now.connection(), "SELECT count(*) FROM flows")).hasValue(7);
      assertThat(Database.number(now.connection(), "SELECT count(*) FROM blocklist")).hasValue(0);
    }
  }

  @Test
  void aListedSnapshotOpensAgainUntilItsBlocklistIsGone() throws Exception {
    store.append(flows(0, 10));
    store.append(blocklist("10.0.0.0/8"));
    CoveredSite listed = store.head().describe("site");
    store.append(blocklist());
    store.append(flows(10, 10));

    try (Snapshot again = store.pin(listed, true).orElseThrow()) {
      assertThat(again.covered()).isEqualTo(listed);
      assertThat(count(again, Table.FLOWS)).isEqualTo(10);
      assertThat(count(again, Table.BLOCKLIST)).isEqualTo(1);
    }
    assertThat(store.pin(listed.toBuilder().setSequence(1).build(), true)).isEmpty();
    for (int newer = 1; newer < Ledger.KEPT_BLOCKLISTS; newer++) {
      store.append(blocklist());
    }
    assertThat(store.pin(listed, true)).isEmpty();
  }

  @Test
  void anIdNeverNamesTwoContents(@TempDir Path newDisk) throws Exception {
    Head empty = store.head();
    Receipt before = store.append(flows(0, 10));
    store.retainFrom(5);
    try (SiteStore afterLoss = SiteStore.open(newDisk, "site")) {
      Receipt after = afterLoss.append(flows(1, 10));
      assertThat(after.sequence()).isEqualTo(before.sequence());
      assertThat(
              List.of(
                  empty.snapshot(), before.snapshot(), store.head().snapshot(), after.snapshot()))
          .doesNotHaveDuplicates();
    }
    Head retained = store.head();
    close();
    open();
    assertThat(store.head()).isEqualTo(retained);
  }

  @Test
  void aRecordFromTheFutureDoesNotCountAsTimely() throws Exception {
    long future = System.currentTimeMillis() + 86_400_000;
    store.append(flows(5, 1));
    assertThat(store.recentlyDatedAhead()).isEmpty();
    store.append(flows(future, 1));
    store.append(flows(7, 1));
    assertThat(store.recentlyDatedAhead()).isPresent();
    close();
    open();

    assertThat(store.head().newestRecord()).contains(future);
    assertThat(store.head().newestTimelyRecord()).contains(7L);
  }

  @Test
  void refusesAFolderThatIsInUseOrAnotherSites() {
    assertThatThrownBy(() -> SiteStore.open(folder, "site"))
        .hasMessageStartingWith("Another peer is using");
    close();
    assertThatThrownBy(() -> SiteStore.open(folder, "other"))
        .hasMessageContaining("holds the logs of site");
  }

  @Test
  void aSnapshotsConnectionCannotLeaveTheSandbox() throws Exception {
    for (String sql : List.of("FROM read_text('/etc/passwd')", "SET threads = 2", "LOAD httpfs")) {
      try (Snapshot snapshot = store.pin();
          Statement statement = snapshot.connection().createStatement()) {
        assertThatThrownBy(() -> statement.execute(sql)).isInstanceOf(SQLException.class);
      }
    }
  }

  private Receipt csv(Table table, String text) throws StoreException {
    return store.appendCsv(table, new ByteArrayInputStream(text.getBytes(UTF_8)), null);
  }
}
