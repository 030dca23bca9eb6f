package org.muster.schema;

import org.muster.plan.Table;

/** One row that a site can ingest. */
public sealed interface Row permits Flow, FirewallEvent, BlockedNetwork {
  Table table();
}
