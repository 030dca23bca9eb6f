package org.muster.engine.filter;

/**
 * What some leases say about each address that the site reported to the newest of them.
 *
 * @param buckets the bucket of each address
 * @param ofAddress one of the constants, for each address
 */
@SuppressWarnings("ArrayRecordComponent") // The arrays are large, and are never changed.
record Verdicts(SortedAddresses addresses, int[] buckets, byte[] ofAddress) {
  /** The site must send it, and cannot say whether others do. */
  static final byte UNKNOWN = 0;

  /** No site withholds it. */
  static final byte COMMON = 1;

  /** This site may withhold it. */
  static final byte RARE = 2;

  static final Verdicts NONE = new Verdicts(SortedAddresses.NONE, new int[0], new byte[0]);

  long bytes() {
    return addresses.bytes() + (long) (Integer.BYTES + 1) * ofAddress.length;
  }
}
