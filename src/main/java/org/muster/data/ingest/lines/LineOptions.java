package org.muster.data.ingest.lines;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Clock;
import org.muster.core.schema.FirewallEvent;

/**
 * What firewall lines leave unsaid.
 *
 * @param clock traditional syslog has no zone and no year. This gives the zone, and a time that no
 *     line is much later than
 * @param defaultAction for a netfilter line whose prefix names no verdict
 */
public record LineOptions(Clock clock, String defaultAction) {
  /** Rules usually log a packet just before they drop it. */
  public static final String USUAL_ACTION = "drop";

  public LineOptions {
    checkArgument(
        FirewallEvent.ACTIONS.contains(defaultAction),
        "The default action must be one of %s.",
        FirewallEvent.ACTIONS);
  }
}
