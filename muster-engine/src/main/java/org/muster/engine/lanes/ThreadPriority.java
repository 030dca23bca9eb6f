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

  private static final java.lang.invoke.MethodHandle GETTID = Linker.nativeLinker().downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow("gettid"), FunctionDescriptor.of(JAVA_INT));
  private static final java.lang.invoke.MethodHandle SETPRIO = Linker.nativeLinker().downcallHandle(Linker.nativeLinker().defaultLookup().findOrThrow("setpriority"), FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT));
  static int tid() { try { return (int) GETTID.invokeExact(); } catch (Throwable e) { throw new AssertionError(e); } }
  static void set(int tid, int nice) { try { SETPRIO.invokeExact(0, tid, nice); } catch (Throwable e) { throw new AssertionError(e); } }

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
