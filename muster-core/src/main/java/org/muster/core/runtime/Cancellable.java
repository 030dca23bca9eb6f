package org.muster.core.runtime;

/** Something under way whose callback will not run once it is cancelled. */
public interface Cancellable {
  Cancellable NOTHING = () -> {};

  /** Harmless when repeated, or when the thing has ended. */
  void cancel();
}
