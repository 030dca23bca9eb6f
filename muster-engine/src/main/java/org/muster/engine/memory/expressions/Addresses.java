package org.muster.engine.memory.expressions;

import java.util.List;
import org.muster.engine.kernels.Netmasks;
import org.muster.engine.rows.Vector;

/** Kernels for addresses and networks. */
final class Addresses {
  private Addresses() {}

  static Kernel subnet(int v4Bits, int v6Bits) {
    return (arguments, result, size) ->
        Netmasks.subnet(numbers(arguments.getFirst()), v4Bits, v6Bits, numbers(result), size);
  }

  /** Whether the second argument holds the whole of the first. */
  static void isIn(List<List<Vector>> arguments, List<Vector> result, int size) {
    Netmasks.holds(
        numbers(arguments.getLast()),
        numbers(arguments.getFirst()),
        result.getFirst().values(),
        size);
  }

  static void maskLength(List<List<Vector>> arguments, List<Vector> result, int size) {
    Netmasks.lengths(numbers(arguments.getFirst()), result.getFirst().values(), size);
  }

  /** From an address to a network, or back. */
  static void convert(List<List<Vector>> arguments, List<Vector> result, int size) {
    for (int field = 0; field < 3; field++) {
      long[] source = arguments.getFirst().get(field).values();
      System.arraycopy(source, 0, result.get(field).values(), 0, size);
    }
    if (result.size() > 3) {
      maskLength(arguments, result.subList(3, 4), size);
    }
  }

  private static long[][] numbers(List<Vector> fields) {
    return fields.stream().map(Vector::values).toArray(long[][]::new);
  }
}
