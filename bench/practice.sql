-- Questions from common threat-hunting practice: by destination, by pair and by conversation, on flows and on the firewall.
-- They were written without regard to the engine. journal/untuned-shapes.md has what they cost at first.

--! class ranking

-- busiest_servers
SELECT dst_ip, dst_port, count(*) AS flows, sum(bytes) AS bytes FROM flows WHERE {recent} GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT 25;

-- victims_by_sources
SELECT dst_ip, count(DISTINCT src_ip) AS sources, sum(packets) FROM flows WHERE {recent} AND direction = 'inbound' GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- heaviest_pairs
SELECT src_ip, dst_ip, sum(bytes) / 1048576.0 AS mib FROM flows WHERE {recent} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- both_ways_together
SELECT least(src_ip, dst_ip) AS a, greatest(src_ip, dst_ip) AS b, sum(bytes) FROM flows WHERE {recent} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- time_connected
SELECT src_ip, dst_ip, dst_port, sum(duration_ms) / 1000 AS seconds, count(*) FROM flows WHERE {recent} AND direction = 'outbound'
  GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;

-- producers_and_consumers
SELECT CASE WHEN direction = 'outbound' THEN src_ip ELSE dst_ip END AS host,
  sum(CASE WHEN direction = 'outbound' THEN bytes ELSE -bytes END)::float / nullif(sum(bytes), 0) AS ratio
  FROM flows WHERE {recent} AND direction IN ('inbound', 'outbound') GROUP BY 1 HAVING sum(bytes) > 1000000 ORDER BY 2 DESC, 1 LIMIT 20;

-- half_open_share
SELECT dst_ip, count(*) FILTER (WHERE tcp_flags & 18 = 2) AS half_open, count(*) AS flows FROM flows WHERE {recent} AND proto = 6
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- reflection_victims
SELECT dst_ip, src_port, sum(bytes * 8 * coalesce(sampling, 1)) AS bits, count(DISTINCT src_ip) FROM flows WHERE {recent} AND proto = 17
  AND src_port IN (19, 53, 123, 389, 1900, 11211) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- large_dns_packets
SELECT src_ip, dst_ip, sum(bytes) / sum(packets) AS size, count(*) FROM flows WHERE {recent} AND dst_port = 53 AND packets > 0
  GROUP BY 1, 2 HAVING count(*) >= 5 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- payload_by_network
SELECT subnet(dst_ip, 24), sum(greatest(bytes - packets * 40, 0)) AS payload FROM flows WHERE {recent} AND direction = 'outbound'
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- size_classes
SELECT CASE WHEN bytes < 100 THEN 'tiny' WHEN bytes < 10000 THEN 'small' ELSE 'large' END AS size, direction, count(*), count(DISTINCT dst_ip)
  FROM flows WHERE {recent} GROUP BY 1, 2;

-- both_ends_of_ports
SELECT dst_port, count(DISTINCT src_ip) AS sources, count(DISTINCT dst_ip) AS targets FROM flows WHERE {recent} AND dst_port < 1024
  GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- destinations_each_minute
SELECT date_trunc('minute', ts), count(DISTINCT dst_ip), sum(bytes) * 8 / 60 AS bits FROM flows WHERE {recent} AND direction = 'outbound' GROUP BY 1 ORDER BY 1;

-- site_census
SELECT site, count(DISTINCT src_ip), count(DISTINCT dst_ip), count(DISTINCT dst_port) FROM flows WHERE {recent} GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- ports_of_a_pair
SELECT site, src_ip, dst_ip, count(DISTINCT dst_port) AS ports FROM flows WHERE {recent} AND reply IS NOT TRUE GROUP BY 1, 2, 3
  HAVING count(DISTINCT dst_port) > 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 50;

-- rare_destinations
SELECT dst_ip, count(*), sum(bytes) FROM flows WHERE {recent} AND direction = 'outbound' AND reply IS NOT TRUE GROUP BY 1
  HAVING count(DISTINCT src_ip) = 1 ORDER BY 3 DESC, 1 LIMIT 20;

