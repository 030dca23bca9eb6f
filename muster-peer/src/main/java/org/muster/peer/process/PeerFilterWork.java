package org.muster.peer.process;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Instant;
import java.util.Optional;
import org.muster.core.plan.FilterBitmap;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.engine.filter.Leases;
import org.muster.protocol.filter.FilterWork;
import org.muster.sql.Planner;
import org.muster.sql.filter.FilterBuild;
import org.muster.sql.filter.FilterPlanner;

/** Does the work of leased filters with the real planner and engine. */
record PeerFilterWork(Planner planner, Leases leases) implements FilterWork {
  private static final String CARRIER = "SELECT count(*) FROM sites -- publishes a leased filter";
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public boolean knows(FilterKind kind) {
    return FilterPlanner.isStandard(kind);
  }

  @Override
  public Statement build(FilterKind kind, long asOfMillis) {
    FilterBuild build = new FilterBuild(kind);
    return new Statement(
        build.sql() + " -- as hashes, for a leased filter",
        build.plan(Instant.ofEpochMilli(asOfMillis)));
  }

  @Override
  public Optional<ByteString> bitmapOf(ByteString rows) {
    try {
      long[][] numbers = JSON.readValue(rows.newInput(), long[][].class);
      return Optional.ofNullable(numbers).map(FilterBuild::bitmapOf).map(FilterBitmap::pack);
    } catch (IOException malformed) {
      return Optional.empty();
    }
  }

  @Override
  public Statement carrier() {
    return new Statement(CARRIER, planner.plan(CARRIER, Instant.EPOCH));
  }

  @Override
  public void hold(ByteString lease, Plan build, Bundle reported, ByteString bitmap) {
    leases.hold(lease, build.getExchanges(0).getTypesList(), reported.getBatches(0), bitmap);
  }

  @Override
  public void drop(ByteString lease) {
    leases.drop(lease);
  }
}
