package org.muster.core.execution;

import org.muster.core.runtime.Cancellable;

/** How busy a site's engine and its processors are. */
public interface EngineLoad {
  /** Runs an empty job ahead of all that wait, which shows that the engine is not stuck. */
  Cancellable probe(Runnable done);

  /** About how long a contribution asked for now would wait for its turn. */
  long backlogMillis();

  /** How long each job has lately waited for a processor, after its turn had come. */
  default long processorWaitMillis() {
    return 0;
  }

  /** How much of the time the machine's processors have just had nothing to do. */
  default int idlePercent() {
    return 0;
  }

  /** By how much waits for a processor have lengthened the work, over a longer time. */
  default int slowdownPercent() {
    return 0;
  }
}
