package org.muster.protocol.query.aggregator;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.function.Supplier;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.role.Job;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.FurtherReader;
import org.muster.protocol.query.wire.Procedures;

/**
 * Tells the sites of each checker that their requests did not name, for their audit logs. The rows
 * do not wait for that, since a site may have died. This peer's own log has the checker first.
 */
final class FurtherReaders {
  /** A notice outlasts the role, which may end as soon as that checker has replied. */
  private static final long SENDING_MILLIS = 10_000;

  private final Job job;
  private final AggregateRequest order;
  private final SetMultimap<String, String> toldByChecker = HashMultimap.create();

  FurtherReaders(Job job, AggregateRequest order) {
    this.job = job;
    this.order = order;
  }

  void tell(List<String> checkers, Supplier<List<ContributionTracker.Arrival>> arrivals) {
    for (String checker : checkers) {
      if (!checker.equals(order.getFirstChecker())) {
        arrivals.get().stream()
            .map(arrival -> arrival.site().site())
            .filter(site -> toldByChecker.put(checker, site))
            .forEach(site -> tell(site, checker));
      }
    }
  }

  private void tell(String site, String checker) {
    FurtherReader notice =
        FurtherReader.newBuilder()
            .setQuery(order.getQuery())
            .setAppointment(order.getAppointment())
            .setChecker(checker)
            .build();
    Cancellable call = job.dht().call(site, Procedures.READER, notice, Long.MAX_VALUE, _ -> {});
    var _ = job.context().loop().schedule(SENDING_MILLIS, call::cancel);
  }
}
