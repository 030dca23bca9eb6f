package org.muster.data.engine;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.muster.core.query.Batch;
import org.muster.core.query.Bundle;
import org.muster.core.query.Cargo;
import org.muster.core.query.Contribution;
import org.muster.core.query.CoveredSite;
import org.muster.core.query.Layout;
import org.muster.core.query.MissingSite;
import org.muster.core.query.Query;
import org.muster.core.runtime.Cancellable;
import org.muster.core.runtime.Loop;
import org.muster.data.engine.duckdb.AddedFunctions;
import org.muster.data.engine.duckdb.Interruption;
import org.muster.data.engine.duckdb.Workspace;
import org.muster.data.engine.rows.QueryException;
import org.muster.data.engine.rows.differences.Differences;
import org.muster.data.engine.rows.differences.Restoration;
import org.muster.data.engine.run.Computation;
import org.muster.data.engine.run.SiteData;
import org.muster.data.store.SiteStore;
import org.muster.data.store.Snapshot;
import org.muster.protocol.dataflow.seams.Computed;
import org.muster.protocol.dataflow.seams.Engine;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One peer's engine. It hands each step to the workers, and says whose fault a failure is. */
public final class DuckDbEngine implements Engine {
  private static final Logger LOG = LoggerFactory.getLogger(DuckDbEngine.class);
  private static final String OVERLOADED = "too much work is waiting";

  private static final String SNAPSHOT_GONE = "This site no longer holds that snapshot.";

  /** As a place in the queue: issued before any real query. */
  private static final Query AHEAD_OF_ALL = Query.getDefaultInstance();

  private interface Step<T> {
    T compute(Computation computation) throws SQLException, IOException;
  }

  private interface Calculation<T> {
    T compute(Workspace workspace, Interruption interruption) throws SQLException, IOException;
  }

  private final Loop loop;
  private final Workers workers;
  private final SiteStore store;
  private final SiteProfile profile;
  private final Set<Connection> equipped = Collections.newSetFromMap(new WeakHashMap<>());

  public DuckDbEngine(Loop loop, Workers workers, SiteStore store, SiteProfile profile) {
    this.loop = loop;
    this.workers = workers;
    this.store = store;
    this.profile = profile;
  }

  @Override
  public Cancellable contribute(Query query, Consumer<Contribution> done) {
    return contribute(query, () -> {}, done);
  }

  /** The same, and calls {@code started} on a worker's thread when the work leaves the queue. */
  public Cancellable contribute(Query query, Runnable started, Consumer<Contribution> done) {
    return submit(
        query,
        computation -> {
          started.run();
          return contribution(query, computation);
        },
        (Computed<Contribution> computed) ->
            done.accept(
                switch (computed) {
                  case Computed.Value(Contribution contribution) -> contribution;
                  case Computed.QueryFault(String message) ->
                      Contribution.newBuilder().setFailure(message).build();
                  case Computed.PeerFault(String message) ->
                      absent(
                          message.equals(OVERLOADED)
                              ? MissingSite.Reason.OVERLOADED
                              : MissingSite.Reason.FAILED);
                }));
  }

  /** Computes a contribution again, from an earlier snapshot. May be called from any thread. */
  public void replay(Query query, CoveredSite earlier, Consumer<Computed<Contribution.Rows>> done) {
    Step<Contribution.Rows> step =
        computation -> {
          Optional<Snapshot> pinned = store.pin(earlier);
          try (Snapshot snapshot = pinned.orElseThrow(() -> new QueryException(SNAPSHOT_GONE))) {
            return rows(snapshot, computation);
          }
        };
    var _ = submit(query, step, done);
  }

  @Override
  public Cancellable merge(Query query, List<Bundle> bundles, Consumer<Computed<Bundle>> done) {
    List<Bundle> copy = List.copyOf(bundles);
    return submit(query, computation -> computation.merge(copy), done);
  }

  @Override
  public Cancellable split(
      Query query, Bundle merged, Layout layout, Consumer<Computed<List<Bundle>>> done) {
    return submit(query, computation -> computation.split(merged, layout), done);
  }

  @Override
  public Cancellable reduce(
      Query query,
      int stage,
      List<Bundle> slices,
      Layout layout,
      Consumer<Computed<List<Bundle>>> done) {
    List<Bundle> copy = List.copyOf(slices);
    return submit(query, computation -> computation.reduce(stage, copy, layout), done);
  }

