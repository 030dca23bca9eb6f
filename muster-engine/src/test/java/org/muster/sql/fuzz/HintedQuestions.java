package org.muster.sql.fuzz;

import java.sql.SQLException;
import java.util.Random;
import org.muster.sql.reference.Postgres;

/** Draws questions that a hint can help with, and near relatives that it must leave alone. */
final class HintedQuestions {
  /**
   * The kinds of question. Each must be answered with a hint at times, and refuse one at others.
   */
  enum Kind {
    TOP,
    TOP_DISTINCT,
    HAVING,
    TOP_OF_WIDESPREAD,
    TOP_OF_SUBTOTALS,
    TWO_STEPS,
    FIRST_ROWS_OF_LEADERS,
    SELECTIVE_JOIN,
    GLOBAL_VALUE,
    CONTAINMENT
  }

  private final Random random;
  private final Postgres.Session reference;

  HintedQuestions(Random random, Postgres.Session reference) {
    this.reference = reference;
    this.random = random;
  }

  /** Wherever it has a LIMIT, the order is total. */
  String draw(Kind kind) throws SQLException {
    return switch (kind) {
      case TOP ->
          random.nextInt(5) == 0
              ? rankedWithShares()
              : top(pick(measure(), measure(), "sum(duration_ms)"));
      case TOP_DISTINCT -> top(pick("count(DISTINCT dst_ip)", "count(DISTINCT bytes)"));
      case HAVING -> having();
      case TOP_OF_WIDESPREAD -> topOfWidespread();
      case TOP_OF_SUBTOTALS -> topOfSubtotals();
      case TWO_STEPS -> twoSteps();
      case FIRST_ROWS_OF_LEADERS -> firstRowsOfLeaders();
      case SELECTIVE_JOIN -> selectiveJoin();
      case GLOBAL_VALUE -> globalValue();
      case CONTAINMENT -> containment();
    };
  }

  private String top(String measure) {
    String key = key();
    String shown =
        pick("%s", "%s", "%s", "%s / 20", "8 * %s", "%s / 1e3", "round(%s / 7.0)", "%s * -1")
            .formatted(measure);
    return "SELECT %s, %s AS m%s FROM flows %s GROUP BY %s %s ORDER BY m DESC%s, %s LIMIT %d%s"
        .formatted(
            key,
            shown,
            pick("", "", ", count(DISTINCT site)", ", min(ts), count(DISTINCT dst_port)"),
            where(),
            key,
            pick("", "", "", "HAVING " + floor(measure), "HAVING count(*) NOT BETWEEN 2 AND 25"),
            pick("", "", " NULLS LAST"),
            key,
            1 + random.nextInt(4),
            pick("", "", " OFFSET 1"));
  }

  /** Half of these have a floor that some group just reaches. */
  private String having() throws SQLException {
    String key = key();
    String measure = measure();
    String groups = "FROM flows %s GROUP BY %s".formatted(where(), key);
    String reached =
        "SELECT %s %s ORDER BY 1 DESC NULLS LAST LIMIT 1 OFFSET %d"
            .formatted(measure, groups, random.nextInt(2));
    return "SELECT %s, %s, max(bytes) %s HAVING %s%s"
        .formatted(
            key,
            measure,
            groups,
            pick(
                floor(measure),
                measure + " >= " + reference.ask(reached).rows().getFirst().getFirst()),
            pick("", "", " AND min(packets) = 1"));
  }

  private String rankedWithShares() {
    return ("SELECT src_ip, rank() OVER (ORDER BY %1$s DESC), sum(%1$s) OVER () FROM flows %2$s"
            + " GROUP BY 1 ORDER BY 2, 1 LIMIT %3$d")
        .formatted(measure(), where(), 1 + random.nextInt(3));
  }

