package org.muster.protocol.dataflow.custodian;

import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.Responder;

/** What this peer holds as a custodian: one {@link Custody} for each attempt at a query. */
public final class Custodies {
  private static final int MOST_CUSTODIES = 2_048;

  private static final CollectReply RESIGNED =
      CollectReply.newBuilder().setResigned("This peer cannot take the query.").build();
  private static final CollectReply OUTDATED = CollectReply.newBuilder().setOutdated(true).build();

  private final Context context;
  private final BooleanSupplier knowsItsCell;
  private final Map<Long, Custody> custodiesByAttempt = new HashMap<>();

  public Custodies(Context context, BooleanSupplier knowsItsCell) {
    this.context = context;
    this.knowsItsCell = knowsItsCell;
  }

  public int size() {
    return custodiesByAttempt.size();
  }

  public void collect(CollectRequest request, Responder<CollectReply> responder) {
    long attempt = request.getAttempt();
    Custody known = custodiesByAttempt.get(attempt);
    if (known != null) {
      known.collect(request, responder);
    } else if (!knowsItsCell.getAsBoolean()) {
      // It would leave out the sites that joined its cell while it was away, and wait for the dead.
      responder.reply(RESIGNED);
    } else if (custodiesByAttempt.size() >= MOST_CUSTODIES) {
      responder.putOff();
    } else {
      context
          .signatures()
          .open(request.getQuery(), responder, RESIGNED, OUTDATED)
          .ifPresent(
              query -> {
                Custody custody =
                    new Custody(
                        context,
                        query,
                        responder.caller(),
                        aged(request, responder.ageMillis()),
                        () -> custodiesByAttempt.remove(attempt));
                custodiesByAttempt.put(attempt, custody);
                custody.collect(request, responder);
                custody.start();
              });
    }
  }

  public void reduce(ReduceRequest request, Responder<ReduceReply> responder) {
    Custody custody = custodiesByAttempt.get(request.getAttempt());
    if (custody == null) {
      responder.reply(ReduceReply.getDefaultInstance());
    } else {
      custody.reduce(request, responder);
    }
  }

  public void slice(SliceRequest request, Responder<SliceReply> responder) {
    Custody custody = custodiesByAttempt.get(request.getAttempt());
    if (custody == null) {
      responder.reply(SliceReply.getDefaultInstance());
    } else {
      custody.slice(request, responder);
    }
  }

  private static CollectRequest aged(CollectRequest request, long ageMillis) {
    return request.toBuilder()
        .setSealWithinMillis(request.getSealWithinMillis() - ageMillis)
        .build();
  }
}
