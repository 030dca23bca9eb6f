package org.muster.core.transport;

import java.util.OptionalLong;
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
  /** The priority of control frames, which must never wait behind rows. */
  long URGENT = Long.MIN_VALUE;

  int MAX_FRAME_BYTES = 64 << 20;

  void start(Receiver receiver);

  /**
   * Queues a frame, and dials if there is no link. Frames with a lower order leave first, even
   * ahead of a large frame that is half sent. Those of equal order leave in the order in which they
   * were queued.
   *
   * @param left runs exactly once, when the last byte is on its way or the frame has been dropped
   * @return a handle that drops the frame, unless it has begun to leave
   */
  Cancellable send(String site, Frame frame, long order, Runnable left);

  /** How long all that is queued would take to leave, at the pace that this site declares. */
  long backlogMillis();

  /**
   * Links up with whichever member listens at this host and port, which is then {@link
   * Receiver#connected}. The two ends exchange their own roster records, so this is how a site
   * joins. A failure is not reported.
   *
   * @param answered is given the name that the other end has proved
   */
  default void identify(String address, Consumer<String> answered) {}

  /** How often another member has dialled this peer, which shows that its port is open. */
  long dialsAccepted();

  /** Whether a connection has come to this peer's port, and its handshake is not over yet. */
  default boolean isBeingDialled() {
    return false;
  }

  /**
   * Closes the link or gives up dialling, and drops what is queued. The next send dials anew,
   * unless the other machine has accepted a connection whose handshake is still under way.
   */
  void disconnect(String site);

  /**
   * Returns whether the other machine's TCP has acknowledged everything that was sent on the link
   * or in its handshake, even if its peer is stalled. Returns false if that cannot be determined.
   */
  default boolean isAcknowledged(String site) {
    return false;
  }

  /**
   * Returns whether TCP has retransmitted on the link and is still waiting for an acknowledgement.
   * Returns false if that cannot be determined.
   */
  default boolean isBackingOff(String site) {
    return false;
  }

  /** The random number by which links know this start of the peer, if they tell starts apart. */
  default OptionalLong run() {
    return OptionalLong.empty();
  }

  /** Returns whether the link to the site leads to another of its {@linkplain #run runs}. */
  default boolean keepsToAnotherRun(String site, long run) {
    return false;
  }

  /**
   * Receives the events of all links. The site that an event names has proved that name with its
   * key.
   */
  interface Receiver {
    void received(String site, Frame frame);

    /** Reports a sign of life other than a whole frame, such as part of a large one. */
    void heard(String site);

    /** Reports a new connection. If it replaces another, frames on that one may have been lost. */
    default void connected(String site) {
      heard(site);
    }

    /** Reports that a frame, which was not urgent, has been dropped for want of room. */
    default void dropped(String site) {}

    /**
     * The last link to the site broke, or none could be made, or the site is not in the roster. Not
     * reported after {@link #disconnect}.
     */
    void broken(String site);
  }
}
