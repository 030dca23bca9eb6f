package org.muster.engine.kernels;

import static java.lang.Double.doubleToRawLongBits;
import static java.lang.Double.longBitsToDouble;
import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Logarithms and powers from the C library, which is where DuckDB gets its own. Java's differ from
 * them in the last bit, and then a group's key would depend on the engine that computed it.
 */
@SuppressWarnings("restricted")
public final class NativeMath {
  private static final MethodHandle OF_ONE =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE), Linker.Option.critical(false));
  private static final MethodHandle OF_TWO =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(JAVA_DOUBLE, JAVA_DOUBLE, JAVA_DOUBLE),
              Linker.Option.critical(false));

  private final MemorySegment function;

  public NativeMath(String name) {
    function = Linker.nativeLinker().defaultLookup().findOrThrow(name);
  }

  public void apply(long[] values, long[] target, int size) {
    try {
      for (int row = 0; row < size; row++) {
        double value = longBitsToDouble(values[row]);
        target[row] = doubleToRawLongBits((double) OF_ONE.invokeExact(function, value));
      }
    } catch (Throwable e) {
      throw new LinkageError("The C library cannot be called", e);
    }
  }

  public void apply(long[] left, long[] right, long[] target, int size) {
    try {
      for (int row = 0; row < size; row++) {
        double one = longBitsToDouble(left[row]);
        double other = longBitsToDouble(right[row]);
        target[row] = doubleToRawLongBits((double) OF_TWO.invokeExact(function, one, other));
      }
    } catch (Throwable e) {
      throw new LinkageError("The C library cannot be called", e);
    }
  }
}
