package org.muster.sql.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.io.Resources;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.muster.core.plan.Pass;
import org.muster.core.plan.Table;
import org.muster.engine.SiteProfile;
import org.muster.engine.rows.QueryException;
import org.muster.sql.Planner;
import org.muster.sql.cost.CostEstimator;
import org.muster.sql.cost.SiteStatistics;
import org.muster.sql.passes.Margins;
import org.muster.sql.passes.PassPlanner;
import org.muster.sql.reference.LoadedPact;
import org.muster.sql.reference.Postgres;
import org.muster.sql.reference.SampleList;
import org.muster.sql.reference.SampleLogs;

/**
 * Holds to PostgreSQL the plans that leave a pseudonym's rows to its site. Each question is asked
 * of logs in which every pseudonym is at one site, where the proof must hold. It is then asked of
 * the same logs with one record repeated at another site, where the plan must be right or fail its
 * proof. For a long run, give {@code -Dfuzz.pacts=100}.
 */
final class OwnHostsTest {
  private static final int FIRST = Integer.getInteger("fuzz.first", 0);
  private static final int PACTS = Integer.getInteger("fuzz.pacts", 4);
  private static final int DRAWS = 3;
  private static final int SITES = 3;
  private static final String FLOWS = "ts,src_ip,dst_ip,dst_port,proto,duration_ms,packets,bytes\n";
  private static final String FIREWALL = "ts,src_ip,dst_ip,dst_port,proto,action\n";

  /** Takes every rewrite that it can. */
  private static final PassPlanner EAGER =
      new PassPlanner(Margins.STANDARD, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY);

  private static final CostEstimator MASKED =
      new CostEstimator(new SiteStatistics(Map.of(), true), SITES);

  private final List<String> faults = new ArrayList<>();
  private final Set<String> proved = new HashSet<>();
  private int provedWithList;
  private int disproved;

  @Test
  void aPlanAgreesWithPostgresUnlessItFindsAPseudonymAtTwoSites() throws Exception {
    String file = Resources.toString(Resources.getResource(getClass(), "own-hosts.sql"), UTF_8);
    List<String> templates =
        Splitter.on(';')
            .trimResults()
            .omitEmptyStrings()
            .splitToList(file.substring(file.indexOf('\n')));
    try (Postgres postgres = new Postgres()) {
      for (int seed = FIRST; seed < FIRST + PACTS; seed++) {
        for (boolean forged : List.of(false, true)) {
          Random random = new Random(new SplittableRandom(seed).nextLong());
          SampleLogs logs = logs(random, forged, seed);
          try (LoadedPact pact = new LoadedPact(logs);
              Postgres.Session reference = postgres.load(logs)) {
            for (int count = 0; count < DRAWS * templates.size(); count++) {
              String template = templates.get(count % templates.size());
              String sql = Template.fill(template, random);
              if (compare(sql, seed, forged, pact, reference)) {
                proved.add(template);
              }
              if (count < templates.size()
                  && compare(SampleList.restrict(sql), seed, forged, pact, reference)) {
                provedWithList++;
              }
            }
          }
        }
      }
    }
    assertThat(faults).isEmpty();
    assertThat(proved).containsAll(templates);
    assertThat(provedWithList).isPositive();
    assertThat(disproved).isPositive();
  }

  /** Returns whether the question was rewritten, and its proof held. */
  private boolean compare(
      String sql, int seed, boolean forged, LoadedPact pact, Postgres.Session reference)
      throws SQLException {
    String where = "%nseed %d, forged %s: %s%n".formatted(seed, forged, sql);
    try {
      if (!(new Planner().firstPass(sql, SampleList.ATTACHED, SampleLogs.AS_OF, MASKED, EAGER)
          instanceof Pass.Hinted rewritten)) {
        return false;
      }
      pact.run(rewritten.plan(), 1 + seed % 3)
          .differenceFrom(reference.ask(sql), sql.contains("LIMIT"))
          .ifPresent(difference -> faults.add(where + difference));
      return true;
    } catch (RuntimeException | AssertionError failure) {
      if (forged && failure instanceof QueryException known && known.reason().getUnproved()) {
        disproved++;
      } else {
        faults.add(where + failure);
      }
      return false;
    }
  }

  /**
   * The forged record has a pseudonym at one end only. The seed says which end, and which table.
   */
  private static SampleLogs logs(Random random, boolean forged, int seed) {
    List<SampleLogs.Site> sites = new ArrayList<>();
    String shared = seed % 2 == 0 ? "203.0.113.2,e000:0:0::1" : "e000:0:0::1,203.0.113.2";
    for (int site = 0; site < SITES; site++) {
      StringBuilder flows = new StringBuilder(FLOWS);
      StringBuilder firewall = new StringBuilder(FIREWALL);
      for (int row = 0; row < 30; row++) {
        flows.append(flow(random, address(random, site) + "," + address(random, site)));
        firewall.append(verdict(random, address(random, site) + "," + address(random, site)));
      }
      String flow = flow(random, shared);
      String verdict = verdict(random, shared);
      boolean forges = forged && site == 1;
      flows.append(site == 0 || (forges && seed % 4 != 3) ? flow : "");
      firewall.append(site == 0 || (forges && seed % 4 == 3) ? verdict : "");
      sites.add(
          new SampleLogs.Site(
              new SiteProfile("site-%04d".formatted(site), "isp", "eu"),
              ImmutableMap.of(
                  Table.FLOWS, flows.toString(),
                  Table.FIREWALL, firewall.toString(),
                  Table.BLOCKLIST, "network\n203.0.113.0/24\n")));
    }
    return new SampleLogs(sites);
  }

  /** The IPv6 outsiders lie just below and just above the range of pseudonyms. */
  private static String address(Random random, int site) {
    return switch (random.nextInt(8)) {
      case 0, 1, 2 -> "e000:%d:%d::%d".formatted(site, random.nextInt(2), random.nextInt(2) + 1);
      case 3 -> random.nextBoolean() ? "dfff::1" : "f000::1";
      default -> "203.0.113." + (1 + random.nextInt(3));
    };
  }

  private static String flow(Random random, String addresses) {
    return "%s,%s,1,%d\n"
        .formatted(
            beginning(random, addresses),
            random.nextInt(3) == 0 ? "" : 5 * random.nextInt(3),
            10 * random.nextInt(4));
  }

  private static String verdict(Random random, String addresses) {
    return beginning(random, addresses) + (random.nextInt(3) == 0 ? ",deny\n" : ",allow\n");
  }

  private static String beginning(Random random, String addresses) {
    return "%s,%s,%s,%d"
        .formatted(
            SampleLogs.AS_OF.minusSeconds(30L * random.nextInt(12)),
            addresses,
            random.nextInt(5) == 0 ? "" : 20 + random.nextInt(3),
            random.nextInt(4) == 0 ? 17 : 6);
  }
}
