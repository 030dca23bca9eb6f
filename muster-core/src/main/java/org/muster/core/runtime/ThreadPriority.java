package org.muster.core.runtime;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import org.slf4j.LoggerFactory;

/** A peer that is busy computing must still answer probes, or others would take it for dead. */
public final class ThreadPriority {
  private static final int PRIO_PROCESS = 0;
  private static final int CALLING_THREAD = 0;

  private ThreadPriority() {}

  /**
   * For the start of a thread: sets its priority so much niceness below the process's, and then
   * does the work.
   */
  public static Runnable lowered(int niceness, Runnable work) {
    return () -> {
      lowerBy(niceness);
      work.run();
    };
  }

  /**
   * Java's own priorities do nothing on Linux. A thread there inherits the niceness of the thread
   * that started it, which may be a worker, so this counts from the main thread's.
   */
  @SuppressWarnings("ThreadPriorityCheck")
  private static void lowerBy(int niceness) {
    if (niceness == 0) {
      return;
    }
    if (!"Linux".equals(System.getProperty("os.name"))) {
      Thread.currentThread().setPriority(Thread.MIN_PRIORITY);
      return;
    }
    try {
      int ofProcess =
          (int)
              function("getpriority", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT))
                  .invokeExact(PRIO_PROCESS, (int) ProcessHandle.current().pid());
      function("setpriority", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT))
          .invokeExact(PRIO_PROCESS, CALLING_THREAD, ofProcess + niceness);
    } catch (Throwable e) {
      LoggerFactory.getLogger(ThreadPriority.class).debug("Could not lower a priority", e);
    }
  }

  private static MethodHandle function(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
