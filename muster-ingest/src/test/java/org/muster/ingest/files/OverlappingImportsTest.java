package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;
import static org.muster.ingest.FirewallLog.held;
import static org.muster.ingest.FirewallLog.storeHeld;
import static org.muster.store.SampleRows.count;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.SflowDatagrams;
import org.muster.ingest.lines.ColumnMapping;
import org.muster.ingest.lines.LineOptions;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.progress.FileRecord;
import org.muster.ingest.progress.ImportedRecords;
import org.muster.ingest.progress.KnownLog;
import org.muster.ingest.progress.RecordBatch;
import org.muster.ingest.progress.RecordDraft;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.batches.HeldSelection;
import org.muster.store.batches.Withdrawal;

/** Files that share records store each once, and what may be another device's is held. */
class OverlappingImportsTest {
  @TempDir Path folder;
  private SiteStore store;
  private String device = "";
  private LogFormat format = LogFormat.NETFILTER;
  private LineOptions options = Findings.OPTIONS;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @Test
  void filesThatAreJoinedAddOnlyTheirNewLines() throws Exception {
    load(lines(0, 2_000));
    load(lines(2_000, 4_000));
    SampleRows.compact(store, 1_000);
    load(lines(0, 4_100));
    load(lines(0, 4_200));
    assertThat(rows()).isEqualTo(4_200);
  }

  @ParameterizedTest
  @CsvSource({"3000, 5000, 3000", "3996, 5000, 3000", "0, 3500, 4000", "0, 6000, 6000"})
  void aFileReachesOverAnEndOfAnother(int from, int to, int all) throws Exception {
    load(lines(2_000, 4_000));
    load(lines(from, to));
    assertThat(rows()).isEqualTo(all);
  }

  @Test
  void exportsOfPeriodsThatOverlapAddOnlyTheirNewRows() throws Exception {
    format = LogFormat.CSV;
    for (int hour = 0; hour < 3; hour++) {
      load(export(100 * hour, 100 * hour + 150));
    }
    assertThat(rows()).isEqualTo(350);
  }

  @ParameterizedTest
  @CsvSource({"100, 200, 2000, 0", "1999, 2100, 2100, 1"})
  void aPieceIsHeldOnlyIfItProvesNothing(int from, int to, int all, int inDoubt) throws Exception {
    load(lines(0, 2_000));
    load(lines(from, to));
    load(lines(from, to));
    assertThat(rows()).isEqualTo(all);
    assertThat(held(store)).isEqualTo(inDoubt);
  }

  @ParameterizedTest(name = "the later file is imported first: {0}")
  @ValueSource(booleans = {false, true})
  void packetsThatAreRetriedAcrossARotationAreNotTakenForCopies(boolean reversed) throws Exception {
    String retried = burst(100, 103);
    List<String> files =
        List.of(
            lines(0, 100) + retried + burst(103, 104), burst(200, 210) + retried + lines(300, 400));
    for (String file : reversed ? files.reversed() : files) {
      load(file);
    }
    assertThat(rows()).isEqualTo(217);
    assertThat(held(store)).isZero();
  }

  @Test
  void anExcerptsOneLineOfAFilesLastSecondIsInDoubt() throws Exception {
    load(lines(0, 100) + burst(100, 110));
    load(burst(105, 106) + lines(120, 121));
    assertThat(rows()).isEqualTo(112);
    assertThat(FirewallLog.gapsAt(store, 100)).containsExactly("possibly_repeated");
    assertThat(FirewallLog.gapsAt(store, 120)).isEmpty();
  }

  @Test
  void aDefaultActionAddsOnlyTheOtherLinesIfFewNameAVerdict() throws Exception {
    String log = lines(0, 5_000).replaceAll("DROP(?!.*SPT=\\d*499 )", "portscan");
    options = new LineOptions(options.clock(), null);
    load(log);
    options = Findings.OPTIONS;
    load(log);
    assertThat(held(store)).isZero();
    assertThat(rows()).isEqualTo(5_000);
  }