-- largest_sessions
SELECT site, src_ip, src_port, dst_ip, dst_port, proto, sum(bytes), max(ts) - min(ts) AS span FROM flows WHERE {recent}
  GROUP BY 1, 2, 3, 4, 5, 6 ORDER BY 7 DESC, 1, 2, 3, 4, 5, 6 LIMIT 20;

-- clients_and_servers
SELECT site, CASE WHEN reply THEN dst_ip ELSE src_ip END AS client, CASE WHEN reply THEN src_ip ELSE dst_ip END AS server,
  sum(bytes) FILTER (WHERE reply IS NOT TRUE) AS up, sum(bytes) FILTER (WHERE reply) AS down
  FROM flows WHERE {recent} GROUP BY 1, 2, 3 ORDER BY 4 DESC NULLS LAST, 1, 2, 3 LIMIT 20;

-- hosts_at_either_end
SELECT host, sum(sent), sum(received) FROM (SELECT src_ip AS host, bytes AS sent, 0 AS received FROM flows WHERE {recent}
  UNION ALL SELECT dst_ip, 0, bytes FROM flows WHERE {recent}) ends GROUP BY 1 ORDER BY sum(sent) + sum(received) DESC, 1 LIMIT 20;

-- rule_usage
SELECT rule, action, count(*), count(DISTINCT src_ip), max(ts) FROM firewall WHERE {recent} GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- refused_share_of_targets
SELECT dst_ip, count(*) AS tries, round(100.0 * sum(CASE WHEN action = 'allow' THEN 0 ELSE 1 END) / count(*), 1) AS refused FROM firewall
  WHERE {recent} GROUP BY 1 HAVING count(*) >= 20 ORDER BY 3 DESC, 2 DESC, 1 LIMIT 20;

-- refused_and_then_let_in
SELECT site, src_ip, dst_ip, count(*) FILTER (WHERE action <> 'allow') AS refusals FROM firewall WHERE {recent} GROUP BY 1, 2, 3
  HAVING min(ts) FILTER (WHERE action <> 'allow') < max(ts) FILTER (WHERE action = 'allow') ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;

-- sprayed_services
SELECT site, dst_ip, dst_port, count(DISTINCT subnet(src_ip, 24)) AS networks FROM firewall WHERE {recent} AND action <> 'allow'
  GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;

-- refusals_by_sector
SELECT s.kind, w.dst_port, count(*), count(DISTINCT w.site) FROM firewall w JOIN sites s USING (site) WHERE w.{recent} AND w.action <> 'allow'
  GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- uploads_by_region
SELECT s.region, f.dst_ip, sum(f.bytes) FROM flows f JOIN sites s USING (site) WHERE f.{recent} AND f.direction = 'outbound'
  GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 30;

-- remote_administration
SELECT v.service, count(*), count(DISTINCT f.dst_ip) FROM flows f JOIN (VALUES (6, 22, 'ssh'), (6, 445, 'smb'), (6, 3389, 'rdp'), (6, 5900, 'vnc'),
  (17, 161, 'snmp')) v(proto, port, service) ON f.proto = v.proto AND f.dst_port = v.port WHERE f.{recent} GROUP BY 1;

-- port_ranges
SELECT v.name, count(*), sum(f.bytes) FROM flows f JOIN (VALUES (0, 1023, 'system'), (1024, 49151, 'registered'), (49152, 65535, 'dynamic'))
  v(low, high, name) ON f.dst_port BETWEEN v.low AND v.high WHERE f.{recent} GROUP BY 1;

-- named_protocols
SELECT coalesce(v.name, 'other'), sum(f.bytes), count(*) FROM flows f LEFT JOIN (VALUES (1, 'icmp'), (6, 'tcp'), (17, 'udp')) v(proto, name)
  USING (proto) WHERE f.{recent} GROUP BY 1;

-- calls_to_listed_networks
SELECT f.site, f.src_ip, b.reason, count(*), sum(f.bytes) FROM flows f JOIN blocklist b ON b.site = f.site AND f.dst_ip <<= b.network
  WHERE f.{recent} GROUP BY 1, 2, 3 ORDER BY 5 DESC, 1, 2, 3 LIMIT 20;

