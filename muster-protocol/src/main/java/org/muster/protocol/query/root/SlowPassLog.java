package org.muster.protocol.query.root;

import java.util.List;
import java.util.Optional;
import org.muster.core.query.MissingSite;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.AggregateReport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says where a slow pass spent its time, and whom it awaited last, which only its root knows. */
final class SlowPassLog {
  private static final Logger LOG = LoggerFactory.getLogger(SlowPassLog.class);
  private static final long SLOW_MILLIS = 3_000;
  private static final int MOST_NAMED = 3;

  private final Job job;
  private final long startedAt;
  private List<String> aggregators = List.of();
  private AggregateReport report = AggregateReport.getDefaultInstance();
  private long collectedAt = Long.MAX_VALUE;

  SlowPassLog(Job job) {
    this.job = job;
    this.startedAt = job.now();
  }

  void awaits(GroupTracker group) {
    aggregators = group.workers();
    report = group.best().map(best -> best.report).orElse(AggregateReport.getDefaultInstance());
  }

  void roundStarted() {
    collectedAt = Math.min(collectedAt, job.now());
  }

  void ended(Optional<Shuffle> shuffle) {
    if (job.now() - startedAt >= SLOW_MILLIS) {
      LOG.info(
          "event=slow_pass site={} asker={} total_ms={} collecting_ms={} last_aggregator={} its_late_sites={} rounds={} partitions={} last_reducer={}",
          job.context().self(),
          job.query().getAskingSite(),
          job.now() - startedAt,
          Math.min(collectedAt, job.now()) - startedAt,
          aggregators,
          report.getMissingList().stream()
              .filter(site -> site.getReason() == MissingSite.Reason.LATE)
              .limit(MOST_NAMED)
              .map(MissingSite::getSite)
              .toList(),
          shuffle.map(Shuffle::roundsStarted).orElse(0),
          shuffle.map(its -> its.layout().getPartitions()).orElse(0),
          shuffle.map(Shuffle::lastReducer).orElse(List.of()));
    }
  }
}
