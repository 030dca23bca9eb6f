package org.muster.engine.memory.expressions;

import java.util.List;
import org.muster.engine.rows.Vector;

/**
 * Kernels for addresses, whose fields are the family, the high half and the low half, and for
 * networks, which add their length. An IPv4 address is the last 32 bits.
 */
final class Addresses {
  private Addresses() {}

  static Kernel subnet(int v4Bits, int v6Bits) {
    long highMask = leadingOnes(v6Bits);
    long v4Mask = leadingOnes(32 + v4Bits);
    long v6Mask = leadingOnes(v6Bits - 64);
    return (arguments, result, size) -> {
      long[][] address = numbers(arguments.getFirst());
      long[][] network = numbers(result);
      for (int row = 0; row < size; row++) {
        boolean v4 = address[0][row] == 4;
        network[0][row] = address[0][row];
        network[1][row] = address[1][row] & highMask;
        network[2][row] = address[2][row] & (v4 ? v4Mask : v6Mask);
        network[3][row] = v4 ? v4Bits : v6Bits;
      }
    };
  }

  /** Whether the second argument holds the whole of the first. */
  static void isIn(List<List<Vector>> arguments, List<Vector> result, int size) {
    long[][] inner = numbers(arguments.getFirst());
    long[][] network = numbers(arguments.getLast());
    long[] target = result.getFirst().values();
    for (int row = 0; row < size; row++) {
      long bits = length(network, row);
      long lowMask = leadingOnes(network[0][row] == 4 ? bits + 32 : bits - 64);
      long differences =
          (inner[0][row] ^ network[0][row])
              | ((inner[1][row] & leadingOnes(bits)) ^ network[1][row])
              | ((inner[2][row] & lowMask) ^ network[2][row]);
      target[row] = differences == 0 && length(inner, row) >= bits ? 1 : 0;
    }
  }

  static void maskLength(List<List<Vector>> arguments, List<Vector> result, int size) {
    long[][] address = numbers(arguments.getFirst());
    long[] target = result.getFirst().values();
    for (int row = 0; row < size; row++) {
      target[row] = length(address, row);
    }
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

  private static long length(long[][] fields, int row) {
    return fields.length > 3 ? fields[3][row] : fields[0][row] == 4 ? 32 : 128;
  }

  private static long[][] numbers(List<Vector> fields) {
    return fields.stream().map(Vector::values).toArray(long[][]::new);
  }

  private static long leadingOnes(long count) {
    return count <= 0 ? 0 : count >= Long.SIZE ? -1 : ~(-1L >>> count);
  }
}
