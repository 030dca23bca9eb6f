package org.muster.ingest.files;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpAddress;
import org.muster.core.testing.ExpectedFailure;
import org.muster.ingest.Findings;
import org.muster.ingest.FirewallLog;
import org.muster.ingest.LocalSite;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.Withdrawal;

/** The same records come again, written in another way. */
class OtherFormatTest {
  private static final String JSON =
      """
      [
      {
        "type": "FLOW",
        "first": "2027-01-03T10:00:00.250",
        "last": "2027-01-03T10:00:01.250",
        "in_packets": 20,
        "in_bytes": 1800,
        "proto": 6,
        "tcp_flags": "...AP.SF",
        "src_port": 40001,
        "dst_port": 443,
        "src4_addr": "192.168.9.5",
        "dst4_addr": "198.51.100.20"
      }
      ]
      """;
  private static final String CSV =
      """
      ts,te,td,sa,da,sp,dp,pr,flg,ipkt,ibyt,opkt,obyt
      2027-01-03 10:00:00,2027-01-03 10:00:01,1.000,192.168.9.5,198.51.100.20,40001,443,TCP,...AP.SF,20,1800,0,0
      """;

  private static final String ZEEK =
      """
      {"ts":1798970400.25,"id.orig_h":"192.168.9.5","id.orig_p":40001,"id.resp_h":"198.51.100.20",\
      "id.resp_p":443,"proto":"tcp","duration":1,"conn_state":"SF","orig_pkts":20,"orig_ip_bytes":1800}\
      """;
  private static final String EVENT =
      """
      2027-01-03T11:01:00Z fw : %FTD-1-430003: FirstPacketSecond: 2027-01-03T11:00:00Z, \
      AccessControlRuleAction: Allow, SrcIP: 10.0.0.5, DstIP: 192.0.2.1, SrcPort: 40000, DstPort: 443, \
      Protocol: tcp, ConnectionDuration: 60, InitiatorPackets: 3, ResponderPackets: 2, \
      InitiatorBytes: 700, ResponderBytes: 300, NAPPolicy: Balanced
      """;
  private static final String TEARDOWN =
      """
      2027-01-03T11:01:01Z fw : %FTD-6-302014: Teardown TCP connection 7 for outside:192.0.2.1/443 \
      to inside:10.0.0.5/40000 duration 0:01:00 bytes 1000 TCP FINs
      """;

  private final Path folder;
  @AutoClose private final SiteStore store;

  OtherFormatTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFlowThatNfdumpPrintsAsJsonAndAsCsvCountsOnce(boolean isCsvFirst) throws Exception {
    for (int round = 0; round < 2; round++) {
      load(LogFormat.NFDUMP, isCsvFirst ? CSV : JSON);
      load(LogFormat.NFDUMP, isCsvFirst ? JSON : CSV);
      assertThat(SampleRows.count(store, Table.FLOWS)).isEqualTo(1);
      assertThat(store.head().heldRecords()).isEqualTo(1);
    }
  }

  @Test
  void soDoesOneWhoseMembersAreInAnotherOrderOrThatIsInAnotherKindOfLog() throws Exception {
    load(LogFormat.ZEEK, ZEEK + "\n");
    load(
        LogFormat.ZEEK,
        ZEEK.replace(",\"duration\":1", "").replace("{", "{\"duration\":1,") + "\n");
    load(LogFormat.NFDUMP, JSON);
    assertThat(bytes()).isEqualTo(1_800);
  }

  @Test
  void eachStoredFlowAccountsForOneRepeat() throws Exception {
    load(LogFormat.NFDUMP, JSON);
    load(LogFormat.NFDUMP, CSV + CSV.lines().toList().getLast() + "\n");
    assertThat(bytes()).isEqualTo(3_600);
  }

