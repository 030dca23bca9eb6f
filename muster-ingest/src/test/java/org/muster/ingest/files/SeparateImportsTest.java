package org.muster.ingest.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;
import static org.muster.ingest.Exports.optionSets;
import static org.muster.ingest.Exports.version9;
import static org.muster.ingest.Exports.version9FlowSets;
import static org.muster.ingest.Exports.version9OptionSets;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.query.CoveredSite;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.ingest.lines.LineOptions;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.segments.Period;

/** An exporter repeats its options less often than its captures are rotated and imported. */
class SeparateImportsTest {
  private static final int NOON = 1_799_000_000;

  @TempDir Path folder;
  private SiteStore store;
  private String exporter = "192.0.2.1";
  private String device = "";
  private boolean isIpfix = true;
  private int domain;
  private LineOptions options = Findings.OPTIONS;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileWithoutItsExportersRateIsRefusedUntilThatIsGiven(boolean inIpfix) throws Exception {
    isIpfix = inIpfix;
    load(rate(0, 10), flow(1));
    close();
    open();
    isRefusedFor("--sampling", flow(2));
    assertThat(column("sampling")).isEqualTo("[10]");
    state("sampling=10");
    for (int turn = 0; turn < 2; turn++) {
      load(flow(2));
      load(flow(3));
      load(rate(5, 20), flow(6));
    }
    assertThat(column("sampling")).isEqualTo("[10, 10, 10, 20]");
    assertThat(store.head().heldRecords()).isZero();
    long batches = store.head().sequence();
    load(rate(0, 10), flow(1));
    assertThat(store.head().sequence()).isEqualTo(batches);
  }

