package org.muster.protocol.overlay;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.muster.core.roster.Member;

/**
 * Links this peer to a slot as soon as it is the successor of an absent owner.
 *
 * <p>In a large pact every slot has some absent owner. Without this, each query would wait for a
 * handshake between its root and the successor, and then for more between the successor and its
 * reducers.
 */
final class Inheritance {
  /** Also lets a mistaken suspicion pass before anyone is dialled. */
  private static final long REVIEW_GAP_MILLIS = 400;

  private static final int DIALS_EACH_REVIEW = 16;
  private static final int MOST_SLOTS = 2;

  private final Overlay overlay;

  /** Those that have been dialled since the reviews began. */
  private final Set<String> dialled = new HashSet<>();

  private boolean reviewIsDue;

  Inheritance(Overlay overlay) {
    this.overlay = overlay;
  }

  /** For whenever a site is newly suspected. */
  void reviewSoon() {
    if (!reviewIsDue) {
      reviewIsDue = true;
      overlay.loop().schedule(REVIEW_GAP_MILLIS, this::review);
    }
  }

  private void review() {
    reviewIsDue = false;
    Cells cells = Cells.of(overlay.roster());
    int home = cells.cellOf(overlay.self());
    int before = dialled.size();
    for (int slot : inherited(cells, home)) {
      String absent = cells.owner(slot, home, _ -> true).orElseThrow().site();
      for (int cell = 0;
          cell < cells.count() && dialled.size() < before + DIALS_EACH_REVIEW;
          cell++) {
        presentOwner(cells, slot, cell)
            .filter(site -> !site.equals(overlay.self()) && dialled.add(site))
            .ifPresent(site -> overlay.detector().standInFor(absent, site));
      }
    }
    if (dialled.size() > before) {
      reviewSoon();
    } else {
      dialled.clear();
    }
  }

  /** An owner that was never heard may only be slow to start, as when the whole pact does. */
  private List<Integer> inherited(Cells cells, int home) {
    List<Integer> slots =
        IntStream.range(0, cells.slots())
            .filter(
                slot ->
                    cells
                        .owner(slot, home, _ -> true)
                        .map(Member::site)
                        .filter(overlay.detector()::hasLost)
                        .isPresent())
            .filter(slot -> presentOwner(cells, slot, home).equals(Optional.of(overlay.self())))
            .limit(MOST_SLOTS)
            .boxed()
            .toList();
    return slots.isEmpty() || overlay.detector().hasMostNeighbours() ? slots : List.of();
  }

  private Optional<String> presentOwner(Cells cells, int slot, int cell) {
    return cells.owner(slot, cell, site -> !overlay.detector().suspects(site)).map(Member::site);
  }
}
