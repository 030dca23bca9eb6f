package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.SparePorts;

/** Running totals at a real peer, by datagram and by the command that imports. */
class RunningTotalsIT {
  private static final String SUM = "SELECT sum(bytes) FROM flows";

  @TempDir Path folder;
  private final int start = (int) Instant.now().getEpochSecond() - 600;

  @Test
  void neitherAKillNorTheOrderOfImportsChangesTheSum() throws Exception {
    int port = SparePorts.next();
    try (LoneSite peer =
            new LoneSite(
                folder, "[[sources]]\nformat = 'netflow'\nlisten = '127.0.0.1:" + port + "'");
        DatagramSocket exporter = new DatagramSocket()) {
      for (int minute = 1; minute <= 2; minute++) {
        if (minute > 1) {
          peer.site().process().kill();
          peer.start();
        }
        byte[] report = report(minute);
        exporter.send(
            new DatagramPacket(report, report.length, InetAddress.getLoopbackAddress(), port));
        String sum = minute + "000";
        await().atMost(Duration.ofSeconds(60)).until(() -> peer.ask(SUM).equals(sum));
      }
      for (int minute : new int[] {2, 1, 3, 2}) {
        Path file = Files.write(folder.resolve("capture-" + minute), report(minute));
        var result =
            Launcher.muster(
                "import",
                "--url",
                peer.site().url(),
                "--token",
                peer.site().token(),
                "--format=netflow",
                file.toString());
        assertThat(result.exit()).as(result.err()).isZero();
      }
      assertThat(peer.ask(SUM)).isEqualTo("" + (2_000 + 3_000));
    }
  }

  /** Has the flow's start in seconds, and its total of bytes. */
  private byte[] report(int minute) {
    return Exports.ipfix(
        start + 60 * minute, minute, 0, Exports.flowSets(Map.of(150, start, 85, 1_000 * minute)));
  }
}
