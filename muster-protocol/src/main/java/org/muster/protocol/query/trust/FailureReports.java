package org.muster.protocol.query.trust;

import com.google.common.base.Ascii;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.muster.core.attestation.Claim;
import org.muster.core.attestation.Subject;
import org.muster.core.plan.ValueErrors;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.query.wire.FailureReport;

/**
 * Decides whose word is enough to fail a query.
 *
 * <p>A division by zero at a single site must fail the query, and nobody else can see that site's
 * zero. But if any report were believed, one member could fail every query. So a report is believed
 * if a second member makes one too. A lone report is believed only if a value could make this plan
 * fail, and only so often from each member. A site that is not believed is missing as failed, so
 * the answer is still exact over its manifest.
 */
public final class FailureReports {
  /** So many members cannot all be lying. */
  public static final int ENOUGH = 2;

  private static final int LONGEST_MESSAGE = 2_000;

  /**
   * A member's lone reports are believed in bursts of this many, and then one for each interval.
   */
  private static final int BURST = 60;

  private static final long INTERVAL_MILLIS = 60_000;

  private final Overlay overlay;

  /** When each member's allowance of lone reports will be whole again. */
  private final Map<String, Long> restoredAt = new HashMap<>();

  public FailureReports(Overlay overlay) {
    this.overlay = overlay;
  }

  /** Signs this site's failure. Other contributions are returned as they are. */
  public Contribution signed(Query query, Contribution contribution) {
    if (!contribution.hasFailure()) {
      return contribution;
    }
    String message = Ascii.truncate(contribution.getFailure(), LONGEST_MESSAGE, "...");
    return contribution.toBuilder()
        .setFailure(message)
        .setFailureSignature(Claim.ofFailure(Subject.of(query), message).sign(overlay.notary()))
        .build();
  }

  /** For an aggregator. Empty unless that site has signed a failure of this query. */
  public Optional<FailureReport> reportOf(Query query, String site, Contribution contribution) {
    return Optional.of(contribution)
        .filter(Contribution::hasFailure)
        .map(failed -> FailureReport.newBuilder().setSite(site).setMessage(failed.getFailure()))
        .map(report -> report.setSignature(contribution.getFailureSignature()).build())
        .filter(report -> isGenuine(query, report))
        .map(report -> report.toBuilder().setCredible(takesWordOf(site, query)).build());
  }

  /** For a root, to weigh the reports on one query. */
  public Tally tally(Query query) {
    return new Tally(query);
  }

  /** An analyst is always told on whose word a query failed. */
  private static String attributed(String message, String site) {
    return message + " (reported by " + site + ")";
  }

  /**
   * The reports that one root has had on one query. Each method gives the failure, once it is
   * believed.
   */
  public final class Tally {
    private final Query query;
    private final Set<String> reporters = new HashSet<>();

    private Tally(Query query) {
      this.query = query;
    }

    /** Takes in the sites' reports that an aggregator passes on. */
    public Optional<String> add(List<FailureReport> offered) {
      List<FailureReport> reports =
          offered.stream().limit(ENOUGH).filter(report -> isGenuine(query, report)).toList();
      for (FailureReport report : reports) {
        // With two in hand there is no need to spend the first one's allowance.
        Optional<String> failure =
            add(
                report.getSite(),
                report.getMessage(),
                report.getCredible() && reports.size() < ENOUGH);
        if (failure.isPresent()) {
          return failure;
        }
      }
      return Optional.empty();
    }

    /** Takes in an aggregator's or reducer's report of its own work. */
    public Optional<String> add(String site, String message) {
      return add(site, message, true);
    }

    private Optional<String> add(String site, String message, boolean credible) {
      boolean believed =
          reporters.add(site)
              && (reporters.size() >= ENOUGH
                  || site.equals(overlay.self())
                  || site.equals(query.getAskingSite())
                  || (credible && takesWordOf(site, query)));
      return believed ? Optional.of(attributed(message, site)) : Optional.empty();
    }
  }

  /** Spends one of the site's allowance, if it says yes. */
  private boolean takesWordOf(String site, Query query) {
    long now = overlay.loop().now();
    long restored = Math.max(now, restoredAt.getOrDefault(site, now)) + INTERVAL_MILLIS;
    if (restored - now > BURST * INTERVAL_MILLIS || !ValueErrors.arePossible(query.getPlan())) {
      return false;
    }
    restoredAt.put(site, restored);
    return true;
  }

  private boolean isGenuine(Query query, FailureReport report) {
    return report.getMessage().length() <= LONGEST_MESSAGE
        && Claim.ofFailure(Subject.of(query), report.getMessage())
            .isSigned(overlay.notary(), overlay.keyOf(report.getSite()), report.getSignature());
  }
}
