package org.muster.protocol.dataflow.contributor;

import java.util.Optional;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Destination;
import org.muster.protocol.overlay.SessionResponder;

/**
 * One aggregator's request for this site's contribution, from its arrival until it is answered.
 *
 * <p>A contribution that fits in a chunk goes in the reply. A larger one is offered first. When the
 * aggregator has given credit the rows are pushed, and the reply follows once they are delivered.
 */
final class Delivery implements Cancellable {
  private final Context context;
  private final ContributeRequest request;
  private final SessionResponder<ContributeRequest, ContributeReply> aggregator;
  private Cancellable push = Cancellable.NOTHING;

  Delivery(
      Context context,
      ContributeRequest request,
      SessionResponder<ContributeRequest, ContributeReply> aggregator) {
    this.context = context;
    this.request = request;
    this.aggregator = aggregator;
  }

  void send(Query query, Contribution contribution) {
    ContributeReply.Builder reply =
        ContributeReply.newBuilder()
            .setContribution(contribution)
            .addAllOtherMembers(
                context.overlay().roster().namesBeyond(request.getRosterSummaryList()));
    Contribution.Rows rows = contribution.getRows();
    int bytes = rows.getBundle().getSerializedSize();
    if (!contribution.hasRows()) {
      aggregator.reply(reply.build());
    } else if (!context.engine().release(query, rows, aggregator.caller())) {
      decline();
    } else if (bytes > context.transfers().limits().chunkBytes()) {
      aggregator.onUpdate(credit -> push(query, reply, credit.getStore()));
      aggregator.report(ContributeReply.newBuilder().setOfferedBytes(bytes).build());
    } else if (mayPass(query, rows, aggregator.relay())) {
      aggregator.reply(reply.build());
    }
  }

  @Override
  public void cancel() {
    push.cancel();
  }

  private void push(Query query, ContributeReply.Builder reply, long store) {
    aggregator.onUpdate(_ -> {});
    String site = aggregator.caller();
    Contribution.Rows rows = reply.getContribution().getRows();
    if (mayPass(query, rows, context.overlay().calls().relayTo(site))) {
      long block = context.loop().random().nextLong();
      reply.setBlock(block).getContributionBuilder().getRowsBuilder().clearBundle();
      Destination to = Destination.newBuilder().setSite(site).setStore(store).build();
      push =
          context
              .transfers()
              .push(
                  query,
                  site,
                  to,
                  block,
                  rows.getBundle(),
                  1,
                  () -> aggregator.reply(reply.build()));
    }
  }

  /**
   * Whether the site's policy lets the rows pass through the relay, which could read them. If not,
   * this also sends the aggregator a reply that declines.
   */
  private boolean mayPass(Query query, Contribution.Rows rows, Optional<String> relay) {
    boolean allowed = relay.isEmpty() || context.engine().release(query, rows, relay.get());
    if (!allowed) {
      decline();
    }
    return allowed;
  }

  private void decline() {
    aggregator.reply(Contributor.absent(MissingSite.Reason.DECLINED));
  }
}
