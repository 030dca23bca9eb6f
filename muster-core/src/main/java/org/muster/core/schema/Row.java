package org.muster.core.schema;

import org.muster.core.plan.Table;

/** One row that a site can ingest. */
public sealed interface Row permits Flow, FirewallEvent, BlockedNetwork {
  Table table();
}
