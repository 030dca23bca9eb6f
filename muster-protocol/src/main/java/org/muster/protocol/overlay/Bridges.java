package org.muster.protocol.overlay;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;

/**
 * Finds a way over two open links to a site that has yet to be dialled. A dial takes three round
 * trips, and a successor is called on just when a query has no time for them.
 *
 * <p>Nearly every successor owns some other slot. So it has a link to that slot's owner in each
 * cell, who has one to every cell-mate.
 */
record Bridges(Overlay overlay) {
  /** Empty also for a site that needs none. */
  Optional<Route> to(String site) {
    return to(site, null, null);
  }

  /**
   * @param mutual a peer that has only just called the site. It is the better bridge, since an
   *     owner may have failed with the successor's predecessor
   * @param excluded a peer that must not be the bridge, since it could read what passes
   */
  Optional<Route> to(String site, @Nullable String mutual, @Nullable String excluded) {
    FailureDetector detector = overlay.detector();
    if (site.equals(overlay.self()) || detector.isLinked(site)) {
      return Optional.empty();
    }
    Cells cells = Cells.of(overlay.roster());
    return Stream.of(
            Stream.ofNullable(mutual),
            fellowOwners(cells, site, overlay.self()),
            fellowOwners(cells, overlay.self(), site))
        .flatMap(candidates -> candidates)
        .filter(bridge -> !bridge.equals(excluded) && detector.isLinkedDirectly(bridge))
        .findFirst()
        .map(bridge -> new Route(site, bridge));
  }

  /** The other's cell-mates that share a slot with the one. */
  private static Stream<String> fellowOwners(Cells cells, String one, String other) {
    int own = cells.cellOf(one);
    int others = cells.cellOf(other);
    return IntStream.range(0, cells.slots())
        .filter(slot -> ownerOf(cells, slot, own).equals(Optional.of(one)))
        .boxed()
        .flatMap(slot -> ownerOf(cells, slot, others).stream());
  }

  private static Optional<String> ownerOf(Cells cells, int slot, int cell) {
    return cells.owner(slot, cell, _ -> true).map(Member::site);
  }
}
