package org.muster.protocol.overlay;

import org.muster.core.runtime.Cancellable;

/**
 * The caller's end of a call whose request can be replaced while it is open, and whose callee can
 * report on its progress before it replies. In both directions only the newest value counts.
 */
public interface Session<Q> extends Cancellable {
  /** Replaces the request. Nothing is sent if it is equal to the last one. */
  void update(Q request);

  /** Hears how a session goes. */
  interface Listener<R> extends ReplyListener<R> {
    /** A report that is newer than all before it. Some in between may have been skipped. */
    void reported(R report);

    /**
     * The callee does not hold the session: it has restarted, dropped the request as one that it
     * cannot serve yet, or never got it. The session is over. It is not opened again, since the
     * callee's state would not be the same.
     */
    void forgotten();

    /**
     * Whether the callee may as well begin afresh from the newest request. Such a session is put
     * again, like a call, and is never {@link #forgotten}. So a frame that was only overtaken does
     * not end it.
     */
    default boolean isRepeatable() {
      return false;
    }
  }
}
