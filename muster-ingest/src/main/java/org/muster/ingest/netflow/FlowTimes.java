package org.muster.ingest.netflow;

import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.TotalReport;
import org.muster.ingest.TotalReport.Start;

/** When a flow ran, from whichever of the five ways of saying it the exporter uses. */
record FlowTimes(long startMillis, @Nullable Integer durationMillis) {
  private static final long NTP_SECONDS_AT_1970 = 2_208_988_800L;

  /**
   * @param bootMillis when an IPFIX exporter started, as its options said; 0 if unknown
   */
  static FlowTimes of(DataRecord record, Header header, long bootMillis) {
    if (record.get(Element.START_MILLIS) != 0) {
      return between(record, Element.START_MILLIS, Element.END_MILLIS, millis -> millis);
    }
    if (record.get(Element.START_NTP) != 0) {
      return between(record, Element.START_NTP, Element.END_NTP, ntp -> fromNtp(ntp, header));
    }
    if (record.get(Element.START_SECONDS) != 0) {
      return between(record, Element.START_SECONDS, Element.END_SECONDS, seconds -> seconds * 1000);
    }
    if (record.has(Element.START_MICROS_AGO)) {
      return between(
          record,
          Element.START_MICROS_AGO,
          Element.END_MICROS_AGO,
          micros -> header.exportMillis() - micros / 1000);
    }
    if (record.has(Element.START_UPTIME)) {
      long uptimeNow = uptimeAtExport(record, header, bootMillis);
      // The counter wraps after 49.7 days, so the difference is taken in 32 bits.
      return between(
          record,
          Element.START_UPTIME,
          Element.END_UPTIME,
          uptime -> header.exportMillis() - (int) (uptimeNow - uptime));
    }
    long event = record.get(Element.EVENT_MILLIS);
    long end = event != 0 ? event : header.exportMillis();
    return new FlowTimes(end - record.get(Element.DURATION_MILLIS), statedDuration(record));
  }

  /** Returns whether a boot time puts the flow's last packet near enough to its export. */
  static boolean fits(DataRecord record, Header header, long bootMillis) {
    long last =
        record.get(record.has(Element.END_UPTIME) ? Element.END_UPTIME : Element.START_UPTIME);
    long idle = (int) (header.exportMillis() - bootMillis - last);
    return Math.abs(idle) <= TotalReport.LONGEST_PAUSE_MILLIS;
  }

  /** A value that is the same in every report of one flow; 0 if the record has none. */
  static long startAsSent(DataRecord record) {
    return record.get(Element.START_MILLIS)
        + record.get(Element.START_NTP)
        + record.get(Element.START_SECONDS)
        + record.get(Element.START_UPTIME);
  }

  /** Returns the start by the exporter's uptime or else by its clock, if the record has one. */
  OptionalLong ownStart(DataRecord record) {
    if (isByUptime(record)) {
      return OptionalLong.of(record.get(Element.START_UPTIME));
    }
    boolean stated = startAsSent(record) != 0 || record.has(Element.START_MICROS_AGO);
    return stated ? OptionalLong.of(startMillis) : OptionalLong.empty();
  }

  static boolean isByUptime(DataRecord record) {
    return startAsSent(record) != 0 && startAsSent(record) == record.get(Element.START_UPTIME);
  }

  /**
   * Returns whether the start depends on when the record was sent, or may move by more than the
   * flow has lasted.
   */
  boolean isElusive(DataRecord record, Header header, long bootMillis) {
    if (isByUptime(record)) {
      return header.exporter().isIpfix() && bootMillis == 0 && !record.has(Element.BOOT_MILLIS);
    }
    return ownStart(record).isEmpty()
        || durationMillis == null
        || durationMillis <= 2 * TotalReport.JITTER_MILLIS;
  }

  Start kindOfStart(DataRecord record, Header header, long bootMillis) {
    if (startAsSent(record) != record.get(Element.START_UPTIME)) {
      return Start.STATED;
    }
    if (record.has(Element.START_MICROS_AGO)) {
      return Start.ROUGH;
    }
    boolean uptime = record.has(Element.START_UPTIME);
    if (uptime && !header.exporter().isIpfix()) {
      return Start.BY_HEADER;
    }
    boolean booted = bootMillis != 0 || record.get(Element.BOOT_MILLIS) != 0;
    return durationMillis != null || (uptime && booted) ? Start.ROUGH : Start.UNKNOWN;
  }

  /**
   * Returns the exporter's uptime when it sent the message. If an IPFIX exporter never says when it
   * started, it is assumed to export each flow as it ends.
   */
  private static long uptimeAtExport(DataRecord record, Header header, long bootMillis) {
    if (!header.exporter().isIpfix()) {
      return header.uptimeMillis();
    }
    long boot = record.has(Element.BOOT_MILLIS) ? record.get(Element.BOOT_MILLIS) : bootMillis;
    if (boot != 0) {
      return header.exportMillis() - boot;
    }
    return record.get(record.has(Element.END_UPTIME) ? Element.END_UPTIME : Element.START_UPTIME);
  }

  private static FlowTimes between(
      DataRecord record, Element start, Element end, LongUnaryOperator toMillis) {
    long startMillis = toMillis.applyAsLong(record.get(start));
    return new FlowTimes(
        startMillis,
        record.has(end)
            ? Flow.duration(toMillis.applyAsLong(record.get(end)) - startMillis)
            : statedDuration(record));
  }

  private static @Nullable Integer statedDuration(DataRecord record) {
    return record.has(Element.DURATION_MILLIS)
        ? Flow.duration(record.get(Element.DURATION_MILLIS))
        : null;
  }

  /**
   * Converts an NTP time. NTP's seconds wrap in 2036, so they are read as a distance from the
   * export time.
   */
  private static long fromNtp(long ntp, Header header) {
    long exportSeconds = header.exportMillis() / 1000;
    long seconds = exportSeconds + (int) ((ntp >>> 32) - NTP_SECONDS_AT_1970 - exportSeconds);
    return seconds * 1000 + (((ntp & 0xffff_ffffL) * 1000) >>> 32);
  }
}
