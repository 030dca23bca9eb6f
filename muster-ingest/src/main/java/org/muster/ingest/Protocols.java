package org.muster.ingest;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;

/** IP protocols, as logs name them. */
public final class Protocols {
  public static final int ICMP = 1;
  public static final int TCP = 6;
  public static final int ICMP_V6 = 58;
  public static final int UDP = 17;
  private static final int DCCP = 33;
  private static final int SCTP = 132;
  private static final int UDP_LITE = 136;

  /** The number for an unknown protocol. IANA has reserved it. */
  public static final int UNKNOWN = 255;

  private Protocols() {}

  /** Returns a protocol's number, given its name or its number. */
  public static int number(String text) {
    return switch (Ascii.toLowerCase(text)) {
      case "icmp" -> ICMP;
      case "igmp" -> 2;
      case "ipip", "ipencap" -> 4;
      case "tcp" -> TCP;
      case "udp" -> UDP;
      case "dccp" -> DCCP;
      case "ipv6" -> 41;
      case "gre" -> 47;
      case "esp" -> 50;
      case "ah" -> 51;
      case "icmpv6", "icmp6", "ipv6-icmp" -> ICMP_V6;
      case "ospf" -> 89;
      case "pim" -> 103;
      case "vrrp" -> 112;
      case "sctp" -> SCTP;
      case "udplite" -> UDP_LITE;
      case "unknown_transport" -> UNKNOWN;
      default -> {
        Integer number = Ints.tryParse(text);
        if (number == null) {
          throw new MalformedException(DropReason.BAD_VALUE, "unknown protocol '" + text + "'");
        }
        yield number;
      }
    };
  }

  /**
   * Returns whether the protocol has ports. For other protocols, logs fill the port fields with
   * zeros or with ICMP's type and code.
   */
  public static boolean hasPorts(int protocol) {
    return switch (protocol) {
      case TCP, UDP, DCCP, SCTP, UDP_LITE -> true;
      default -> false;
    };
  }
}
