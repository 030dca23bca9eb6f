package org.muster.core.execution;

import org.muster.core.runtime.Cancellable;

/** How busy a site's engine and its processors are. */
public interface EngineLoad {
  /** Runs an empty job ahead of all that wait, which shows that the engine is not stuck. */
  Cancellable probe(Runnable done);

  /** About how long a contribution asked for now would wait for its turn. */
  long backlogMillis();

  /** By how much waits for a processor have lengthened the work, over a longer time. */
  default int slowdownPercent() {
    return 0;
  }
}
