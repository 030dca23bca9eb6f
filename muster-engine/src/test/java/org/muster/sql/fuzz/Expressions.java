package org.muster.sql.fuzz;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.muster.sql.fuzz.Column.Kind;
import org.muster.sql.reference.SampleLogs;

/** Random expressions, from templates in which a hole such as {TEXT} asks for another. */
final class Expressions {
  private static final Pattern HOLE = Pattern.compile("\\{(\\w+)}");

  private static final Map<Kind, List<String>> CONSTANTS =
      ImmutableMap.of(
          Kind.INTEGER, List.of("0", "1", "2", "6", "22", "443", "1000", "(-3)"),
          Kind.BIGINT,
              List.of("1::bigint", "2::bigint", "60::bigint", "1500::bigint", "5000000000"),
          Kind.NUMERIC, List.of("0.5", "2.50", "100.0", "1e3", "(-1.25)"),
          Kind.SITE, List.of("'site-0001'::text", "'site-0003'::text"),
          Kind.TEXT,
              List.of("'deny'::text", "'isp'::text", "'scanner'::text", "''::text", "'e'::text"),
          Kind.TIME,
              List.of(
                  "(now() - INTERVAL '15' MINUTE)",
                  "(now() - INTERVAL '5 minutes')",
                  "TIMESTAMP '2077-01-04 12:50:00'"),
          Kind.ADDRESS,
              SampleLogs.SOURCES.stream().map(address -> "'" + address + "'::inet").toList(),
          Kind.NETWORK,
              SampleLogs.NETWORKS.stream().map(network -> "cidr '" + network + "'").toList(),
          Kind.BOOLEAN, List.of("true", "true", "false"),
          Kind.INEXACT, List.of("0.25", "1.5::float8"));

