package org.muster.cli.operating;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import org.jline.utils.Signals;
import org.slf4j.LoggerFactory;

/** Takes over SIGHUP, which the launcher has had this process ignore so far. */
final class HangUps {
  private static final int SIGHUP = 1;

  private HangUps() {}

  static void handle(Runnable action) {
    stopIgnoring();
    var _ = Signals.register("HUP", action);
  }

  /**
   * The JVM refuses to handle a signal that is ignored. The default action would end the process,
   * so a function that has no effect stands in for a moment.
   */
  private static void stopIgnoring() {
    try {
      Linker linker = Linker.nativeLinker();
      SymbolLookup library = linker.defaultLookup();
      linker
          .downcallHandle(
              library.findOrThrow("signal"), FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS))
          .invokeExact(SIGHUP, library.findOrThrow("getpid"));
    } catch (Throwable e) {
      LoggerFactory.getLogger(HangUps.class).warn("SIGHUP may not reach this peer", e);
    }
  }
}
