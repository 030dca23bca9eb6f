package org.muster.protocol.query.contributor;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Empty;
import java.util.Iterator;
import java.util.List;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.query.exchange.Transfers;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.DeltaGroup;
import org.muster.protocol.query.wire.GatewayRequest;
import org.muster.protocol.query.wire.Procedures;

/**
 * Restores a cell-mate's delta-encoded contributions, and sends each to its aggregator. It is not
 * told their questions, and holds the rows only until the site ends the call.
 */
public final class Gateway {
  /** The groups that are held at once, for all sites together. */
  private static final int MOST_GROUPS = 32;

  private final Context context;
  private final BatchCodec codec;
  private final Multiset<String> groupsBySite = HashMultiset.create();

  public Gateway(Context context, BatchCodec codec) {
    this.context = context;
    this.codec = codec;
  }

  public void carry(GatewayRequest request, Responder<Empty> responder) {
    String site = responder.caller();
    if (!isWithinTheCell(site, request)
        || !FairShare.hasRoom(MOST_GROUPS, groupsBySite.size(), () -> groupsBySite.count(site))) {
      responder.reply(Empty.getDefaultInstance());
      return;
    }
    Scope held = new Scope();
    responder.onEnded(held::cancel);
    groupsBySite.add(site);
    held.add(() -> groupsBySite.remove(site));
    held.add(
        codec.decodeDeltas(
            request.getGroup().getBatchesList(),
            result -> {
              if (!(result instanceof Computed.Value(List<Batch> batches)
                  && forward(request, batches, held))) {
                responder.reply(Empty.getDefaultInstance());
              }
            }));
  }

  private boolean isWithinTheCell(String site, GatewayRequest request) {
    int bits = Cells.of(context.overlay().roster()).bits();
    return request.getAggregatorsCount() == request.getGroup().getPartsCount()
        && request.getAggregatorsCount() <= DeltaQueue.MOST_IN_A_GROUP
        && Cells.areMates(site, context.self(), bits)
        && request.getAggregatorsList().stream()
            .allMatch(
                aggregator ->
                    context.overlay().roster().knows(aggregator)
                        && Cells.areMates(aggregator, site, bits));
  }

  /** Sends nothing, and returns false, if the heap has no room for the rows. */
  private boolean forward(GatewayRequest request, List<Batch> restored, Scope held) {
    Transfers transfers = context.transfers();
    if (!transfers.hasRoomToSend(Bundle.newBuilder().addAllBatches(restored).build())) {
      return false;
    }
    Iterator<Batch> batches = restored.iterator();
    for (int index = 0; index < request.getAggregatorsCount(); index++) {
      DeltaGroup.Part part = request.getGroup().getParts(index);
      Chunk.Builder chunk =
          Chunk.newBuilder().setStore(part.getStore()).setBlock(part.getBlock()).setCount(1);
      for (int batch = 0; batch < part.getBatches() && batches.hasNext(); batch++) {
        chunk.getRowsBuilder().addBatches(batches.next());
      }
      Scope sending = new Scope();
      held.add(sending);
      sending.add(transfers.countOutgoing(List.of(chunk.getRows())));
      sending.add(
          context
              .dht()
              .call(
                  request.getAggregators(index),
                  Procedures.CARRIED,
                  chunk.build(),
                  request.getPrecedence(),
                  _ -> sending.cancel()));
    }
    return true;
  }
}
