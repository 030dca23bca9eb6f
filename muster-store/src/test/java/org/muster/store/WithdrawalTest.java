package org.muster.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.blocklist;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import com.google.common.collect.Streams;
import com.google.common.io.ByteSource;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Origin;
import org.muster.store.batches.RequestKey;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;
import org.muster.store.erasures.ErasedRows;
import org.muster.store.errors.BadRowException;
import org.muster.store.errors.NoSuchBatchException;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;
import org.muster.store.ledger.BatchEntry;
import org.muster.store.ledger.ImportEntry;
import org.muster.store.ledger.Receipt;
import org.muster.store.quarantine.HeldArea;
import org.muster.store.removals.Removals;
import org.muster.store.writing.Transaction;
import org.muster.store.writing.WithdrawalIds;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawals;

class WithdrawalTest {
  @TempDir Path folder;
  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder, "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void anImportIsReplacedInOneTransactionOrNotAtAll() throws Exception {
    Origin first = new Origin("a.log", "first");
    store.append(flows(0, 3).from(first).withBookmark(new Bookmark("a", "half")));
    store.append(flows(3, 4).from(first).withBookmark(new Bookmark("a", "end")));

    assertThatThrownBy(
            () ->
                store.transact(
                    null,
                    transaction -> {
                      new Removals(transaction).withdraw(Withdrawal.ofImport("first"));
                      transaction.append(LogBatch.ofCsv(Table.FLOWS, ByteSource.empty()));
                    }))
        .isInstanceOf(BadRowException.class);
    assertThat(count(store, Table.FLOWS)).isEqualTo(7);
    assertThat(store.position("a")).contains("end");

    RequestKey key = new RequestKey("again", null);
    Transaction.Change replacement =
        transaction -> {
          new Removals(transaction).withdraw(Withdrawal.ofImport("first"));
          transaction.append(flows(0, 5).from(new Origin("a.log", "second")));
        };
    Receipt receipt = store.transact(key, replacement);

