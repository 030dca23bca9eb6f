package org.muster.ingest.lines;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Clock;
import org.jspecify.annotations.Nullable;
import org.muster.core.schema.FirewallEvent;

/**
 * The facts that firewall lines leave out, and that the operator supplies.
 *
 * @param clock traditional syslog has no zone and no year. This gives the zone, and a time that no
 *     line is much later than
 * @param defaultAction the operator's verdict for a netfilter line whose prefix names none. If it
 *     is null, such a line is reported and not stored
 */
public record LineOptions(Clock clock, @Nullable String defaultAction) {
  public LineOptions {
    checkArgument(
        defaultAction == null || FirewallEvent.ACTIONS.contains(defaultAction),
        "The default action must be one of %s.",
        FirewallEvent.ACTIONS);
  }
}
