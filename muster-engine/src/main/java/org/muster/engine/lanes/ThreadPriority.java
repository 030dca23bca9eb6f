package org.muster.engine.lanes;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import org.slf4j.LoggerFactory;

/** A peer that is busy computing must still answer probes, or others would take it for dead. */
public final class ThreadPriority {
  private ThreadPriority() {}

  /** For the start of a thread: lowers its priority by so much niceness, and then does the work. */
  public static Runnable lowered(int niceness, Runnable work) {
    return () -> {
      lowerBy(niceness);
      work.run();
    };
  }

  /** Java's own priorities do nothing on Linux, where {@code nice} acts on the calling thread. */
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
      Linker linker = Linker.nativeLinker();
      linker
          .downcallHandle(
              linker.defaultLookup().findOrThrow("nice"), FunctionDescriptor.ofVoid(JAVA_INT))
          .invokeExact(niceness);
    } catch (Throwable e) {
      LoggerFactory.getLogger(ThreadPriority.class).debug("Could not lower a priority", e);
    }
  }
}
