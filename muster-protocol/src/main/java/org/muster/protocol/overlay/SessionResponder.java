package org.muster.protocol.overlay;

import java.util.function.Consumer;

/** The callee's end of a {@link Session}. */
public interface SessionResponder<Q, R> extends Responder<R> {
  /** Replaces the last report. The session stays open. */
  void report(R report);

  /** Runs with each newer version of the request. Keeps the last handler that it was given. */
  void onUpdate(Consumer<Q> handler);
}
