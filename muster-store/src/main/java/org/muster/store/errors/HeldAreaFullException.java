package org.muster.store.errors;

/** A batch was refused whole, because there is no room for the records that it would hold. */
public final class HeldAreaFullException extends StoreException {
  private static final long serialVersionUID = 1;

  public HeldAreaFullException() {
    super(
        "There is no room to hold more doubtful records: see `muster held list`, and store or drop some.",
        null);
  }
}
