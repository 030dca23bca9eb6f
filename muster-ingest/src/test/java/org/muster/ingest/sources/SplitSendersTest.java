package org.muster.ingest.sources;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.muster.core.plan.Table;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.runtime.files.FileDisk;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;
import org.muster.store.batches.RequestKey;

/** A log that is shipped a line at a time gives the rows of one reading. */
class SplitSendersTest {
  private static final String ASA = "Jan 04 2027 11:00:00 asa : %ASA-6-";
  private static final String RELAYED =
      "Jan  4 11:00:00 relay Jan  4 11:00:00 gw kernel: DROP IN= OUT= SRC=::1 DST=::2 PROTO=TCP SPT=1 DPT=%d SYN";

  enum Between {
    NOTHING,
    A_REFUSAL,
    A_RESTART
  }

  private final Path folder;
  @AutoClose private final SiteStore store;
  private Sources sources;

  SplitSendersTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    store = SiteStore.open(folder.resolve("store"), "site");
    sources = open();
  }

  @ParameterizedTest
  @EnumSource
  void anAsasConnectionsComeFromTheSideThatBegan(Between between) throws Exception {
    String ends = " TCP connection %1$d for outside:192.0.2.1/443 to inside:10.0.0.5/%1$d";
    String end = " duration 0:00:05 bytes 40 TCP FINs";
    ship(
        LogFormat.ASA,
        between,
        ASA + "302013: Built outbound" + ends.formatted(50_000),
        ASA + "302013: Built inbound" + ends.formatted(22),
        ASA + "302014: Teardown" + ends.formatted(50_000) + end,
        ASA + "302014: Teardown" + ends.formatted(22) + end);
    assertThat(stored("dst_port || ' ' || reply", Table.FLOWS))
        .containsExactlyInAnyOrder("443 false", "22 false");
  }

  @Test
  void aSecondRelayedLineReleasesTheFirst() throws Exception {
    ship(LogFormat.NETFILTER, Between.NOTHING, RELAYED.formatted(1), RELAYED.formatted(2));
    assertThat(stored("dst_port", Table.FIREWALL)).containsExactlyInAnyOrder("1", "2");
  }

  @Test
  void aLineThatIsSentAgainDoesNotReleaseItself() throws Exception {
    ship(LogFormat.NETFILTER, Between.A_REFUSAL, RELAYED.formatted(1));
    assertThat(stored("dst_port", Table.FIREWALL)).isEmpty();
    assertThat(store.head().heldRecords()).isEqualTo(1);
  }

  private void ship(LogFormat format, Between between, String... lines) throws IOException {
    for (String line : lines) {
      if (between == Between.A_RESTART) {
        sources.close();
        sources = open();
      } else if (between == Between.A_REFUSAL) {
        var _ = parse(format, line);
      }
      parse(format, line).store(store, new RequestKey(line, null), false);
    }
    sources.close();
  }

  private Shipment parse(LogFormat format, String line) throws IOException {
    return new Shipment(
        line.getBytes(UTF_8), sources.shipper("a", format), "a", Findings.OPTIONS, null);
  }

  private Sources open() throws IOException {
    return new Sources(store, new FileDisk(folder.resolve("exporters")));
  }

  private List<String> stored(String columns, Table table) throws IOException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, columns, table);
    }
  }
}
