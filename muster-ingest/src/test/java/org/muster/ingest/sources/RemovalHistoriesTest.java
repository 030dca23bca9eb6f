package org.muster.ingest.sources;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.DriverManager;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.files.Importer;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.Retention;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldRecord;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.LogBatch;
import org.muster.store.batches.Remark;
import org.muster.store.batches.Settlement;
import org.muster.store.batches.Withdrawal;
import org.muster.store.files.HotCopy;
import org.muster.store.quarantine.HeldGroup;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawals;

/** A site has the lines that were delivered, less those that were removed, in whichever order. */
class RemovalHistoriesTest {
  enum Step {
    ERASE,
    WITHDRAW,
    WRITE,
    IMPORT,
    RENAME,
    BACK_UP,
    RESTORE,
    /** Goes back to the store that the last restore, loss or crash left behind. */
    UNDO_RESTORE,
    LOSE_DISK,
    CRASH,
    ERASE_WITHOUT_JOURNAL
  }

  @TempDir Path top;
  private final Set<Integer> expected = new TreeSet<>();
  private final Set<Integer> erased = new HashSet<>();
  private final Set<Integer> withdrawn = new HashSet<>();

  /** The backup's lines that have not been removed since. */
  private final Set<Integer> backedUp = new HashSet<>();

  private final Set<Integer> leftBehind = new HashSet<>();

  private Path formerFolder;
  private Path live;
  private Path folder;
  private Path backup;
  private SiteStore store;
  private final SourceIndex followed = new SourceIndex(System::nanoTime);
  private LineOptions options = Findings.OPTIONS;
  private int lines;
  private String device = "";

  /** A removal and any {@code -Dsteps} more, and some longer histories. */
  static Stream<List<Step>> histories() {
    List<Step> steps = List.of(Step.values());
    Random random = new Random(1);
    return Stream.concat(
        Lists.cartesianProduct(Collections.nCopies(1 + Integer.getInteger("steps", 1), steps))
            .stream()
            .filter(history -> Set.of(Step.ERASE, Step.WITHDRAW).contains(history.getFirst())),
        Stream.generate(() -> random.ints(8, 0, steps.size()).mapToObj(steps::get).toList())
            .limit(Integer.getInteger("seeds", 10)));
  }

  @BeforeEach
  void start() throws Exception {
    live = top.resolve("fw.log");
    backup = top.resolve("none yet");
    formerFolder = top.resolve("never used");
    Files.createDirectory(top.resolve("marks"));
    open(top.resolve("store"));
    for (Step step : List.of(Step.WRITE, Step.BACK_UP, Step.WRITE)) {
      take(step);
    }
  }

  @AfterEach
  void stop() {
    store.close();
  }

  @ParameterizedTest
  @MethodSource("histories")
  void removedLinesStayOutAndOthersStayIn(List<Step> history) throws Exception {
    for (Step step : history) {
      take(step);
      assertThat(FirewallLog.stored(store)).as("after %s", step).isEqualTo(List.copyOf(expected));
    }
  }

  @Test
  void aBatchOnWhichAnotherSourceReliesIsNotWithdrawnUnasked() throws Exception {
    take(Step.IMPORT);
    assertThatThrownBy(() -> store.withdraw(Withdrawal.ofBatches(List.of(lastBatch()))))
        .hasMessageContainingAll("fw.log (import", "--with-shared");

    write();
    take(Step.IMPORT);
    assertThatThrownBy(() -> store.withdraw(Withdrawal.ofBatches(List.of(lastBatch()))))
        .hasMessageContaining("follower");
    assertThat(FirewallLog.stored(store)).hasSize(lines);
  }

  @Test
  void anErasureOfTheLastReleaseOutlastsARestore() throws Exception {
    restoreAfterAFormer(Step.ERASE);
  }

  @Test
  void aWithdrawalOfTheLastReleaseOutlastsARestore() throws Exception {
    restoreAfterAFormer(Step.WITHDRAW);
  }

  @Test
  void andReachesItsLinesInAnotherBackupsBatch() throws Exception {
    take(Step.LOSE_DISK);
    Path withOneBatch = copy(folder);
    take(Step.RESTORE);
    takeAsTheLastRelease(Step.WITHDRAW);
    take(Step.CRASH);

    goBackTo(withOneBatch, Set.of());

    assertThat(FirewallLog.stored(store)).isEqualTo(List.copyOf(expected));
  }

