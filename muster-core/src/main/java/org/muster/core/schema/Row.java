package org.muster.core.schema;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.Table;

/** One row that a site can ingest. */
public sealed interface Row permits LogRow, BlockedNetwork {
  Table table();

  /** A new list, with a value for each of the table's ingested columns. Times are milliseconds. */
  List<@Nullable Object> values();
}
