package org.muster.lab.simulation.scenarios;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.function.Predicate;
import org.muster.core.runtime.Cancellable;
import org.muster.lab.simulation.pact.FramePurposes;

/** The frames that a simulated pact delivers while something happens, by their purposes. */
record FrameCount(Multiset<String> purposes) {
  static FrameCount during(Trial trial, Runnable happening) {
    Multiset<String> purposes = TreeMultiset.create();
    Cancellable watching =
        trial
            .world
            .network()
            .observe(new FramePurposes((_, _, purpose, _) -> purposes.add(purpose)));
    happening.run();
    watching.cancel();
    return new FrameCount(purposes);
  }

  long of(Predicate<String> isCounted) {
    return purposes.stream().filter(isCounted).count();
  }

  /** All but the witnesses' notes, whose number depends on the batches. */
  long besideNotes() {
    return of(purpose -> !purpose.startsWith("note"));
  }
}
