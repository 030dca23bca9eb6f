package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.compact;
import static org.muster.store.SampleRows.flows;

import com.google.common.hash.HashCode;
import java.io.BufferedReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.store.batches.LogBatch;
import org.muster.store.database.Database;
import org.muster.store.errors.StoreException;
import org.muster.store.files.HotCopy;
import org.muster.store.ledger.BulkBatch;
import org.muster.store.reading.Head;
import org.muster.store.segments.Period;
import org.muster.store.segments.Restriction;
import org.muster.store.segments.Segments;
import org.muster.store.segments.StoredTables;
import org.muster.store.segments.Summary;

/** Moving rows into segments must change no snapshot, whatever else happens meanwhile. */
@Timeout(120)
class CompactionTest {
  private static final long HOUR = 3_600_000;
  private static final int ROWS = 5_000;
  private static final String USED_BYTES =
      "SELECT used_blocks * block_size FROM pragma_database_size()";

  @TempDir Path folder;

  /** Appends an hour and compacts one, for ever. It reports each batch, and each failure. */
  static final class Compactor {
    private Compactor() {}

    public static void main(String[] arguments) throws Exception {
      SiteStore store = SiteStore.open(Path.of(arguments[0]), "site");
      while (true) {
        try {
          long next = store.head().sequence() + 1;
          System.out.println(store.append(flows(next * HOUR, ROWS)).sequence());
          compact(store, 1);
        } catch (StoreException refused) {
          System.out.println("refused");
        }
      }
    }
  }

