package org.muster.protocol.dataflow;

import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.muster.core.identity.Notary;
import org.muster.core.query.Outcome;
import org.muster.core.query.Query;
import org.muster.core.query.Receipt;
import org.muster.protocol.dataflow.admission.Admission;
import org.muster.protocol.dataflow.admission.Backlogs;
import org.muster.protocol.dataflow.aggregator.Aggregations;
import org.muster.protocol.dataflow.aggregator.Carrier;
import org.muster.protocol.dataflow.asking.Asking;
import org.muster.protocol.dataflow.asking.PlannedQuestion;
import org.muster.protocol.dataflow.contributor.Contributor;
import org.muster.protocol.dataflow.engine.AnswerCheck;
import org.muster.protocol.dataflow.engine.Archive;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.role.Context;
import org.muster.protocol.dataflow.role.Counters;
import org.muster.protocol.dataflow.role.Counters.Counter;
import org.muster.protocol.dataflow.role.Stragglers;
import org.muster.protocol.dataflow.root.Roots;
import org.muster.protocol.dataflow.trust.Appointments;
import org.muster.protocol.dataflow.trust.Attestations;
import org.muster.protocol.dataflow.trust.FailureReports;
import org.muster.protocol.dataflow.trust.QuerySignatures;
import org.muster.protocol.dataflow.wire.Procedures;
import org.muster.protocol.overlay.Calls;
import org.muster.protocol.overlay.Overlay;
import org.muster.protocol.overlay.RosterSync;

/** One peer's part in all queries. It takes up whichever role it is called to. */
public final class Dataflow {
  private final Context context;
  private final AnswerCheck answerCheck;
  private final Archive archive;
  private final Roots roots;
  private final Aggregations aggregations;
  private final Contributor contributor;

  public Dataflow(
      Overlay overlay,
      Notary notary,
      Engine engine,
      Archive archive,
      AnswerCheck answerCheck,
      RosterSync rosterSync,
      BooleanSupplier knowsItsCell) {
    Backlogs backlogs = new Backlogs(overlay, engine);
    this.context =
        new Context(
            overlay,
            engine,
            new QuerySignatures(overlay, notary, engine.planVersion()),
            new Attestations(overlay, notary),
            new Appointments(overlay),
            new FailureReports(overlay),
            rosterSync,
            backlogs,
            new Admission(overlay, backlogs),
            new Stragglers(overlay),
            new Counters(),
            new HashSet<>());
    this.answerCheck = answerCheck;
    this.archive = archive;
    this.roots = new Roots(context, archive, knowsItsCell);
    this.aggregations = new Aggregations(context, knowsItsCell);
    this.contributor = new Contributor(context);
    Calls calls = overlay.calls();
    calls.serve(Procedures.RUN, roots::run);
    calls.serve(Procedures.COLLECT, aggregations::collect);
    calls.serve(Procedures.CONTRIBUTE, contributor::contribute);
    calls.serve(Procedures.CARRY, new Carrier(context)::carry);
    calls.serve(Procedures.PROMISE, roots::promised);
    calls.serve(Procedures.REDUCE, aggregations::reduce);
    calls.serve(Procedures.ROUND, aggregations::roundBegan);
    calls.serve(Procedures.SLICE, aggregations::slice);
    calls.serve(Procedures.PROGRESS, roots::progress);
    calls.serve(Procedures.BUSY, backlogs::heard);
    calls.serve(Procedures.ENDED, context.admission()::heardOfEnd);
  }

  /** For a queue outside the dataflow that queries wait in. */
  public void countBacklog(LongSupplier millis) {
    context.backlogs().countAlso(millis);
  }

  /** The log is given the sites' signatures behind each seal that this peer makes. */
  public void keepReceiptsWith(BiConsumer<Query, List<Receipt>> log) {
    context.attestations().keepReceiptsWith(log);
  }

  /** The outcome of a question that is not worth planning, since the pact is flooded. */
  public Optional<Outcome> turnAway(long remainingMillis) {
    if (context.admission().hasRoom(remainingMillis)) {
      return Optional.empty();
    }
    context.counters().add(Counter.QUERIES_TURNED_AWAY, 1);
    return Optional.of(Roots.OVERLOADED);
  }

  /** Gives an outcome within half a second of the remaining time, unless it is cancelled. */
  public Asking ask(PlannedQuestion question, long remainingMillis, Consumer<Outcome> done) {
    Asking asking = new Asking(context, answerCheck, archive, question, remainingMillis, done);
    asking.start();
    return asking;
  }

  /**
   * Totals since the start, and with names that end in "_held", the query state that is here now.
   */
  public SortedMap<String, Long> counters() {
    SortedMap<String, Long> counters = context.counters().byName();
    counters.put("roots_held", (long) roots.size());
    counters.put("aggregations_held", (long) aggregations.size());
    counters.put("contributions_held", (long) contributor.size());
    return counters;
  }
}