  private static final Map<Kind, String> OPERATIONS =
      ImmutableMap.of(
          Kind.INTEGER,
          """
          ({INTEGER} + {INTEGER}); ({INTEGER} - {INTEGER}); ({INTEGER} * 3); ({INTEGER} / 7); ({INTEGER} % 5)
          ({INTEGER} / nullif({INTEGER}, 0)); (- {INTEGER}); abs({INTEGER}); ({INTEGER} & {INTEGER}); ({INTEGER} | 16)
          (~ {INTEGER}); ({INTEGER} >> 2); ({INTEGER} << 3); length({TEXT}); position('e' IN {TEXT}); family({ADDRESS})
          masklen({NETWORK}); {BOOLEAN}::integer; mod({INTEGER}, 10); ({INTEGER} / 4.0)::integer; right({SITE}, 4)::integer
          extract(minute FROM {TIME})::integer; width_bucket({INTEGER}, 0, 1000, 4); ({TIME}::date - DATE '2077-01-01')
          ({INTEGER} / 3.0 * 1.5)::integer
          """,
          Kind.BIGINT,
          """
          CAST({INTEGER} AS bigint); ({BIGINT} / 1000); ({BIGINT} % 7); ({BIGINT} - {INTEGER}); ({BIGINT} / 16 * 8)
          ({BIGINT} / nullif({BIGINT}, 0)); ({BIGINT} & 255); floor(extract(epoch FROM {TIME}) / 300)::bigint
          """,
          Kind.NUMERIC,
          """
          {BIGINT}::numeric; ({INTEGER} * 0.25); ({NUMERIC} + {NUMERIC}); ({NUMERIC} - {BIGINT}); round({NUMERIC}, 1); round({NUMERIC})
          floor({NUMERIC}); ceil({NUMERIC}); trunc({NUMERIC}, 1); abs({NUMERIC}); sign({NUMERIC}); round({NUMERIC}, -2); ({NUMERIC} % 7)
          round({INTEGER} / 8.0, 2); round(100.0 * {INTEGER} / nullif({INTEGER}, 0), 1); extract(epoch FROM {TIME} - {TIME})
          extract(hour FROM {TIME}); extract(second FROM {TIME}); extract(dow FROM {TIME}); extract(year FROM {TIME})
          extract(hour FROM {INTEGER} * INTERVAL '7 minutes'); extract(day FROM ({TIME} - {TIME}) * 500); floor({INTEGER} / 3.0 * 3)
          extract(hour FROM INTERVAL '1 day' - {INTEGER} * INTERVAL '1 minute'); ceil({BIGINT} / 7.0 * 7); {INTEGER}::numeric(18, 3)
          """,
          Kind.TEXT,
          """
          lower({TEXT}); upper({TEXT}); ({TEXT} || ':' || {INTEGER}); concat({TEXT}, {ADDRESS}, {BOOLEAN}); concat_ws('-', {TEXT}, {INTEGER})
          substring({TEXT} FROM 2 FOR 3); substr({SITE}, {INTEGER} % 5, 4); left({TEXT}, 3); right({TEXT}, -2); replace({TEXT}, 'e', 'EE')
          trim(BOTH 'dy' FROM {TEXT}); split_part(host({ADDRESS}), '.', 2); host({ADDRESS}); {ADDRESS}::text; {NETWORK}::text
          CAST({BIGINT} AS text); lpad({TEXT}, 6, '*'); reverse({TEXT}); md5({TEXT}); to_hex({INTEGER}); {TIME}::text; {SITE}
          to_char({TIME}, 'YYYY-MM-DD HH24:MI'); regexp_replace({TEXT}, '[aeo]+', '_', 'g'); substring({TEXT} FROM '[a-z]+-([a-z]+)')
          ({INTEGER} * INTERVAL '1 hour')::text; ({TIME} - {TIME})::interval(0)::text; {TEXT}::varchar(3)::text
          pg_size_pretty({BIGINT}); pg_size_pretty({INTEGER} * 1234.56); to_char({BIGINT}, 'FM999,999,999'); to_char({NUMERIC}, '9,990.99')
          to_char({INTEGER} / 7.0, 'FM999.909'); to_char({NUMERIC}, '99999.9%'); (regexp_match({TEXT}, '([a-z])([aeo]+)'))[2]
          host(broadcast({NETWORK})); age(greatest({TIME}, now() - INTERVAL '20 days'), now())::text
          """,
          Kind.TIME,
          """
          time_bucket(INTERVAL '5' MINUTE, {TIME}); date_trunc('minute', {TIME}); date_trunc('hour', {TIME}); date_trunc('week', {TIME})
          date_trunc('month', {TIME}); ({TIME} + INTERVAL '90 seconds'); ({TIME} - {INTEGER} * INTERVAL '1 millisecond')
          date_bin('7 minutes', {TIME}, TIMESTAMP '2077-01-01 00:01:00'); ({TIME} - '15'::interval minute)
          ({TIME}::timestamptz AT TIME ZONE 'America/St_Johns'); ({TIME}::timestamp AT TIME ZONE 'Australia/Sydney')::timestamp
          """,
          Kind.ADDRESS,
          "host({NETWORK})::inet; {NETWORK}::inet; coalesce({ADDRESS}, '0.0.0.0'); netmask({NETWORK}); hostmask({NETWORK});"
              + " (~ host({ADDRESS})::inet); (host(subnet({ADDRESS}, 24))::inet + 77)",
          Kind.NETWORK,
          "subnet({ADDRESS}, 24); subnet({ADDRESS}, 24); subnet({ADDRESS}, 16, 32); {ADDRESS}::cidr; network(set_masklen({ADDRESS}, 20))",
          Kind.BOOLEAN,
          """
          ({BOOLEAN} AND {BOOLEAN}); ({BOOLEAN} OR {BOOLEAN}); ({BOOLEAN} OR {BOOLEAN}); (NOT {BOOLEAN}); ({BOOLEAN} IS NOT TRUE)
          ({INTEGER} BETWEEN 2 AND 443); ({INTEGER} IN (6, 22, 445)); ({INTEGER} NOT IN (22, 53)); ({INTEGER} NOT IN (1, NULL))
          ({TIME} >= now() - INTERVAL '15' MINUTE); ({TIME} > '2077-01-04 12:45:00'); ({TIME} - {TIME} < INTERVAL '2 minutes')
          ({TEXT} LIKE '%e%'); ({TEXT} NOT LIKE 'd_ny'); ({TEXT} ILIKE 'geo\\_%'); ({TEXT} ~ '^[a-h].*[yt]$'); ({TEXT} !~* 'GEO|drop')
          ({ADDRESS} <<= {NETWORK}); ip_in({ADDRESS}, '203.0.0.0/16'); ({NETWORK} >> {NETWORK}); ({NETWORK} && {NETWORK})
          ({ADDRESS} = '203.0.113.7'); ({ADDRESS} IN ('9.9.9.9', '2001:db8::1', '203.0.113.7')); ({INTEGER} = ANY (ARRAY[22, 6]))
          (({INTEGER}, {SITE}) < (22, 'site-0002')); ({INTEGER} / 3.0 >= 2); ({BIGINT} > 1e2); (date_trunc('month', {TIME}) <> {TIME})
          ({ADDRESS} BETWEEN '10.0.0.0' AND '203.0.113.7'); ({ADDRESS} <<= ANY (ARRAY[cidr '10.0.0.0/8', '203.0.0.0/16']))
          ({INTEGER} / 3.0 * 3 = {INTEGER}); ({TEXT} || 'è' ~* 'E$|È')
          """,
          Kind.INEXACT,
          """
          ({BIGINT} / 3.0); ({INTEGER}::float8 / 7); sqrt(abs({INTEGER})); ln(abs({BIGINT}) + 2); power({INTEGER} % 9, 2)
          ({NUMERIC} / nullif({INTEGER}, 0)); log(abs({NUMERIC}) + 2); date_part('epoch', {TIME})
          (extract(epoch FROM {TIME}) / 60 - extract(epoch FROM {TIME}) / 60)
          """);

