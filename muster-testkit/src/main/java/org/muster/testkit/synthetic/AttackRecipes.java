package org.muster.testkit.synthetic;

import static org.muster.testkit.questions.Recipe.Place.ONCE;
import static org.muster.testkit.questions.Recipe.Place.PARTITIONS;
import static org.muster.testkit.questions.Recipe.Place.SITES;

import java.util.List;
import org.muster.testkit.questions.Recipe;
import org.muster.testkit.questions.Recipe.Step;
import org.muster.testkit.synthetic.SyntheticQuestion.Flagship;
import org.muster.testkit.synthetic.SyntheticQuestion.Histogram;
import org.muster.testkit.synthetic.SyntheticQuestion.HotJoin;
import org.muster.testkit.synthetic.SyntheticQuestion.Lookup;
import org.muster.testkit.synthetic.SyntheticQuestion.SkewedJoin;
import org.muster.testkit.synthetic.SyntheticQuestion.TopTalkers;

/** The recipes for the questions of the attack load. */
final class AttackRecipes {
  private AttackRecipes() {}

  static Recipe of(SyntheticQuestion question) {
    Recipe recipe =
        switch (question) {
          case Flagship flagship -> flagship(flagship);
          case TopTalkers talkers -> topTalkers(talkers);
          case Histogram histogram -> histogram(histogram);
          case Lookup lookup -> new Recipe(List.of(new Step(SITES, "seen", lookup.sql())), "site");
          case HotJoin join -> hotJoin(join);
          case SkewedJoin join -> skewedJoin(join);
          case SyntheticQuestion.Conversations _ -> conversations();
        };
    return recipe.map(sql -> sql.replace("{recent}", "ts >= " + question.windowStart()));
  }

  private static Recipe flagship(Flagship question) {
    String sources =
        """
        SELECT region_of(src_ip), src_ip, count(*) AS sites, sum(size) FILTER (%s) AS size
        FROM (SELECT site, src_ip, sum(bytes) AS size FROM flows WHERE {recent} GROUP BY ALL) s
        GROUP BY ALL"""
            .formatted(
                question.anyBlocklist()
                    ? "true"
                    : "EXISTS (FROM blocklist b WHERE b.site = s.site AND is_on(src_ip, network))");
    String networks =
        """
        SELECT subnet(src_ip, 24) AS net, count(*), sum(size) AS total
        FROM (SELECT src_ip, sum(size) AS size FROM parts GROUP BY ALL HAVING sum(sites) > %s)
        SEMI JOIN lists ON is_on(src_ip, network) WHERE size IS NOT NULL GROUP BY net"""
            .formatted(question.threshold());
    return new Recipe(
        List.of(
            new Step(SITES, "parts", sources),
            new Step(SITES, "lists", "SELECT DISTINCT region_of(network), network FROM blocklist"),
            new Step(PARTITIONS, "nets", networks)),
        "total DESC, net LIMIT " + question.limit());
  }

  private static Recipe topTalkers(TopTalkers question) {
    String parts =
        """
        SELECT src_ip, sum(bytes) AS size, count(DISTINCT site) AS sites
        FROM flows WHERE {recent} AND dst_port = %s GROUP BY ALL"""
            .formatted(question.port());
    String totals = "SELECT src_ip, sum(size) AS total, sum(sites) FROM parts GROUP BY ALL";
    return new Recipe(
        List.of(new Step(SITES, "parts", parts), new Step(PARTITIONS, "totals", totals)),
        "total DESC, src_ip LIMIT " + question.limit());
  }

  private static Recipe histogram(Histogram question) {
    String parts =
        """
        SELECT time_bucket(INTERVAL '%s' SECOND, ts) AS bucket, count(*) AS n, sum(bytes) AS size,
          sum(duration_ms) AS ms, count(duration_ms) AS timed
        FROM flows WHERE {recent} AND proto = %s GROUP BY ALL"""
            .formatted(question.bucketSeconds(), question.protocol());
    String series =
        "SELECT bucket, sum(n), sum(size), sum(ms)::DOUBLE / sum(timed) FROM parts GROUP BY ALL";
    return new Recipe(
        List.of(new Step(SITES, "parts", parts), new Step(ONCE, "series", series)), "bucket");
  }

  private static Recipe conversations() {
    String parts =
        """
     SELECT src_ip, dst_ip, src_port, dst_port, count(*) AS n, sum(bytes) AS size
     FROM flows WHERE {recent} GROUP BY ALL""";
    String groups =
        """
     SELECT count(*) AS found, sum(n) AS n, sum(size) AS size
     FROM (SELECT src_ip, dst_ip, src_port, dst_port, sum(n) AS n, sum(size) AS size
           FROM parts GROUP BY ALL)""";
    return new Recipe(
        List.of(
            new Step(SITES, "parts", parts),
            new Step(PARTITIONS, "totals", groups),
            new Step(ONCE, "whole", "SELECT sum(found), sum(n), sum(size) FROM totals")),
        "");
  }

  private static Recipe hotJoin(HotJoin question) {
    String rows =
        " WHERE {recent} AND src_ip = '%s' AND dst_port = %s GROUP BY ALL"
            .formatted(Addresses.text(question.address()), question.port());
    String pairs =
        """
        SELECT action, sum(w.n * f.n), count(DISTINCT w.site), sum(w.n::HUGEINT * size)
        FROM judged w JOIN seen f ON f.site <> w.site GROUP BY ALL""";
    return new Recipe(
        List.of(
            new Step(SITES, "seen", "SELECT site, count(*) n, sum(bytes) size FROM flows" + rows),
            new Step(SITES, "judged", "SELECT site, action, count(*) n FROM firewall" + rows),
            new Step(ONCE, "pairs", pairs)),
        "action");
  }

  private static Recipe skewedJoin(SkewedJoin question) {
    String events =
        """
        SELECT src_ip, ts, proto, bytes FROM flows WHERE {recent} UNION ALL
        SELECT src_ip, ts, NULL, NULL FROM firewall
        WHERE {recent} AND action = 'reject' AND dst_port = %s"""
            .formatted(question.port());
    // At one instant flows sort before rejections, so only earlier rejections are counted.
    String counts =
        """
        SELECT proto, sum(rejections) AS n, sum(rejections * bytes) AS size FROM (
          SELECT proto, bytes,
            count(*) FILTER (proto IS NULL) OVER (PARTITION BY src_ip ORDER BY ts, proto) rejections
          FROM events)
        WHERE proto IS NOT NULL AND rejections > 0 GROUP BY ALL""";
    return new Recipe(
        List.of(
            new Step(SITES, "events", events),
            new Step(PARTITIONS, "counts", counts),
            new Step(ONCE, "totals", "SELECT proto, sum(n), sum(size) FROM counts GROUP BY ALL")),
        "proto");
  }
}
