package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;
import static org.muster.store.files.RecordFile.PAGE_BYTES;

import com.google.common.hash.HashCode;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.errors.KeyReusedException;
import org.muster.store.files.ConfirmedBatches;
import org.muster.store.files.HotCopy;
import org.muster.store.files.RecordFile;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.Receipt;

/** Small batches, while only the batch log has them. */
class BatchLogTest {
  private static final int SECTOR_BYTES = 512;

  @TempDir Path root;
  private Path folder;
  private int copies;

  @BeforeEach
  void nameFolder() {
    folder = root.resolve("logs");
  }

  /**
   * The power fails amid each write, which leaves each of its sectors old, new or garbled. The note
   * of the confirmed batches is never synced, so it may be lost. The store goes on from what is
   * left.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aLossOfPowerLeavesEachAcknowledgedBatchOnce(long seed) throws Exception {
    Random random = new Random(seed);
    long rows = 0;
    List<Receipt> acknowledged = new ArrayList<>();
    for (int life = 0; life < 10; life++) {
      Path afterwards;
      LogBatch torn;
      Receipt unheard;
      int tornRows = 1 + random.nextInt(1_500);
      try (SiteStore store = SiteStore.open(folder, "site")) {
        for (int left = random.nextInt(6); left > 0; left--) {
          int size = random.nextInt(1_500);
          acknowledged.add(store.append(numbered(acknowledged.size(), rows, size)));
          rows += size;
          if (random.nextInt(3) == 0) {
            store.emptyBatchLog();
          }
        }
        afterwards = crash(folder);
        torn = numbered(acknowledged.size(), rows, tornRows);
        unheard = store.append(torn);
        tear(afterwards, Files.readAllBytes(folder.resolve(StoreFolder.BATCH_LOG)), random);
      }
      if (random.nextBoolean()) {
        Files.deleteIfExists(afterwards.resolve(ConfirmedBatches.FILE));
      }
      try (SiteStore store = SiteStore.open(afterwards, "site")) {
        assertThat(store.hasLostLogs()).isFalse();
        boolean counts = store.head().sequence() > acknowledged.size();
        assertThat(count(store, Table.FLOWS)).isEqualTo(counts ? rows + tornRows : rows);
        assertThat(store.position("source").orElse("-1"))
            .isEqualTo(Long.toString(store.head().sequence() - 1));
        assertThat(store.append(torn)).isEqualTo(unheard);
        acknowledged.add(unheard);
        rows += tornRows;
        folder = crash(afterwards);
      }
    }
    try (SiteStore store = SiteStore.open(folder, "site");
        Snapshot snapshot = store.pin()) {
      for (int batch = 0; batch < acknowledged.size(); batch++) {
        assertThat(store.append(numbered(batch, 0, 1))).isEqualTo(acknowledged.get(batch));
      }
      assertThat(SampleRows.select(snapshot, "count(DISTINCT ts) || ' ' || count(*)", Table.FLOWS))
          .containsExactly(rows + " " + rows);
    }
  }

  private static LogBatch numbered(int number, long firstMillis, int rows) {
    return flows(firstMillis, rows)
        .withKey("key " + number)
        .withBookmark(new Bookmark("source", Integer.toString(number)));
  }

  private static void tear(Path store, byte[] written, Random random) throws IOException {
    Path log = store.resolve(StoreFolder.BATCH_LOG);
    byte[] before = Files.readAllBytes(log);
    byte[] left = Arrays.copyOf(before, written.length);
    int flawIn = List.of(2, 20, Integer.MAX_VALUE).get(random.nextInt(3));
    for (int page = 0; page < written.length; page += PAGE_BYTES) {
      boolean isWritten =
          !Arrays.equals(left, page, page + PAGE_BYTES, written, page, page + PAGE_BYTES);
      for (int at = page; isWritten && at < page + PAGE_BYTES; at += SECTOR_BYTES) {
        byte[] sector = Arrays.copyOfRange(written, at, at + SECTOR_BYTES);
        if (random.nextInt(flawIn) == 0) {
          sector = Arrays.copyOfRange(left, at, at + SECTOR_BYTES);
          if (random.nextBoolean()) {
            random.nextBytes(sector);
          }
        }
        System.arraycopy(sector, 0, left, at, SECTOR_BYTES);
      }
    }
    Files.write(log, random.nextInt(4) == 0 ? Arrays.copyOf(left, before.length) : left);
  }

  @Test
  void aStatementSeesTheSameValuesWhereverABatchLies() throws Exception {
    String csv =
        """
        ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule
        2027-01-04T13:00:00.123Z,ffff::ffff:ffff:ffff:fffe,255.255.255.255,65535,,255,deny,a rule with a long name
        1969-12-31T23:59:59Z,0.0.0.0,8000::,,0,0,allow,
        2027-01-04T13:00:00Z,192.0.2.1,::1,1,2,6,drop,Gäste\t禁止
        2027-01-04T13:00:00Z,192.0.2.1,::1,1,2,6,deny,a rule with a long name
        """;
    LogBatch odd = LogBatch.ofCsv(Table.FIREWALL, ByteSource.wrap(csv.getBytes(UTF_8)));
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 3; batch++) {
        store.append(flows(batch * 10_000L, 1_003));
        store.append(odd);
      }
      try (Snapshot early = store.pin();
          SiteStore recovered = SiteStore.open(crash(folder), "site");
          Snapshot replayed = recovered.pin()) {
        assertThat(Database.number(early.connection(), "SELECT count(*) FROM flows")).hasValue(0);
        List<String> logged = everything(early);
        assertThat(logged)
            .hasSize(3 * 1_007)
            .filteredOn(row -> row.contains("long name"))
            .hasSize(6);
        assertThat(logged).filteredOn(row -> row.contains("Gäste\t禁止")).hasSize(3);
        assertThat(everything(replayed)).isEqualTo(logged);
        store.append(odd);
        assertThat(everything(early)).isEqualTo(logged);
        store.emptyBatchLog();
        store.append(odd);
        assertThat(everything(early)).isEqualTo(logged);
      }
    }
  }

  private static List<String> everything(Snapshot snapshot) throws Exception {
    List<String> rows = new ArrayList<>();
    for (Table table : List.of(Table.FLOWS, Table.FIREWALL)) {
      rows.addAll(SampleRows.select(snapshot, "row(*COLUMNS(*))::TEXT", table));
    }
    return rows.stream().sorted().toList();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "1, false", "2, true"})
  void aDamagedRecordIsALossUntilThatIsAccepted(int damaged, boolean hasItsNote) throws Exception {
    Path copy;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 3; batch++) {
        store.append(flows(10L * batch, 10));
      }
      copy = crash(folder);
    }
    byte[] log = Files.readAllBytes(copy.resolve(StoreFolder.BATCH_LOG));
    log[damaged * PAGE_BYTES + 100] ^= 1;
    Files.write(copy.resolve(StoreFolder.BATCH_LOG), log);
    if (!hasItsNote) {
      Files.delete(copy.resolve(ConfirmedBatches.FILE));
    }
    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isTrue();
      assertThat(count(store, Table.FLOWS)).isEqualTo(10L * damaged);
      store.acceptLoss();
      copy = crash(copy);
    }
    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsDeletedOrPutBackUnderTheStoreCostsNoBatch(boolean isDeleted) throws Exception {
    Path log = folder.resolve(StoreFolder.BATCH_LOG);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      Path older = crash(folder);
      store.append(flows(10, 10));
      if (isDeleted) {
        Files.delete(log);
      } else {
        Files.copy(older.resolve(StoreFolder.BATCH_LOG), log, REPLACE_EXISTING);
      }
      store.append(flows(20, 10));
      try (SiteStore afterCrash = SiteStore.open(crash(folder), "site")) {
        assertThat(count(afterCrash, Table.FLOWS)).isEqualTo(30);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {StoreFolder.BATCH_LOG, StoreFolder.WRITE_AHEAD_LOG, StoreFolder.DATABASE})
  void aBackupHasTheBatchesThoughTheLogIsWrittenOverMeanwhile(String beingCopied) throws Exception {
    Path copy = Files.createDirectory(root.resolve("backup"));
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.emptyBatchLog();
      Receipt last = store.append(flows(10, 10));
      HotCopy.take(
          folder,
          (name, content) -> {
            if (name.equals(beingCopied)) {
              store.emptyBatchLog();
              store.append(flows(20, 10));
            }
            Files.copy(content, copy.resolve(name));
          });
      try (SiteStore restored = SiteStore.open(copy, "site")) {
        assertThat(restored.hasLostLogs()).isFalse();
        assertThat(restored.chainAt(2)).hasValue(last.snapshot());
        assertThat(count(restored, Table.FLOWS)).isEqualTo(10 * restored.head().sequence());
      }
    }
  }

  @Test
  void aBackupThatStallsInsideTheLogHasNoHole() throws Exception {
    Path copy = Files.createDirectory(root.resolve("backup"));
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 4; batch++) {
        store.append(flows(10L * batch, 10));
      }
      store.emptyBatchLog();
      store.append(flows(40, 10));
      HotCopy.take(
          folder,
          (name, content) -> {
            try (OutputStream out = Files.newOutputStream(copy.resolve(name))) {
              if (name.equals(StoreFolder.BATCH_LOG)) {
                out.write(content.readNBytes(2 * PAGE_BYTES));
                store.append(flows(50, 10));
                store.append(flows(60, 10));
              }
              content.transferTo(out);
            }
          });
    }
    try (SiteStore restored = SiteStore.open(copy, "site")) {
      assertThat(restored.hasLostLogs()).isFalse();
      assertThat(count(restored, Table.FLOWS)).isEqualTo(50);
    }
  }

  @Test
  void batchesBeyondALossCountAgainWhenTheRestIsPutBack() throws Exception {
    Path whole;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.emptyBatchLog();
      store.append(flows(10, 10));
      store.append(flows(20, 10));
      whole = crash(folder);
    }
    Path damaged = crash(whole);
    Files.delete(damaged.resolve(StoreFolder.WRITE_AHEAD_LOG));
    for (int opening = 0; opening < 2; opening++) {
      try (SiteStore store = SiteStore.open(damaged, "site")) {
        assertThat(store.hasLostLogs()).isTrue();
        for (int batch = 0; batch < 3; batch++) {
          store.append(flows(100 + 10L * batch, 1));
        }
        assertThat(count(store, Table.FLOWS)).isEqualTo(3L * (opening + 1));
      }
    }
    Path log = damaged.resolve(StoreFolder.BATCH_LOG);
    Files.copy(log, whole.resolve(StoreFolder.BATCH_LOG), REPLACE_EXISTING);
    try (SiteStore store = SiteStore.open(whole, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(30);
    }
    try (SiteStore store = SiteStore.open(damaged, "site")) {
      store.acceptLoss();
      assertThat(log).isEmptyFile();
    }
  }

  @Test
  void anErasureWhileALossIsMarkedLeavesTheBatchesBeyondIt() throws Exception {
    Path whole;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.emptyBatchLog();
      store.append(flows(10, 10));
      whole = crash(folder);
    }
    Path damaged = crash(whole);
    Files.delete(damaged.resolve(StoreFolder.WRITE_AHEAD_LOG));
    try (SiteStore store = SiteStore.open(damaged, "site")) {
      store.withdraw(Withdrawal.ofAddress(IpAddress.ipv4(1)));
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    }
    assertThat(damaged.resolve(StoreFolder.BATCH_LOG))
        .hasSameBinaryContentAs(whole.resolve(StoreFolder.BATCH_LOG));
  }

  @Test
  void aStartWithoutTheDatabaseKeepsItsLogUntilTheLossIsAccepted() throws Exception {
    Path whole;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.emptyBatchLog();
      whole = crash(folder);
    }
    Path damaged = crash(whole);
    Files.delete(damaged.resolve(StoreFolder.DATABASE));
    Path kept = damaged.resolve(StoreFolder.WRITE_AHEAD_LOG + ".aside-1");
    SiteStore.open(damaged, "site").close();
    try (SiteStore store = SiteStore.open(damaged, "site")) {
      assertThat(kept).hasSameBinaryContentAs(whole.resolve(StoreFolder.WRITE_AHEAD_LOG));
      store.acceptLoss();
      assertThat(kept).doesNotExist();
    }
  }

  @Test
  void expiredRowsLeaveNoBytes() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.append(flows(10, 10));
      store.retainFrom(15);
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(folder.resolve(StoreFolder.BATCH_LOG)).isEmptyFile();
      assertThat(count(store, Table.FLOWS)).isEqualTo(5);
    }
  }

  @Test
  void aWithdrawnBatchStaysWithdrawnAndLeavesNoBytes() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.withdraw(Withdrawal.ofBatches(List.of(store.append(flows(10, 5)).sequence())));
      try (SiteStore afterCrash = SiteStore.open(crash(folder), "site")) {
        assertThat(count(afterCrash, Table.FLOWS)).isEqualTo(10);
      }
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(folder.resolve(StoreFolder.BATCH_LOG)).isEmptyFile();
    }
  }

  @Test
  void aKeyKeepsItsRequestThroughACrash() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(
          flows(0, 10)
              .withRequestKey(new RequestKey("key", () -> HashCode.fromBytes(new byte[16]))));
      try (SiteStore afterCrash = SiteStore.open(crash(folder), "site")) {
        RequestKey other = RequestKey.of("key", Table.FLOWS, ByteSource.empty());
        assertThatThrownBy(() -> afterCrash.append(flows(0, 10).withRequestKey(other)))
            .isInstanceOf(KeyReusedException.class);
      }
    }
  }

  @Test
  void aRepeatWritesNothingSoAFullDiskCannotRefuseIt() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      Receipt first = store.append(numbered(0, 0, 10));
      Path before = crash(folder);
      assertThat(store.append(numbered(0, 0, 10))).isEqualTo(first);
      for (String file : List.of(StoreFolder.WRITE_AHEAD_LOG, StoreFolder.DATABASE)) {
        assertThat(folder.resolve(file).toFile().length())
            .isEqualTo(before.resolve(file).toFile().length());
      }
    }
  }

  /** The content has a whole page of another file, at each offset near a page's start. */
  @Test
  void theRemainsOfARecordPassForNoOtherWhateverItsContent() throws Exception {
    Path other = root.resolve("other");
    try (RecordFile file = new RecordFile(other)) {
      file.append(ByteString.copyFromUtf8("forged"));
    }
    ByteString forged = ByteString.copyFrom(Files.readAllBytes(other));
    ByteString later = ByteString.copyFromUtf8("later");
    try (RecordFile file = new RecordFile(root.resolve("records"))) {
      for (int offset = PAGE_BYTES - 16; offset <= PAGE_BYTES; offset++) {
        file.continueAt(0);
        file.append(ByteString.copyFrom(new byte[offset]).concat(forged));
        file.continueAt(0);
        file.append(later);
        assertThat(file.read()).extracting(RecordFile.Found::content).containsExactly(later);
      }
    }
  }