  private String topOfWidespread() {
    return """
        WITH w AS (SELECT src_ip FROM flows GROUP BY 1 HAVING %s)
        SELECT %s AS k, %s AS m, count(DISTINCT src_ip) FROM flows f JOIN w USING (src_ip) %s
        GROUP BY 1 ORDER BY m DESC NULLS LAST, k LIMIT %d"""
        .formatted(
            pick("count(DISTINCT site) > 1", "count(DISTINCT site) > 3", "count(*) >= 9"),
            pick("src_ip", "subnet(src_ip, 24)", "subnet(src_ip, 24)"),
            pick(measure(), "sum(bytes - packets * packets)"),
            pick(
                "",
                "WHERE EXISTS (SELECT 1 FROM blocklist b"
                    + " WHERE b.site = f.site AND f.src_ip <<= b.network)"),
            Math.max(1, random.nextInt(4)));
  }

  private String topOfSubtotals() {
    return """
        SELECT subnet(src_ip, %d) AS k, %s AS m, count(*)
        FROM (SELECT src_ip, count(DISTINCT site) AS reach, %s AS n FROM flows GROUP BY 1) s
        WHERE reach > %d %s GROUP BY 1 ORDER BY m DESC NULLS LAST, k LIMIT %d"""
        .formatted(
            Math.min(24, 23 + random.nextInt(4)),
            pick("sum(n)", "sum(n)", "sum(n)", "sum(n * n)"),
            pick(measure(), "count(DISTINCT dst_ip)", "sum(bytes - packets * packets)"),
            1 + random.nextInt(3),
            pick("", "AND n < 400"),
            Math.max(1, random.nextInt(3)));
  }

  private String leaders(String key, int count) {
    return "SELECT %1$s AS k FROM flows %2$s GROUP BY %1$s ORDER BY %3$s DESC NULLS LAST, 1 LIMIT %4$d"
        .formatted(key, where(), measure(), count);
  }

  private String twoSteps() {
    String key = pick("src_ip", "src_ip", "dst_port");
    String leaders = leaders(key, 1 + random.nextInt(3));
    return pick(
        "SELECT %1$s, proto, count(*) FROM flows WHERE %1$s IN (%2$s) GROUP BY 1, 2"
            .formatted(key, leaders),
        "SELECT k, action, count(site) FROM (%2$s) l LEFT JOIN firewall ON %1$s = k GROUP BY 1, 2"
            .formatted(key, leaders),
        "SELECT site, count(*) FROM flows WHERE %1$s NOT IN (%2$s) GROUP BY 1"
            .formatted(key, leaders));
  }

  private String firstRowsOfLeaders() {
    String one = leaders("src_ip", 1);
    String few = leaders("src_ip", 2);
    return "SELECT ts, bytes, src_ip FROM flows %s ORDER BY ts DESC, bytes, src_ip LIMIT %d%s"
        .formatted(
            pick(
                "WHERE src_ip = (" + one + ")",
                "WHERE src_ip IN (" + few + ")",
                "JOIN (" + few + ") l ON k = src_ip",
                "JOIN (" + few + ") l ON k = src_ip AND dst_ip > k"),
            1 + random.nextInt(5),
            pick("", " OFFSET 2"));
  }

