package org.muster.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.lab.testpact.Launcher;
import org.muster.lab.testpact.SparePorts;

/**
 * Sends NetFlow v9 at a fixed rate to a real peer whose whole process has one core, while an
 * analyst asks about the newest flows. Not part of the tests; docs/ingest.md says how to run it.
 */
class IngestBenchmark {
  private static final int RATE = Integer.getInteger("rate", 200_000);
  private static final int SECONDS = Integer.getInteger("seconds", 60);
  private static final int WARM_UP_SECONDS = 10;
  private static final int RECORDS_PER_DATAGRAM = 30;

  /** Pairs of element and length: addresses, ports, protocol, flags, counters, uptimes. */
  private static final int[] FIELDS = {
    8, 4, 12, 4, 7, 2, 11, 2, 4, 1, 6, 1, 1, 4, 2, 4, 22, 4, 21, 4
  };

  /** As in `muster peer`. The peers of a test pact otherwise have the quick compiler alone. */
  private static final String ALL_COMPILERS = "-XX:TieredStopAtLevel=4";

  private static final int RECORD_BYTES = 30;
  private static final int UPTIME_MILLIS = 1_000_000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void run(@TempDir Path folder) throws Exception {
    int port = SparePorts.next();
    String source = "[[sources]]\nformat = 'netflow'\nlisten = '127.0.0.1:" + port + "'";
    try (LoneSite peer = new LoneSite(folder, source, ALL_COMPILERS);
        DatagramChannel exporter = DatagramChannel.open()) {
      exporter
          .connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
          .write(template());
      ProcessHandle process = peer.site().process().handle().orElseThrow();
      phase(peer, exporter, WARM_UP_SECONDS, new ArrayList<>());
      String core = System.getProperty("core", "0");
      assertThat(
              Launcher.run(Map.of(), List.of("taskset", "-apc", core, "" + process.pid())).exit())
          .isZero();

      long before = Long.parseLong(peer.ask("SELECT count(*) FROM flows"));
      Duration cpuBefore = process.info().totalCpuDuration().orElseThrow();
      List<Long> waits = new ArrayList<>();
      long sent = phase(peer, exporter, SECONDS, waits);
      Duration cpu = process.info().totalCpuDuration().orElseThrow().minus(cpuBefore);
      long stored = Long.parseLong(peer.ask("SELECT count(*) FROM flows")) - before;

      waits.sort(null);
      System.out.printf(
          "sent %,d in %d s; stored %,d (%,d a second); %.0f%% of one core;"
              + " %d queries, median %d ms, slowest %d ms; malformed %s%n",
          sent,
          SECONDS,
          stored,
          stored / SECONDS,
          cpu.toMillis() / (10.0 * SECONDS),
          waits.size(),
          waits.get(waits.size() / 2),
          waits.getLast(),
          peer.firstSource().get("malformed"));
      assertThat(stored).isEqualTo(sent);
    }
  }

  private long phase(LoneSite peer, DatagramChannel exporter, int seconds, List<Long> waits)
      throws Exception {
    CompletableFuture<Long> sent = CompletableFuture.supplyAsync(() -> send(exporter, seconds));
    while (!sent.isDone()) {
      long start = System.nanoTime();
      peer.ask(
          """
          SELECT src_ip, sum(bytes) AS total FROM flows WHERE ts >= now() - INTERVAL '5' SECOND
          GROUP BY 1 ORDER BY total DESC LIMIT 10""");
      waits.add((System.nanoTime() - start) / 1_000_000);
      Thread.sleep(Math.max(0, 1_000 - waits.getLast()));
    }
    Thread.sleep(2_000);
    return sent.get();
  }

  private long send(DatagramChannel exporter, int seconds) {
    long start = System.nanoTime();
    long sent = 0;
    for (; sent < (long) RATE * seconds; sent += RECORDS_PER_DATAGRAM) {
      LockSupport.parkNanos(start + sent * 1_000_000_000 / RATE - System.nanoTime());
      try {
        exporter.write(flows());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return sent;
  }

  private static ByteBuffer template() {
    ByteBuffer message = message(0, 4 + 2 * FIELDS.length);
    message.putShort((short) 256).putShort((short) (FIELDS.length / 2));
    for (int value : FIELDS) {
      message.putShort((short) value);
    }
    return message.flip();
  }

  /** Ten sources carry 30% of the flows, and 20,000 the rest. */
  private ByteBuffer flows() {
    ByteBuffer message = message(256, RECORDS_PER_DATAGRAM * RECORD_BYTES);
    for (int i = 0; i < RECORDS_PER_DATAGRAM; i++) {
      int source = random.nextInt(random.nextInt(10) < 3 ? 10 : 20_000) * 0x9e3779b9;
      int packets = 1 + (int) (10 * random.nextExponential());
      message.putInt(source).putInt(0x0a000000 + random.nextInt(65_536));
      message.putShort((short) random.nextInt()).putShort((short) random.nextInt(1_024));
      message.put((byte) 6).put((byte) random.nextInt(32));
      message.putInt(packets * random.nextInt(40, 1_500)).putInt(packets);
      message.putInt(UPTIME_MILLIS - random.nextInt(1_000)).putInt(UPTIME_MILLIS);
    }
    return message.flip();
  }

  private static ByteBuffer message(int set, int bytes) {
    return ByteBuffer.allocate(24 + bytes)
        .putShort((short) 9)
        .putShort((short) RECORDS_PER_DATAGRAM)
        .putInt(UPTIME_MILLIS)
        .putInt((int) (System.currentTimeMillis() / 1000))
        .putLong(0)
        .putShort((short) set)
        .putShort((short) (4 + bytes));
  }
}
