package org.muster.ingest.files;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.muster.store.SampleRows.count;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.plan.Table;
import org.muster.ingest.Findings;
import org.muster.ingest.ZeekLog;
import org.muster.store.SampleRows;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

class ImporterTest {
  @TempDir Path folder;
  private final List<String> problems = new ArrayList<>();
  private SiteStore store;

  @BeforeEach
  void open() throws IOException {
    store = SiteStore.open(folder.resolve("store"), "site");
  }

  @AfterEach
  void close() {
    store.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"gz", "bzip2", "xz", "zstd"})
  void keepsTheGoodRowsOfCompressedCsv(String kind) throws Exception {
    String good = "2027-01-04T13:00:00Z,192.0.2.1,::1,6,drop,\"a,\nb\"\n";
    String csv = "ts,src_ip,dst_ip,proto,action,rule\n" + good + good.replace(",6,", ",x,") + good;
    Path file = compressed(kind, csv);

    load(LogFormat.CSV, file);

    assertThat(count(store, Table.FIREWALL)).isEqualTo(2);
    assertThat(problems).singleElement().asString().startsWith(file + ":4: proto");
  }

  @Test
  void readsParquetWithTypedColumns() throws Exception {
    Path file = folder.resolve("flows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT TIMESTAMPTZ '2027-01-04 14:00:00.25+01' AS ts, '::1' AS src_ip,
                       '::2' AS dst_ip, NULL::INT AS src_port, 6 AS proto, 1 AS packets,
                       9007199254740993 AS bytes) TO '%s'"""
              .formatted(file));
    }
    load(LogFormat.PARQUET, file);
    try (Snapshot snapshot = store.pin()) {
      assertThat(SampleRows.select(snapshot, "ts::TEXT, src_port, bytes", Table.FLOWS))
          .containsExactly("2027-01-04 13:00:00.25 null 9007199254740993");
    }
  }

  @Test
  void anImportThatWasCutShortCanBeRunAgain() throws Exception {
    Path file = compressed("gz", ZeekLog.header(0) + ZeekLog.lines(0, 150_000));
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length * 2 / 3));
    assertThatThrownBy(() -> load(LogFormat.ZEEK, file)).hasMessageContaining("to its end");
    assertThat(count(store, Table.FLOWS)).isBetween(1L, 149_999L);

    Files.write(file, whole);
    load(LogFormat.ZEEK, file);
    assertThat(count(store, Table.FLOWS)).isEqualTo(150_000);
  }

  @Test
  void blocklistsReplaceTheOldListWithTheirUnion() throws Exception {
    Path one = Files.writeString(folder.resolve("one"), "192.0.2.1\n");
    Path two = Files.writeString(folder.resolve("two"), "192.0.2.2\n192.0.2.3");
    load(LogFormat.BLOCKLIST, one);
    load(LogFormat.BLOCKLIST, one, two);
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(3);
    load(LogFormat.BLOCKLIST, one);
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);

    Files.writeString(two, "<html>");
    assertThatThrownBy(() -> load(LogFormat.BLOCKLIST, two)).hasMessageContaining("no blocklist");
    assertThat(count(store, Table.BLOCKLIST)).isEqualTo(1);
  }

  private Path compressed(String kind, String text) throws IOException {
    Path file = folder.resolve("input");
    try (OutputStream out =
        new CompressorStreamFactory()
            .createCompressorOutputStream(kind, Files.newOutputStream(file))) {
      out.write(text.getBytes(UTF_8));
    }
    return file;
  }

  private void load(LogFormat format, Path... files) throws IOException {
    Importer importer =
        new Importer(
            format,
            (table, csv, key) -> {
              long before = store.head().sequence();
              return store.appendCsv(table, new ByteArrayInputStream(csv), key).sequence() > before;
            },
            problems::add);
    for (Path file : files) {
      importer.read(file, Findings.OPTIONS);
    }
    importer.finish();
  }
}
