package org.muster.core.transport;

import java.util.function.Consumer;
import org.muster.core.runtime.Cancellable;

/**
 * Links to other members, by name. Every method and callback runs on the peer's loop, and no
 * callback runs inside the call that caused it.
 *
 * <p>Frames may be lost or doubled; the overlay repairs that. They should arrive in the order in
 * which they left, but only speed depends on it.
 */
public interface Transport {
  /** The order of frames that must never wait behind rows. */
  long URGENT = Long.MIN_VALUE;

  int MAX_FRAME_BYTES = 64 << 20;

  void start(Receiver receiver);

  /**
   * Queues a frame, and dials if there is no link. Lower orders leave first, also past a large
   * frame that is half sent; equal ones in turn.
   *
   * @param left runs exactly once, when the last byte is on its way or the frame has been dropped
   * @return drops the frame, unless it has begun to leave
   */
  Cancellable send(String site, Frame frame, long order, Runnable left);

  /** How long all that is queued would take to leave, at the pace that this site declares. */
  long backlogMillis();

  /**
   * Links up with whichever member listens at this host and port, which is then {@link
   * Receiver#heard}. The two ends exchange their own roster records, so this is how a site joins. A
   * failure is not reported.
   *
   * @param answered is given the name that the other end has proved
   */
  default void identify(String address, Consumer<String> answered) {}

  /**
   * Closes the link or gives up dialling, and drops what is queued. The next send dials anew,
   * unless a handshake that the other machine has taken up is still under way.
   */
  void disconnect(String site);

  /**
   * Whether there is a link whose other machine has acknowledged all that was sent, whatever its
   * peer is doing. False where that cannot be told.
   */
  default boolean isAcknowledged(String site) {
    return false;
  }

  /**
   * Whether there is a link on which TCP has had to send again, and is still waiting. False where
   * that cannot be told.
   */
  default boolean isBackingOff(String site) {
    return false;
  }

  /** Hears from the links. A site's name has been proved by its key. */
  interface Receiver {
    void received(String site, Frame frame);

    /** A sign of life short of a frame: a new link, or part of a large frame. */
    void heard(String site);

    /**
     * The last link to the site broke, or none could be made, or the site is not in the roster. Not
     * reported after {@link #disconnect}.
     */
    void broken(String site);
  }
}
