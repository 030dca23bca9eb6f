package org.muster.ingest.netflow;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Direction;
import org.muster.core.schema.FirewallEvent;
import org.muster.core.schema.Flow;
import org.muster.core.schema.IpAddress;
import org.muster.ingest.DropReason;
import org.muster.ingest.MalformedException;
import org.muster.ingest.Protocols;
import org.muster.ingest.RecordSink;
import org.muster.ingest.TcpFlags;
import org.muster.ingest.TotalReport;
import org.muster.ingest.netflow.RunningTotals.Increment;
import org.muster.ingest.netflow.RunningTotals.Volume;
import org.muster.ingest.netflow.SavedTotals.Reason;
import org.muster.ingest.netflow.SavedTotals.Report;

/** One record's values, and their meaning as rows. Reused from record to record. */
@SuppressWarnings("EnumOrdinal") // An EnumMap would box every value of every record.
final class DataRecord {
  private static final int ELEMENTS = Element.values().length;

  // Values of firewallEvent.
  private static final int FLOW_DELETED = 2;
  private static final int FLOW_DENIED = 3;

  // Values of biflowDirection, which say what the record's source is.
  private static final int FROM_INITIATOR = 1;
  private static final int FROM_RESPONDER = 2;
  private static final int FROM_OUTSIDE_THE_PERIMETER = 3;

  /** The flowEndReason of a flow that goes on. */
  private static final int ACTIVE_TIMEOUT = 2;

  /** These say where a flow was seen, and do not change with its route. */
  private static final ImmutableList<Element> PLACE =
      ImmutableList.of(
          Element.FLOW_DIRECTION, Element.VLAN, Element.VRF, Element.OBSERVATION_POINT);

  /** These tell flows apart, but some exporters change them within one. */
  private static final ImmutableList<Element> LABELS =
      ImmutableList.of(Element.INPUT_INTERFACE, Element.OUTPUT_INTERFACE, Element.FLOW_ID);

  private final long[] values = new long[ELEMENTS];
  private final long[] highHalves = new long[ELEMENTS];
  private long present;

  void clear() {
    present = 0;
  }

  /**
   * Sets an element's value. A template may name an element twice, as for a tunnel, and then the
   * first value that is set counts.
   */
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

  /** Returns an element's value, or zero if it is absent. */
  long get(Element element) {
    return has(element) ? values[element.ordinal()] : 0;
  }

