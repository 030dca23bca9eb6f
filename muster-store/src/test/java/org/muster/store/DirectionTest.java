package org.muster.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Table;
import org.muster.core.schema.IpNetwork;
import org.muster.store.database.StoreLimits;
import org.muster.store.errors.BadRowException;
import org.muster.store.errors.StoreException;
import org.muster.store.ledger.Receipt;

/** How the store keeps direction, reply and sampling, and reads stores from before them. */
class DirectionTest {
  private static final String HEADER =
      "ts,proto,packets,bytes,src_ip,dst_ip,direction,reply,sampling\n";
  private static final String ROW = "2027-01-04T13:00:00Z,6,1,40,";
  private static final String ADDED = "direction, reply, sampling";

  /** The first batch in the fixture {@code format-1}, and the ID that format 1 gave it. */
  private static final String OLD_BATCH =
      """
      ts,src_ip,dst_ip,dst_port,proto,packets,bytes,tcp_flags
      2027-01-04T13:00:00Z,203.0.113.7,10.0.0.5,22,6,1,40,2
      """;

  private static final String OLD_ID = "d916f31e62696c250d7804be";

  @TempDir Path folder;

  @Test
  void theLogDecidesAndOtherwiseTheSitesNetworksDo() throws Exception {
    try (SiteStore store = open("a", "10.1.0.0/16", "10.0.0.0/8", "10.0.0.0/24", "fd00::/8")) {
      flows(
          store,
          "192.0.2.1,10.200.0.1,,false,",
          "fd00::1,2001:db8::1,,t,1000",
          "10.0.0.1,10.1.0.1,,,",
          "11.0.0.0,::ffff:10.0.0.1,,,",
          "192.0.2.1,10.0.0.1,outbound,,");
      assertThat(select(store, ADDED, Table.FLOWS))
          .containsExactly(
              "inbound false null",
              "outbound true 1000",
              "internal null null",
              "external null null",
              "outbound null null");
      csv(
          store,
          Table.FIREWALL,
          "ts,src_ip,dst_ip,proto,action\n2027-01-04T13:00:00Z,::1,fd00::1,6,drop");
      assertThat(select(store, "direction", Table.FIREWALL)).containsExactly("inbound");
      for (String bad : List.of("ingress,,", ",maybe,", ",,0")) {
        assertThatThrownBy(() -> flows(store, "::1,::2," + bad))
            .isInstanceOf(BadRowException.class);
      }
    }
  }

  @Test
  void batchesThatDifferOnlyInTheseColumnsHaveDifferentIds() throws Exception {
    List<String> ids = new ArrayList<>();
    for (String values : List.of(",,", "outbound,,", ",true,", ",false,", ",,1")) {
      try (SiteStore store = open("store" + ids.size())) {
        ids.add(flows(store, "192.0.2.1,10.0.0.1," + values).snapshotText());
      }
    }
    try (SiteStore store = open("worked-out", "10.0.0.0/8")) {
      ids.add(flows(store, "192.0.2.1,10.0.0.1,,,").snapshotText());
    }
    assertThat(ids).doesNotHaveDuplicates();
  }

  @Test
  void aChangeOfNetworksLeavesStoredRowsAlone() throws Exception {
    try (SiteStore store = open("a", "10.0.0.0/8")) {
      flows(store, "192.0.2.1,10.0.0.1,,,");
    }
    try (SiteStore store = open("a", "192.0.2.0/24")) {
      flows(store, "192.0.2.1,10.0.0.1,,,");
      assertThat(select(store, "direction", Table.FLOWS)).containsExactly("inbound", "outbound");
    }
  }

  /** The fixture's process was killed, so two of its four batches are in the write-ahead log. */
  @Test
  void aStoreOfFormat1KeepsItsRowsAndItsIds() throws Exception {
    Path old = Files.createDirectory(folder.resolve("old"));
    for (String name : List.of("logs.duckdb", "logs.duckdb.wal")) {
      try (InputStream in =
          new GZIPInputStream(getClass().getResourceAsStream("format-1/" + name + ".gz"))) {
        Files.copy(in, old.resolve(name));
      }
    }
    try (SiteStore store = open("old", "10.0.0.0/8")) {
      assertThat(HexFormat.of().formatHex(store.head().snapshot().toByteArray()))
          .isEqualTo("76206ae3bbe31c028e4a92f9");
      assertThat(store.append(SampleRows.flows(0, 1).withKey("first")).snapshotText())
          .isEqualTo(OLD_ID);
      flows(store, "192.0.2.1,10.0.0.1,,true,8");
    }
    try (SiteStore store = open("old")) {
      assertThat(select(store, "bytes, " + ADDED + ", batch", Table.FLOWS))
          .containsExactly("40 null null null 1", "168 null null null 4", "40 inbound true 8 5");
      assertThat(select(store, "rule, direction", Table.FIREWALL)).containsExactly("default null");
      assertThat(select(store, "reason", Table.BLOCKLIST)).containsExactly("scanner");

      List<String> before = select(store, "*", Table.FLOWS);
      store.append(SampleRows.flows(Instant.parse("2030-01-01T00:00:00Z").toEpochMilli(), 1));
      SampleRows.compact(store, 1);
      assertThat(select(store, "*", Table.FLOWS)).containsAll(before).hasSize(before.size() + 1);
    }
    try (SiteStore store = open("new")) {
      assertThat(csv(store, Table.FLOWS, OLD_BATCH).snapshotText()).isEqualTo(OLD_ID);
    }
  }

  private SiteStore open(String name, String... networks) throws StoreException {
    return SiteStore.open(
        folder.resolve(name),
        "site",
        StoreLimits.DEFAULT,
        Stream.of(networks).map(IpNetwork::parse).toList());
  }

  private static Receipt flows(SiteStore store, String... rows) throws IOException {
    return csv(store, Table.FLOWS, HEADER + ROW + String.join("\n" + ROW, rows));
  }

  private static Receipt csv(SiteStore store, Table table, String text) throws IOException {
    return store.appendCsv(table, new ByteArrayInputStream(text.getBytes(UTF_8)), null);
  }

  private static List<String> select(SiteStore store, String columns, Table table)
      throws IOException, SQLException {
    try (Snapshot snapshot = store.pin()) {
      return SampleRows.select(snapshot, columns, table);
    }
  }
}
