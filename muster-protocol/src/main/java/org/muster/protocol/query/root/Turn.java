package org.muster.protocol.query.root;

import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.muster.core.query.MissingSite;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.Standing;
import org.muster.protocol.scheduling.Patience;
import org.muster.protocol.scheduling.Timetable;
import org.muster.protocol.scheduling.admission.Admission;

/** A query's turn in the pact's queue, as its root sees it. */
final class Turn {
  /** So many of the sites are only a few, and so is one. */
  private static final double FEW_SHARE = 0.01;

  private final Job job;
  private final Admission admission;
  private final Timetable timetable;
  private final long startedAt;

  Turn(Job job, Timetable timetable) {
    this.job = job;
    this.admission = job.context().admission();
    this.timetable = timetable;
    this.startedAt = job.now();
  }

  /** Whether the root is to go on without the cells that have not sealed. */
  boolean isTimeToChoose() {
    return job.hasReached(timetable.chooseBy())
        && (!isQueued() || job.hasReached(timetable.lastSealBy()));
  }

  /** Says who is at fault, if the turn cannot come in time. */
  Optional<Standing> foreseenMiss(LongSupplier lateSites) {
    long waited = job.now() - startedAt;
    long left = Math.max(0, timetable.coverBy() - job.now());
    if (Patience.isTooEarlyToTurnAway(waited, left) || !isQueued()) {
      return Optional.empty();
    }
    return missedBy(lateSites.getAsLong())
        .filter(
            miss ->
                !admission.mayBeReached(
                    job.query(), waited, left, miss == Standing.MISSED_BY_MANY));
  }

  /** Says who is at fault, if the turn has not come in time. */
  Optional<Standing> miss(List<MissingSite> missing) {
    return job.now() >= timetable.queuedUntil() && isQueued()
        ? missedBy(countLate(job, missing))
        : Optional.empty();
  }

  /** A starved site would be late however few queries there were. */
  static long countLate(Job job, List<MissingSite> missing) {
    return missing.stream()
        .filter(
            site ->
                site.getReason() == MissingSite.Reason.LATE
                    && !job.context().health().isStarved(site.getSite()))
        .count();
  }

  private Optional<Standing> missedBy(long lateSites) {
    double few = Math.max(1, FEW_SHARE * job.context().overlay().roster().members().size());
    return lateSites == 0
        ? Optional.empty()
        : Optional.of(lateSites > few ? Standing.MISSED_BY_MANY : Standing.MISSED_BY_FEW);
  }

  private boolean isQueued() {
    return admission.wasQueueLongSince(startedAt);
  }
}
