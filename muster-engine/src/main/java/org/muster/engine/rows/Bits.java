package org.muster.engine.rows;

/** Counts bits. */
public final class Bits {
  private Bits() {}

  /**
   * The number of bits up to the highest one. It is read from a double's exponent, because the
   * JVM's quick compiler has no instruction for counting zeros.
   */
  public static int length(long unsigned) {
    // With the bit below the highest cleared, the conversion cannot round up to the next power.
    long exponent = Double.doubleToRawLongBits((double) (unsigned & ~(unsigned >>> 1))) >>> 52;
    // Zero has the exponent 0, and the sign makes it too large when the highest of all bits is set.
    return Math.min(Long.SIZE, Math.max(0, (int) exponent - 1022));
  }
}
