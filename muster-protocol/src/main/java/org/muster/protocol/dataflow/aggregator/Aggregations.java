package org.muster.protocol.dataflow.aggregator;

import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.trust.Appointments;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;

/** What this peer holds as an aggregator: one {@link Aggregation} for each attempt at a query. */
public final class Aggregations {
  private static final int MOST_AGGREGATIONS = 2_048;

  private static final CollectReply RESIGNED =
      CollectReply.newBuilder().setResigned("This peer cannot take the query.").build();
  private static final CollectReply OUTDATED = CollectReply.newBuilder().setOutdated(true).build();

  /**
   * Every aggregator knows the number, so only together with the caller does it name an attempt.
   */
  private record Attempt(String root, long number) {}

  private final Context context;
  private final BooleanSupplier knowsItsCell;
  private final Map<Attempt, Aggregation> aggregationsByAttempt = new HashMap<>();
  private final Map<Long, Aggregation> aggregationsById = new HashMap<>();

  public Aggregations(Context context, BooleanSupplier knowsItsCell) {
    this.context = context;
    this.knowsItsCell = knowsItsCell;
  }

  public int size() {
    return aggregationsByAttempt.size();
  }

  public void collect(CollectRequest request, Responder<CollectReply> responder) {
    Aggregation known =
        aggregationsByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
    if (known != null) {
      known.collect(request, responder);
    } else if (!knowsItsCell.getAsBoolean()) {
      // It would leave out the sites that joined its cell while it was away, and wait for the dead.
      responder.reply(RESIGNED);
    } else {
      context
          .signatures()
          .open(request.getQuery(), responder, RESIGNED, OUTDATED)
          .ifPresent(query -> consider(query, request, responder));
    }
  }

  public void reduce(ReduceRequest request, Responder<ReduceReply> responder) {
    Aggregation aggregation =
        aggregationsByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
    if (aggregation == null) {
      responder.reply(ReduceReply.getDefaultInstance());
    } else {
      aggregation.reduce(request, responder);
    }
  }

  public void roundBegan(ReduceRequest request, Responder<Empty> responder) {
    Aggregation aggregation =
        aggregationsByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
    if (aggregation != null) {
      aggregation.roundBegan(request.getRound());
    }
    responder.reply(Empty.getDefaultInstance());
  }

  public void slice(SliceRequest request, Responder<SliceReply> responder) {
    Aggregation aggregation = aggregationsById.get(request.getSeal().getAggregation());
    if (aggregation == null) {
      responder.reply(SliceReply.getDefaultInstance());
    } else {
      aggregation.slice(request, responder);
    }
  }

  private void consider(Query query, CollectRequest request, Responder<CollectReply> responder) {
    Appointments appointments = context.appointments();
    if (!appointments.agreesOnCells(query)
        || !appointments.isRoot(
            responder.caller(), query, request.getQuery(), request.getAppointment())) {
      responder.reply(RESIGNED);
    } else if (!FairShare.hasRoom(
        MOST_AGGREGATIONS, size(), () -> heldFor(query.getAskingSite()))) {
      responder.putOff();
    } else {
      start(Precedence.assign(query, request.getPrecedence()), request, responder);
    }
  }

  private void start(Query query, CollectRequest request, Responder<CollectReply> responder) {
    Attempt attempt = new Attempt(responder.caller(), request.getAttempt());
    long id = context.loop().random().nextLong();
    Runnable forget =
        () -> {
          aggregationsByAttempt.remove(attempt);
          aggregationsById.remove(id);
        };
    Aggregation aggregation =
        new Aggregation(
            context, id, query, attempt.root(), aged(request, responder.ageMillis()), forget);
    aggregationsByAttempt.put(attempt, aggregation);
    aggregationsById.put(id, aggregation);
    aggregation.collect(request, responder);
    aggregation.start();
  }

  private long heldFor(String asker) {
    return aggregationsById.values().stream()
        .filter(aggregation -> aggregation.asker().equals(asker))
        .count();
  }

  private static CollectRequest aged(CollectRequest request, long ageMillis) {
    return request.toBuilder()
        .setSealWithinMillis(request.getSealWithinMillis() - ageMillis)
        .build();
  }
}
