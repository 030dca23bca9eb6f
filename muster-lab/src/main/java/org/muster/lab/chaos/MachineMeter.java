package org.muster.lab.chaos;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.math.Quantiles;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.zip.Deflater;

/**
 * Records how much of the machine a drill really gets, and how fast that machine is just then. Two
 * rates that were taken a minute apart cannot be understood without it. It judges nothing.
 */
final class MachineMeter implements AutoCloseable {
  private static final long GAP_MILLIS = 250;

  /**
   * The input of a fixed compression job. Compression is native code, so the JIT compiler cannot
   * change its speed during a run.
   */
  private static final byte[] TEXT =
      Arrays.toString(new SplittableRandom(1).ints(1_500).toArray()).getBytes(US_ASCII);

  private record Reading(long atMillis, long peersMillis, long clientMillis, long jobNanos) {}

  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private final List<ProcessHandle> peers = ProcessHandle.current().descendants().toList();
  private final List<Reading> readings = new CopyOnWriteArrayList<>();
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  /** Starts measuring the processes that this one has started, which are the peers. */
  MachineMeter() {
    var _ = timer.scheduleAtFixedRate(this::read, 0, GAP_MILLIS, TimeUnit.MILLISECONDS);
  }

  String describe(long fromMillis, long toMillis) {
    List<Reading> within =
        readings.stream()
            .filter(reading -> reading.atMillis >= fromMillis && reading.atMillis <= toMillis)
            .toList();
    if (within.size() < 2) {
      return "too short to measure the machine";
    }
    Reading first = within.getFirst();
    Reading last = within.getLast();
    double millis = last.atMillis - first.atMillis;
    return String.format(
        Locale.ROOT,
        "peers %.2f cores, client %.2f; a fixed job took %.0f microseconds",
        (last.peersMillis - first.peersMillis) / millis,
        (last.clientMillis - first.clientMillis) / millis,
        Quantiles.median().compute(within.stream().map(Reading::jobNanos).toList()) / 1e3);
  }

  @Override
  public void close() {
    timer.close();
  }

  private void read() {
    // The thread's own time leaves out its waits for a core, and shows only the core's speed.
    long before = threads.getCurrentThreadCpuTime();
    try (Deflater deflater = new Deflater()) {
      deflater.setInput(TEXT);
      deflater.finish();
      deflater.deflate(new byte[TEXT.length]);
    }
    long jobNanos = threads.getCurrentThreadCpuTime() - before;
    readings.add(
        new Reading(
            System.currentTimeMillis(),
            peers.stream().mapToLong(MachineMeter::cpuMillis).sum(),
            cpuMillis(ProcessHandle.current()),
            jobNanos));
  }

  private static long cpuMillis(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis();
  }
}
