package org.muster.ingest.netflow;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.core.schema.Row;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.TcpFlags;
import org.muster.ingest.netflow.ExporterOptions.Applied;

/** Gives records their meaning in the common schema. */
final class FlowRecords {
  // Values of firewallEvent.
  private static final int FLOW_CREATED = 1;
  static final int FLOW_DELETED = 2;
  private static final int FLOW_DENIED = 3;
  private static final int FLOW_UPDATED = 5;

  /** The values of natEvent that begin a session. */
  private static final ImmutableSet<Long> NAT_SESSION_CREATED = ImmutableSet.of(1L, 4L, 6L);

  /** The values of natEvent that end a session, by RFC 8158. */
  private static final ImmutableSet<Long> NAT_SESSION_DELETED = ImmutableSet.of(2L, 5L, 7L);

  // Values of biflowDirection, which say what the record's source is.
  static final int FROM_EITHER = 0;
  private static final int FROM_INITIATOR = 1;
  private static final int FROM_RESPONDER = 2;
  private static final int FROM_OUTSIDE_THE_PERIMETER = 3;

  /**
   * @param flow the row of the record's own direction, without its counts
   * @param denied a firewall refused the flow
   */
  record Meaning(Flow flow, @Nullable Integer tcpFlagsBack, Counters counters, boolean denied) {
    boolean isRunningTotal() {
      return !denied && !counters.totals().isEmpty();
    }

    /** Leaves out any running totals. */
    List<? extends Row> rows() {
      return denied
          ? List.of(
              new FirewallEvent(
                  flow.timeMillis(),
                  flow.source(),
                  flow.destination(),
                  flow.sourcePort(),
                  flow.destinationPort(),
                  flow.protocol(),
                  "deny",
                  null))
          : counters.deltas().rowsOf(flow, tcpFlagsBack);
    }
  }

  private FlowRecords() {}

  /**
   * Returns whether a later report will repeat this one's volume. A firewall such as Cisco's ASA
   * reports a connection when it is created, now and then while it lasts, and when it is deleted.
   * The last report has the whole volume, so only that one is a record. Firewalls that use the
   * ordinary delta counters report each byte once, in whichever event. A NAT's events are read
   * likewise.
   */
  static boolean isRepeatedAtTeardown(DataRecord record) {
    long event = record.get(Element.FIREWALL_EVENT);
    long ofNat = record.get(Element.NAT_EVENT);
    boolean isInterim =
        event != 0
            ? event != FLOW_DELETED && event != FLOW_DENIED
            : ofNat != 0 && !NAT_SESSION_DELETED.contains(ofNat);
    return isInterim && !Counters.havePlainDeltas(record);
  }

  /** Returns what such an earlier report says of its connection; nothing if it is malformed. */
  static List<Flow> openFlows(Header header, DataRecord record, Applied options) {
    long event = record.get(Element.FIREWALL_EVENT);
    if (event != FLOW_CREATED
        && event != FLOW_UPDATED
        && !NAT_SESSION_CREATED.contains(record.get(Element.NAT_EVENT))) {
      return List.of();
    }
    try {
      Flow flow = read(header, record, options, false).flow();
      return List.of(
          event == FLOW_UPDATED
              ? flow.during(header.exportMillis(), 0)
              : flow.during(flow.timeMillis(), null));
    } catch (MalformedException | IllegalArgumentException _) {
      return List.of();
    }
  }

  /** Returns whether its template has nothing of IP, as that of a switch's ARP frames has not. */
  static boolean isOfAnotherProtocol(DataRecord record) {
    return !record.has(Element.SOURCE_V4)
        && !record.has(Element.SOURCE_V6)
        && !record.has(Element.DESTINATION_V4)
        && !record.has(Element.DESTINATION_V6)
        && !record.has(Element.PROTOCOL)
        && !record.has(Element.DESTINATION_PORT);
  }

  /** Throws {@link IllegalArgumentException} if a value is out of range. */
  static Meaning read(Header header, DataRecord record, Applied options, boolean outIsReply) {
    // Some templates have both families, and fill the unused one with zeros.
    boolean ipv6 =
        record.has(Element.SOURCE_V6)
            && record.get(Element.SOURCE_V4) == 0
            && record.get(Element.DESTINATION_V4) == 0;
    int protocol = requireNonNullElse(smallIf(true, record, Element.PROTOCOL), Protocols.UNKNOWN);
    FlowTimes times = FlowTimes.of(record, header, options.bootMillis());
    Integer flags = smallIf(protocol == Protocols.TCP, record, Element.TCP_FLAGS);
    long source = sourceOf(record, options);
    Integer flagsBack = smallIf(protocol == Protocols.TCP, record, Element.REVERSE_TCP_FLAGS);
    // Only a SYN without any ACK shows who began, and it outweighs what a record's order implies.
    Boolean reply = TcpFlags.replyOfFlow(flags);
    if (reply == null && TcpFlags.replyOfFlow(flagsBack) != null) {
      reply = true;
    } else if (source == FROM_INITIATOR || source == FROM_RESPONDER) {
      reply = source == FROM_RESPONDER;
    }

    Flow flow =
        new Flow(
            times.startMillis(),
            times.durationMillis(),
            address(record, ipv6 ? Element.SOURCE_V6 : Element.SOURCE_V4, ipv6),
            address(record, ipv6 ? Element.DESTINATION_V6 : Element.DESTINATION_V4, ipv6),
            smallIf(Protocols.hasPorts(protocol), record, Element.SOURCE_PORT),
            smallIf(Protocols.hasPorts(protocol), record, Element.DESTINATION_PORT),
            protocol,
            0,
            0,
            flags,
            source == FROM_OUTSIDE_THE_PERIMETER ? Direction.INBOUND : null,
            reply,
            options.rate());
    return new Meaning(
        flow,
        flagsBack,
        Counters.of(record, outIsReply),
        record.get(Element.FIREWALL_EVENT) == FLOW_DENIED);
  }

  /**
   * A record of both directions has the initiator as its source, unless it is said to be otherwise.
   */
  private static long sourceOf(DataRecord record, Applied options) {
    if (record.has(Element.BIFLOW_DIRECTION)) {
      return record.get(Element.BIFLOW_DIRECTION);
    }
    return requireNonNullElse(
        options.biflowDirection(), Counters.areTwoWay(record) ? FROM_INITIATOR : FROM_EITHER);
  }

  private static IpAddress address(DataRecord record, Element element, boolean ipv6) {
    if (!record.has(element)) {
      throw new MalformedException(DropReason.MISSING_FIELD, "a record without both addresses");
    }
    return ipv6
        ? IpAddress.ipv6(record.highHalf(element), record.get(element))
        : IpAddress.ipv4((int) record.get(element));
  }

  private static @Nullable Integer smallIf(boolean meaningful, DataRecord record, Element element) {
    return meaningful && record.has(element)
        ? Math.clamp(record.get(element), -1, Integer.MAX_VALUE)
        : null;
  }
}