  @Override
  public Cancellable finish(Query query, List<Bundle> slices, Consumer<Computed<ByteString>> done) {
    List<Bundle> copy = List.copyOf(slices);
    return submit(query, computation -> computation.finish(copy), done);
  }

  @Override
  public Cancellable shrink(List<Cargo> cargoes, Consumer<Computed<List<Cargo>>> done) {
    return queue(AHEAD_OF_ALL, (_, _) -> Differences.shrink(cargoes), done);
  }

  @Override
  public Cancellable restore(List<Cargo> cargoes, Consumer<Computed<List<Batch>>> done) {
    return queue(AHEAD_OF_ALL, (_, _) -> Restoration.restore(cargoes), done);
  }

  @Override
  public long backlogMillis() {
    return workers.backlogMillis();
  }

  private Contribution contribution(Query query, Computation computation)
      throws SQLException, IOException {
    try (Snapshot snapshot = store.pin()) {
      if (isStale(snapshot.covered(), query)) {
        return absent(MissingSite.Reason.STALE);
      }
      return Contribution.newBuilder().setRows(rows(snapshot, computation)).build();
    }
  }

  private Contribution.Rows rows(Snapshot snapshot, Computation computation) throws SQLException {
    equip(snapshot.connection());
    Bundle bundle =
        computation.contribute(
            new SiteData(
                profile.site(),
                profile.kind(),
                profile.region(),
                store,
                snapshot,
                workers.memory()));
    return Contribution.Rows.newBuilder().setSnapshot(snapshot.covered()).setBundle(bundle).build();
  }

  private synchronized void equip(Connection connection) throws SQLException {
    if (equipped.add(connection)) {
      try (Statement statement = connection.createStatement()) {
        statement.execute("SELECT finite(NULL)");
      } catch (SQLException missing) {
        AddedFunctions.register(connection);
      }
    }
  }

  /** A site with no record at all cannot show that it is up to date. */
  private static boolean isStale(CoveredSite snapshot, Query query) {
    return query.getTerms().hasMaxLagMillis()
        && (!snapshot.hasNewestRecordMillis()
            || query.getAsOfMillis() - snapshot.getNewestRecordMillis()
                > query.getTerms().getMaxLagMillis());
  }

  private static Contribution absent(MissingSite.Reason reason) {
    return Contribution.newBuilder().setAbsent(reason).build();
  }

  private <T> Cancellable submit(Query query, Step<T> step, Consumer<Computed<T>> done) {
    return queue(
        query,
        (workspace, interruption) ->
            step.compute(new Computation(query.getPlan(), workspace, interruption)),
        done);
  }

  private <T> Cancellable queue(
      Query query, Calculation<T> calculation, Consumer<Computed<T>> done) {
    Task<T> task = new Task<>(calculation, done);
    Cancellable queued = workers.submit(query, task);
    return () -> {
      task.cancelled = true;
      queued.cancel();
    };
  }

  private final class Task<T> implements Workers.Work {
    private final Calculation<T> calculation;
    private final Consumer<Computed<T>> done;

    /** Only the loop touches it. */
    private boolean cancelled;

    Task(Calculation<T> calculation, Consumer<Computed<T>> done) {
      this.calculation = calculation;
      this.done = done;
    }

    @Override
    public void run(Workspace workspace, Interruption interruption) {
      try {
        deliver(new Computed.Value<>(calculation.compute(workspace, interruption)));
      } catch (QueryException e) {
        deliver(new Computed.QueryFault<>(String.valueOf(e.getMessage())));
      } catch (CancellationException e) {
        deliver(new Computed.PeerFault<>("the work was stopped"));
      } catch (SQLException | IOException | RuntimeException | VirtualMachineError e) {
        LOG.warn("{} could not do its part of a query: {}", profile.site(), e.toString());
        LOG.debug("The failure in full", e);
        // After some errors a database refuses all further statements.
        workspace.close();
        deliver(new Computed.PeerFault<>(e.toString()));
      }
    }

    @Override
    public void shed() {
      deliver(new Computed.PeerFault<>(OVERLOADED));
    }

    private void deliver(Computed<T> computed) {
      loop.execute(
          () -> {
            if (!cancelled) {
              done.accept(computed);
            }
          });
    }
  }
}