  /**
   * Passes the record's rows to the sink. Throws {@link IllegalArgumentException} if a value is out
   * of range.
   *
   * @param offset where the record is in its set
   */
  void emit(
      Header header,
      int offset,
      long bootMillis,
      @Nullable Integer sampling,
      RunningTotals totals,
      RecordSink sink) {
    if (isRepeatedAtTeardown()) {
      sink.skipped();
      return;
    }
    // Some templates have both families, and fill the unused one with zeros.
    boolean ipv6 =
        has(Element.SOURCE_V6) && get(Element.SOURCE_V4) == 0 && get(Element.DESTINATION_V4) == 0;
    IpAddress source = address(ipv6 ? Element.SOURCE_V6 : Element.SOURCE_V4, ipv6);
    IpAddress destination = address(ipv6 ? Element.DESTINATION_V6 : Element.DESTINATION_V4, ipv6);
    int protocol = has(Element.PROTOCOL) ? small(Element.PROTOCOL) : Protocols.UNKNOWN;
    Integer sourcePort = smallIf(Protocols.hasPorts(protocol), Element.SOURCE_PORT);
    Integer destinationPort = smallIf(Protocols.hasPorts(protocol), Element.DESTINATION_PORT);
    FlowTimes times = FlowTimes.of(this, header, bootMillis);
    long start = times.startMillis();
    if (get(Element.FIREWALL_EVENT) == FLOW_DENIED) {
      sink.row(
          new FirewallEvent(
              start, source, destination, sourcePort, destinationPort, protocol, "deny", null));
      return;
    }
    Integer flags = smallIf(protocol == Protocols.TCP, Element.TCP_FLAGS);
    Flow flow =
        new Flow(
            start,
            times.durationMillis(),
            source,
            destination,
            sourcePort,
            destinationPort,
            protocol,
            0,
            0,
            flags,
            get(Element.BIFLOW_DIRECTION) == FROM_OUTSIDE_THE_PERIMETER ? Direction.INBOUND : null,
            isReply(flags),
            sampling);
    Volume volume = volume();
    if (!hasOnlyTotals() || volume.isEmpty()) {
      rowsOf(flow, volume).forEach(sink::row);
      return;
    }
    Report report = report(header, times, flow, volume);
    Increment increment = totals.increment(report, offset, header);
    Flow first = flow.startingAt(increment.base().getStartMillis());
    TotalReport about =
        new TotalReport(
            report.getExporter(),
            report.getExporter() ^ hashOf(PLACE),
            increment.base().getObserver(),
            header.exportMillis(),
            times.kindOfStart(this, header, bootMillis),
            increment.base().getFirstStartAsSent(),
            isPlacedWithoutItsOutput() && !report.getNamed() && !totals.sharesItsAddress(header),
            !hasEnded() && times.isElusive(this, header, bootMillis));
    List<Flow> rows = rowsOf(first, volume);
    List<Flow> added = increment.added().isEmpty() ? List.of() : rowsOf(first, increment.added());
    for (int i = 0; i < added.size(); i++) {
      sink.runningTotal(about, rows.get(i), added.get(i));
    }
    rows.forEach(row -> sink.reported(about, row));
    if (increment.kinship() == Kinship.ALIKE) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "a running total was stored as a new flow's, but may repeat an earlier one; have the"
              + " exporter send each flow's start, why it reports, or deltas");
    }
    if (increment.kinship() == Kinship.IN_DOUBT) {
      throw new MalformedException(
          DropReason.AMBIGUOUS,
          "a running total may be another flow's or exporter's, and only what it adds to the last was stored; "
              + (report.hasOwnStart()
                  ? "have the exporter send interfaces and direction, a flow ID, or deltas"
                  : "have the exporter send each flow's start, a flow ID, or deltas"));
    }
    if (added.isEmpty()) {
      sink.skipped();
    }
  }

  private Report report(Header header, FlowTimes times, Flow flow, Volume totals) {
    long exporter = RunningTotals.hashOf(header.exporter());
    OptionalLong ownStart = times.ownStart(this);
    long family =
        Hashing.farmHashFingerprint64()
            .newHasher()
            .putLong(exporter)
            .putLong(hashOf(PLACE))
            .putBytes(flow.source().toBytes())
            .putBytes(flow.destination().toBytes())
            .putInt(requireNonNullElse(flow.sourcePort(), -1))
            .putInt(requireNonNullElse(flow.destinationPort(), -1))
            .putInt(flow.protocol())
            .hash()
            .asLong();
    Report.Builder report =
        Report.newBuilder()
            .setSeries(ownStart.isPresent() ? family : family + get(Element.FLOW_ID))
            .setFamily(family)
            .setExporter(exporter)
            .setObserver(exporter ^ (hashOf(PLACE) + get(Element.INPUT_INTERFACE)))
            .setInput(get(Element.INPUT_INTERFACE))
            .setLabels(hashOf(LABELS))
            .setPlaced(isPlacedWithoutItsOutput() || get(Element.OUTPUT_INTERFACE) != 0)
            .setNamed(get(Element.FLOW_ID) != 0)
            .setByUptime(FlowTimes.isByUptime(this))
            .setStartMillis(times.startMillis())
            .setFirstStartAsSent(FlowTimes.startAsSent(this))
            .setExportMillis(header.exportMillis())
            .setPort(header.port())
            .setSequence(header.sequence())
            .setReason(
                hasEnded()
                    ? Reason.ENDED
                    : has(Element.END_REASON) ? Reason.GOES_ON : Reason.UNSTATED)
            .setPackets(totals.packets())
            .setBytes(totals.bytes())
            .setPacketsBack(totals.packetsBack())
            .setBytesBack(totals.bytesBack());
    if (times.durationMillis() != null) {
      report.setDurationMillis(times.durationMillis());
    }
    long sent = FlowTimes.startAsSent(this);
    ownStart.ifPresent(start -> report.setOwnStart(start).setStartAsSent(sent == 0 ? start : sent));
    return report.build();
  }

  private boolean isPlacedWithoutItsOutput() {
    return hashOf(PLACE) != 0 || get(Element.INPUT_INTERFACE) != 0;
  }

  /** Returns a hash of some values; 0 if the record has none of them. */
  private long hashOf(List<Element> elements) {
    if (elements.stream().allMatch(element -> get(element) == 0)) {
      return 0;
    }
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    elements.forEach(element -> hasher.putLong(get(element)));
    return hasher.hash().asLong();
  }

  private List<Flow> rowsOf(Flow flow, Volume volume) {
    Integer flagsBack = smallIf(flow.protocol() == Protocols.TCP, Element.REVERSE_TCP_FLAGS);
    return flow.withCounts(volume.packets(), volume.bytes())
        .withReply(volume.packetsBack(), volume.bytesBack(), flagsBack);
  }

  /**
   * Returns whether a later report will repeat this one's volume. A firewall such as Cisco's ASA
   * reports a connection when it is created, now and then while it lasts, and when it is deleted.
   * The last report has the whole volume, so only that one counts. Firewalls that use the ordinary
   * delta counters report each byte once, in whichever event.
   */
  private boolean isRepeatedAtTeardown() {
    long event = get(Element.FIREWALL_EVENT);
    return event != 0 && event != FLOW_DELETED && event != FLOW_DENIED && !hasDeltas();
  }

  private boolean hasDeltas() {
    return has(Element.BYTES)
        || has(Element.PACKETS)
        || has(Element.OUT_BYTES)
        || has(Element.OUT_PACKETS);
  }

  private boolean hasInitiatorCounters() {
    return has(Element.INITIATOR_BYTES) || has(Element.INITIATOR_PACKETS);
  }

  private boolean hasOnlyTotals() {
    return !hasDeltas() && !hasInitiatorCounters();
  }

  private boolean hasEnded() {
    return get(Element.FIREWALL_EVENT) == FLOW_DELETED
        || (has(Element.END_REASON) && get(Element.END_REASON) != ACTIVE_TIMEOUT);
  }

  private Volume volume() {
    return new Volume(
        counter(
            either(Element.PACKETS, Element.INITIATOR_PACKETS),
            Element.OUT_PACKETS,
            Element.TOTAL_PACKETS),
        counter(
            either(Element.BYTES, Element.INITIATOR_BYTES), Element.OUT_BYTES, Element.TOTAL_BYTES),
        get(either(Element.REVERSE_PACKETS, Element.REVERSE_TOTAL_PACKETS)),
        get(either(Element.REVERSE_BYTES, Element.REVERSE_TOTAL_BYTES)));
  }

  /**
   * Returns whether the source is the side that answered, or null if that is unknown. A record of
   * both directions has the initiator as its source, unless it says otherwise (RFC 5103). In a
   * record of one direction, only a SYN without any ACK shows who began.
   */
  private @Nullable Boolean isReply(@Nullable Integer flags) {
    boolean twoWay =
        hasInitiatorCounters() || has(Element.REVERSE_BYTES) || has(Element.REVERSE_TOTAL_BYTES);
    long stated =
        has(Element.BIFLOW_DIRECTION) ? get(Element.BIFLOW_DIRECTION) : twoWay ? FROM_INITIATOR : 0;
    if (stated == FROM_INITIATOR || stated == FROM_RESPONDER) {
      return stated == FROM_RESPONDER;
    }
    return TcpFlags.replyOfFlow(flags);
  }

  /**
   * Returns a count of packets or bytes. Totals repeat earlier records of the same flow, so they
   * are used only if no delta is sent.
   */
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
