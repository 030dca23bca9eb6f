package org.muster.lab.simulation.model;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.Set;
import org.muster.core.plan.FilterKind;
import org.muster.core.plan.FilterRole;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Type;
import org.muster.core.query.Bundle;
import org.muster.core.query.Precedence;
import org.muster.core.runtime.Loop;
import org.muster.protocol.filter.FilterWork;

/**
 * One process's leased filters, with the sizes that were counted for 3,000 full-size sites. A build
 * costs what a flagship does. The model has no addresses, so its proofs always hold.
 */
public final class ModelFilterWork implements FilterWork {
  public static final FilterKind KIND = FilterKind.newBuilder().setMinutes(20).build();

  private static final int BITMAP_BYTES = 230_000;

  /** Of a site's rare addresses: those that are new since the builds, or seem to be common. */
  private static final double SHARE_STILL_SENT = 0.07;

  private final Loop loop;
  private final double scale;
  private final Set<ByteString> held = new LinkedHashSet<>();

  public ModelFilterWork(ModelSite site, Loop loop) {
    this.loop = loop;
    scale = site.scale();
  }

  /** A flagship's plan, which uses the leases if there are any, and otherwise asks for them. */
  public static Plan planWith(Shape shape, Optional<FilterRole.Use> leases) {
    if (shape != Shape.FLAGSHIP && shape != Shape.FLAGSHIP_ANY_BLOCKLIST) {
      return shape.plan();
    }
    Plan.Builder plan = shape.plan().toBuilder();
    FilterRole.Builder role = plan.getFilterBuilder().setKind(KIND);
    if (leases.isEmpty()) {
      role.getRequestBuilder();
    } else {
      role.setUse(leases.get())
          .getUseBuilder()
          .getSuspectsBuilder()
          .getValuesBuilder()
          .addTypesBuilder()
          .setKind(Type.Kind.INTEGER);
    }
    return plan.build();
  }

  /** Whether this site may withhold rows from a query in this role. */
  public boolean holdsAll(FilterRole.Use use) {
    return use.getLeasesCount() > 0 && held.containsAll(use.getLeasesList());
  }

  /** What is left of the rows that a site has from its logs. */
  Volume sent(Volume all, Plan plan) {
    return holdsAll(plan.getFilter().getUse())
        ? new Volume(all.common(), Math.round(all.rare() * SHARE_STILL_SENT), all.hot())
        : all;
  }

  @Override
  public boolean knows(FilterKind kind) {
    return kind.equals(KIND);
  }

  @Override
  public Statement build(FilterKind kind, long asOfMillis) {
    return new Statement(Shape.FLAGSHIP.sql(0), Shape.FLAGSHIP.plan());
  }

  @Override
  public Optional<ByteString> bitmapOf(ByteString rows) {
    Plan.Builder publication = Plan.newBuilder();
    publication.getFilterBuilder().getPublicationBuilder();
    long order = Precedence.at(loop.wallClock(), 0, publication.build());
    long bytes = Math.round(BITMAP_BYTES * scale);
    Parcel bitmap = new Parcel(bytes, order, Provenance.NOTHING, Volume.NOTHING, Parcel.UNDEALT);
    return Optional.of(bitmap.toBatch(0, 0).getData());
  }

  @Override
  public Statement carrier() {
    return new Statement(Shape.LOOKUP.sql(0), Shape.LOOKUP.plan());
  }

  @Override
  public void hold(ByteString lease, Plan build, Bundle reported, ByteString bitmap) {
    held.add(lease);
  }

  @Override
  public void drop(ByteString lease) {
    held.remove(lease);
  }
}
