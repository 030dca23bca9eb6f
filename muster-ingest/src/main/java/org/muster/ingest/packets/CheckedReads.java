package org.muster.ingest.packets;

import java.nio.ByteBuffer;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;

/** Reads that fail as a malformed datagram when they run past the end. */
public final class CheckedReads {
  private CheckedReads() {}

  /** The next bytes as a buffer of their own. */
  public static ByteBuffer take(ByteBuffer from, int length) {
    need(from, length);
    ByteBuffer part = from.slice(from.position(), length);
    from.position(from.position() + length);
    return part;
  }

  public static int unsigned16(ByteBuffer from) {
    return (int) unsigned(from, 2);
  }

  /**
   * Reads an unsigned number of up to eight bytes. Exporters may send a counter in fewer bytes than
   * its type has.
   */
  public static long unsigned(ByteBuffer from, int length) {
    need(from, length);
    long value = 0;
    for (int i = 0; i < length; i++) {
      value = value << 8 | Byte.toUnsignedLong(from.get());
    }
    return value;
  }

  /** Reads an address of four or sixteen bytes. */
  public static IpAddress address(ByteBuffer from, int length) {
    byte[] bytes = new byte[length];
    take(from, length).get(bytes);
    return IpAddress.of(bytes);
  }

  public static void skip(ByteBuffer from, int length) {
    need(from, length);
    from.position(from.position() + length);
  }

  public static boolean onlyZerosRemain(ByteBuffer from) {
    for (int i = from.position(); i < from.limit(); i++) {
      if (from.get(i) != 0) {
        return false;
      }
    }
    return true;
  }

  private static void need(ByteBuffer from, int length) {
    if (length < 0 || length > from.remaining()) {
      throw new MalformedException(
          DropReason.TRUNCATED,
          length + " bytes are called for, and " + from.remaining() + " remain");
    }
  }
}
