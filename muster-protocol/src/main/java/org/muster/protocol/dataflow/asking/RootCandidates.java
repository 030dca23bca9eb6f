package org.muster.protocol.dataflow.asking;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Succession;

/**
 * The peers at which a query is put, in turn: the key's owners in the asking peer's own cell, and
 * then those of the other cells. In all but the smallest pacts, the asking peer is not among them.
 */
final class RootCandidates {
  private final Context context;
  private final List<Succession> byCell = new ArrayList<>();
  private final Queue<String> resigned = new ArrayDeque<>();

  RootCandidates(Context context, Cells cells, long key) {
    this.context = context;
    String self = context.overlay().self();
    int home = cells.cellOf(self);
    boolean mayLead = context.appointments().mayLeadOwnQueries();
    for (int step = 0; step < cells.count(); step++) {
      int cell = (home + step) % cells.count();
      byCell.add(new Succession(context.overlay(), cells.bits(), key, cell, mayLead ? null : self));
    }
  }

  void resigned(String root) {
    resigned.add(root);
  }

  /** Gives the one that resigned longest ago another turn. */
  Optional<String> nextResigned() {
    return Optional.ofNullable(resigned.poll());
  }

  /** Empty while all that have not had their turn are suspected or mute. */
  Optional<String> next() {
    for (Succession succession : byCell) {
      Optional<String> root = succession.next(context.sparing()::isBehindOthers);
      while (root.filter(context.stragglers()::isMute).isPresent()) {
        root = succession.next(context.sparing()::isBehindOthers);
      }
      if (root.isPresent()) {
        return root;
      }
    }
    return Optional.empty();
  }
}
