package org.muster.engine.run;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.core.plan.Aggregate;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.memory.Pipeline;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.Place;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.RowSource;

/** A merge or a later stage. The rows are other sites', so nothing is kept for later queries. */
record AfterExchange(
    Plan plan, Map<Integer, Received> exchanges, Workspace workspace, QueryLists lists)
    implements Place {
  /**
   * @param isMerged whether the exchange's merge has been applied to all these rows together
   */
  record Received(RowSource rows, boolean isMerged) {}

  @Override
  public Optional<Pipeline.Streamed> received(int exchange) {
    return Optional.ofNullable(exchanges.get(exchange))
        .map(
            received ->
                new Pipeline.Streamed(plan.getExchanges(exchange).getTypesList(), received.rows));
  }

  @Override
  public Optional<Aggregate> mergeOf(int exchange) {
    return Optional.ofNullable(exchanges.get(exchange))
        .filter(Received::isMerged)
        .map(_ -> plan.getExchanges(exchange).getMerge().getAggregate());
  }

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    inputs.execution("", targets).run(workspace, inputs.statement(shared, targets, null));
  }
}