  @Test
  void aTableThatIsExportedAgainInOtherWordsIsNotStoredAgain() throws Exception {
    format = LogFormat.CSV;
    load(export(0, 100));
    load(export(0, 100).replace("Z,", ".000Z,"));
    assertThat(rows()).isEqualTo(100);
  }

  @Test
  void anotherDevicesEqualRowsAreKnownByTheirLines() throws Exception {
    load(lines(0, 100));
    load(lines(0, 100).replace("gate", "wall"));
    load(lines(99, 200).replace("gate", "door"));
    assertThat(rows()).isEqualTo(301);
  }

  @Test
  void aLineThatEndsOneFileAndBeginsTheNextCountsTwiceWhenTheyAreJoined() throws Exception {
    load(lines(0, 100));
    loadAndStoreHeld(lines(99, 200));
    load(lines(0, 100) + lines(99, 200));
    assertThat(rows()).isEqualTo(201);
  }

  @Test
  void anotherDevicesRowIsNotTakenForOneOfAnEarlierRelease() throws Exception {
    loadAsFormat2Did(lines(0, 100));
    String other = lines(200, 250) + lines(50, 51).replace("gate", "wall") + lines(250, 300);
    loadAndStoreHeld(other);
    assertThat(rows()).isEqualTo(201);
  }

  @Test
  void aDeviceThatMirrorsOneOfAnEarlierReleaseIsStored() throws Exception {
    loadAsFormat2Did(lines(0, 100));
    loadAndStoreHeld(lines(0, 100).replace("gate", "wall"));
    assertThat(rows()).isEqualTo(200);
  }

  @Test
  void aConnectionThatAnEarlierReleaseStoredTheOtherWayRoundIsKnown() throws Exception {
    format = LogFormat.ASA;
    String line =
        "Jan 04 2027 10:00:00: %%ASA-6-%s TCP connection 1 for outside:192.0.2.1/443"
            + " to inside:10.0.0.1/1000%s\n";
    String teardown = line.formatted("302014: Teardown", " duration 0:01:00 bytes 100");
    loadAsFormat2Did(teardown);
    load(line.formatted("302013: Built outbound", "") + teardown);
    assertThat(count(store, Table.FLOWS)).isEqualTo(1);
  }

  @Test
  void twoDevicesThatWriteEqualLinesForSomePacketsAreNotTakenForOne() throws Exception {
    load(lines(0, 1_000));
    String second = lines(1, 1_000).replaceAll("(?<![05]) DPT=22", " DPT=23");
    loadAndStoreHeld(second);
    assertThat(rows()).isEqualTo(1_999);
  }

  @Test
  void sureCopiesAreNotHeld() throws Exception {
    load(lines(0, 1_000));
    loadAndStoreHeld(lines(500, 1_100));
    assertThat(rows()).isEqualTo(1_100);
  }

  @Test
  void aDeviceThatWritesJustTheLinesOfAnotherCanBeStored() throws Exception {
    load(lines(0, 1_000));
    device = "second";
    loadAndStoreHeld(lines(500, 1_100));
    load(lines(500, 1_100));
    assertThat(rows()).isEqualTo(1_600);
  }

  @Test
  void twoNamedDevicesAreNotCompared() throws Exception {
    for (String name : List.of("east", "west")) {
      device = name;
      load(lines(0, 100));
    }
    assertThat(rows()).isEqualTo(200);
  }

  @Test
  void namingADeviceLaterStoresNoLineAgain() throws Exception {
    load(lines(0, 200));
    device = "east";
    load(lines(0, 220));
    load(lines(0, 230));
    assertThat(rows()).isEqualTo(230);
    assertThat(store.head().heldRecords()).isEqualTo(200);

    store.settleHeld(new HeldSelection(null, null), false);
    store.withdraw(new Withdrawal.OfBatches(ImmutableSortedSet.of(1L), true));
    load(lines(0, 230));
    assertThat(rows() + store.head().heldRecords()).isEqualTo(230);
  }

