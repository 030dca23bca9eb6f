package org.muster.peer.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the process has used. Peers that share it report the same figures. */
final class ProcessCounters {
  private static final OperatingSystemMXBean SYSTEM =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

  private ProcessCounters() {}

  static SortedMap<String, Long> read() {
    SortedMap<String, Long> counters = new TreeMap<>();
    Runtime runtime = Runtime.getRuntime();
    counters.put("process_id", ProcessHandle.current().pid());
    // ProcessHandle.info() would also look up the user's name, in files or on a server.
    counters.put("process_cpu_ms", Math.max(0, SYSTEM.getProcessCpuTime()) / 1_000_000);
    counters.put("process_resident_bytes", residentBytes());
    counters.put("process_heap_bytes", runtime.totalMemory() - runtime.freeMemory());
    counters.put(
        "process_garbage_collection_ms",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
    return counters;
  }

  /** Returns the process's resident memory, or 0 if the system does not report it. */
  private static long residentBytes() {
    try {
      return Files.readAllLines(Path.of("/proc/self/status")).stream()
          .filter(line -> line.startsWith("VmRSS:"))
          .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
          .sum();
    } catch (IOException notLinux) {
      return 0;
    }
  }
}
