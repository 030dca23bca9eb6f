package org.muster.core.schema;

import static java.util.Objects.requireNonNull;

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
    implements LogRow {

  public static final ImmutableSet<String> ACTIONS =
      ImmutableSet.of("allow", "deny", "drop", "reject");

  public FirewallEvent {
    ValueChecks.checkTime("ts", timeMillis);
    Role.SOURCE_PORT.checkUnlessNull(sourcePort);
    Role.DESTINATION_PORT.checkUnlessNull(destinationPort);
    Role.PROTOCOL.check(protocol);
    ValueChecks.checkChoice("action", action, ACTIONS);
    ValueChecks.checkText("rule", rule);
  }

  static FirewallEvent of(@Nullable Object[] values) {
    return new FirewallEvent(
        (Long) requireNonNull(values[0]),
        (IpAddress) requireNonNull(values[1]),
        (IpAddress) requireNonNull(values[2]),
        (Integer) values[3],
        (Integer) values[4],
        (Integer) requireNonNull(values[5]),
        (String) requireNonNull(values[6]),
        (String) values[7],
        (Direction) values[8]);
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
  public @Nullable Integer durationMillis() {
    return null;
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
