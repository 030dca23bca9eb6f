package org.muster.protocol.query.root;

import static java.util.stream.Collectors.toSet;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.CoveredSite;
import org.muster.protocol.dht.Holder;
import org.muster.protocol.query.wire.AggregateReport;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Seal;

/** One holder of an aggregator's role, and the newest sound report that the root has from it. */
final class AggregatorAttempt {
  /** Its progress once it has sealed something, or has nothing to seal. */
  static final int SEALED = 1;

  /** Its progress once the present reducers hold all that it has sealed. */
  static final int DELIVERED = 2;

  final Holder holder;
  final CheckTracker checks;

  /** Whether it was known to be starved when it was chosen. */
  final boolean wasStarved;

  /** The last report whose sites' records have been fetched from this aggregator. */
  @Nullable AggregateReport lookedUp;

  AggregateReport report = AggregateReport.getDefaultInstance();

  /** A newer report that names members of whom the root must first learn. */
  @Nullable AggregateReport unchecked;

  /** Its progress when it was given a backup; negative if it has had none. */
  int backedUpAt = -1;

  /** The reducers that have signed for other blocks than it has. */
  final Set<String> contradictedBy = new HashSet<>();

  /** Whether it is gone, and a reducer lacks a block that it took for delivered. */
  boolean hasLostBlocks;

  /** Whether a round has begun without the sites that it awaits. */
  boolean isLeftBehind;

  AggregatorAttempt(Holder holder, CheckTracker checks, boolean wasStarved) {
    this.wasStarved = wasStarved;
    this.checks = checks;
    this.holder = holder;
  }

  int covered() {
    return report.getSealsList().stream().mapToInt(Seal::getCoveredCount).sum();
  }

  Set<String> coveredSites() {
    return report.getSealsList().stream()
        .flatMap(seal -> seal.getCoveredList().stream())
        .map(CoveredSite::getSite)
        .collect(toSet());
  }

  int progress(Assignment assignment) {
    if (report.getSealsCount() == 0 && !report.getComplete()) {
      return 0;
    }
    return assignment.hasLayout() && report.getDelivered() == assignment.getNumber()
        ? DELIVERED
        : SEALED;
  }

  /** Whether those reducers and its checkers have what they need of it, or can still get that. */
  boolean isUsable(Assignment assignment) {
    return holder.isLive()
        || (progress(assignment) == DELIVERED
            && !hasLostBlocks
            && report.getSealsList().stream().allMatch(seal -> checks.hasPassed(seal.getStep())));
  }

  /** Whether it was given a backup, and has got no further since. */
  boolean isStuck(Assignment assignment) {
    return progress(assignment) <= backedUpAt;
  }
}
