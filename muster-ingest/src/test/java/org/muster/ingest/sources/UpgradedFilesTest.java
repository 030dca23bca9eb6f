package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.stored;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Withdrawal;
import org.muster.store.quarantine.HeldGroup;
import org.muster.store.reading.Head;

/** Goes on from the logs of a real peer of state format 3. See make-state-format-3. */
class UpgradedFilesTest {
  @TempDir Path top;
  private final List<Integer> expected = new ArrayList<>();
  private SiteStore store;
  private long fileMillis;

  @BeforeEach
  void unpack() throws Exception {
    try (TarArchiveInputStream archive =
        new TarArchiveInputStream(
            new GZIPInputStream(getClass().getResourceAsStream("state-format-3.tar.gz")))) {
      for (TarArchiveEntry entry = archive.getNextEntry();
          entry != null;
          entry = archive.getNextEntry()) {
        Path path = entry.resolveIn(top);
        if (entry.isDirectory()) {
          Files.createDirectory(path);
        } else {
          Files.copy(archive, path);
          Files.setLastModifiedTime(path, entry.getLastModifiedTime());
          fileMillis = Math.max(fileMillis, entry.getLastModifiedTime().toMillis());
        }
      }
    }
    // A source's bookmark is named after its path.
    try (Connection old =
            DriverManager.getConnection("jdbc:duckdb:" + top.resolve("store/logs.duckdb"));
        PreparedStatement move =
            old.prepareStatement(
                "UPDATE ledger SET source = replace(source, '/tmp/state-format-3', ?)")) {
      move.setString(1, top.toString());
      move.execute();
    }
    store = SiteStore.open(top.resolve("store"), "site-0000");
    for (int first : new int[] {0, 100, 1_000, 2_000, 3_000}) {
      IntStream.range(first, first + 100).forEach(expected::add);
    }
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest(name = "after {0} rotations")
  @ValueSource(ints = {0, 1, 3})
  void aFollowedFileGoesOn(int rotations) throws Exception {
    append("fw.log", 200, 210);
    for (int turn = 1; turn <= rotations; turn++) {
      Files.move(file("fw.log"), file("fw.log-2027010" + turn));
      append("fw.log", 200 + 10 * turn, 210 + 10 * turn);
    }
    follow("fw.log");
    assertEachLineOnce();
  }

  @Test
  void aFinishedRotationGetsANewTime() throws Exception {
    append("fw.log.1", 0, 0);
    Files.move(file("fw.log"), file("fw.log.2"));
    append("fw.log", 200, 210);
    follow("fw.log");
    assertEachLineOnce();
  }

  @ParameterizedTest
  @ValueSource(strings = {"ahead.log", "imported.log"})
  void aFileIsFollowedFromWhereItsImportEnded(String name) throws Exception {
    append(name, 1_100, 1_110);
    follow(name);
    assertEachLineOnce();
  }

  @Test
  void grownFilesAreImportedAgain() throws Exception {
    append("imported.log", 2_100, 2_110);
    append("fw.log", 200, 210);
    follow("fw.log");
    for (int round = 0; round < 2; round++) {
      for (String name : List.of("imported.log", "fw.log.1", "fw.log")) {
        load(LogFormat.NETFILTER, name);
      }
      load(LogFormat.CSV, "table.csv");
    }
    assertEachLineOnce();
  }

  @Test
  void namingADeviceStoresNoOldLineAgain() throws Exception {
    List<String> old = Files.readAllLines(file("imported.log"));
    Files.write(file("piece"), old.subList(40, 60));
    append("imported.log", 2_100, 2_110);
    for (String name : List.of("imported.log", "imported.log", "piece")) {
      Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
      importer.nameDevice("east");
      importer.read(file(name), Findings.OPTIONS);
      importer.finish();
    }

    assertThat(stored(store)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(store.held()).map(HeldGroup::cause).containsExactly(HoldCause.BEFORE_UPGRADE);
    assertThat(store.head().heldRecords()).isEqualTo(20);
  }

  @Test
  void aFollowersOldBatchStaysWithdrawn() throws Exception {
    withdrawBatchOf(150);
    expected.removeIf(line -> line / 100 == 1);
    append("fw.log", 200, 210);
    follow("fw.log");
    assertEachLineOnce();
  }

  @Test
  void theRowsOfAWithdrawnFirstBatchDoNotPassForStored() throws Exception {
    withdrawBatchOf(1_000);
    load(LogFormat.NETFILTER, "ahead.log");
    assertThat(held(store)).isEqualTo(100);
  }

  private void withdrawBatchOf(int line) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      String batch =
          SampleRows.select(snapshot, "max(batch) FILTER (src_port = " + line + ")", Table.FIREWALL)
              .getFirst();
      store.withdraw(Withdrawal.ofBatches(List.of(Long.valueOf(batch))));
    }
  }

