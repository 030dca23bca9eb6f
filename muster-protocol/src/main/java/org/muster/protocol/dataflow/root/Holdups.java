package org.muster.protocol.dataflow.root;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.muster.core.query.Query;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.root.ShuffleAttempt.Part;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.ReplyListener;

/** Finds, and dismisses, an aggregator that holds up a round although the root can hear it. */
final class Holdups {
  private static final long LEAST_PATIENCE_MILLIS = 2_000;

  private final Context context;
  private final long patienceMillis;
  private final Scope calls;
  private final Set<String> complainers = new HashSet<>();
  private boolean blamed;

  Holdups(Context context, Query query, Scope calls) {
    this.context = context;
    this.patienceMillis =
        Math.max(LEAST_PATIENCE_MILLIS, query.getTerms().getDeadlineMillis() * 3 / 10);
    this.calls = calls;
  }

  /** Looks into the round if it takes too long. */
  void watch(ShuffleAttempt lineup, ReduceRequest.Builder request) {
    ReduceRequest inquiry = request.setPartition(0).clearSlices().setInquiry(true).build();
    calls.add(context.loop().schedule(patienceMillis, () -> inquire(lineup, inquiry)));
  }

  /**
   * A reducer cannot reach aggregators that the root can, so one end has to go. If it misses
   * several, or complains again, it is the one that is cut off.
   */
  void complained(ShuffleAttempt lineup, Part reducer, List<String> silentSources) {
    List<Part> silent =
        lineup.needed().stream().filter(part -> silentSources.contains(part.aggregator())).toList();
    if (!silent.isEmpty() && lineup.canFinish()) {
      boolean again = !complainers.add(reducer.aggregator());
      boolean isRoot = silent.getFirst().aggregator().equals(context.overlay().self());
      Part culprit = again || silent.size() > 1 || isRoot ? reducer : silent.getFirst();
      culprit.seat.dismiss(culprit.aggregator());
    }
  }

  /**
   * An aggregator whose engine hangs still answers probes. Partition 0 runs every stage, so it can
   * say whom the round waits for; if for nobody, then for itself. The round may be only heavy, so
   * just one aggregator is ever replaced for this.
   */
  private void inquire(ShuffleAttempt lineup, ReduceRequest inquiry) {
    String first = lineup.parts.getFirst().aggregator();
    ReplyListener<ReduceReply> blame =
        reply -> {
          String culprit = reply.getSilentSourcesList().stream().findFirst().orElse(first);
          if (reply.getSilentSourcesCount() <= 1
              && !blamed
              && lineup.isSealed()
              && lineup.canFinish()
              && !context.backlogs().areManyBehind()) {
            blamed = true;
            lineup.parts.forEach(part -> part.seat.dismiss(culprit));
          }
        };
    calls.add(context.calls().call(first, Procedures.REDUCE, inquiry, Calls.URGENT, blame));
  }
}
