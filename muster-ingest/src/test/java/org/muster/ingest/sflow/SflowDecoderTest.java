package org.muster.ingest.sflow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.ingest.Findings;
import org.muster.ingest.files.LogFormat;

class SflowDecoderTest {
  private static final String NOON = "2027-01-04T12:00:00.000Z,,";
  private static final String ADDRESSES = "0a000001 0a000002";

  /** A record that sums up a SYN-ACK of 60 bytes from port 80. */
  private static final String SUMMARY =
      "00000003 00000020 0000003c 00000006 " + ADDRESSES + " 00000050 00000400 00000012 00000000";

  /** A record with the start of the same packet, from its IP header on. */
  private static final String HEADER =
      "00000001 00000034 0000000b 0000003c 00000000 00000022 4500003c 00000000 40060000 "
          + ADDRESSES
          + " 00500400 00000000 00000000 50120000";

  private static final String ROW = NOON + "10.0.0.1,10.0.0.2,80,1024,6,1,60,18,,true,512";

  @TempDir Path folder;

  @Test
  void realSwitchesSamples() throws IOException {
    Findings found =
        Findings.of(
            LogFormat.SFLOW,
            "sflow/sflow_issue_15918.dat",
            "sflow/sflow_counters_sample.dat",
            "sflow/sflow_with_lag_counters.dat",
            "sflow/sflow_flow_sample.dat",
            "sflow/sflow_flow_sample_eth_vlan.dat");
    assertThat(found.problems).isEmpty();
    assertThat(found.skipped).isEqualTo(1 + 12 + 2);
    assertThat(found.lines())
        .hasSize(6 + 5 + 1 + 1)
        .startsWith(
            NOON + "192.168.227.2,192.168.101.2,49469,2055,17,1,1268,,,,200",
            NOON + "142.250.200.99,192.168.100.104,443,52851,17,1,545,,,,200",
            NOON + "fe80::f3a8:9738:cab4:2286,ff02::16,,,58,1,96,,,,200")
        .endsWith(NOON + "10.243.2.11,10.243.13.15,63150,443,6,1,40,16,,,2000");
  }

  @Test
  void aPacketThatIsDescribedTwiceCountsOnce() throws IOException {
    Findings found = read(datagram(sample(HEADER), sample(SUMMARY), sample(HEADER, SUMMARY)));
    assertThat(found.lines()).containsExactly(ROW, ROW, ROW);
  }

  @Test
  void aBadSampleSpoilsNoOther() throws IOException {
    byte[] whole = datagram(sample("00000001 00000004 0000000b"), sample(HEADER), sample(HEADER));
    Findings found = read(Arrays.copyOf(whole, whole.length - 8));
    assertThat(found.lines()).containsExactly(ROW);
    assertThat(found.problems).hasSize(2).allMatch(problem -> problem.endsWith("(truncated)"));
  }

  @Test
  void aCaptureGivesEachSampleTheTimeOfItsDatagram() throws IOException {
    byte[] datagram = datagram(sample(HEADER));
    int length = 14 + 20 + 8 + datagram.length;
    byte[] capture =
        Bytes.concat(
            bytes("d4c3b2a1 02000400 00000000 00000000 ffff0000 01000000 3c000000 90d00300"),
            ByteBuffer.allocate(8)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putInt(length)
                .putInt(length)
                .array(),
            bytes("00".repeat(12) + "0800 45000000 00000000 40110000" + ADDRESSES),
            bytes("18c718c7 %04x 0000".formatted(8 + datagram.length)),
            datagram);
    assertThat(read(capture).lines())
        .containsExactly(ROW.replace(NOON, "1970-01-01T00:01:00.250Z,,"));
    assertThatThrownBy(() -> read(Arrays.copyOf(capture, capture.length - 1)))
        .hasMessageContaining("cut short");
  }

  private Findings read(byte[] content) throws IOException {
    return Findings.of(LogFormat.SFLOW, Files.write(folder.resolve("input"), content).toString());
  }

  private static byte[] datagram(String... samples) {
    return bytes(
        "00000005 00000001 7f000001 00000000 00000001 00000001 %08x %s"
            .formatted(samples.length, String.join("", samples)));
  }

  /** Returns an expanded flow sample, taken at a rate of one in 512. */
  private static String sample(String... records) {
    String body =
        "%s 00000200 %s %08x %s"
            .formatted("00".repeat(12), "00".repeat(24), records.length, String.join("", records));
    return "00000003 %08x %s".formatted(bytes(body).length, body);
  }

  private static byte[] bytes(String hexadecimal) {
    return HexFormat.of().parseHex(hexadecimal.replace(" ", ""));
  }
}
