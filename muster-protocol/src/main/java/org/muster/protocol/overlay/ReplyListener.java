package org.muster.protocol.overlay;

/** Hears how a call goes. Nothing is heard inside {@code call}, nor after a reply or a cancel. */
public interface ReplyListener<R> {
  void replied(R reply);

  /** A closely watched callee is slow to show that it is alive. Soon it may be suspected. */
  default void overdue() {}

  /** The callee is suspected, perhaps since before the call. The call stays open. */
  default void silent() {}

  /** The callee is no longer suspected, after {@link #silent}. */
  default void back() {}
}
