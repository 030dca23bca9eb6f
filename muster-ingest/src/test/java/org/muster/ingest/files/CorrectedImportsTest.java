package org.muster.ingest.files;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.stored;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Clock;
import java.time.Duration;
import java.time.ZoneId;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SflowDatagrams;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.progress.Admitted;
import org.muster.ingest.progress.BlocklistNotes;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.progress.ReplacementIntake;
import org.muster.ingest.progress.ReplacementPart;
import org.muster.ingest.progress.ShippedRecords;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.HoldCause;
import org.muster.store.batches.Origin;
import org.muster.store.batches.Withdrawal;
import org.muster.store.quarantine.HeldGroup;
import org.muster.store.reading.Head;
import org.muster.store.writing.WithdrawalMessages.SavedWithdrawals;

/** An import can be tried, undone and replaced. */
class CorrectedImportsTest {
  private static final String CUT_TABLE =
      "ts,src_ip,dst_ip,proto,packets,bytes\n2027-01-03T00:00:00Z,::1,::2,6,1,12";

  @TempDir Path folder;
  private SiteStore store;
  private LogFormat format = LogFormat.NETFILTER;
  private String zone = "UTC";
  private ColumnMapping columns = ColumnMapping.NONE;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void aDryRunCountsAsTheImportDoesAndChangesNothing() throws Exception {
    load(lines(0, 100), false);
    Head before = store.head();
    String file = lines(0, 110) + lines(50, 51).replace("SYN", "ACK") + "a line with SRC=\n";
    Importer tried = load(file, true);
    assertThat(store.head()).isEqualTo(before);
    assertThat(stored(store)).hasSize(100);
    assertThat(tried.tally().summary())
        .startsWith("11 rows stored; 100 already")
        .isEqualTo(load(file, false).tally().summary());
  }

  @Test
  void anUndoneFileCanBeImportedAgainThoughAnotherCopiedItsLines() throws Exception {
    Importer first = load(lines(0, 100), false);
    load(lines(0, 150), false);
    store.withdraw(new Withdrawal.OfImport(first.id(), true));
    assertThat(stored(store)).hasSize(50);
    load(lines(0, 100), false);
    assertThat(stored(store)).hasSize(150).doesNotHaveDuplicates();
    assertThat(held(store)).isZero();
  }

  @ParameterizedTest(name = "lines {0} to {1}")
  @CsvSource({"0, 100", "0, 150", "20, 30", "50, 150"})
  void anImportIsNotUndoneWhileAnotherReliesOnItsLines(int from, int to) throws Exception {
    Importer first = load(lines(0, 100), false);
    Importer second = load(lines(from, to), false);
    store.close();
    open();
    assertThatThrownBy(() -> undo(first)).hasMessageContaining(second.id());
    assertThat(stored(store)).hasSize(Math.max(100, to)).doesNotHaveDuplicates();
    undo(second);
    assertThat(stored(store)).hasSize(100);
    undo(first);
    assertThat(stored(store)).isEmpty();
  }

  @Test
  void norIfTheOthersLinesWereHeldAndThenDroppedAsCopies() throws Exception {
    Importer first = load(lines(0, 100), false);
    Importer second = load(lines(200, 201) + lines(50, 53) + lines(201, 202), false);
    store.settleHeld(new HeldSelection(null, null), false);
    assertThatThrownBy(() -> undo(first)).hasMessageContaining(second.id());
  }

  @Test
  void aRefusedUndoingStillReliesOnEarlierImports() throws Exception {
    Importer first = load(lines(0, 100), false);
    Importer second = load(lines(50, 200), false);
    load(lines(150, 300), false);
    assertThatThrownBy(() -> undo(second)).hasMessageContaining("Nothing was undone");
    assertThatThrownBy(() -> undo(first)).hasMessageContaining(second.id());
  }

  @Test
  void aCutLineComesBackWithItsOldValueAndCanGrowAgain() throws Exception {
    format = LogFormat.CSV;
    Importer first = load(CUT_TABLE, false);
    Importer second = load(CUT_TABLE + "3", false);
    Importer third = load(CUT_TABLE + "34\n", false);
    undo(second);
    assertThat(bytes()).containsExactly("1234");
    undo(third);
    assertThat(bytes()).containsExactly("12");
    Importer again = load(CUT_TABLE + "35\n", false);
    undo(first);
    assertThat(bytes()).containsExactly("1235");
    undo(again);
    assertThat(bytes()).isEmpty();
  }

