package org.muster.data.ingest.netflow;

import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.data.ingest.DropReason;
import org.muster.data.ingest.MalformedException;
import org.muster.data.ingest.Protocols;
import org.muster.data.ingest.RecordSink;

/** One record's values, and their meaning as rows. Reused from record to record. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every value of every record.
final class DataRecord {
  private static final int ELEMENTS = Element.values().length;
  private static final int FLOW_DENIED = 3;

  private final long[] values = new long[ELEMENTS];
  private final long[] highHalves = new long[ELEMENTS];
  private long present;

  void clear() {
    present = 0;
  }

  /** A template may name an element twice, as for a tunnel. The first that is set counts. */
  void set(Element element, long value) {
    if (get(element) == 0) {
      values[element.ordinal()] = value;
      present |= 1L << element.ordinal();
    }
  }

  void setWide(Element element, long high, long low) {
    if (!has(element)) {
      highHalves[element.ordinal()] = high;
      set(element, low);
    }
  }

  boolean has(Element element) {
    return (present & 1L << element.ordinal()) != 0;
  }

  /** Zero if absent. */
  long get(Element element) {
    return has(element) ? values[element.ordinal()] : 0;
  }

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  void emit(FlowTimes times, RecordSink sink) {
    // Some templates have both families, and fill the unused one with zeros.
    boolean ipv6 =
        has(Element.SOURCE_V6) && get(Element.SOURCE_V4) == 0 && get(Element.DESTINATION_V4) == 0;
    IpAddress source = address(ipv6 ? Element.SOURCE_V6 : Element.SOURCE_V4, ipv6);
    IpAddress destination = address(ipv6 ? Element.DESTINATION_V6 : Element.DESTINATION_V4, ipv6);
    int protocol = has(Element.PROTOCOL) ? small(Element.PROTOCOL) : Protocols.UNKNOWN;
    Integer sourcePort = smallIf(Protocols.hasPorts(protocol), Element.SOURCE_PORT);
    Integer destinationPort = smallIf(Protocols.hasPorts(protocol), Element.DESTINATION_PORT);
    long start = times.startMillis();
    if (get(Element.FIREWALL_EVENT) == FLOW_DENIED) {
      sink.row(
          new FirewallEvent(
              start, source, destination, sourcePort, destinationPort, protocol, "deny", null));
      return;
    }
    Flow flow =
        new Flow(
            start,
            times.durationMillis(),
            source,
            destination,
            sourcePort,
            destinationPort,
            protocol,
            counter(Element.PACKETS, Element.OUT_PACKETS, Element.TOTAL_PACKETS),
            counter(Element.BYTES, Element.OUT_BYTES, Element.TOTAL_BYTES),
            smallIf(protocol == Protocols.TCP, Element.TCP_FLAGS));
    long packetsBack = get(either(Element.REVERSE_PACKETS, Element.REVERSE_TOTAL_PACKETS));
    long bytesBack = get(either(Element.REVERSE_BYTES, Element.REVERSE_TOTAL_BYTES));
    Integer flagsBack = smallIf(protocol == Protocols.TCP, Element.REVERSE_TCP_FLAGS);
    flow.withReply(packetsBack, bytesBack, flagsBack).forEach(sink::row);
  }

  /** Totals repeat earlier records of the same flow, so they serve only where no delta is sent. */
  private long counter(Element in, Element out, Element total) {
    if (!has(in) && !has(out)) {
      return get(total);
    }
    return get(in) != 0 ? get(in) : get(out);
  }

  private Element either(Element preferred, Element otherwise) {
    return has(preferred) ? preferred : otherwise;
  }

  private IpAddress address(Element element, boolean ipv6) {
    if (!has(element)) {
      throw new MalformedException(DropReason.MISSING_FIELD, "a record without both addresses");
    }
    return ipv6
        ? IpAddress.ipv6(highHalves[element.ordinal()], get(element))
        : IpAddress.ipv4((int) get(element));
  }

  private int small(Element element) {
    return Math.clamp(get(element), -1, Integer.MAX_VALUE);
  }

  private @Nullable Integer smallIf(boolean meaningful, Element element) {
    return meaningful && has(element) ? small(element) : null;
  }
}
