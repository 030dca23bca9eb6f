package org.muster.peer.policy;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.muster.core.plan.Plan;
import org.muster.sql.InvalidQueryException;
import org.muster.sql.Planner;
import org.muster.testkit.synthetic.SyntheticQuestion;

/** Real questions, as the real planner plans them. */
final class SampleQuestions {
  static final Instant NOW = Instant.parse("2027-01-04T13:00:00Z");

  static final List<String> ATTACK_LOAD =
      Stream.of(
              new SyntheticQuestion.Flagship(900, 40, false, 100),
              new SyntheticQuestion.Flagship(900, 40, true, 100),
              new SyntheticQuestion.TopTalkers(900, 22, 10),
              new SyntheticQuestion.Histogram(900, 10, 6),
              new SyntheticQuestion.Lookup(900, 0xcb007101L),
              new SyntheticQuestion.HotJoin(900, 0xcb007101L, 22))
          .map(SyntheticQuestion::sql)
          .toList();

  private static final Planner PLANNER = new Planner();

  private SampleQuestions() {}

  static List<String> all() {
    Stream<String> others =
        Stream.of(
            "SELECT * FROM flows ORDER BY ts LIMIT 3",
            "SELECT kind, count(*) FROM sites GROUP BY kind",
            "SELECT reason FROM blocklist WHERE reason LIKE 'a%' UNION SELECT rule FROM firewall",
            "SELECT rank() OVER (PARTITION BY site ORDER BY bytes), lag(ts) OVER (ORDER BY ts) FROM flows",
            "SELECT CASE WHEN proto IN (6, 17) THEN host(src_ip) END, bytes * 1.5, packets / 2 FROM flows",
            "SELECT count(*) FROM flows f LEFT JOIN blocklist b ON f.site = b.site AND f.dst_ip <<= b.network");
    return Stream.concat(ATTACK_LOAD.stream(), others).toList();
  }

  static Plan plan(String sql) {
    try {
      return PLANNER.plan(sql, NOW);
    } catch (InvalidQueryException e) {
      throw new AssertionError(sql, e);
    }
  }
}
