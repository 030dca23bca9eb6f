package org.muster.protocol.query.question;

import java.util.function.DoubleSupplier;
import org.muster.core.plan.Pass;
import org.muster.core.query.LookUps;
import org.muster.core.query.Terms;

/**
 * Says which passes have only a sample of their steps checked. That goes by the asking peer's own
 * estimate, since any member could make a pass large by what it sends.
 */
public final class Sampling {
  /** With fewer, checking every step costs a site under a tenth of a millisecond. */
  private static final double LEAST_ROWS_OF_A_SITE = 1_000;

  private static final double LEAST_ROWS = 100_000;

  private Sampling() {}

  /**
   * Whether the pass is large, and its question allows a sample.
   *
   * @param rowsOfASite estimates what the mean site sends
   */
  public static boolean suits(Pass pass, Terms terms, int sites, DoubleSupplier rowsOfASite) {
    return !terms.getAllChecked()
        && !(pass instanceof Pass.Scout)
        && !LookUps.isLookUp(pass.plan())
        && rowsOfASite.getAsDouble() >= Math.max(LEAST_ROWS_OF_A_SITE, LEAST_ROWS / sites);
  }
}
