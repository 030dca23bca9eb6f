package org.muster.ingest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.muster.ingest.Exports.flowSets;
import static org.muster.ingest.Exports.ipfix;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.muster.core.schema.Flow;
import org.muster.ingest.files.LogFormat;
import org.muster.ingest.netflow.NetflowDecoder;
import org.muster.ingest.packets.IpPacket;

/** Input that resembles something else gives no value that its sender did not mean. */
class LookAlikesTest {
  private static final String IPV4 = "45000073000040004011b861c0a80001c0a800c70035e97c005f279f";
  private static final String IPV6 =
      "6000000000003b4020010db808004500000000000000000120010db8000000000000000000000002";

  private final Findings found = new Findings();
  private final NetflowDecoder collector = new NetflowDecoder(found, _ -> {});
  private int sequence;

  @ParameterizedTest
  @CsvSource({
    IPV4 + ", true",
    IPV6 + ", true",
    "4500000000010200000000020800" + IPV4 + ", false",
    "6c00000000010200200000020800" + IPV4 + ", false",
    "6c00000000010200200000028100000786dd" + IPV6 + ", false"
  })
  void aPseudowiresFrameIsNoIpPacket(String payload, boolean isIp) {
    byte[] frame = HexFormat.of().parseHex("00".repeat(12) + "884700010140" + payload);
    assertThat(IpPacket.ofEthernet(ByteBuffer.wrap(frame)).isPresent()).isEqualTo(isIp);
  }

  @ParameterizedTest
  @CsvSource({"2001:db8::1", "2003::1"})
  void anIpv6HostIsNoYear(String host, @TempDir Path folder) throws IOException {
    String line =
        "Jan  8 23:30:00 %s kernel: [UFW BLOCK] IN=eth0 OUT= SRC=192.0.2.1 DST=192.0.2.2 LEN=40 TTL=50 ID=1 PROTO=UDP SPT=1 DPT=2 LEN=20\n";
    Path file =
        Files.writeString(folder.resolve("a.log"), line.formatted("gate") + line.formatted(host));
    Findings read = Findings.of(LogFormat.NETFILTER, file.toString());
    assertThat(read.rows).hasSize(2).containsOnly(read.rows.getFirst());
  }

  @Test
  void anEmptyCountOfBytesBackNamesNoInitiator() {
    collect(Map.of(1, 900, 2, 9, 232, 0));
    assertThat(((Flow) found.rows.getFirst()).reply()).isNull();
  }

  @Test
  void aByteThatIsNotUtf8MattersOnlyInAMappedValue(@TempDir Path folder) throws IOException {
    String record =
        "{\"ts\":1799064000,\"src_ip\":\"::1\",\"dst_ip\":\"::2\",\"proto\":1,\"action\":\"drop\",\"%s\":\"Größe\"}\n";
    Path file =
        Files.writeString(
            folder.resolve("a.json"),
            record.formatted("city") + record.formatted("rule"),
            ISO_8859_1);
    Findings read = Findings.of(LogFormat.JSONL, file.toString());
    assertThat(read.rows).hasSize(1);
    assertThat(read.problems).singleElement().asString().contains("not UTF-8");
  }

  @Test
  void aFlowWithUptimesAwaitsItsExportersFirstBootTime() {
    collect(Map.of(1, 60, 22, 1_000, 21, 2_000));
    assertThat(found.rows).isEmpty();
  }

  @Test
  void oneFlowThatGrewInATunnelGivesNoOtherAReply() {
    collect(Map.of(1, 60, 2, 1, 23, 84, 24, 1));
    found.rows.clear();
    collect(Map.of(1, 60, 2, 1, 23, 60, 24, 1));
    assertThat(found.rows).hasSize(1);
  }

  private void collect(Map<Integer, Integer> fields) {
    byte[] message = ipfix(1_799_064_000, sequence++, 0, flowSets(fields));
    collector.decode("192.0.2.1", 1, "router", ByteBuffer.wrap(message), 0);
  }
}
