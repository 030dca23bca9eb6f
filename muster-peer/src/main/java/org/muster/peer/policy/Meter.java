package org.muster.peer.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToDoubleFunction;
import org.muster.core.query.Charge;
import org.muster.core.query.Query;
import org.muster.protocol.query.wire.Charges;

/**
 * What one question takes from the hourly budgets, as the sites report it: for each of its queries,
 * the largest share that any site has charged. Use it on the loop.
 */
public final class Meter {
  /** Hears of each change. */
  interface Listener {
    /** The site has charged so much more than any had before. */
    void charged(String site, double share);

    void asked();
  }

  private static final class Pass {
    final long key;

    /** The most that its plan lets it disclose. */
    final double bound;

    final Charges reports = new Charges();
    double reported;
    double here;

    Pass(long key, double bound) {
      this.key = key;
      this.bound = bound;
    }
  }

  private final ToDoubleFunction<Query> bounds;
  private final List<Pass> passes = new ArrayList<>();
  private final List<Listener> listeners = new ArrayList<>();
  private boolean isScouting = true;

  Meter(ToDoubleFunction<Query> bounds) {
    this.bounds = bounds;
  }

  void tell(Listener listener) {
    listeners.add(listener);
  }

  /** Takes a query that is being asked, and gives the listener for its charges. */
  public Consumer<Charge> of(Query query) {
    Pass pass = new Pass(query.getKey(), bounds.applyAsDouble(query));
    passes.add(pass);
    isScouting = query.getScout();
    listeners.forEach(Listener::asked);
    return charge -> {
      if (pass.reports.add(charge.getSite(), charge.getShare())) {
        double more = pass.reports.tell().getShare() - pass.reported;
        pass.reported += more;
        listeners.forEach(listener -> listener.charged(charge.getSite(), more));
      }
    };
  }

  /** How much more it may yet disclose. That can be anything until its last pass is planned. */
  double outstanding() {
    return isScouting ? 1 : Math.max(0, passes.getLast().bound - passes.getLast().reported);
  }

  /**
   * What it took, for pacing a standing question. One strict or lying member must not hold up every
   * site's alarms, so others' reports count only as far as the plan or this site's own charge bears
   * them out.
   */
  double credibleShare() {
    return Math.min(
        1,
        passes.stream()
            .mapToDouble(pass -> Math.max(pass.here, Math.min(pass.reported, pass.bound)))
            .sum());
  }

  void chargedHere(long key, double share) {
    passes.stream()
        .filter(pass -> pass.key == key)
        .forEach(pass -> pass.here = Math.max(pass.here, share));
  }
}
