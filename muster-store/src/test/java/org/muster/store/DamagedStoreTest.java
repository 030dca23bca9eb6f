package org.muster.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.files.ConfirmedBatches;
import org.muster.store.files.HotCopy;
import org.muster.store.files.LogChecksums;
import org.muster.store.files.StoreFolder;
import org.muster.store.ledger.BulkBatch;
import org.muster.store.ledger.Receipt;

/** Stores whose files are replaced, deleted, torn or damaged. */
class DamagedStoreTest {
  @TempDir Path root;
  private Path folder;
  private Path copy;

  @BeforeEach
  void nameFolders() throws IOException {
    folder = root.resolve("logs");
    copy = Files.createDirectory(root.resolve("copy"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void aStoreThatIsReplacedByOneWithoutItsBatchesIsNotUsed(int otherBatches) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      takeCopy();
      Receipt last = store.append(flows(10, 10));
      try (SiteStore other = SiteStore.open(copy, "site")) {
        for (int batch = 0; batch < otherBatches; batch++) {
          other.append(flows(100 + batch, 1));
        }
      }
      MoreFiles.deleteRecursively(folder);
      Files.move(copy, folder);

      assertThatThrownBy(() -> store.append(flows(20, 10))).hasMessageContaining("was replaced");
      assertThatThrownBy(store::pin).hasMessageContaining("was replaced");
      assertThatThrownBy(store::acceptLoss).hasMessageContaining("Stop the peer");
      assertThat(store.hasLostLogs()).isTrue();
      assertThat(store.trouble()).isPresent();
      assertThat(store.head().snapshot()).isEqualTo(last.snapshot());
    }
  }

  @Test
  void aStoreWhoseFolderIsAwayTakesNoBatchUntilItIsBack() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      takeCopy();
      MoreFiles.deleteRecursively(folder);
      Files.createDirectory(folder);

      assertThatThrownBy(() -> store.append(flows(10, 10))).hasMessageContaining("is gone");
      assertThat(folder).isEmptyDirectory();

      Files.delete(folder);
      Files.move(copy, folder);
      assertThat(store.append(flows(10, 10)).sequence()).isEqualTo(2);
      assertThat(store.trouble()).isEmpty();
      assertThat(folder.resolve("lock")).exists();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noCopyOfATornLogKeepsItsRows(boolean anEarlierReleaseLeftOne) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 10));
      takeCopy();
    }
    Path log = copy.resolve(StoreFolder.WRITE_AHEAD_LOG);
    if (anEarlierReleaseLeftOne) {
      Files.copy(log, copy.resolve("logs.duckdb.wal.torn"));
    } else {
      Files.write(log, new byte[100], StandardOpenOption.APPEND);
    }
    try (SiteStore afterCrash = SiteStore.open(copy, "site")) {
      assertThat(count(afterCrash, Table.FLOWS)).isEqualTo(10);
      assertThat(copy).isDirectoryNotContaining("glob:**.torn");
    }
  }

  @Test
  void aLogThatIsDeletedUnderTheStoreCostsNoBatch() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 10));
      Files.delete(folder.resolve(StoreFolder.WRITE_AHEAD_LOG));
      appendToDatabase(store, flows(10, 10));
      takeCopy();
    }
    try (SiteStore afterCrash = SiteStore.open(copy, "site")) {
      assertThat(count(afterCrash, Table.FLOWS)).isEqualTo(20);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBatchWithoutItsRowsIsALossUntilThatIsAccepted(boolean underRetention) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      if (underRetention) {
        store.retainFrom(5);
        store.reorganiser().deleteHiddenRecords();
      }
      store.append(flows(10, 10).withKey("torn"));
      store.append(flows(0, 10));
      change(store, "DELETE FROM flows WHERE batch = 2");
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(store.hasLostLogs()).isTrue();
      assertThat(store.trouble()).isPresent();
      ByteString withTheRows = store.head().snapshot();
      store.acceptLoss();
      assertThat(store.head().snapshot()).isNotEqualTo(withTheRows);
      assertThat(store.append(flows(10, 10).withKey("torn")).sequence()).isEqualTo(5);
      store.reorganiser().deleteHiddenRecords();
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
    }
  }

  @Test
  void noOrdinaryHistoryLooksLikeALoss() throws Exception {
    Random random = new Random(1);
    long hour = 3_600_000;
    for (int round = 1; round <= 12; round++) {
      try (SiteStore store = SiteStore.open(folder, "site")) {
        assertThat(store.hasLostLogs()).isFalse();
        store.append(flows(round * hour, 100));
        store.append(flows(random.nextInt(round) * hour, 100));
        store.append(flows(0, 0));
        store.append(SampleRows.blocklist("10.0.0.0/8"));
        if (round % 4 == 2) {
          String last = "SELECT * EXCLUDE (batch) FROM flows LIMIT 5";
          store.appendInBulk(
              new BulkBatch(Table.FLOWS, List.of(last), last, HashCode.fromInt(round), 1));
        }
        if (round > 3 && random.nextBoolean()) {
          store.retainFrom(random.nextInt(round + 1) * hour + 50);
        }
        store.reorganiser().deleteHiddenRecords();
        if (round % 3 == 0) {
          SampleRows.compact(store, 1);
          store.forgetBatchesBefore(random.nextInt(4 * round), Long.MAX_VALUE);
        }
      }
    }
  }

  @Test
  void rowsWithoutALineAreNotAdoptedByTheNextBatch() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      change(store, "DELETE FROM ledger");
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      assertThat(count(store, Table.FLOWS)).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {4096, 1 << 20})
  void aTornLastBatchIsDropped(int zeros) throws Exception {
    long synced;
    byte[] earlierNote;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 200));
      earlierNote = Files.readAllBytes(folder.resolve(ConfirmedBatches.FILE));
      synced = Files.size(folder.resolve(StoreFolder.WRITE_AHEAD_LOG));
      appendToDatabase(store, flows(200, 2000));
      takeCopy();
    }
    overwrite(copy.resolve(StoreFolder.WRITE_AHEAD_LOG), synced + 8192, new byte[zeros]);
    // A batch is torn before its sync is over, and the note is written only after that.
    Files.write(copy.resolve(ConfirmedBatches.FILE), earlierNote);

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(appendToDatabase(store, flows(200, 1)).sequence()).isEqualTo(2);
      assertThat(count(store, Table.FLOWS)).isEqualTo(201);
    }
  }

  /** DuckDB's checksum is the same for a page of equal values as for a page of zeros. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void soIsOneWhoseLostPageHeldEqualValues(boolean beforeItsChecksum, boolean afterACheckpoint)
      throws Exception {
    List<String> laterFiles = new ArrayList<>(List.of(ConfirmedBatches.FILE));
    if (beforeItsChecksum) {
      laterFiles.add(LogChecksums.FILE);
    }
    long synced;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 200));
      if (afterACheckpoint) {
        change(store, "SELECT 1");
      }
      for (String name : laterFiles) {
        Files.copy(folder.resolve(name), root.resolve(name));
      }
      synced = logBytes();
      appendEqualRows(store);
      takeCopy();
    }
    overwrite(copy.resolve(StoreFolder.WRITE_AHEAD_LOG), synced + 2048, new byte[4096]);
    for (String name : laterFiles) {
      Files.copy(root.resolve(name), copy.resolve(name), REPLACE_EXISTING);
    }

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(count(store, Table.FLOWS)).isEqualTo(200);
      assertThat(store.hasLostLogs()).isFalse();
      appendToDatabase(store, flows(200, 1));
      crashInto(copy, root.resolve("again"));
    }
    try (SiteStore store = SiteStore.open(root.resolve("again"), "site")) {
      assertThat(count(store, Table.FLOWS)).isEqualTo(201);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void suchAPageInAConfirmedBatchIsALoss(int laterBatches) throws Exception {
    long synced;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 200));
      synced = logBytes();
      appendEqualRows(store);
      for (int batch = 0; batch < laterBatches; batch++) {
        appendToDatabase(store, flows(200, 1));
      }
      takeCopy();
    }
    overwrite(copy.resolve(StoreFolder.WRITE_AHEAD_LOG), synced + 2048, new byte[4096]);

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isTrue();
      assertThat(count(store, Table.FLOWS)).isEqualTo(200);
    }
  }

  /** DuckDB misses it at the one alignment at which only whole words of the entry are lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void suchAPageInAMoveOfRowsCostsNothing(int alignment) throws Exception {
    long synced;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendEqualRows(store);
      synced = logBytes();
      // As a backup does, this puts off the checkpoint that follows the move.
      try (FileChannel file = FileChannel.open(folder.resolve(StoreFolder.CHECKPOINT_LOCK), WRITE);
          var _ = file.lock()) {
        change(store, "INSERT INTO flows FROM flows; DELETE FROM flows WHERE rowid < 2000");
        copyAsACrashLeavesIt();
      }
    }
    Path log = copy.resolve(StoreFolder.WRITE_AHEAD_LOG);
    long micros = Instant.parse("2027-01-04T13:00:00Z").toEpochMilli() * 1000;
    String time = new String(Longs.toByteArray(Long.reverseBytes(micros)), ISO_8859_1);
    int times = Files.readString(log, ISO_8859_1).indexOf(time.repeat(1000), (int) synced);
    overwrite(log, times + 2048 + alignment, new byte[4096]);

    try (SiteStore store = SiteStore.open(copy, "site");
        Snapshot snapshot = store.pin()) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(SampleRows.select(snapshot, "count(DISTINCT ts)", Table.FLOWS))
          .containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"missing", "damaged", "old"})
  void aSoundLogOutlastsItsChecksums(String fault) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendThreeBatches(store);
      copyAsACrashLeavesIt();
    }
    Path checksums = copy.resolve(LogChecksums.FILE);
    byte[] sound = Files.readAllBytes(checksums);
    switch (fault) {
      case "missing" -> Files.delete(checksums);
      case "damaged" -> overwrite(checksums, sound.length - 16, new byte[] {1});
      default -> Files.write(checksums, Arrays.copyOf(sound, sound.length - 32));
    }
    // The start of a transaction that a kill cut short.
    Files.write(copy.resolve(StoreFolder.WRITE_AHEAD_LOG), new byte[] {9, 9, 9}, APPEND);

    try (SiteStore store = SiteStore.open(copy, "site")) {
      appendToDatabase(store, flows(300, 1));
      crashInto(copy, root.resolve("again"));
    }
    try (SiteStore store = SiteStore.open(root.resolve("again"), "site")) {
      assertThat(store.hasLostLogs()).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(301);
    }
  }

  @Test
  void aLogThatIsDamagedBeforeItsLastBatchIsNotCut() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      appendToDatabase(store, flows(0, 2000));
      appendToDatabase(store, flows(2000, 1));
      takeCopy();
    }
    overwrite(copy.resolve(StoreFolder.WRITE_AHEAD_LOG), 8192, new byte[4096]);

    assertThatThrownBy(() -> SiteStore.open(copy, "site")).hasMessageContaining("Corrupt WAL");
  }

  /** DuckDB takes a damaged length for the end of the log. */
  @ParameterizedTest
  @CsvSource({"1, 3", "2, 3", "2, 500"})
  void aCopyOfADamagedLogKnowsThatItLacksBatches(int sound, int offset) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      flipBit(folder, appendThreeBatches(store).get(sound - 1) + offset);
      takeCopy();
    }

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 3, false", "2, 3, true", "2, 500, true"})
  void soDoesAStoreThatStartsOnOne(int sound, int offset, boolean hasBeenTidied) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long place = appendThreeBatches(store).get(sound - 1) + offset;
      if (hasBeenTidied) {
        store.releaseMemory();
      }
      copyAsACrashLeavesIt();
      flipBit(copy, place);
    }

    for (int start = 0; start < 2; start++) {
      try (SiteStore store = SiteStore.open(copy, "site")) {
        assertThat(store.hasLostLogs()).isTrue();
        if (start == 1) {
          store.acceptLoss();
        }
      }
    }
    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isFalse();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 500})
  void evenIfTheDamagedBatchWasItsLastPieceOfWork(int offset) throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long place = appendThreeBatches(store).get(1) + offset;
      copyAsACrashLeavesIt();
      flipBit(copy, place);
    }

    try (SiteStore store = SiteStore.open(copy, "site")) {
      assertThat(store.hasLostLogs()).isTrue();
    }
  }

  @Test
  void theNoteOfAnEarlierBuildIsStillRead() throws Exception {
    ByteBuffer note = ByteBuffer.allocate(20).putLong(1).putLong(2);
    note.putInt(Hashing.crc32c().hashBytes(note.array(), 0, 16).asInt());
    Files.write(copy.resolve(ConfirmedBatches.FILE), note.array());

    assertThat(ConfirmedBatches.read(copy).latest()).isEqualTo(2);
  }

  /** DuckDB's checksums do not tell a block from the one that another file has in its place. */
  @Test
  void aQuestionGetsNoRowsFromAFileThatWasWrittenOver() throws Exception {
    Path other = root.resolve("other");
    for (Path each : List.of(folder, other)) {
      try (SiteStore store = SiteStore.open(each, "site")) {
        store.append(flows(each.equals(other) ? 1 : 0, 100_000));
      }
    }
    // The other file is one checkpoint behind, as an older copy would be.
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(SampleRows.blocklist("192.0.2.0/24"));
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      try (Snapshot snapshot = store.pin()) {
        byte[] foreign = Files.readAllBytes(other.resolve(StoreFolder.DATABASE));
        overwrite(folder.resolve(StoreFolder.DATABASE), 0, foreign);
        assertThatThrownBy(() -> SampleRows.select(snapshot, "sum(src_ip_low)", Table.FLOWS))
            .hasMessageContaining("replaced");
      }
      assertThatThrownBy(store::pin).isInstanceOf(StoreException.class);
      assertThat(store.hasLostLogs()).isTrue();
    }
  }

  @Test
  void aDamagedBlockIsReportedWhenItIsFirstRead() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 100_000));
    }
    SampleRows.damageSourceAddresses(folder);

    try (SiteStore store = SiteStore.open(folder, "site");
        Snapshot snapshot = store.pin()) {
      assertThatThrownBy(() -> SampleRows.select(snapshot, "sum(src_ip_low)", Table.FLOWS))
          .isInstanceOf(SQLException.class);
      assertThat(store.trouble()).get().asString().contains("is damaged");
    }
  }

  /** Returns where each ends in the write-ahead log. */
  private List<Long> appendThreeBatches(SiteStore store) throws IOException {
    List<Long> ends = new ArrayList<>();
    for (int batch = 0; batch < 3; batch++) {
      appendToDatabase(store, flows(100L * batch, 100));
      ends.add(Files.size(folder.resolve(StoreFolder.WRITE_AHEAD_LOG)));
    }
    return ends;
  }

  private static void appendEqualRows(SiteStore store) throws IOException {
    String csv =
        "ts,src_ip,dst_ip,proto,packets,bytes\n"
            + "2027-01-04T13:00:00Z,::1,::2,6,1,1\n".repeat(2000);
    appendToDatabase(store, LogBatch.ofCsv(Table.FLOWS, ByteSource.wrap(csv.getBytes(UTF_8))));
  }

  /** Passes the batch log by, as a follower does. {@link BatchLogTest} damages that log. */
  private static Receipt appendToDatabase(SiteStore store, LogBatch batch) throws IOException {
    return store.transact(
        null,
        transaction -> {
          var _ = transaction.connection();
          transaction.append(batch);
        });
  }

  private long logBytes() {
    return folder.resolve(StoreFolder.WRITE_AHEAD_LOG).toFile().length();
  }

  private static void flipBit(Path store, long place) throws IOException {
    Path log = store.resolve(StoreFolder.WRITE_AHEAD_LOG);
    overwrite(log, place, new byte[] {(byte) (Files.readAllBytes(log)[(int) place] ^ 1)});
  }

  private void copyAsACrashLeavesIt() throws IOException {
    crashInto(folder, copy);
  }

  private static void crashInto(Path store, Path target) throws IOException {
    Files.createDirectories(target);
    try (Stream<Path> files = Files.list(store)) {
      for (Path file : files.toList()) {
        Files.copy(file, target.resolve(file.getFileName()));
      }
    }
  }

  private void takeCopy() throws IOException {
    HotCopy.take(folder, (name, content) -> Files.copy(content, copy.resolve(name)));
  }

  private static void change(SiteStore store, String sql) throws StoreException {
    store.reorganiser().reorganise(0, connection -> Database.execute(connection, sql));
  }

  private static void overwrite(Path file, long position, byte[] bytes) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(position);
      content.write(bytes);
    }
  }
}
