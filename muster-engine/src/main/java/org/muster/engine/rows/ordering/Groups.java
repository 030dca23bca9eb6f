package org.muster.engine.rows.ordering;

import org.muster.engine.rows.Rows;

/**
 * Rows numbered by their keys, in the order in which a batch holds those. The arrays may be longer
 * than they need be.
 *
 * @param groupOfRow for each of the rows, its group's number
 * @param firstRows for each group, the first of its rows
 */
@SuppressWarnings("ArrayRecordComponent")
public record Groups(int count, int[] groupOfRow, int[] firstRows) {
  /** Each group's key, from the key of each row. */
  public Rows keysOf(Rows keys) {
    return keys.pick(firstRows, count);
  }
}