  private static final Map<Kind, String> AGGREGATES =
      ImmutableMap.of(
          Kind.INTEGER,
          "bit_or({INTEGER})#; bit_and({INTEGER})#; percentile_disc(0.9) WITHIN GROUP (ORDER BY {INTEGER})#",
          Kind.BIGINT,
          """
          count(*)#; count(*)#; count({TEXT})#; count({INTEGER})#; sum({INTEGER})#; count(DISTINCT {SITE})#; count(DISTINCT {SITE})#
          count(DISTINCT {ADDRESS})#; count(DISTINCT {ADDRESS})#; count(DISTINCT {INTEGER})#; sum(DISTINCT {INTEGER})#
          count(DISTINCT ({SITE}, {INTEGER}))#; percentile_disc(0.5) WITHIN GROUP (ORDER BY {BIGINT} DESC)#
          count({TABLE}.*)#; count({TABLE}.*)#
          """,
          Kind.NUMERIC,
          """
          sum({BIGINT})#; sum({BIGINT})#; sum({NUMERIC})#; round(avg({INTEGER})#, 2); extract(epoch FROM sum({TIME} - {TIME})#)
          extract(hour FROM sum({INTEGER} * INTERVAL '1 minute')#); extract(day FROM sum({TIME} - {TIME} + INTERVAL '9 hours')#)
          floor(avg({INTEGER})# * count(*))
          """,
          Kind.TEXT,
          "string_agg(DISTINCT {SITE}, ',')#; mode() WITHIN GROUP (ORDER BY {TEXT})#",
          Kind.BOOLEAN,
          "bool_and({BOOLEAN})#; bool_or({BOOLEAN})#",
          Kind.INEXACT,
          """
          avg({INTEGER})#; avg({BIGINT})#; avg(DISTINCT {INTEGER})#; stddev({INTEGER})#; variance({INTEGER})#; var_pop({INTEGER} * 0.5)#
          stddev_pop(extract(epoch FROM {TIME}))#; percentile_cont(0.25) WITHIN GROUP (ORDER BY {BIGINT})#; var_samp({INTEGER}::float8)#
          stddev({BIGINT} % 10000000000)#; stddev_pop({BIGINT} % 400000000)#
          (avg(extract(epoch FROM {TIME}))# - min(extract(epoch FROM {TIME})))
          """);

  private final Random random;

  Expressions(Random random) {
    this.random = random;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  String pick(String choices) {
    return pick(Splitter.onPattern("[;\n]").trimResults().omitEmptyStrings().splitToList(choices));
  }

  boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }

  String constant(Kind kind) {
    return pick(requireNonNull(CONSTANTS.get(kind)));
  }

  String of(Kind kind, List<Column> scope, int depth) {
    List<Column> columns = Column.only(kind, scope);
    if (depth <= 0 || (!columns.isEmpty() && chance(55))) {
      return columns.isEmpty() || chance(4) ? constant(kind) : pick(columns).sql();
    }
    if (kind == Kind.BOOLEAN && chance(50)) {
      return comparison(scope, depth);
    }
    if (kind == Kind.INEXACT || (OPERATIONS.containsKey(kind) && chance(80))) {
      return fill(pick(requireNonNull(OPERATIONS.get(kind))), scope, depth - 1);
    }
    // To PostgreSQL, a comparison makes a cidr an inet.
    String general =
        "CASE WHEN {BOOLEAN} THEN {} ELSE {} END; CASE WHEN {BOOLEAN} THEN {} END; coalesce({}, {}); greatest({}, {}); least({}, {}, {})";
    return fill(
        pick(kind == Kind.NETWORK ? general : general + "; nullif({}, {})")
            .replace("{}", "{" + kind + "}"),
        scope,
        depth - 1);
  }

  String aggregate(Kind kind, List<Column> scope) {
    String template = pick("min({})#; max({})#").replace("{}", "{" + kind + "}");
    if (kind == Kind.NETWORK) {
      template += "::cidr";
    } else if (AGGREGATES.containsKey(kind)
        && (kind == Kind.BOOLEAN || kind == Kind.INEXACT || chance(80))) {
      template = pick(requireNonNull(AGGREGATES.get(kind)));
    }
    template = template.replace("{TABLE}", pick(scope).table());
    return fill(template.replace("#", chance(20) ? " FILTER (WHERE {BOOLEAN})" : ""), scope, 1);
  }

  String fill(String template, List<Column> scope, int depth) {
    return HOLE.matcher(template)
        .replaceAll(
            hole -> Matcher.quoteReplacement(of(Kind.valueOf(hole.group(1)), scope, depth)));
  }

  private String comparison(List<Column> scope, int depth) {
    List<Column> exact = scope.stream().filter(column -> column.kind() != Kind.INEXACT).toList();
    Kind kind = exact.isEmpty() ? Kind.INTEGER : pick(exact).kind();
    String left = of(kind, scope, depth - 1);
    if (chance(12)) {
      return "(" + left + pick(List.of(" IS NULL)", " IS NOT NULL)", " IS NOT NULL)"));
    }
    String operator = pick("=; <>; <>; <; <=; >; >=; IS DISTINCT FROM");
    return "("
        + left
        + " "
        + operator
        + " "
        + (chance(60) ? constant(kind) : of(kind, scope, depth - 1))
        + ")";
  }
}
