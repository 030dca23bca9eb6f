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
import org.muster.plan.Type;

/** A merge or a later stage. The rows are other sites', so nothing is kept for later queries. */
record AfterExchange(
    Plan plan, Map<Integer, Batches> received, Workspace workspace, Interruption interruption)
    implements Place {

  @Override
  public Optional<Relation> supply(Relation relation, Inputs inputs) {
    Relation source = relation.hasAggregate() ? relation.getAggregate().getInput() : relation;
    Batches rows = source.hasReceive() ? received.get(source.getReceive()) : null;
    if (rows == null) {
      return Optional.empty();
    }
    List<Type> types = plan.getExchanges(source.getReceive()).getTypesList();
    return Optional.of(
        relation.hasAggregate()
            ? inputs.addAggregated(relation.getAggregate(), types, rows)
            : inputs.add(types, rows));
  }

  @Override
  public void execute(Inputs inputs, List<Relation> shared, List<Target> targets)
      throws SQLException {
    inputs
        .execution("", targets, interruption)
        .run(workspace, inputs.statement(shared, targets, null));
  }
}
