package org.muster.site.policy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Plan;
import org.muster.core.query.Batch;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.data.engine.LocalPact;
import org.muster.data.sql.Cookbook;
import org.muster.data.sql.Planner;
import org.muster.data.synthetic.Feeder;
import org.muster.data.synthetic.LogDesign;

/** The default limits, against the rows that one site of full size really sends. */
class StandardPolicyTest {
  @Test
  void theCookbookGetsThrough(@TempDir Path folder) throws Exception {
    Instant now = Instant.now();
    List<String> declined = new ArrayList<>();
    try (LocalPact site = new LocalPact(folder, 1)) {
      Feeder.start(site.store(0), new LogDesign(1, 1, now.toEpochMilli(), 15), "site-0000").close();
      Planner planner = new Planner();
      for (String sql : Cookbook.questions()) {
        Plan plan = planner.plan(sql, now);
        Contribution sent = site.contribute(0, Query.newBuilder().setPlan(plan).build());
        assertThat(sent.hasRows()).as(sql).isTrue();
        Map<Integer, Lineage> outputs = PlanTracer.outputs(plan, Policy.STANDARD);
        Map<Resource, Long> rows = new EnumMap<>(Resource.class);
        for (Batch batch : sent.getRows().getBundle().getBatchesList()) {
          rows.merge(
              requireNonNull(outputs.get(batch.getExchange())).detail(),
              batch.getRows(),
              Long::sum);
        }
        if (rows.entrySet().stream()
            .anyMatch(
                taken -> taken.getValue() > Policy.STANDARD.allowance(taken.getKey()).perQuery())) {
          declined.add(sql);
        }
      }
    }
    assertThat(declined).isEmpty();
  }
}
