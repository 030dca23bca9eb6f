package org.muster.core.schema;

import org.jspecify.annotations.Nullable;

/** A row of any log, by the roles that retention, erasure and the search for repeats need. */
public sealed interface LogRow extends Row permits Flow, FirewallEvent, GenericRow {
  long timeMillis();

  IpAddress source();

  IpAddress destination();

  /** Null also if its table has no such column, as for the methods below. */
  @Nullable Integer sourcePort();

  @Nullable Integer destinationPort();

  @Nullable Integer durationMillis();
}
