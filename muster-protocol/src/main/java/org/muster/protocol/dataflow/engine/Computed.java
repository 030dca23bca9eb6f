package org.muster.protocol.dataflow.engine;

/** How a piece of the engine's work ended. */
public sealed interface Computed<T> {
  /** It worked. */
  record Value<T>(T value) implements Computed<T> {}

  /** The query is at fault, and would fail on any peer. The message is for the analyst. */
  record QueryFault<T>(String message) implements Computed<T> {}

  /** This peer is at fault (a full disk, say), so another should take its role. */
  record PeerFault<T>(String message) implements Computed<T> {}
}