  @Test
  void anOldImportWhoseBatchIsWithdrawnCanBeRunAgain() throws Exception {
    store.withdraw(Withdrawal.ofBatches(List.of(store.head().sequence())));
    assertThat(stored(store)).doesNotContain(3_000);
    load(LogFormat.CSV, "table.csv");
    assertEachLineOnce();
  }

  @ParameterizedTest(name = "grown by {0}")
  @ValueSource(ints = {0, 1})
  void anOldImportIsReplacedThoughItsTimesStay(int more) throws Exception {
    if (more > 0) {
      Files.writeString(file("table.csv"), "2027-01-03T20:00:00Z,::1,::2,4000,6,drop\n", APPEND);
      expected.add(4_000);
    }
    LineOptions udp = Findings.OPTIONS.withColumns(ColumnMapping.of(Map.of("proto", ":udp")));
    assertThat(replace(udp, "table.csv").withdrawnRows()).isEqualTo(100);
    load(LogFormat.CSV, "table.csv");
    assertEachLineOnce();
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "proto", Table.FIREWALL))
          .filteredOn("17"::equals)
          .hasSize(100 + more);
    }
  }

  @Test
  void anOldImportIsNotReplacedByTheSameRows() {
    Head before = store.head();
    assertThatThrownBy(() -> replace(Findings.OPTIONS, "table.csv"))
        .hasMessageContaining("none of these records with other values");
    assertThat(store.head()).isEqualTo(before);
  }

  @ParameterizedTest(name = "in {0}")
  @ValueSource(strings = {"Z", "+09:00", "-09:00"})
  void aPieceOfAnOldImportReplacesNothing(String offset) throws Exception {
    List<String> lines = new ArrayList<>(Files.readAllLines(file("table.csv")));
    lines.subList(1, 51).clear();
    lines.replaceAll(line -> line.replace("Z,", offset + ","));
    Files.write(file("piece"), lines);
    Head before = store.head();
    assertThatThrownBy(() -> replace(Findings.OPTIONS, "piece"))
        .hasMessageContaining("before the upgrade");
    assertThat(store.head()).isEqualTo(before);
  }

  @Test
  void anotherFilesRecordsOfThatTimeAreHeld() throws Exception {
    Files.writeString(file("piece"), FirewallLog.lines("gate", 2_050, 2_100));
    append("piece", 2_100, 2_110);
    load(LogFormat.NETFILTER, "piece");
    load(LogFormat.NETFILTER, "piece");
    assertThat(stored(store)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(held(store)).isEqualTo(50);
    assertThat(store.held()).extracting(HeldGroup::cause).containsExactly(HoldCause.BEFORE_UPGRADE);
  }

  @Test
  void theOldLinesOfAFileThatHasLostItsBeginningAreHeld() throws Exception {
    Files.writeString(file("fw.log"), FirewallLog.lines("gate", 150, 200));
    append("fw.log", 5_000, 5_010);
    follow("fw.log");
    assertThat(stored(store)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(held(store)).isEqualTo(50);
  }

  private Path file(String name) {
    return top.resolve("files").resolve(name);
  }

  private void append(String name, int from, int to) throws IOException {
    Files.writeString(file(name), FirewallLog.lines("gate", from, to), CREATE, APPEND);
    fileMillis += 1;
    Files.setLastModifiedTime(file(name), FileTime.fromMillis(fileMillis));
    IntStream.range(from, to).forEach(expected::add);
  }

  private void follow(String name) throws IOException {
    try (FileFollower follower =
        new FileFollower(
            file(name),
            new SourceIndex(System::nanoTime),
            LogFormat.NETFILTER,
            Findings.OPTIONS,
            store,
            new SourceStatus(name),
            Duration.ZERO)) {
      ChangedFilesTest.drain(follower);
    }
  }

  private void load(LogFormat format, String name) throws IOException {
    new Importer(format, new LocalSite(store), _ -> {}).read(file(name), Findings.OPTIONS);
  }

  private Importer replace(LineOptions options, String name) throws IOException {
    return LocalSite.replacing(
        new Importer(LogFormat.CSV, new LocalSite(store), _ -> {}), options, file(name));
  }

  private void assertEachLineOnce() throws Exception {
    assertThat(stored(store)).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(held(store)).isZero();
  }
}
