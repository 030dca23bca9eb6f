package org.muster.schema;

import org.jspecify.annotations.Nullable;
import org.muster.plan.Table;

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
    Values.checkTime("ts", timeMillis);
    Values.checkRange("duration_ms", durationMillis, Integer.MAX_VALUE);
    Values.checkRange("src_port", sourcePort, 65_535);
    Values.checkRange("dst_port", destinationPort, 65_535);
    Values.checkRange("proto", protocol, 255);
    Values.checkCount("packets", packets);
    Values.checkCount("bytes", bytes);
    Values.checkRange("tcp_flags", tcpFlags, 65_535);
  }

  @Override
  public Table table() {
    return Table.FLOWS;
  }
}
