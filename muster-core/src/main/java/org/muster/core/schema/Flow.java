package org.muster.core.schema;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/**
 * A row of {@code flows}: traffic in one direction, from the time that it started.
 *
 * @param direction null if the log does not say; the store then works it out, if it can
 * @param reply whether the source is the side that answered; null if that is unknown
 * @param sampling the exporter saw one packet in this many; null if that is unknown
 */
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
    @Nullable Integer tcpFlags,
    @Nullable Direction direction,
    @Nullable Boolean reply,
    @Nullable Integer sampling)
    implements LogRow {

  public Flow {
    ValueChecks.checkTime("ts", timeMillis);
    Role.DURATION.checkUnlessNull(durationMillis);
    Role.SOURCE_PORT.checkUnlessNull(sourcePort);
    Role.DESTINATION_PORT.checkUnlessNull(destinationPort);
    Role.PROTOCOL.check(protocol);
    Role.PACKETS.check(packets);
    Role.BYTES.check(bytes);
    Role.TCP_FLAGS.checkUnlessNull(tcpFlags);
    Role.SAMPLING.checkUnlessNull(sampling);
  }

  static Flow of(@Nullable Object[] values) {
    return new Flow(
        (Long) requireNonNull(values[0]),
        (Integer) values[1],
        (IpAddress) requireNonNull(values[2]),
        (IpAddress) requireNonNull(values[3]),
        (Integer) values[4],
        (Integer) values[5],
        (Integer) requireNonNull(values[6]),
        (Long) requireNonNull(values[7]),
        (Long) requireNonNull(values[8]),
        (Integer) values[9],
        (Direction) values[10],
        (Boolean) values[11],
        (Integer) values[12]);
  }

  /** A flow of which the direction, the side that began, and the sampling are unknown. */
  public Flow(
      long timeMillis,
      @Nullable Integer durationMillis,
      IpAddress source,
      IpAddress destination,
      @Nullable Integer sourcePort,
      @Nullable Integer destinationPort,
      int protocol,
      long packets,
      long bytes,
      @Nullable Integer tcpFlags) {
    this(
        timeMillis,
        durationMillis,
        source,
        destination,
        sourcePort,
        destinationPort,
        protocol,
        packets,
        bytes,
        tcpFlags,
        null,
        null,
        null);
  }

  /**
   * Returns the value for the column {@code duration_ms}. It is NULL for a flow that ends before it
   * starts, or that lasts too long for the column.
   */
  public static @Nullable Integer duration(long millis) {
    return millis < 0 || millis > Integer.MAX_VALUE ? null : (int) millis;
  }

  /**
   * Returns the rows for a record that describes both directions. An unanswered connection gets no
   * second row, because the victims of a scan would then look like sources.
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
            flagsBack,
            direction == null ? null : direction.reversed(),
            reply == null ? null : !reply,
            sampling));
  }

  /** Returns the row of the other direction, with these counts and flags. */
  public Flow reversed() {
    return withReply(1, 1, tcpFlags).getLast().withCounts(packets, bytes);
  }

  public Flow withCounts(long otherPackets, long otherBytes) {
    return with(timeMillis, durationMillis, otherPackets, otherBytes);
  }

  public Flow startingAt(long millis) {
    return during(millis, durationMillis);
  }

  public Flow during(long startMillis, @Nullable Integer otherDuration) {
    return with(startMillis, otherDuration, packets, bytes);
  }

  private Flow with(
      long otherMillis, @Nullable Integer otherDuration, long otherPackets, long otherBytes) {
    return new Flow(
        otherMillis,
        otherDuration,
        source,
        destination,
        sourcePort,
        destinationPort,
        protocol,
        otherPackets,
        otherBytes,
        tcpFlags,
        direction,
        reply,
        sampling);
  }

  @Override
  public Table table() {
    return Table.FLOWS;
  }

  @Override
  public List<@Nullable Object> values() {
    return Arrays.asList(
        timeMillis,
        durationMillis,
        source,
        destination,
        sourcePort,
        destinationPort,
        protocol,
        packets,
        bytes,
        tcpFlags,
        direction,
        reply,
        sampling);
  }
}
