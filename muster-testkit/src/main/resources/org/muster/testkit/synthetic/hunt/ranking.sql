--! class ranking

-- top_talkers
SELECT src_ip, {measure} AS total, count(DISTINCT site) AS sites FROM flows WHERE {recent} {and_side} {and_filter}
GROUP BY src_ip ORDER BY total DESC, src_ip LIMIT {limit};
WITH totals AS (SELECT src_ip, {measure} AS total, count(DISTINCT site) AS sites FROM flows WHERE {recent} {and_filter} {and_side} GROUP BY 1)
SELECT * FROM totals ORDER BY total DESC, src_ip FETCH FIRST {limit} ROWS ONLY;
SELECT src_ip, sum(amount), count(*)
FROM (SELECT site, src_ip, {measure} AS amount FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY 1, 2) per_site
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, {measure} AS amount, count(DISTINCT site) AS sites FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(amount) AS total, sum(sites) FROM parts GROUP BY ALL;
--! order total DESC, src_ip LIMIT {limit}

--! let key = src_ip | dst_ip | dst_port | subnet(src_ip, {bits}) | subnet(dst_ip, {bits})
-- top_by_any_key
SELECT {key} AS item, {measure} AS total FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY item ORDER BY total DESC LIMIT {limit};
SELECT {key}, {measure} FROM flows WHERE {recent} {and_filter} {and_side} GROUP BY {key} ORDER BY {measure} DESC LIMIT {limit};
--! sites parts
SELECT {key} AS item, {measure} AS amount FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY ALL;
--! partitions items
SELECT item, sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC LIMIT {limit}

-- top_destinations
SELECT dst_ip, dst_port, {measure} AS total, avg(bytes) AS mean_size FROM flows WHERE {recent} AND {outbound}
GROUP BY dst_ip, dst_port ORDER BY total DESC, dst_ip, dst_port LIMIT {limit};
SELECT dst_ip, dst_port, {measure}, sum(bytes)::numeric / count(*) FROM flows WHERE {outbound} AND {recent}
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT {limit};
--! sites parts
SELECT dst_ip, dst_port, {measure} AS amount, sum(bytes) AS size, count(*) AS n FROM flows WHERE {recent} AND {outbound} GROUP BY ALL;
--! partitions services
SELECT dst_ip, dst_port, sum(amount) AS total, sum(size)::DOUBLE / sum(n) FROM parts GROUP BY ALL;
--! order total DESC, dst_ip, dst_port LIMIT {limit}

-- horizontal_scans
SELECT src_ip, dst_port, count(DISTINCT dst_ip) AS hosts, count(DISTINCT site) AS sites FROM flows
WHERE {recent} AND tcp_flags & 18 = 2 GROUP BY src_ip, dst_port HAVING count(DISTINCT dst_ip) >= {many}
ORDER BY hosts DESC, src_ip, dst_port LIMIT {limit};
WITH probes AS (SELECT DISTINCT site, src_ip, dst_ip, dst_port FROM flows WHERE {recent} AND tcp_flags & 2 <> 0 AND tcp_flags & 16 = 0)
SELECT src_ip, dst_port, count(DISTINCT dst_ip), count(DISTINCT site) FROM probes
GROUP BY 1, 2 HAVING count(DISTINCT dst_ip) >= {many} ORDER BY 3 DESC, 1, 2 LIMIT {limit};
--! sites parts
SELECT DISTINCT src_ip, dst_port, dst_ip, site FROM flows WHERE {recent} AND tcp_flags & 18 = 2;
--! partitions scans
SELECT src_ip, dst_port, count(DISTINCT dst_ip) AS hosts, count(DISTINCT site) FROM parts GROUP BY ALL HAVING hosts >= {many};
--! order hosts DESC, src_ip, dst_port LIMIT {limit}