  @Test
  void aTransactionThatIsRolledBackLeavesTheEarlierBatches() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      LogBatch stale = flows(10, 10).withBookmark(new Bookmark("source", "2", "another"));
      assertThatThrownBy(() -> store.append(stale)).isInstanceOf(RuntimeException.class);
      assertThat(count(store, Table.FLOWS)).isEqualTo(10);
      store.append(flows(100, 50_000));
      assertThat(count(store, Table.FLOWS)).isEqualTo(50_010);
    }
  }

  @Test
  void aPositionIsTheLastOneWhereverItsBatchIs() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(store.position("source")).isEmpty();
      int first = 0;
      int batch = 0;
      // The large ones pass the batch log by.
      for (int rows : List.of(10, 10, 50_000, 50_000, 10)) {
        store.append(numbered(batch, first, rows));
        first += rows;
        assertThat(store.positions(List.of("source", "other")))
            .isEqualTo(Map.of("source", Integer.toString(batch++)));
      }
    }
  }

  @Test
  void aTransactionMayAskTheStore() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(numbered(0, 0, 10));
      store.transact(
          null,
          transaction -> {
            assertThat(store.position("source")).contains("0");
            transaction.append(SampleRows.blocklist("192.0.2.0/24"));
            assertThat(store.position("source")).contains("0");
          });
      assertThat(count(store, Table.FLOWS)).isEqualTo(10);
    }
  }

  @Test
  void keysAreKnownAfterTheirFilterHasBeenMadeAnew() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      Receipt first = store.append(numbered(0, 0, 1));
      store.emptyBatchLog();
      assertThat(store.append(numbered(0, 0, 1))).isEqualTo(first);
      try (SiteStore afterCrash = SiteStore.open(crash(folder), "site")) {
        assertThat(afterCrash.append(numbered(0, 0, 1))).isEqualTo(first);
      }
    }
  }

  /** Copies the files as a kill leaves them. */
  private Path crash(Path store) throws IOException {
    Path copy = Files.createDirectory(root.resolve("copy " + ++copies));
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        Files.copy(file, copy.resolve(file.getFileName()));
      }
    }
    return copy;
  }
}
