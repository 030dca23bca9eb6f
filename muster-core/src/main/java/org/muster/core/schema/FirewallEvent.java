package org.muster.core.schema;

import com.google.common.collect.ImmutableSet;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/**
 * A row of {@code firewall}: what a firewall did with one packet or connection.
 *
 * @param direction null if the log does not say; the store then works it out, if it can
 */
public record FirewallEvent(
    long timeMillis,
    IpAddress source,
    IpAddress destination,
    @Nullable Integer sourcePort,
    @Nullable Integer destinationPort,
    int protocol,
    String action,
    @Nullable String rule,
    @Nullable Direction direction)
    implements Row {

  public static final ImmutableSet<String> ACTIONS =
      ImmutableSet.of("allow", "deny", "drop", "reject");

  public FirewallEvent {
    ValueChecks.checkTime("ts", timeMillis);
    ValueChecks.checkRange("src_port", sourcePort, 65_535);
    ValueChecks.checkRange("dst_port", destinationPort, 65_535);
    ValueChecks.checkRange("proto", protocol, 255);
    if (!ACTIONS.contains(action)) {
      throw new IllegalArgumentException(
          "action: " + ValueChecks.quote(action) + " is not in " + ACTIONS);
    }
    ValueChecks.checkText("rule", rule);
  }

  /** An event whose log does not give the direction. */
  public FirewallEvent(
      long timeMillis,
      IpAddress source,
      IpAddress destination,
      @Nullable Integer sourcePort,
      @Nullable Integer destinationPort,
      int protocol,
      String action,
      @Nullable String rule) {
    this(
        timeMillis, source, destination, sourcePort, destinationPort, protocol, action, rule, null);
  }

  @Override
  public Table table() {
    return Table.FIREWALL;
  }

  @Override
  public List<@Nullable Object> values() {
    return Arrays.asList(
        timeMillis,
        source,
        destination,
        sourcePort,
        destinationPort,
        protocol,
        action,
        rule,
        direction);
  }
}
