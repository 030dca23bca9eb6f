package org.muster.engine;

import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.memory.NoRoomException;
import org.muster.core.runtime.Loop;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.JobMemory;
import org.muster.engine.rows.QueryException;
import org.muster.store.database.DuckDbErrors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One step on a worker. It says whose fault a failure is, and delivers the result on the loop. */
final class Task<T> implements Workers.Work {

  private static final Logger LOG = LoggerFactory.getLogger(Task.class);

  /** How often a step is tried in the last lane, if others have the store's memory. */
  private static final int TRIES_IN_A_CROWD = 3;

  interface Calculation<T> {
    T compute(Workspace workspace) throws SQLException, IOException;
  }

  private final Loop loop;
  private final String site;
  private final Calculation<T> calculation;
  private final Computed<T> ifShed;
  private final Consumer<Computed<T>> done;

  /** Whether it has been delivered or cancelled. Only the loop touches it. */
  private boolean isOver;

  Task(
      Loop loop,
      String site,
      Calculation<T> calculation,
      Computed<T> ifShed,
      Consumer<Computed<T>> done) {
    this.ifShed = ifShed;
    this.loop = loop;
    this.site = site;
    this.calculation = calculation;
    this.done = done;
  }

  @Override
  public void run(Workspace workspace) {
    try {
      deliver(new Computed.Value<>(computeInEnoughMemory(workspace)));
    } catch (QueryException e) {
      deliver(new Computed.QueryFault<>(String.valueOf(e.getMessage()), e.reason()));
    } catch (NoRoomException e) {
      shed();
    } catch (CancellationException e) {
      // Either nobody wants the result any more, or the task will run again in another lane.
      throw e;
    } catch (SQLException | IOException | RuntimeException | VirtualMachineError e) {
      LOG.warn("{} could not do its part of a query: {}", site, e.toString());
      LOG.debug("The failure in full", e);
      // After some errors a database refuses all further statements.
      workspace.close();
      deliver(
          e instanceof SQLException && DuckDbErrors.lacksMemory(e)
              ? Computed.PeerFault.lackOfMemory()
              : new Computed.PeerFault<>(e.toString()));
    }
  }

  /**
   * A step that lacks memory is repeated in the later lanes. That also serves one which only found
   * the store's memory taken by others, or the store being opened anew for a batch. One that is
   * crowded out time after time is shed, since it may well fit later.
   */
  private T computeInEnoughMemory(Workspace workspace) throws SQLException, IOException {
    JobMemory memory = JobMemory.current();
    int crowdedTries = 0;
    while (true) {
      long bytes = memory.bytes();
      try {
        return calculation.compute(workspace);
      } catch (SQLException e) {
        if (!DuckDbErrors.mayPass(e) || !memory.growTo(bytes + 1)) {
          if (!DuckDbErrors.wasCrowdedOut(e)) {
            throw e;
          }
          if (++crowdedTries == TRIES_IN_A_CROWD) {
            throw new NoRoomException(DuckDbErrors.reason(e));
          }
        }
        workspace.giveMemoryBack();
        workspace.tidy();
      }
    }
  }

  @Override
  public void shed() {
    deliver(ifShed);
  }

  /** Returns false if there is nothing left to stop. */
  boolean end() {
    boolean wasOpen = !isOver;
    isOver = true;
    return wasOpen;
  }

  private void deliver(Computed<T> computed) {
    loop.execute(
        () -> {
          if (end()) {
            done.accept(
                loop.isInDoubt()
                    ? new Computed.PeerFault<>("it has met an internal error, and will restart")
                    : computed);
          }
        });
  }
}
