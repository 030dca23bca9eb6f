package org.muster.ingest.lines;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;

class ColumnMappingTest {
  private static final String CLICKHOUSE =
      "ts=TimeReceived,src_ip=SrcAddr,dst_ip=DstAddr,dst_port=DstPort,proto=Proto,bytes=Bytes,sampling=Rate";

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {",", "\t", ";"})
  void readsClickHousesExportAndKeepsTheRowsBesideABadOne(String separator) throws IOException {
    String text =
        """
        "TimeReceived","SrcAddr","DstAddr","DstPort","Proto","Bytes","Rate","Note"
        "2027-01-04 10:00:00","::ffff:192.0.2.1","2001:db8::1",443,6,1500,1000,"two
        lines"
        "2027-01-04 10:00:00","::ffff:192.0.2.1"
        1799056800123456789,"::1","::2",\\N,UDP,40,0,""
        """;
    Findings found = read(LogFormat.CSV, CLICKHOUSE, text.replace(",", separator));
    assertThat(found.lines())
        .containsExactly(
            "2027-01-04T09:00:00.000Z,,192.0.2.1,2001:db8::1,,443,6,0,1500,,,,1000",
            "2027-01-04T10:00:00.123Z,,::1,::2,,,17,0,40,,,,");
    assertThat(found.problems).singleElement().asString().startsWith("input:4:");
  }

  @Test
  void parquetsTextNeedNotBeMarkedAsSuch() throws Exception {
    Path file = folder.resolve("input");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT TIMESTAMP '2027-01-04 10:00:00' AS ts, '::1' AS src_ip, '::2' AS dst_ip, 1 AS proto,
            'drop' AS action, encode('Zürich') AS rule, '\\xFF'::BLOB AS payload) TO '%s' (FORMAT parquet)"""
              .formatted(file));
    }
    LineOptions options = Findings.OPTIONS.withColumns(ColumnMapping.of(Map.of("ts", "ts")));
    assertThat(Findings.of(LogFormat.PARQUET, options, file.toString()).lines())
        .singleElement()
        .asString()
        .contains("Zürich");
  }

  @Test
  void readsElasticsDocumentsWhetherNestedOrFlat() throws IOException {
    Findings found =
        read(
            LogFormat.JSONL,
            "ts=event.start|@timestamp,src_ip=source.ip,dst_ip=destination.ip,proto=:tcp,reply=:false,"
                + "bytes=source.bytes,reply_bytes=destination.bytes,direction=network.direction",
            """
            {"@timestamp":"2027-01-04T10:00:00Z","source":{"ip":"::1","bytes":5},"destination":{"ip":"::2","bytes":7},"network":{"direction":"inbound"}}
            {"event.start":1799056800,"source.ip":["::1"],"source.bytes":5,"destination.ip":"::2","network.direction":"ingress"}
            {"@timestamp":"2027-01-04T10:00:00Z"}
            """);
    assertThat(found.lines())
        .containsExactly(
            "2027-01-04T10:00:00.000Z,,::1,::2,,,6,0,5,,inbound,false,",
            "2027-01-04T10:00:00.000Z,,::2,::1,,,6,0,7,,outbound,true,",
            "2027-01-04T10:00:00.000Z,,::1,::2,,,6,0,5,,,false,");
    assertThat(found.problems).singleElement().asString().endsWith("(missing_field)");
  }

  @Test
  void aRecordGoesToOneTableAndItsVerdictIsNeverGuessed() throws IOException {
    Findings found =
        read(
            LogFormat.CSV,
            "action=verdict",
            """
            ts src_ip dst_ip proto bytes verdict
            1 ::1 ::2 1 40 ACCEPT
            1 ::1 ::2 1 40 REJECT
            1 ::1 ::2 1 - allowed
            1 ::1 ::2 1 40 maybe
            """);
    assertThat(found.lines())
        .containsExactly(
            "1970-01-01T00:00:01.000Z,,::1,::2,,,1,0,40,,,,",
            "1970-01-01T00:00:01.000Z,::1,::2,,,1,reject,,",
            "1970-01-01T00:00:01.000Z,::1,::2,,,1,allow,,");
    assertThat(found.problems).singleElement().asString().endsWith("(no_verdict)");
  }

  @Test
  void aQuoteInATabSeparatedValueSwallowsNoLine() throws IOException {
    String text =
        """
        ts,src_ip,dst_ip,note,proto,bytes
        1,::1,::2,"Mozilla,1,1
        1,::1,::2,"Mozilla" 5,1,2
        1,::1,::2,panel 15",1,3
        1,"::1",::2,"a,b",1,4
        1,::1,::2,"two
        lines",1,5
        1,::1,::2,"cut
        1,::1,::2,"",1,"6"
        """;
    Findings found = read(LogFormat.CSV, "ts=ts", text.replace(',', '\t'));
    assertThat(found.rows).map(row -> ((Flow) row).bytes()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(found.problems).singleElement().asString().startsWith("input:8:");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3, 5})
  void aQuotedTabSeparatedValueMayHaveSeveralLinesInAnyColumn(int column) throws IOException {
    StringBuilder text = new StringBuilder();
    for (String note : List.of("note", "\"a\nb\"", "\"a\n\nb\"", "\"a\tb\nc\td\"", "plain")) {
      String others = text.isEmpty() ? "ts src_ip dst_ip proto bytes" : "1 ::1 ::2 1 7";
      List<String> fields = new ArrayList<>(Splitter.on(' ').splitToList(others));
      fields.add(column, note);
      text.append(String.join("\t", fields)).append('\n');
    }
    Findings found = read(LogFormat.CSV, "ts=ts", text.toString());
    assertThat(found.problems).isEmpty();
    assertThat(found.rows).hasSize(4);
  }

  @Test
  void aLineOfTypesIsNoHeaderThoughAColumnIsNamedLikeOne() throws IOException {
    String text =
        """
        Date,ts,src_ip,dst_ip,proto,bytes
        Date,DateTime,String,String,UInt8,UInt64
        2027-01-01,1,::1,::2,1,7
        """;
    assertThat(read(LogFormat.CSV, "ts=ts", text).sum(Flow::bytes)).isEqualTo(7);
  }

  @Test
  void aListWithoutAVerdictCostsNoRow() throws IOException {
    Findings found =
        read(
            LogFormat.JSONL,
            "action=type,src_ip=:::1,dst_ip=:::2,proto=:6",
            """
            {"ts": 1, "bytes": 5, "type": ["connection", "end"], "tcp_flags": ["SYN", "ACK"]}
            """);
    assertThat(found.sum(Flow::bytes)).isEqualTo(5);
  }

  @Test
  void theTimeZoneAppliesWithoutAMapping() throws IOException {
    String text =
        """
        ts,src_ip,dst_ip,proto,action
        2027-01-04 10:00:00,::1,::2,1,drop
        2027-01-04T10:00:00Z,::1,::2,1,drop
        2027-01-04,::1,::2,1,drop
        """;
    LineOptions options =
        new LineOptions(Findings.OPTIONS.clock().withZone(ZoneId.of("Europe/Paris")), null);
    Path file = Files.writeString(folder.resolve("input"), text);
    assertThat(Findings.of(LogFormat.CSV, options, file.toString()).lines())
        .map(row -> row.substring(8, 13))
        .containsExactly("04T09", "04T10", "03T23");
  }

  @ParameterizedTest
  @CsvSource({"false, ','", "true, ','", "true, '\t'"})
  void eachOfSeveralJoinedFilesIsReadByItsOwnHeader(boolean mapped, char separator)
      throws IOException {
    String text =
        """
        ts,src_ip,dst_ip,proto,action,rule
        2027-01-04T10:00:00Z,::1,::2,1,drop,ts
        \uFEFFts,dst_ip,src_ip,proto,action,rule
        2027-01-04T10:00:00Z,::2,::1,1,drop,ts
        action,rule,src_ip,dst_ip,proto,ts,src_port
        drop,ts,::1,::2,1,2027-01-04T10:00:00Z,
        """
            .replace(',', separator);
    Path file = Files.writeString(folder.resolve("input"), text);
    Findings found =
        mapped ? read(LogFormat.CSV, "ts=ts", text) : Findings.of(LogFormat.CSV, file.toString());
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .hasSize(3)
        .containsOnly("2027-01-04T10:00:00.000Z,::1,::2,,,1,drop,ts,");
  }

  @ParameterizedTest
  @CsvSource({
    "false, ',', true",
    "true, ',', true",
    "true, ;, true",
    "true, '\t', true",
    "true, '\t', false"
  })
  void aByteOrderMarkMayComeBeforeAHeader(boolean mapped, char separator, boolean quoted)
      throws IOException {
    String text =
        """
        \uFEFF"ts","src_ip","dst_ip","proto","action"\r
        "2027-01-04T10:00:00Z","::1","::2","1","drop"\r
        """
            .replace(',', separator)
            .replace("\"", quoted ? "\"" : "")
            .repeat(2);
    Path file = Files.writeString(folder.resolve("input"), text);
    Findings found =
        mapped ? read(LogFormat.CSV, "ts=ts", text) : Findings.of(LogFormat.CSV, file.toString());
    assertThat(found.problems).isEmpty();
    assertThat(found.lines())
        .hasSize(2)
        .containsOnly("2027-01-04T10:00:00.000Z,::1,::2,,,1,drop,,");
  }

  @Test
  void theTimeZoneAppliesToParquetWithoutAMapping() throws Exception {
    Path file = folder.resolve("input");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          COPY (SELECT TIMESTAMP '2027-01-04 10:00:00.5' AS ts, '::1' AS src_ip, '::2' AS dst_ip,
            1 AS proto, 'drop' AS action) TO '%s' (FORMAT parquet)"""
              .formatted(file));
    }
    LineOptions options =
        new LineOptions(Findings.OPTIONS.clock().withZone(ZoneId.of("Europe/Paris")), null);
    assertThat(Findings.of(LogFormat.PARQUET, options, file.toString()).lines())
        .singleElement()
        .asString()
        .startsWith("2027-01-04T09:00:00.500Z");
  }

  @Test
  void aVerdictMayBeInAListAndATimeMayEndInZeros() throws IOException {
    Findings found =
        read(
            LogFormat.JSONL,
            "action=type,src_ip=:::1,dst_ip=:::2,proto=:1",
            "{\"ts\": 1799056800.0, \"bytes\": 5, \"type\": [\"connection\", \"denied\"]}\n");
    assertThat(found.lines()).containsExactly("2027-01-04T10:00:00.000Z,::1,::2,,,1,deny,,");
  }

  @Test
  void aMisspeltNameStopsTheImport() {
    assertThatThrownBy(
            () -> read(LogFormat.CSV, "dst_port=dprot", "ts,src_ip,dst_ip,proto,dport\n"))
        .hasMessageContaining("no field 'dprot' for the column dst_port");
    assertThatThrownBy(() -> read(LogFormat.CSV, "dport=dport", ""))
        .hasMessageContaining("is not one of");
  }

  @Test
  void aNameThatTheHeaderHasTwiceStopsTheImport() {
    assertThatThrownBy(
            () -> read(LogFormat.CSV, "dst_port=Port", "ts,src_ip,Port,dst_ip,Port,proto\n"))
        .hasMessageContaining("the field 'Port' may be any of [Port, Port]");
  }

  private Findings read(LogFormat format, String mapping, String text) throws IOException {
    LineOptions options =
        new LineOptions(Findings.OPTIONS.clock().withZone(ZoneId.of("Europe/Paris")), null)
            .withColumns(
                ColumnMapping.of(Splitter.on(',').withKeyValueSeparator('=').split(mapping)));
    return Findings.of(
        format, options, Files.writeString(folder.resolve("input"), text).toString());
  }
}
