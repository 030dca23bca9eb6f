package org.muster.data.engine;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The priority of one thread, which any thread may lower. A peer that is busy computing must still
 * answer probes, or others would take it for dead.
 *
 * <p>Java's own priorities do nothing on Linux, so there it sets the thread's niceness.
 */
final class ThreadPriority {
  static final int LOWEST = 19;

  private static final Logger LOG = LoggerFactory.getLogger(ThreadPriority.class);
  private static final int PRIO_PROCESS = 0;
  private static final int UNKNOWN = -1;

  private final Thread thread = Thread.currentThread();
  private final int linuxThreadId = currentLinuxThreadId();
  private int niceness;

  /** Takes a niceness, from 0 (normal) to {@link #LOWEST}. */
  @SuppressWarnings("ThreadPriorityCheck")
  void lowerTo(int wanted) {
    if (wanted <= niceness) {
      return;
    }
    niceness = wanted;
    if (linuxThreadId == UNKNOWN) {
      thread.setPriority(Thread.MIN_PRIORITY);
      return;
    }
    try {
      function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
          .invokeExact(PRIO_PROCESS, linuxThreadId, wanted);
    } catch (Throwable e) {
      LOG.debug("Could not lower a priority", e);
    }
  }

  boolean isLowest() {
    return niceness == LOWEST;
  }

  private static int currentLinuxThreadId() {
    try {
      return (int) function("gettid", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable e) {
      LOG.debug("This system has no gettid", e);
      return UNKNOWN;
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
