package org.muster.protocol.query.contributor;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.query.Bundle;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.query.TypedBatch;
import org.muster.core.roster.Member;
import org.muster.core.roster.Roster;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Destination;

/**
 * One contribution on its way to one aggregator.
 *
 * <p>A contribution that fits in a chunk goes in the reply, or with others from the {@link
 * DeltaQueue}. A larger one is offered first, and so is one that has been spilled. When the
 * aggregator has given credit the rows are pushed, and the reply follows once they are delivered.
 */
final class Delivery implements Cancellable {
  /**
   * A giant's large contributions go this much later in its link's queue, and its others wait for
   * none of them. So only the questions that need all its rows are slow.
   */
  private static final long GIANTS_DELAY_MILLIS = 20_000;

  private final Context context;
  private final Query query;
  private final Destination to;
  private final Consumer<ContributeReply> delivered;
  private final SessionResponder<ContributeRequest, ContributeReply> responder;
  private final ContributionRun.Result result;
  private final SitePolicy.Recipient recipient;
  private final long readyAt;
  private final boolean isGiant;
  private final Scope scope = new Scope();
  private ContributeReply reply;

  Delivery(
      Context context,
      Query query,
      ContributionRun.Result result,
      Consumer<ContributeReply> delivered,
      ContributeRequest request,
      SessionResponder<ContributeRequest, ContributeReply> responder) {
    this.context = context;
    this.query = query;
    this.result = result;
    this.recipient =
        new SitePolicy.Recipient(
            responder.caller(),
            request.getAppointment().getRoot(),
            request.getAppointment().getRun());
    this.to =
        Destination.newBuilder().setSite(responder.caller()).setStore(request.getStore()).build();
    this.delivered = delivered;
    this.responder = responder;
    this.readyAt = context.loop().now();
    Roster roster = context.overlay().roster();
    this.isGiant = roster.find(context.self()).filter(Member::giant).isPresent();
    List<String> otherMembers = roster.namesBeyond(request.getRosterSummaryList());
    ContributeReply.Builder made =
        ContributeReply.newBuilder()
            .setContribution(result.contribution())
            .setCharge(result.charge().get());
    if (!otherMembers.isEmpty()) {
      made.addAllOtherMembers(otherMembers)
          .addAllOtherGenerations(otherMembers.stream().map(roster::generationOf).toList())
          .addAllNewcomers(roster.enclosuresFor(otherMembers));
    }
    this.reply = made.build();
  }

  void start(DeltaQueue queue) {
    // A reply that holds the rows may wait for the link, so they count until it has left.
    scope.add(context.transfers().countOutgoing(List.of(rows())));
    responder.onEnded(this::cancel);
    if (reply.getContribution().hasRows()) {
      result.permit().copyTo(recipient, isAllowed -> decided(isAllowed, queue));
    } else {
      responder.reply(reply);
    }
  }

  private void decided(boolean isAllowed, DeltaQueue queue) {
    if (isCancelled()) {
      return;
    }
    float charge = result.charge().get();
    if (charge > reply.getCharge()) {
      reply = reply.toBuilder().setCharge(charge).build();
    }
    if (isAllowed) {
      offerOrQueue(queue);
    } else {
      responder.reply(
          Contributor.absent(MissingSite.Reason.DECLINED).toBuilder().setCharge(charge).build());
    }
  }

  private void offerOrQueue(DeltaQueue queue) {
    int bytes = rows().getSerializedSize();
    if (!context.transfers().fitsInAMessage(rows())) {
      responder.onUpdate(this::pushOnCredit);
      responder.report(
          ContributeReply.newBuilder().setOfferedBytes(bytes).setCharge(reply.getCharge()).build());
    } else if (isGiant) {
      replyWithRows();
    } else {
      scope.add(queue.add(this));
    }
  }

  Query query() {
    return query;
  }

  String aggregator() {
    return responder.caller();
  }

  long store() {
    return to.getStore();
  }

  long readyAt() {
    return readyAt;
  }

  Bundle rows() {
    return reply.getContribution().getRows().getBundle();
  }

  List<TypedBatch> typedBatches() {
    return rows().getBatchesList().stream()
        .map(
            batch ->
                TypedBatch.newBuilder()
                    .addAllTypes(query.getPlan().getExchanges(batch.getExchange()).getTypesList())
                    .setBatch(batch)
                    .build())
        .toList();
  }

  void replyWithRows() {
    if (!isCancelled()) {
      responder.reply(reply);
    }
  }

  /** Replies without the rows, which the aggregator has stored under that name. */
  void replyWithBlock(long block) {
    responder.reply(naming(block));
  }

  private ContributeReply naming(long block) {
    ContributeReply.Builder without = reply.toBuilder().setBlock(block);
    without.getContributionBuilder().getRowsBuilder().clearBundle();
    return without.build();
  }

  void whenCancelled(Cancellable action) {
    scope.add(action);
  }

  boolean isCancelled() {
    return scope.isCancelled();
  }

  @Override
  public void cancel() {
    scope.cancel();
  }

  private void pushOnCredit(ContributeRequest update) {
    if (!update.getCredit()) {
      return;
    }
    responder.onUpdate(_ -> {});

    long block = context.loop().random().nextLong();
    scope.add(
        context
            .transfers()
            .push(
                Precedence.of(query) + (isGiant ? GIANTS_DELAY_MILLIS : 0),
                aggregator(),
                to,
                block,
                rows(),
                1,
                () -> {
                  delivered.accept(naming(block));
                  replyWithBlock(block);
                },
                _ -> responder.reply(Contributor.absent(MissingSite.Reason.FAILED))));
  }
}
