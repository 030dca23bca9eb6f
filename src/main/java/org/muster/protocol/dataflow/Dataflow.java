package org.muster.protocol.dataflow;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.muster.core.identity.Notary;
import org.muster.core.query.Outcome;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.protocol.dataflow.admission.Admission;
import org.muster.protocol.dataflow.admission.Backlogs;
import org.muster.protocol.dataflow.asking.Asking;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.protocol.dataflow.context.Attestations;
import org.muster.protocol.dataflow.context.Context;
import org.muster.protocol.dataflow.context.Counters;
import org.muster.protocol.dataflow.context.Counters.Counter;
import org.muster.protocol.dataflow.context.QuerySignatures;
import org.muster.protocol.dataflow.context.Stragglers;
import org.muster.protocol.dataflow.contributor.Contributor;
import org.muster.protocol.dataflow.custodian.Carrier;
import org.muster.protocol.dataflow.custodian.Custody;
import org.muster.protocol.dataflow.root.Root;
import org.muster.protocol.dataflow.rules.Procedures;
import org.muster.protocol.dataflow.seams.Archive;
import org.muster.protocol.dataflow.seams.Engine;
import org.muster.protocol.dataflow.wire.CollectReply;
import org.muster.protocol.dataflow.wire.CollectRequest;
import org.muster.protocol.dataflow.wire.ProgressRequest;
import org.muster.protocol.dataflow.wire.Promise;
import org.muster.protocol.dataflow.wire.ReduceReply;
import org.muster.protocol.dataflow.wire.ReduceRequest;
import org.muster.protocol.dataflow.wire.RunRequest;
import org.muster.protocol.dataflow.wire.SliceReply;
import org.muster.protocol.dataflow.wire.SliceRequest;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SoftTable;

/** One peer's part in all queries. It takes up whichever role it is called to. */
public final class Dataflow {
  private static final int MOST_ROOTS = 512;
  private static final long OUTCOME_KEPT_MILLIS = 8_000;
  private static final int MOST_CUSTODIES = 2_048;

  private static final Outcome UNSOUND_QUERY =
      Outcome.newBuilder().setFailure("The query is malformed, or not signed by a member.").build();

  private static final Outcome OVERLOADED =
      Outcome.newBuilder()
          .setOverloaded(
              "The pact has more queries than it can finish by this deadline. Try again shortly.")
          .build();

  private static final CollectReply RESIGNED =
      CollectReply.newBuilder().setResigned("This peer cannot take the query.").build();

  private final Context context;
  private final Archive archive;
  private final BooleanSupplier knowsItsCell;
  private final Contributor contributor;

  /** By signature. If a reply is lost, running the query again would often be too late. */
  private final SoftTable<ByteString, Outcome> outcomes;

  private final Map<Long, Root> rootsByKey = new HashMap<>();
  private final Map<Long, Custody> custodiesByAttempt = new HashMap<>();

  public Dataflow(
      Overlay overlay,
      Notary notary,
      Engine engine,
      Archive archive,
      BooleanSupplier knowsItsCell) {
    this.knowsItsCell = knowsItsCell;
    Backlogs backlogs = new Backlogs(overlay, engine);
    this.context =
        new Context(
            overlay,
            engine,
            new QuerySignatures(overlay, notary),
            new Attestations(overlay, notary),
            backlogs,
            new Admission(overlay, backlogs),
            new Stragglers(overlay),
            new Counters(),
            new HashSet<>());
    this.archive = archive;
    this.outcomes = new SoftTable<>(overlay.loop(), _ -> {});
    this.contributor = new Contributor(context);
    Calls calls = overlay.calls();
    calls.serve(Procedures.RUN, this::run);
    calls.serve(Procedures.COLLECT, this::collect);
    calls.serve(Procedures.CONTRIBUTE, contributor::contribute);
    calls.serve(Procedures.CARRY, new Carrier(context)::carry);
    calls.serve(Procedures.PROMISE, this::promised);
    calls.serve(Procedures.REDUCE, this::reduce);
    calls.serve(Procedures.SLICE, this::slice);
    calls.serve(Procedures.PROGRESS, this::progress);
    calls.serve(Procedures.BUSY, backlogs::heard);
    calls.serve(Procedures.ENDED, context.admission()::heardOfEnd);
  }

  /** For a queue outside the dataflow that queries wait in. */
  public void countBacklog(LongSupplier millis) {
    context.backlogs().countAlso(millis);
  }

  /** The keeper is given the sites' signatures behind each seal that this peer makes. */
  public void keepReceiptsWith(BiConsumer<Query, List<Receipt>> keeper) {
    context.attestations().keepReceiptsWith(keeper);
  }

