package org.muster.store.errors;

/** Refuses a replacement. The old rows are all still there. */
public final class NotReplacedException extends RefusedException {
  private static final long serialVersionUID = 1;

  /**
   * @param reason a clause with the cause, and then what the operator can do
   */
  public NotReplacedException(String reason) {
    super("Nothing was replaced, since " + reason);
  }
}
