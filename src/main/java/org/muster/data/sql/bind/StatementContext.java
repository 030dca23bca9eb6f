package org.muster.data.sql.bind;

import java.time.Instant;
import org.muster.data.sql.syntax.Rejection;
import org.muster.data.sql.tree.Constant;
import org.muster.data.sql.tree.SqlType;

/** What the whole of one statement shares. */
final class StatementContext {
  /** WITH queries that each use the last one twice would otherwise grow without bound. */
  private static final int MAX_QUERY_BLOCKS = 300;

  private final Constant now;
  private int queryBlocks;

  StatementContext(Instant asOf) {
    now = new Constant(SqlType.TIMESTAMP, Math.multiplyExact(asOf.toEpochMilli(), 1000));
  }

  Constant now() {
    return now;
  }

  void countQueryBlock() {
    if (++queryBlocks > MAX_QUERY_BLOCKS) {
      throw new Rejection(
          "the statement has more than "
              + MAX_QUERY_BLOCKS
              + " SELECTs, counting a WITH query at each use");
    }
  }
}
