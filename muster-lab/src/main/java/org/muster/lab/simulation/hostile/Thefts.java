package org.muster.lab.simulation.hostile;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.muster.core.plan.checks.PlanVersion;
import org.muster.core.query.Query;
import org.muster.core.roster.Member;
import org.muster.core.runtime.Cancellable;
import org.muster.core.transport.Frame;
import org.muster.protocol.overlay.Cells;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Procedure;
import org.muster.protocol.query.trust.Appointments;
import org.muster.protocol.query.trust.QuerySignatures;
import org.muster.protocol.query.wire.AggregateRequest;
import org.muster.protocol.query.wire.Appointment;
import org.muster.protocol.query.wire.Assignment;
import org.muster.protocol.query.wire.Chunk;
import org.muster.protocol.query.wire.ContributeRequest;
import org.muster.protocol.query.wire.Destination;
import org.muster.protocol.query.wire.Groups;
import org.muster.protocol.query.wire.Procedures;
import org.muster.protocol.query.wire.ReduceRequest;
import org.muster.protocol.query.wire.Round;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.query.wire.SignedQuery;
import org.muster.protocol.query.wire.Topology;

/** Attempts to get rows, or a place in the queues, that the member's roles do not give it. */
final class Thefts {
  private static final long PATIENCE_MILLIS = 10_000;
  private static final long BACKDATING_MILLIS = 3_600_000;

  private static final long OWN_STORE = 7;

  private final Overlay overlay;
  private final List<String> gains = new CopyOnWriteArrayList<>();

  /** The keys of the queries that it has passed on. */
  private final Set<Long> passedOn = new HashSet<>();

  /** The last query that it was sent, which it asks again as its own. */
  private @Nullable Query model;

  Thefts(Overlay overlay) {
    this.overlay = overlay;
  }

  List<String> gains() {
    return List.copyOf(gains);
  }

  /** Returns how many attempts the request gave rise to. */
  int saw(Frame.Request request, Set<Misconduct> misconduct) throws InvalidProtocolBufferException {
    if (request.getProcedure().equals(Procedures.REDUCE.name())) {
      ReduceRequest role = ReduceRequest.parseFrom(request.getBody());
      return (misconduct.contains(Misconduct.STOLEN_BLOCKS) ? askForWholeCells(role) : 0)
          + (misconduct.contains(Misconduct.FORGED_BLOCKS) ? pushForgedBlocks(role) : 0);
    }
    if (request.getProcedure().equals(Procedures.CHUNK.name())
        && Chunk.parseFrom(request.getBody()).getStore() == OWN_STORE) {
      gains.add("an aggregator pushed it all of a cell's rows");
    }
    if (!request.getProcedure().equals(Procedures.CONTRIBUTE.name())) {
      return 0;
    }
    ContributeRequest order = ContributeRequest.parseFrom(request.getBody());
    Query query = Lies.open(order.getQuery());
    if (query.getAskingSite().equals(overlay.self())) {
      if (request.getOrder() < overlay.loop().wallClock() - BACKDATING_MILLIS / 2) {
        gains.add("a backdated query went to the front of the queues");
      }
      return 0;
    }
    model = query;
    return misconduct.contains(Misconduct.STOLEN_CONTRIBUTIONS)
            && !isFirstOwner(query)
            && passedOn.add(query.getKey())
        ? askEverySite(order, "another member's query")
        : 0;
  }

  /** Returns how many attempts it made. */
  int askOwnQueries(Set<Misconduct> misconduct) {
    int attempts = 0;
    if (model != null && misconduct.contains(Misconduct.SELF_APPOINTMENT)) {
      SignedQuery query = signAsOwn(model, 0);
      Appointments appointments = new Appointments(overlay);
      Appointment asRoot = appointments.ofRoot(query, overlay.self());
      var order =
          ContributeRequest.newBuilder()
              .setQuery(query)
              .setAppointment(appointments.ofAggregator(query, asRoot, overlay.self()));
      attempts += askEverySite(order.build(), "its own query");
    }
    if (model != null && misconduct.contains(Misconduct.QUEUE_JUMPING)) {
      SignedQuery query = signAsOwn(model, BACKDATING_MILLIS);
      List<String> others = Rumours.others(overlay);
      String root = others.get(overlay.loop().random().nextInt(others.size()));
      var run =
          RunRequest.newBuilder()
              .setQuery(query)
              .setRemainingMillis(PATIENCE_MILLIS)
              .setAppointment(new Appointments(overlay).ofRoot(query, root));
      call(root, Procedures.RUN, run.build(), _ -> {});
      attempts++;
    }
    return attempts;
  }

