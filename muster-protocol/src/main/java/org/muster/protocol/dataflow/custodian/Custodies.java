package org.muster.protocol.dataflow.custodian;

import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.protocol.dataflow.context.Appointments;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;

/** What this peer holds as a custodian: one {@link Custody} for each attempt at a query. */
public final class Custodies {
  private static final int MOST_CUSTODIES = 2_048;

  private static final CollectReply RESIGNED =
      CollectReply.newBuilder().setResigned("This peer cannot take the query.").build();
  private static final CollectReply OUTDATED = CollectReply.newBuilder().setOutdated(true).build();

  /**
   * Every aggregator knows the number, so only together with the caller does it name an attempt.
   */
  private record Attempt(String root, long number) {}

  private final Context context;
  private final BooleanSupplier knowsItsCell;
  private final Map<Attempt, Custody> custodiesByAttempt = new HashMap<>();
  private final Map<Long, Custody> custodiesById = new HashMap<>();

  public Custodies(Context context, BooleanSupplier knowsItsCell) {
    this.context = context;
    this.knowsItsCell = knowsItsCell;
  }

  public int size() {
    return custodiesByAttempt.size();
  }

  public void collect(CollectRequest request, Responder<CollectReply> responder) {
    Custody known = custodiesByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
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
    Custody custody = custodiesByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
    if (custody == null) {
      responder.reply(ReduceReply.getDefaultInstance());
    } else {
      custody.reduce(request, responder);
    }
  }

  public void roundBegan(ReduceRequest request, Responder<Empty> responder) {
    Custody custody = custodiesByAttempt.get(new Attempt(responder.caller(), request.getAttempt()));
    if (custody != null) {
      custody.roundBegan(request.getRound());
    }
    responder.reply(Empty.getDefaultInstance());
  }

  public void slice(SliceRequest request, Responder<SliceReply> responder) {
    Custody custody = custodiesById.get(request.getSeal().getCustody());
    if (custody == null) {
      responder.reply(SliceReply.getDefaultInstance());
    } else {
      custody.slice(request, responder);
    }
  }

  private void consider(Query query, CollectRequest request, Responder<CollectReply> responder) {
    Appointments appointments = context.appointments();
    if (!appointments.agreesOnCells(query)
        || !appointments.isRoot(
            responder.caller(), query, request.getQuery(), request.getAppointment())) {
      responder.reply(RESIGNED);
    } else if (!FairShare.hasRoom(MOST_CUSTODIES, size(), () -> heldFor(query.getAskingSite()))) {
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
          custodiesByAttempt.remove(attempt);
          custodiesById.remove(id);
        };
    Custody custody =
        new Custody(
            context, id, query, attempt.root(), aged(request, responder.ageMillis()), forget);
    custodiesByAttempt.put(attempt, custody);
    custodiesById.put(id, custody);
    custody.collect(request, responder);
    custody.start();
  }

  private long heldFor(String asker) {
    return custodiesById.values().stream().filter(custody -> custody.asker().equals(asker)).count();
  }

  private static CollectRequest aged(CollectRequest request, long ageMillis) {
    return request.toBuilder()
        .setSealWithinMillis(request.getSealWithinMillis() - ageMillis)
        .build();
  }
}
