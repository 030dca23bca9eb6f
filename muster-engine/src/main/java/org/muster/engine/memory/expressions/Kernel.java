package org.muster.engine.memory.expressions;

import java.util.List;
import org.muster.engine.kernels.Calculations;
import org.muster.engine.rows.Vector;

/** The loop of one operator. */
interface Kernel {
  /**
   * Fills the result's vectors, which have {@code size} rows of no particular value and no NULLs.
   * Each argument is one vector for each of its fields.
   */
  void apply(List<List<Vector>> arguments, List<Vector> result, int size);

  /** This kernel, but with NULL for each row in which an argument is NULL. */
  default Kernel strict() {
    return (arguments, result, size) -> {
      apply(arguments, result, size);
      for (List<Vector> argument : arguments) {
        boolean[] nulls = argument.getFirst().nulls();
        if (nulls != null) {
          result.forEach(
              vector -> Calculations.addNulls(nulls, vector.values(), vector.allNulls(), size));
        }
      }
    };
  }

  /** The numbers of an argument that has one field. They must all fit in 64 bits. */
  static long[] numbers(List<Vector> argument) {
    return argument.getFirst().narrowValues();
  }
}
