package org.muster.ingest.lines;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import com.google.common.io.ByteSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.muster.core.plan.Table;
import org.muster.core.schema.Row;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;
import org.muster.store.batches.LogBatch;

/** A file as people, Windows and spreadsheets save it gives the rows of a clean one. */
class SavedTextTest {
  private static final String TABLE =
      """
      ts,src_ip,dst_ip,dst_port,proto,action,rule
      2027-01-04T10:00:00Z,::1,::2,443,6,drop,Köln
      2027-01-04T10:00:01Z,::1,::2,,1,allow,
      """;
  private static final LineOptions MAPPED =
      Findings.OPTIONS.withColumns(ColumnMapping.of(Map.of("ts", "ts")));

  @TempDir Path folder;

  static Stream<String> tables() {
    return Stream.of(
        TABLE,
        // A file of whole blocks is suspected of being cut, unless its last line is seen to end.
        TABLE + "\n".repeat(1_024 - TABLE.getBytes(UTF_8).length),
        TABLE.replace(',', ';'),
        TABLE.replace(',', '\t'),
        TABLE.replace(',', '|'),
        TABLE.replace(",", ", "),
        TABLE.replaceAll("[^,\n]+", "\"$0\"").replace(",", ", "),
        "sep=;\n" + TABLE.replace(',', ';'),
        "\n" + TABLE.replace("\n", ",\n") + " \n,,,,,,,\n",
        TABLE.replace("dst_port,proto,action", "Dst Port,PROTO ,Action"),
        TABLE.replace("443,6,drop", "443.0,6.0, DROP "));
  }

  @ParameterizedTest
  @MethodSource("tables")
  void aTableIsReadAlikeWithAMappingWithoutOneAndAsABatch(String text) throws IOException {
    for (byte[] bytes : saved(text)) {
      for (LineOptions options : List.of(Findings.OPTIONS, MAPPED)) {
        Findings found = read(LogFormat.CSV, options, bytes);
        assertThat(found.problems).isEmpty();
        assertThat(found.lines())
            .containsExactly(
                "2027-01-04T10:00:00.000Z,::1,::2,,443,6,drop,Köln,",
                "2027-01-04T10:00:01.000Z,::1,::2,,,1,allow,,");
        assertThat(
                ImmutableList.<Row>copyOf(
                    LogBatch.ofCsv(Table.FIREWALL, ByteSource.wrap(bytes)).rows()))
            .isEqualTo(found.rows);
      }
    }
  }

  @Test
  void aBlocklistKeepsEveryEntry() throws IOException {
    for (byte[] bytes : saved("# ours\n192.0.2.0/24 ; Köln\n\n\"::1\"\nrubbish\n")) {
      Findings found = read(LogFormat.BLOCKLIST, Findings.OPTIONS, bytes);
      assertThat(found.lines()).containsExactly("192.0.2.0/24,Köln,", "::1/128,input,");
      assertThat(found.problems).singleElement().asString().startsWith("input:5:");
    }
  }

  @Test
  void aBlocklistThatWouldComeOutSmallerIsReported() throws IOException {
    for (String text :
        List.of(
            "192.0.2.1; 192.0.2.9; 192.0.2.77\n",
            "network,prefix\n192.0.2.0,24\n",
            "\"Network\";\"Prefix Length\"\n192.0.2.0;24\n")) {
      assertThat(read(LogFormat.BLOCKLIST, Findings.OPTIONS, text.getBytes(UTF_8)).problems)
          .as(text)
          .singleElement()
          .asString()
          .startsWith("input:1:");
    }
  }

  @Test
  void aNumberThatMayBeAPrefixLengthIsReported() throws IOException {
    for (String text :
        List.of(
            "192.0.2.0,24\n",
            "192.0.2.0\t24\tspam\n",
            "\"192.0.2.0\";\"24\"\n",
            "2001:db8:: 32\n",
            "network,cidr\n192.0.2.0,24\n")) {
      Findings found = read(LogFormat.BLOCKLIST, Findings.OPTIONS, text.getBytes(UTF_8));
      assertThat(found.rows).as(text).hasSize(1);
      assertThat(found.problems).as(text).singleElement().asString().contains("prefix length");
    }
  }

