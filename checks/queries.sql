-- One question a line. Rows are compared in order if it ends with a LIMIT.
SELECT count(*), count(dst_port), count(DISTINCT dst_port), count(DISTINCT (src_ip, dst_port)), sum(DISTINCT dst_port), avg(DISTINCT packets) FROM flows
SELECT count(DISTINCT site), count(DISTINCT site) FILTER (WHERE bytes > 8000000000), sum(bytes) FILTER (WHERE proto = 1) FROM flows
SELECT subnet(src_ip, 8, 32), count(DISTINCT site), count(DISTINCT src_ip), count(DISTINCT dst_ip), min(src_ip), max(src_ip) FROM flows GROUP BY 1
SELECT dst_port, count(DISTINCT site) FROM (SELECT site, dst_port FROM flows UNION ALL SELECT site, dst_port FROM firewall) u GROUP BY 1
SELECT n, count(*) FROM (SELECT src_ip, count(DISTINCT site) n FROM flows GROUP BY 1) s GROUP BY 1
SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) = 1 AND count(*) > 2
SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) = (SELECT count(DISTINCT site) FROM flows)
SELECT src_ip, avg(packets) FROM flows GROUP BY 1 HAVING avg(packets) < 100 AND count(*) > 3 OR count(DISTINCT site) > 5
SELECT src_ip, sum(packets - 150) AS balance FROM flows GROUP BY 1 ORDER BY balance DESC, 1 LIMIT 20
SELECT src_ip, sum(duration_ms) AS busy FROM flows GROUP BY 1 ORDER BY busy DESC, 1 DESC LIMIT 20
SELECT src_ip, max(duration_ms) - min(duration_ms) AS span FROM flows GROUP BY 1 ORDER BY span DESC NULLS LAST, count(*), 1 OFFSET 5 LIMIT 20
SELECT site, ts, src_ip, bytes FROM flows ORDER BY bytes DESC, ts, site, src_ip OFFSET 3 LIMIT 15
SELECT DISTINCT dst_port FROM flows ORDER BY 1 DESC LIMIT 4
SELECT count(*) FROM flows LIMIT 0
SELECT count(*) FROM flows WHERE false GROUP BY ()
SELECT 1 FROM flows HAVING count(*) > 0
SELECT count(*), sum(bytes), max(ts) FROM flows WHERE site = 'nobody'
SELECT count(*) FROM flows WHERE dst_port NOT IN (SELECT dst_port FROM firewall WHERE site = 'site-0001')
SELECT count(*) FROM flows WHERE dst_port NOT IN (SELECT dst_port FROM firewall WHERE dst_port < 100)
SELECT count(*) FROM flows WHERE dst_port NOT IN (SELECT dst_port FROM firewall WHERE action = 'nothing')
SELECT site, count(*) FROM flows f WHERE dst_port NOT IN (SELECT dst_port FROM firewall w WHERE w.src_ip = f.src_ip) GROUP BY 1
SELECT dst_port IN (SELECT dst_port FROM firewall WHERE site = 'site-0002'), count(*) FROM flows GROUP BY 1
SELECT site, count(*) FROM flows WHERE packets > (SELECT avg(packets) FROM flows) GROUP BY 1
SELECT site, count(*) FROM flows f WHERE packets > (SELECT avg(packets) FROM flows g WHERE g.dst_port = f.dst_port) GROUP BY 1
SELECT count(*) FROM flows WHERE packets > ALL (SELECT dst_port FROM firewall WHERE dst_port < 100)
SELECT s.site, (SELECT count(*) FROM flows f WHERE f.site = s.site), (SELECT max(ts) FROM firewall w WHERE w.site > s.site) FROM sites s
SELECT count(*) FROM flows f WHERE (SELECT count(*) FROM firewall w WHERE w.src_ip = f.src_ip) = 0
SELECT (SELECT site FROM sites) FROM flows
SELECT s.site FROM sites s WHERE NOT EXISTS (SELECT 1 FROM flows f WHERE f.site = s.site)
SELECT s.kind, s.region, count(f.site), count(*), coalesce(sum(bytes), 0) FROM sites s LEFT JOIN flows f ON f.site = s.site AND f.dst_port = 53 GROUP BY 1, 2
SELECT a.kind, b.kind, count(*) FROM sites a JOIN sites b ON a.site < b.site GROUP BY 1, 2
SELECT count(*), count(b.network), count(DISTINCT b.site), sum(packets) FROM flows f LEFT JOIN blocklist b ON f.src_ip <<= b.network
SELECT count(*), count(f.site), count(b.site) FROM flows f FULL JOIN firewall b ON f.src_ip = b.src_ip AND f.dst_port = b.dst_port
SELECT b.network, count(f.src_ip), count(DISTINCT f.site) FROM blocklist b LEFT JOIN flows f ON ip_in(f.src_ip, b.network) AND f.site <> b.site GROUP BY 1
SELECT count(*) FROM blocklist b WHERE NOT EXISTS (SELECT 1 FROM firewall w WHERE ip_in(w.src_ip, b.network))
SELECT site, count(*) FROM firewall f WHERE EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network) AND b.site <> f.site) AND NOT EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network) AND b.site = f.site) GROUP BY 1
SELECT count(*) FROM firewall f WHERE EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network) OR ip_in(f.dst_ip, b.network))
SELECT count(*) FROM firewall f WHERE dst_port = 53 OR EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
SELECT f.src_ip, count(DISTINCT b.site), max(masklen(b.network)) FROM firewall f JOIN blocklist b ON b.network >>= f.src_ip GROUP BY 1 HAVING count(DISTINCT b.site) > 2
SELECT count(*) FROM blocklist a JOIN blocklist b ON a.network << b.network AND a.site <> b.site
SELECT count(*) FROM firewall f JOIN blocklist b ON subnet(f.src_ip, 24) = b.network
SELECT network, string_agg(DISTINCT site, ',' ORDER BY site), min(reason) FROM blocklist GROUP BY 1 HAVING count(*) > 1
SELECT a.site, b.site, count(*), sum(a.packets * b.packets), avg(b.duration_ms) FROM flows a JOIN flows b ON a.src_ip = b.src_ip AND a.site < b.site GROUP BY 1, 2
SELECT count(*), sum(a.packets), sum(b.packets), count(b.dst_port) FROM flows a JOIN flows b ON a.src_ip = b.src_ip AND a.site <> b.site
SELECT count(*), count(DISTINCT a.site) FROM flows a JOIN firewall b ON a.src_ip = b.src_ip AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '5' MINUTE
SELECT count(*) FROM flows a WHERE EXISTS (SELECT 1 FROM firewall b WHERE a.src_ip = b.src_ip AND b.ts < a.ts AND b.site <> a.site)
SELECT count(*), sum(a.packets) FROM flows a JOIN firewall b ON a.dst_port IS NOT DISTINCT FROM b.dst_port AND a.src_ip = b.src_ip
SELECT s.kind, count(*) FROM flows a JOIN firewall b USING (src_ip) JOIN blocklist l ON ip_in(a.src_ip, l.network) AND l.site = b.site JOIN sites s ON s.site = l.site GROUP BY 1
SELECT site, a.n, b.n FROM (SELECT site, count(*) n FROM flows GROUP BY 1) a FULL JOIN (SELECT site, count(*) n FROM blocklist GROUP BY 1) b USING (site)
SELECT count(*) FROM (SELECT substring(site, 1, 4) AS site, src_ip FROM flows) a JOIN (SELECT substring(site, 1, 4) AS site, src_ip FROM firewall) b USING (site, src_ip)
SELECT count(DISTINCT site), count(*) FROM (SELECT b.site FROM flows a LEFT JOIN firewall b ON a.src_ip = b.src_ip) j
SELECT count(*) FROM (SELECT site FROM flows UNION SELECT 'site-0001' UNION SELECT 'elsewhere') u
SELECT v.port, count(f.site) FROM (VALUES (22), (23), (NULL)) v(port) LEFT JOIN flows f ON f.dst_port = v.port GROUP BY 1
SELECT count(*) FROM (SELECT src_ip, dst_port FROM flows INTERSECT ALL SELECT src_ip, dst_port FROM firewall) i
SELECT count(*) FROM (SELECT dst_port FROM flows EXCEPT ALL SELECT dst_port FROM firewall) e
SELECT src_ip FROM firewall WHERE site = 'site-0001' EXCEPT SELECT src_ip FROM firewall WHERE site <> 'site-0001'
SELECT site, proto, grouping(site, proto), count(*), count(DISTINCT src_ip), count(DISTINCT site) FROM flows GROUP BY CUBE (site, proto)
SELECT DISTINCT ON (dst_port) dst_port, site, bytes FROM flows ORDER BY dst_port, bytes DESC, site LIMIT 50
SELECT * FROM (SELECT site, src_ip, sum(bytes), rank() OVER (PARTITION BY site ORDER BY sum(bytes) DESC) r FROM flows GROUP BY 1, 2) t WHERE r <= 3
SELECT dst_port, 100.0 * count(*) / sum(count(*)) OVER (), dense_rank() OVER (ORDER BY count(*) DESC) FROM flows GROUP BY 1
SELECT m, n - lag(n) OVER w, avg(n) OVER (w ROWS 2 PRECEDING) FROM (SELECT date_trunc('minute', ts) m, count(*) n FROM flows GROUP BY 1) t WINDOW w AS (ORDER BY m)
SELECT proto, percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms), percentile_disc(0.5) WITHIN GROUP (ORDER BY bytes), stddev(bytes), var_pop(packets), corr(packets, duration_ms) FROM flows GROUP BY 1
SELECT s.site, t.src_ip FROM sites s, LATERAL (SELECT src_ip FROM flows f WHERE f.site <> s.site GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 2) t
WITH top AS (SELECT src_ip FROM flows GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT 5) SELECT action, count(*), count(DISTINCT site) FROM firewall WHERE src_ip IN (SELECT * FROM top) GROUP BY 1
SELECT bytes / packets / 1000, count(*), sum(-packets / 7), sum(-packets % 7), sum(packets) / count(*) FROM flows GROUP BY 1
SELECT sum(bytes * 4) FROM flows
SELECT sum(src_port * src_port) FROM flows
SELECT sum(bytes::numeric * packets), round(avg(bytes), 2), sum(packets / nullif(proto - 6, 0)), sum(packets * 0.5)::bigint FROM flows
SELECT time_bucket(INTERVAL '7' MINUTE, ts), bool_or(dst_port = 1100), bool_and(dst_port > 21), count(*) FROM flows WHERE ts BETWEEN now() - INTERVAL '1' HOUR AND now() GROUP BY 1
SELECT extract(minute FROM ts), extract(epoch FROM max(ts) - min(ts)), to_char(min(ts), 'YYYY-MM-DD HH24:MI') FROM flows GROUP BY 1
SELECT count(*) FROM flows WHERE NOT ts >= now() - INTERVAL '5' MINUTE OR dst_port = 22
SELECT count(*) FILTER (WHERE ts >= now() - INTERVAL '5' MINUTE), count(*) FROM flows WHERE ts + INTERVAL '10' MINUTE > now() AND now() - ts > INTERVAL '30' SECOND
SELECT count(*) FROM flows WHERE ts = date_trunc('minute', ts)
SELECT src_ip FROM flows WHERE ts >= now() - INTERVAL '5' MINUTE AND src_ip NOT IN (SELECT src_ip FROM flows WHERE ts < now() - INTERVAL '5' MINUTE) GROUP BY 1 HAVING count(*) > 1
SELECT family(src_ip), src_ip <<= '0.0.0.0/0', ip_in(src_ip, '::/0'), src_ip > '223.0.0.0', src_ip IN ('10.0.0.0', '::ffff:10.0.0.1'), count(*) FROM flows GROUP BY 1, 2, 3, 4, 5
SELECT subnet(src_ip, 0, 0), subnet(dst_ip, 27), subnet(src_ip, proto, 120), count(*) FROM flows GROUP BY 1, 2, 3
SELECT host(src_ip) || ':' || dst_port, src_ip::text FROM firewall WHERE host(src_ip) LIKE '2001%' ORDER BY 1, 2 LIMIT 30
SELECT DISTINCT network FROM blocklist ORDER BY 1 LIMIT 1000
SELECT CASE WHEN dst_port < 1024 THEN 'Low' WHEN dst_port >= 1024 THEN 'high' END AS c, max(upper(action)), count(rule) FROM firewall GROUP BY c ORDER BY c LIMIT 5
SELECT count(*) FROM flows f WHERE (src_ip, dst_port) NOT IN (SELECT src_ip, dst_port FROM firewall)
SELECT count(*) FROM flows f WHERE NOT (dst_port = ANY (SELECT dst_port FROM firewall w WHERE w.site <> f.site AND w.src_ip = f.src_ip))
SELECT count(*) FROM flows WHERE src_ip <<= ANY (SELECT network FROM blocklist)
SELECT count(*) FROM firewall f WHERE NOT EXISTS (SELECT 1 FROM sites s WHERE s.site > 'site-0000' AND s.site < 'site-0004' AND NOT EXISTS (SELECT 1 FROM flows g WHERE g.site = s.site AND g.src_ip = f.src_ip))
SELECT f.src_ip, (SELECT b.network FROM blocklist b WHERE ip_in(f.src_ip, b.network) ORDER BY masklen(b.network) DESC LIMIT 1) FROM firewall f WHERE dst_port = 53
SELECT count(*), sum((SELECT count(*) FROM blocklist b WHERE ip_in(f.src_ip, b.network))) FROM firewall f
SELECT count(*), count(f.site), count(b.site) FROM firewall f RIGHT JOIN blocklist b ON ip_in(f.src_ip, b.network) AND f.dst_port = 53
SELECT count(*) FROM firewall f LEFT JOIN blocklist b ON ip_in(f.src_ip, b.network) AND b.reason = 'scan' WHERE b.network IS NULL
SELECT count(*) FROM blocklist a JOIN blocklist b ON a.network && b.network
SELECT count(*) FROM firewall f JOIN blocklist b ON NOT ip_in(f.src_ip, b.network) WHERE f.dst_port = 53
SELECT count(*) FROM firewall f JOIN blocklist b ON subnet(f.src_ip, 24) <<= b.network
SELECT s.site, count(*), count(f.site) FROM sites s CROSS JOIN (SELECT DISTINCT proto FROM flows) p LEFT JOIN flows f ON f.site = s.site AND f.proto = p.proto GROUP BY 1
SELECT site, count(*) * 1.0 / (SELECT count(*) FROM flows), count(*)::float8 / (SELECT count(*) FROM sites) FROM flows GROUP BY 1
SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) > (SELECT count(*) / 2 FROM sites)
SELECT src_ip, count(DISTINCT s.kind), count(DISTINCT s.region), count(DISTINCT f.site) FROM flows f JOIN sites s USING (site) GROUP BY 1 HAVING count(DISTINCT s.kind) >= 2
SELECT avg(n), max(n), percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM (SELECT site, count(DISTINCT src_ip) n FROM flows GROUP BY 1) t
SELECT count(DISTINCT site) FROM (SELECT site, dst_port FROM flows GROUP BY 1, 2) t GROUP BY dst_port / 100
SELECT count(DISTINCT CASE WHEN dst_port = 1100 THEN site END), count(DISTINCT right(site, 1) > '3'), count(DISTINCT site || proto) FROM flows
SELECT count(*) FROM (SELECT * FROM flows ORDER BY ts DESC, bytes, src_port LIMIT 500) t WHERE proto = 6
SELECT count(*) FROM (SELECT 1 FROM flows LIMIT 77 OFFSET 12700) t
SELECT count(*) FROM (SELECT site, count(*) FROM flows GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2) t JOIN firewall USING (site)
SELECT count(*) FROM (SELECT ts - lag(ts) OVER (PARTITION BY src_ip ORDER BY ts) gap FROM flows) t WHERE gap < INTERVAL '10 seconds'
SELECT max(c) FROM (SELECT count(*) OVER (PARTITION BY src_ip ORDER BY ts RANGE BETWEEN INTERVAL '1' MINUTE PRECEDING AND CURRENT ROW) c FROM flows) t
SELECT g, count(f.site) FROM generate_series(date_trunc('minute', now()) - INTERVAL '10 minutes', now(), INTERVAL '1 minute') g LEFT JOIN flows f ON time_bucket(INTERVAL '1' MINUTE, f.ts) = g GROUP BY 1
SELECT count(*) FROM flows f JOIN (SELECT src_ip, min(ts) first FROM flows GROUP BY 1) m ON m.src_ip = f.src_ip AND m.first = f.ts
SELECT count(*) FROM flows a JOIN firewall b ON a.src_ip = b.src_ip OR a.src_port = b.src_port
SELECT count(*) FROM flows a JOIN firewall b ON a.packets = b.dst_port
SELECT count(*) FROM flows a JOIN firewall b ON a.packets * 1.0 = b.dst_port
SELECT count(*) FROM flows a JOIN firewall b ON a.packets::float8 = b.dst_port
SELECT count(*) FROM flows a JOIN blocklist b ON a.src_ip = b.network
SELECT count(*) FROM flows a JOIN firewall b ON a.ts::date = b.ts::date AND a.src_ip = b.src_ip
SELECT count(*) FROM flows NATURAL JOIN firewall
SELECT count(*), count(DISTINCT x) FROM (SELECT src_ip x FROM flows UNION SELECT network FROM blocklist) u
SELECT count(*) FROM flows, (SELECT count(*) n FROM firewall WHERE false) z WHERE n = 0
SELECT sum(n) FROM (SELECT count(*) n FROM flows UNION ALL SELECT 5 UNION ALL SELECT count(*) FROM sites) u
SELECT 1 + 1, 'a', NULL, now()
SELECT EXISTS (SELECT 1 FROM flows WHERE site = 'site-0007'), NOT EXISTS (SELECT 1 FROM flows WHERE site = 'site-0000')
SELECT proto, count(*) FROM flows WHERE false GROUP BY ROLLUP (proto)
SELECT dst_port, mode() WITHIN GROUP (ORDER BY dst_ip), bit_or(src_port), min(site), max(site) FROM flows GROUP BY 1
SELECT "site" AS "Select", COUNT(*) AS count, SUM(bytes) AS bytes, min(ts) AS time, max(proto) AS value, min(packets) AS rows FROM FLOWS GROUP BY "site" ORDER BY bytes DESC LIMIT 9
SELECT f.*, s.* FROM flows f JOIN sites s ON s.site = f.site WHERE f.site = 'site-0006'
SELECT count(*) FROM flows WHERE ts > now() - '15 minutes'::interval AND ts::date <= now()::date AND src_ip BETWEEN inet '10.0.0.0' AND '10.3.0.0'::inet
SELECT count(*) FROM flows WHERE ts >= now() - 2 * INTERVAL '1.5 minutes' AND dst_port NOT IN (22, NULL)
SELECT floor(log(2, bytes + 1)), width_bucket(packets, 0, 300, 5), count(*) FROM flows GROUP BY 1, 2
SELECT -sum(p * ln(p)) FROM (SELECT count(*)::float8 / sum(count(*)) OVER () p FROM flows GROUP BY dst_port) t
SELECT src_ip, sum(bytes) FROM flows GROUP BY 1 HAVING NOT sum(bytes) <= 500000 ORDER BY sum(bytes) / count(*) DESC, 1 LIMIT 10
SELECT src_ip, count(*) c FROM flows GROUP BY 1 HAVING count(*) BETWEEN 5 AND 7 AND sum(duration_ms) IS NOT NULL ORDER BY c, 1 LIMIT 10
SELECT src_ip FROM flows GROUP BY 1 HAVING sum(duration_ms) IS NULL ORDER BY 1 DESC LIMIT 10
SELECT a.site, b.site, count(*) FROM (SELECT DISTINCT site, src_ip FROM flows) a JOIN (SELECT DISTINCT site, src_ip FROM flows) b ON a.src_ip = b.src_ip AND a.site <> b.site GROUP BY 1, 2
SELECT a.src_ip, count(*), min(b.ts), count(DISTINCT b.site) FROM flows a LEFT JOIN firewall b ON a.src_ip = b.src_ip AND a.site <> b.site GROUP BY 1
SELECT coalesce(a.site, b.site), count(*) FROM flows a FULL JOIN firewall b ON a.site = b.site AND a.src_ip = b.src_ip GROUP BY 1
SELECT b.site, count(*) FROM flows a LEFT JOIN firewall b ON a.site = b.site AND a.src_ip = b.src_ip GROUP BY 1
SELECT count(*) FROM (SELECT DISTINCT b.site, a.proto FROM flows a LEFT JOIN firewall b ON a.site = b.site AND a.src_ip = b.src_ip) t
SELECT count(*), sum(r) FROM (SELECT row_number() OVER (PARTITION BY b.site ORDER BY a.ts) r FROM flows a LEFT JOIN firewall b ON a.site = b.site AND a.src_ip = b.src_ip) t
SELECT count(*) FROM (SELECT site, count(*) FROM flows GROUP BY ROLLUP (site)) a JOIN (SELECT site FROM firewall GROUP BY ROLLUP (site)) b ON a.site IS NOT DISTINCT FROM b.site
SELECT count(*) FROM flows f WHERE f.site IN (SELECT site FROM sites WHERE kind = 'hospital') OR f.site NOT IN (SELECT site FROM blocklist)
SELECT count(*) FROM flows f WHERE f.site NOT IN (SELECT nullif(site, 'site-0001') FROM blocklist)
SELECT DISTINCT replace(host(src_ip), '.', '-'), replace(site, '', 'x'), replace(site, '0', NULL), replace(NULL, 'a', site) FROM flows WHERE packets = 7
SELECT site, replace(max(host(src_ip)), min(proto)::text, count(*)::text) FROM flows GROUP BY site
SELECT replace(site, replace(kind, 'isp', '0'), replace(region, 'e', site)) FROM sites
SELECT replace(site, (SELECT min(proto)::text FROM flows), (SELECT max(region) FROM sites)) FROM sites
SELECT replace(site, '0', lag(region) OVER (ORDER BY site)), replace(lead(kind) OVER (ORDER BY site), 'i', row_number() OVER (ORDER BY site)::text) FROM sites
SELECT replace(reason, 's', site), regexp_replace(reason, 's(.)', '\1\1\&'), regexp_replace(reason, '[a-m]', '<\&>', 'g'), count(*) FROM blocklist GROUP BY 1, 2, 3
SELECT regexp_replace(host(src_ip), '(\d+)\.(\d+)\..*', '\2.\1'), count(*) FROM flows WHERE packets < 5 GROUP BY 1
SELECT replace(replace(replace(replace(replace(replace(replace(replace(site, '0', 'a'), '1', 'b'), '2', 'c'), '3', 'd'), '4', 'e'), '5', 'f'), '6', 'g'), '-', '$1%s') FROM sites
SELECT count(*) FROM sites a JOIN sites b ON replace(a.site, '1', '2') = replace(b.site, a.region, b.kind)
SELECT count(*) FROM sites a LEFT JOIN blocklist b ON replace(b.site, b.reason, a.kind) = a.site
SELECT site FROM sites s WHERE EXISTS (SELECT 1 FROM blocklist b WHERE replace(b.site, s.region, 'x') = s.site)
SELECT whole, replace(site, whole, whole || whole) FROM (SELECT site, right(site, 1) AS whole FROM sites) t
SELECT replace(site, '0', '00') AS k, count(*), grouping(replace(site, '0', '00')) FROM flows GROUP BY ROLLUP (replace(site, '0', '00'))
SELECT string_agg(replace(site, 'site-', kind), ',' ORDER BY replace(site, '0', '9')) FROM sites
SELECT CASE WHEN site = 'none' THEN replace(repeat(site, 500), '0', repeat('x', 5000)) ELSE kind END FROM sites
SELECT reason || site || reason, concat(reason, site, reason), concat_ws(reason, site, site, NULL), format('%s %s %s', reason, site, reason), count(*) FROM blocklist GROUP BY 1, 2, 3, 4
SELECT upper(site || lower(kind || upper(region || lower(site || upper(kind || lower(region || upper(site || kind))))))) FROM sites
SELECT length(string_agg(host(src_ip), ',') || max(site)) FROM flows WHERE packets < 30
SELECT replace('abc', 'b', 'xx'), regexp_replace('abc', 'b', 'xx'), 'a' || 'b'
SELECT ((dst_port > 0 * 40 AND duration_ms < 0) OR (dst_port > 1 * 40 AND duration_ms < 1) OR (dst_port > 2 * 40 AND duration_ms < 2) OR (dst_port > 3 * 40 AND duration_ms < 3) OR (dst_port > 4 * 40 AND duration_ms < 4) OR (dst_port > 5 * 40 AND duration_ms < 5) OR (dst_port > 6 * 40 AND duration_ms < 6) OR (dst_port > 7 * 40 AND duration_ms < 7) OR (dst_port > 8 * 40 AND duration_ms < 8) OR (dst_port > 9 * 40 AND duration_ms < 9) OR (dst_port > 10 * 40 AND duration_ms < 10) OR (dst_port > 11 * 40 AND duration_ms < 11) OR (dst_port > 12 * 40 AND duration_ms < 12) OR (dst_port > 13 * 40 AND duration_ms < 13) OR (dst_port > 14 * 40 AND duration_ms < 14) OR (dst_port > 15 * 40 AND duration_ms < 15) OR (dst_port > 16 * 40 AND duration_ms < 16) OR (dst_port > 17 * 40 AND duration_ms < 17) OR (dst_port > 18 * 40 AND duration_ms < 18) OR (dst_port > 19 * 40 AND duration_ms < 19) OR (dst_port > 20 * 40 AND duration_ms < 20) OR (dst_port > 21 * 40 AND duration_ms < 21) OR (dst_port > 22 * 40 AND duration_ms < 22) OR (dst_port > 23 * 40 AND duration_ms < 23) OR (dst_port > 24 * 40 AND duration_ms < 24) OR (dst_port > 25 * 40 AND duration_ms < 25) OR (dst_port > 26 * 40 AND duration_ms < 26) OR (dst_port > 27 * 40 AND duration_ms < 27) OR (dst_port > 28 * 40 AND duration_ms < 28) OR (dst_port > 29 * 40 AND duration_ms < 29) OR (dst_port > 30 * 40 AND duration_ms < 30) OR (dst_port > 31 * 40 AND duration_ms < 31) OR (dst_port > 32 * 40 AND duration_ms < 32) OR (dst_port > 33 * 40 AND duration_ms < 33) OR (dst_port > 34 * 40 AND duration_ms < 34) OR (dst_port > 35 * 40 AND duration_ms < 35) OR (dst_port > 36 * 40 AND duration_ms < 36) OR (dst_port > 37 * 40 AND duration_ms < 37) OR (dst_port > 38 * 40 AND duration_ms < 38) OR (dst_port > 39 * 40 AND duration_ms < 39)), count(*) FROM flows GROUP BY 1
SELECT count(*) FROM flows WHERE NOT ((dst_port = 0 AND packets > 0) OR (dst_port = 1 AND packets > 1) OR (dst_port = 2 AND packets > 2) OR (dst_port = 3 AND packets > 3) OR (dst_port = 4 AND packets > 4) OR (dst_port = 5 AND packets > 5) OR (dst_port = 6 AND packets > 6) OR (dst_port = 7 AND packets > 7) OR (dst_port = 8 AND packets > 8) OR (dst_port = 9 AND packets > 9) OR (dst_port = 10 AND packets > 10) OR (dst_port = 11 AND packets > 11) OR (dst_port = 12 AND packets > 12) OR (dst_port = 13 AND packets > 13) OR (dst_port = 14 AND packets > 14) OR (dst_port = 15 AND packets > 15) OR (dst_port = 16 AND packets > 16) OR (dst_port = 17 AND packets > 17) OR (dst_port = 18 AND packets > 18) OR (dst_port = 19 AND packets > 19) OR (dst_port = 20 AND packets > 20) OR (dst_port = 21 AND packets > 21) OR (dst_port = 22 AND packets > 22) OR (dst_port = 23 AND packets > 23) OR (dst_port = 24 AND packets > 24) OR (dst_port = 25 AND packets > 25) OR (dst_port = 26 AND packets > 26) OR (dst_port = 27 AND packets > 27) OR (dst_port = 28 AND packets > 28) OR (dst_port = 29 AND packets > 29) OR (dst_port = 30 AND packets > 30) OR (dst_port = 31 AND packets > 31) OR (dst_port = 32 AND packets > 32) OR (dst_port = 33 AND packets > 33) OR (dst_port = 34 AND packets > 34) OR (dst_port = 35 AND packets > 35) OR (dst_port = 36 AND packets > 36) OR (dst_port = 37 AND packets > 37) OR (dst_port = 38 AND packets > 38) OR (dst_port = 39 AND packets > 39) OR (dst_port = 40 AND packets > 40) OR (dst_port = 41 AND packets > 41) OR (dst_port = 42 AND packets > 42) OR (dst_port = 43 AND packets > 43) OR (dst_port = 44 AND packets > 44) OR (dst_port = 45 AND packets > 45) OR (dst_port = 46 AND packets > 46) OR (dst_port = 47 AND packets > 47) OR (dst_port = 48 AND packets > 48) OR (dst_port = 49 AND packets > 49) OR (dst_port = 50 AND packets > 50) OR (dst_port = 51 AND packets > 51) OR (dst_port = 52 AND packets > 52) OR (dst_port = 53 AND packets > 53) OR (dst_port = 54 AND packets > 54) OR (dst_port = 55 AND packets > 55) OR (dst_port = 56 AND packets > 56) OR (dst_port = 57 AND packets > 57) OR (dst_port = 58 AND packets > 58) OR (dst_port = 59 AND packets > 59))