  private String selectiveJoin() {
    String small =
        pick(
            "SELECT src_ip AS a, dst_port AS p FROM firewall WHERE action = 'reject'",
            "SELECT dst_ip AS a, dst_port AS p FROM flows WHERE bytes > 100",
            "SELECT src_ip AS a, dst_port AS p FROM flows GROUP BY 1, 2 HAVING count(*) > 4");
    String on =
        pick(
            "a = src_ip",
            "a = dst_ip",
            "p = dst_port",
            "p IS NOT DISTINCT FROM dst_port",
            "a = src_ip AND p = dst_port",
            "subnet(a, 24) = subnet(src_ip, 24) AND p < dst_port");
    if (random.nextInt(4) == 0) {
      // One of only two keys is NULL.
      small = "SELECT src_ip AS a, dst_port AS p FROM firewall WHERE coalesce(dst_port, 21) = 21";
      on = "p IS NOT DISTINCT FROM dst_port";
    }
    return pick(
            "SELECT proto, count(*), sum(bytes) FROM flows JOIN (%s) s ON %s GROUP BY 1",
            "SELECT a, count(ts) FROM (%s) s LEFT JOIN flows ON %s GROUP BY 1",
            "SELECT count(a), count(*) FROM flows LEFT JOIN (%s) s ON %s",
            "SELECT count(*), count(a) FROM flows FULL JOIN (%s) s ON a = src_ip AND %s",
            "SELECT site, sum(bytes) FROM flows WHERE EXISTS (SELECT 1 FROM (%s) s WHERE %s) GROUP BY 1",
            "SELECT count(*) FROM flows WHERE NOT EXISTS (SELECT 1 FROM (%s) s WHERE %s)",
            "SELECT a, p FROM (%s) s WHERE NOT EXISTS (SELECT 1 FROM flows WHERE proto = 17 AND %s)")
        .formatted(small, on);
  }

  private String globalValue() {
    String value = pick("bytes", "duration_ms", "bytes - 15", "dst_port", "packets");
    return "SELECT site, count(*), sum(bytes) FROM flows WHERE %s %s (SELECT %s FROM flows %s) GROUP BY 1"
        .formatted(
            value,
            pick(">", ">=", "<", "<="),
            pick(
                    "avg(%1$s)",
                    "max(%1$s) / 2",
                    "min(%1$s)",
                    "avg(%1$s) + stddev(%1$s)",
                    "avg(%1$s) * 3 - 2 * avg(%1$s)",
                    "percentile_disc(0.7) WITHIN GROUP (ORDER BY %1$s)")
                .formatted(value),
            pick(where(), "WHERE src_ip = '192.0.2.200'", "WHERE site = 'site-0001'"));
  }

  /** Either the addresses or the networks are few. Some networks are too wide to have a key. */
  private String containment() {
    String address = pick("src_ip", "dst_ip", "dst_ip");
    String leaders = leaders(address, 1 + random.nextInt(3));
    String listed =
        "SELECT network FROM blocklist WHERE reason IN (%s)"
            .formatted(pick("'host'", "'host'", "'block'", "'host', 'wide'", "'wide'"));
    return pick(
        "SELECT k, count(network) FROM (%s) l LEFT JOIN blocklist ON k <<= network GROUP BY 1"
            .formatted(leaders),
        "SELECT k, site, network FROM blocklist JOIN (%s) l ON network >>= k".formatted(leaders),
        "SELECT site, count(*) FROM flows WHERE dst_ip <<= ANY (%s) GROUP BY 1".formatted(listed),
        "SELECT ts, bytes, dst_ip FROM flows JOIN (%s) l ON dst_ip <<= network ORDER BY 1, 2, 3 LIMIT 3"
            .formatted(listed),
        "SELECT ts, bytes, dst_ip FROM flows WHERE dst_ip <<= ANY (%s) ORDER BY 1, 2, 3 LIMIT 4"
            .formatted(listed));
  }

  private String key() {
    return pick(
        "src_ip",
        "src_ip",
        "src_ip",
        "subnet(src_ip, 24)",
        "dst_port",
        "src_ip, proto",
        "host(src_ip)");
  }

  private String measure() {
    return pick(
        "count(*)",
        "count(*)",
        "sum(bytes)",
        "sum(bytes)",
        "sum(packets)",
        "sum(duration_ms)",
        "sum(bytes - 12)",
        "count(duration_ms)",
        "sum(bytes) FILTER (WHERE proto = 17)");
  }

  private String floor(String measure) {
    int value = (measure.startsWith("count") ? 1 : 10) * (10 + random.nextInt(16));
    return pick("%s > %d", "%s >= %d", "%2$d <= %1$s", "%s > %d.5").formatted(measure, value);
  }

  private String where() {
    return pick("", "", "WHERE ts >= now() - INTERVAL '15 minutes'", "WHERE proto = 6");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
