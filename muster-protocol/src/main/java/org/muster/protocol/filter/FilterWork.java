package org.muster.protocol.filter;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;

/** What {@link LeasedFilters} needs of the planner and the engine. */
public interface FilterWork {
  /** A plan, and the text that audit logs show for it. */
  record Statement(String sql, Plan plan) {}

  /** Whether this is one of the few kinds that the planner uses. Any member can ask for another. */
  boolean knows(FilterKind kind);

  /** The query that builds a filter of a known kind. It is called off the loop. */
  Statement build(FilterKind kind, long asOfMillis);

  /** The packed filter in a build's rows, or empty if they are malformed. Called off the loop. */
  Optional<ByteString> bitmapOf(ByteString rows);

  /** A query that costs the sites next to nothing. It is called off the loop. */
  Statement carrier();

  /** Lets the engine withhold some of the addresses that this site has sent to a build. */
  void hold(ByteString lease, Plan build, Bundle reported, ByteString bitmap);

  void drop(ByteString lease);
}
