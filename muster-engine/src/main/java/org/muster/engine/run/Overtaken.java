package org.muster.engine.run;

/**
 * Says that the copy in memory has left a snapshot behind, so a newer one would be read far
 * quicker.
 */
public final class Overtaken extends RuntimeException {
  private static final long serialVersionUID = 1;

  Overtaken() {
    super(null, null, false, false);
  }
}
