package org.muster.protocol.dataflow.admission;

import org.muster.protocol.dataflow.admission.Backlogs.Report;

/**
 * Says which sites are better spared a new role. Merging and reducing are most of an aggregator's
 * work, and one slow machine would otherwise hold up every query on its slots.
 */
public record Sparing(Backlogs backlogs) {
  public boolean isBehindOthers(String site) {
    return backlogs.reportOf(site).filter(Report::fromRoles).filter(this::standsOut).isPresent();
  }

  /** When many are nearly as far behind, moving roles about only costs handshakes. */
  private boolean standsOut(Report report) {
    long alike = backlogs.count(other -> 2 * other.millis() >= report.millis());
    return 6 * alike <= backlogs.sampleSize();
  }
}
