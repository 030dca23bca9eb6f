package org.muster.runtime.loop;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * How long one thread waits for a processor, against how long it runs, as Linux counts them. The
 * length of a single wait would depend on the kernel's time slices and on the number of cores.
 */
final class ProcessorWait {
  /** Nanoseconds of running, nanoseconds of waiting, and the number of runs. */
  private static final Path OF_THIS_THREAD = Path.of("/proc/thread-self/schedstat");

  /** So one long wait, as in a throttled container, does not keep the mean high for long. */
  private static final long MOST_PERCENT = 600;

  private final Path statistics;
  private long waitedNanos;
  private long ranNanos;
  private long meanPercent;

  ProcessorWait() {
    this(OF_THIS_THREAD);
  }

  ProcessorWait(Path statistics) {
    this.statistics = statistics;
  }

  /** A moving average, to which each call adds the time since the last. Zero if it is unknown. */
  long recentPercent() {
    try {
      List<String> counts = Splitter.on(' ').splitToList(Files.readString(statistics).strip());
      long waited = Long.parseLong(counts.get(1));
      long ran = Long.parseLong(counts.get(0));
      long latest = 100 * (waited - waitedNanos) / Math.max(1, ran - ranNanos);
      meanPercent = (meanPercent + Math.min(latest, MOST_PERCENT)) / 2;
      waitedNanos = waited;
      ranNanos = ran;
      return meanPercent;
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
