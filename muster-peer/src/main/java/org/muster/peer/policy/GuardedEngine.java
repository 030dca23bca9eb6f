package org.muster.peer.policy;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Layout;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.core.runtime.Scope;
import org.muster.protocol.dataflow.engine.Computed;
import org.muster.protocol.dataflow.engine.ContributionFilter;
import org.muster.protocol.dataflow.engine.Engine;
import org.muster.protocol.dataflow.engine.Merged;
import org.muster.protocol.dataflow.engine.Submission;

/**
 * An engine whose contributions obey the site's policy.
 *
 * <p>Its other steps work on rows that other sites have released for a plan, on the understanding
 * that the asker gets only that plan's result. So it keeps their values out of error messages, and
 * withholds a result that is longer than was announced.
 */
public final class GuardedEngine extends ContributionFilter {
  /** Runs a plan on the site's logs. */
  public interface Scanner {
    /**
     * Computes this site's part of a query.
     *
     * @param started called on any thread, when the work has left the queue
     */
    Cancellable contribute(Query query, Runnable started, Consumer<Contribution> done);
  }

  private final Loop loop;
  private final Scanner scanner;
  private final PolicyLedger ledger;
  private final Predicate<String> mayAggregateOwnQueries;

  /**
   * @param mayAggregateOwnQueries whether a site may be sent the rows for its own queries at the
   *     price of their results. Any other asker pays for all the rows that it is sent
   */
  public GuardedEngine(
      Loop loop,
      Engine engine,
      Scanner scanner,
      PolicyLedger ledger,
      Predicate<String> mayAggregateOwnQueries) {
    super(engine);
    this.loop = loop;
    this.scanner = scanner;
    this.ledger = ledger;
    this.mayAggregateOwnQueries = mayAggregateOwnQueries;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    Examination examination = new Examination(loop, ledger, query, done);
    examination.begin(scanner);
    return examination;
  }

  @Override
  public void release(
      Query query, Contribution.Rows rows, String recipient, Consumer<Boolean> done) {
    boolean isShownToAsker =
        recipient.equals(query.getAskingSite()) && !mayAggregateOwnQueries.test(recipient);
    ledger.recordCopy(query, rows.getBundle(), recipient, isShownToAsker, done);
  }

  @Override
  public Cancellable merge(
      Query query, List<Submission> submissions, Consumer<Computed<Merged>> done) {

    return engine.merge(query, submissions, censoring(done));
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return engine.split(query, merged, layout, censoring(done));
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> blocks,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    return engine.reduce(query, stage, blocks, layout, censoring(done));
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> blocks, Consumer<Computed<ByteString>> done) {
    int announced = query.getTerms().getAnnouncedRows();
    Scope scope = new Scope();
    Consumer<Computed<ByteString>> counting =
        computed -> {
          if (announced > 0 && computed instanceof Computed.Value(ByteString rows)) {
            loop.compute(
                () -> AnnouncedRows.excess(rows, announced),
                excess -> {
                  if (!scope.isCancelled()) {
                    done.accept(
                        excess.isEmpty() ? computed : new Computed.QueryFault<>(excess.get()));
                  }
                });
          } else {
            done.accept(computed);
          }
        };
    scope.add(engine.finish(query, blocks, censoring(counting)));
    return scope;
  }

  private <T> Consumer<Computed<T>> censoring(Consumer<Computed<T>> done) {
    Policy policy = ledger.policy();
    return computed ->
        done.accept(
            switch (computed) {
              case Computed.Value<T> _ -> computed;
              case Computed.QueryFault<T>(String message) ->
                  new Computed.QueryFault<>(policy.shown(message));
              case Computed.PeerFault<T> _ ->
                  policy.quotesData()
                      ? computed
                      : new Computed.PeerFault<>("It could not do the work.");
            });
  }
}