  @Test
  void everySnapshotKeepsItsIdAndItsRows() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      List<CoveredSite> snapshots = new ArrayList<>();
      List<String> contents = new ArrayList<>();
      for (int hour : List.of(1, 2, 1, 3, 9, 2)) {
        store.append(flows(hour * HOUR + snapshots.size(), ROWS));
        try (Snapshot snapshot = store.pin()) {
          snapshots.add(snapshot.covered());
          contents.add(content(snapshot));
          compact(store, 1);
          assertThat(content(snapshot)).isEqualTo(contents.getLast());
        }
      }
      assertThat(number(store, "SELECT count(*) FROM flows")).isEqualTo(ROWS);
      for (int i = 0; i < snapshots.size(); i++) {
        try (Snapshot earlier = store.pin(snapshots.get(i), true).orElseThrow()) {
          assertThat(content(earlier)).isEqualTo(contents.get(i));
        }
      }
    }
  }

  @Test
  void aReadingThatHasBegunSeesEachRowOnceWhileRowsMove() throws Exception {
    try (SiteStore store = filled(4);
        Snapshot snapshot = store.pin()) {
      snapshot.read(
          reader -> {
            String count = "SELECT count(*) FROM " + reader.rows(Table.FLOWS);
            compactUnchecked(store);
            assertThat(Database.number(reader.connection(), count)).hasValue(4 * ROWS);
          });
      assertThat(number(store, "SELECT count(*) FROM segments")).isPositive();
    }
  }

  @Test
  void aLateBatchThatArrivesDuringAStepIsNeitherLostNorDoubled() throws Exception {
    try (SiteStore store = filled(1)) {
      store
          .reorganiser()
          .reorganise(
              ROWS,
              connection -> {
                Segments segments = new Segments(connection);
                segments.createSummaries(Table.FLOWS);
                segments.write(Table.FLOWS, 1, "FROM flows");
                appendUnchecked(store, flows(HOUR + 7, 10));
                Database.execute(connection, "DELETE FROM flows");
              });
      assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(ROWS + 10);
    }
  }

  @Test
  void aLookUpScansOnlyThePagesOfItsAddress() throws Exception {
    try (SiteStore store = filled(10)) {
      compact(store, 1);
      long address = number(store, "SELECT min(src_ip_low) FROM flows_3");
      Restriction wanted =
          new Restriction(
              new Period(0, 8 * HOUR * 1000),
              new Restriction.Addresses("src_ip_low = " + address, null));
      try (Snapshot snapshot = store.pin()) {
        snapshot.read(
            reader -> {
              String count = "SELECT count(*) FROM " + reader.rows(Table.FLOWS, wanted);
              assertThat(Database.number(reader.connection(), count)).hasValue(1);
              assertThat(count)
                  .containsPattern("flows_3 WHERE page BETWEEN (\\d) AND \\1")
                  .doesNotContain("flows_4");
            });
      }
    }
  }

  @Test
  void retentionCutsIntoSegmentsAndDeletesWhatItHides() throws Exception {
    try (SiteStore store = filled(8)) {
      compact(store, 1);
      try (Snapshot before = store.pin()) {
        String all = content(before);
        store.retainFrom(3 * HOUR + 1_000);
        assertThat(store.reorganiser().deleteHiddenRecords()).isFalse();
        assertThat(content(before)).isEqualTo(all);
      }
      String hidden = content(store);
      assertThat(hidden).startsWith(6 * ROWS - 1_000 + " ");
      assertThat(store.reorganiser().deleteHiddenRecords()).isTrue();
      assertThat(content(store)).isEqualTo(hidden);
      assertThat(number(store, "SELECT epoch_ms(min(last_ts)) FROM flows_by_source"))
          .isEqualTo(3 * HOUR + 1_000);
      assertThat(number(store, "SELECT count(*) FROM segments WHERE hour(first_ts) < 3")).isZero();
    }
  }

  @Test
  void aLimitOnSizeDropsSegmentsOnlyOnceThoughAnOlderReadingKeepsTheirRoom() throws Exception {
    try (SiteStore store = SiteStore.open(folder, "site")) {
      for (int hour = 1; hour <= 10; hour++) {
        store.append(flows(hour * HOUR, 30_000));
        compact(store, 1);
      }
      long limit = number(store, USED_BYTES) / 2;
      Retention retention = new Retention(store, Duration.ofDays(7), OptionalLong.of(limit));
      try (Snapshot running = store.pin()) {
        retention.applySizeLimit();
      }
      Head once = store.head();
      try (Snapshot running = store.pin()) {
        Database.execute(running.connection(), "BEGIN; SELECT count(*) FROM flows");
        retention.applySizeLimit();
        retention.applySizeLimit();
        Database.execute(running.connection(), "ROLLBACK");
      }
      retention.applySizeLimit();
      assertThat(store.head()).isEqualTo(once);
      assertThat(SampleRows.count(store, Table.FLOWS)).isBetween(90_000L, 150_000L);
      assertThat(number(store, USED_BYTES)).isLessThanOrEqualTo(limit);
    }
  }

  @Test
  void aBulkBatchThatFailsLeavesNoRowForTheNextBatchToAdopt() throws Exception {
    try (SiteStore store = filled(1)) {
      String copy = "SELECT * EXCLUDE (batch) FROM flows";
      BulkBatch failing =
          new BulkBatch(Table.FLOWS, List.of(copy), "SELECT error('no')", HashCode.fromInt(1), 1);
      assertThatThrownBy(() -> store.appendInBulk(failing)).isInstanceOf(StoreException.class);
      store.append(flows(0, 1));
      assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(ROWS + 1);
    }
  }

  /** The process spends most of its time compacting, so that is where most faults strike. */
  @Test
  void killsAndAFailingDiskChangeNoSnapshot(@TempDir Path other) throws Exception {
    Random random = new Random();
    try (SiteStore reference = SiteStore.open(other, "site")) {
      for (int round = 0; round < Integer.getInteger("kills", 4); round++) {
        Process process = start();
        long acknowledged = strike(process, round % 4 == 3, random);
        try (SiteStore store = SiteStore.open(folder, "site")) {
          assertThat(store.head().sequence()).isBetween(acknowledged, acknowledged + 1);
          while (reference.head().sequence() < store.head().sequence()) {
            reference.append(flows((reference.head().sequence() + 1) * HOUR, ROWS));
          }
          assertThat(store.head()).isEqualTo(reference.head());
          assertThat(content(store)).isEqualTo(content(reference));
        }
      }
    }
    try (SiteStore store = SiteStore.open(folder, "site")) {
      assertThat(number(store, "SELECT count(*) FROM segments")).isPositive();
    }
  }

  @Test
  void anotherProcessCanCopyTheStoreMeanwhile(@TempDir Path copies) throws Exception {
    Process process = start();
    try (BufferedReader replies = process.inputReader(UTF_8)) {
      for (int round = 0; round < 3; round++) {
        long acknowledged = Long.parseLong(replies.readLine());
        Path copy = Files.createDirectory(copies.resolve("copy-" + round));
        HotCopy.take(
            folder,
            (name, content) -> {
              // The process goes on writing between the two files.
              assertThat(replies.lines().limit(3).toList()).doesNotContain("refused");
              Files.copy(content, copy.resolve(name));
            });
        try (SiteStore store = SiteStore.open(copy, "site")) {
          assertThat(store.head().sequence()).isGreaterThanOrEqualTo(acknowledged);
          assertThat(SampleRows.count(store, Table.FLOWS))
              .isEqualTo(store.head().sequence() * ROWS);
        }
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  /** Kills the process at a random moment, and returns the last batch that it acknowledged. */
  private static long strike(Process process, boolean failDisk, Random random) throws Exception {
    List<String> lines = new ArrayList<>();
    try (BufferedReader replies = process.inputReader(UTF_8)) {
      try {
        lines.add(replies.readLine());
        lines.add(replies.readLine());
        Thread.sleep(random.nextInt(300));
        if (failDisk) {
          new ProcessBuilder("prlimit", "--pid=" + process.pid(), "--fsize=1000000:")
              .start()
              .waitFor();
          while (!"refused".equals(lines.getLast())) {
            lines.add(replies.readLine());
          }
        }
      } finally {
        process.toHandle().destroyForcibly();
        process.waitFor();
      }
      replies.lines().forEach(lines::add);
    }
    lines.removeIf("refused"::equals);
    return Long.parseLong(lines.getLast());
  }

  private Process start() throws Exception {
    return new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Djava.io.tmpdir=" + folder,
            "-cp",
            System.getProperty("java.class.path"),
            Compactor.class.getName(),
            folder.toString())
        .redirectError(ProcessBuilder.Redirect.INHERIT)
        .start();
  }

  private SiteStore filled(int hours) throws StoreException {
    SiteStore store = SiteStore.open(folder, "site");
    for (int hour = 1; hour <= hours; hour++) {
      store.append(flows(hour * HOUR, ROWS));
    }
    return store;
  }

  private static void compactUnchecked(SiteStore store) throws SQLException {
    try {
      compact(store, 1);
    } catch (StoreException e) {
      throw new SQLException(e);
    }
  }

  private static void appendUnchecked(SiteStore store, LogBatch batch) throws SQLException {
    try {
      store.append(batch);
    } catch (StoreException e) {
      throw new SQLException(e);
    }
  }

  private static String content(SiteStore store) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return content(snapshot);
    }
  }

  /** The number of rows and a hash of them. Each summary must give the rows' own totals. */
  private static String content(Snapshot snapshot) throws SQLException {
    snapshot.read(
        reader -> {
          String ofRows = "SELECT count(*) + sum(bytes) FROM " + reader.rows(Table.FLOWS);
          for (Summary summary : Summary.values()) {
            String totals = reader.totals(Table.FLOWS, summary, Restriction.NONE);
            assertThat(
                    Database.number(
                        reader.connection(), "SELECT sum(row_count + bytes) FROM " + totals))
                .isEqualTo(Database.number(reader.connection(), ofRows));
          }
        });
    String hash = "count(*), sum(hash(" + StoredTables.columns(Table.FLOWS) + "))";
    return SampleRows.select(snapshot, hash, Table.FLOWS).getFirst();
  }

  private static long number(SiteStore store, String sql) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return Database.number(snapshot.connection(), sql).orElseThrow();
    }
  }
}
