package org.muster.ingest.netflow;

import com.google.common.primitives.Ints;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.packets.IpPacket;

/** Reads a record that has the first bytes of a sampled packet in place of addresses (RFC 5477). */
final class SampledPacket {
  private SampledPacket() {}

  /**
   * Gives such a record the elements that its packet's headers hold. Returns false if the packet is
   * not IP. Any other record is left as it is.
   */
  static boolean expand(DataRecord record) {
    ByteBuffer bytes = record.section();
    if (bytes == null || record.has(Element.SOURCE_V4) || record.has(Element.SOURCE_V6)) {
      return true;
    }
    Optional<IpPacket> packet =
        record.has(Element.FRAME_SECTION) ? IpPacket.ofEthernet(bytes) : IpPacket.ofIp(bytes);
    packet.ifPresent(ip -> fill(record, ip));
    return packet.isPresent();
  }

  private static void fill(DataRecord record, IpPacket ip) {
    setAddress(record, ip.source(), Element.SOURCE_V4, Element.SOURCE_V6);
    setAddress(record, ip.destination(), Element.DESTINATION_V4, Element.DESTINATION_V6);
    record.set(Element.PROTOCOL, ip.protocol());
    setIfKnown(record, Element.IP_LENGTH, ip.length() == 0 ? null : ip.length());
    setIfKnown(record, Element.SOURCE_PORT, ip.sourcePort());
    setIfKnown(record, Element.DESTINATION_PORT, ip.destinationPort());
    setIfKnown(record, Element.TCP_FLAGS, ip.tcpFlags());
  }

  private static void setAddress(
      DataRecord record, IpAddress address, Element narrow, Element wide) {
    byte[] bytes = address.toBytes();
    if (bytes.length == Integer.BYTES) {
      record.set(narrow, Integer.toUnsignedLong(Ints.fromByteArray(bytes)));
    } else {
      record.setWide(wide, address.high(), address.low());
    }
  }

  private static void setIfKnown(DataRecord record, Element element, @Nullable Integer value) {
    if (value != null) {
      record.set(element, value);
    }
  }
}