  @Test
  void namingADeviceStoresNoSampleAgainThoughItsFileHasANewDate() throws Exception {
    format = LogFormat.SFLOW;
    load(rawSflow("123"));
    device = "east";
    options = new LineOptions(Clock.offset(options.clock(), Duration.ofMinutes(1)), "drop");
    load(rawSflow("1234"));
    load(rawSflow("12345"));
    assertThat(count(store, Table.FLOWS)).isEqualTo(5);
    assertThat(held(store)).isEqualTo(3);
  }

  @Test
  void namingADeviceAndAZoneStoresNoLineAgain() throws Exception {
    String line = lines(0, 1).replaceFirst("\\S+", "Jan  3 10:00:00");
    load(line);
    device = "east";
    options = new LineOptions(options.clock().withZone(ZoneOffset.ofHours(2)), "drop");
    load(line);
    assertThat(rows()).isEqualTo(1);
    assertThat(held(store)).isEqualTo(1);
  }

  @Test
  void aDeviceThatSharesNearlyAllOfItsLinesWithAnotherCanBeStored() throws Exception {
    load(lines(0, 1_000));
    loadAndStoreHeld(lines(500, 1_000).replace("50 DPT=22", "50 DPT=23"));
    assertThat(rows()).isEqualTo(1_500);
  }

  @Test
  void aDeviceThatSharesOneBurstWithAnotherCanBeStored() throws Exception {
    load(lines(0, 18));
    String own = lines(1, 8).replace("DPT=22", "DPT=23");
    loadAndStoreHeld(own + lines(8, 13) + lines(13, 118).replace("DPT=22", "DPT=23"));
    assertThat(rows()).isEqualTo(18 + 117);
  }

  @ParameterizedTest(name = "every {2}th line from {0} to {1}")
  @CsvSource({"10, 1000, 1, ''", "500, 600, 3, ''", "996, 1000, 1, second"})
  void aDeviceThatHasOnlySomeOfAnothersLinesCanBeStored(int from, int to, int step, String name)
      throws Exception {
    load(lines(0, 1_000));
    device = name;
    String some =
        IntStream.iterate(from, line -> line < to, line -> line + step)
            .filter(line -> line != 700)
            .mapToObj(line -> lines(line, line + 1))
            .collect(joining());
    loadAndStoreHeld(some);
    assertThat(rows()).isEqualTo(1_000 + some.lines().count());
  }

