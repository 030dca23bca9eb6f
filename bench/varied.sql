-- Questions that need windows, joins, doubles, decimals or texts. The engine has been tuned on them, and EnginesAgreeTest asks them.

--! class ranking

-- bytes_per_second
SELECT src_ip, max(bytes * 1000.0 / greatest(duration_ms, 1)) AS rate FROM flows WHERE {recent} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- mean_packet_by_port
SELECT dst_port, round(avg(bytes::float / packets)::numeric, 1) AS size FROM flows WHERE {recent} AND packets > 0 GROUP BY 1
  ORDER BY 2 DESC, 1 LIMIT 20;

-- log_histogram
SELECT floor(log(bytes + 1)) AS magnitude, count(*) FROM flows WHERE {recent} GROUP BY 1 ORDER BY 1;

-- by_minute_of_hour
SELECT extract(minute FROM ts) AS m, count(*), sum(bytes) / 1e6 AS mb FROM flows WHERE {recent} GROUP BY 1 ORDER BY 1;

-- off_hours
SELECT src_ip, count(*) FROM flows WHERE {recent} AND extract(hour FROM ts) NOT BETWEEN 2 AND 3 AND dst_port = 22 GROUP BY 1
  ORDER BY 2 DESC, 1 LIMIT 10;

-- gateway_addresses
SELECT src_ip, count(*) FROM flows WHERE {recent} AND host(src_ip) LIKE '%.1' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- first_octet
SELECT split_part(host(src_ip), '.', 1) AS octet, count(*) FROM flows WHERE {recent} AND family(src_ip) = 4 GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- port_lists
SELECT src_ip, string_agg(DISTINCT dst_port::text, ',') AS ports, count(*) FROM firewall WHERE {recent} AND action <> 'allow' GROUP BY 1
  ORDER BY 3 DESC, 1 LIMIT 10;

-- site_arrays
SELECT src_ip, array_agg(DISTINCT site ORDER BY site) FROM flows WHERE {recent} AND dst_port = 3389 GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 10;

-- port_entropy
WITH c AS (SELECT site, dst_port, count(*) AS n FROM flows WHERE {recent}
  GROUP BY 1, 2), p AS (SELECT site, n::float / sum(n) OVER (PARTITION BY site) AS p FROM c)
SELECT site, -sum(p * ln(p)) AS entropy FROM p GROUP BY 1 ORDER BY 2 DESC LIMIT 10;

-- running_total
SELECT t, sum(b) OVER (ORDER BY t) FROM (SELECT date_trunc('minute', ts) AS t, sum(bytes) AS b FROM flows WHERE {recent} GROUP BY 1) x ORDER BY 1;

-- minute_on_minute
SELECT t, n, round(100.0 * (n - lag(n) OVER (ORDER BY t)) / lag(n) OVER (ORDER BY t), 2) FROM (SELECT date_trunc('minute', ts) AS t, count(*) AS n
  FROM firewall WHERE {recent} GROUP BY 1) x ORDER BY 1;

-- sessions
SELECT site, src_ip, count(*) FILTER (WHERE gap IS NULL OR gap > INTERVAL '2 minutes') AS sessions
  FROM (SELECT site, src_ip, ts - lag(ts) OVER (PARTITION BY site, src_ip ORDER BY ts) AS gap FROM flows WHERE {recent} AND direction = 'outbound') g
  GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- bursts
SELECT site, src_ip, max(n) FROM (SELECT site, src_ip, count(*) OVER (PARTITION BY site, src_ip
  ORDER BY ts RANGE BETWEEN INTERVAL '10 seconds' PRECEDING AND CURRENT ROW) AS n FROM firewall WHERE {recent} AND action = 'deny') b GROUP BY 1, 2
  ORDER BY 3 DESC, 1, 2 LIMIT 10;

-- rollup_of_protocols
SELECT direction, proto, count(*), sum(bytes) FROM flows WHERE {recent} GROUP BY ROLLUP (direction, proto) ORDER BY 1, 2;

-- denied_but_never_seen
SELECT src_ip FROM firewall WHERE {recent} AND dst_port = 23 EXCEPT SELECT src_ip FROM flows WHERE {recent} AND dst_port = 22 ORDER BY 1 LIMIT 50;

-- both_ssh_and_rdp
SELECT src_ip FROM flows WHERE {recent} AND dst_port = 22 INTERSECT SELECT src_ip FROM flows WHERE {recent} AND dst_port = 3389 ORDER BY 1 LIMIT 50;

-- unanswered
SELECT a.site, count(*) FROM flows a WHERE a.ts >= now() - INTERVAL '10 minutes' AND a.direction = 'outbound' AND NOT EXISTS (SELECT 1 FROM flows b
  WHERE b.site = a.site AND b.src_ip = a.dst_ip AND b.dst_ip = a.src_ip AND b.ts >= now() - INTERVAL '11 minutes'
  AND b.ts BETWEEN a.ts - INTERVAL '5 seconds' AND a.ts + INTERVAL '5 seconds') GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10;

-- upload_ratio
WITH o AS (SELECT site, src_ip AS h, sum(bytes) AS b FROM flows WHERE {recent} AND direction = 'outbound'
  GROUP BY 1, 2), i AS (SELECT site, dst_ip AS h, sum(bytes) AS b FROM flows WHERE {recent} AND direction = 'inbound' GROUP BY 1, 2)
SELECT o.site, o.h, o.b, o.b::float / nullif(i.b, 0) AS ratio FROM o LEFT JOIN i ON i.site = o.site AND i.h = o.h
  ORDER BY ratio DESC NULLS LAST, 1, 2 LIMIT 20;

