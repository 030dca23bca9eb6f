package org.muster.lab.simulation.pact;

import org.muster.lab.testpact.Enrolment;

/**
 * What a pact is made of.
 *
 * @param scale of the sites' logs; 1 is the attack load's
 * @param cores that each site has for queries
 */
public record PactSize(Enrolment enrolment, double scale, double cores) {
  private static final int THIN_MEGABITS = 20;
  private static final int WIDE_MEGABITS = 1000;

  /** A pact with few founders. */
  public PactSize(int sites, double scale, double cores) {
    this(Enrolment.withFewFounders(sites), scale, cores);
  }

  int sites() {
    return enrolment.sites();
  }

  /** One site in five is on a thin link. */
  static int megabits(int number) {
    return number % 5 == 2 ? THIN_MEGABITS : WIDE_MEGABITS;
  }
}
