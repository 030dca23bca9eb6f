package org.muster.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.primitives.Ints;
import org.jspecify.annotations.Nullable;

/**
 * What the operator states about a NetFlow or IPFIX exporter. Null means that it is not stated. See
 * journal/exporter-settings.md.
 *
 * <p>Each setting stores records at once that would otherwise be held or doubted. All are off by
 * default, because a wrong one miscounts flows in silence. Turn one on when {@code muster status}
 * or an import names it, and the device is known to behave so.
 *
 * @param sampling the rate of flows for which the exporter gives none; 1 if they are not sampled
 * @param oneDevice whether all the ports of its address are one device's
 * @param timesByExport without a boot time, a flow ended when it was sent
 * @param exactStarts all reports of one flow's running totals have the same start
 */
public record ExporterSettings(
    @Nullable OutCounters outCounters,
    @Nullable Integer sampling,
    @Nullable Boolean oneDevice,
    boolean timesByExport,
    boolean exactStarts) {
  public static final ExporterSettings NONE = new ExporterSettings(null, null, null, false, false);

  /** The meanings of elements 23 and 24 beside 1 and 2. */
  public enum OutCounters {
    REPLY,
    REPEAT,
    SAME_FLOW
  }

  /** Reads the values as operators write them, or throws {@link IllegalArgumentException}. */
  public static ExporterSettings parse(
      @Nullable String outCounters,
      @Nullable String sampling,
      @Nullable Boolean oneDevice,
      @Nullable String times,
      @Nullable Boolean exactStarts) {
    OutCounters meaning = null;
    if (outCounters != null) {
      meaning = Enums.getIfPresent(OutCounters.class, Ascii.toUpperCase(outCounters)).orNull();
      checkArgument(meaning != null, "The out counters must be reply, repeat or same_flow");
    }
    Integer rate = null;
    if (sampling != null) {
      rate = Ints.tryParse(sampling.equals("none") ? "1" : sampling);
      checkArgument(rate != null && rate > 0, "The sampling must be none, or a rate such as 1000");
    }
    checkArgument(times == null || times.equals("export"), "The only choice for times is export");
    return new ExporterSettings(
        meaning, rate, oneDevice, times != null, Boolean.TRUE.equals(exactStarts));
  }
}