    assertThat(List.of(receipt.rows(), receipt.withdrawnRows())).containsExactly(5L, 7L);
    assertThat(store.transact(key, replacement)).isEqualTo(receipt);
    assertThat(count(store, Table.FLOWS)).isEqualTo(5);
    assertThat(store.position("a")).isEmpty();
    assertThat(store.imports()).map(ImportEntry::withdrawn).containsExactly(false, true);
    assertThat(store.batches(Long.MAX_VALUE, 9, "first"))
        .map(BatchEntry::withdrawnBy)
        .containsExactly(3L, 3L);
  }

  @Test
  void aFollowerKeepsItsPlace() throws Exception {
    store.append(flows(0, 3).withBookmark(new Bookmark("a", "end")));
    assertThat(withdraw(1)).isEqualTo(3);
    assertThat(store.position("a")).contains("end");
  }

  @Test
  void onlyABatchThatAddedSomethingCanBeWithdrawn() throws Exception {
    store.append(flows(0, 3));
    withdraw(1);

    assertThatThrownBy(() -> withdraw(2)).hasMessageContaining("cannot be undone");
    assertThatThrownBy(() -> withdraw(3)).isInstanceOf(NoSuchBatchException.class);
    assertThat(withdraw(1)).isZero();
  }

  @Test
  void withdrawingTheBlocklistBringsBackTheLastThatStands() throws Exception {
    store.append(blocklist("10.0.0.0/8"));
    store.append(blocklist("10.0.0.0/8", "11.0.0.0/8"));
    store.append(blocklist());
    withdraw(2);
    assertThat(count(store, Table.BLOCKLIST)).isZero();

    withdraw(3);
    assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    close();
    open();
    assertThat(store.hasLostLogs()).isFalse();
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);

    assertThat(withdraw(1)).isEqualTo(1);
    assertThat(count(store, Table.BLOCKLIST)).isZero();
  }

  @Test
  void aWithdrawnBlocklistIsNotBroughtBackOnceItsBatchIsOld() throws Exception {
    store.append(blocklist("10.0.0.0/8"));
    store.append(blocklist("11.0.0.0/8"));
    store.append(flows(0, 1));
    store.append(blocklist("12.0.0.0/8"));
    withdraw(2);
    assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    store.forgetBatchesBefore(3, Long.MAX_VALUE);

    assertThatThrownBy(() -> withdraw(4)).hasMessageContaining("no longer kept");
    assertThat(count(store, Table.BLOCKLIST)).isOne();
  }

  @Test
  void aReplayShowsNoWithdrawnRowAndSoHasAnotherId() throws Exception {
    store.append(flows(0, 3));
    store.append(flows(3, 4));
    CoveredSite listed = store.head().describe("site");
    withdraw(1);

    try (Snapshot replay = store.pin(listed, true).orElseThrow()) {
      assertThat(count(replay, Table.FLOWS)).isEqualTo(4);
      assertThat(replay.covered().getSnapshot()).isNotEqualTo(listed.getSnapshot());
    }
  }

  @Test
  void aRecordFromTheFutureDoesNotBecomeTimelyByAWithdrawal() throws Exception {
    store.append(flows(0, 1));
    store.append(flows(System.currentTimeMillis() + Duration.ofDays(1).toMillis(), 1));
    store.append(flows(50, 1));
    withdraw(3);
    assertThat(store.head().newestTimelyRecord()).contains(0L);
  }

  @Test
  void onAFullDiskAWithdrawalFreesItsRoomAndTheLimitOnSizeGoesOn() throws Exception {
    store.append(flows(0, 250_000));
    store.append(flows(250_000, 250_000));
    openOnAFullDisk();
    long before = store.onWriter(LogSizes::inFile);

    withdraw(2);
    Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(before / 4));
    assertThatThrownBy(retention::applySizeLimit).hasMessageContaining("is full");

    assertThat(store.onWriter(LogSizes::inFile))
        .as("with the row groups that were only cut")
        .isLessThan(before * 2 / 3);
    assertThat(count(store, Table.FLOWS)).isBetween(30_000L, 100_000L);
    assertThat(store.reorganiser().hasWithdrawnRowsOnDisk()).isTrue();
    close();
    open();
    assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
  }

  @Test
  void overwritingThatAStopCutShortCostsNeitherRowsNorRoom() throws Exception {
    store.append(flows(0, 1_000_000));
    store.retainFrom(750_000);
    assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
    long limit = store.onWriter(LogSizes::inFile) * 3 / 2;
    withdraw(store.append(flows(1_000_000, 1)).sequence());
    store
        .reorganiser()
        .reorganise(
            connection ->
                Database.execute(
                    connection, "CREATE TABLE filler_0 AS SELECT hash(range) FROM range(1000000)"));
    assertThat(store.read(LogSizes::new).bytes()).isLessThan(limit);
    openOnAFullDisk();

    Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit));
    assertThatThrownBy(retention::applySizeLimit).hasMessageContaining("is full");

    assertThat(count(store, Table.FLOWS)).isEqualTo(250_000);
    assertThat(store.onWriter(LogSizes::inFile)).isLessThan(limit);
  }

  @Test
  void aRestoredCopyRepeatsAWithdrawalOnlyForTheSameBatch(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    store.append(flows(0, 1));
    store.append(flows(10, 10));
    store.withdraw(Withdrawal.ofBatches(List.of(1L, 2L)));

    try (SiteStore copy = SiteStore.open(outside.resolve("copy"), "site")) {
      copy.append(flows(0, 1));
      copy.append(flows(100, 100));
      copy.withdrawals().open(journal);
      assertThat(count(copy, Table.FLOWS)).isEqualTo(100);
      assertThat(copy.withdrawals().includes(store.withdrawals().digest())).isTrue();
    }
  }

  @Test
  void aJournalThatBeganLateDoesNotHideAnEarlierLostWithdrawal(@TempDir Path outside)
      throws Exception {
    withdraw(store.append(flows(0, 1)).sequence());
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    withdraw(store.append(flows(10, 10)).sequence());

    try (SiteStore copy = SiteStore.open(outside.resolve("copy"), "site")) {
      copy.append(flows(0, 1));
      copy.withdrawals().open(journal);
      assertThat(copy.withdrawals().includes(store.withdrawals().digest())).isFalse();
    }
  }

  @Test
  void anEmptyDiskKeepsWhatIsSentAgain(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    withdraw(store.append(flows(0, 1_000)).sequence());
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("192.0.2.7")));

    try (SiteStore empty = SiteStore.open(outside.resolve("new"), "site")) {
      empty.withdrawals().open(journal);
      assertThat(empty.append(flows(0, 1_000)).sequence()).isOne();
    }
    try (SiteStore restarted = SiteStore.open(outside.resolve("new"), "site")) {
      restarted.withdrawals().open(journal);
      assertThat(count(restarted, Table.FLOWS)).isEqualTo(1_000);
    }
  }

  @ParameterizedTest(name = "saved by release 0.2.0: {0}")
  @ValueSource(booleans = {false, true})
  void aRepeatedErasureSparesLaterBatches(boolean isOld, @TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    IpAddress address = ((Flow) flows(0, 1).rows().iterator().next()).source();
    try (SiteStore copy = SiteStore.open(outside.resolve("copy"), "site")) {
      copy.append(flows(0, 1));
      Thread.sleep(20);
      store.withdrawals().open(journal);
      store.withdraw(Withdrawal.ofAddress(address));
      if (isOld) {
        var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
        saved.getWithdrawalsBuilder(0).clearAtMillis().clearBars().clearChecksum();
        Files.write(journal, saved.build().toByteArray());
      }
      Thread.sleep(20);
      copy.append(flows(0, 1));

      copy.withdrawals().open(journal);
      assertThat(count(copy, Table.FLOWS)).isOne();
    }
  }

  @Test
  void aWithdrawalThatTheJournalCannotTakeIsRefused(@TempDir Path outside) throws Exception {
    store.withdrawals().open(outside.resolve("marks/withdrawals"));
    store.append(flows(0, 3));
    assertThatThrownBy(() -> withdraw(1)).hasMessageContaining("Nothing was withdrawn");
    assertThat(store.append(flows(3, 1)).sequence()).isEqualTo(2);

    Files.createDirectory(outside.resolve("marks"));
    assertThat(withdraw(1)).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDraftThatACrashLeftCountsIfItWasCommitted(boolean committed, @TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    withdraw(store.append(flows(0, 3)).sequence());
    Files.move(journal, outside.resolve("withdrawals.next"));
    if (committed) {
      close();
      open();
      store.withdrawals().open(journal);
    }

    try (SiteStore copy = SiteStore.open(outside.resolve("copy"), "site")) {
      copy.append(flows(0, 3));
      copy.withdrawals().open(journal);
      assertThat(count(copy, Table.FLOWS)).isEqualTo(committed ? 0 : 3);
    }
  }

  @Test
  void anEntryThatACrashLeftPendingCountsJustIfItWasCommitted(@TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    store.append(flows(0, 3));
    store.append(flows(10, 5));
    withdraw(1);
    int first = (int) Files.size(journal);
    Path uncommitted = Files.createDirectory(outside.resolve("uncommitted"));
    HotCopy.take(folder, (name, content) -> Files.copy(content, uncommitted.resolve(name)));
    withdraw(2);
    byte[] both = Files.readAllBytes(journal);
    assertThat(both).hasSizeGreaterThan(first);

    try (SiteStore crashed = SiteStore.open(uncommitted, "site")) {
      for (int written = first; written <= both.length; written++) {
        Files.write(journal, Arrays.copyOf(both, written));
        Files.write(outside.resolve("withdrawals.pending"), Longs.toByteArray(first));
        crashed.withdrawals().open(journal);
        assertThat(journal).hasBinaryContent(Arrays.copyOf(both, first));
      }
      assertThat(count(crashed, Table.FLOWS)).isEqualTo(5);

      Files.write(journal, both);
      Files.write(outside.resolve("withdrawals.pending"), Longs.toByteArray(first));
      store.withdrawals().open(journal);
      crashed.withdrawals().open(journal);
      assertThat(count(crashed, Table.FLOWS)).isZero();
    }
  }

  /** A new disk keeps records of any age at first, and its followers read their old files again. */
  @Test
  void anErasureThatRetentionHasPassedStillHoldsForANewDisk(@TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    IpAddress host = IpAddress.parse("203.0.113.7");
    LogBatch rows =
        LogBatch.of(Table.FLOWS, List.of(new Flow(1, 5, host, host, null, null, 1, 1, 1, null)));
    try (SiteStore backup = SiteStore.open(outside.resolve("backup"), "site")) {
      backup.append(rows);
    }
    store.append(rows);
    store.withdraw(Withdrawal.ofAddress(host));
    store.retainFrom(System.currentTimeMillis() + 1);

    try (SiteStore empty = SiteStore.open(outside.resolve("new"), "site")) {
      empty.withdrawals().open(journal);
      empty.transact(null, again -> again.append(lessErased(rows, again)));
      assertThat(count(empty, Table.FLOWS)).isZero();
      assertThat(empty.withdrawals().digest()).isEqualTo(store.withdrawals().digest());
    }
    try (SiteStore backup = SiteStore.open(outside.resolve("backup"), "site")) {
      backup.withdrawals().open(journal);
      assertThat(count(backup, Table.FLOWS)).as("in a backup from before the erasure").isZero();
      assertThat(backup.withdrawals().digest()).isEqualTo(store.withdrawals().digest());
    }
  }

  @Test
  void aRepeatIsNotRefusedForWantOfAnEarlierBlocklist(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    LogBatch mistake = blocklist("11.0.0.0/8").withBookmark(new Bookmark("lists", "second"));
    try (SiteStore copy = SiteStore.open(outside.resolve("copy"), "site")) {
      for (SiteStore each : List.of(store, copy)) {
        each.append(blocklist("10.0.0.0/8"));
        each.append(mistake);
      }
      withdraw(2);
      copy.forgetBatchesBefore(2, Long.MAX_VALUE);

      copy.withdrawals().open(journal);
      copy.append(mistake);
      assertThat(count(copy, Table.BLOCKLIST)).as("though its file was loaded again").isZero();
    }
  }

  @Test
  void everyRowOfABusyAddressStaysErased() throws Exception {
    IpAddress busy = IpAddress.parse("2001:db8::ffff:0:0:7");
    long ahead = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
    List<Flow> rows =
        LongStream.concat(
                LongStream.range(0, 30_000),
                LongStream.of(
                    ahead,
                    Duration.ofDays(2).toMillis() + 30_000,
                    ahead - 900_000,
                    3_600_000,
                    3_629_999))
            .mapToObj(time -> new Flow(time, 5, busy, busy, null, null, 1, 1, 1, null))
            .toList();
    store.append(LogBatch.of(Table.FLOWS, rows.subList(0, 30_001)));
    store.withdraw(Withdrawal.ofAddress(busy));

    LogBatch again = LogBatch.of(Table.FLOWS, rows);
    store.transact(null, transaction -> transaction.append(lessErased(again, transaction)));
    assertThat(count(store, Table.FLOWS)).isEqualTo(2);
    assertThat(store.head().doubts().heldRecords())
        .as("its first and last, an hour on")
        .isEqualTo(2);
  }

  @Test
  void anErasureOfTheLastReleaseKeepsItsRowsOutAndNoLaterOnes(@TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    IpAddress erased = IpAddress.parse("203.0.113.7");
    long later = System.currentTimeMillis() + Duration.ofMinutes(1).toMillis();
    List<Flow> rows =
        LongStream.of(0, later)
            .mapToObj(time -> new Flow(time, 5, erased, erased, null, null, 1, 1, 1, null))
            .toList();
    store.append(LogBatch.of(Table.FLOWS, rows.subList(0, 1)));
    store.withdraw(Withdrawal.ofAddress(erased));
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
    saved.getWithdrawalsBuilder(0).clearAtMillis().clearBars().clearChecksum();
    Files.write(journal, saved.build().toByteArray());
    Files.setLastModifiedTime(journal, FileTime.fromMillis(later + 1_000));
    store.transact(null, old -> Database.execute(old.connection(), "DELETE FROM bars"));

    LogBatch again = LogBatch.of(Table.FLOWS, rows);
    try (SiteStore restored = SiteStore.open(outside.resolve("copy"), "site")) {
      for (SiteStore each : List.of(store, restored)) {
        each.withdrawals().open(journal);
        each.transact(null, reading -> reading.append(lessErased(again, reading)));
        assertThat(count(each, Table.FLOWS)).isOne();
      }
    }
  }

  @Test
  void theMappedFormThatAnOldErasureLeftIsReportedUntilItIsErased(@TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    IpAddress mapped = IpAddress.parse("::ffff:203.0.113.7");
    LogBatch flow =
        LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, mapped, mapped, 1, 2, 6, 1, 1, null)));
    store.append(flow);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("203.0.113.7")));
    String earlier = "UPDATE ledger SET committed_at = committed_at - 1000";
    store.transact(null, old -> Database.execute(old.connection(), earlier));
    store.append(flow);
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
    saved.getWithdrawalsBuilder(0).clearAtMillis().clearBars().clearChecksum();
    Files.write(journal, saved.build().toByteArray());
    long digest = store.withdrawals().digest();

    for (int start = 0; start < 2; start++) {
      store.withdrawals().open(journal);
      assertThat(count(store, Table.FLOWS)).isEqualTo(2);
      assertThat(store.withdrawals().uncarried())
          .containsExactly(
              "the erasure of 203.0.113.7, which is still logged as ::ffff:203.0.113.7");
      assertThat(store.withdrawals().includes(digest)).isTrue();
    }

    HostErasure.of(IpAddress.parse("203.0.113.7"), store);
    store.withdrawals().open(journal);
    assertThat(count(store, Table.FLOWS)).isZero();
    assertThat(store.withdrawals().uncarried()).isEmpty();
  }

  @Test
  void aDropThatAnOldReleaseDidNotJournalIsReported(@TempDir Path outside) throws Exception {
    HeldRecord cut = new HeldRecord(HoldCause.POSSIBLY_CUT, "", "line", List.of());
    for (int drop = 0; drop < 2; drop++) {
      store.append(flows(0, 0).withRemarks(List.of(cut)));
      store.settleHeld(new HeldSelection(null, null), false);
    }
    store.transact(
        null, old -> Database.execute(old.connection(), "UPDATE owner SET former_batch = 2"));

    store.withdrawals().open(outside.resolve("withdrawals"));

    assertThat(store.withdrawals().uncarried())
        .containsExactly("the drop of held records in batch 2");
  }

  @Test
  void andSparesMappedRowsThatWereImportedSince(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("203.0.113.7")));
    IpAddress mapped = IpAddress.parse("::ffff:203.0.113.7");
    store.append(
        LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, mapped, mapped, 1, 2, 6, 1, 1, null)))
            .from(new Origin("a.log", "later")));
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
    saved.getWithdrawalsBuilder(0).clearAtMillis().clearBars().clearChecksum();
    Files.write(journal, saved.build().toByteArray());

    store.withdrawals().open(journal);

    assertThat(count(store, Table.FLOWS)).isOne();
  }

  @Test
  void butAnErasureOfTheMappedFormSparesThePlainOne(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    IpAddress plain = IpAddress.parse("203.0.113.7");
    store.append(
        LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, plain, plain, 1, 2, 6, 1, 1, null))));
    var saved = SavedWithdrawals.newBuilder();
    saved
        .addWithdrawalsBuilder()
        .setId(1)
        .setAddress(ByteString.copyFrom(IpAddress.parse("::ffff:203.0.113.7").toBytes()));
    Files.write(journal, saved.build().toByteArray());
    store.transact(null, old -> WithdrawalIds.add(old.connection(), 1));

    store.withdrawals().open(journal);

    assertThat(count(store, Table.FLOWS)).isOne();
  }

  @Test
  void theDropOfAFullHeldAreaIsRepeatedUntilItsRecordsExpire(@TempDir Path outside)
      throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    List<HeldRecord> records =
        LongStream.range(0, HeldArea.MOST_RECORDS / 20)
            .mapToObj(
                number -> new HeldRecord(HoldCause.POSSIBLY_CUT, "", "line " + number, List.of()))
            .toList();
    for (int batch = 0; batch < 20; batch++) {
      store.append(flows(0, 0).withRemarks(records));
    }
    Path copy = Files.createDirectory(outside.resolve("copy"));
    HotCopy.take(folder, (name, content) -> Files.copy(content, copy.resolve(name)));
    store.settleHeld(new HeldSelection(null, null), false);
    try (SiteStore restored = SiteStore.open(copy, "site")) {
      restored.withdrawals().open(journal);
      assertThat(restored.head().heldRecords()).isZero();
    }

    store.retainFrom(System.currentTimeMillis() + 1);
    store.withdraw(Withdrawal.ofBatches(List.of(1L)));

    assertThat(Files.size(journal)).isLessThan(1_000);
    try (SiteStore empty = SiteStore.open(outside.resolve("empty"), "site")) {
      empty.withdrawals().open(journal);
      assertThat(empty.withdrawals().digest()).isEqualTo(store.withdrawals().digest());
    }
  }

  @Test
  void anErasedRowWithItsEndsSwappedIsHeld() throws Exception {
    IpAddress erased = IpAddress.parse("::7");
    IpAddress other = IpAddress.parse("::5");
    store.append(
        LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, other, erased, 1, 2, 6, 1, 1, null))));
    store.withdraw(Withdrawal.ofAddress(erased));
    LogBatch again =
        LogBatch.of(Table.FLOWS, List.of(new Flow(0, 5, erased, other, 2, 1, 6, 1, 1, null)));

    store.transact(null, reading -> reading.append(lessErased(again, reading)));

    assertThat(count(store, Table.FLOWS)).isZero();
    assertThat(store.head().heldRecords()).isOne();
  }

  @Test
  void aRecordFromAfterAnErasureIsHeldIfAMisdatedOneLookedLikeIt() throws Exception {
    IpAddress erased = IpAddress.parse("::7");
    long soon = System.currentTimeMillis() + 600_000;
    List<Flow> rows =
        LongStream.of(0, soon, soon + 3_600_000)
            .mapToObj(time -> new Flow(time, 5, erased, erased, null, null, 1, 1, 1, null))
            .toList();
    LogBatch batch = LogBatch.of(Table.FLOWS, rows);
    store.append(batch);
    store.withdraw(Withdrawal.ofAddress(erased));

    store.transact(null, reading -> reading.append(lessErased(batch, reading)));
    assertThat(count(store, Table.FLOWS)).isZero();
    assertThat(store.head().heldRecords()).isOne();
  }

  @Test
  void aClockThatWasAheadDoesNotExtendAnErasure(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    store.append(flows(0, 1));
    store.transact(
        null,
        fast ->
            Database.execute(
                fast.connection(), "UPDATE ledger SET committed_at = committed_at + 86400000"));
    IpAddress erased = IpAddress.parse("::7");
    store.withdraw(Withdrawal.ofAddress(erased));
    store.withdrawals().open(journal);
    Flow later =
        new Flow(System.currentTimeMillis() + 1_000, 5, erased, erased, null, null, 1, 1, 1, null);
    assertThat(store.recentErasures().mayInclude(later)).isFalse();
  }

  @Test
  void norDoesOneThatWasAheadDuringIt(@TempDir Path outside) throws Exception {
    Path journal = outside.resolve("withdrawals");
    store.withdrawals().open(journal);
    IpAddress erased = IpAddress.parse("::7");
    store.withdraw(Withdrawal.ofAddress(erased));
    long ahead = System.currentTimeMillis() + 86_400_000;
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
    saved.getWithdrawalsBuilder(0).setAtMillis(ahead).setClockMillis(ahead).clearChecksum();
    Files.write(journal, saved.build().toByteArray());
    store.withdrawals().open(journal);
    long now = System.currentTimeMillis();
    List<Flow> rows =
        LongStream.of(now - 600_000, now + 1_000)
            .mapToObj(time -> new Flow(time, 5, erased, erased, null, null, 1, 1, 1, null))
            .toList();

    store.append(
        less(
            LogBatch.of(Table.FLOWS, rows),
            store.recentErasures()::include,
            store.recentErasures()::mayInclude));

    assertThat(count(store, Table.FLOWS)).isOne();
    assertThat(store.head().heldRecords()).isOne();
  }

  private void openOnAFullDisk() throws StoreException {
    close();
    store = SiteStore.open(folder, "site", new StoreLimits(512, 1, Long.MAX_VALUE), List.of());
  }

  private long withdraw(long batch) throws StoreException {
    return store.withdraw(Withdrawal.ofBatches(List.of(batch))).withdrawnRows();
  }

  private static LogBatch lessErased(LogBatch batch, Transaction transaction) throws SQLException {
    ErasedRows erased = ErasedRows.among(transaction, Streams.stream(batch.rows()));
    return less(batch, erased::includes, erased::mayInclude);
  }

  /** Does with the store's verdicts what ingest does: it skips the sure, and holds the doubtful. */
  private static LogBatch less(LogBatch batch, Predicate<Row> surely, Predicate<Row> possibly) {
    List<? extends Row> rest = Streams.stream(batch.rows()).filter(surely.negate()).toList();
    return LogBatch.of(batch.table(), rest.stream().filter(possibly.negate()).toList())
        .withRemarks(
            rest.stream()
                .filter(possibly)
                .map(row -> new HeldRecord(HoldCause.POSSIBLY_ERASED, "", "", List.of(row)))
                .toList())
        .from(batch.origin());
  }
}
