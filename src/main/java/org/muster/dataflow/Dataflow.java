package org.muster.dataflow;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.muster.dataflow.Counters.Counter;
import org.muster.dataflow.wire.CollectReply;
import org.muster.dataflow.wire.CollectRequest;
import org.muster.dataflow.wire.ProgressRequest;
import org.muster.dataflow.wire.ReduceReply;
import org.muster.dataflow.wire.ReduceRequest;
import org.muster.dataflow.wire.RunRequest;
import org.muster.dataflow.wire.SliceReply;
import org.muster.dataflow.wire.SliceRequest;
import org.muster.identity.Notary;
import org.muster.overlay.Calls;
import org.muster.overlay.Overlay;
import org.muster.overlay.Responder;
import org.muster.query.Outcome;
import org.muster.query.Progress;
import org.muster.query.Query;
import org.muster.query.Receipt;

/** One peer's part in all queries. It takes up whichever role it is called to. */
public final class Dataflow {
  private static final int MOST_ROOTS = 512;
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
  private final BooleanSupplier rosterIsCurrent;
  private final Contributor contributor;
  private final Map<Long, Root> rootsByKey = new HashMap<>();
  private final Map<Long, Custody> custodiesByAttempt = new HashMap<>();

  public Dataflow(
      Overlay overlay,
      Notary notary,
      Engine engine,
      Archive archive,
      BooleanSupplier rosterIsCurrent) {
    this.rosterIsCurrent = rosterIsCurrent;
    this.context =
        new Context(
            overlay,
            engine,
            new QuerySignatures(overlay, notary),
            new Attestations(overlay, notary),
            new Admission(overlay, engine),
            new Counters());
    this.archive = archive;
    this.contributor = new Contributor(context);
    Calls calls = overlay.calls();
    calls.serve(Procedures.RUN, this::run);
    calls.serve(Procedures.COLLECT, this::collect);
    calls.serve(Procedures.CONTRIBUTE, contributor::contribute);
    calls.serve(Procedures.REDUCE, this::reduce);
    calls.serve(Procedures.SLICE, this::slice);
    calls.serve(Procedures.PROGRESS, this::progress);
    calls.serve(Procedures.BUSY, context.admission()::heard);
  }

  /** The keeper is given the sites' signatures behind each seal that this peer makes. */
  public void keepReceiptsWith(BiConsumer<Query, List<Receipt>> keeper) {
    context.attestations().keepReceiptsWith(keeper);
  }

  /** Gives an outcome within half a second of the remaining time, unless it is cancelled. */
  public Asking ask(Question question, long remainingMillis, Consumer<Outcome> done) {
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
        .ifPresent(query -> run(query, request, responder));
  }

  private void run(Query query, RunRequest request, Responder<Outcome> responder) {
    long key = query.getKey();
    if (!responder.caller().equals(query.getAskingSite())) {
      responder.reply(UNSOUND_QUERY);
    } else if (rootsByKey.containsKey(key)) {
      responder.putOff();
    } else if (rootsByKey.size() >= MOST_ROOTS
        || !context.admission().admits(query.getTerms(), request.getRemainingMillis())) {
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
                responder.reply(outcome);
              });
      rootsByKey.put(key, root);
      responder.onAbandoned(
          () -> {
            rootsByKey.remove(key);
            root.cancel();
          });
      root.start();
    }
  }

  private void collect(CollectRequest request, Responder<CollectReply> responder) {
    long attempt = request.getAttempt();
    Custody known = custodiesByAttempt.get(attempt);
    if (known != null) {
      known.collect(request, responder);
    } else if (!rosterIsCurrent.getAsBoolean()) {
      // It would leave out the sites that joined its cell while it was away.
      responder.reply(RESIGNED);
    } else if (!Passes.isIntact(request.getPass())) {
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
                        Passes.queryFor(query, request.getPass()),
                        attempt,
                        () -> custodyEnded(attempt));
                context.admission().turnover().opened(attempt);
                custodiesByAttempt.put(attempt, custody);
                custody.collect(request, responder);
                custody.start(request);
              });
    }
  }

  private void custodyEnded(long attempt) {
    custodiesByAttempt.remove(attempt);
    context.admission().turnover().ended(attempt);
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