-- targets_of_the_unlisted
SELECT w.dst_ip, count(*) FROM firewall w WHERE w.{recent} AND w.action <> 'allow' AND NOT EXISTS (SELECT 1 FROM blocklist b
  WHERE b.site = w.site AND w.src_ip <<= b.network) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 20;

-- new_pairs
SELECT n.site, n.src_ip, n.dst_ip, sum(n.bytes) FROM flows n WHERE n.ts >= now() - INTERVAL '5 minutes' AND NOT EXISTS (SELECT 1 FROM flows o
  WHERE o.site = n.site AND o.src_ip = n.src_ip AND o.dst_ip = n.dst_ip AND o.{recent} AND o.ts < now() - INTERVAL '5 minutes')
  GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;

-- dark_addresses
SELECT a.site, a.dst_ip, count(*) FROM flows a WHERE a.{recent} AND a.direction = 'inbound' AND NOT EXISTS (SELECT 1 FROM flows b
  WHERE b.site = a.site AND b.src_ip = a.dst_ip AND b.{recent}) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- lopsided_pairs
WITH pairs AS (SELECT site, src_ip, dst_ip, sum(bytes) AS bytes FROM flows WHERE {recent} GROUP BY 1, 2, 3)
SELECT a.site, a.src_ip, a.dst_ip, a.bytes - b.bytes AS surplus FROM pairs a JOIN pairs b ON b.site = a.site AND b.src_ip = a.dst_ip
  AND b.dst_ip = a.src_ip ORDER BY 4 DESC, 1, 2, 3 LIMIT 20;

-- stepping_stones
SELECT a.site, a.dst_ip, count(DISTINCT b.dst_ip) FROM flows a JOIN flows b ON b.site = a.site AND b.src_ip = a.dst_ip
  AND b.ts BETWEEN a.ts AND a.ts + INTERVAL '30 seconds' WHERE a.{recent} AND b.{recent} AND a.dst_port IN (22, 3389)
  AND b.dst_port IN (22, 445, 3389) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- answers_to_the_refused
SELECT f.site, f.dst_ip, sum(f.bytes) FROM flows f WHERE f.{recent} AND f.direction = 'outbound' AND (f.site, f.dst_ip) IN
  (SELECT site, src_ip FROM firewall WHERE {recent} AND action <> 'allow') GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- steady_gaps
SELECT site, src_ip, dst_ip, count(*), max(gap) - min(gap) AS jitter FROM (SELECT site, src_ip, dst_ip,
  ts - lag(ts) OVER (PARTITION BY site, src_ip, dst_ip ORDER BY ts) AS gap FROM flows WHERE {recent} AND direction = 'outbound') gaps
  GROUP BY 1, 2, 3 HAVING count(gap) >= 5 ORDER BY 5, 1, 2, 3 LIMIT 20;

-- longest_silences
SELECT site, dst_ip, max(gap) FROM (SELECT site, dst_ip, ts - lag(ts) OVER (PARTITION BY site, dst_ip ORDER BY ts) AS gap FROM flows
  WHERE {recent} AND direction = 'inbound') gaps GROUP BY 1, 2 HAVING count(*) > 20 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- changed_verdicts
SELECT site, dst_port, count(*) FROM (SELECT site, dst_port, action, lag(action) OVER (PARTITION BY site, src_ip, dst_port ORDER BY ts) AS earlier
  FROM firewall WHERE {recent}) verdicts WHERE action = 'allow' AND earlier <> 'allow' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 20;

-- durations_of_services
SELECT dst_port, percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms), percentile_cont(0.99) WITHIN GROUP (ORDER BY duration_ms)
  FROM flows WHERE {recent} AND dst_port IN (22, 53, 80, 443) GROUP BY 1;

-- usual_size_at_a_server
SELECT site, dst_ip, percentile_disc(0.95) WITHIN GROUP (ORDER BY bytes) AS p95, count(*) FROM flows WHERE {recent} AND direction = 'inbound'
  GROUP BY 1, 2 HAVING count(*) > 50 ORDER BY 3 DESC, 1, 2 LIMIT 20;
