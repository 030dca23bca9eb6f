package org.muster.protocol.dataflow.aggregator;

import java.util.List;
import org.muster.core.query.Batch;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.contributor.Convoys;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.Convoy;
import org.muster.protocol.overlay.Responder;

/**
 * Restores the contributions of a cell-mate's convoy, hands each to its aggregator, and keeps
 * nothing. The site has signed each reply as it must come out, so an aggregator need not trust the
 * carrier, nor know of it.
 */
public final class Carrier {
  /** Of convoys that wait for the engine. The rest are put off. */
  private static final long MOST_BYTES = 64 << 20;

  private final Context context;
  private long heldBytes;

  public Carrier(Context context) {
    this.context = context;
  }

  public void carry(Convoy convoy, Responder<Backlog> site) {
    int bytes = convoy.getSerializedSize();
    if (!isWellFormed(convoy)) {
      site.reply(Backlog.getDefaultInstance());
      return;
    }
    if (heldBytes + bytes > MOST_BYTES) {
      site.putOff();
      return;
    }
    heldBytes += bytes;
    Cancellable work =
        context
            .engine()
            .restore(
                convoy.getCargoesList(),
                computed -> {
                  heldBytes -= bytes;
                  if (computed instanceof Computed.Value(List<Batch> batches)) {
                    handOver(site.caller(), convoy, batches);
                  }
                  long millis = context.overlay().links().backlogMillis();
                  site.reply(Backlog.newBuilder().setMillis(millis).build());
                });
    site.onAbandoned(
        () -> {
          heldBytes -= bytes;
          work.cancel();
        });
  }

  private void handOver(String site, Convoy convoy, List<Batch> batches) {
    int first = 0;
    for (Convoy.Load load : convoy.getLoadsList()) {
      ContributeReply.Builder reply = load.getReply().toBuilder();
      reply
          .getContributionBuilder()
          .getRowsBuilder()
          .getBundleBuilder()
          .addAllBatches(batches.subList(first, first + load.getCargoes()));
      first += load.getCargoes();
      context.calls().replyFor(site, load.getTicket(), reply.build());
    }
  }

  private static boolean isWellFormed(Convoy convoy) {
    List<Convoy.Load> loads = convoy.getLoadsList();
    return !loads.isEmpty()
        && loads.size() <= Convoys.MOST_LOADS
        && loads.stream().allMatch(load -> load.getCargoes() >= 0)
        && loads.stream().mapToLong(Convoy.Load::getCargoes).sum() == convoy.getCargoesCount();
  }
}
