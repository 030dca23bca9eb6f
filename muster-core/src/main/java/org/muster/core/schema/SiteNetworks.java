package org.muster.core.schema;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The networks that a site calls its own. Immutable. */
public final class SiteNetworks {
  /**
   * The networks, keyed by their first address. One that lies within another is left out, so no two
   * overlap.
   */
  private final NavigableMap<IpAddress, IpNetwork> outermost = new TreeMap<>();

  public SiteNetworks(Collection<IpNetwork> networks) {
    for (IpNetwork network : networks.stream().sorted().toList()) {
      if (!contains(network.address())) {
        outermost.put(network.address(), network);
      }
    }
  }

  /** The same networks in order, without those that lie within another. */
  public List<IpNetwork> outermost() {
    return List.copyOf(outermost.values());
  }

  /**
   * Returns the direction of traffic between two addresses, or null if the site has named no
   * networks.
   */
  public @Nullable Direction direction(IpAddress source, IpAddress destination) {
    return outermost.isEmpty() ? null : Direction.between(contains(source), contains(destination));
  }

  private boolean contains(IpAddress address) {
    Map.Entry<IpAddress, IpNetwork> nearest = outermost.floorEntry(address);
    return nearest != null && nearest.getValue().contains(address);
  }
}
