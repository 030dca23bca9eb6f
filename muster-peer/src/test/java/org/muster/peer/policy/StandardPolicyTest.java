package org.muster.peer.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.muster.core.plan.Plan;
import org.muster.core.query.Bundle;
import org.muster.core.query.Contribution;
import org.muster.core.query.Query;
import org.muster.engine.LocalPact;
import org.muster.sql.Cookbook;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.testkit.synthetic.Feeder;
import org.muster.testkit.synthetic.LogDesign;

/** The default limits, against the rows that one site of full size really sends. */
class StandardPolicyTest {
  @Test
  void theWholeCookbookCanBeAskedFiveTimesAnHour(@TempDir Path folder) throws Exception {
    Instant now = Instant.now();
    Map<Resource, Long> spent = new EnumMap<>(Resource.class);
    try (LocalPact site = new LocalPact(folder, 1)) {
      Feeder.start(site.store(0), new LogDesign(1, 1, now.toEpochMilli(), 15), "site-0000").close();
      Planner planner = new Planner();
      for (String sql : Cookbook.questions()) {
        Plan plan = planner.plan(sql, now);
        Query.Builder query = Query.newBuilder().setPlan(plan);
        query
            .getTermsBuilder()
            .setAnnouncedRows(AnnouncedRows.guess(plan, CostEstimator.TYPICAL, now));
        Contribution sent = site.contribute(0, query.build());
        assertThat(sent.hasRows()).as(sql).isTrue();
        Bundle bundle = sent.getRows().getBundle();
        Disclosure disclosure = new Disclosure(query.build());
        Map<Resource, Long> cost = disclosure.ofReleasing(bundle);
        cost.put(Resource.TRANSIT_BYTES, ReleasedRows.transitBytesOf(bundle));
        disclosure
            .ofRunning()
            .forEach((resource, amount) -> cost.merge(resource, amount, Long::sum));
        cost.forEach(
            (resource, amount) -> {
              assertThat(amount)
                  .as("%s of %s", resource, sql)
                  .isLessThanOrEqualTo(Policy.STANDARD.allowance(resource).perQuery());
              spent.merge(resource, amount, Long::sum);
            });
      }
    }
    spent.forEach(
        (resource, amount) ->
            assertThat(5 * amount)
                .as(resource.key())
                .isLessThanOrEqualTo(Policy.STANDARD.allowance(resource).perHour()));
  }
}
