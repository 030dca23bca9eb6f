package org.muster.protocol.dht;

/**
 * A place in the distributed hash table: one slot of one cell.
 *
 * @param cellBits how the pact is divided into cells. It is part of the key, since rosters differ
 * @param slot only as many of its low bits count as the pact has slots
 * @param mayLeaveCell whether members of other cells are among its owners, after the cell's own
 */
public record Key(int cellBits, int cell, int slot, boolean mayLeaveCell) {
  /** A key whose owner has to be in that cell, because it works with the cell's members. */
  public static Key inCell(int cellBits, int cell, long slot) {
    return new Key(cellBits, cell, (int) slot, false);
  }

  /** A key that any member may own, and that starts in that cell. */
  public static Key near(int cellBits, int cell, long slot) {
    return new Key(cellBits, cell, (int) slot, true);
  }
}