-- ports_in_either_log
SELECT coalesce(f.p, w.p) AS port, f.n, w.n FROM (SELECT dst_port AS p, count(*) AS n FROM flows WHERE {recent} GROUP BY 1) f
  FULL JOIN (SELECT dst_port AS p, count(*) AS n FROM firewall WHERE {recent} GROUP BY 1) w ON f.p = w.p
  ORDER BY coalesce(f.n, 0) + coalesce(w.n, 0) DESC, 1 LIMIT 20;

-- z_scores
WITH s AS (SELECT src_ip, sum(bytes) AS b FROM flows WHERE {recent} GROUP BY 1) SELECT src_ip, (b - avg(b) OVER ()) / stddev(b) OVER () AS z FROM s
  ORDER BY b DESC, 1 LIMIT 10;

-- deciles
SELECT d, min(n), max(n) FROM (SELECT n, ntile(10) OVER (ORDER BY n) AS d FROM (SELECT src_ip, count(*) AS n FROM flows WHERE {recent}
  GROUP BY 1) s) t GROUP BY 1 ORDER BY 1;

-- latest_verdict
SELECT DISTINCT ON (src_ip) src_ip, ts, action, rule FROM firewall WHERE {recent} AND dst_port = 445 ORDER BY src_ip, ts DESC, action, rule LIMIT 100;

-- slow_flows
SELECT proto, percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms), percentile_disc(0.5) WITHIN GROUP (ORDER BY packets) FROM flows
  WHERE {recent} GROUP BY 1 ORDER BY 1;

-- usual_port
SELECT site, mode() WITHIN GROUP (ORDER BY dst_port) FROM firewall WHERE {recent} GROUP BY 1 ORDER BY 1 LIMIT 50;

-- dwell_time
SELECT src_ip, extract(epoch FROM max(ts) - min(ts)) AS seconds, count(*) FROM flows WHERE {recent} AND dst_port = 22 GROUP BY 1 HAVING count(*) > 3
  ORDER BY 2 DESC, 1 LIMIT 20;

-- labels
SELECT to_char(date_trunc('minute', ts), 'HH24:MI') AS at, upper(action) || ':' || coalesce(rule, '-') AS label, count(*) FROM firewall WHERE {recent}
  GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- flags_seen
SELECT src_ip, bit_or(tcp_flags) AS flags, min(dst_ip), max(direction), count(*) FROM flows WHERE {recent} AND proto = 6 AND (tcp_flags >> 1) & 1 = 1
  GROUP BY 1 ORDER BY 5 DESC, 1 LIMIT 20;

-- deny_rate
SELECT src_ip, avg(CASE WHEN action = 'allow' THEN 0 ELSE 1.0 END) AS rate, count(*) FROM firewall WHERE {recent} GROUP BY 1 HAVING count(*) >= 20
  ORDER BY rate DESC, 3 DESC, 1 LIMIT 20;

-- average_flow
SELECT src_ip, avg(bytes) AS mean, stddev(bytes) FROM flows WHERE {recent} AND abs(src_port - dst_port) > 10 GROUP BY 1 HAVING count(*) > 10
  AND sum(bytes) > 0.9 * max(bytes) ORDER BY mean DESC, 1 LIMIT 20;

-- round_trips
SELECT a.site, a.dst_port, count(*), sum(b.bytes) FROM flows a JOIN flows b ON b.site = a.site AND b.src_ip = a.dst_ip AND b.dst_ip = a.src_ip
  AND b.dst_port = a.src_port AND b.src_port = a.dst_port WHERE a.{recent} AND b.{recent} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- denied_and_then_silent
SELECT w.site, w.src_ip, count(*) FROM firewall w WHERE w.{recent} AND w.action <> 'allow' AND NOT EXISTS (SELECT 1 FROM flows f WHERE f.site = w.site
  AND f.src_ip = w.src_ip AND f.{recent} AND f.ts > w.ts AND f.ts - w.ts <= INTERVAL '30 seconds') GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- tried_another_port
SELECT f.site, count(*), count(DISTINCT f.src_ip) FROM flows f WHERE f.{recent} AND EXISTS (SELECT 1 FROM firewall w WHERE w.site = f.site
  AND w.src_ip = f.src_ip AND w.dst_port <> f.dst_port AND w.{recent} AND w.ts BETWEEN f.ts - INTERVAL '2 seconds' AND f.ts) GROUP BY 1;

-- flows_with_and_without_a_verdict
SELECT f.proto, w.action, count(*), count(DISTINCT f.src_ip) FROM flows f LEFT JOIN firewall w ON w.site = f.site AND w.src_ip = f.src_ip
  AND w.dst_ip = f.dst_ip AND w.src_port = f.src_port AND w.{recent} WHERE f.{recent} GROUP BY 1, 2;

-- verdicts_with_and_without_a_flow
SELECT w.action, count(*), count(f.bytes), count(DISTINCT w.src_ip) FROM firewall w LEFT JOIN flows f ON w.site = f.site AND w.src_ip = f.src_ip
  AND w.dst_ip = f.dst_ip AND w.src_port = f.src_port AND f.{recent} WHERE w.{recent} GROUP BY 1;

-- top_rate_of_each_site
WITH s AS (SELECT site, src_ip, sum(packets / 7::float) AS x FROM flows WHERE {recent} GROUP BY 1, 2)
SELECT DISTINCT site FROM s WHERE x >= (SELECT max(x) FROM s t WHERE t.site = s.site);
