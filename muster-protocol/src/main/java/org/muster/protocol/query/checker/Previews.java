package org.muster.protocol.query.checker;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.query.Layout;
import org.muster.protocol.query.exchange.BlockStore;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.Exhibit;

/**
 * The steps that a holder has begun and not yet signed. The checker computes them meanwhile.
 *
 * <p>A preview leads to no verdict. Its result is used only for a signed step that has the same
 * stage, layout and parts of the store, whose blocks never change. So a false one only wastes work.
 */
final class Previews {
  /** All that a {@link Rerun} depends on, beside the query. A merge does not depend on a layout. */
  private record Key(int stage, Layout layout, List<Exhibit.Part> inputs) {
    static Key of(ShownStep step) {
      Layout layout = step.stage() == 0 ? Layout.getDefaultInstance() : step.exhibit().getLayout();
      return new Key(step.stage(), layout, step.exhibit().getInputsList());
    }
  }

  private final Job job;
  private final BlockStore store;
  private final Map<Key, ShownStep> awaitingInputs = new LinkedHashMap<>();
  private final Map<Key, Rerun> started = new LinkedHashMap<>();

  /** A preview can come twice, or after its signed step. */
  private final Set<Key> seen = new HashSet<>();

  Previews(Job job, BlockStore store) {
    this.job = job;
    this.store = store;
  }

  /** How many have not been taken. */
  int size() {
    return awaitingInputs.size() + started.size();
  }

  void add(ShownStep step) {
    if (step.isPossible() && seen.add(Key.of(step))) {
      awaitingInputs.put(Key.of(step), step);
    }
  }

  void advance() {
    for (ShownStep step : List.copyOf(awaitingInputs.values())) {
      List<Exhibit.Part> parts = step.exhibit().getInputsList();
      // The check of the signed step learns of new members first.
      if (step.hasArrived(parts, store) && step.hasKnownSigners()) {
        awaitingInputs.remove(Key.of(step));
        step.cut(parts, store)
            .ifPresent(inputs -> started.put(Key.of(step), new Rerun(job, step, inputs)));
      }
    }
  }

  /** Hands over the work that has been started for this signed step, if there is any. */
  Optional<Rerun> take(ShownStep signed) {
    Key key = Key.of(signed);
    seen.add(key);
    awaitingInputs.remove(key);
    return Optional.ofNullable(started.remove(key));
  }
}
