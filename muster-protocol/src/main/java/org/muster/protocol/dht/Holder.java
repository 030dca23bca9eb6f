package org.muster.protocol.dht;

/**
 * A site that has been given the item of a {@link Put}, for as long as it keeps it. A site that has
 * lost the item and is given it again is a new holder, so a holder stands for one unbroken run of
 * that site's work on it.
 */
public final class Holder {
  /** A holder moves between the first two states, and stays in the last. */
  public enum State {
    LIVE,
    /** It is suspected. It still holds the item, and may be back before its successor is done. */
    SILENT,
    /** It has replied for the last time, has lost the item, or has been let go. */
    ENDED
  }

  private final String site;
  private final long id;
  private final long since;
  State state = State.LIVE;

  Holder(String site, long id, long since) {
    this.site = site;
    this.id = id;
    this.since = since;
  }

  public String site() {
    return site;
  }

  /** A random number that names this holder. */
  public long id() {
    return id;
  }

  /** When the item was put there, by this peer's loop. */
  public long since() {
    return since;
  }

  public State state() {
    return state;
  }

  public boolean isLive() {
    return state == State.LIVE;
  }
}
