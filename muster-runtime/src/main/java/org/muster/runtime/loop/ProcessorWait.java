package org.muster.runtime.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** How long one thread waits for a processor each time that it could run, as Linux counts it. */
final class ProcessorWait {
  /** Nanoseconds of running, nanoseconds of waiting, and the number of runs. */
  private static final Path OF_THIS_THREAD = Path.of("/proc/thread-self/schedstat");

  /** So one long wait, as in a throttled container, does not keep the mean high for long. */
  private static final long MOST_RISE_NANOS = MILLISECONDS.toNanos(8);

  private final Path statistics;
  private long waitedNanos;
  private long runs;
  private long meanNanos;

  ProcessorWait() {
    this(OF_THIS_THREAD);
  }

  ProcessorWait(Path statistics) {
    this.statistics = statistics;
  }

  /** A moving average, to which each call adds the time since the last. Zero if it is unknown. */
  long recentNanos() {
    try {
      List<String> counts = Splitter.on(' ').splitToList(Files.readString(statistics).strip());
      long waited = Long.parseLong(counts.get(1));
      long ran = Long.parseLong(counts.get(2));
      long latestNanos = (waited - waitedNanos) / Math.max(1, ran - runs);
      meanNanos = Math.min((meanNanos + latestNanos) / 2, meanNanos + MOST_RISE_NANOS);
      waitedNanos = waited;
      runs = ran;
      return meanNanos;
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
