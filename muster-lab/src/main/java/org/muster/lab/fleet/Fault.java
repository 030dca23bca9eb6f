package org.muster.lab.fleet;

/** Something that is done to one process, and undone at {@code endMillis}. Times are Unix times. */
public record Fault(Kind kind, int process, long startMillis, long endMillis) {
  /** What happens. */
  public enum Kind {
    /** SIGKILL, and later a new start. */
    CRASH,
    /** SIGTERM, and later a new start. */
    LEAVE,
    /** SIGSTOP, and later SIGCONT. Its sockets stay open and say nothing. */
    STALL,
    /** Its packets to and from other peers are dropped. Clients still reach it. */
    CUT,
    /** Its first start. It has nothing to undo. */
    JOIN
  }
}
