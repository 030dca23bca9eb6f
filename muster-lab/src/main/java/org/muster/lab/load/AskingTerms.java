package org.muster.lab.load;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** What an analyst asks for besides the question. */
public record AskingTerms(double minCoverage, Duration deadline, Optional<Instant> asOf) {
  /** The attack load's. Its churn alone takes away a tenth of the sites. */
  public static final AskingTerms USUAL =
      new AskingTerms(0.8, Duration.ofSeconds(20), Optional.empty());

  public AskingTerms withDeadline(Duration limit) {
    return new AskingTerms(minCoverage, limit, asOf);
  }
}
