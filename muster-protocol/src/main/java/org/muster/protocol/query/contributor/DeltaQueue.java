package org.muster.protocol.query.contributor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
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
 *
 * <p>In a large cell few of them have the same aggregator. So once the link is well behind, they
 * leave together whatever their aggregators, by the {@link GatewayRoute}.
 */
final class DeltaQueue {
  static final int MOST_IN_A_GROUP = 16;

  /** A gateway adds a hop and a reader, which a short queue is not worth. */
  private static final long BEHIND_MILLIS = 300;

  /** A smaller contribution goes at once. */
  private static final long LEAST_ROWS = 5_000;

  /** The link is given its next rows while it still has this much to send. */
  private static final long LEAD_MILLIS = 150;

  private final Context context;
  private final BatchCodec codec;
  private final GatewayRoute route;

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
    this.route = new GatewayRoute(context);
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
    List<Delivery> direct =
        inOrder.stream()
            .filter(each -> each.aggregator().equals(inOrder.getFirst().aggregator()))
            .limit(MOST_IN_A_GROUP)
            .toList();
    Delivery first = inOrder.getFirst();
    precedenceOnLink = Precedence.of(first.query());
    Optional<String> gateway =
        backlogMillis() < BEHIND_MILLIS || first.mustGoDirectly()
            ? Optional.empty()
            : route.gatewayFor(first.query());
    List<Delivery> carried = gateway.map(site -> carriedBy(site, inOrder)).orElse(List.of());
    if (carried.size() > direct.size()) {
      encode(carried, gateway);
    } else if (direct.size() > 1) {
      encode(direct, Optional.empty());
    } else {
      send(direct, List.of(), Optional.empty());
    }
  }

  private List<Delivery> carriedBy(String gateway, List<Delivery> inOrder) {
    return inOrder.stream()
        .filter(each -> !each.mustGoDirectly() && route.mayCarry(gateway, each.query()))
        .limit(MOST_IN_A_GROUP)
        .toList();
  }

  private void encode(List<Delivery> group, Optional<String> gateway) {
    long startedAt = context.loop().now();
    var _ =
        codec.encodeDeltas(
            group.stream().flatMap(each -> each.typedBatches().stream()).toList(),
            result -> {
              lastEncodingMillis = context.loop().now() - startedAt;
              send(
                  group,
                  result instanceof Computed.Value(var encoded) ? encoded : List.of(),
                  gateway);
            });
  }

  /** Sends as many of the group as have been encoded, or else the first by itself. */
  private void send(List<Delivery> group, List<TypedBatch> encoded, Optional<String> gateway) {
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
      awaitLink();
    } else if (gateway.isPresent()) {
      route.send(gateway.get(), sent, message.build(), this::awaitLink, this::sendDirectly);
    } else {
      call(sent, message.build());
      awaitLink();
    }
  }

  private void sendDirectly(List<Delivery> undelivered) {
    undelivered.forEach(Delivery::goDirectly);
    waiting.addAll(0, undelivered);
    sendNext();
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
