package org.muster.runtime.transport;

import com.sun.management.UnixOperatingSystemMXBean;
import io.netty.channel.Channel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;

/** Counts the file descriptors that links hold against their share. Thread-safe. */
public final class Descriptors {
  /** A quarter of the process's limit is left for its files, its clients and handshakes. */
  static final Descriptors OF_THIS_PROCESS =
      new Descriptors(
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
                  && unix.getMaxFileDescriptorCount() > 0
              ? unix.getMaxFileDescriptorCount() / 4 * 3
              : Long.MAX_VALUE);

  private final AtomicLong free;

  Descriptors(long share) {
    free = new AtomicLong(share);
  }

  void countUntilClosed(Channel channel) {
    free.decrementAndGet();
    var _ = channel.closeFuture().addListener(_ -> free.incrementAndGet());
  }

  boolean areOverdrawn() {
    return free.get() < 0;
  }
}
