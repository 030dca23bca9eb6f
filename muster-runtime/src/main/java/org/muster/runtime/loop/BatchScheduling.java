package org.muster.runtime.loop;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.util.Objects.requireNonNull;

import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * Puts the process under Linux's {@code SCHED_BATCH}, in which a thread that wakes does not preempt
 * a running one. Its share of the processors stays the same.
 *
 * <p>On an idle core a thread still runs at once. On a busy one it waits for the end of a time
 * slice, and then finds several events, which share one waking and one filling of the caches. So
 * work is batched just when processors are short, and without a timer. See journal/one-queue.md.
 */
public final class BatchScheduling {
  private static final int SCHED_OTHER = 0;
  private static final int SCHED_BATCH = 3;
  private static final File THREADS = new File("/proc/self/task");

  private BatchScheduling() {}

  /** Later threads inherit the policy. Any other that the operator has chosen is left alone. */
  public static void begin() {
    try (Arena arena = Arena.ofConfined()) {
      MethodHandle get = function("sched_getscheduler", FunctionDescriptor.of(JAVA_INT, JAVA_INT));
      MethodHandle set =
          function("sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));
      MemorySegment noPriority = arena.allocate(JAVA_INT);
      Set<String> seen = new HashSet<>();
      // A thread can start another before its own turn has come.
      for (int before = -1; before < seen.size(); ) {
        before = seen.size();
        for (String name : requireNonNull(THREADS.list())) {
          int thread = Integer.parseInt(name);
          if (seen.add(name) && (int) get.invokeExact(thread) == SCHED_OTHER) {
            set.invokeExact(thread, SCHED_BATCH, noPriority);
          }
        }
      }
    } catch (Throwable notLinux) {
      LoggerFactory.getLogger(BatchScheduling.class).debug("Could not set a policy", notLinux);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
