package org.muster.testkit.synthetic;

import java.util.Optional;
import org.muster.testkit.questions.BenchQuestion;
import org.muster.testkit.questions.QuestionClass;
import org.muster.testkit.questions.Recipe;

/** An analyst's question: its SQL, and its parameters for a checker that reads no SQL. */
public sealed interface SyntheticQuestion extends BenchQuestion {

  QuestionKind shape();

  /** How far back from {@code now()} it looks. */
  int windowSeconds();

  @Override
  default String shapeName() {
    return shape().label();
  }

  @Override
  default QuestionClass questionClass() {
    return shape().questionClass();
  }

  /** A long history is too large for the checker of recipes. {@code bench-history} checks it. */
  @Override
  default Optional<Recipe> recipe() {
    return windowSeconds() < QuestionMix.DAY_SECONDS
        ? Optional.of(AttackRecipes.of(this))
        : Optional.empty();
  }

  default String windowStart() {
    int seconds = windowSeconds();
    return seconds % 60 == 0
        ? "now() - INTERVAL '" + seconds / 60 + "' MINUTE"
        : "now() - INTERVAL '" + seconds + "' SECOND";
  }

  /** Which blocklisted networks send most, among sources that touch many sites? */
  record Flagship(int windowSeconds, int threshold, boolean anyBlocklist, int limit)
      implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return anyBlocklist ? QuestionKind.FLAGSHIP_ANY_BLOCKLIST : QuestionKind.FLAGSHIP;
    }

    @Override
    public String sql() {
      return """
          WITH widespread AS (
            SELECT src_ip FROM flows
            WHERE ts >= %1$s
            GROUP BY src_ip HAVING count(DISTINCT site) > %2$s)
          SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources,
            sum(f.bytes) AS total_bytes
          FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
          WHERE f.ts >= %1$s
            AND EXISTS (SELECT 1 FROM blocklist b WHERE %3$sip_in(f.src_ip, b.network))
          GROUP BY 1 ORDER BY total_bytes DESC, net LIMIT %4$s"""
          .formatted(windowStart(), threshold, anyBlocklist ? "" : "b.site = f.site AND ", limit);
    }
  }

  /** Who sends most to a port, over the whole pact? */
  record TopTalkers(int windowSeconds, int port, int limit) implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return QuestionKind.TOP_TALKERS;
    }

    @Override
    public String sql() {
      return """
          SELECT src_ip, sum(bytes) AS total_bytes, count(DISTINCT site) AS sites_touched
          FROM flows WHERE ts >= %s AND dst_port = %s
          GROUP BY src_ip ORDER BY total_bytes DESC, src_ip LIMIT %s"""
          .formatted(windowStart(), port, limit);
    }
  }

  /** How has one protocol's traffic moved over time? */
  record Histogram(int windowSeconds, int bucketSeconds, int protocol)
      implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return windowSeconds < QuestionMix.DAY_SECONDS
          ? QuestionKind.HISTOGRAM
          : QuestionKind.DAY_HISTOGRAM;
    }

    @Override
    public String sql() {
      return """
          SELECT time_bucket(INTERVAL '%s' SECOND, ts) AS bucket, count(*) AS flow_count,
            sum(bytes) AS total_bytes, avg(duration_ms) AS mean_ms
          FROM flows WHERE ts >= %s AND proto = %s
          GROUP BY 1 ORDER BY 1"""
          .formatted(bucketSeconds, windowStart(), protocol);
    }
  }

  /** Who has seen this address, and when? */
  record Lookup(int windowSeconds, long address) implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return windowSeconds < QuestionMix.DAY_SECONDS
          ? QuestionKind.LOOKUP
          : QuestionKind.WEEK_LOOKUP;
    }

    @Override
    public String sql() {
      return """
          SELECT site, count(*) AS flow_count, sum(bytes) AS total_bytes,
            min(ts) AS first_seen, max(ts) AS last_seen
          FROM flows WHERE ts >= %s AND src_ip = '%s'
          GROUP BY site ORDER BY site"""
          .formatted(windowStart(), Addresses.text(address));
    }
  }

  /** An attacker's flows to a port, paired with what other sites' firewalls did about it. */
  record HotJoin(int windowSeconds, long address, int port) implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return QuestionKind.HOT_JOIN;
    }

    @Override
    public String sql() {
      return """
          SELECT w.action, count(*) AS pairs, count(DISTINCT w.site) AS acting_sites,
            sum(f.bytes) AS total_bytes
          FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.site <> f.site
          WHERE f.ts >= %1$s AND f.src_ip = '%2$s' AND f.dst_port = %3$s
            AND w.ts >= %1$s AND w.src_ip = '%2$s' AND w.dst_port = %3$s
          GROUP BY w.action ORDER BY w.action"""
          .formatted(windowStart(), Addresses.text(address), port);
    }
  }

  /**
   * Flows that came after some firewall had rejected their source. Comparing times keeps the flows
   * from being merged before the join, and the attackers make 30% of them share ten keys.
   */
  record SkewedJoin(int windowSeconds, int port) implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return QuestionKind.SKEWED_JOIN;
    }

    @Override
    public String sql() {
      return """
          SELECT f.proto, count(*) AS pairs, sum(f.bytes) AS total_bytes
          FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.ts < f.ts
          WHERE f.ts >= %1$s AND w.ts >= %1$s AND w.action = 'reject' AND w.dst_port = %2$s
          GROUP BY f.proto ORDER BY f.proto"""
          .formatted(windowStart(), port);
    }
  }

  /**
   * How many different conversations were there? Nearly every flow is one, and must be rehashed.
   */
  record Conversations(int windowSeconds) implements SyntheticQuestion {
    @Override
    public QuestionKind shape() {
      return QuestionKind.CONVERSATIONS;
    }

    @Override
    public String sql() {
      return """
      SELECT count(*) AS conversations, sum(flow_count) AS flow_count, sum(size) AS total_bytes
      FROM (SELECT count(*) AS flow_count, sum(bytes) AS size FROM flows WHERE ts >= %s
            GROUP BY src_ip, dst_ip, src_port, dst_port) c"""
          .formatted(windowStart());
    }
  }
}
