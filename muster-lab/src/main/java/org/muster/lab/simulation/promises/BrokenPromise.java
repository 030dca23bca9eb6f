package org.muster.lab.simulation.promises;

import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;

/** The pact did something that it promises never to do, or failed to do what it must. */
public final class BrokenPromise extends AssertionError {
  private static final long serialVersionUID = 1;

  @FormatMethod
  private BrokenPromise(String promise, @FormatString String format, Object... arguments) {
    super(promise + ": " + format.formatted(arguments));
  }

  @FormatMethod
  public static void unless(
      boolean kept, String promise, @FormatString String format, Object... arguments) {
    if (!kept) {
      throw new BrokenPromise(promise, format, arguments);
    }
  }
}