-- vertical_scans
SELECT site, src_ip, dst_ip, count(DISTINCT dst_port) AS ports FROM flows WHERE {recent} AND {opened}
GROUP BY site, src_ip, dst_ip HAVING count(DISTINCT dst_port) >= {many} ORDER BY ports DESC, site, src_ip, dst_ip LIMIT {limit};
SELECT site, src_ip, dst_ip, count(dst_port)
FROM (SELECT DISTINCT site, src_ip, dst_ip, dst_port FROM flows WHERE {recent} AND {opened}) tried
GROUP BY 1, 2, 3 HAVING count(dst_port) >= {many} ORDER BY 4 DESC, 1, 2, 3 LIMIT {limit};
--! sites scans
{first_spelling};
--! order ports DESC, site, src_ip, dst_ip LIMIT {limit}

--! let probes = {recent} AND tcp_flags & 18 = 2 AND coalesce(direction, 'inbound') = 'inbound'
-- scans_from_a_subnet
SELECT subnet(src_ip, 24) AS net, count(DISTINCT src_ip) AS sources, count(DISTINCT site) AS sites FROM flows WHERE {probes}
GROUP BY net HAVING count(DISTINCT src_ip) >= {few} ORDER BY sources DESC, net LIMIT {limit};
SELECT * FROM (SELECT subnet(src_ip, 24, 48) AS net, count(DISTINCT src_ip) AS sources, count(DISTINCT site) FROM flows WHERE {probes} GROUP BY 1) nets
WHERE sources >= {few} ORDER BY sources DESC, net LIMIT {limit};
--! sites parts
SELECT subnet(src_ip, 24) AS net, * FROM (SELECT DISTINCT src_ip, site FROM flows WHERE {probes});
--! partitions nets
SELECT net, count(DISTINCT src_ip) AS sources, count(DISTINCT site) FROM parts GROUP BY ALL HAVING sources >= {few};
--! order sources DESC, net LIMIT {limit}

--! let kind = hospital | hospital | university | isp
-- sources_that_favour_a_kind
SELECT f.src_ip, count(DISTINCT f.site) AS sites, count(*) AS flows,
  round(100.0 * count(*) FILTER (WHERE s.kind = '{kind}') / count(*), 1) AS percent
FROM flows f JOIN sites s USING (site) WHERE {recent} AND {inbound}
GROUP BY f.src_ip HAVING count(*) >= {few} AND count(DISTINCT f.site) >= 2 ORDER BY percent DESC, sites DESC, flows DESC, f.src_ip LIMIT {limit};
SELECT src_ip, count(DISTINCT flows.site), count(*), round(100.0 * sum(CASE kind WHEN '{kind}' THEN 1 ELSE 0 END) / count(*), 1)
FROM flows, sites WHERE sites.site = flows.site AND {recent} AND {inbound}
GROUP BY 1 HAVING count(*) >= {few} AND count(DISTINCT flows.site) > 1 ORDER BY 4 DESC, 2 DESC, 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(DISTINCT site) AS reach, count(*) AS n, count(*) FILTER (kind = '{kind}') AS favoured
FROM flows JOIN sites USING (site) WHERE {recent} AND {inbound} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(reach) AS spread, sum(n) AS total, round(100 * sum(favoured)::DOUBLE / sum(n), 1) AS share
FROM parts GROUP BY src_ip HAVING total >= {few} AND spread >= 2;
--! order share DESC, spread DESC, total DESC, src_ip LIMIT {limit}

-- ports_per_source
SELECT src_ip, count(DISTINCT dst_port) AS ports FROM flows WHERE {recent} {and_side} GROUP BY src_ip ORDER BY ports DESC, src_ip LIMIT {limit};
SELECT src_ip, count(dst_port) FROM (SELECT src_ip, dst_port FROM flows WHERE {recent} {and_side} GROUP BY 1, 2) pairs
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT DISTINCT src_ip, dst_port FROM flows WHERE {recent} {and_side};
--! partitions sources
SELECT src_ip, count(DISTINCT dst_port) AS ports FROM parts GROUP BY ALL;
--! order ports DESC, src_ip LIMIT {limit}

