package org.muster.protocol.overlay;

import java.util.function.LongSupplier;

/**
 * Divides a bounded table among the members that fill it. A member gets one more place only while
 * it holds fewer than are free. So one member alone can take half, and always leaves room for
 * others.
 */
public final class FairShare {
  private FairShare() {}

  /**
   * Whether the member may take one more place.
   *
   * @param own counts the places that the member holds. It is asked only once the table is half
   *     full
   */
  public static boolean hasRoom(int capacity, int taken, LongSupplier own) {
    int free = capacity - taken;
    return taken < free || own.getAsLong() < free;
  }
}
