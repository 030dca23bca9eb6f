package org.muster.lab.simulation.model;

import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;

/** Where a model engine's work waits and runs. The readings are those that an engine reports. */
interface Jobs {
  /** An urgent job is a step of a role, or a look-up. */
  Cancellable submit(Query query, boolean isUrgent, double millis, Runnable started, Runnable done);

  /** How many are running or waiting. */
  int size();

  long backlogMillis();

  int slowdownPercent();
}