-- hosts_ports_and_sites_per_source
SELECT src_ip, count(DISTINCT dst_ip) AS hosts, count(DISTINCT dst_port) AS ports, count(DISTINCT site) AS sites
FROM flows WHERE {recent} {and_side} GROUP BY src_ip ORDER BY hosts DESC, src_ip LIMIT {limit};
WITH contacts AS (SELECT site, src_ip, dst_ip, dst_port FROM flows WHERE {recent} {and_side})
SELECT src_ip, count(DISTINCT dst_ip), count(DISTINCT dst_port), count(DISTINCT site) FROM contacts GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT DISTINCT src_ip, dst_ip, dst_port, site FROM flows WHERE {recent} {and_side};
--! partitions sources
SELECT src_ip, count(DISTINCT dst_ip) AS hosts, count(DISTINCT dst_port), count(DISTINCT site) FROM parts GROUP BY ALL;
--! order hosts DESC, src_ip LIMIT {limit}

-- top_conversations
SELECT src_ip, dst_ip, dst_port, sum(bytes) AS total FROM flows WHERE {recent} {and_filter}
GROUP BY src_ip, dst_ip, dst_port ORDER BY total DESC LIMIT {limit};
SELECT * FROM (SELECT src_ip, dst_ip, dst_port, sum(bytes) FROM flows WHERE {recent} {and_filter} GROUP BY 1, 2, 3) c ORDER BY 4 DESC LIMIT {limit};
--! sites parts
SELECT hash(src_ip, dst_ip) % 1024, src_ip, dst_ip, dst_port, sum(bytes) AS amount FROM flows WHERE {recent} {and_filter} GROUP BY ALL;
--! partitions conversations
SELECT src_ip, dst_ip, dst_port, sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC LIMIT {limit}

-- ports_by_their_sources
SELECT dst_port, count(DISTINCT src_ip) AS sources FROM flows WHERE {recent} {and_side} GROUP BY dst_port ORDER BY sources DESC, dst_port LIMIT {limit};
SELECT dst_port, count(*) FROM (SELECT DISTINCT dst_port, src_ip FROM flows WHERE {recent} {and_side}) pairs GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT DISTINCT src_ip, dst_port FROM flows WHERE {recent} {and_side};
--! partitions counts
SELECT dst_port, count(DISTINCT src_ip) AS n FROM parts GROUP BY ALL;
--! once services
SELECT dst_port, sum(n) AS sources FROM counts GROUP BY ALL;
--! order sources DESC, dst_port LIMIT {limit}

-- top_sources_of_each_site
SELECT site, src_ip, total FROM (
  SELECT site, src_ip, {measure} AS total, row_number() OVER (PARTITION BY site ORDER BY {measure} DESC, src_ip) AS place
  FROM flows WHERE {recent} {and_side} GROUP BY site, src_ip) ranked
WHERE place <= 3;
SELECT s.site, leaders.* FROM sites s, LATERAL (
  SELECT src_ip, {measure} AS total FROM flows f WHERE f.site = s.site AND {recent} {and_side}
  GROUP BY src_ip ORDER BY total DESC, src_ip LIMIT 3) leaders;
--! sites leaders
{first_spelling};

-- top_sources_of_each_region
SELECT {trait}, place, src_ip, total FROM (
  SELECT s.{trait}, f.src_ip, {measure} AS total, row_number() OVER (PARTITION BY s.{trait} ORDER BY {measure} DESC, f.src_ip) AS place
  FROM flows f JOIN sites s USING (site) WHERE {recent} AND {inbound} GROUP BY s.{trait}, f.src_ip) ranked
WHERE place <= {few} ORDER BY {trait}, place;
WITH totals AS (SELECT {trait}, src_ip, {measure} AS total FROM sites JOIN flows USING (site) WHERE {recent} AND {inbound} GROUP BY 1, 2),
  ranked AS (SELECT {trait}, rank() OVER (PARTITION BY {trait} ORDER BY total DESC, src_ip) AS place, src_ip, total FROM totals)
SELECT * FROM ranked WHERE place < {few} + 1 ORDER BY 1, 2;
--! sites parts
SELECT src_ip, {trait}, {measure} AS amount FROM flows JOIN sites USING (site) WHERE {recent} AND {inbound} GROUP BY ALL;
--! partitions candidates
FROM (SELECT src_ip, {trait}, sum(amount) AS total FROM parts GROUP BY ALL)
QUALIFY row_number() OVER (PARTITION BY {trait} ORDER BY total DESC, src_ip) <= {few};
--! once leaders
SELECT {trait}, row_number() OVER (PARTITION BY {trait} ORDER BY total DESC, src_ip) AS place, src_ip, total FROM candidates QUALIFY place <= {few};
--! order {trait}, place

