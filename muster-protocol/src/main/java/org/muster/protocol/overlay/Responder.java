package org.muster.protocol.overlay;

/** The callee's end of one call. */
public interface Responder<R> {
  String caller();

  /** How long ago the caller wrote the request. It may have been held back, or put again. */
  long ageMillis();

  /** Only the first reply counts, and none once the call is abandoned. */
  void reply(R reply);

  /** Forgets the call, and has its caller put it again in a moment. For "not yet". */
  void putOff();

  /** Runs if the caller cancels or stops renewing before there is a reply. Keeps the last given. */
  void onAbandoned(Runnable action);

  /**
   * Runs when the call is no longer held: its reply has left, or there will be none. Keeps the last
   * given.
   */
  void onEnded(Runnable action);
}
