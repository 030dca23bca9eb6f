package org.muster.protocol.query.root;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.muster.core.query.Outcome;
import org.muster.core.query.Precedence;
import org.muster.core.query.Progress;
import org.muster.core.query.Query;
import org.muster.core.query.Standing;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.overlay.FairShare;
import org.muster.protocol.overlay.Responder;
import org.muster.protocol.overlay.SessionResponder;
import org.muster.protocol.query.engine.Archive;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Counters.Counter;
import org.muster.protocol.query.wire.Charges;
import org.muster.protocol.query.wire.ProgressRequest;
import org.muster.protocol.query.wire.QueryResult;
import org.muster.protocol.query.wire.RootReport;
import org.muster.protocol.query.wire.RunRequest;
import org.muster.protocol.scheduling.Timetable;

/** The queries that this peer leads. It decides whether to take one on, and passes calls to it. */
public final class Roots {
  private static final int MOST_ROOTS = 512;

  /** How long an answer is held beyond all the time that its query had. */
  private static final long ANSWER_GRACE_MILLIS = 5_000;

  private static final Outcome UNSOUND_QUERY =
      new QueryResult.Failed("The query is malformed, or not signed by a member.").encode();

  private static final Outcome OUTDATED = new RootReport.Resigned(true).encode();

  public static final QueryResult.Overloaded OVERLOADED =
      new QueryResult.Overloaded(
          "The pact has more queries than it can finish by this deadline. Try again shortly.");

  private final Context context;
  private final Archive archive;
  private final BooleanSupplier caughtUp;

  /**
   * By key and asking site. Every member learns a query's key, and could use it for one of its own.
   */
  private final Table<Long, String, Root> rootsByKey = HashBasedTable.create();

  public Roots(Context context, Archive archive, BooleanSupplier caughtUp) {
    this.context = context;
    this.caughtUp = caughtUp;
    this.archive = archive;
  }

  public int size() {
    return rootsByKey.size();
  }

  public void run(RunRequest request, SessionResponder<RunRequest, Outcome> responder) {
    context
        .signatures()
        .open(request.getQuery(), responder, UNSOUND_QUERY, OUTDATED)
        .ifPresent(query -> consider(query, aged(request, responder.ageMillis()), responder));
  }

  public void progress(ProgressRequest request, Responder<Progress> responder) {
    Root root = rootsByKey.get(request.getKey(), responder.caller());
    if (root == null) {
      responder.putOff();
    } else {
      responder.reply(root.progress());
    }
  }

  private void consider(
      Query query, RunRequest request, SessionResponder<RunRequest, Outcome> responder) {

    String asker = query.getAskingSite();
    Optional<Query> admitted = context.queries().admit(query);
    if (!responder.caller().equals(asker)) {
      responder.reply(UNSOUND_QUERY);

    } else if (rootsByKey.contains(query.getKey(), asker)
        || !context.appointments().agreesOnCells(query)) {
      responder.putOff();
    } else if ((!caughtUp.getAsBoolean() || context.overlay().diskStalls().mustGiveUpRoles())
        && !query.getAskingSite().equals(context.overlay().self())) {
      // After a lost disk its roster may lack most members, whom its refusal would not name.
      // The asking peer is the last resort, so it cannot pass its own query on.
      responder.reply(new RootReport.Resigned(false).encode());

    } else if (admitted.isEmpty()
        || !FairShare.hasRoom(MOST_ROOTS, size(), () -> rootsByKey.column(asker).size())) {
      context.counters().add(Counter.QUERIES_TURNED_AWAY, 1);
      responder.reply(OVERLOADED.encode());
    } else {
      long place =
          Precedence.at(context.loop().wallClock(), request.getRemainingMillis(), query.getPlan());
      start(Precedence.assign(admitted.get(), place), request, responder);
    }
  }

  private void start(
      Query query, RunRequest request, SessionResponder<RunRequest, Outcome> responder) {
    long key = query.getKey();
    Scope answer = new Scope();
    Cancellable room = context.queries().hold(query);
    Charges charges = new Charges();
    Root root =
        new Root(
            context,
            archive,
            query,
            request,
            charges,
            report -> {
              if (report instanceof RootReport.Resigned) {
                room.cancel();
                rootsByKey.remove(key, query.getAskingSite());
                responder.reply(with(charges, report.encode()));
              } else {
                // As a report it is sent again if it is lost, for as long as the asker wants it.

                responder.report(
                    with(
                        charges,
                        report instanceof QueryResult.Answered answered
                            ? held(answered, request, responder, answer)
                            : report.encode()));
              }
            });
    rootsByKey.put(key, query.getAskingSite(), root);
    responder.onEnded(
        () -> {
          answer.cancel();
          room.cancel();
          rootsByKey.row(key).remove(query.getAskingSite(), root);
          if (!root.hasEnded()) {
            root.cancel();
          }
        });
    responder.report(
        new RootReport.Running(Optional.empty(), false, Standing.getDefaultInstance()).encode());
    root.start();
  }

  /**
   * Holds an answer until the scope is cancelled or the asker's time is up, and gives its report.
   */
  private Outcome held(
      QueryResult.Answered answered,
      RunRequest request,
      Responder<Outcome> responder,
      Scope scope) {
    scope.add(context.transfers().results().charge(answered.encode().getSerializedSize()));
    long millis = Math.clamp(request.getRemainingMillis(), 0, Timetable.LONGEST_MILLIS);
    scope.add(context.loop().schedule(millis + ANSWER_GRACE_MILLIS, responder::putOff));
    return answered.withAnswer(archive.offer(answered.answer(), scope)).encode();
  }

  private static Outcome with(Charges charges, Outcome outcome) {
    return charges.isEmpty() ? outcome : outcome.toBuilder().setCharge(charges.tell()).build();
  }

  private static RunRequest aged(RunRequest request, long ageMillis) {
    return request.toBuilder().setRemainingMillis(request.getRemainingMillis() - ageMillis).build();
  }
}
