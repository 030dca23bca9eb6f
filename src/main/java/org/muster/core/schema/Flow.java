package org.muster.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/** A row of {@code flows}: traffic in one direction, from the time that it started. */
public record Flow(
    long timeMillis,
    @Nullable Integer durationMillis,
    IpAddress source,
    IpAddress destination,
    @Nullable Integer sourcePort,
    @Nullable Integer destinationPort,
    int protocol,
    long packets,
    long bytes,
    @Nullable Integer tcpFlags)
    implements Row {

  public Flow {
    ValueChecks.checkTime("ts", timeMillis);
    ValueChecks.checkRange("duration_ms", durationMillis, Integer.MAX_VALUE);
    ValueChecks.checkRange("src_port", sourcePort, 65_535);
    ValueChecks.checkRange("dst_port", destinationPort, 65_535);
    ValueChecks.checkRange("proto", protocol, 255);
    ValueChecks.checkCount("packets", packets);
    ValueChecks.checkCount("bytes", bytes);
    ValueChecks.checkRange("tcp_flags", tcpFlags, 65_535);
  }

  /** NULL for a flow that ends before it starts, or lasts longer than the column can say. */
  public static @Nullable Integer duration(long millis) {
    return millis < 0 || millis > Integer.MAX_VALUE ? null : (int) millis;
  }

  /**
   * The rows for a record of both directions. An unanswered connection has no second row, or the
   * victims of a scan would look like sources.
   */
  @SuppressWarnings("ArgumentSelectionDefectChecker") // The reply goes the other way.
  public List<Flow> withReply(long packetsBack, long bytesBack, @Nullable Integer flagsBack) {
    if (packetsBack == 0 && bytesBack == 0) {
      return List.of(this);
    }
    return List.of(
        this,
        new Flow(
            timeMillis,
            durationMillis,
            destination,
            source,
            destinationPort,
            sourcePort,
            protocol,
            packetsBack,
            bytesBack,
            flagsBack));
  }

  @Override
  public Table table() {
    return Table.FLOWS;
  }
}