  @Test
  void aCutLineThatCameBackIsStillShared() throws Exception {
    format = LogFormat.CSV;
    Importer first = load(CUT_TABLE, false);
    Importer copy = load(CUT_TABLE, false);
    undo(load(CUT_TABLE + "3\n", false));
    assertThatThrownBy(() -> undo(first)).hasMessageContaining(copy.id());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anErasedCutLineDoesNotComeBack(boolean erasedFirst) throws Exception {
    format = LogFormat.CSV;
    load(CUT_TABLE, false);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse(erasedFirst ? "::2" : "::3")));
    Importer grown = load(CUT_TABLE + "3\n", false);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse(erasedFirst ? "::3" : "::2")));
    assertThat(bytes()).isEmpty();
    if (!erasedFirst) {
      undo(grown);
    }
    load(CUT_TABLE, false);
    assertThat(bytes()).isEmpty();
  }

  @Test
  void aReplacedCutLineDoesNotComeBackInItsOldZone() throws Exception {
    load(lines(0, 10).strip() + " U", false);
    zone = "Asia/Tokyo";
    Importer corrected = replace(lines(0, 10).strip() + " URGP=0\n", new LocalSite(store));
    assertThat(hours()).isEqualTo(nCopies(10, "9"));
    undo(corrected);
    assertThat(hours()).isEmpty();
  }

  @Test
  void aBackupFromBeforeALineGrewKeepsTheCutLine() throws Exception {
    format = LogFormat.CSV;
    load(CUT_TABLE, false);
    store.close();
    Path backup = Files.createDirectory(folder.resolve("backup"));
    Files.copy(folder.resolve("store/logs.duckdb"), backup.resolve("logs.duckdb"));
    open();
    store.withdrawals().open(folder.resolve("withdrawals"));
    load(CUT_TABLE + "3\n", false);
    store.close();
    store = SiteStore.open(backup, "site");
    store.withdrawals().open(folder.resolve("withdrawals"));
    assertThat(bytes()).containsExactly("12");
  }

  @Test
  void aBlocklistIsWithdrawnThoughItsHeldEntryHasBeenStored() throws Exception {
    format = LogFormat.BLOCKLIST;
    load("192.0.2.13\n", false);
    load("10.0.0.0/8\n192.0.2.1", false);
    long mistake = store.head().sequence();
    FirewallLog.storeHeld(store);

    store.withdraw(Withdrawal.ofBatches(List.of(mistake)));
    assertThat(SampleRows.count(store, Table.BLOCKLIST)).isOne();
  }

  @Test
  void aBlocklistComesBackWithItsHeldEntry() throws Exception {
    format = LogFormat.BLOCKLIST;
    load("10.0.0.0/8\n192.0.2.13\n", false);
    load("10.0.0.0/8\n192.0.2.1", false);
    load("172.16.0.0/12\n", false);
    assertThat(held(store)).isZero();
    store.withdraw(Withdrawal.ofBatches(List.of(store.head().sequence())));
    assertThat(held(store)).isOne();
    FirewallLog.storeHeld(store);
    assertThat(SampleRows.count(store, Table.BLOCKLIST)).isEqualTo(2);
  }

  private List<String> bytes() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, "bytes", Table.FLOWS);
    }
  }

  @Test
  void everySnapshotHasAllTheOldRowsOrAllTheNew() throws Exception {
    load(severalBatches(), false);
    zone = "Asia/Tokyo";
    FutureTask<Importer> replaced =
        new FutureTask<>(() -> replace(severalBatches(), new LocalSite(store)));
    Thread.ofPlatform().start(replaced);
    Set<List<String>> seen = new HashSet<>();
    while (!replaced.isDone()) {
      seen.add(hours());
    }
    assertThat(replaced.get().withdrawnRows()).isEqualTo(400);
    assertThat(seen).isSubsetOf(List.of(nCopies(400, "18"), nCopies(400, "9")));
    assertThat(hours()).isEqualTo(nCopies(400, "9"));
  }

  @Test
  void aReplacementThatFailsInItsLastBatchLeavesTheOldRows() throws Exception {
    load(severalBatches(), false);
    Head before = store.head();
    zone = "Asia/Tokyo";
    assertThatThrownBy(() -> replace(severalBatches(), new SpoilingSite(new LocalSite(store))))
        .hasMessageContaining("its kind is malformed");
    assertThat(store.head()).isEqualTo(before);
    assertThat(hours()).isEqualTo(nCopies(400, "18"));
    store.close();
    open();
    assertThat(hours()).isEqualTo(nCopies(400, "18"));
    replace(severalBatches(), new LocalSite(store));
    assertThat(hours()).isEqualTo(nCopies(400, "9"));
  }

  @Test
  void aReplacementThatIsCutShortTakesNoRows() throws Exception {
    load(lines(0, 100), false);
    Head before = store.head();
    ByteString.Output request = ByteString.newOutput();
    ReplacementPart part = ReplacementPart.newBuilder().addDifferingBatches(1).build();
    request.write(part.getSerializedSize() + 9);
    part.writeTo(request);
    ByteSource cut = ByteSource.wrap(request.toByteString().toByteArray());
    assertThatThrownBy(() -> ReplacementIntake.take(store, cut)).hasMessageContaining("cut short");
    assertThat(store.head()).isEqualTo(before);
  }

  @Test
  void aBackupFromBeforeAReplacementLosesTheOldRows() throws Exception {
    load(lines(0, 100), false);
    store.close();
    Path backup = Files.createDirectory(folder.resolve("backup"));
    Files.copy(folder.resolve("store/logs.duckdb"), backup.resolve("logs.duckdb"));
    open();
    store.withdrawals().open(folder.resolve("withdrawals"));
    zone = "Asia/Tokyo";
    replace(lines(0, 100), new LocalSite(store));
    store.close();
    store = SiteStore.open(backup, "site");
    store.withdrawals().open(folder.resolve("withdrawals"));
    assertThat(hours()).isEmpty();
    load(lines(0, 100), false);
    assertThat(hours()).isEqualTo(nCopies(100, "9"));
  }

  /** Ends a replacement with a malformed batch. */
  private record SpoilingSite(LocalSite site) implements Importer.Site {
    @Override
    public Admitted replace(Path request) throws IOException {
      ReplacementPart spoilt;
      try (InputStream in = Files.newInputStream(request)) {
        RecordBatch first = ReplacementPart.parseDelimitedFrom(in).getRecords();
        spoilt = ReplacementPart.newBuilder().setRecords(first.toBuilder().clearKind()).build();
      }
      try (OutputStream out = Files.newOutputStream(request, StandardOpenOption.APPEND)) {
        spoilt.writeDelimitedTo(out);
      }
      return site.replace(request);
    }

    @Override
    public Admitted send(RecordBatch batch) throws IOException {
      return site.send(batch);
    }

    @Override
    public Map<String, String> positions(Collection<String> names) throws IOException {
      return site.positions(names);
    }

    @Override
    public void replaceBlocklist(byte[] csv, BlocklistNotes notes) throws IOException {
      site.replaceBlocklist(csv, notes);
    }
  }

  @Test
  void anotherZoneIsNoticedAndReplacesOnlyThatFilesRows() throws Exception {
    load(lines(0, 60), false);
    load(lines(0, 100), false);
    load(lines(200, 201), false);
    assertThat(load(lines(0, 100), true).batchesToReplace()).isEmpty();
    zone = "Asia/Tokyo";
    assertThat(load(lines(0, 100), false).changedRecords()).isEqualTo(100);
    assertThat(hours()).containsOnly("18");
    store.withdraw(
        new Withdrawal.OfBatches(
            ImmutableSortedSet.copyOf(load(lines(0, 100), true).batchesToReplace()), true));
    assertThat(load(lines(0, 100), false).changedRecords()).isZero();
    assertThat(hours()).hasSize(101).containsOnly("9", "18").containsOnlyOnce("18");
  }

  @Test
  void rowsThatWereHeldAndThenStoredAreNotReplaced() throws Exception {
    load(lines(0, 100), false);
    load(lines(99, 200), false);
    FirewallLog.storeHeld(store);
    zone = "Asia/Tokyo";
    assertThatThrownBy(load(lines(99, 200), true)::batchesToReplace).hasMessageContaining("held");
  }

  @Test
  void aStoredFileIsKnownInAnotherZoneFarIntoAJoinedOne() throws Exception {
    joinAStoredFileInAnotherZone(200);
  }

  @Test
  void theEndOfAStoredFileIsKnownInAnotherZoneFarIntoAJoinedOne() throws Exception {
    joinAStoredFileInAnotherZone(350);
  }

  @ParameterizedTest(name = "{0}, and then {1}")
  @CsvSource({"Asia/Kathmandu, America/St_Johns", "-11:00, Australia/Sydney", "+00:07, UTC"})
  void aFewStoredLinesAreKnownInAnotherZoneAmidALaterBatch(String first, String second)
      throws Exception {
    zone = first;
    load(lines(200, 400), false);
    store.close();
    open();
    zone = second;
    String padded = lines(0, 200).replace("\n", " NOTE=" + "x".repeat(50_000) + "\n");
    load(padded + lines(350, 353) + lines(400, 410), false);
    assertThat(stored(store)).hasSize(410).doesNotHaveDuplicates();
    assertThat(held(store)).isEqualTo(3);
    assertThatThrownBy(
            load(lines(0, 1) + lines(360, 363) + lines(410, 411), true)::batchesToReplace)
        .hasMessageContaining("Import the whole file");
  }

  @Test
  void theEndOfAStoredTableIsKnownUnderAnotherMappingFarIntoAJoinedOne() throws Exception {
    format = LogFormat.JSONL;
    columns = ColumnMapping.of(Map.of("ts", "seen"));
    load(table(200, 400), false);
    columns = ColumnMapping.of(Map.of("ts", "saved"));
    load(table(0, 200) + table(350, 400), false);
    assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(400);
  }

  private static String table(int from, int to) {
    StringBuilder text = new StringBuilder();
    for (int port = from; port < to; port++) {
      text.append(
          """
          {"seen": "2027-01-03T01:00:00Z", "saved": "2027-01-03T05:43:21Z", "src_ip": "192.0.2.1", \
          "dst_ip": "192.0.2.2", "proto": 6, "src_port": %d, "packets": 1, "bytes": 60, "note": "%s"}
          """
              .formatted(port, "x".repeat(50_000)));
    }
    return text.toString();
  }

  private void joinAStoredFileInAnotherZone(int from) throws Exception {
    String padding = " NOTE=" + "x".repeat(50_000) + "\n";
    load(lines(200, 400).replace("\n", padding), false);
    zone = "Asia/Tokyo";
    String joined = (lines(0, 200) + lines(from, 400)).replace("\n", padding);
    assertThat(load(joined, false).changedRecords()).isEqualTo(400 - from);
    assertThat(stored(store)).hasSize(400).doesNotHaveDuplicates();
  }

  @Test
  void aReplacementDoesNotBringBackAnErasedAddress() throws Exception {
    String file =
        lines(0, 10)
            + lines(10, 11).replaceFirst("SRC=\\S+ DST=\\S+", "SRC=192.0.2.7 DST=192.0.2.8");
    load(file, false);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("192.0.2.7")));
    assertThat(stored(store)).hasSize(10);
    zone = "Asia/Tokyo";
    assertThatThrownBy(load(file, true)::batchesToReplace).hasMessageContaining("erased");
  }

  @Test
  void anErasedRowStaysOutInAnotherZone() throws Exception {
    Importer wrong = load(lines(0, 10), false);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("::1")));
    undo(wrong);
    zone = "Asia/Kathmandu";
    load(lines(0, 11), false);
    assertThat(stored(store)).containsExactly(10);
  }

  @Test
  void aPieceCannotReplaceTheWholeFile() throws Exception {
    load(lines(0, 100), false);
    zone = "Asia/Tokyo";
    Importer tried = load(lines(0, 99), true);
    assertThatThrownBy(tried::batchesToReplace).hasMessageContaining("Import the whole file");
  }

  @ParameterizedTest(name = "{0}, and then {1}")
  @CsvSource({
    "192.0.2.13#, 192.0.2.1, 1",
    "192.0.2.13#, 2001:db8::1, 1",
    "192.0.2.13#, 192.0.2.26, 0",
    "192.0.2.13#, 192.0.2.1#, 0",
    "192.0.2.13, 192.0.2.1, 0"
  })
  void aBlocklistsOpenLastAddressIsHeldIfTheFileUsedToEndInANewline(
      String before, String last, int inDoubt) throws Exception {
    format = LogFormat.BLOCKLIST;
    for (String end : List.of(before, last, last)) {
      load("10.0.0.0/8\n" + end.replace('#', '\n'), false);
    }
    assertThat(SampleRows.count(store, Table.BLOCKLIST)).isEqualTo(2 - inDoubt);
    assertThat(held(store)).isEqualTo(inDoubt);
    FirewallLog.storeHeld(store);
    assertThat(SampleRows.count(store, Table.BLOCKLIST)).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasedSamplesStayOutThoughTheirFileHasAnotherDate(boolean byTheLastRelease)
      throws Exception {
    Path file = Files.write(folder.resolve("sflow"), SflowDatagrams.ofASwitch());
    Importer first = new Importer(LogFormat.SFLOW, new LocalSite(store), _ -> {});
    first.read(file, options());
    first.finish();
    long samples = SampleRows.count(store, Table.FLOWS);
    IpAddress address = IpAddress.parse("10.0.0.1");
    if (byTheLastRelease) {
      var journal = SavedWithdrawals.newBuilder();
      journal.addWithdrawalsBuilder().setId(1).setAddress(ByteString.copyFrom(address.toBytes()));
      store
          .withdrawals()
          .open(Files.write(folder.resolve("withdrawals"), journal.build().toByteArray()));
    } else {
      store.withdraw(Withdrawal.ofAddress(address));
    }
    long erased = samples - SampleRows.count(store, Table.FLOWS);
    undo(first);

    Importer again = new Importer(LogFormat.SFLOW, new LocalSite(store), _ -> {});
    Clock later = Clock.offset(Clock.systemUTC(), Duration.ofSeconds(7));
    Files.setLastModifiedTime(file, FileTime.from(later.instant()));
    again.read(file, new LineOptions(Clock.fixed(later.instant(), later.getZone()), null));
    again.finish();

    assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(samples - erased);
    assertThat(held(store)).isEqualTo(erased).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedLineWithoutATimeIsNoMereRepeatIfItIsShippedAgain(boolean isKnown) throws Exception {
    IpAddress address = IpAddress.parse("::7");
    for (long arrival : new long[] {1_799_000_000_000L, 1_799_000_007_000L}) {
      Flow row = new Flow(arrival, 5, address, address, 1, 2, 6, 1, 1, null);
      ShippedRecords batch = new ShippedRecords("shipper", "", arrival, true);
      String line = isKnown || arrival % 10_000 == 0 ? "line" : "rewrapped line";
      batch.add(new FileRecord(0, line, false, List.of(row), List.of()), line, line);
      store.withdraw(Withdrawal.ofAddress(address));
      store.transact(
          null, transaction -> batch.admit(store, transaction, "", Origin.HTTP, List.of()));
    }
    assertThat(store.held())
        .extracting(HeldGroup::cause)
        .containsExactly(HoldCause.POSSIBLY_ERASED);
  }

  private static String lines(int from, int to) {
    return FirewallLog.lines("gate", from, to).replaceAll("(?m)^\\S+T(\\S+)Z", "Jan  3 $1");
  }

  private List<String> hours() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, "hour(ts)", Table.FIREWALL);
    }
  }

  private static String severalBatches() {
    return lines(0, 400).replace("\n", " NOTE=" + "x".repeat(50_000) + "\n");
  }

  private void undo(Importer importer) throws IOException {
    store.withdraw(Withdrawal.ofImport(importer.id()));
  }

  private Importer replace(String text, Importer.Site site) throws IOException {
    return LocalSite.replacing(
        new Importer(format, site, _ -> {}),
        options(),
        Files.writeString(folder.resolve("input"), text));
  }

  private LineOptions options() {
    return new LineOptions(Findings.OPTIONS.clock().withZone(ZoneId.of(zone)), null)
        .withColumns(columns);
  }

  private Importer load(String text, boolean onlyTry) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    if (onlyTry) {
      importer.onlyTry();
    }
    importer.read(Files.writeString(folder.resolve("input"), text), options());
    importer.finish();
    return importer;
  }
}
