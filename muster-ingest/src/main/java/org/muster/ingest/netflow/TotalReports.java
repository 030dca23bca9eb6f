package org.muster.ingest.netflow;

import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Optional;
import org.muster.core.schema.Flow;
import org.muster.ingest.netflow.ExporterOptions.Applied;
import org.muster.ingest.netflow.FlowRecords.Meaning;
import org.muster.ingest.totals.Report;
import org.muster.ingest.totals.Report.Reason;
import org.muster.ingest.totals.RunningTotal;
import org.muster.ingest.totals.Volume;

/**
 * Describes records of running totals for the site. Stores keep the hashes, so they must not
 * change.
 */
final class TotalReports {
  /** The flowEndReason of a flow that goes on. */
  private static final int ACTIVE_TIMEOUT = 2;

  private TotalReports() {}

  /**
   * Throws {@link IllegalArgumentException} if a count is out of range.
   *
   * @param bytes the record, at its place in its set
   */
  static RunningTotal of(
      Message message,
      DataRecord record,
      ByteBuffer bytes,
      Meaning meaning,
      Applied options,
      boolean exactStarts) {
    Header header = message.header();
    Flow flow = meaning.flow();
    Counters counters = meaning.counters();
    // Rows check their counts, which must not wait until the site makes them.
    List.of(counters.totals(), counters.deltas())
        .forEach(volume -> volume.rowsOf(flow, meaning.tcpFlagsBack()));
    long exporter = header.exporter().fingerprint();
    long place = placeOf(record, record.get(Element.VLAN));
    long connection = connectionOf(exporter, place, flow);
    long input = record.get(Element.INPUT_INTERFACE);
    long output = record.get(Element.OUTPUT_INTERFACE);
    long id = record.get(Element.FLOW_ID);
    Report.Builder report =
        Report.newBuilder()
            .setRecord(hashInPlace(hasher().putLong(exporter), header, bytes))
            .setWording(hashInPlace(hasher(), header, bytes))
            .setExporter(exporter)
            .setConnection(
                record.get(Element.VLAN) == 0
                    ? connection
                    : connectionOf(exporter, placeOf(record, 0), flow))
            .setConnectionInVlan(connection)
            .setLabels(hashUnlessZero(input, output, id))
            .setVlan(record.get(Element.VLAN))
            .setFlowId(id)
            .setPlaced(place != 0 || input != 0 || output != 0)
            .setNamed(id != 0)
            .setByUptime(FlowTimes.isByUptime(record))
            .setStartMillis(flow.timeMillis())
            .setReason(reasonOf(record))
            .setExportMillis(header.exportMillis())
            .setSequence(header.sequence())
            .setPort(header.sender().port())
            .setStream(message.stream().id())
            .setStretch(message.stretch().id())
            .setStretchSinceMillis(message.stretch().sinceMillis())
            .addAllTotals(counters.totals().toList())
            .addAllDeltas(counters.deltas().toList())
            .setUndated(FlowTimes.needsBoot(record, header) && options.bootMillis() == 0)
            .setExactStarts(exactStarts)
            .setLacksOptions(options.awaited() != null);
    Optional.ofNullable(flow.durationMillis()).ifPresent(report::setDurationMillis);
    Optional.ofNullable(meaning.tcpFlagsBack()).ifPresent(report::setTcpFlagsBack);
    Optional.ofNullable(message.file()).ifPresent(report::setFile);
    long sent = FlowTimes.startAsSent(record);
    FlowTimes.ownStart(record, flow.timeMillis())
        .ifPresent(start -> report.setOwnStart(start).setStartAsSent(sent == 0 ? start : sent));
    report.setRoughStart(!report.hasOwnStart() || FlowTimes.needsBoot(record, header));
    return new RunningTotal(report.build(), flow, header.exporter().sender(), null);
  }

  private static long hashInPlace(Hasher hasher, Header header, ByteBuffer record) {
    return hasher
        .putLong(header.exportMillis())
        .putInt(header.sequence())
        .putInt(record.position())
        .putBytes(record.duplicate())
        .hash()
        .asLong();
  }

  /** Converts a report that state format 3 has saved. */
  static Report of(SavedTotals.Report saved) {
    Report.Builder report =
        Report.newBuilder()
            .setRecord(hasher().putBytes(saved.toByteArray()).hash().asLong())
            .setExporter(saved.getExporter())
            .setConnection(saved.getConnectionInVlan())
            .setConnectionInVlan(saved.getConnectionInVlan())
            .setLabels(saved.getLabels())
            .setPlaced(saved.getPlaced())
            .setNamed(saved.getNamed())
            .setStartAsSent(saved.getStartAsSent())
            .setByUptime(saved.getByUptime())
            .setStartMillis(saved.getStartMillis())
            .setReasonValue(saved.getReason())
            .setExportMillis(saved.getExportMillis())
            .setSequence(saved.getSequence())
            .setPort(saved.getPort())
            .addAllTotals(
                new Volume(
                        saved.getPackets(),
                        saved.getBytes(),
                        saved.getPacketsBack(),
                        saved.getBytesBack())
                    .toList());
    if (saved.hasOwnStart()) {
      report.setOwnStart(saved.getOwnStart());
    }
    if (saved.hasDurationMillis()) {
      report.setDurationMillis(saved.getDurationMillis());
    }
    return report.build();
  }

  private static Reason reasonOf(DataRecord record) {
    if (record.get(Element.FIREWALL_EVENT) == FlowRecords.FLOW_DELETED) {
      return Reason.ENDED;
    }
    if (!record.has(Element.END_REASON)) {
      return Reason.UNSTATED;
    }
    return record.get(Element.END_REASON) == ACTIVE_TIMEOUT ? Reason.GOES_ON : Reason.ENDED;
  }

  private static long connectionOf(long exporter, long place, Flow flow) {
    return hasher()
        .putLong(exporter)
        .putLong(place)
        .putBytes(flow.source().toBytes())
        .putBytes(flow.destination().toBytes())
        .putInt(requireNonNullElse(flow.sourcePort(), -1))
        .putInt(requireNonNullElse(flow.destinationPort(), -1))
        .putInt(flow.protocol())
        .hash()
        .asLong();
  }

  private static long placeOf(DataRecord record, long vlan) {
    return hashUnlessZero(
        record.get(Element.FLOW_DIRECTION),
        vlan,
        record.get(Element.VRF),
        record.get(Element.OBSERVATION_POINT));
  }

  private static long hashUnlessZero(long... values) {
    ByteBuffer bytes =
        ByteBuffer.allocate(Long.BYTES * values.length).order(ByteOrder.LITTLE_ENDIAN);
    long any = 0;
    for (long value : values) {
      bytes.putLong(value);
      any |= value;
    }
    return any == 0 ? 0 : Hashing.farmHashFingerprint64().hashBytes(bytes.array()).asLong();
  }

  private static Hasher hasher() {
    return Hashing.farmHashFingerprint64().newHasher(128);
  }
}
