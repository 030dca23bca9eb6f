package org.muster.peer.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.client.MusterClient;
import org.muster.lab.testpact.Children;
import org.muster.lab.testpact.PactDesign;
import org.muster.lab.testpact.PactSite;
import org.muster.lab.testpact.SiteProcess;
import org.muster.lab.testpact.Strace;
import org.muster.lab.testpact.TestPact;

class LeavingIT {
  private static final String BLOCKLIST = "network,reason,added_at\n10.0.0.0/8,,\n";
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Longer than a leave may take. */
  private static final Duration STALL = Duration.ofSeconds(12);

  /** A leaving peer first writes a line to its log, and in this test that write never returns. */
  @Test
  void aPeerWhoseLogIsBlockedLeavesInGoodOrder(@TempDir Path folder) throws Exception {
    assertThat(exitCodeOfALeave(folder, false)).as("the code for SIGTERM").isEqualTo(143);
  }

  @Test
  void aPeerWhoseDiskHangsTooStillEnds(@TempDir Path folder) throws Exception {
    assertThat(exitCodeOfALeave(folder, true)).as("the code of a leave that was cut short").isOne();
  }

  /** The peer must keep what it has acknowledged. */
  private static int exitCodeOfALeave(Path folder, boolean diskHangs) throws Exception {
    Path pipe = folder.resolve("log");
    assertThat(Children.awaitExit(new ProcessBuilder("mkfifo", pipe.toString()).start())).isZero();
    try (TestPact pact = TestPact.found(folder.resolve("pact"), PactDesign.of(1));
        RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
      PactSite site = pact.site(0);
      Process peer = new SiteProcess(site.command(), Path.of(site.pidFile()), pipe).start();
      await().atMost(PATIENCE).ignoreExceptions().until(() -> site.client().status().ready());
      MusterClient.Receipt acknowledged = ingest(site, "first");
      fill(pipe);

      try (Strace _ = diskHangs ? Strace.stallingDisk(peer.pid(), folder, STALL) : null) {
        peer.destroy();
        assertThat(peer.waitFor(PATIENCE)).isTrue();
      }

      pact.start();
      assertThat(ingest(site, "second").sequence()).isEqualTo(acknowledged.sequence() + 1);
      assertThat(ingest(site, "first")).isEqualTo(acknowledged);
      return peer.exitValue();
    }
  }

  private static MusterClient.Receipt ingest(PactSite site, String key) throws IOException {
    return site.client().ingest("blocklist", BodyPublishers.ofString(BLOCKLIST), key);
  }

  /** Writes until the pipe refuses a byte. */
  private static void fill(Path pipe) throws IOException {
    Children.awaitExit(
        new ProcessBuilder("dd", "if=/dev/zero", "of=" + pipe, "bs=1", "oflag=nonblock").start());
  }
}
