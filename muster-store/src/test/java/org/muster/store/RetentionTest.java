package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.muster.store.SampleRows.blocklist;
import static org.muster.store.SampleRows.count;
import static org.muster.store.SampleRows.flows;

import com.google.common.io.ByteSource;
import com.google.common.net.InetAddresses;
import com.google.common.util.concurrent.Uninterruptibles;
import java.math.BigInteger;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.plan.Table;
import org.muster.store.batches.Bookmark;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Withdrawal;
import org.muster.store.database.Database;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;
import org.muster.store.reading.Head;
import org.muster.store.segments.RowWeights;

class RetentionTest {
  private static final long DAY = Duration.ofDays(1).toMillis();

  @TempDir Path folder;

  @Test
  void dropsByAgeAndChangesTheIdOnlyThen() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long now = System.currentTimeMillis();
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty());
      store.append(flows(now - 100 * DAY, 10).withBookmark(new Bookmark("file", "here")));
      store.append(blocklist("10.0.0.0/8"));
      Receipt last = store.append(flows(now + 5 * DAY, 5));

      retention.apply(now + DAY);
      assertThat(store.head().snapshot())
          .as("an import into a young store")
          .isEqualTo(last.snapshot());

      retention.apply(now + 8 * DAY);
      Head dropped = store.head();
      assertThat(dropped.snapshot()).isNotEqualTo(last.snapshot());
      assertThat(dropped.sequence()).isEqualTo(3);
      assertThat(count(store, Table.FLOWS)).isEqualTo(5);

      retention.apply(now + 9 * DAY);
      assertThat(store.head()).isEqualTo(dropped);

      retention.apply(now + 20 * DAY);
      retention.forgetBatchesBefore(Long.MAX_VALUE, now + 20 * DAY);
      assertThat(count(store, Table.FLOWS)).isZero();
      assertThat(store.head().newestRecord()).isEmpty();
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(store.head().sequence()).isEqualTo(3);
      assertThat(store.position("file")).contains("here");
      assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);
    }
  }

  @Test
  void theMarkStopsAtTheNewestRecordAndAReceiptCountsTheRowsBehindIt() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      long now = System.currentTimeMillis();
      store.append(flows(now, 10));
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty()).apply(now + 365 * DAY);

      Receipt receipt = store.append(flows(now + 7, 10).withKey("partly late"));

      assertThat(count(store, Table.FLOWS)).isEqualTo(7);
      assertThat(receipt.expiredRows()).isEqualTo(3);
      assertThat(store.append(flows(now + 7, 10).withKey("partly late"))).isEqualTo(receipt);
    }
  }

  @Test
  void anUpgradeBringsAMarkBackFromTheFuture() throws Exception {
    long now = System.currentTimeMillis();
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(now - DAY, 10));
      store.retainFrom(now + 365 * DAY);
    }
    OldFormats.turnBack(folder, 3);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(now, 5));
      assertThat(count(store, Table.FLOWS)).isEqualTo(5);
      assertThat(store.hasLostLogs()).isFalse();
    }
  }

  @Test
  void roomThatIsFreedInsideTheFileCountsAsLongAsTheLogFits() {
    assertThat(StoreLimits.DEFAULT.hasRoom(0, 11 << 20, 0)).isFalse();
    assertThat(StoreLimits.DEFAULT.hasRoom(0, 11 << 20, 80 << 20)).isTrue();
    assertThat(StoreLimits.DEFAULT.hasRoom(0, 1 << 20, 80 << 20)).isFalse();
  }

  @Test
  void oldLogsLeaveMemoryButNotWhileAQueryRuns() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 16; batch++) {
        store.append(flows(batch * 250_000L, 250_000));
      }
      try (Snapshot running = store.pin()) {
        store.releaseMemory();
        assertThat(store.memoryBytes()).isGreaterThan(32 << 20);
      }
      store.releaseMemory();
      assertThat(store.memoryBytes()).isLessThan(24 << 20);
      try (Snapshot after = store.pin()) {
        String needsMemory = "SELECT count(DISTINCT ts) FROM flows";
        assertThat(Database.number(after.connection(), needsMemory)).hasValue(4_000_000);
      }
    }
  }

  /** DuckDB frees no blocks while a statement that began before the deletion is running. */
  @Test
  void roomThatALongStatementHoldsCostsNoMoreRows() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 4; batch++) {
        store.append(flows(batch * 250_000L, 250_000));
      }
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(6 << 20));
      try (Snapshot running = store.pin()) {
        retention.apply(DAY);
        assertThat(running.covered().hasRetainedFromMillis()).isFalse();
      }
      assertThat(retention.shareOfLimit()).isEqualTo(1);
      Head once = store.head();
      try (Snapshot running = store.pin();
          Statement statement = running.connection().createStatement()) {
        statement.execute("BEGIN; SELECT count(*) FROM flows");
        retention.apply(DAY);
        retention.apply(DAY);
        statement.execute("COMMIT");
      }
      retention.apply(DAY);
      assertThat(store.head()).isEqualTo(once);
      store.append(flows(DAY, 1));
    }
    try (SiteStore store = SiteStore.open(folder, "site");
        Snapshot after = store.pin()) {
      assertThat(LogSizes.usedBytes(after.connection())).isLessThanOrEqualTo(6 << 20);
    }
  }

  /** After a stop of some days, the time that retention goes by is that much behind. */
  @Test
  void theLimitOnSizeDoesNotWaitForATimeThatLags() throws Exception {
    long now = System.currentTimeMillis();
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(now - DAY, 250_000));
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(1 << 20)).apply(now - 3 * DAY);
      assertThat(count(store, Table.FLOWS)).isLessThan(250_000);
    }
  }

  @ParameterizedTest
  @CsvSource({"-1", "0", "1"})
  void itNeedsNoClockAndHidesNoRecordThatComesLater(int recordDays) throws Exception {
    long first = System.currentTimeMillis() + recordDays * DAY;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(first, 250_000));
      long limit = 1 << 20;
      // DuckDB's own blocks take half of so small a limit, and more with each table of the store.
      SortedMap<Long, Double> bytesOfRows =
          store.onWriter(
              connection -> new RowWeights(connection, "flows").bySlot("rowid", "true", 0));
      long ownBytes =
          store
              .onWriter(
                  connection ->
                      Database.number(
                          connection, "SELECT count(*) << 16 FROM pragma_metadata_info()"))
              .orElseThrow();
      long fitting = 0;
      double room = 0.8 * limit - ownBytes;
      for (double bytes : bytesOfRows.reversed().values()) {
        room -= bytes;
        fitting += room >= 0 ? 1 : 0;
      }
      assertThat(fitting).isBetween(15_000L, 60_000L);
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit));
      retention.applySizeLimit();
      long left = count(store, Table.FLOWS);
      if (recordDays < 0) {
        assertThat(left).as("cut at a whole second").isBetween(fitting - 1_000, fitting);
      } else {
        assertThat(left).as("a current last minute is spared").isBetween(60_000L, 75_000L);
      }

      assertThat(store.append(flows(first - DAY, 1)).expiredRows()).isZero();
      assertThat(retention.freeRoom()).isTrue();
      assertThat(count(store, Table.FLOWS)).isEqualTo(left + 1);
    }
  }

  /** The older records are compacted, and so take more room each than the newer. */
  @Test
  void theLimitOnSizeLeavesFourFifthsOfIt() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int hour = 0; hour < 4; hour++) {
        store.append(flows(hour * 3_600_000L, 100_000));
      }
      store.append(flows(DAY, 1_500_000));
      SampleRows.compact(store, 1);
      long limit = store.onWriter(LogSizes::inFile) * 6 / 10;

      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit)).applySizeLimit();

      assertThat(store.read(LogSizes::new).bytes()).isBetween(limit * 78 / 100, limit * 82 / 100);
      assertThat(store.onWriter(LogSizes::inFile))
          .as("with the deleted rows of the group that was cut")
          .isBetween(limit * 78 / 100, limit);
    }
  }

  @Test
  void blocklistsCostNoLogs() throws Exception {
    Random random = new Random(1);
    String[] networks =
        Stream.generate(() -> InetAddresses.fromInteger(random.nextInt()).getHostAddress() + "/32")
            .limit(100_000)
            .toArray(String[]::new);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 1_000));
      for (int list = 0; list < 8; list++) {
        store.append(SampleRows.blocklist(networks));
      }
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(2 << 20)).apply(DAY);
      store.reorganiser().reorganise(0, _ -> {});
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(2 << 20)).apply(DAY);
      assertThat(count(store, Table.FLOWS)).isEqualTo(1_000);
    }
  }

  @Test
  void norDoTheBookmarksOfAQuietFile() throws Exception {
    Random random = new Random(1);
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 1_000));
      store.appendTogether(
          Stream.generate(() -> new BigInteger(40_000, random).toString(32))
              .limit(500)
              .map(position -> flows(1_000, 1).withBookmark(new Bookmark("file", position)))
              .toList());
      store.reorganiser().reorganise(0, _ -> {});
      assertThat(store.onWriter(LogSizes::usedBytes)).isGreaterThan(2 << 20);
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(2 << 20)).apply(DAY);
      assertThat(count(store, Table.FLOWS)).isEqualTo(1_500);
    }
  }

  @Test
  void theLimitOnSizeIsAppliedWhileAQuestionIsAlwaysRunning() throws Exception {
    long limit = 4 << 20;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 1_000_000));
      assertThat(store.onWriter(LogSizes::usedBytes)).isGreaterThan(limit * 3 / 2);
      store.retainFrom(1);
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit));
      whileQuestionsOverlap(store, () -> retention.apply(DAY));
      long left = count(store, Table.FLOWS);
      assertThat(left).isBetween(100_000L, 900_000L);

      whileQuestionsOverlap(store, () -> retention.apply(DAY));
      assertThat(store.onWriter(LogSizes::usedBytes))
          .as("the logs may take a tenth more, and the ledger takes a little")
          .isLessThan(limit * 115 / 100);
      assertThat(count(store, Table.FLOWS)).isEqualTo(left);
    }
  }

  @Test
  void withoutALimitTheRoomOfOldRecordsIsFreedWithinAnHour() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 1_000_000));
      long before = store.onWriter(LogSizes::usedBytes);
      store.retainFrom(900_000);
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty());
      whileQuestionsOverlap(
          store,
          () -> {
            for (int minute = 0; minute < 60; minute++) {
              retention.applySizeLimit();
            }
          });
      assertThat(store.onWriter(LogSizes::usedBytes)).isLessThan(before / 2);
    }
  }

  @Test
  void theRoomIsFreedThoughDuckDbHasJustMadeACheckpointBesideAQuestion() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 1_000_000));
      long before = store.onWriter(LogSizes::usedBytes);
      store.retainFrom(900_000);
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.empty());
      whileAQuestionRuns(
          store,
          () -> {
            assertThat(retention.freeRoom()).isFalse();
            while (folder.resolve("logs.duckdb.wal").toFile().length() > 0) {
              store.append(flows(1_000_000, 50_000));
            }
          });

      assertThat(retention.freeRoom()).isTrue();
      assertThat(store.onWriter(LogSizes::usedBytes)).isLessThan(before * 3 / 4);
    }
  }

  @Test
  void aQuestionThatStillSeesTheDroppedRecordsHoldsUpNoOthers() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 500_000));
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(1 << 20));
      whileAQuestionRuns(
          store,
          () -> {
            retention.applySizeLimit();
            assertThat(retention.freeRoom()).isFalse();
          });

      assertThat(retention.freeRoom()).isTrue();
    }
  }

  private static void whileAQuestionRuns(SiteStore store, Tidying tidying) throws Exception {
    try (Snapshot running = store.pin()) {
      running.read(_ -> assertThatCode(tidying::run).doesNotThrowAnyException());
    }
  }

  private interface Tidying {
    void run() throws StoreException;
  }

  /** Each question runs until the next has begun, or until that has been held back for a while. */
  private static void whileQuestionsOverlap(SiteStore store, Tidying tidying) throws Exception {
    AtomicBoolean over = new AtomicBoolean();
    AtomicInteger begun = new AtomicInteger();
    CountDownLatch running = new CountDownLatch(1);
    Snapshot.Reading question =
        _ -> {
          int own = begun.incrementAndGet();
          running.countDown();
          for (int wait = 0; wait < 100 && begun.get() == own && !over.get(); wait++) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
          }
        };
    Callable<Integer> analyst =
        () -> {
          while (!over.get()) {
            try (Snapshot snapshot = store.pin()) {
              snapshot.read(question);
            }
          }
          return begun.get();
        };
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      List<Future<Integer>> analysts = List.of(threads.submit(analyst), threads.submit(analyst));
      try {
        running.await();
        tidying.run();
      } finally {
        over.set(true);
      }
      for (Future<Integer> each : analysts) {
        each.get();
      }
    }
  }

  /** The only member has no other clock to go by. */
  @Test
  void norDoesItWaitForALoneMachineWhoseClockIsSlow() throws Exception {
    long slowClock = System.currentTimeMillis();
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(slowClock + DAY, 250_000));
      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(1 << 20)).apply(slowClock);
      assertThat(count(store, Table.FLOWS)).isLessThan(250_000);
    }
  }

  @Test
  void dropsTheOldestBySizeButNotFromUnderAQuery() throws Exception {
    long limit = 8 << 20;
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int batch = 0; batch < 6; batch++) {
        store.append(flows(batch * 250_000L, 250_000));
      }
      Retention retention = new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit));
      try (Snapshot running = store.pin()) {
        assertThat(LogSizes.usedBytes(running.connection())).isGreaterThan(limit);
        retention.apply(DAY);
        Head once = store.head();
        retention.apply(DAY);
        assertThat(store.head())
            .as("room that is not freed yet costs no more rows")
            .isEqualTo(once);
        assertThat(count(running, Table.FLOWS)).isEqualTo(1_500_000);
      }
      retention.apply(DAY);
      try (Snapshot after = store.pin()) {
        assertThat(LogSizes.usedBytes(after.connection())).isLessThanOrEqualTo(limit);
        assertThat(count(after, Table.FLOWS))
            .isGreaterThan(300_000)
            .isEqualTo(1_500_000 - after.covered().getRetainedFromMillis());
      }
    }
  }

  @Test
  void aBurstInANearlyEmptyTableCostsNoOtherRecords() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(denials(3));
      store.append(flows(0, 1_000_000));
      store.reorganiser().reorganise(0, _ -> {});
      long limit = store.onWriter(LogSizes::inFile) * 95 / 100;
      store.append(denials(20_000));

      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit)).applySizeLimit();

      assertThat(count(store, Table.FLOWS)).isBetween(650_000L, 800_000L);
    }
  }

  private static LogBatch denials(int count) {
    String csv =
        "ts,src_ip,dst_ip,src_port,dst_port,proto,action,rule\n"
            + "1970-01-02T00:00:00Z,192.0.2.1,192.0.2.2,1,22,6,deny,ssh\n".repeat(count);
    return LogBatch.ofCsv(Table.FIREWALL, ByteSource.wrap(csv.getBytes(UTF_8)));
  }

  @Test
  void aFloodThatCompressesWellCostsFewOlderRecords() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 600_000));
      store.append(
          LogBatch.of(
              Table.FLOWS, Collections.nCopies(2_000_000, flows(DAY, 1).rows().iterator().next())));
      store.reorganiser().reorganise(0, _ -> {});
      long limit = store.onWriter(LogSizes::inFile) * 95 / 100;

      new Retention(store, Retention.DEFAULT_AGE, OptionalLong.of(limit)).applySizeLimit();

      assertThat(count(store, Table.FLOWS) - 2_000_000).isBetween(380_000L, 480_000L);
    }
  }

  @Test
  void aWithdrawalAfterTheMeasurementCancelsTheStep() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      store.append(flows(0, 10));
      store.append(flows(10, 10));
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      Head measured = store.head();
      store.withdraw(Withdrawal.ofBatches(List.of(2L)));

      assertThat(store.reorganiser().hasDeletedAllThatIsHiddenBy(store.head())).isFalse();
      assertThat(store.dropForRoom(5, measured.cuts())).isFalse();
      assertThat(count(store, Table.FLOWS)).isEqualTo(10);
    }
  }
}
