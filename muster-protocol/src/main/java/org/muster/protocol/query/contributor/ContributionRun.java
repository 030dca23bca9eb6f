package org.muster.protocol.query.contributor;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.muster.core.execution.Computed;
import org.muster.core.execution.Engine;
import org.muster.core.query.Contribution;
import org.muster.core.query.MissingSite.Reason;
import org.muster.core.query.Precedence;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Scope;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.protocol.query.role.Context;
import org.muster.protocol.query.role.Trace;

/**
 * Takes one contribution through its steps, which stand here in their order: await the lists, await
 * a turn, be admitted and logged, scan, hold, await a train, hash, await the witnesses, be released
 * and logged, and sign.
 */
final class ContributionRun implements Cancellable {
  /**
   * A signed contribution, what must be asked before each copy of its rows leaves, and what the
   * asker is to be told that it has paid.
   */
  record Result(Contribution contribution, SitePolicy.Permit permit, Supplier<Float> charge) {}

  private final Context context;
  private final Witnesses witnesses;
  private final SiteQueue.Turn turn;
  private final Trains trains;
  private final Query query;
  private final Supplier<List<String>> aggregators;
  private final Map<String, String> checkers;
  private final Consumer<Result> done;
  private final SitePolicy.Check check;
  private final Trace trace;
  private final Scope scope = new Scope();

  /** The query with its lists' contents, until the engine has it. */
  private Query withLists;

  /**
   * @param aggregators gives those that wait for the contribution just then
   * @param checkers the checker of each aggregator that has asked so far
   * @param done is not called before {@link #start} returns
   */
  ContributionRun(
      Context context,
      Witnesses witnesses,
      SiteQueue queue,
      Trains trains,
      Query query,
      Supplier<List<String>> aggregators,
      Map<String, String> checkers,
      Consumer<Result> done) {
    this.context = context;
    this.witnesses = witnesses;
    this.turn = queue.turnAt(Place.of(query));
    this.trains = trains;
    this.query = query;
    this.aggregators = aggregators;
    this.checkers = checkers;
    this.done = done;
    trace = new Trace(context, query);
    withLists = query;
    check = context.policy().check(query, this::scan, this::finish);
  }

  void start(long requestedAt) {
    trace.mark("requested", requestedAt);
    scope.add(trace::end);
    scope.add(context.lists().withContents(query, this::awaitTurn, this::lackLists));
  }

  private void lackLists() {
    boolean hadRoom =
        query.getPlan().getListsList().stream().allMatch(context.lists()::hasPlaceFor);
    finish(absent(hadRoom ? Reason.FAILED : Reason.OVERLOADED));
  }

  private Cancellable awaitTurn(Query full) {
    turn.await(() -> scope.add(admit(full)));
    return turn;
  }

  private Cancellable admit(Query full) {
    if (!witnesses.mayBeCounted()) {
      return context.loop().schedule(0, () -> finish(absent(Reason.RECOVERING)));
    }
    trace.mark("seated");
    withLists = full;
    // Until the witnesses have a new batch, queries that follow closely read the snapshot before.
    witnesses.announce();
    check.begin();
    return check;
  }

  private void scan() {
    trace.mark("admitted");
    Engine.Attempts attempts =
        new Engine.Attempts() {
          @Override
          public void started() {
            check.attempts().started();
            turn.begin();
            trace.mark("scanning");
          }

          @Override
          public void stopped() {
            check.attempts().stopped();
          }
        };
    Cancellable expected = trains.expectResult();
    scope.add(expected);
    Consumer<Contribution> scanned =
        computed -> {
          expected.cancel();
          hold(computed);
        };
    scope.add(
        context.engine().contribute(withLists, witnesses.confirmedSequence(), attempts, scanned));
    withLists = query;
  }

  /** Rows for which neither the heap nor the disk has room are given up. */
  private void hold(Contribution computed) {
    trace.mark("scanned");
    check.workEnded();
    turn.cancel();
    if (!computed.hasRows()) {
      finish(check.withoutRows(computed));
      return;
    }
    Contribution.Rows rows = computed.getRows();
    scope.add(
        context
            .transfers()
            .hold(
                query,
                List.of(rows.getBundle()),
                orAbsent(
                    Reason.OVERLOADED,
                    held -> awaitTrain(rows.toBuilder().setBundle(held).build()))));
  }

  private void awaitTrain(Contribution.Rows rows) {
    scope.add(trains.release(Precedence.of(query), () -> hash(rows)));
  }

  private void hash(Contribution.Rows rows) {
    context
        .transfers()
        .digest(
            List.of(rows.getBundle()),
            orAbsent(Reason.FAILED, digest -> awaitWitnesses(rows, digest)));
  }

  /** An answer confirms a snapshot just as an acknowledgement does. */
  private void awaitWitnesses(Contribution.Rows rows, ByteString digest) {
    witnesses.whenNoted(rows.getSnapshot().getSequence(), () -> release(rows, digest));
  }

  private void release(Contribution.Rows rows, ByteString digest) {
    if (scope.isCancelled()) {
      return;
    }
    if (witnesses.mayBeCounted()) {
      check
          .release(rows, digest, aggregators.get(), checkers)
          .ifPresent(permit -> sign(rows, digest, permit));
    } else {
      finish(check.withoutRows(absent(Reason.RECOVERING)));
    }
  }

  private void sign(Contribution.Rows rows, ByteString digest, SitePolicy.Permit permit) {
    trace.mark("released");
    Contribution.Rows signed = context.attestations().signed(query, rows, digest);
    finish(Contribution.newBuilder().setRows(signed).build(), permit);
  }

  private void finish(Contribution absenceOrFailure) {
    finish(context.failures().signed(query, absenceOrFailure), SitePolicy.Permit.NONE);
  }

  /** The rows stay counted until their deliveries count them. */
  private void finish(Contribution contribution, SitePolicy.Permit permit) {
    Supplier<Float> charge = query.getTerms().getMetered() ? check::chargedShare : () -> 0f;
    done.accept(new Result(contribution, permit, charge));
    cancel();
  }

  @Override
  public void cancel() {
    scope.cancel();
    withLists = query;
  }

  /** Goes on with a step's one value, unless the step has failed or nobody waits any more. */
  private <T> Consumer<Computed<List<T>>> orAbsent(Reason reason, Consumer<T> next) {
    return computed -> {
      if (scope.isCancelled()) {
        return;
      }
      if (computed instanceof Computed.Value(List<T> values)) {
        next.accept(values.getFirst());
      } else {
        finish(check.withoutRows(absent(reason)));
      }
    };
  }

  static Contribution absent(Reason reason) {
    return Contribution.newBuilder().setAbsent(reason).build();
  }
}
