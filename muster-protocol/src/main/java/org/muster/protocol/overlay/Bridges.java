package org.muster.protocol.overlay;

import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.muster.core.roster.Member;

/**
 * Finds a way over two open links to a site that has yet to be dialled. A dial takes three round
 * trips, and an heir is called on just when a query has no time for them.
 *
 * <p>Nearly every heir owns some other track. So it has a link to that track's owner in each cell,
 * who has one to every cell-mate.
 */
record Bridges(Overlay overlay) {
  /** Empty also for a site that needs none. */
  Optional<Route> to(String site) {
    return to(site, null, null);
  }

  /**
   * @param mutual a peer that has only just called the site. It is the better bridge, since an
   *     owner may have failed with the heir's predecessor
   * @param excluded a peer that must not be the bridge, since it could read what passes
   */
  Optional<Route> to(String site, @Nullable String mutual, @Nullable String excluded) {
    Liveness liveness = overlay.liveness();
    if (site.equals(overlay.self()) || liveness.isLinked(site)) {
      return Optional.empty();
    }
    Cells cells = Cells.of(overlay.roster());
    return Stream.of(
            Stream.ofNullable(mutual),
            fellowOwners(cells, site, overlay.self()),
            fellowOwners(cells, overlay.self(), site))
        .flatMap(candidates -> candidates)
        .filter(bridge -> !bridge.equals(excluded) && liveness.isLinkedDirectly(bridge))
        .findFirst()
        .map(bridge -> new Route(site, bridge));
  }

  /** The other's cell-mates that share a track with the one. */
  private static Stream<String> fellowOwners(Cells cells, String one, String other) {
    int own = cells.cellOf(one);
    int others = cells.cellOf(other);
    return IntStream.range(0, cells.tracks())
        .filter(track -> ownerOf(cells, track, own).equals(Optional.of(one)))
        .boxed()
        .flatMap(track -> ownerOf(cells, track, others).stream());
  }

  private static Optional<String> ownerOf(Cells cells, int track, int cell) {
    return cells.owner(track, cell, _ -> true).map(Member::site);
  }
}
