package jdk.test.whitebox;

import java.lang.reflect.Executable;

/**
 * Three calls of HotSpot's diagnostic interface, which is the only way to have a method compiled
 * without running it. The JVM dictates all these names. It binds them if it has {@code
 * -XX:+WhiteBoxAPI}, and this class is on its boot class path.
 */
public final class WhiteBox {
  static {
    registerNatives();
  }

  private static native void registerNatives();

  /** An entry of -1 is the method's start. Returns false if the JVM declines. */
  public native boolean enqueueMethodForCompilation0(Executable method, int tier, int entry);

  public native boolean isMethodQueuedForCompilation0(Executable method);

  public native int getMethodCompilationLevel0(Executable method, boolean ofALoop);
}
