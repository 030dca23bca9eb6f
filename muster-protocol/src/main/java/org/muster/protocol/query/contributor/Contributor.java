package org.muster.protocol.query.contributor;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.muster.core.execution.BatchCodec;
import org.muster.core.memory.HeapAccounts;
import org.muster.core.memory.HeapUse;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.overlay.SoftTable;
import org.muster.protocol.query.exchange.Transfers;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.role.HeldQueries;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.ContributeReply;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.FurtherReader;
import org.muster.protocol.scheduling.Timetable;

/**
 * This site's part in every query: one contribution, from one snapshot.
 *
 * <p>It is kept for a while, so that an aggregator's successor gets it without a second scan. That
 * is only for speed. A contribution made again may be of a later snapshot, but says so, and a
 * manifest takes one aggregator's seals for each site.
 */
public final class Contributor {
  private static final long KEPT_MILLIS = 8_000;
  private static final long PUSHED_MILLIS = 20_000;
  private static final long MOST_KEPT_BYTES = 32 << 20;
  private static final int MOST_QUERIES = 4_096;

  /** With the kept ones, that is four a second. Fewer have no waking to share. */
  private static final int MANY_QUERIES = 32;

  private static final long TICKING_MILLIS = 1_000;

  /** The longest ticks. A pass waits for about 4 at a site, and for about 17 at its holders. */
  private static final long TICK_MILLIS = 80;

  private static final long HOLDERS_TICK_MILLIS = 40;

  private record Waiter(String aggregator, Consumer<ContributionRun.Result> deliver) {}

  private record Pushed(ByteString signature, String aggregator, long store) {}

  /** A contribution that is being computed, or is kept. */
  private static final class Entry {
    final Query query;
    final List<Waiter> waiting = new ArrayList<>();
    final Map<String, String> checkersByAggregator = new HashMap<>();

    /** The run, the room for its query, and the leases on its lists. */
    final Scope work = new Scope();

    ContributionRun.@Nullable Result result;
    long keptBytes;

    Entry(Query query) {
      this.query = query;
    }
  }

  private final Context context;
  private final Witnesses witnesses;
  private final BooleanSupplier holdsRoles;

  /** By signature, which has been checked, and so stands for the whole query. */
  private final SoftTable<ByteString, Entry> entries;

  /** The last replies for rows that have been pushed, which may outlast the rows here. */
  private final SoftTable<Pushed, ContributeReply> pushed;

  private final SiteQueue queue;
  private final Trains trains;
  private final Pace pace;
  private final UnreadRequests unread;
  private final DeltaQueue forLink;

  private final MemoryAccount kept;
  private IntConsumer counter = _ -> {};
  private int underWay;

  public Contributor(
      Context context, Witnesses witnesses, BatchCodec codec, BooleanSupplier holdsRoles) {
    this.holdsRoles = holdsRoles;
    this.witnesses = witnesses;
    this.context = context;
    this.entries = new SoftTable<>(context.loop(), this::drop);
    this.pushed = new SoftTable<>(context.loop(), _ -> {});
    HeapAccounts heap = context.transfers().limits().accounts();
    this.kept = heap.open(HeapUse.KEPT_ROWS).sibling(heap.fitted(MOST_KEPT_BYTES));
    this.forLink = new DeltaQueue(context, codec);
    this.queue = new SiteQueue(context.loop());
    this.trains = new Trains(context.loop());
    this.unread = new UnreadRequests(queue, trains);
    this.pace = new Pace(context.loop(), () -> queue.waiting() + underWay);
    context.loads().watchPace(pace::now);
    context.loads().watch(queue::backlogMillis);
    context.loads().watch(forLink::backlogMillis);
  }

  public void countWith(IntConsumer bytes) {
    counter = bytes;
  }

  public int size() {
    return entries.size();
  }

  /** How many queries this site has yet to contribute to, or to give to its link. */
  public int queueLength() {
    return queue.waiting() + underWay + forLink.waiting();
  }

  public void contribute(
      ContributeRequest request, SessionResponder<ContributeRequest, ContributeReply> responder) {
    pace.requested();
    long arrivedAt = context.loop().now();
    if (entries.size() + queue.waiting() >= MANY_QUERIES) {
      context
          .loop()
          .allowTicksFor(
              TICKING_MILLIS, holdsRoles.getAsBoolean() ? HOLDERS_TICK_MILLIS : TICK_MILLIS);
    }
    Runnable read = () -> open(request, responder, arrivedAt);
    if (entries.get(request.getQuery().getSignature()) == null) {
      unread.add(request, responder::onAbandoned, read);
    } else {
      read.run();
    }
  }

  private void open(
      ContributeRequest request,
      SessionResponder<ContributeRequest, ContributeReply> responder,
      long arrivedAt) {
    context
        .signatures()
        .open(request.getQuery(), responder, absent(Reason.DECLINED), absent(Reason.OUTDATED))
        .ifPresent(query -> consider(query, request, responder, arrivedAt));
  }

  /** Logs a further checker of an aggregator's. */
  public void noteReader(FurtherReader notice, Responder<Empty> responder) {
    Empty done = Empty.getDefaultInstance();
    Optional<Query> query = context.signatures().open(notice.getQuery(), responder, done, done);
    if (query.isPresent()) {
      if (context.overlay().roster().knows(notice.getChecker())
          && context
              .appointments()
              .isAggregator(
                  responder.caller(), query.get(), notice.getQuery(), notice.getAppointment())) {
        context.policy().shown(query.get(), notice.getChecker());
      }
      responder.reply(done);
    }
  }

