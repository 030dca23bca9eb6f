package org.muster.engine.rules;

import java.util.Optional;
import org.muster.core.plan.Join;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Operator;
import org.muster.engine.physical.PlanExecutor;
import org.muster.engine.physical.Step;
import org.muster.engine.physical.Trees;
import org.muster.engine.rows.QueryException;
import org.muster.engine.rows.operators.NetworkSet;

/**
 * Before an inner join with the site's blocklist, drops the rows that it does not list. The set to
 * search is kept between queries, and few addresses are left to be sorted and paired.
 */
record BlocklistPrefilter(Containment containment) implements Operator.Pruner {

  static Optional<Step> plan(Step step, PhysicalPlanner planner) {
    Join join = step.relation().getJoin();
    return join.getKind() == Join.Kind.INNER
            && step.input().inMemory()
            && !(step.operator() instanceof ListLookUp)
            && Trees.readsOnlyBlocklist(join.getRight())
        ? Containment.of(step, planner)
            .map(containment -> step.over(pruned(step.input(), containment)))
        : Optional.empty();
  }

  /** In the logs if the address comes from there, so that no group is made only to be dropped. */
  private static Step pruned(Step rows, Containment containment) {
    return ColumnOrigin.prune(
            rows,
            containment.address(),
            (origin, column) ->
                Optional.of(origin)
                    .filter(Step::readsLogs)
                    .map(
                        logs ->
                            logs.prunedBy(
                                new BlocklistPrefilter(
                                    new Containment(column, containment.networks())))))
        .orElseGet(() -> rows.prunedBy(new BlocklistPrefilter(containment)));
  }

  @Override
  public String describe() {
    return "prune to addresses on the blocklist";
  }

  @Override
  public Optional<Pipeline> prune(Pipeline rows, PlanExecutor executor) {
    NetworkSet networks;
    try {
      networks = containment.collect(executor);
    } catch (QueryException tooManyToSearch) {
      return Optional.empty();
    }
    return Optional.of(
        executor.engine().search(rows, containment.address(), networks, Join.Kind.SEMI));
  }
}
