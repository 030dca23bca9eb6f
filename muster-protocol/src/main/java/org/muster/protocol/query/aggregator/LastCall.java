package org.muster.protocol.query.aggregator;

import java.util.List;
import java.util.Optional;
import org.muster.core.transport.LoadReport;
import org.muster.protocol.health.PeerLoads;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.Overdue;
import org.muster.protocol.scheduling.Patience;

/**
 * Decides when a group's last sites are overdue. They have a little longer than the others took.
 * After that a site is awaited for as long as it says that it keeps up, so one that is too slow to
 * speak holds nobody back.
 *
 * <p>The call is a probe, whose reply bears the site's load, so one serves all open queries. The
 * requests stay open, since only the root can tell whether the terms hold without those sites, and
 * whether all groups together lack only a few. journal/the-last-call.md has the measurements.
 */
final class LastCall {
  /** The last sites are those that are left when so many times as many have contributed. */
  private static final int OTHERS_PER_LAST_SITE = 5;

  /** Enough for a round trip to a busy site. */
  private static final long CALL_MILLIS = 1_000;

  /** A site's word holds for this long. */
  private static final long WORD_MILLIS = 2_500;

  private static final long REVIEW_GAP_MILLIS = 250;

  private final Job job;
  private final Context context;
  private final PeerLoads loads;
  private final ContributionTracker sites;
  private final long startedAt;
  private final long queuesUntil;
  private long dueAt = Long.MAX_VALUE;

  /**
   * @param replyBy when the root gives the query up
   */
  LastCall(Job job, ContributionTracker sites, long replyBy) {
    this.queuesUntil =
        Math.min(
            job.now() + Patience.forQueuingSitesMillis(job.query()),
            Patience.forQueuingSitesUntil(job.query(), replyBy));
    this.job = job;
    this.context = job.context();
    this.loads = context.loads();
    this.sites = sites;
    this.startedAt = job.now();
  }

  /**
   * Calls the last sites if that is due.
   *
   * @return nothing while any is worth waiting for
   */
  Optional<Overdue> review() {
    List<String> awaited = sites.awaited();
    int silent = sites.newlySilent();
    int last = awaited.size() + silent;
    if (last == 0 || !areLast(last)) {
      return Optional.empty();
    }
    dueAt = Math.min(dueAt, job.now() + Patience.forLastSitesMillis(job.now() - startedAt));
    if (!job.hasReached(dueAt - CALL_MILLIS)) {
      return Optional.empty();
    }
    job.reviewAt(job.now() + REVIEW_GAP_MILLIS);
    awaited.forEach(this::call);
    boolean isUrgent = isUrgent();
    return job.hasReached(dueAt)
            && (silent == 0 || isUrgent)
            && awaited.stream().noneMatch(site -> isWorthAwaiting(site, isUrgent))
        ? Optional.of(count(awaited, silent))
        : Optional.empty();
  }

  /** Whether so many sites are only the last ones, beside those that have contributed. */
  boolean areLast(int count) {
    return count <= Math.ceilDiv(sites.contributed(), OTHERS_PER_LAST_SITE);
  }

  private Overdue count(List<String> awaited, int silent) {
    long mute = awaited.stream().filter(loads::isMute).count();
    long queuing =
        awaited.stream().filter(site -> loads.paceOf(site) == LoadReport.Pace.QUEUES).count();
    return Overdue.newBuilder()
        .setSites(silent + awaited.size() - (int) mute)
        .setQueuing((int) queuing)
        .build();
  }

  private void call(String site) {
    if (!loads.hasReportedSince(site, job.now() - CALL_MILLIS)) {
      var _ = context.health().lookAfresh(List.of(site));
    }
    long from = job.now() - WORD_MILLIS;
    if (from >= dueAt - CALL_MILLIS
        && !loads.hasReportedSince(site, startedAt)
        && context.health().hasHeardSince(site, from)) {
      loads.noteMute(site);
    }
  }

  /** An idle pact loses nothing by waiting, and a long deadline says that the asker has time. */
  private boolean isUrgent() {
    return context.admission().wasQueueLongSince(startedAt) && !Patience.isPatient(job.query());
  }

  private boolean isWorthAwaiting(String site, boolean isUrgent) {
    return !loads.isMute(site)
        && (!isUrgent
            || sites.isSending(site)
            || (loads.hasReportedSince(site, job.now() - WORD_MILLIS) && isQuickEnough(site)));
  }

  private boolean isQuickEnough(String site) {
    return switch (loads.paceOf(site)) {
      case KEEPS_UP -> true;
      case QUEUES -> job.now() < queuesUntil;
      case FALLS_BEHIND, HANGS, UNRECOGNIZED -> false;
    };
  }
}
