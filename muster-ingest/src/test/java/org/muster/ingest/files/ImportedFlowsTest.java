package org.muster.ingest.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Withdrawal;
import org.muster.store.reading.Head;

/** Files of NetFlow version 9 count each byte once, however they are shared out among imports. */
class ImportedFlowsTest {
  private static final int BOOT_SECONDS = 1_799_000_000;

  // The numbers of information elements.
  private static final int BYTES = 1;
  private static final int TOTAL_BYTES = 85;
  private static final int SOURCE = 8;
  private static final int INTERFACE = 10;
  private static final int OUTPUT_INTERFACE = 14;
  private static final int DESTINATION = 12;
  private static final int END_UPTIME = 21;
  private static final int START_UPTIME = 22;
  private static final int SAMPLING_INTERVAL = 34;
  private static final int END_REASON = 136;
  private static final int START_SECONDS = 150;
  private static final int END_SECONDS = 151;
  private static final int DURATION = 161;

  private static final int GOES_ON = 2;
  private static final int ENDED = 3;

  @TempDir Path folder;
  private SiteStore store;
  private LineOptions reading = Findings.OPTIONS;
  private int sequence;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
    assertThat(store.head().heldRecords()).isZero();
  }

  /** Each word is one command, and each of its digits a file. */
  @ParameterizedTest
  @ValueSource(strings = {"0 1 2", "2 1 0", "012 1 2", "01 12 012", "1 0 22", "0 2"})
  void theReportsOfALongFlowAddUpToItsLastTotal(String commands) throws Exception {
    byte[][] files = {
      total(0, 5_000, 65_100, 1_000, GOES_ON),
      total(0, 5_000, 125_900, 1_100, GOES_ON),
      total(0, 5_000, 185_400, 1_200, ENDED)
    };
    for (String command : commands.split(" ", -1)) {
      load(command.chars().mapToObj(digit -> files[digit - '0']).toArray(byte[][]::new));
      SampleRows.compact(store, 1);
    }
    // Without the file between them, the two may be of two routers.
    assertHeld(1_200, commands.equals("0 2") ? 1_000 : 0);
  }

  @Test
  void eachExporterHasItsOwnTotals() throws Exception {
    for (int minute = 1; minute <= 2; minute++) {
      sequence = minute;
      load(total(0, 5_000, 60_000 * minute, 1_000 * minute, GOES_ON));
      sequence = minute;
      load(total(1, 5_000, 60_000 * minute, 700 * minute, GOES_ON));
    }
    assertThat(bytes()).isEqualTo(3_400);
  }

  @Test
  void shortFlowsBetweenTheSamePortsAreAllCountedOnce() throws Exception {
    byte[] first = total(0, 5_000, 5_010, 60, ENDED);
    byte[] alike = total(0, 5_000, 5_010, 60, ENDED);
    byte[] file = Bytes.concat(first, alike, alike, total(0, 5_400, 5_410, 60, ENDED));
    load(file);
    load(file, file);
    load(total(0, 6_100, 6_110, 60, ENDED));
    assertThat(bytes()).isEqualTo(240);
  }

  @Test
  void aFileIsKnownWithoutTheSamplingRateThatTheFileBeforeItGave() throws Exception {
    byte[] options =
        message(
            0,
            0,
            Bytes.concat(
                set(1, 257 << 16 | 4, 4 << 16 | 1, 4 << 16 | SAMPLING_INTERVAL, 4 << 16),
                set(257, 0, 100)));
    byte[] flow = report(BYTES, 0, 5_000, 6_000, 1_000, ENDED);
    load(options, flow);
    reading = reading.withSenders(Findings.stating("sampling=none"));
    load(flow);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "sampling", Table.FLOWS)).containsExactly("100");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLongFlowThatFollowsAShortOneWithinASecondIsAnother(boolean oneFile) throws Exception {
    byte[] first = total(0, 5_000, 5_100, 5_000, ENDED);
    byte[] second = total(0, 5_500, 25_300, 10_000, ENDED);
    load(oneFile ? Bytes.concat(first, second) : first);
    load(second);
    assertThat(bytes()).isEqualTo(15_000);
  }

  @Test
  void aStatedStartMayMoveALittle() throws Exception {
    for (int report : new int[] {0, 1, 1, 0, 2}) {
      int[] values = {
        BOOT_SECONDS + report % 2, BOOT_SECONDS + 60 + 60 * report, 1_000 + report, 1
      };
      sequence = report;
      load(
          record(
              60_000 + 60_000 * report,
              new int[] {START_SECONDS, END_SECONDS, TOTAL_BYTES, INTERFACE},
              values));
    }
    assertThat(bytes()).isEqualTo(1_002);
  }

  @Test
  void totalsWithoutAStartGoOnFromOneImportToTheNext() throws Exception {
    byte[] first = record(300_000, new int[] {TOTAL_BYTES, END_REASON}, 1_000, GOES_ON);
    byte[] second = record(600_000, new int[] {TOTAL_BYTES, END_REASON}, 1_200, ENDED);
    load(first);
    load(second);
    load(first, second);
    load(second);
    load(record(9_000_000, new int[] {TOTAL_BYTES, END_REASON}, 5_000, ENDED));
    assertThat(bytes()).isEqualTo(6_200);
  }

  @Test
  void aFlowIsKnownThoughItsLastReportComesLongAfterItsEnd() throws Exception {
    int[] elements = {DURATION, TOTAL_BYTES};
    load(record(300_000, elements, 300_000, 1_000));
    byte[] last = record(620_000, elements, 500_000, 1_200);
    load(last);
    load(last);
    assertThat(bytes()).isEqualTo(1_200);
  }

  @Test
  void aLastReportWithAMovedStartMayEndSoonAfterTheOneBefore() throws Exception {
    int[] elements = {START_SECONDS, END_SECONDS, TOTAL_BYTES};
    load(record(0, elements, BOOT_SECONDS, BOOT_SECONDS + 60, 1_000));
    load(record(0, elements, BOOT_SECONDS + 1, BOOT_SECONDS + 64, 1_100));
    // Without interfaces, it may also be another interface's flow.
    assertHeld(1_100, 1_000);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 1 2 3", "3 2 1 0", "0123 0123", "01 2 3", "1 02 3"})
  void eachInterfaceHasItsOwnTotals(String commands) throws Exception {
    int[] elements = {INTERFACE, START_SECONDS, END_SECONDS, TOTAL_BYTES};
    byte[][] files = new byte[4][];
    for (int i = 0; i < files.length; i++) {
      int end = 60 + 30 * i;
      files[i] = record(end * 1_000, elements, 1 + i % 2, BOOT_SECONDS, BOOT_SECONDS + end, end);
    }
    for (String command : commands.split(" ", -1)) {
      load(command.chars().mapToObj(digit -> files[digit - '0']).toArray(byte[][]::new));
    }
    assertThat(bytes()).isEqualTo(120 + 150);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aFlowWhoseStartMovesMayHaveHadOnePacketAtItsFirstReport(boolean inOrder) throws Exception {
    int[] elements = {INTERFACE, START_SECONDS, END_SECONDS, TOTAL_BYTES, END_REASON};
    byte[] first = record(60_000, elements, 1, BOOT_SECONDS, BOOT_SECONDS, 60, GOES_ON);
    byte[] last = record(120_000, elements, 1, BOOT_SECONDS + 1, BOOT_SECONDS + 100, 1_000, ENDED);
    load(inOrder ? first : last);
    load(inOrder ? last : first);
    assertThat(bytes()).isEqualTo(1_000);
  }

  @Test
  void aQuietFlowThatHasOnlyADurationIsNotCountedAgain() throws Exception {
    for (int minute = 1; minute <= 2; minute++) {
      load(record(60_000 * minute, new int[] {DURATION, TOTAL_BYTES}, 10_000, 1_000));
    }
    assertHeld(1_000, 1_000);
  }

  @Test
  void twoFlowsOfOneSecondMayLieInTwoFiles() throws Exception {
    int[] elements = {TOTAL_BYTES, END_REASON};
    byte[][] files = {record(0, elements, 1_000, ENDED), record(0, elements, 2_000, ENDED)};
    load(files);
    load(files);
    assertThat(bytes()).isEqualTo(3_000);
  }

  @Test
  void aFlowWithoutAStartThatAnImportLeftOpenMayGoOnHoursLater() throws Exception {
    int[] elements = {TOTAL_BYTES, END_REASON};
    byte[] first = record(300_000, elements, 1_000, GOES_ON);
    byte[] second = record(20_000_000, elements, 1_200, GOES_ON);
    byte[] end = record(20_015_000, elements, 1_200, ENDED);
    load(first);
    load(second);
    load(first, second, end);
    load(record(40_000_000, elements, 5_000, ENDED));
    assertThat(bytes()).isEqualTo(6_200);
  }

  @ParameterizedTest
  @ValueSource(ints = {INTERFACE, OUTPUT_INTERFACE})
  void aBusyFlowWhoseInterfaceChangesCountsOnce(int element) throws Exception {
    int[] elements = {element, START_SECONDS, END_SECONDS, TOTAL_BYTES};
    byte[][] files = new byte[3][];
    for (int i = 0; i < files.length; i++) {
      int end = 10 + 10 * i;
      files[i] = record(end * 1_000, elements, 1 + i / 2, BOOT_SECONDS, BOOT_SECONDS + end, end);
    }
    load(files);
    load(files);
    assertHeld(30, 20);
  }

  @Test
  void aFlowWhoseInputChangesBetweenTwoCommandsCountsOnce() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1, 2, 2);
    load(files[0], files[1]);
    load(files[2], files[3]);
    load(files);
    load(files[3]);
    assertHeld(4_000, 2_000);
  }

  @ParameterizedTest(name = "import {0} is undone, and the last is on interface {1}")
  @CsvSource({"0, 1", "1, 1", "2, 1", "0, 2", "1, 2", "2, 2"})
  void anImportThatIsUndoneCanBeRunAgain(int undone, int lastInput) throws Exception {
    byte[][] files = minutesOnInterfaces(1, lastInput, lastInput);
    List<Long> batches = new ArrayList<>();
    for (byte[] file : files) {
      batches.add(store.head().sequence() + 1);
      load(file);
    }
    store.withdraw(Withdrawal.ofBatches(List.of(batches.get(undone))));
    assertThat(bytes()).isEqualTo(2_000);
    load(files[undone]);
    load(files[undone]);
    assertHeld(3_000, lastInput == 1 ? 0 : 1_000);
  }

  @ParameterizedTest(name = "minute {0}")
  @ValueSource(ints = {0, 1})
  void anImportIsNotUndoneWhileAnothersReportsHaveAddedNothingToIt(int minute) throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1);
    load(files[1]);
    String first = store.imports().getFirst().id();
    load(files[minute]);
    assertThatThrownBy(() -> store.withdraw(Withdrawal.ofImport(first)))
        .hasMessageContaining("Nothing was undone");
    assertThat(bytes()).isEqualTo(2_000);
  }

  @Test
  void totalsThatWereTakenForAnotherRoutersAreReplaced() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1);
    load(files[0]);
    load(files[1]);
    assertThat(bytes()).isEqualTo(2_000);
    replace("10.0.0.2", files[1]);
    assertHeld(3_000, 0);
    assertNotReplaced(files[1], "none of these records with other values");
  }

  @Test
  void totalsAreNotReplacedWithoutThoseThatGoOnFromThem() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1);
    load(files[0]);
    load(files[1]);
    assertNotReplaced(files[0], "go on from");
  }

  @Test
  void aPieceOfACaptureDoesNotReplaceTheWhole() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1);
    load(Bytes.concat(files));
    assertNotReplaced(files[1], "Import the whole file");
  }

  @Test
  void totalsFromBeforeTheUpgradeAreNotReplaced() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1);
    load(files);
    try (Snapshot snapshot = store.pin();
        Statement statement = snapshot.connection().createStatement()) {
      statement.execute("DELETE FROM running_totals; DELETE FROM imported_reports");
    }
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ofHours(1));
    assertNotReplaced(Bytes.concat(files), "before the upgrade");
  }

  private void assertNotReplaced(byte[] file, String cause) {
    Head before = store.head();
    assertThatThrownBy(() -> replace("10.0.0.2", file)).hasMessageContaining(cause);
    assertThat(store.head()).isEqualTo(before);
  }

  private void replace(String exporter, byte[] file) throws IOException {
    Importer importer = new Importer(LogFormat.NETFLOW, new LocalSite(store), _ -> {});
    importer.nameExporter(IpAddress.parse(exporter));
    LocalSite.replacing(importer, Findings.OPTIONS, Files.write(folder.resolve("capture"), file));
  }

  @Test
  void aCaptureMayBeRotatedBetweenTheFirstReportsOfTwoInterfaces() throws Exception {
    int[] elements = {INTERFACE, START_SECONDS, END_SECONDS, TOTAL_BYTES};
    byte[][] files = new byte[6][];
    for (int i = 0; i < files.length; i++) {
      int minute = 1 + i / 2;
      int end = BOOT_SECONDS + 60 * minute;
      files[i] = record(60_000 * minute, elements, 1 + i % 2, BOOT_SECONDS, end, 1_000 * minute);
    }
    load(files[0]);
    load(files[1], files[2], files[3], files[4], files[5]);
    assertThat(bytes()).isEqualTo(6_000);
  }

  @Test
  void aCaptureMayBeRotatedBetweenFirstReportsThatAreOverHalfAMinuteApart() throws Exception {
    int[] elements = {INTERFACE, START_SECONDS, END_SECONDS, TOTAL_BYTES};
    load(record(60_000, elements, 1, BOOT_SECONDS, BOOT_SECONDS + 60, 1_000));
    byte[] second = record(95_000, elements, 2, BOOT_SECONDS, BOOT_SECONDS + 95, 1_350);
    load(second);
    assertThat(bytes()).isEqualTo(1_350);
    load(record(120_000, elements, 1, BOOT_SECONDS, BOOT_SECONDS + 120, 2_000));
    assertThat(bytes()).isEqualTo(3_350);
  }

  @Test
  void aFlowWhoseInputChangesMayBeImportedNewestFirst() throws Exception {
    byte[][] files = minutesOnInterfaces(1, 1, 2, 2);
    load(files[3], files[2], files[1], files[0]);
    assertHeld(4_000, 2_000);
  }

  /** One report of a flow for each minute, which adds 1,000 bytes. */
  private byte[][] minutesOnInterfaces(int... inputs) {
    int[] elements = {INTERFACE, START_SECONDS, END_SECONDS, TOTAL_BYTES, END_REASON};
    byte[][] files = new byte[inputs.length][];
    for (int minute = 1; minute <= files.length; minute++) {
      int[] values = {
        inputs[minute - 1], BOOT_SECONDS, BOOT_SECONDS + 60 * minute, 1_000 * minute, GOES_ON
      };
      files[minute - 1] = record(60_000 * minute, elements, values);
    }
    return files;
  }

  @ParameterizedTest(name = "from uptime {0}, moving by {1} ms, in the commands {2}")
  @CsvSource({
    "-100000, 0, 012 012",
    "-100000, 0, 0 2 1",
    "-100000, 1, 012 012",
    "5000, 1, 012",
    "-100000, 1, 0 1 2",
    "5000, -3, 2 01"
  })
  void aStartByUptimeMayMoveAndTheUptimeMayWrap(int start, int step, String commands)
      throws Exception {
    int[] elements = {INTERFACE, START_UPTIME, END_UPTIME, TOTAL_BYTES, END_REASON};
    byte[][] files = new byte[3][];
    for (int i = 0; i < files.length; i++) {
      int end = start + 60_000 * (i + 1);
      files[i] = record(end, elements, 1, start + step * i, end, 1_000 * (i + 1), GOES_ON);
    }
    for (String command : commands.split(" ", -1)) {
      load(command.chars().mapToObj(digit -> files[digit - '0']).toArray(byte[][]::new));
    }
    assertThat(bytes()).isEqualTo(3_000);
  }

  @Test
  void aSecondInterfacesReportInTheNextFileIsNotTakenForTheFirsts() throws Exception {
    int[] elements = {START_SECONDS, END_SECONDS, TOTAL_BYTES};
    load(record(0, elements, BOOT_SECONDS, BOOT_SECONDS + 60, 1_000));
    byte[] second = record(0, elements, BOOT_SECONDS + 1, BOOT_SECONDS + 60, 1_000);
    load(second);
    load(second);
    assertThat(bytes()).isEqualTo(2_000);
  }

  /** The first file's data waits for the template in the second. */
  @ParameterizedTest
  @ValueSource(strings = {"1 01", "01 1", "01 01 1"})
  void aFileIsKnownWhicheverFilesComeBeforeIt(String commands) throws Exception {
    byte[][] files = {
      message(0, 3_000, set(256, 1, 2, 1_000, 2_000, 70, ENDED)),
      report(BYTES, 0, 5_000, 6_000, 1_000, ENDED)
    };
    for (String command : commands.split(" ", -1)) {
      load(command.chars().mapToObj(digit -> files[digit - '0']).toArray(byte[][]::new));
    }
    assertThat(bytes()).isEqualTo(1_070);
  }

  @Test
  void rawFilesOfTwoRoutersHaveTheirOwnTotalsIfTheRoutersAreNamed() throws Exception {
    for (String router : new String[] {"10.0.0.1", "10.0.0.2", "10.0.0.1"}) {
      Importer importer = new Importer(LogFormat.NETFLOW, new LocalSite(store), _ -> {});
      sequence = 0;
      importer.nameExporter(IpAddress.parse(router));
      byte[] file = record(60_000, new int[] {START_SECONDS, TOTAL_BYTES}, BOOT_SECONDS, 1_000);
      importer.read(Files.write(folder.resolve("capture"), file), Findings.OPTIONS);
    }
    assertThat(bytes()).isEqualTo(2_000);
  }

  @Test
  void rawFilesWhoseSequenceNumbersDoNotGoOnMayBeOfTwoRouters() throws Exception {
    for (int total : new int[] {1_000, 1_200}) {
      sequence = total;
      load(record(60 * total, new int[] {START_SECONDS, TOTAL_BYTES}, BOOT_SECONDS, total));
    }
    assertThat(bytes()).isEqualTo(1_200);
    assertThat(store.head().heldRecords()).isOne();

    sequence = 1_001;
    load(record(120_000, new int[] {START_SECONDS, TOTAL_BYTES}, BOOT_SECONDS, 1_001));
    assertThat(bytes()).isEqualTo(2_201);
  }

  /** The first sum is right for one flow. With what is held, it is right for two. */
  private void assertHeld(long stored, long held) throws Exception {
    assertThat(bytes()).isEqualTo(stored);
    FirewallLog.storeHeld(store);
    assertThat(bytes()).isEqualTo(stored + held);
  }

  /** A template and a record, with two addresses and these elements. */
  private byte[] record(int uptime, int[] elements, int... values) {
    int[] fields = Ints.concat(new int[] {SOURCE, DESTINATION}, elements);
    int[] template =
        Ints.concat(
            new int[] {256 << 16 | fields.length},
            IntStream.of(fields).map(element -> element << 16 | 4).toArray());
    return message(
        0, uptime, Bytes.concat(set(0, template), set(256, Ints.concat(new int[] {1, 2}, values))));
  }

  private byte[] total(int exporter, int start, int end, int bytes, int reason) {
    return report(TOTAL_BYTES, exporter, start, end, bytes, reason);
  }

  /** A template and a record, which are sent at the end. The times are uptimes. */
  private byte[] report(int counter, int exporter, int start, int end, int bytes, int reason) {
    IntStream fields =
        IntStream.of(SOURCE, DESTINATION, START_UPTIME, END_UPTIME, counter, END_REASON)
            .map(element -> element << 16 | 4);
    byte[] template = set(0, IntStream.concat(IntStream.of(256 << 16 | 6), fields).toArray());
    return message(
        exporter, end, Bytes.concat(template, set(256, 1, 2, start, end, bytes, reason)));
  }

  private byte[] message(int exporter, int uptime, byte[] sets) {
    return Bytes.concat(
        words(9 << 16 | 2, uptime, BOOT_SECONDS + uptime / 1_000, sequence++, exporter), sets);
  }

  private static byte[] set(int id, int... words) {
    return Bytes.concat(words(id << 16 | (4 + 4 * words.length)), words(words));
  }

  private static byte[] words(int... words) {
    ByteBuffer bytes = ByteBuffer.allocate(4 * words.length);
    bytes.asIntBuffer().put(words);
    return bytes.array();
  }

  private void load(byte[]... files) throws IOException {
    Importer importer = new Importer(LogFormat.NETFLOW, new LocalSite(store), _ -> {});
    for (byte[] file : files) {
      importer.read(Files.write(folder.resolve("capture"), file), reading);
    }
    importer.finish();
    assertThat(importer.tally().malformed()).isEmpty();
  }

  private long bytes() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return Long.parseLong(SampleRows.select(snapshot, "sum(bytes)", Table.FLOWS).getFirst());
    }
  }
}