  static ContributeReply absent(Reason reason) {
    return ContributeReply.newBuilder().setContribution(ContributionRun.absent(reason)).build();
  }

  private void consider(
      Query query,
      ContributeRequest request,
      SessionResponder<ContributeRequest, ContributeReply> responder,
      long arrivedAt) {
    Appointments appointments = context.appointments();
    Appointment appointment = request.getAppointment();
    if (!appointments.agreesOnCells(query) || appointments.isBarred(responder.caller(), query)) {
      // One of the two rosters will soon have caught up, or another aggregator will soon ask.
      responder.putOff();
    } else if (!appointments.mayContribute(query)) {
      // It was away or starting a moment ago, or it would have been the checker.
      responder.reply(absent(Reason.RECOVERING));
    } else if (appointments.isAggregator(
        responder.caller(), query, request.getQuery(), appointment)) {
      serve(Precedence.assign(query, request.getPrecedence()), request, responder, arrivedAt);
    } else if (request.hasAppointment()
        && !context.overlay().roster().knows(appointment.getRoot())) {
      // A newcomer can lead a query before the news of its admission is here.
      responder.putOff();
    } else {
      responder.reply(absent(Reason.DECLINED));
    }
  }

  private void serve(
      Query query,
      ContributeRequest request,
      SessionResponder<ContributeRequest, ContributeReply> responder,
      long arrivedAt) {
    ByteString key = request.getQuery().getSignature();
    Pushed name = new Pushed(key, responder.caller(), request.getStore());
    ContributeReply lost = pushed.get(name);
    if (lost != null) {
      responder.reply(lost);
      return;
    }
    Entry known = entries.get(key);
    Optional<Query> admitted = context.queries().admit(query);
    if (known == null
        && (admitted.isEmpty()
            || !FairShare.hasRoom(
                MOST_QUERIES, size(), () -> underWayFor(query.getAskingSite())))) {
      responder.reply(absent(Reason.OVERLOADED));
      return;
    }
    Cancellable lease = context.lists().hold(query, responder.caller());
    Entry entry = known == null ? start(key, admitted.orElseThrow(), arrivedAt) : known;
    entry.work.add(lease);
    if (context.overlay().roster().knows(request.getChecker())) {
      entry.checkersByAggregator.put(responder.caller(), request.getChecker());
    }
    Consumer<ContributionRun.Result> deliver =
        result ->
            new Delivery(
                    context,
                    entry.query,
                    result,
                    reply -> pushed.put(name, reply, PUSHED_MILLIS),
                    request,
                    responder)
                .start(forLink);
    if (entry.result != null) {
      deliver.accept(entry.result);
      return;
    }
    Waiter waiter = new Waiter(responder.caller(), deliver);
    entry.waiting.add(waiter);
    responder.onAbandoned(
        () -> {
          if (entry.waiting.remove(waiter) && entry.waiting.isEmpty()) {
            entries.expire(key);
          }
        });
  }

  private long underWayFor(String asker) {
    return entries.count(
        entry -> entry.result == null && entry.query.getAskingSite().equals(asker));
  }

  private Entry start(ByteString key, Query query, long arrivedAt) {
    context.admission().sawQuery();
    Entry entry = new Entry(query);
    entry.work.add(context.queries().hold(query));
    underWay++;
    entry.work.add(() -> underWay--);
    entries.put(key, entry, Timetable.longestWork(query));
    ContributionRun run =
        new ContributionRun(
            context,
            witnesses,
            queue,
            trains,
            query,
            () -> entry.waiting.stream().map(Waiter::aggregator).toList(),
            entry.checkersByAggregator,
            result -> computed(key, entry, result));
    entry.work.add(run);
    run.start(arrivedAt);
    return entry;
  }

  private void computed(ByteString key, Entry entry, ContributionRun.Result result) {
    Contribution contribution = result.contribution();
    int bytes = contribution.getSerializedSize();
    context.counters().add(Counter.CONTRIBUTIONS, 1);
    context.counters().add(Counter.CONTRIBUTION_BYTES, bytes);
    counter.accept(bytes);
    pace.finished();
    entry.waiting.forEach(waiter -> waiter.deliver.accept(result));
    entry.waiting.clear();
    entry.work.cancel();
    entries.remove(key, entry);
    long onHeap =
        Transfers.bytesOnHeap(contribution.getRows().getBundle())
            + HeldQueries.countedBytesOf(entry.query);
    // A second root asks again after a failure or a refusal, and must cost the site nothing more.
    if ((!contribution.hasAbsent() || contribution.getAbsent() == Reason.DECLINED)
        && onHeap <= Math.max(0, kept.spareRoom())
        && entries.size() < MOST_QUERIES / 2) {
      entry.result = result;
      entry.keptBytes = onHeap;
      kept.add(onHeap);
      entries.put(key, entry, KEPT_MILLIS);
    }
  }

  private void drop(Entry entry) {
    entry.work.cancel();

    kept.add(-entry.keptBytes);
  }
}
