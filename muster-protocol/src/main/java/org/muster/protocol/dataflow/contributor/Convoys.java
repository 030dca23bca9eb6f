package org.muster.protocol.dataflow.contributor;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.muster.core.query.Batch;
import org.muster.core.query.Cargo;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.wire.Backlog;
import org.muster.protocol.dataflow.wire.ContributeReply;
import org.muster.protocol.dataflow.wire.Convoy;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.ReplyListener;
import org.muster.protocol.overlay.Responder;

/**
 * Sends this site's large contributions. While its line is busy they wait here, and then leave
 * together, each told as its difference from another. One of their aggregators, the {@link
 * Carrier}, restores them and hands each to its own.
 *
 * <p>The further a line falls behind, the longer its convoys and the more they save. A line that
 * keeps up sends none. An aggregator's call stays open here throughout, so whatever becomes of a
 * convoy, the contribution can be sent again.
 */
public final class Convoys {
  public static final int MOST_LOADS = 24;

  private static final int MOST_BYTES = 16 << 20;
  private static final long MOST_WAITING_BYTES = 64 << 20;

  /** Fewer rows go ahead of all queues, or nearly. */
  private static final long LEAST_ROWS = 4_000;

  /** A shorter wait for the line costs less than the carrier's extra hop. */
  private static final long BUSY_LINE_MILLIS = 200;

  private static final long LEAST_SHRINKING_MILLIS = 100;

  /** Beyond the time that the line needs. A carrier may answer probes and still do nothing. */
  private static final long CARRIER_MILLIS = 2_500;

  /** Restoring is rare work, so it runs as cold code, often on a full machine. */
  private static final long MILLIS_PER_LOAD = 200;

  /** For a reply that has left the carrier to overtake its aggregator's next renewal. */
  private static final long HANDOVER_MILLIS = 3_000;

  private final class Load {
    final Query query;
    final Responder<ContributeReply> aggregator;
    final ContributeReply reply;
    final long readyAt;
    boolean abandoned;

    Load(Query query, Responder<ContributeReply> aggregator, ContributeReply reply, long readyAt) {
      this.query = query;
      this.aggregator = aggregator;
      this.reply = reply;
      this.readyAt = readyAt;
    }

    List<Batch> batches() {
      return reply.getContribution().getRows().getBundle().getBatchesList();
    }

    boolean releaseTo(String recipient) {
      Contribution contribution = reply.getContribution();
      return !contribution.hasRows()
          || context.engine().release(query, contribution.getRows(), recipient);
    }

    void sendAlone() {
      if (aggregator.relay().map(this::releaseTo).orElse(true)) {
        aggregator.reply(reply);
      } else {
        decline();
      }
    }

    void decline() {
      aggregator.reply(Contributor.absent(MissingSite.Reason.DECLINED));
    }
  }

  private final Context context;
  private final List<Load> waiting = new ArrayList<>();
  private boolean departureIsDue;

  /** A convoy is made up when the line has as much left to send as making the last one took. */
  private long shrinkingMillis = LEAST_SHRINKING_MILLIS;

  Convoys(Context context) {
    this.context = context;
  }

  void send(Query query, Responder<ContributeReply> aggregator, ContributeReply reply) {
    Load load = new Load(query, aggregator, reply, context.loop().now());
    if (!load.releaseTo(aggregator.caller())) {
      load.decline();
      return;
    }
    if (load.batches().stream().mapToLong(Batch::getRows).sum() < LEAST_ROWS
        || aggregator.caller().equals(context.overlay().self())
        || (waiting.isEmpty() && lineMillis() < BUSY_LINE_MILLIS)
        || bytesOf(waiting) + reply.getSerializedSize() > MOST_WAITING_BYTES) {
      load.sendAlone();
      return;
    }
    aggregator.onAbandoned(
        () -> {
          load.abandoned = true;
          waiting.remove(load);
        });
    enqueue(List.of(load));
  }

  private void enqueue(List<Load> loads) {
    loads.stream().filter(load -> !load.abandoned).forEach(waiting::add);
    if (!departureIsDue) {
      departWhenLineIsFree();
    }
  }

  /** How long the contribution that has been here longest has waited. */
  long waitMillis() {
    long now = context.loop().now();
    return now - waiting.stream().mapToLong(load -> load.readyAt).min().orElse(now);
  }

  /**
   * The line is not looked at again: rows for a stalled site stay queued, but are in nobody's way.
   */
  private void departWhenLineIsFree() {
    departureIsDue = !waiting.isEmpty();
    if (departureIsDue) {
      context.loop().schedule(Math.max(0, lineMillis() - shrinkingMillis), this::depart);
    }
  }

