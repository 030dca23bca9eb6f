package org.muster.protocol.query.contributor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.muster.core.execution.BatchCodec;
import org.muster.core.execution.Computed;
import org.muster.core.query.Batch;
import org.muster.core.query.Precedence;
import org.muster.core.query.TypedBatch;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.wire.DeltaGroup;
import org.muster.protocol.query.wire.Procedures;

/**
 * The contributions that wait for this site's link. Those for one aggregator leave together, and
 * all but the first are encoded as deltas, because questions about the same minutes send mostly the
 * same rows. The further a link is behind, the more it saves, so it catches up. On a link that is
 * free, nothing waits and nothing is encoded.
 */
final class DeltaQueue {
  static final int MOST_IN_A_GROUP = 16;

  /** A smaller contribution goes at once. */
  private static final long LEAST_ROWS = 5_000;

  /** The link is given its next rows while it still has this much to send. */
  private static final long LEAD_MILLIS = 150;

  private final Context context;
  private final BatchCodec codec;

  /** Oldest first. */
  private final List<Delivery> waiting = new ArrayList<>();

  /** A group is being encoded, or the link has enough to send. */
  private boolean isBusy;

  /** That of the group that went last. A more urgent contribution does not wait behind it. */
  private long precedenceOnLink;

  private long lastEncodingMillis;

  DeltaQueue(Context context, BatchCodec codec) {
    this.context = context;
    this.codec = codec;
  }

  /** Has the delivery reply, now or later, unless it is cancelled first. */
  Cancellable add(Delivery delivery) {
    long rows = 0;
    for (Batch batch : delivery.rows().getBatchesList()) {
      rows += batch.getRows();
    }
    boolean wouldOvertake = isBusy && Precedence.of(delivery.query()) < precedenceOnLink;
    if (rows < LEAST_ROWS || wouldOvertake || delivery.aggregator().equals(context.self())) {
      delivery.replyWithRows();
      return Cancellable.NOTHING;
    }
    waiting.add(delivery);
    sendNext();
    return () -> waiting.remove(delivery);
  }

  int waiting() {
    return waiting.size();
  }

  /** How long the oldest contribution has waited. */
  long backlogMillis() {
    return waiting.isEmpty() ? 0 : context.loop().now() - waiting.getFirst().readyAt();
  }

  private void sendNext() {
    if (isBusy || waiting.isEmpty()) {
      return;
    }
    isBusy = true;
    List<Delivery> inOrder =
        waiting.stream()
            .sorted(Comparator.comparingLong(each -> Precedence.of(each.query())))
            .toList();
    List<Delivery> group =
        inOrder.stream()
            .filter(each -> each.aggregator().equals(inOrder.getFirst().aggregator()))
            .limit(MOST_IN_A_GROUP)
            .toList();
    precedenceOnLink = Precedence.of(inOrder.getFirst().query());
    if (group.size() > 1) {
      encode(group);
    } else {
      send(group, List.of());
    }
  }

  private void encode(List<Delivery> group) {
    long startedAt = context.loop().now();
    var _ =
        codec.encodeDeltas(
            group.stream().flatMap(each -> each.typedBatches().stream()).toList(),
            result -> {
              lastEncodingMillis = context.loop().now() - startedAt;
              send(group, result instanceof Computed.Value(var encoded) ? encoded : List.of());
            });
  }

  /** Sends as many of the group as have been encoded, or else the first by itself. */
  private void send(List<Delivery> group, List<TypedBatch> encoded) {
    DeltaGroup.Builder message = DeltaGroup.newBuilder();
    for (Delivery delivery : group) {
      int from = message.getBatchesCount();
      int batches = delivery.rows().getBatchesCount();
      if (from + batches > encoded.size()) {
        break;
      }
      message
          .addAllBatches(encoded.subList(from, from + batches))
          .addPartsBuilder()
          .setStore(delivery.store())
          .setBlock(context.loop().random().nextLong())
          .setBatches(batches);
    }
    List<Delivery> sent = group.subList(0, Math.max(1, message.getPartsCount()));
    waiting.removeAll(sent);
    if (sent.size() == 1) {
      sent.getFirst().replyWithRows();
    } else {
      call(sent, message.build());
    }
    awaitLink();
  }

  /** Makes the call, which lasts until it is answered or none of its queries needs it. */
  private void call(List<Delivery> group, DeltaGroup message) {
    context.counters().add(Counter.CONTRIBUTIONS_AS_DELTAS, group.size() - 1);
    Delivery first = group.getFirst();
    Cancellable call =
        context
            .dht()
            .call(
                first.aggregator(),
                Procedures.DELTAS,
                message,
                Precedence.of(first.query()),
                reply -> {
                  for (int part = 0; part < group.size(); part++) {
                    long block = message.getParts(part).getBlock();
                    if (reply.getStoredBlocksList().contains(block)) {
                      group.get(part).replyWithBlock(block);
                    } else {
                      group.get(part).replyWithRows();
                    }
                  }
                });
    Cancellable unlessNeeded =
        () -> {
          if (group.stream().allMatch(Delivery::isCancelled)) {
            call.cancel();
          }
        };
    group.forEach(delivery -> delivery.whenCancelled(unlessNeeded));
  }

  /**
   * Waits for as long as the link's queue should take, and does not look again. Rows for a stalled
   * peer can stay in that queue for seconds while the link is idle.
   */
  private void awaitLink() {
    long millis = context.overlay().links().backlogMillis() - LEAD_MILLIS - lastEncodingMillis;
    Runnable resume =
        () -> {
          isBusy = false;
          sendNext();
        };
    if (millis > 0) {
      var _ = context.loop().schedule(millis, resume);
    } else {
      resume.run();
    }
  }
}
