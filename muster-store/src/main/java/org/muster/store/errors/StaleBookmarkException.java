package org.muster.store.errors;

/** Says that a batch was not stored, because another reader of its source has got there first. */
public final class StaleBookmarkException extends RefusedException {
  private static final long serialVersionUID = 1;

  public StaleBookmarkException() {
    super("Another import, or a source that follows the file, is storing the same log.");
  }
}