  private List<Load> takeOldest() {
    waiting.sort(Comparator.comparingLong(load -> Precedence.of(load.query)));
    List<Load> loads = new ArrayList<>();
    while (!waiting.isEmpty()
        && loads.size() < MOST_LOADS
        && (loads.isEmpty()
            || bytesOf(loads) + waiting.getFirst().reply.getSerializedSize() <= MOST_BYTES)) {
      loads.add(waiting.removeFirst());
    }
    return loads;
  }

  private void depart() {
    List<Load> loads = takeOldest();
    if (loads.size() < 2) {
      loads.forEach(Load::sendAlone);
      departWhenLineIsFree();
      return;
    }
    List<Cargo> cargoes = new ArrayList<>();
    for (Load load : loads) {
      for (Batch batch : load.batches()) {
        var types = load.query.getPlan().getExchanges(batch.getExchange()).getTypesList();
        cargoes.add(Cargo.newBuilder().addAllTypes(types).setBatch(batch).build());
      }
    }
    long startedAt = context.loop().now();
    var _ =
        context
            .engine()
            .shrink(
                cargoes,
                computed -> {
                  shrinkingMillis =
                      Math.max(LEAST_SHRINKING_MILLIS, context.loop().now() - startedAt);
                  Optional<String> carrier = carrierFor(loads);
                  if (computed instanceof Computed.Value(List<Cargo> shrunk)
                      && carrier.isPresent()
                      && releaseAll(loads, carrier.get())) {
                    new Journey(loads).begin(carrier.get(), convoyOf(loads, shrunk, carrier.get()));
                  } else {
                    loads.forEach(Load::sendAlone);
                  }
                  departWhenLineIsFree();
                });
  }

  /**
   * Aggregators are on fast links, and have links to one another since they share this cell. The
   * choice is random so that one that fails is not tried for ever. A peer that asked one of the
   * queries must not see its rows.
   */
  private Optional<String> carrierFor(List<Load> loads) {
    List<String> aggregators =
        loads.stream()
            .map(load -> load.aggregator.caller())
            .filter(context.overlay().detector()::isLinkedDirectly)
            .filter(
                site -> loads.stream().noneMatch(load -> load.query.getAskingSite().equals(site)))
            .toList();
    return aggregators.isEmpty()
        ? Optional.empty()
        : Optional.of(aggregators.get(context.loop().random().nextInt(aggregators.size())));
  }

  private static boolean releaseAll(List<Load> loads, String carrier) {
    return loads.stream()
        .allMatch(load -> load.aggregator.caller().equals(carrier) || load.releaseTo(carrier));
  }

  private static Convoy convoyOf(List<Load> loads, List<Cargo> shrunk, String carrier) {
    Convoy.Builder convoy = Convoy.newBuilder().addAllCargoes(shrunk);
    for (Load load : loads) {
      Convoy.Load.Builder told =
          convoy
              .addLoadsBuilder()
              .setTicket(load.aggregator.ticket(carrier, load.reply))
              .setReply(load.reply)
              .setCargoes(load.batches().size());
      told.getReplyBuilder().getContributionBuilder().getRowsBuilder().clearBundle();
    }
    return convoy.build();
  }

  private long lineMillis() {
    return context.overlay().links().backlogMillis();
  }

  private static long orderOf(List<Load> loads) {
    return Precedence.of(loads.getFirst().query);
  }

  private static long bytesOf(List<Load> loads) {
    return loads.stream().mapToLong(load -> load.reply.getSerializedSize()).sum();
  }

  /** One convoy, from when it is queued until its carrier has done its part or is given up on. */
  private final class Journey implements ReplyListener<Backlog> {
    private final List<Load> loads;
    private final Scope scope = new Scope();

    Journey(List<Load> loads) {
      this.loads = loads;
    }

    void begin(String carrier, Convoy convoy) {
      context.counters().add(Counter.CONVOYS, 1);
      context.counters().add(Counter.CONVOYED_CONTRIBUTIONS, loads.size());
      scope.add(context.calls().call(carrier, Procedures.CARRY, convoy, orderOf(loads), this));
      long patience = lineMillis() + CARRIER_MILLIS + MILLIS_PER_LOAD * loads.size();
      scope.add(context.loop().schedule(patience, this::silent));
    }

    /** An aggregator that still lacks its reply will find its call gone, and ask again. */
    @Override
    public void replied(Backlog carrierLine) {
      scope.cancel();
      long millis = Math.clamp(carrierLine.getMillis(), 0, CARRIER_MILLIS) + HANDOVER_MILLIS;
      context.loop().schedule(millis, () -> loads.forEach(load -> load.aggregator.putOff()));
    }

    /**
     * Sent one by one, they would put the line so far behind that every later convoy failed too.
     */
    @Override
    public void silent() {
      scope.cancel();
      enqueue(loads);
    }
  }
}
