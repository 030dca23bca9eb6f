package org.muster.engine.run;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.muster.engine.duckdb.Interruption;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.rows.Batches;
import org.muster.plan.Plan;
import org.muster.plan.Relation;

/** A merge or a later stage. The rows are other sites', so nothing is kept for later queries. */
record AfterExchange(
    Plan plan, Map<Integer, Batches> received, Workspace workspace, Interruption interruption)
    implements Place {

  @Override
  public Optional<Relation> supply(Relation relation, Inputs inputs) {
    int exchange = relation.getReceive();
    return Optional.ofNullable(relation.hasReceive() ? received.get(exchange) : null)
        .map(rows -> inputs.add(plan.getExchanges(exchange).getTypesList(), rows));
  }

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    inputs
        .execution("", targets, interruption)
        .run(workspace, inputs.statement(shared, targets, null));
  }
}
