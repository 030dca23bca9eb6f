package org.muster.cli.operating;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.muster.ingest.ExporterSettings;
import org.muster.ingest.SenderSettings;
import org.muster.ingest.SenderSettings.LateLines;
import org.muster.ingest.files.LogFormat;
import picocli.CommandLine.Option;

/**
 * The options of an import that state what a device leaves out. They hold for all its exporters.
 */
final class SenderOptions {
  @Option(
      names = "--header",
      paramLabel = "hosts",
      description =
          "The word after a syslog line's time is always a host's name, and never a zone.")
  private @Nullable String header;

  @Option(
      names = "--out-counters",
      paramLabel = "MEANING",
      description =
          "For netflow: whether elements 23 and 24 are a reply, a repeat or the same_flow.")
  private @Nullable String outCounters;

  @Option(
      names = "--sampling",
      paramLabel = "RATE",
      description = "For netflow: the rate of flows for which the files give none, or none.")
  private @Nullable String sampling;

  // This and --exact-starts are off by default. ExporterSettings says why, and when to give them.
  // See journal/exporter-settings.md.
  @Option(
      names = "--one-device",
      arity = "1",
      paramLabel = "true|false",
      description = "For netflow: whether all the ports of an address are one device's.")
  private @Nullable Boolean oneDevice;

  @Option(
      names = "--times",
      paramLabel = "export",
      description = "For netflow: without a boot time, a flow ended when it was exported.")
  private @Nullable String times;

  @Option(
      names = "--exact-starts",
      description = "For netflow: all reports of one flow's running totals have the same start.")
  private boolean exactStarts;

  /** Throws {@link IllegalArgumentException} if they are wrong, or are not for this format. */
  SenderSettings settings(LogFormat format, LateLines late) {
    ExporterSettings exporters =
        ExporterSettings.parse(outCounters, sampling, oneDevice, times, exactStarts);
    checkArgument(
        format == LogFormat.NETFLOW || exporters.equals(ExporterSettings.NONE),
        "Only the format netflow takes --out-counters, --sampling, --one-device, --times and --exact-starts");
    return new SenderSettings(late, header, Map.of("", exporters));
  }
}
