package org.muster.ingest.netflow;

import com.google.common.collect.ImmutableList;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.Flow;
import org.muster.ingest.totals.RunningTotal;

/** When a flow ran, from any two of its start, its end and its duration, in whichever form. */
record FlowTimes(long startMillis, @Nullable Integer durationMillis) {
  private static final long NTP_SECONDS_AT_1970 = 2_208_988_800L;

  /** The ways to give a time, with the best first. */
  private enum Form {
    MILLIS(Element.START_MILLIS, Element.END_MILLIS),
    NTP(Element.START_NTP, Element.END_NTP),
    SECONDS(Element.START_SECONDS, Element.END_SECONDS),
    MICROS_AGO(Element.START_MICROS_AGO, Element.END_MICROS_AGO),
    UPTIME(Element.START_UPTIME, Element.END_UPTIME);

    static final ImmutableList<Form> ALL = ImmutableList.copyOf(values());

    final Element start;
    final Element end;

    Form(Element start, Element end) {
      this.start = start;
      this.end = end;
    }

    /** A date of zero is an exporter's way to give none. */
    static @Nullable Form of(DataRecord record, boolean ofStart) {
      for (int i = 0; i < ALL.size(); i++) {
        Form form = ALL.get(i);
        Element element = ofStart ? form.start : form.end;
        if ((form == MICROS_AGO || form == UPTIME)
            ? record.has(element)
            : record.get(element) != 0) {
          return form;
        }
      }
      return null;
    }

    long toMillis(long value, Header header, long uptimeAtExport) {
      return switch (this) {
        case MILLIS -> value;
        case NTP -> fromNtp(value, header);
        case SECONDS -> value * 1000;
        case MICROS_AGO -> header.exportMillis() - value / 1000;
        // The counter wraps after 49.7 days, so the difference is taken in 32 bits.
        case UPTIME -> header.exportMillis() - (int) (uptimeAtExport - value);
      };
    }
  }

  /**
   * @param bootMillis when an IPFIX exporter started, as its options said; 0 if unknown
   */
  static FlowTimes of(DataRecord record, Header header, long bootMillis) {
    long uptime = uptimeAtExport(record, header, bootMillis);
    Form ofStart = Form.of(record, true);
    Form ofEnd = ofStart != null && record.has(ofStart.end) ? ofStart : Form.of(record, false);
    long end =
        ofEnd == null
            ? observedAt(record, header)
            : ofEnd.toMillis(record.get(ofEnd.end), header, uptime);
    long duration =
        record.has(Element.DURATION_MILLIS)
            ? record.get(Element.DURATION_MILLIS)
            : record.get(Element.DURATION_MICROS) / 1000;
    Integer stated = hasDuration(record) ? Flow.duration(duration) : null;
    if (ofStart != null) {
      long start = ofStart.toMillis(record.get(ofStart.start), header, uptime);
      return new FlowTimes(start, ofEnd == null ? stated : Flow.duration(end - start));
    }
    long interval = record.get(Element.INTERVAL_START_MILLIS);
    if (ofEnd == null && interval != 0) {
      return new FlowTimes(
          interval,
          record.has(Element.INTERVAL_END_MILLIS)
              ? Flow.duration(record.get(Element.INTERVAL_END_MILLIS) - interval)
              : stated);
    }
    return new FlowTimes(end - duration, stated);
  }

  /** Returns whether only a boot time from the exporter's options can date the record. */
  static boolean needsBoot(DataRecord record, Header header) {
    if (!header.exporter().isIpfix() || record.has(Element.BOOT_MILLIS)) {
      return false;
    }
    Form ofStart = Form.of(record, true);
    return (ofStart != null ? ofStart : Form.of(record, false)) == Form.UPTIME;
  }

  /** Returns whether a boot time puts the flow's last packet near enough to its export. */
  static boolean fits(DataRecord record, Header header, long bootMillis) {
    long idle = (int) (header.exportMillis() - bootMillis - lastUptime(record));
    return Math.abs(idle) <= RunningTotal.LONGEST_PAUSE_MILLIS;
  }

  /** A value that is the same in every report of one flow; 0 if the record has none. */
  static long startAsSent(DataRecord record) {
    return record.get(Element.START_MILLIS)
        + record.get(Element.START_NTP)
        + record.get(Element.START_SECONDS)
        + record.get(Element.START_UPTIME);
  }

  /** Returns the start by the exporter's uptime or else by its clock, if the record fixes one. */
  static OptionalLong ownStart(DataRecord record, long startMillis) {
    if (isByUptime(record)) {
      return OptionalLong.of(record.get(Element.START_UPTIME));
    }
    boolean fixed =
        startAsSent(record) != 0
            || record.has(Element.START_MICROS_AGO)
            || (hasDuration(record)
                && Form.of(record, false) != null
                && !record.has(Element.END_UPTIME));
    return fixed ? OptionalLong.of(startMillis) : OptionalLong.empty();
  }

  static boolean isByUptime(DataRecord record) {
    return startAsSent(record) != 0 && startAsSent(record) == record.get(Element.START_UPTIME);
  }

  private static boolean hasDuration(DataRecord record) {
    return record.has(Element.DURATION_MILLIS) || record.has(Element.DURATION_MICROS);
  }

  private static long observedAt(DataRecord record, Header header) {
    if (record.get(Element.EVENT_MILLIS) != 0) {
      return record.get(Element.EVENT_MILLIS);
    }
    if (record.get(Element.EVENT_NTP) != 0) {
      return fromNtp(record.get(Element.EVENT_NTP), header);
    }
    return record.get(Element.EVENT_SECONDS) != 0
        ? record.get(Element.EVENT_SECONDS) * 1000
        : header.exportMillis();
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
    return boot != 0 ? header.exportMillis() - boot : lastUptime(record);
  }

  private static long lastUptime(DataRecord record) {
    return record.get(record.has(Element.END_UPTIME) ? Element.END_UPTIME : Element.START_UPTIME);
  }

  /** pmacct sends Unix seconds and microseconds, in 16 bytes, where an NTP time belongs. */
  static long toNtp(long seconds, long micros) {
    return seconds == 0
        ? 0
        : ((seconds + NTP_SECONDS_AT_1970) << 32) + Math.ceilDiv(micros << 32, 1_000_000);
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