--! let source_totals = SELECT src_ip, {measure} AS amount FROM flows WHERE {recent} {and_side} GROUP BY src_ip
-- share_of_the_total
SELECT src_ip, {measure} AS total, 100.0 * {measure} / sum({measure}) OVER () AS percent FROM flows WHERE {recent} {and_side}
GROUP BY src_ip ORDER BY total DESC LIMIT {limit};
WITH totals AS ({source_totals})
SELECT src_ip, amount, 100.0 * amount / (SELECT sum(amount) FROM totals) FROM totals ORDER BY amount DESC LIMIT {limit};
--! sites subtotals
SELECT {measure} AS amount FROM flows WHERE {recent} {and_side};
--! once everything
SELECT sum(amount) AS whole FROM subtotals;
--! sites parts
{source_totals};
--! partitions sources
SELECT src_ip, sum(amount) AS total, 100 * sum(amount)::DOUBLE / (SELECT whole FROM everything) FROM parts GROUP BY src_ip;
--! order total DESC LIMIT {limit}

-- numbered_talkers
SELECT rank() OVER (ORDER BY {measure} DESC) AS place, src_ip, {measure} AS total FROM flows WHERE {recent} {and_side}
GROUP BY src_ip ORDER BY place LIMIT {limit};
SELECT rank() OVER w, src_ip, amount FROM ({source_totals}) totals WINDOW w AS (ORDER BY amount DESC) ORDER BY amount DESC LIMIT {limit};
--! sites parts
{source_totals};
--! partitions candidates
FROM (SELECT src_ip, sum(amount) AS total FROM parts GROUP BY ALL) QUALIFY rank() OVER (ORDER BY total DESC) <= {limit};
--! once sources
SELECT rank() OVER (ORDER BY total DESC) AS place, src_ip, total FROM candidates;
--! order place LIMIT {limit}

--! let extreme = bytes | bytes | duration_ms
-- biggest_flows
SELECT * FROM flows WHERE {recent} {and_filter} ORDER BY {extreme} DESC LIMIT {limit};
WITH latest AS (SELECT * FROM flows WHERE {recent}) SELECT * FROM latest WHERE true {and_filter} ORDER BY {extreme} DESC FETCH FIRST {limit} ROWS ONLY;
--! sites candidates
FROM flows WHERE {recent} {and_filter};
--! order {extreme} DESC LIMIT {limit}

-- last_flow
SELECT * FROM flows WHERE {recent} {and_filter} ORDER BY ts DESC LIMIT 1;
SELECT f.* FROM flows f WHERE f.{recent} {and_filter} ORDER BY f.ts DESC FETCH FIRST ROW ONLY;
--! sites candidates
FROM flows WHERE {recent} {and_filter};
--! order ts DESC LIMIT 1

--! let rules = rule IS NOT NULL | rule LIKE 'block-%' | rule ILIKE '%PERMIT%' | left(rule, 5) = 'block' | length(rule) > 8
-- top_rules
SELECT rule, action, count(*) AS hits, count(DISTINCT site) AS sites FROM firewall WHERE {recent} AND {rules}
GROUP BY rule, action ORDER BY hits DESC, rule, action LIMIT {limit};
SELECT rule, action, count(rule), count(DISTINCT site) FROM firewall WHERE {recent} GROUP BY 1, 2 HAVING {rules} ORDER BY 3 DESC, 1, 2 LIMIT {limit};
--! sites parts
SELECT rule, action, count(*) AS n, count(DISTINCT site) AS sites FROM firewall WHERE {recent} AND {rules} GROUP BY ALL;
--! once hits
SELECT rule, action, sum(n) AS total, sum(sites) FROM parts GROUP BY ALL;
--! order total DESC, rule, action LIMIT {limit}

