package org.muster.store;

/** Held records of the cause {@link HoldCause#EQUAL_COUNTS}, which no snapshot counts. */
final class PresumedRepeats implements SetAside {
  static final String TABLE = "presumed_repeats";

  @Override
  public String name() {
    return TABLE;
  }
}