  @Test
  void aDeviceThatSharesMostRowsWithOneOfAnEarlierReleaseIsNotTakenForIt() throws Exception {
    loadAsFormat2Did(lines(0, 100));
    String other = lines(0, 100).replace("gate", "wall").replace("5 DPT=22", "5 DPT=23");
    loadAndStoreHeld(other);
    assertThat(rows()).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 50_000})
  void aStoredRowHasOnlyOneCopyThoughTheFileTakesSeveralBatches(int stored) throws Exception {
    load(lines(0, 1).repeat(stored));
    load(lines(0, 1).repeat(100_000));
    assertThat(rows()).isEqualTo(100_000);
  }

  @ParameterizedTest
  @CsvSource({
    "12345678, 123345678",
    "123345678, 12345678",
    "1123456, 12345678",
    "1245678, 12345678",
    "5678, 12345678",
    "12345678, 345"
  })
  void rawSflowFilesStoreEachSampleOnceWhereverItLies(String first, String second)
      throws Exception {
    format = LogFormat.SFLOW;
    for (String datagrams : List.of(first, second, second, first)) {
      load(rawSflow(datagrams));
    }
    assertThat(count(store, Table.FLOWS)).isEqualTo(8);
  }

  @ParameterizedTest
  @CsvSource({
    "1234, 1234, 4, 0",
    "1234, 123456, 6, 0",
    "12234, 12234, 5, 0",
    "1234, 12234, 4, 1",
    "12234, 1223456, 6, 1"
  })
  void aRawSflowFileOfTheLastReleaseIsKnown(String first, String second, int stored, int inDoubt)
      throws Exception {
    format = LogFormat.SFLOW;
    Path file = rawSflow(first);
    String start = new String(Files.readAllBytes(file), 0, 64, ISO_8859_1);
    Findings found = new Findings();
    new Lookahead(format).read(file, options, found);
    RecordBatch.Builder batch =
        RecordBatch.newBuilder().setKind(format.kindOfLog()).setImportId("old").setLog(1);
    for (int i = 0; i < first.length(); i++) {
      batch.addRecords(
          ImportedRecords.encode(
              new FileRecord(i, start + " " + i, false, found.rows.subList(0, 1), List.of())));
    }
    new LocalSite(store).send(batch.setEnds(true).build());

    load(rawSflow(second));
    load(rawSflow(second));
    assertThat(count(store, Table.FLOWS)).isEqualTo(stored);
    assertThat(held(store)).isEqualTo(inDoubt);
  }

  /** Each digit is the number of a datagram with one sample. */
  private Path rawSflow(String datagrams) throws IOException {
    String sample = SflowDatagrams.sample(SflowDatagrams.SUMMARY);
    byte[][] all =
        datagrams
            .chars()
            .mapToObj(n -> SflowDatagrams.numbered(n, 1, sample))
            .toArray(byte[][]::new);
    return Files.write(folder.resolve("sflow"), Bytes.concat(all));
  }

  @Test
  void aRawSflowFileOfFormat3IsLookedUpByItsFirstBytes() throws Exception {
    byte[] datagram = SflowDatagrams.ofASwitch();
    Path file = Files.write(folder.resolve("sflow"), datagram);
    List<String> asked = new ArrayList<>();
    KnownLog.Finder site =
        names -> {
          asked.addAll(names);
          return Map.of();
        };
    assertThat(
            FormerImport.find(
                site, "records", sink -> new Lookahead(LogFormat.SFLOW).read(file, options, sink)))
        .isEmpty();
    long hash = FileRecord.hash(new String(datagram, 0, 64, ISO_8859_1));
    assertThat(asked.getFirst()).endsWith(HexFormat.of().toHexDigits(hash));
  }

  @Test
  void aRawSflowFileOfFormat2IsKnownUnderANearbyDate() throws Exception {
    importRawSflowOfFormat2Again(1);
  }

  @Test
  void aRawSflowFileOfFormat2IsKnownUnderAMuchLaterDate() throws Exception {
    importRawSflowOfFormat2Again(11);
  }

  private void importRawSflowOfFormat2Again(int days) throws Exception {
    format = LogFormat.SFLOW;
    Path file = Files.write(folder.resolve("sflow"), SflowDatagrams.ofASwitch());
    load(file);
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ofDays(20));
    options = new LineOptions(Clock.offset(options.clock(), Duration.ofDays(days)), null);
    long before = count(store, Table.FLOWS);
    load(file);
    assertThat(count(store, Table.FLOWS)).isEqualTo(before);
  }

  @Test
  void aFlowGetsTheOptionsThatFollowItAndIsStoredOnceIfItsFileGrowsThem() throws Exception {
    format = LogFormat.NETFLOW;
    byte[] flow = ipfix(1_799_000_000, 0, 0, flowSets(Map.of(1, 84, 22, 1_000, 21, 2_000)));
    byte[] boot = ipfix(1_799_000_001, 1, 0, optionSets(Map.of(160, 1_798_999_000_000L)));
    Path file = Files.write(folder.resolve("flows"), flow);
    assertThatThrownBy(() -> load(file)).hasMessageContaining("--times");
    options = options.withSenders(Findings.stating("times=export"));
    load(file);
    load(Files.write(file, Bytes.concat(flow, boot)));
    assertThat(count(store, Table.FLOWS)).isEqualTo(1);

    Findings found = new Findings();
    Lookahead ahead = new Lookahead(format);
    ahead.teach(new LogFiles(format, found), file, options);
    ahead.read(file, options, found);
    assertThat(found.sum(Flow::timeMillis)).isEqualTo(1_798_999_001_000L);
  }

  @Test
  void aNatsCreationsKeepTheNumbersThatTheLastReleaseGaveThem() {
    RecordDraft draft = new RecordDraft();
    NetflowDecoder decoder = new NetflowDecoder(draft);
    for (int event = 1; event <= 2; event++) {
      byte[] message = ipfix(1_799_000_000, event, 0, flowSets(Map.of(230, event)));
      decoder.decode("", 0, "nat", ByteBuffer.wrap(message), 0);
    }
    assertThat(draft.end(false)).extracting(FileRecord::number).isEqualTo(1L);
  }

  @Test
  void aCopiedDatagramKeepsTheNumbersThatTheLastReleaseGaveIt() {
    RecordDraft draft = new RecordDraft();
    NetflowDecoder decoder = new NetflowDecoder(draft);
    byte[] message = ipfix(1_799_000_000, 0, 0, flowSets(Map.of(1, 60)));
    for (int delivery = 0; delivery < 2; delivery++) {
      decoder.decode("", 0, "router", ByteBuffer.wrap(message), 0);
      var _ = draft.end(false);
    }
    assertThat(draft.nextNumber()).isEqualTo(2);
  }

  @Test
  void anEqualReplyIsStoredOnceIfALaterRecordShowsThatItsTemplateHasReplies() throws Exception {
    format = LogFormat.NETFLOW;
    byte[] ping = ipfix(1_799_000_000, 0, 0, flowSets(Map.of(1, 84, 23, 84)));
    byte[] download = ipfix(1_799_000_001, 1, 0, flowSets(Map.of(1, 900, 23, 5_000)));
    Path file = Files.write(folder.resolve("flows"), Bytes.concat(ping, download));
    load(file);
    load(file);
    assertThat(count(store, Table.FLOWS)).isEqualTo(4);
    assertThat(held(store)).isZero();
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownUnderAnotherMapping() throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    options = options.withColumns(ColumnMapping.of(Map.of("src_port", "")));
    load(export(0, 100));
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
    store.settleHeld(new HeldSelection(null, null), false);
    loadAndStoreHeld(export(100, 200));
    assertThat(rows()).isEqualTo(200);
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithTimesFromAnotherField() throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    options = options.withColumns(ColumnMapping.of(Map.of("ts", "last")));
    String ended = export(0, 100).replace("ts,", "last,").replace("Z,", ".5Z,");
    load(ended);
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithNeitherItsAddressesNorItsPorts() throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    options =
        options.withColumns(
            ColumnMapping.of(Map.of("src_ip", ":::3", "dst_ip", ":::4", "src_port", ":999")));
    load(export(0, 100));
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithOtherTimesAndAnotherProtocol() throws Exception {
    importAgainWithOtherTimesAnd("proto", ":17");
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithOtherTimesAndAnotherAddress() throws Exception {
    importAgainWithOtherTimesAnd("src_ip", ":::3");
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the same connections later, 3601, ::1, ::2, 0",
    "another device in the same seconds, 0, ::3, ::4, 1000"
  })
  void aNewMappedTableIsStoredAfterOneOfAnEarlierRelease(
      String what, int later, String source, String destination, int ports) throws Exception {
    format = LogFormat.CSV;
    options = options.withColumns(ColumnMapping.of(Map.of("bytes", "size")));
    StringBuilder old = new StringBuilder("ts,src_ip,dst_ip,src_port,proto,packets,size\n");
    StringBuilder next = new StringBuilder(old);
    for (int row = 1; row <= 100; row++) {
      Instant time = Instant.ofEpochSecond(1_799_000_000 + 60 * row);
      old.append("%s,::1,::2,%d,6,1,40\n".formatted(time, row));
      next.append(
          "%s,%s,%s,%d,6,1,%d\n"
              .formatted(time.plusSeconds(later), source, destination, ports + row, 40 + later));
    }
    loadAsFormat2Did(old.toString());
    loadAndStoreHeld(next.toString());
    assertThat(count(store, Table.FLOWS)).as(what).isEqualTo(200);
  }

  private void importAgainWithOtherTimesAnd(String column, String field) throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    String time = ":" + Instant.ofEpochSecond(1_799_001_234);
    options = options.withColumns(ColumnMapping.of(Map.of("ts", time, column, field)));
    load(export(0, 100));
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithNeitherOfItsAddresses() throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    options = options.withColumns(ColumnMapping.of(Map.of("src_ip", ":::3", "dst_ip", ":::4")));
    load(export(0, 100));
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
  }

  @Test
  void aTableOfAnEarlierReleaseIsKnownWithOtherAddresses() throws Exception {
    format = LogFormat.CSV;
    loadAsFormat2Did(export(0, 100));
    options = options.withColumns(ColumnMapping.of(Map.of("src_ip", "dst_ip", "dst_ip", "src_ip")));
    load(export(0, 100));
    assertThat(rows()).isEqualTo(100);
    assertThat(held(store)).isEqualTo(100);
  }

  /** A tarball has a header, which ends in zeros, before each file's first line. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 500})
  void aFileIsNotStoredAgainAfterAJoinedOneThatHadAPieceBeforeIt(int length) throws Exception {
    load("ufw.log\0\0\0" + lines(0, 900));
    load(lines(0, length));
    assertThat(rows()).isEqualTo(900);
    assertThat(held(store)).isZero();
  }

  @Test
  void aFileWithAPieceBeforeItIsNotStoredAgainAfterAJoinedOne() throws Exception {
    load(lines(0, 900));
    load("ufw.log\0\0\0" + lines(0, 500));
    assertThat(rows()).isEqualTo(900);
    assertThat(held(store)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"5, false", "200, false", "200, true"})
  void anotherFirewallThatBeginsWithTheSamePacketsIsStored(int length, boolean tarball)
      throws Exception {
    load((tarball ? "ufw.log\0\0\0" : "") + lines(0, 1_000));
    load(lines(0, length).replace(" gate ", " other "));
    assertThat(rows()).isEqualTo(1_000 + length);
  }

  @ParameterizedTest
  @CsvSource({"110000, true", "120000, false"})
  void aFileThatPartsFromAStoredOneAfterAWholeBatchIsNoSureCopy(int shared, boolean parts)
      throws Exception {
    String ports = "SPT=\\d(?=\\d{4})\\d?";
    load(lines(0, 120_000).replaceAll(ports, "SPT="));
    String second = lines(0, shared) + lines(130_000, 130_010);
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    importer.read(
        Files.writeString(folder.resolve("second"), second.replaceAll(ports, "SPT=")), options);
    assertThat(importer.tally().alreadyStored()).isPositive();
    assertThat(importer.doubtfulCopies()).isEqualTo(parts ? importer.tally().alreadyStored() : 0);
  }

  private static String lines(int from, int to) {
    return each(
        from, to, "%s gate kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=%d DPT=22\n");
  }

  private static String burst(int from, int to) {
    return lines(from, to).replaceAll("(?m)^\\S+", Instant.ofEpochSecond(1_799_000_100).toString());
  }

  private static String export(int from, int to) {
    return "ts,src_ip,dst_ip,src_port,proto,action\n" + each(from, to, "%s,::1,::2,%d,6,drop\n");
  }

  private static String each(int from, int to, String pattern) {
    return IntStream.range(from, to)
        .mapToObj(line -> pattern.formatted(Instant.ofEpochSecond(1_799_000_000 + line), line))
        .collect(joining());
  }

  private void loadAsFormat2Did(String text) throws Exception {
    load(text);
    new LocalSite(store).forgetWhatFormat2DidNotKeep(Duration.ofDays(20));
  }

  private void loadAndStoreHeld(String text) throws IOException {
    load(text);
    storeHeld(store);
  }

  private void load(String text) throws IOException {
    load(Files.writeString(folder.resolve("input"), text));
  }

  private void load(Path file) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    importer.nameDevice(device);
    importer.read(file, options);
    importer.finish();
  }

  private long rows() throws Exception {
    return count(store, Table.FIREWALL);
  }
}
