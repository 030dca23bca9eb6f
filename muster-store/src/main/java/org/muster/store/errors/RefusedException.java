package org.muster.store.errors;

/** The store is sound, and will not do what was asked. Nothing has changed. */
public class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public RefusedException(String message) {
    super(message);
  }
}