  /** The outcome of a question that is not worth planning, since the pact is flooded. */
  public Optional<Outcome> turnAway(long remainingMillis) {
    if (context.admission().hasRoom(remainingMillis)) {
      return Optional.empty();
    }
    context.counters().add(Counter.QUERIES_TURNED_AWAY, 1);
    return Optional.of(OVERLOADED);
  }

  /** Gives an outcome within half a second of the remaining time, unless it is cancelled. */
  public Asking ask(PlannedQuestion question, long remainingMillis, Consumer<Outcome> done) {
    Asking asking = new Asking(context, question, remainingMillis, done);
    asking.start();
    return asking;
  }

  /**
   * Totals since the start, and with names that end in "_held", the query state that is here now.
   */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> counters = context.counters().byName();
    counters.put("roots_held", (long) rootsByKey.size());
    counters.put("custodies_held", (long) custodiesByAttempt.size());
    counters.put("contributions_held", (long) contributor.size());
    return counters;
  }

  private void run(RunRequest request, Responder<Outcome> responder) {
    context
        .signatures()
        .open(request.getQuery(), responder, UNSOUND_QUERY)
        .ifPresent(query -> run(query, aged(request, responder.ageMillis()), responder));
  }

  private static RunRequest aged(RunRequest request, long ageMillis) {
    return request.toBuilder().setRemainingMillis(request.getRemainingMillis() - ageMillis).build();
  }

  private static CollectRequest aged(CollectRequest request, long ageMillis) {
    return request.toBuilder()
        .setSealWithinMillis(request.getSealWithinMillis() - ageMillis)
        .build();
  }

  private void run(Query query, RunRequest request, Responder<Outcome> responder) {
    long key = query.getKey();
    ByteString signature = request.getQuery().getSignature();
    Outcome known = outcomes.get(signature);
    if (!responder.caller().equals(query.getAskingSite())) {
      responder.reply(UNSOUND_QUERY);
    } else if (known != null && (request.getMayResign() || !known.getRefusal().getResigned())) {
      responder.reply(known);
    } else if (rootsByKey.containsKey(key)) {
      responder.putOff();
    } else if (request.getMayResign()
        && context.admission().isItselfTooFarBehind(request.getRemainingMillis())) {
      responder.reply(Root.RESIGNATION);
    } else if (rootsByKey.size() >= MOST_ROOTS
        || (!request.getResumed()
            && !context.admission().admits(query, request.getRemainingMillis()))) {
      context.counters().add(Counter.QUERIES_TURNED_AWAY, 1);
      responder.reply(OVERLOADED);
    } else {
      Root root =
          new Root(
              context,
              archive,
              query,
              request,
              outcome -> {
                rootsByKey.remove(key);
                if (!outcome.getRefusal().getResigned()) {
                  context.admission().tellOfEnd(query, outcome.hasAnswer());
                }
                if (outcomes.size() < MOST_ROOTS) {
                  outcomes.put(signature, outcome, OUTCOME_KEPT_MILLIS);
                }
                responder.reply(outcome);
              });
      rootsByKey.put(key, root);
      responder.onAbandoned(
          () -> {
            rootsByKey.remove(key);
            root.cancel();
            context.admission().tellOfEnd(query, false);
          });
      root.start();
    }
  }

  private void collect(CollectRequest request, Responder<CollectReply> responder) {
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
          .open(request.getQuery(), responder, RESIGNED)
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

  private void promised(Promise promise, Responder<Empty> sender) {
    Root root = rootsByKey.get(promise.getKey());
    if (root != null) {
      root.promised(sender.caller(), promise.getSeal());
    }
    sender.reply(Empty.getDefaultInstance());
  }

  private void reduce(ReduceRequest request, Responder<ReduceReply> responder) {
    Custody custody = custodiesByAttempt.get(request.getAttempt());
    if (custody == null) {
      responder.reply(ReduceReply.getDefaultInstance());
    } else {
      custody.reduce(request, responder);
    }
  }

  private void slice(SliceRequest request, Responder<SliceReply> responder) {
    Custody custody = custodiesByAttempt.get(request.getAttempt());
    if (custody == null) {
      responder.reply(SliceReply.getDefaultInstance());
    } else {
      custody.slice(request, responder);
    }
  }

  private void progress(ProgressRequest request, Responder<Progress> responder) {
    Root root = rootsByKey.get(request.getKey());
    if (root == null) {
      responder.putOff();
    } else {
      responder.reply(root.progress());
    }
  }
}