  @Test
  void aFlowThatAnotherRouterSawAMomentLaterIsStored() throws Exception {
    load(LogFormat.NFDUMP, JSON);
    load(LogFormat.NFDUMP, JSON.replace(".250", ".253"));
    assertThat(bytes()).isEqualTo(3_600);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anFtdsConnectionInTwoImportsCountsOnce(boolean isEventFirst) throws Exception {
    String first = load(LogFormat.ASA, isEventFirst ? EVENT : TEARDOWN).id();
    load(LogFormat.ASA, isEventFirst ? TEARDOWN : EVENT);
    assertThat(bytes()).isEqualTo(1_000);
    assertThat(store.head().heldRecords()).as("it may be another device's").isOne();

    store.withdraw(Withdrawal.ofImport(first));
    assertThat(store.head().heldRecords()).as("the only copy is kept").isOne();
    FirewallLog.storeHeld(store);
    assertThat(bytes()).isEqualTo(1_000);
  }

  @Test
  void noLaterConnectionWithTheSamePortsIsLost() throws Exception {
    load(LogFormat.ASA, TEARDOWN);
    load(LogFormat.ASA, EVENT.replace("11:01:00", "11:03:00").replace("11:00:00", "11:02:00"));
    assertThat(bytes() + 1_000 * store.head().heldRecords()).isEqualTo(2_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anErasedFlowStaysOutWithOrWithoutItsFraction(boolean isCsvFirst) throws Exception {
    load(LogFormat.NFDUMP, isCsvFirst ? CSV : JSON);
    store.withdraw(Withdrawal.ofAddress(IpAddress.parse("198.51.100.20")));
    load(LogFormat.NFDUMP, isCsvFirst ? JSON : CSV);
    assertThat(bytes()).isZero();
  }

  @Test
  @ExpectedFailure(value = "ftds-refusals-count-twice", showing = "the refusal's rows")
  void anFtdsRefusalInTwoImportsCountsOnce() throws Exception {
    load(LogFormat.ASA, EVENT.replace("430003", "430002").replace("Allow", "Block"));
    load(
        LogFormat.ASA,
        "2027-01-03T11:00:00Z fw : %FTD-4-106023: Deny tcp src a:10.0.0.5/40000 dst b:192.0.2.1/443\n");
    assertThat(SampleRows.count(store, Table.FIREWALL)).as("the refusal's rows").isOne();
  }

  @Test
  @ExpectedFailure(value = "ftds-old-file-is-held", showing = "held teardowns")
  void aFileWhoseEventsWereOnceSkippedHoldsNothing() throws Exception {
    String log =
        IntStream.range(0, 3)
            .mapToObj(port -> (TEARDOWN + EVENT).replace("40000", "4000" + port))
            .collect(joining());
    load(LogFormat.ASA, log.replace("430003", "430001"));
    load(LogFormat.ASA, log);
    assertThat(bytes()).isEqualTo(3_000);
    assertThat(store.head().heldRecords()).as("held teardowns").isZero();
  }

  @Test
  void anotherSensorsFlowIsNoEventOfAnFtd() throws Exception {
    load(
        LogFormat.CSV,
        """
        ts,src_ip,src_port,dst_ip,dst_port,proto,packets,bytes
        2027-01-03T11:00:00Z,10.0.0.5,40000,192.0.2.1,443,6,3,700
        """);
    load(LogFormat.ASA, TEARDOWN);
    assertThat(bytes()).isEqualTo(1_700);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[\n%s,\n%s\n]\n", "[%s,\n %s]\n", "[\n  %s ,\n  %s\n]"})
  void aJsonArrayMayHaveOneObjectToALine(String form) throws Exception {
    Importer importer = load(LogFormat.ZEEK, form.formatted(ZEEK, ZEEK.replace("40001", "9")));
    assertThat(bytes()).isEqualTo(3_600);
    assertThat(importer.tally().unreadable()).isZero();
  }

  @Test
  void twoObjectsOnOneLineAreNotTakenForTheFirst() throws Exception {
    Importer importer = load(LogFormat.ZEEK, "[%s,%<s]\n".formatted(ZEEK));
    assertThat(bytes()).isZero();
    assertThat(importer.tally().unreadable()).isOne();
  }

  private Importer load(LogFormat format, String text) throws IOException {
    Importer importer = new Importer(format, new LocalSite(store), _ -> {});
    importer.read(Files.writeString(folder.resolve("log"), text), Findings.OPTIONS);
    return importer;
  }

  private long bytes() throws Exception {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, "bytes", Table.FLOWS).stream()
          .mapToLong(Long::parseLong)
          .sum();
    }
  }
}
