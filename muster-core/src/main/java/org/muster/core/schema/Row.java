package org.muster.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/** One row that a site can ingest. */
public sealed interface Row permits Flow, FirewallEvent, BlockedNetwork {
  Table table();

  /** One for each of the table's ingested columns. A time is in milliseconds. */
  List<@Nullable Object> values();
}
