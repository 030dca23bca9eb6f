package org.muster.protocol.dataflow.contributor;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.trust.Appointments;
import org.muster.protocol.dataflow.wire.Appointment;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.ContributeRequest;
import org.muster.protocol.dataflow.wire.Timetable;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SoftTable;

/**
 * This site's part in every query: one contribution, from one snapshot.
 *
 * <p>It is kept for a while, so that an aggregator's successor gets it without a second scan. That
 * is only for speed. A contribution made again may be of a later snapshot, but says so, and a
 * manifest takes one seal of each cell.
 */
public final class Contributor {
  private static final long KEPT_MILLIS = 8_000;
  private static final long MOST_KEPT_BYTES = 32 << 20;
  private static final int MOST_QUERIES = 4_096;

  private record Waiter(Responder<ContributeReply> responder, List<Long> rosterSummary) {}

  private static final class Entry {
    final Query query;
    final List<Waiter> waiters = new ArrayList<>();
    Cancellable work = Cancellable.NOTHING;
    @Nullable Contribution contribution;

    Entry(Query query) {
      this.query = query;
    }
  }

  private final Context context;

  /** By signature, which has been checked, and so stands for the whole query. */
  private final SoftTable<ByteString, Entry> entries;

  private final Convoys convoys;
  private long keptBytes;

  public Contributor(Context context) {
    this.context = context;
    this.convoys = new Convoys(context);
    context.backlogs().countAlso(convoys::waitMillis);
    this.entries = new SoftTable<>(context.loop(), this::drop);
  }

  public int size() {
    return entries.size();
  }

  public void contribute(ContributeRequest request, Responder<ContributeReply> responder) {
    context
        .signatures()
        .open(
            request.getQuery(),
            responder,
            absent(MissingSite.Reason.DECLINED),
            absent(MissingSite.Reason.OUTDATED))
        .ifPresent(query -> consider(query, request, responder));
  }

  private void consider(
      Query query, ContributeRequest request, Responder<ContributeReply> responder) {
    Appointments appointments = context.appointments();
    Appointment appointment = request.getAppointment();
    if (!appointments.agreesOnCells(query)) {
      // One of the two rosters is behind, and will soon have caught up.
      responder.putOff();
    } else if (appointments.isAggregator(
        responder.caller(), query, request.getQuery(), appointment)) {
      contribute(
          Precedence.assign(query, request.getPrecedence()),
          request.getQuery().getSignature(),
          new Waiter(responder, request.getRosterSummaryList()));
    } else if (request.hasAppointment()
        && !context.overlay().roster().knows(appointment.getRoot())) {
      // A newcomer can lead a query before the news of its admission is here.
      responder.putOff();
    } else {
      responder.reply(absent(MissingSite.Reason.DECLINED));
    }
  }

  private void contribute(Query query, ByteString key, Waiter waiter) {
    context.keysAwaitingEcho().remove(query.getKey());
    Entry known = entries.get(key);
    if (known != null && known.contribution != null) {
      reply(known.query, waiter, known.contribution);
    } else if (known != null) {
      await(key, known, waiter);
    } else if (!FairShare.hasRoom(MOST_QUERIES, size(), () -> underWayFor(query.getAskingSite()))) {
      waiter.responder().reply(absent(MissingSite.Reason.OVERLOADED));
    } else {
      Entry entry = new Entry(query);
      entries.put(key, entry, Timetable.LONGEST_MILLIS);
      await(key, entry, waiter);
      context.admission().arrived(query);
      entry.work =
          context
              .engine()
              .contribute(
                  query,
                  contribution ->
                      computed(
                          query,
                          key,
                          entry,
                          context
                              .failures()
                              .signed(query, context.attestations().signed(query, contribution))));
    }
  }

  private long underWayFor(String asker) {
    return entries.count(
        entry -> entry.contribution == null && entry.query.getAskingSite().equals(asker));
  }

  private void await(ByteString key, Entry entry, Waiter waiter) {
    entry.waiters.add(waiter);
    waiter
        .responder()
        .onAbandoned(
            () -> {
              entry.waiters.remove(waiter);
              if (entry.waiters.isEmpty()) {
                entries.expire(key);
              }
            });
  }

  private void computed(Query query, ByteString key, Entry entry, Contribution contribution) {
    int bytes = contribution.getSerializedSize();
    context.counters().add(Counter.CONTRIBUTIONS, 1);
    context.counters().add(Counter.CONTRIBUTION_BYTES, bytes);
    entry.waiters.forEach(waiter -> reply(query, waiter, contribution));
    entry.waiters.clear();
    entries.remove(key, entry);
    // A second root asks again after a failure or a refusal, and must cost the site nothing more.
    if ((!contribution.hasAbsent() || contribution.getAbsent() == MissingSite.Reason.DECLINED)
        && keptBytes + bytes <= MOST_KEPT_BYTES
        && entries.size() < MOST_QUERIES / 2) {
      entry.contribution = contribution;
      entry.work = Cancellable.NOTHING;
      keptBytes += bytes;
      entries.put(key, entry, KEPT_MILLIS);
    }
  }

  private void reply(Query query, Waiter waiter, Contribution contribution) {
    convoys.send(
        query,
        waiter.responder(),
        ContributeReply.newBuilder()
            .setContribution(contribution)
            .addAllOtherMembers(context.overlay().roster().namesBeyond(waiter.rosterSummary()))
            .build());
  }

  private void drop(Entry entry) {
    entry.work.cancel();
    if (entry.contribution != null) {
      keptBytes -= entry.contribution.getSerializedSize();
    }
  }

  static ContributeReply absent(MissingSite.Reason reason) {
    return ContributeReply.newBuilder()
        .setContribution(Contribution.newBuilder().setAbsent(reason))
        .build();
  }
}
