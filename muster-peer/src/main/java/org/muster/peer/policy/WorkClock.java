package org.muster.peer.policy;

import org.muster.core.execution.Engine;
import org.muster.core.runtime.Loop;

/** Adds up the time of a job's attempts, without the waits between them. Thread-safe. */
final class WorkClock implements Engine.Attempts {
  private final Loop loop;
  private long ofEarlierAttempts;
  private long startedAt;
  private boolean isRunning;

  WorkClock(Loop loop) {
    this.loop = loop;
  }

  @Override
  public synchronized void started() {
    startedAt = loop.now();
    isRunning = true;
  }

  @Override
  public synchronized void stopped() {
    ofEarlierAttempts = millis();
    isRunning = false;
  }

  synchronized long millis() {
    return ofEarlierAttempts + (isRunning ? loop.now() - startedAt : 0);
  }
}
