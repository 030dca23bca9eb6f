package org.muster.sql;

/** Other statements have the memory that this one needs to be planned. It may be asked again. */
public final class PlannerBusyException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  PlannerBusyException() {
    super("Too many long statements are being planned at this peer. Ask again soon.");
  }
}
