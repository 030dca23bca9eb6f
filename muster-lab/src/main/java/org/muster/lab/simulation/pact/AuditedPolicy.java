package org.muster.lab.simulation.pact;

import java.util.List;
import java.util.function.Consumer;
import org.muster.core.execution.Computed;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.core.runtime.GroupCommit;
import org.muster.protocol.query.engine.OpenPolicy;
import org.muster.protocol.query.engine.SitePolicy;
import org.muster.testkit.world.TimedProcess;

/**
 * Lets everything leave, but takes the time of a real policy. It pays for judging each query, and
 * awaits a sync of the audit log before a query runs and before any rows leave.
 */
final class AuditedPolicy implements SitePolicy {
  private final TimedProcess process;
  private final PeerCosts costs;
  private final GroupCommit<Runnable> log;
  private final OpenPolicy open;

  AuditedPolicy(TimedProcess process, PeerCosts costs) {
    this.process = process;
    this.costs = costs;
    log =
        new GroupCommit<>(
            (entries, next) ->
                process.sync(
                    () -> {
                      entries.forEach(Runnable::run);
                      next.run();
                    }));
    open = new OpenPolicy((_, done) -> log.join(() -> done.accept(true)));
  }

  @Override
  public Check check(Query query, Runnable admitted, Consumer<Contribution> declined) {
    process.charge(costs.admitting());
    return open.check(query, () -> log.join(admitted), declined);
  }

  @Override
  public void forwarding(Query query, List<String> recipients, Consumer<Boolean> done) {
    log.join(() -> done.accept(true));
  }

  @Override
  public <T> Computed<T> redacted(Computed<T> computed) {
    return computed;
  }
}
