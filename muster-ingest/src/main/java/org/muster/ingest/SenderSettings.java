package org.muster.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the operator states about a source's senders.
 *
 * @param header {@code hosts} if only hosts' names follow the time in a syslog header
 * @param exporters by their addresses. The empty address stands for all others
 */
public record SenderSettings(
    LateLines lateLines, @Nullable String header, Map<String, ExporterSettings> exporters) {
  public static final SenderSettings NONE = new SenderSettings(LateLines.STORED, null, Map.of());

  /** What becomes of a line that names no zone, and whose time is far from its arrival. */
  public enum LateLines {
    /** The zone is stated, or nothing says when the lines came. */
    STORED,
    /** A line's arrival is known only if it is its file's last, so the file's reader judges. */
    IN_A_FILE,
    /** Syslog is seldom late, so such a line is probably of another zone. */
    HELD,
    /** A shipper's backlog is as ordinary as another zone is. */
    DOUBTED
  }

  public SenderSettings {
    checkArgument(header == null || header.equals("hosts"), "The only choice for header is hosts");
  }

  public ExporterSettings of(String address) {
    return exporters.getOrDefault(address, exporters.getOrDefault("", ExporterSettings.NONE));
  }
}
