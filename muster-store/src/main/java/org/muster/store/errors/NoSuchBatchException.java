package org.muster.store.errors;

/** A request names what the store never had, or has forgotten. */
public final class NoSuchBatchException extends RefusedException {
  private static final long serialVersionUID = 1;

  public NoSuchBatchException(String what) {
    super("This site has no " + what + ", or retention has dropped it.");
  }
}