  @ParameterizedTest(name = "the backup has {0} lines")
  @ValueSource(ints = {3, 6})
  void andTellsThemFromOtherConnectionsOfTheirSecond(int inBackup) throws Exception {
    live = top.resolve("conn.log");
    Path before = copy(folder);
    followConnections(inBackup);
    Path withOneBatch = copy(folder);
    goBackTo(before, Set.of());
    followConnections(2);
    followConnections(4);
    store.withdraw(Withdrawal.ofBatches(List.of(store.head().sequence())));
    forgetWhatTheLastReleaseDidNotSave();
    goBackTo(copy(folder), Set.of());

    goBackTo(withOneBatch, Set.of());
    followConnections(6);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "least(src_port, dst_port)", Table.FLOWS))
          .containsExactlyInAnyOrder("0", "0", "1", "1", "4", "4", "5", "5");
    }
  }

  @ParameterizedTest(name = "in batches of {0}")
  @ValueSource(ints = {1_000, 250})
  void andHoldsTheRowsOfABusySecondThatItCannotTellApart(int size) throws Exception {
    for (int line = 12; line < 1_512; line++) {
      Files.writeString(
          live, FirewallLog.line("gate", 12, 12).replace("SPT=12", "SPT=" + line), APPEND);
    }
    follow(LogFormat.NETFILTER);
    Path withOneBatch = copy(folder);
    List<String> all = Files.readAllLines(live);
    goBackTo(copy(backup), Set.of());
    for (int end = 512; end <= 1_512; end += size) {
      Files.write(live, all.subList(0, end));
      follow(LogFormat.NETFILTER);
    }
    for (int taken = 0; taken < 1_000; taken += size) {
      withdraw();
    }
    forgetWhatTheLastReleaseDidNotSave();
    take(Step.CRASH);

    goBackTo(withOneBatch, Set.of());
    take(Step.CRASH);

    assertThat(FirewallLog.stored(store)).filteredOn(line -> line >= 512).isEmpty();
    assertThat(store.head().heldRecords()).isBetween(1L, 150L);
    assertThat(store.hasLostLogs()).isFalse();
    store.settleHeld(new HeldSelection(null, null), true);
    assertThat(FirewallLog.stored(store))
        .doesNotHaveDuplicates()
        .containsAll(IntStream.range(0, 512).boxed().toList());
  }

  private void followConnections(int count) throws Exception {
    String line =
        """
        {"ts":1799000000.%d,"id.orig_h":"::1","id.orig_p":%<d,"id.resp_h":"::2","id.resp_p":22,"proto":"tcp",\
        "orig_pkts":1,"orig_ip_bytes":60,"resp_pkts":2,"resp_ip_bytes":90}
        """;
    Files.writeString(live, IntStream.range(0, count).mapToObj(line::formatted).collect(joining()));
    follow(LogFormat.ZEEK);
  }

  private void restoreAfterAFormer(Step removal) throws Exception {
    takeAsTheLastRelease(removal);
    removedLinesStayOutAndOthersStayIn(
        List.of(Step.CRASH, Step.RESTORE, Step.RENAME, Step.LOSE_DISK));
  }

  private void takeAsTheLastRelease(Step removal) throws Exception {
    take(removal);
    forgetWhatTheLastReleaseDidNotSave();
  }

  private void forgetWhatTheLastReleaseDidNotSave() throws IOException {
    Path journal = top.resolve("marks/withdrawals");
    var saved = SavedWithdrawals.parseFrom(Files.readAllBytes(journal)).toBuilder();
    saved
        .getWithdrawalsBuilderList()
        .forEach(each -> each.clearAtMillis().clearBars().clearChecksum().clearRows());
    Files.write(journal, saved.build().toByteArray());
  }

  @ParameterizedTest
  @EnumSource(names = {"ERASE", "WITHDRAW"})
  void aRemovalThatTheLastReleaseRepeatedGetsItsBarsAgain(Step removal) throws Exception {
    take(removal);
    Path journal = top.resolve("marks/withdrawals");
    byte[] whole = Files.readAllBytes(journal);
    var understood = SavedWithdrawals.parseFrom(whole).toBuilder();
    understood.getWithdrawalsBuilder(0).clearBars().clearChecksum();
    Files.write(journal, understood.build().toByteArray());
    goBackTo(copy(backup), backedUp);
    Files.write(journal, whole);

    removedLinesStayOutAndOthersStayIn(List.of(Step.CRASH));
  }

  @Test
  void withdrawnLinesStayOutOnceTheirDeviceHasAName() throws Exception {
    take(Step.WITHDRAW);
    device = "east";
    removedLinesStayOutAndOthersStayIn(
        List.of(Step.RESTORE, Step.WRITE, Step.WITHDRAW, Step.LOSE_DISK));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void butAnotherDevicesEqualLinesAreNotLost(boolean isFirstStillFollowed) throws Exception {
    take(Step.WITHDRAW);
    if (isFirstStillFollowed) {
      followed.claim(LogFormat.NETFILTER, live);
    }
    Path west = Files.writeString(top.resolve("west.log"), FirewallLog.lines("west", 0, 6));
    live = Files.write(west, Files.readAllLines(live).subList(6, 12), APPEND);
    device = "west";

    take(Step.RESTORE);

    assertThat(FirewallLog.stored(store)).hasSize(isFirstStillFollowed ? 18 : 12);
    assertThat(store.head().heldRecords()).isEqualTo(isFirstStillFollowed ? 0 : 6);
  }

  @Test
  void aWithdrawnCutLineStaysOutWhenItGrows() throws Exception {
    String line = FirewallLog.line("gate", 12, 12).strip() + " URGP=0";
    Files.writeString(live, line, APPEND);
    take(Step.CRASH);
    assertThat(store.withdraw(Withdrawal.ofBatches(List.of(lastBatch()))).withdrawnRows()).isOne();
    Files.writeString(live, " MARK=0x1\n", APPEND);
    lines++;

    removedLinesStayOutAndOthersStayIn(List.of(Step.WRITE, Step.RESTORE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void linesThatWereStoredWithoutHashesStayOut(boolean hasTwin) throws Exception {
    take(Step.BACK_UP);
    Files.writeString(live, hasTwin ? FirewallLog.line("gate", 11, 11) : "", APPEND);
    take(Step.WRITE);
    store.close();
    try (var database =
            DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("logs.duckdb"));
        var statement = database.createStatement()) {
      statement.execute(
          "DELETE FROM record_hashes; INSERT INTO upgrade SELECT max(sequence), 0 FROM ledger");
    }
    open(folder);

    take(Step.WITHDRAW);
    take(Step.RESTORE);

    assertThat(FirewallLog.stored(store)).isEqualTo(IntStream.range(0, 12).boxed().toList());
    assertThat(store.head().heldRecords()).isEqualTo(hasTwin ? 1 : 0);
  }

  @Test
  void withdrawnLinesAreHeldOnceTheirDeviceHasAnotherName() throws Exception {
    device = "east";
    removedLinesStayOutAndOthersStayIn(List.of(Step.BACK_UP, Step.WRITE, Step.WITHDRAW));
    device = "edge";

    removedLinesStayOutAndOthersStayIn(List.of(Step.RESTORE, Step.WRITE));
  }

  @Test
  void aFollowersCutLineDoesNotComeBackWhenItsWholeFormIsWithdrawn() throws Exception {
    Files.writeString(live, FirewallLog.line("gate", 12, 12).strip() + " URGP=0", APPEND);
    take(Step.CRASH);
    Files.writeString(live, " MARK=0x1\n", APPEND);
    lines++;
    take(Step.WRITE);

    removedLinesStayOutAndOthersStayIn(List.of(Step.WITHDRAW, Step.RESTORE));
  }

  @Test
  void aWithdrawalOfUnhashedLinesThatCannotBeCarriedIsReported() throws Exception {
    take(Step.BACK_UP);
    take(Step.WRITE);
    store.close();
    try (var database =
            DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("logs.duckdb"));
        var statement = database.createStatement()) {
      statement.execute(
          "DELETE FROM record_hashes; UPDATE ledger SET source = 'unhashed' WHERE source IS NOT NULL");
    }
    open(folder);
    long batch = lastBatch();
    withdraw();
    forgetWhatTheLastReleaseDidNotSave();

    for (Path disk : List.of(copy(folder), copy(backup))) {
      goBackTo(disk, Set.of());
      assertThat(store.withdrawals().uncarried())
          .containsExactly("the withdrawal of batch " + batch);
    }
    store.withdrawals().waiveUncarried();
    goBackTo(copy(folder), Set.of());
    assertThat(store.withdrawals().uncarried()).isEmpty();
  }

  @Test
  void aWithdrawalOfManyLinesIsJournalledInPartsAndRepeatedWhole() throws Exception {
    Path before = copy(folder);
    String many =
        IntStream.range(0, 150_000)
            .mapToObj(
                n ->
                    FirewallLog.line("gate", 20 + n / 100, 20)
                        .replace("SPT=20", "SPT=" + (20 + n % 100)))
            .collect(joining());
    Files.writeString(live, many, APPEND);
    long first = store.head().sequence() + 1;
    follow(LogFormat.NETFILTER);
    Path withThem = copy(folder);
    assertThat(SampleRows.count(store, Table.FIREWALL)).isEqualTo(150_012);

    store.withdraw(
        Withdrawal.ofBatches(
            LongStream.rangeClosed(first, store.head().sequence()).boxed().toList()));

    var journal = SavedWithdrawals.parseFrom(Files.readAllBytes(top.resolve("marks/withdrawals")));
    assertThat(journal.getWithdrawalsList()).hasSize(2);
    for (Path disk : List.of(before, withThem)) {
      goBackTo(disk, Set.of());
      follow(LogFormat.NETFILTER);
      assertThat(FirewallLog.stored(store)).isEqualTo(List.copyOf(expected));
      assertThat(store.withdrawals().uncarried()).isEmpty();
    }
  }

  @Test
  void aBlocklistThatTheLastReleaseWithdrewStaysOut() throws Exception {
    Path file = listWithdrawnByTheLastRelease("::1");
    assertThat(loads(file)).isFalse();
    assertThat(loadsList("::1")).isFalse();
    take(Step.RESTORE);

    assertThat(loadsList("::1")).isFalse();
    assertThat(loadsList("::3")).isTrue();
    assertThat(loadsList("::1")).isTrue();
  }

  @Test
  void aWithdrawnListThatCannotBeToldFromACorrectedOneIsReported() throws Exception {
    listWithdrawnByTheLastRelease("::1");
    assertThat(store.withdrawals().uncarried()).hasSize(1);
    take(Step.RESTORE);

    assertThat(store.withdrawals().uncarried()).singleElement().asString().contains("withdrawal");
  }

  @Test
  void aWithdrawnListFromAFeedIsReported() throws Exception {
    BlocklistFeed feed = new BlocklistFeed(URI.create("http://localhost/"), Duration.ZERO, top);
    List<Path> files = List.of(feed.copy());
    MoreFiles.createParentDirectories(feed.copy());
    withdrawnByTheLastRelease(Files.writeString(feed.copy(), "::1\n"));
    for (int start = 0; start < 2; start++) {
      BlocklistLoader loader = new BlocklistLoader(files, store, new SourceStatus("lists"));
      loader.use(files, List.of(feed));
      loader.step();
      loader.step();
      goBackTo(copy(folder), Set.of());
      assertThat(store.withdrawals().uncarried()).singleElement().asString().contains("withdrawal");
    }
  }

  @Test
  void butAnotherInItsFileIsLoaded() throws Exception {
    assertThat(loads(Files.writeString(listWithdrawnByTheLastRelease("::1"), "::3\n"))).isTrue();
  }

  private Path listWithdrawnByTheLastRelease(String network) throws Exception {
    return withdrawnByTheLastRelease(Files.writeString(top.resolve("former list"), network + "\n"));
  }

  private Path withdrawnByTheLastRelease(Path file) throws Exception {
    loadsList("::2");
    loads(file);
    long batch = store.head().blocklistSequence();
    store.withdraw(Withdrawal.ofBatches(List.of(batch)));
    forgetWhatTheLastReleaseDidNotSave();
    restartAfter("DELETE FROM bars; DELETE FROM blocklist WHERE batch = " + batch);
    return file;
  }

  private void restartAfter(String change) throws Exception {
    store.close();
    try (var database =
            DriverManager.getConnection("jdbc:duckdb:" + folder.resolve("logs.duckdb"));
        var statement = database.createStatement()) {
      statement.execute(change);
    }
    open(folder);
  }

  @Test
  void droppedRecordsAreNotReleasedFromABackupThatStillHoldsThem() throws Exception {
    IpAddress address = IpAddress.parse("::7");
    Flow row = new Flow(System.currentTimeMillis(), 5, address, address, 1, 2, 6, 1, 1, null);
    HoldCause cause = HoldCause.UNMATCHED_MAPPING;
    remark(new HeldRecord(cause, "one", "text", List.of(row)));
    take(Step.BACK_UP);
    store.settleHeld(new HeldSelection(null, cause), false);
    take(Step.RESTORE);
    remark(new Settlement(cause, "one", true));

    assertThat(SampleRows.count(store, Table.FLOWS)).isZero();
  }

  @Test
  void aRepeatedDropSparesTheRecordsThatItsOriginalNeverSaw() throws Exception {
    HoldCause cause = HoldCause.POSSIBLY_CUT;
    remark(new HeldRecord(cause, "", "dropped", List.of()));
    take(Step.BACK_UP);
    remark(new HeldRecord(cause, "", "unseen", List.of()));
    take(Step.RESTORE);
    store.settleHeld(new HeldSelection(null, null), false);

    for (Step step : List.of(Step.UNDO_RESTORE, Step.CRASH)) {
      take(step);
      assertThat(store.held()).map(HeldGroup::example).containsExactly("unseen");
      assertThat(store.head().heldRecords()).isOne();
      assertThat(store.hasLostLogs()).isFalse();
    }
  }

  @Test
  void droppedLinesStayOutWhenTheirFileIsReadAgain() throws Exception {
    live = top.resolve("table.json");
    options = options.withColumns(ColumnMapping.of(Map.of("src_port", "rare")));
    String line =
        """
        {"ts":"2027-01-03T20:00:0%dZ","src_ip":"::1","dst_ip":"::2","proto":6,"bytes":1,"packets":1%s}
        """;
    Files.writeString(live, String.format(line, 0, ""));
    follow(LogFormat.JSONL);
    assertThat(store.head().heldRecords()).isOne();
    store.settleHeld(new HeldSelection(null, null), false);
    Files.writeString(live, String.format(line, 1, ",\"rare\":5"), APPEND);

    for (Path each : List.of(folder, backup)) {
      goBackTo(copy(each), Set.of());
      follow(LogFormat.JSONL);
      assertThat(SampleRows.count(store, Table.FLOWS)).isOne();
      assertThat(store.head().heldRecords()).isEqualTo(each.equals(backup) ? 1 : 0);
      new Importer(LogFormat.JSONL, new LocalSite(store), _ -> {}).read(live, options);
      assertThat(SampleRows.count(store, Table.FLOWS) + store.head().heldRecords()).isEqualTo(2);
    }
  }

  @Test
  void droppingCopiesDoesNotBarTheirOriginals() throws Exception {
    Path original = live;
    live = Files.writeString(top.resolve("kern.log"), "");
    take(Step.CRASH);
    Files.writeString(live, FirewallLog.line("gate", 9, 9) + FirewallLog.line("gate", 11, 11));
    take(Step.CRASH);
    store.settleHeld(new HeldSelection(null, HoldCause.REPEATED_RECORDS), false);
    live = original;
    removedLinesStayOutAndOthersStayIn(List.of(Step.RESTORE, Step.LOSE_DISK));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDraftLiftsABarOnlyIfItsListWasCommitted(boolean wasCommitted) throws Exception {
    for (String network : List.of("::4", "::1")) {
      loadsList("::2");
      loadsList(network);
      store.withdraw(Withdrawal.ofBatches(List.of(store.head().blocklistSequence())));
    }
    Path journal = top.resolve("marks/withdrawals");
    byte[] barring = Files.readAllBytes(journal);
    Path uncommitted = copy(folder);
    loadsList("::3");
    Files.move(journal, top.resolve("marks/withdrawals.next"));
    Files.write(journal, barring);

    goBackTo(wasCommitted ? copy(folder) : copy(uncommitted), Set.of());
    goBackTo(uncommitted, Set.of());

    assertThat(loadsList("::1")).isEqualTo(wasCommitted);
  }

  @Test
  void withdrawingCopiesDoesNotBarTheirOriginals() throws Exception {
    Path original = live;
    live = Files.copy(live, top.resolve("kern.log"));
    take(Step.CRASH);
    store.withdraw(new Withdrawal.OfBatches(ImmutableSortedSet.of(store.head().sequence()), true));
    live = original;
    removedLinesStayOutAndOthersStayIn(List.of(Step.RESTORE));
  }

  @Test
  void anErasureReachesACollectorAfterARestore() throws Exception {
    IpAddress address = IpAddress.parse("::7");
    long start = System.currentTimeMillis() - 1_000;
    erase();
    take(Step.RESTORE);
    try (RowQueue queue = new RowQueue(store, new SourceStatus("netflow"), LogFormat.NETFLOW)) {
      queue.row(new Flow(start, 5, address, address, 1, 2, 6, 1, 1, null));
    }
    assertThat(SampleRows.count(store, Table.FLOWS)).isZero();
  }

  @Test
  void aWithdrawalReachesItsLinesInAnotherBackupsBatch() throws Exception {
    take(Step.WRITE);
    Path newer = copy(folder);
    take(Step.RESTORE);
    take(Step.WITHDRAW);
    goBackTo(newer, Set.of());
    assertThat(FirewallLog.stored(store)).isEqualTo(List.copyOf(expected)).hasSize(6);
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "ERASE", "WITHDRAW"})
  void andInABatchThatHasOtherLinesToo(Step later) throws Exception {
    take(Step.LOSE_DISK);
    Path withOneBatch = copy(folder);
    take(Step.RESTORE);
    take(Step.WITHDRAW);
    take(later);

    goBackTo(withOneBatch, Set.of());

    removedLinesStayOutAndOthersStayIn(List.of(Step.CRASH, Step.WITHDRAW, Step.IMPORT));
  }

  @Test
  void releasedRowsStayOutOfABackupThatStillHoldsThem() throws Exception {
    IpAddress address = IpAddress.parse("::7");
    Flow row = new Flow(System.currentTimeMillis(), 5, address, address, 1, 2, 6, 1, 1, null);
    HoldCause cause = HoldCause.UNMATCHED_MAPPING;
    remark(
        new HeldRecord(cause, "one", "text", List.of(row)),
        new HeldRecord(cause, "other", "text", List.of(row)));
    take(Step.BACK_UP);
    remark(new Settlement(cause, "one", true));
    Withdrawal released = Withdrawal.ofBatches(List.of(store.head().sequence()));
    assertThat(store.withdraw(released).withdrawnRows()).isOne();

    take(Step.RESTORE);
    remark(new Settlement(cause, "one", true));

    assertThat(SampleRows.count(store, Table.FLOWS)).isZero();
    assertThat(store.head().heldRecords()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseThatACollectorHasReadAgain(boolean isTheirs) throws Exception {
    IpAddress address = IpAddress.parse("::7");
    Flow row = new Flow(System.currentTimeMillis(), 5, address, address, 1, 2, 6, 1, 1, null);
    remark(new HeldRecord(HoldCause.MISSING_OPTIONS, "one", "text", List.of(row)));
    take(Step.BACK_UP);
    store.transact(
        null,
        reading -> {
          var taken = reading.takeHeldRaw(new HeldSelection(null, null), List.of("one"), 9);
          reading.append(
              LogBatch.of(
                  Table.FLOWS,
                  List.of(
                      new Flow(
                          System.currentTimeMillis(), 5, address, address, 3, 4, 6, 1, 1, null))));
          reading.releaseInNextBatch(taken);
          reading.append(LogBatch.of(Table.FLOWS, List.of(row)));
        });
    store.withdraw(Withdrawal.ofBatches(List.of(store.head().sequence() - (isTheirs ? 0 : 1))));

    take(Step.RESTORE);

    assertThat(store.head().heldRecords()).isEqualTo(isTheirs ? 0 : 1);
  }

  private void remark(Remark... remarks) throws IOException {
    store.append(LogBatch.of(Table.FLOWS, List.of()).withRemarks(List.of(remarks)));
  }

  @ParameterizedTest
  @EnumSource(names = {"CRASH", "BACK_UP"})
  void aBlocklistsBarStaysLiftedAfterARestore(Step whileBarred) throws Exception {
    for (int round = 0; round < 2; round++) {
      assertThat(loadsList("::2")).isTrue();
      assertThat(loadsList("::1")).isTrue();
      store.withdraw(Withdrawal.ofBatches(List.of(store.head().blocklistSequence())));
      take(whileBarred);
      take(Step.RESTORE);
      assertThat(loadsList("::1")).isFalse();
      assertThat(loadsList("::3")).isTrue();
      take(Step.RESTORE);
      assertThat(loadsList("::1")).isTrue();
    }
  }

  private boolean loadsList(String network) throws IOException {
    return loads(Files.writeString(Files.createTempFile(top, "list", ""), network + "\n"));
  }

  private boolean loads(Path file) throws IOException {
    long before = store.head().blocklistSequence();
    BlocklistLoader loader = new BlocklistLoader(List.of(file), store, new SourceStatus("lists"));
    loader.step();
    loader.step();
    return store.head().blocklistSequence() > before;
  }

  @Test
  void anImportDoesNotCallErasedRowsStored() throws Exception {
    take(Step.ERASE);
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});

    importer.read(live, Findings.OPTIONS);

    assertThat(importer.tally().summary()).contains("8 already stored", "4 left out as erased");
  }

  @Test
  void aFailedImportReliesOnNoBatch() throws Exception {
    Path file =
        Files.writeString(
            top.resolve("old.log"), FirewallLog.lines("old", 100, 120).replace("Z ", " "));
    Importer importer = new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {});
    new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {}).read(file, Findings.OPTIONS);
    importer.read(
        file, new LineOptions(Findings.OPTIONS.clock().withZone(ZoneOffset.ofHours(1)), "drop"));
    assertThat(importer.changedRecords()).isEqualTo(20);
    assertThat(store.withdraw(Withdrawal.ofBatches(List.of(lastBatch()))).withdrawnRows())
        .isEqualTo(20);
  }

  @Test
  void aRepeatSparesTheHeldCopiesThatItsOriginalDid() throws Exception {
    live = Files.writeString(top.resolve("kern.log"), "");
    take(Step.CRASH);
    Files.writeString(live, FirewallLog.line("gate", 9, 9) + FirewallLog.line("gate", 11, 11));
    take(Step.CRASH);
    take(Step.BACK_UP);
    take(Step.WITHDRAW);
    assertThat(store.head().heldRecords()).isEqualTo(2);
    take(Step.RESTORE);
    assertThat(store.head().heldRecords()).isEqualTo(2);
  }

  @Test
  void anErasureOutlastsTheLimitOnSize() throws Exception {
    take(Step.ERASE);
    store.withdraw(new Withdrawal.Before(store.head().newestRecord().orElseThrow() + 1_000));
    take(Step.IMPORT);
    assertThat(FirewallLog.stored(store)).isEqualTo(List.copyOf(expected));
  }

  @ParameterizedTest
  @CsvSource({"true, IMPORT", "true, LOSE_DISK", "false, LOSE_DISK"})
  void anErasureReachesWhatHadBeenDroppedBeforeIt(boolean bySize, Step then) throws Exception {
    if (bySize) {
      store.withdraw(new Withdrawal.Before(store.head().newestRecord().orElseThrow() + 1_000));
    } else {
      new Retention(store, Duration.ZERO, OptionalLong.empty()).apply(System.currentTimeMillis());
    }
    assertThat(FirewallLog.stored(store)).isEmpty();
    take(Step.WRITE);
    take(Step.ERASE);
    take(then);
    take(Step.WRITE);
    take(Step.IMPORT);
    assertThat(FirewallLog.stored(store)).isEqualTo(List.copyOf(expected));
    assertThat(store.head().heldRecords()).isEqualTo(4);
  }

  @Test
  void butNotALaterLineThatHasItsFilesDate() throws Exception {
    store.withdraw(new Withdrawal.Before(store.head().newestRecord().orElseThrow() + 1_000));
    erase();
    Instant date = Instant.ofEpochSecond(1_799_000_060);
    Path file = top.resolve("later.log");
    Files.writeString(file, FirewallLog.line("gate", 60, 60).replace("SRC=::1", "SRC=::7"));
    Files.setLastModifiedTime(file, FileTime.from(date));
    new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {})
        .read(file, new LineOptions(Clock.fixed(date, ZoneOffset.UTC), null));
    assertThat(FirewallLog.stored(store)).containsExactly(60);
  }

  @Test
  void anErasureReachesWhatWaitsInACollector() throws Exception {
    IpAddress address = IpAddress.parse("::7");
    long now = System.currentTimeMillis();
    try (RowQueue queue = new RowQueue(store, new SourceStatus("netflow"), LogFormat.NETFLOW)) {
      erase();
      for (long time : new long[] {now - 1_000, now + 60_000}) {
        queue.row(new Flow(time, 5, address, address, 1, 2, 6, 1, 1, null));
      }
    }
    assertThat(SampleRows.count(store, Table.FLOWS)).isOne();
  }

  private void take(Step step) throws Exception {
    switch (step) {
      case WRITE -> write();
      case ERASE -> {
        erase();
        IntStream.range(0, lines)
            .filter(line -> line % 3 == 1)
            .forEach(line -> remove(line, expected.contains(line) ? erased : withdrawn));
      }
      case WITHDRAW -> withdraw();
      case IMPORT -> {
        new Importer(LogFormat.NETFILTER, new LocalSite(store), _ -> {})
            .read(live, Findings.OPTIONS);
        IntStream.range(0, lines).filter(line -> !erased.contains(line)).forEach(expected::add);
      }
      case RENAME ->
          live = Files.move(live, Files.createTempDirectory(top, "logs").resolve("fw.log"));
      case BACK_UP -> {
        backup = copy(folder);
        backedUp.clear();
        backedUp.addAll(expected);
      }
      case RESTORE -> goBackTo(copy(backup), backedUp);
      case UNDO_RESTORE -> goBackTo(formerFolder, Set.copyOf(leftBehind));
      case LOSE_DISK -> goBackTo(Files.createTempDirectory(top, "empty"), Set.of());
      case CRASH -> goBackTo(copy(folder), Set.copyOf(expected));
      case ERASE_WITHOUT_JOURNAL -> {
        Path away = Files.move(top.resolve("marks"), top.resolve("away"));
        assertThatThrownBy(this::erase).hasMessageContaining("Nothing was withdrawn");
        Files.move(away, top.resolve("marks"));
      }
    }
    follow(LogFormat.NETFILTER);
  }

  private void follow(LogFormat format) throws Exception {
    try (FileFollower follower =
        new FileFollower(
            live, followed, format, options, store, new SourceStatus("follower"), Duration.ZERO)) {
      follower.nameDevice(device);
      ChangedFilesTest.drain(follower);
      follower.takeLastLine();
    }
  }

  private void write() throws IOException {
    for (int end = lines + 6; lines < end; lines++) {
      String line = FirewallLog.line("gate", lines, lines);
      Files.writeString(
          live, lines % 3 == 1 ? line.replace("SRC=::1", "SRC=::7") : line, CREATE, APPEND);
      expected.add(lines);
    }
  }

  private void erase() throws IOException {
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("::7")));
  }

  private void withdraw() throws Exception {
    if (!expected.isEmpty()) {
      long batch = lastBatch();
      select("if(batch = %d, src_port, -1)".formatted(batch))
          .forEach(line -> remove(Integer.parseInt(line), withdrawn));
      store.withdraw(new Withdrawal.OfBatches(ImmutableSortedSet.of(batch), true));
    }
  }

  private void remove(int line, Set<Integer> removed) {
    removed.add(line);
    expected.remove(line);
    backedUp.remove(line);
    leftBehind.remove(line);
  }

  private long lastBatch() throws Exception {
    return Long.parseLong(select("max(batch)").getFirst());
  }

  private List<String> select(String column) throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, column, Table.FIREWALL);
    }
  }

  private Path copy(Path from) throws IOException {
    Path copy = Files.createTempDirectory(top, "copy");
    HotCopy.take(from, (name, content) -> Files.copy(content, copy.resolve(name)));
    return copy;
  }

  private void goBackTo(Path other, Set<Integer> itsLines) throws IOException {
    store.close();
    formerFolder = folder;
    leftBehind.clear();
    leftBehind.addAll(expected);
    open(other);
    expected.removeAll(withdrawn);
    expected.addAll(itsLines);
  }

  private void open(Path other) throws IOException {
    folder = other;
    store = SiteStore.open(folder, "site");
    store.withdrawals().open(top.resolve("marks/withdrawals"));
  }
}
