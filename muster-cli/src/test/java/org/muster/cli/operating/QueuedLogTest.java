package org.muster.cli.operating;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class QueuedLogTest {
  @Test
  void whileItsReaderStandsStillLinesAreDroppedWholeAndCounted() {
    CompletableFuture<Boolean> reading = new CompletableFuture<>();
    ByteArrayOutputStream read =
        new ByteArrayOutputStream() {
          @Override
          public synchronized void write(byte[] bytes, int from, int length) {
            var _ = reading.join();
            super.write(bytes, from, length);
          }
        };
    QueuedLog log = new QueuedLog(new PrintStream(read, false, UTF_8));
    PrintStream peer = new PrintStream(log, false, UTF_8);
    String line = "x".repeat(1023);
    int kept = QueuedLog.MOST_BYTES / 1024;

    for (int count = 0; count < kept + 500; count++) {
      peer.println(line);
    }
    reading.complete(true);
    log.drain(Duration.ofMinutes(1));
    peer.println("later");
    log.drain(Duration.ofMinutes(1));

    List<String> lines = read.toString(UTF_8).lines().toList();
    assertThat(lines).hasSize(kept + 2).endsWith("later");
    assertThat(lines.subList(0, kept)).containsOnly(line);
    assertThat(lines.get(kept)).endsWith("event=log_dropped lines=500");
  }
}