-- most_refused_sources
SELECT src_ip, count(*) AS refusals, max(ts) AS latest FROM firewall WHERE {recent} AND {refused}
GROUP BY src_ip ORDER BY refusals DESC, src_ip LIMIT {limit};
SELECT src_ip, count(*) FILTER (WHERE {refused}), max(ts) FILTER (WHERE {refused}) FROM firewall WHERE {recent}
GROUP BY 1 HAVING bool_or({refused}) ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(*) AS n, max(ts) AS latest FROM firewall WHERE {recent} AND {refused} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(n) AS total, max(latest) FROM parts GROUP BY ALL;
--! order total DESC, src_ip LIMIT {limit}

-- networks_that_most_block
SELECT network, count(DISTINCT site) AS sites, min(added_at) AS first_listed,
  round(100.0 * count(DISTINCT site) / (SELECT count(*) FROM sites)) AS percent
FROM blocklist GROUP BY network ORDER BY sites DESC, network LIMIT {limit};
SELECT network, listers, since, round(100.0 * listers / members)
FROM (SELECT network, count(DISTINCT site) AS listers, min(added_at) AS since FROM blocklist GROUP BY 1) listed
CROSS JOIN (SELECT count(*) AS members FROM sites) pact ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites counted
SELECT count(*) AS n FROM sites;
--! once pact
SELECT sum(n) AS members FROM counted;
--! sites parts
SELECT network, count(DISTINCT site) AS n, min(added_at) AS since FROM blocklist GROUP BY ALL;
--! partitions nets
SELECT network, sum(n) AS listers, min(since), round(100 * sum(n)::DOUBLE / (SELECT members FROM pact), 0) FROM parts GROUP BY network;
--! order listers DESC, network LIMIT {limit}

--! let both_halves = ts >= now() - 2 * INTERVAL '{few} minutes' AND dst_port IS NOT NULL AND {inbound}
-- ports_heating_up
SELECT dst_port, lately, earlier FROM (
  SELECT dst_port, count(*) FILTER (WHERE ts >= {split}) AS lately, count(*) FILTER (WHERE ts < {split}) AS earlier
  FROM flows WHERE {both_halves} GROUP BY dst_port) ports
ORDER BY 100 * lately / (earlier + 10) DESC, dst_port LIMIT {limit};
WITH halves AS (
  SELECT dst_port, sum(CASE WHEN ts >= {split} THEN 1 ELSE 0 END) AS lately, sum(CASE WHEN ts >= {split} THEN 0 ELSE 1 END) AS earlier
  FROM flows WHERE {both_halves} GROUP BY 1)
SELECT * FROM halves ORDER BY 100 * lately / (earlier + 10) DESC, dst_port LIMIT {limit};
--! sites parts
SELECT dst_port, count(*) FILTER (ts >= {split}) AS a, count(*) FILTER (ts < {split}) AS b FROM flows WHERE {both_halves} GROUP BY ALL;
--! once services
SELECT dst_port, sum(a) AS lately, sum(b) AS earlier FROM parts GROUP BY ALL;
--! order 100 * lately / (earlier + 10) DESC, dst_port LIMIT {limit}

-- refused_and_then_let_in
SELECT site, src_ip, dst_ip, dst_port, count(*) FILTER (WHERE action <> 'allow') AS refusals, max(ts) FILTER (WHERE action = 'allow') AS let_in
FROM firewall WHERE {last_hour} AND coalesce(direction, 'inbound') = 'inbound' GROUP BY site, src_ip, dst_ip, dst_port
HAVING max(ts) FILTER (WHERE action = 'allow') > min(ts) FILTER (WHERE action <> 'allow')
ORDER BY refusals DESC, site, src_ip, dst_ip, dst_port LIMIT {limit};
SELECT site, src_ip, dst_ip, dst_port, count(refused_at), max(allowed_at) FROM (
  SELECT *, CASE WHEN action = 'allow' THEN ts END AS allowed_at, CASE WHEN action <> 'allow' THEN ts END AS refused_at
  FROM firewall WHERE {last_hour} AND direction = 'inbound') verdicts
GROUP BY 1, 2, 3, 4 HAVING max(allowed_at) > min(refused_at) ORDER BY 5 DESC, 1, 2, 3, 4 LIMIT {limit};
--! sites entries
{first_spelling};
--! order refusals DESC, site, src_ip, dst_ip, dst_port LIMIT {limit}
