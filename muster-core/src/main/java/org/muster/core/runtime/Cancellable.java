package org.muster.core.runtime;

/** A handle on work in progress. Once it is cancelled, the work's callback will not run. */
public interface Cancellable {
  Cancellable NOTHING = () -> {};

  /** Cancels the work. It is harmless to call this twice, or after the work has ended. */
  void cancel();
}
