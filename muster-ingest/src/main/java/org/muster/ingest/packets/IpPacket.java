package org.muster.ingest.packets;

import com.google.common.collect.ImmutableSet;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.Protocols;

/**
 * The headers of an IP packet, of which perhaps only the first bytes were captured. A tunnel is not
 * opened: this is the outermost IP packet.
 *
 * @param length the length of the whole packet, as its IP header states it
 * @param transport the captured bytes from the transport header on. It is empty for a fragment
 *     other than the first
 */
public record IpPacket(
    IpAddress source, IpAddress destination, int protocol, int length, ByteBuffer transport) {

  private static final int MAC_ADDRESSES_BYTES = 12;
  private static final int TYPE_IPV4 = 0x0800;
  private static final int TYPE_IPV6 = 0x86dd;
  private static final ImmutableSet<Integer> TYPES_VLAN = ImmutableSet.of(0x8100, 0x88a8, 0x9100);
  private static final int TYPE_MPLS = 0x8847;
  private static final int MPLS_BOTTOM_OF_STACK = 0x100;
  private static final int TYPE_PPPOE_SESSION = 0x8864;
  private static final int PPPOE_HEADER_BYTES = 6;
  private static final ImmutableSet<Integer> PPP_IP = ImmutableSet.of(0x21, 0x57);

  private static final int IPV4_HEADER_BYTES = 20;
  private static final int IPV6_HEADER_BYTES = 40;
  private static final int IPV6_FRAGMENT = 44;

  /** The hop-by-hop, routing, fragment and destination headers. */
  private static final ImmutableSet<Integer> IPV6_EXTENSIONS =
      ImmutableSet.of(0, 43, IPV6_FRAGMENT, 60);

  private static final int TCP_FLAGS_OFFSET = 13;

  /** Reads an Ethernet frame. Returns empty if it carries something else, such as ARP. */
  public static Optional<IpPacket> ofEthernet(ByteBuffer frame) {
    CheckedReads.skip(frame, MAC_ADDRESSES_BYTES);
    return ofType(CheckedReads.unsigned16(frame), frame);
  }

  /** Reads what follows an EtherType. */
  static Optional<IpPacket> ofType(int outerType, ByteBuffer rest) {
    int type = outerType;
    while (TYPES_VLAN.contains(type)) {
      CheckedReads.skip(rest, 2);
      type = CheckedReads.unsigned16(rest);
    }
    return switch (type) {
      case TYPE_IPV4, TYPE_IPV6 -> ofIp(rest);
      case TYPE_MPLS -> {
        long label;
        do {
          label = CheckedReads.unsigned(rest, 4);
        } while ((label & MPLS_BOTTOM_OF_STACK) == 0);
        yield isIp(rest.slice()) ? ofIp(rest) : Optional.empty();
      }
      case TYPE_PPPOE_SESSION -> {
        CheckedReads.skip(rest, PPPOE_HEADER_BYTES);
        yield PPP_IP.contains(CheckedReads.unsigned16(rest)) ? ofIp(rest) : Optional.empty();
      }
      default -> Optional.empty();
    };
  }

  /**
   * MPLS does not say what it carries, and a pseudowire's MAC address may begin as an IP header
   * does (RFC 4928).
   */
  private static boolean isIp(ByteBuffer payload) {
    if (payload.limit() < IPV6_HEADER_BYTES || payload.get(0) >> 4 != 6) {
      return hasIpv4Header(payload, 0);
    }
    int type = MAC_ADDRESSES_BYTES;
    while (type + 6 < payload.limit() && TYPES_VLAN.contains((int) payload.getChar(type))) {
      type += 4;
    }
    return switch (payload.getChar(type)) {
      case TYPE_IPV4 -> !hasIpv4Header(payload, type + 2);
      case TYPE_IPV6 -> payload.get(type + 2) >> 4 != 6;
      default -> isRouted(payload.get(8));
    };
  }

  /** Returns whether an IPv6 address that begins so is global, unique local or link-local. */
  private static boolean isRouted(byte first) {
    return (first & 0xe0) == 0x20 || (first & 0xfc) == 0xfc;
  }

  private static boolean hasIpv4Header(ByteBuffer bytes, int start) {
    if (bytes.limit() < start + IPV4_HEADER_BYTES || bytes.get(start) >> 4 != 4) {
      return false;
    }
    int end = Math.min(start + 4 * (bytes.get(start) & 15), bytes.limit() - 1);
    int sum = 0;
    for (int word = start; word < end; word += 2) {
      sum += bytes.getChar(word);
    }
    return sum > 0 && sum % 0xffff == 0;
  }

  /** Reads a packet that starts with its IP header. Returns empty if it has no known version. */
  public static Optional<IpPacket> ofIp(ByteBuffer packet) {
    int first = (int) CheckedReads.unsigned(packet, 1);
    return switch (first >> 4) {
      case 4 -> Optional.of(ipv4(4 * (first & 15), packet));
      case 6 -> Optional.of(ipv6(packet));
      default -> Optional.empty();
    };
  }

  public @Nullable Integer sourcePort() {
    return port(0);
  }

  public @Nullable Integer destinationPort() {
    return port(2);
  }

  public @Nullable Integer tcpFlags() {
    return protocol == Protocols.TCP && transport.limit() > TCP_FLAGS_OFFSET
        ? Byte.toUnsignedInt(transport.get(TCP_FLAGS_OFFSET))
        : null;
  }

  private @Nullable Integer port(int offset) {
    return Protocols.hasPorts(protocol) && transport.limit() >= 4
        ? Short.toUnsignedInt(transport.getShort(offset))
        : null;
  }

  private static IpPacket ipv4(int headerBytes, ByteBuffer packet) {
    CheckedReads.skip(packet, 1); // The type of service.
    int length = CheckedReads.unsigned16(packet);
    CheckedReads.skip(packet, 2); // The identification.
    boolean laterFragment = (CheckedReads.unsigned16(packet) & 0x1fff) != 0;
    CheckedReads.skip(packet, 1); // The time to live.
    int protocol = (int) CheckedReads.unsigned(packet, 1);
    CheckedReads.skip(packet, 2); // The checksum.
    IpAddress source = CheckedReads.address(packet, 4);
    IpAddress destination = CheckedReads.address(packet, 4);
    CheckedReads.skip(packet, headerBytes - IPV4_HEADER_BYTES);
    return new IpPacket(source, destination, protocol, length, rest(packet, laterFragment));
  }

  private static IpPacket ipv6(ByteBuffer packet) {
    CheckedReads.skip(packet, 3); // The traffic class and the flow label.
    int length = IPV6_HEADER_BYTES + CheckedReads.unsigned16(packet);
    int protocol = (int) CheckedReads.unsigned(packet, 1);
    CheckedReads.skip(packet, 1); // The hop limit.
    IpAddress source = CheckedReads.address(packet, 16);
    IpAddress destination = CheckedReads.address(packet, 16);
    boolean laterFragment = false;
    while (IPV6_EXTENSIONS.contains(protocol) && !laterFragment && packet.remaining() >= 4) {
      boolean fragment = protocol == IPV6_FRAGMENT;
      protocol = (int) CheckedReads.unsigned(packet, 1);
      int extraWords = (int) CheckedReads.unsigned(packet, 1);
      int offset = CheckedReads.unsigned16(packet) >> 3;
      laterFragment = fragment && offset != 0;
      CheckedReads.skip(packet, Math.min(4 + (fragment ? 0 : 8 * extraWords), packet.remaining()));
    }
    return new IpPacket(source, destination, protocol, length, rest(packet, laterFragment));
  }

  private static ByteBuffer rest(ByteBuffer packet, boolean laterFragment) {
    return CheckedReads.take(packet, laterFragment ? 0 : packet.remaining());
  }
}
