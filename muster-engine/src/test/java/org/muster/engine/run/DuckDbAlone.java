package org.muster.engine.run;

import com.google.common.base.Ticker;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import org.muster.core.memory.MemoryAccount;
import org.muster.core.plan.Column;
import org.muster.core.plan.Exchange;
import org.muster.core.plan.Plan;
import org.muster.core.plan.Relation;
import org.muster.core.plan.Type;
import org.muster.engine.SiteProfile;
import org.muster.engine.duckdb.AddedFunctions;
import org.muster.engine.duckdb.Workspace;
import org.muster.engine.lanes.ScanThreads;
import org.muster.engine.memory.Memory;
import org.muster.engine.physical.Inputs;
import org.muster.engine.physical.QueryLists;
import org.muster.engine.physical.Target;
import org.muster.engine.rows.HeldRows;
import org.muster.engine.rows.JsonRows;
import org.muster.engine.rows.QueryException;
import org.muster.store.SiteStore;
import org.muster.store.Snapshot;

/**
 * Runs each stage of a plan as one statement of DuckDB's. It applies no rule, and never packs,
 * merges or deals a row, so it shares none of the engine's operators. A list of {@link HeldRows}
 * has one entry for each of the plan's exchanges.
 */
public final class DuckDbAlone implements AutoCloseable {
  private final ScanThreads unsliced = new ScanThreads(1, Integer.MAX_VALUE);
  private final Workspace workspace;

  public DuckDbAlone(Path spill) {
    workspace = new Workspace(spill, MemoryAccount.alone(0));
  }

  /** What a site sends from its newest snapshot. */
  public List<HeldRows> contribute(Plan plan, SiteProfile profile, SiteStore store)
      throws IOException, SQLException {
    List<HeldRows> rows = together(plan, List.of());
    try (Snapshot snapshot = store.pin()) {
      snapshot.equip(AddedFunctions::register);
      SiteData site =
          new SiteData(
                  profile.site(),
                  profile.kind(),
                  profile.region(),
                  profile.pseudonyms(),
                  store,
                  snapshot,
                  new Memory(MemoryAccount.alone(0), Ticker.systemTicker()),
                  unsliced,
                  false)
              .withBlocklist();
      // It is a part of masking, and OwnBlocklistTest holds it to a site that does not mask.
      UnaryOperator<Relation> masked =
          site.blocklist() == null ? each -> each : BlocklistTests::rewrite;
      List<Target> targets = outputs(plan, 0, rows);
      targets.replaceAll(
          each -> new Target(masked.apply(each.relation()), each.types(), each.sink()));
      if (!targets.isEmpty()) {
        new AtSite(plan, site, workspace, QueryLists.NONE, Optional.empty())
            .execute(
                new Inputs(),
                plan.getStages(0).getSharedList().stream().map(masked).toList(),
                targets);
      }
    }
    return rows;
  }

  /** What an aggregator makes of these sites' rows of one exchange. */
  public HeldRows merge(Plan plan, int number, List<List<HeldRows>> sites) throws SQLException {
    Exchange exchange = plan.getExchanges(number);
    List<HeldRows> rows = together(plan, sites);
    if (!exchange.hasMerge() || rows.get(number).count() == 0) {
      return rows.get(number);
    }
    HeldRows merged = new HeldRows();
    run(
        plan,
        rows,
        List.of(),
        List.of(new Target(exchange.getMerge(), exchange.getTypesList(), merged)));
    return merged;
  }

  /** The answer's rows as JSON. */
  public String finish(Plan plan, List<List<HeldRows>> sites) throws SQLException {
    List<HeldRows> rows = together(plan, sites);
    for (int stage = 1; stage < plan.getStagesCount() - 1; stage++) {
      run(plan, rows, plan.getStages(stage).getSharedList(), outputs(plan, stage, rows));
    }
    List<Relation> shared = plan.getStagesList().getLast().getSharedList();
    if (plan.hasCounterexamples()) {
      Type flag = Type.newBuilder().setKind(Type.Kind.BOOLEAN).setNullable(true).build();
      HeldRows found = new HeldRows();
      run(plan, rows, shared, List.of(new Target(plan.getCounterexamples(), List.of(flag), found)));
      if (found.count() > 0) {
        throw QueryException.unproved();
      }
    }
    List<Type> types = plan.getColumnsList().stream().map(Column::getType).toList();
    JsonRows answer = new JsonRows(types);
    run(plan, rows, shared, List.of(new Target(plan.getResult(), types, answer)));
    return answer.finish().toStringUtf8();
  }

  @Override
  public void close() {
    workspace.close();
    unsliced.close();
  }

  private void run(Plan plan, List<HeldRows> rows, List<Relation> shared, List<Target> targets)
      throws SQLException {
    Inputs inputs = new Inputs();
    for (int number = 0; number < rows.size(); number++) {
      var _ = inputs.add(plan.getExchanges(number).getTypesList(), rows.get(number));
    }
    inputs.execution("", targets).run(workspace, inputs.statement(shared, targets, null));
  }

  private static List<Target> outputs(Plan plan, int stage, List<HeldRows> rows) {
    List<Target> targets = new ArrayList<>();
    for (int number = 0; number < rows.size(); number++) {
      Exchange exchange = plan.getExchanges(number);
      if (exchange.getStage() == stage) {
        targets.add(new Target(exchange.getSource(), exchange.getTypesList(), rows.get(number)));
      }
    }
    return targets;
  }

  private static List<HeldRows> together(Plan plan, List<List<HeldRows>> sites) {
    List<HeldRows> all = new ArrayList<>();
    while (all.size() < plan.getExchangesCount()) {
      HeldRows rows = new HeldRows();
      sites.forEach(site -> site.get(all.size()).read().forEachRemaining(rows::accept));
      all.add(rows);
    }
    return all;
  }
}
