package org.muster.lab.simulation.pact;

import java.util.function.IntPredicate;
import org.muster.lab.testpact.Enrolment;

/**
 * What a pact is made of.
 *
 * @param scale of the sites' logs; 1 is the attack load's
 * @param cores that each site has for queries
 * @param isThin whether the site with a number is on a thin link
 */
public record PactSize(Enrolment enrolment, double scale, double cores, IntPredicate isThin) {
  private static final int THIN_MEGABITS = 20;
  private static final int WIDE_MEGABITS = 1000;

  /** A pact in which one site in five is on a thin link. */
  public PactSize(Enrolment enrolment, double scale, double cores) {
    this(enrolment, scale, cores, number -> number % 5 == 2);
  }

  /** The same, with few founders. */
  public PactSize(int sites, double scale, double cores) {
    this(Enrolment.withFewFounders(sites), scale, cores);
  }

  int sites() {
    return enrolment.sites();
  }

  int megabits(int number) {
    return isThin.test(number) ? THIN_MEGABITS : WIDE_MEGABITS;
  }
}