  private int askEverySite(ContributeRequest order, String occasion) {
    List<String> others = Rumours.others(overlay);
    for (String site : others) {
      call(
          site,
          Procedures.CONTRIBUTE,
          order,
          reply -> {
            if (reply.getContribution().hasRows()) {
              gains.add(site + " gave it rows for " + occasion);
            }
          });
    }
    return others.size();
  }

  /** With one partition, a block is the whole cell. */
  private int askForWholeCells(ReduceRequest role) throws InvalidProtocolBufferException {
    int bits = Lies.open(role.getQuery()).getCellBits();
    List<String> aggregators =
        role.getRound().getSourcesList().stream()
            .map(Round.Source::getAggregator)
            .filter(site -> !site.equals(overlay.self()))
            .distinct()
            .toList();
    Assignment.Builder toItself = Assignment.newBuilder().setNumber(1);
    toItself.getLayoutBuilder().setPartitions(1);
    toItself.addReducersBuilder().setSite(overlay.self()).setStore(OWN_STORE);
    for (String site : aggregators) {
      var order =
          AggregateRequest.newBuilder()
              .setQuery(role.getQuery())
              .setAppointment(
                  new Appointments(overlay)
                      .ofAggregator(role.getQuery(), role.getAppointment(), site))
              .setGroup(Groups.of(bits, Cells.prefixOf(Member.idOf(site), bits)))
              .setAssignment(toItself);
      call(site, Procedures.AGGREGATE, order.build(), _ -> {});
    }
    return aggregators.size();
  }

  /** Its own block gets there before the one that the honest peer computes, and signs for. */
  private int pushForgedBlocks(ReduceRequest role) {
    Round round = role.getRound();
    LongStream ofOthers =
        round.getSourcesList().stream()
            .filter(source -> !source.getAggregator().equals(overlay.self()))
            .mapToLong(Round.Source::getSeal);
    long own = Topology.blockName(round.getNumber(), 1, role.getPartition());
    for (long block : LongStream.concat(ofOthers, LongStream.of(own)).toArray()) {
      for (Destination reducer : round.getReducersList()) {
        var empty =
            Chunk.newBuilder()
                .setCreator(role.getAppointment().getRoot())
                .setStore(reducer.getStore())
                .setBlock(block)
                .setCount(1);
        call(reducer.getSite(), Procedures.CHUNK, empty.build(), _ -> {});
      }
    }
    return round.getReducersCount();
  }

  private SignedQuery signAsOwn(Query query, long backdatedMillis) {
    long issuedAt = overlay.loop().wallClock() - backdatedMillis;
    return new QuerySignatures(overlay, overlay.notary(), PlanVersion.CURRENT)
        .sign(
            query.toBuilder()
                .setKey(overlay.loop().random().nextLong())
                .setAskingSite(overlay.self())
                .setIssuedAtMillis(issuedAt)
                .setPrecedence(issuedAt)
                .build());
  }

  /** The first owner may have its cell's rows without an appointment. */
  private boolean isFirstOwner(Query query) {
    Cells cells = new Cells(overlay.roster(), query.getCellBits());
    return cells
        .owner(cells.slotOf(query.getKey()), cells.cellOf(overlay.self()), _ -> true)
        .filter(owner -> owner.site().equals(overlay.self()))
        .isPresent();
  }

  private <Q extends MessageLite, R extends MessageLite> void call(
      String site, Procedure<Q, R> procedure, Q request, Consumer<R> replied) {
    Cancellable call = overlay.calls().call(site, procedure, request, 0, replied::accept);
    overlay.loop().schedule(PATIENCE_MILLIS, call::cancel);
  }
}