  @Test
  void aFileWithoutItsBootTimeIsRefusedUnlessItIsNamedWithTheOneBefore() throws Exception {
    byte[] boot = message(0, optionSets(Map.of(160, 1_000L * (NOON - 600))));
    byte[] byUptime = message(2, flowSets(Map.of(1, 900, 22, 1_000, 21, 2_000)));
    load(boot, flow(1));
    isRefusedFor("--times", byUptime);
    load(boot, flow(1), byUptime);
    assertThat(column("epoch_ms(ts)"))
        .isEqualTo("[%d, %d]", 1_000L * (NOON + 60), 1_000L * (NOON - 599));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void aFileThatDoesNotGoOnIsRefusedToo(int number) throws Exception {
    load(rate(10, 10), flow(11));
    isRefusedFor("--sampling", flow(number));
    assertThat(column("sampling")).isEqualTo("[10]");
  }

  @Test
  void aReplacementGivesAnEarlierImportItsRate() throws Exception {
    load(flow(3));
    load(rate(0, 10), flow(1));
    state("sampling=10");
    LocalSite.replacing(importer(), options, Files.write(folder.resolve("raw"), flow(3)));
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "sampling", Table.FLOWS)).containsExactly("10", "10");
    }
    assertThat(store.head().heldRecords()).isZero();
  }

  @ParameterizedTest(name = "the first import has the options \"{0}\"")
  @ValueSource(strings = {"", "sampling=10"})
  void anEarlierImportWithoutARateComesIntoDoubtWhenItsExporterAnnouncesOne(String settings)
      throws Exception {
    state(settings);
    load(flow(0), flow(1));
    assertThat(gapsOfFlowsAt(1)).isEmpty();
    load(rate(2, 10), flow(3));
    assertThat(gapsOfFlowsAt(1))
        .isEqualTo(settings.isEmpty() ? List.of("assumed_rate") : List.of());
    assertThat(gapsOfFlowsAt(3)).isEmpty();
  }

  private List<String> gapsOfFlowsAt(int number) throws Exception {
    long micros = 1_000_000L * (NOON + 60L * number);
    try (Snapshot snapshot = store.pin()) {
      return snapshot
          .covered(() -> Map.of(Table.FLOWS, new Period(micros, micros + 1)))
          .getGapsList()
          .stream()
          .map(CoveredSite.Gap::getCause)
          .toList();
    }
  }

  @Test
  void equalOutCountersAreRefusedUntilTheirMeaningIsGiven() throws Exception {
    byte[] ping = message(0, flowSets(Map.of(1, 84, 23, 84)));
    isRefusedFor("--out-counters", ping);
    state("out_counters=reply");
    load(ping);
    assertThat(column("bytes")).isEqualTo("[84, 84]");
  }

  @Test
  void unsampledExportersAreNotRefused() throws Exception {
    load(rate(0, 10), flow(1));
    domain = 1;
    load(flow(2));
    domain = 0;
    exporter = "192.0.2.2";
    load(rate(2, 1));
    load(flow(3));
    assertThat(column("sampling")).isEqualTo("[10, NULL, NULL]");
  }

  @Test
  void aFileKeepsItsOwnRateThoughAnotherDeviceHasItsAddress() throws Exception {
    device = "east";
    load(rate(0, 10), flow(1));
    load(rate(2, 10), flow(9));
    device = "west";
    load(flow(4), rate(5, 1_000));
    assertThat(column("sampling")).isEqualTo("[10, 1000, 10]");
  }

  @Test
  void anExporterThatStoppedSamplingHoursAgoHasNoRate() throws Exception {
    isIpfix = false;
    load(rate(0, 1_000), flow(1));
    state("sampling=none");
    for (int number = 2; number <= 4; number++) {
      int seconds = NOON + 3_000 * (number - 1);
      load(version9(seconds, number, domain, version9FlowSets(Map.of(1, 60 + number))));
    }
    assertThat(column("sampling")).endsWith("NULL]");
  }

  private void state(String settings) {
    options = options.withSenders(Findings.stating(settings));
  }

  private void isRefusedFor(String option, byte[] message) {
    long batches = store.head().sequence();
    assertThatThrownBy(() -> load(message)).hasMessageContainingAll(exporter, option);
    assertThat(store.head().sequence()).isEqualTo(batches);
  }

  private byte[] rate(int number, int rate) {
    return message(
        number, isIpfix ? optionSets(Map.of(34, rate)) : version9OptionSets(Map.of(34, rate)));
  }

  @ParameterizedTest(name = "in IPFIX: {0}")
  @ValueSource(booleans = {false, true})
  void aHoleBetweenTwoCapturesIsAGapUntilTheirImportsFillIt(boolean inIpfix) throws Exception {
    isIpfix = inIpfix;
    load(flow(0), flow(1));
    load(flow(2));
    assertThat(gapsAtFlow(2)).isEmpty();
    load(flow(7), flow(8));
    load(flow(7), flow(8));
    assertThat(gapsAtFlow(3)).containsExactly("sequence_gap");
    assertThat(gapsAtFlow(8)).isEmpty();
    load(flow(5), flow(6));
    assertThat(gapsAtFlow(4)).containsExactly("sequence_gap");
    assertThat(gapsAtFlow(6)).isEmpty();
    load(flow(3), flow(4));
    assertThat(gapsAtFlow(4)).isEmpty();
  }

  private List<String> gapsAtFlow(int number) throws Exception {
    return FirewallLog.gapsAt(store, Instant.ofEpochSecond(NOON + 60L * number));
  }

  private byte[] flow(int number) {
    Map<Integer, Integer> fields = Map.of(1, 60 + number);
    return message(number, isIpfix ? flowSets(fields) : version9FlowSets(fields));
  }

  /** One is sent each minute. */
  private byte[] message(int number, byte[] sets) {
    int seconds = NOON + 60 * number;
    return isIpfix ? ipfix(seconds, number, domain, sets) : version9(seconds, number, domain, sets);
  }

  private Importer importer() {
    Importer importer = new Importer(LogFormat.NETFLOW, new LocalSite(store), _ -> {});
    importer.nameExporter(IpAddress.parse(exporter));
    importer.nameDevice(device);
    return importer;
  }

  private void load(byte[]... messages) throws IOException {
    Importer importer = importer();
    importer.read(Files.write(folder.resolve("raw"), Bytes.concat(messages)), options);
    importer.finish();
    assertThat(importer.changedRecords()).isZero();
  }

  private String column(String value) throws Exception {
    try (Snapshot snapshot = SampleRows.pinInDatabase(store);
        Statement statement = snapshot.connection().createStatement();
        ResultSet values =
            statement.executeQuery("SELECT list(" + value + " ORDER BY bytes)::TEXT FROM flows")) {
      assertThat(values.next()).isTrue();
      return values.getString(1);
    }
  }
}