  @Test
  void aNumberThatMustBeACountIsNot() throws IOException {
    for (String text :
        List.of(
            "192.0.2.7\t24\n", "192.0.2.7,32\n", "192.0.2.0 /24\n", "ip,count\n192.0.2.0,24\n")) {
      Findings found = read(LogFormat.BLOCKLIST, Findings.OPTIONS, text.getBytes(UTF_8));
      assertThat(found.rows).as(text).hasSize(1);
      assertThat(found.problems).as(text).isEmpty();
    }
  }

  @Test
  void jsonLinesKeepEveryValue() throws IOException {
    String line =
        """
        {"ts":1,"src_ip":"::1","dst_ip":"::2","DST_PORT":443.0,"proto":"UDPLite","bytes":7}
        """;
    for (byte[] bytes : saved(line + line)) {
      assertThat(read(LogFormat.JSONL, Findings.OPTIONS, bytes).lines())
          .hasSize(2)
          .containsOnly("1970-01-01T00:00:01.000Z,,::1,::2,,443,136,0,7,,,,");
    }
  }

  @Test
  void anotherEncodingIsNamedAsTheCause() throws IOException {
    Findings list =
        read(LogFormat.BLOCKLIST, Findings.OPTIONS, "::1 ; Größe\n".getBytes(ISO_8859_1));
    assertThat(list.rows).hasSize(1);
    assertThat(list.problems).singleElement().asString().contains("UTF-8");
    for (String table : List.of(TABLE, TABLE.replace(',', '\t'))) {
      assertThat(read(LogFormat.CSV, MAPPED, table.getBytes(ISO_8859_1)).problems)
          .singleElement()
          .asString()
          .contains("input:2:", "UTF-8");
    }
    assertThatThrownBy(() -> read(LogFormat.CSV, MAPPED, TABLE.getBytes(UTF_16LE)))
        .hasMessageContaining("UTF-8");
  }

  @ParameterizedTest
  @CsvSource({
    "443, 1.000, thousands separator",
    "443, 4.4E+2, rounded",
    "443, 443.5, not an integer",
    "2027-01-04T10:00:00Z, 46391.41667, ISO 8601",
    "2027-01-04T10:00:00Z, 20270104100000, ISO 8601"
  })
  void aValueThatCouldMeanTwoThingsIsReported(String clean, String written, String cause)
      throws IOException {
    Findings found = read(LogFormat.CSV, MAPPED, TABLE.replace(clean, written).getBytes(UTF_8));
    assertThat(found.rows).hasSize(1);
    assertThat(found.problems).singleElement().asString().contains("input:2:", written, cause);
  }

  @Test
  void aSecondLineOfNamesCostsNoRowUnlessItMovesAColumn() throws IOException {
    String labels = TABLE.replaceFirst("\n", "\ntime,from,to,dst_port,proto,action,rule\n");
    Findings found = read(LogFormat.CSV, MAPPED, labels.getBytes(UTF_8));
    assertThat(found.rows).hasSize(2);
    assertThat(found.problems).hasSize(1);
    byte[] moved = labels.replace("from,to", "dst_ip,src_ip").getBytes(UTF_8);
    assertThatThrownBy(() -> read(LogFormat.CSV, MAPPED, moved)).hasMessageContaining("line 2");
  }

  private static List<byte[]> saved(String text) {
    return Stream.of("\n", "\r\n", "\r")
        .map(end -> text.replace("\n", end))
        .flatMap(
            lines ->
                Stream.concat(
                    Stream.of(lines.getBytes(UTF_8)),
                    Stream.of(UTF_8, UTF_16LE, UTF_16BE)
                        .map(charset -> ("\uFEFF" + lines).getBytes(charset))))
        .toList();
  }

  private Findings read(LogFormat format, LineOptions options, byte[] bytes) throws IOException {
    return Findings.of(format, options, Files.write(folder.resolve("input"), bytes).toString());
  }
}
