-- Fifteen everyday questions, written without sight of the planner, the engine or the hunt's shapes.

--! let back = 5..20
--! let back_seconds = 300..1200
--! let since = now() - INTERVAL '{back} minutes' | now() - INTERVAL '{back_seconds} seconds'
--! let top = 10..50
--! let admin_ports = 22, 3389 | 22, 23, 3389, 5900 | 135, 139, 445, 3389 | 1433, 3306, 5432, 6379
--! let service = 22 | 23 | 445 | 3389 | 1433 | 5900
--! let step = 30 seconds | 1 minute | 2 minutes
--! let sector = hospital | university | isp
--! let min_tries = 3..12

--! class lookup

-- did_the_suspect_get_through
SELECT site, count(*) FILTER (WHERE action = 'allow') AS allowed, count(*) FILTER (WHERE action <> 'allow') AS blocked,
       min(ts) AS first_seen, max(ts) AS last_seen
FROM firewall WHERE src_ip = '{address}' AND ts >= {since}
GROUP BY site ORDER BY allowed DESC, blocked DESC, site LIMIT {top};
--! sites per_site
SELECT site, count(*) FILTER (WHERE action = 'allow') AS allowed, count(*) FILTER (WHERE action <> 'allow') AS blocked,
       min(ts) AS first_seen, max(ts) AS last_seen
FROM firewall WHERE src_ip = '{address}' AND ts >= {since} GROUP BY site;
--! order allowed DESC, blocked DESC, site LIMIT {top}

-- latest_flows_with_the_suspect
SELECT ts, site, src_ip, dst_ip, dst_port, proto, bytes
FROM flows WHERE (src_ip = '{address}' OR dst_ip = '{address}') AND ts >= {since}
ORDER BY ts DESC, site, src_ip, dst_ip, dst_port, proto, bytes LIMIT {limit};
--! sites hits
SELECT ts, site, src_ip, dst_ip, dst_port, proto, bytes
FROM flows WHERE (src_ip = '{address}' OR dst_ip = '{address}') AND ts >= {since};
--! order ts DESC, site, src_ip, dst_ip, dst_port, proto, bytes LIMIT {limit}

-- what_the_neighbours_are_after
SELECT proto, dst_port, count(DISTINCT src_ip) AS sources, count(DISTINCT site) AS sites_hit, count(*) AS attempts
FROM flows WHERE src_ip <<= '{network}' AND reply IS NOT TRUE AND ts >= {since}
GROUP BY proto, dst_port ORDER BY attempts DESC, proto, dst_port LIMIT {top};
--! sites parts
SELECT dst_port, proto, src_ip, site, count(*) AS n
FROM flows WHERE ip_in(src_ip, '{network}') AND reply IS NOT TRUE AND ts >= {since} GROUP BY ALL;
--! partitions totals
SELECT proto, dst_port, count(DISTINCT src_ip) AS sources, count(DISTINCT site) AS sites_hit, sum(n) AS attempts
FROM parts GROUP BY proto, dst_port;
--! order attempts DESC, proto, dst_port LIMIT {top}

-- our_hosts_that_sent_to_indicators
SELECT f.site, s.kind, f.src_ip AS host, count(DISTINCT f.dst_ip) AS indicators_hit, sum(f.bytes) AS bytes_sent, max(f.ts) AS last_seen
FROM flows f JOIN sites s ON s.site = f.site
WHERE f.dst_ip IN ({addresses}) AND f.direction = 'outbound' AND f.ts >= {since}
GROUP BY f.site, s.kind, f.src_ip ORDER BY bytes_sent DESC, f.site, host LIMIT {limit};
--! sites hosts
SELECT f.site, s.kind, f.src_ip AS host, count(DISTINCT f.dst_ip) AS indicators_hit, sum(f.bytes) AS bytes_sent, max(f.ts) AS last_seen
FROM flows f JOIN sites s ON s.site = f.site
WHERE f.dst_ip IN ({addresses}) AND f.direction = 'outbound' AND f.ts >= {since} GROUP BY f.site, s.kind, f.src_ip;
--! order bytes_sent DESC, site, host LIMIT {limit}

--! class ranking

-- password_guessers
SELECT src_ip, count(*) AS attempts, count(DISTINCT site) AS sites_hit, max(ts) AS last_seen
FROM flows
WHERE ts >= {since} AND direction = 'inbound' AND proto = 6 AND dst_port IN ({admin_ports}) AND packets < 30
GROUP BY src_ip HAVING count(*) >= {min_tries} ORDER BY attempts DESC, src_ip LIMIT {top};
--! sites parts
SELECT src_ip, site, count(*) AS n, max(ts) AS latest FROM flows
WHERE ts >= {since} AND direction = 'inbound' AND proto = 6 AND dst_port IN ({admin_ports}) AND packets < 30 GROUP BY ALL;
--! partitions totals
SELECT src_ip, sum(n) AS attempts, count(*) AS sites_hit, max(latest) AS last_seen
FROM parts GROUP BY src_ip HAVING sum(n) >= {min_tries};
--! order attempts DESC, src_ip LIMIT {top}

-- hosts_under_the_most_fire
SELECT site, dst_ip AS victim, sum(packets * coalesce(sampling, 1)) AS est_packets, count(DISTINCT src_ip) AS sources
FROM flows WHERE ts >= {since} AND direction = 'inbound' AND reply IS NOT TRUE
GROUP BY site, dst_ip ORDER BY est_packets DESC, site, victim LIMIT {top};
--! sites victims
SELECT site, dst_ip AS victim, sum(packets * coalesce(sampling, 1)) AS est_packets, count(DISTINCT src_ip) AS sources
FROM flows WHERE ts >= {since} AND direction = 'inbound' AND reply IS NOT TRUE GROUP BY site, dst_ip;
--! order est_packets DESC, site, victim LIMIT {top}

-- where_a_sector_uploads_to
SELECT subnet(dst_ip, 24) AS net, sum(bytes) AS bytes_out, max(bytes) AS largest_flow, count(DISTINCT site) AS senders
FROM flows
WHERE ts >= {since} AND direction = 'outbound' AND reply IS NOT TRUE
  AND site IN (SELECT site FROM sites WHERE kind = '{sector}')
GROUP BY 1 ORDER BY bytes_out DESC, net LIMIT {top};
--! sites parts
SELECT subnet(dst_ip, 24) AS net, site, sum(bytes) AS b, max(bytes) AS m FROM flows
WHERE ts >= {since} AND direction = 'outbound' AND reply IS NOT TRUE
  AND site IN (SELECT site FROM sites WHERE kind = '{sector}') GROUP BY ALL;
--! partitions totals
SELECT net, sum(b) AS bytes_out, max(m) AS largest_flow, count(*) AS senders FROM parts GROUP BY net;
--! order bytes_out DESC, net LIMIT {top}

-- blocked_ports_on_the_rise
SELECT dst_port, count(*) FILTER (WHERE ts >= now() - INTERVAL '{few} minutes') AS this_period,
       count(*) FILTER (WHERE ts < now() - INTERVAL '{few} minutes') AS period_before,
       sum(CASE WHEN ts >= now() - INTERVAL '{few} minutes' THEN 1 ELSE -1 END) AS rise
FROM firewall
WHERE ts >= now() - 2 * INTERVAL '{few} minutes' AND action <> 'allow' AND dst_port IS NOT NULL
GROUP BY dst_port ORDER BY rise DESC, dst_port LIMIT {top};
--! sites parts
SELECT dst_port, count(*) FILTER (WHERE ts >= now() - INTERVAL '{few} minutes') AS a, count(*) AS n FROM firewall
WHERE ts >= now() - 2 * INTERVAL '{few} minutes' AND action <> 'allow' AND dst_port IS NOT NULL GROUP BY dst_port;
--! partitions totals
SELECT dst_port, sum(a) AS this_period, sum(n) - sum(a) AS period_before, 2 * sum(a) - sum(n) AS rise FROM parts GROUP BY dst_port;
--! order rise DESC, dst_port LIMIT {top}

--! class breakdown

-- is_the_attack_on_a_service_spreading
SELECT time_bucket(INTERVAL '{step}', ts) AS t, count(*) AS attempts, count(DISTINCT src_ip) AS sources, count(DISTINCT site) AS sites_hit
FROM flows WHERE ts >= {since} AND dst_port = {service} AND direction = 'inbound'
GROUP BY 1 ORDER BY 1;
--! sites parts
SELECT time_bucket(INTERVAL '{step}', ts) AS t, src_ip, site, count(*) AS n
FROM flows WHERE ts >= {since} AND dst_port = {service} AND direction = 'inbound' GROUP BY ALL;
--! partitions totals
SELECT t, sum(n) AS attempts, count(DISTINCT src_ip) AS sources, count(DISTINCT site) AS sites_hit FROM parts GROUP BY t;
--! order t

-- share_blocked_by_region_and_kind
SELECT s.region, s.kind, count(DISTINCT w.site) AS reporting, count(*) AS events,
       round(100.0 * sum(CASE WHEN w.action = 'allow' THEN 0 ELSE 1 END) / count(*), 1) AS percent_blocked
FROM firewall w JOIN sites s USING (site)
WHERE w.ts >= {since} AND w.direction = 'inbound'
GROUP BY s.region, s.kind ORDER BY s.region, s.kind;
--! sites parts
SELECT s.region, s.kind, s.site, count(*) AS n, count(*) FILTER (WHERE w.action <> 'allow') AS blocked
FROM firewall w JOIN sites s ON s.site = w.site WHERE w.ts >= {since} AND w.direction = 'inbound' GROUP BY ALL;
--! once totals
SELECT region, kind, count(*) AS reporting, sum(n) AS events,
       CAST((2000 * sum(blocked) + sum(n)) // (2 * sum(n)) AS DECIMAL(10, 0)) * 0.1 AS percent_blocked
FROM parts GROUP BY region, kind;
--! order region, kind

-- flood_vectors_by_minute
SELECT date_trunc('minute', ts) AS t,
       CASE WHEN proto = 17 AND src_port IN (53, 123, 389, 1900, 11211) THEN 'reflection'
            WHEN proto = 17 THEN 'other udp'
            WHEN proto = 6 AND tcp_flags = 2 THEN 'bare syn'
            WHEN proto IN (1, 58) THEN 'icmp' ELSE 'rest' END AS vector,
       sum(packets * coalesce(sampling, 1)) AS est_packets, sum(bytes * coalesce(sampling, 1)) AS est_bytes
FROM flows WHERE ts >= {since} AND direction = 'inbound'
GROUP BY 1, 2 ORDER BY 1, 2;
--! sites parts
SELECT date_trunc('minute', ts) AS t,
       CASE WHEN proto = 17 AND src_port IN (53, 123, 389, 1900, 11211) THEN 'reflection'
            WHEN proto = 17 THEN 'other udp'
            WHEN proto = 6 AND tcp_flags = 2 THEN 'bare syn'
            WHEN proto IN (1, 58) THEN 'icmp' ELSE 'rest' END AS vector,
       sum(packets * coalesce(sampling, 1)) AS p, sum(bytes * coalesce(sampling, 1)) AS b
FROM flows WHERE ts >= {since} AND direction = 'inbound' GROUP BY 1, 2;
--! partitions totals
SELECT t, vector, sum(p) AS est_packets, sum(b) AS est_bytes FROM parts GROUP BY t, vector;
--! order t, vector

--! class flagship

-- blocked_at_many_sites_but_allowed_at_some
SELECT src_ip, count(DISTINCT site) FILTER (WHERE action <> 'allow') AS blocked_at,
       count(DISTINCT site) FILTER (WHERE action = 'allow') AS allowed_at
FROM firewall WHERE ts >= {since} AND direction = 'inbound'
GROUP BY src_ip
HAVING count(DISTINCT site) FILTER (WHERE action <> 'allow') > {threshold} AND count(*) FILTER (WHERE action = 'allow') > 0
ORDER BY allowed_at DESC, blocked_at DESC, src_ip LIMIT {top};
--! sites parts
SELECT DISTINCT src_ip, site, action = 'allow' AS ok FROM firewall WHERE ts >= {since} AND direction = 'inbound';
--! partitions totals
SELECT src_ip, count(*) FILTER (WHERE NOT ok) AS blocked_at, count(*) FILTER (WHERE ok) AS allowed_at
FROM parts GROUP BY src_ip HAVING blocked_at > {threshold} AND allowed_at > 0;
--! order allowed_at DESC, blocked_at DESC, src_ip LIMIT {top}

-- sweepers_that_reach_hospitals
SELECT f.src_ip, count(DISTINCT f.site) AS sites_hit, count(DISTINCT s.region) AS regions, min(f.ts) AS first_seen
FROM flows f JOIN sites s ON s.site = f.site
WHERE f.ts >= {since} AND f.direction = 'inbound' AND f.dst_port IN ({admin_ports})
GROUP BY f.src_ip HAVING count(DISTINCT f.site) > {threshold} AND bool_or(s.kind = 'hospital')
ORDER BY sites_hit DESC, f.src_ip LIMIT {top};
--! sites parts
SELECT f.src_ip, f.site, s.region, s.kind, min(f.ts) AS earliest FROM flows f JOIN sites s ON s.site = f.site
WHERE f.ts >= {since} AND f.direction = 'inbound' AND f.dst_port IN ({admin_ports}) GROUP BY ALL;
--! partitions totals
SELECT src_ip, count(*) AS sites_hit, count(DISTINCT region) AS regions, min(earliest) AS first_seen
FROM parts GROUP BY src_ip HAVING count(*) > {threshold} AND bool_or(kind = 'hospital');
--! order sites_hit DESC, src_ip LIMIT {top}

--! class two_steps

-- who_answered_the_most_blocked_sources
WITH worst AS (
  SELECT src_ip FROM firewall WHERE ts >= {since} AND direction = 'inbound' AND action <> 'allow'
  GROUP BY src_ip ORDER BY count(*) DESC, src_ip LIMIT {many})
SELECT site, src_ip AS host, src_port AS service, count(DISTINCT dst_ip) AS attackers, sum(bytes) AS bytes_back
FROM flows WHERE ts >= {since} AND reply AND dst_ip IN (SELECT src_ip FROM worst)
GROUP BY site, src_ip, src_port ORDER BY bytes_back DESC, site, host, service LIMIT {limit};
--! sites parts
SELECT src_ip, count(*) AS n FROM firewall WHERE ts >= {since} AND direction = 'inbound' AND action <> 'allow' GROUP BY src_ip;
--! partitions leaders
SELECT src_ip, sum(n) AS total FROM parts GROUP BY src_ip ORDER BY total DESC, src_ip LIMIT {many};
--! once worst
SELECT src_ip FROM leaders ORDER BY total DESC, src_ip LIMIT {many};
--! sites answers
SELECT site, src_ip AS host, src_port AS service, count(DISTINCT dst_ip) AS attackers, sum(bytes) AS bytes_back
FROM flows WHERE ts >= {since} AND reply AND dst_ip IN (SELECT src_ip FROM worst) GROUP BY site, src_ip, src_port;
--! order bytes_back DESC, site, host, service LIMIT {limit}

-- who_else_hits_the_suspects_targets
WITH targets AS (
  SELECT DISTINCT site, dst_ip FROM flows WHERE src_ip = '{address}' AND ts >= {since})
SELECT f.src_ip, count(DISTINCT f.site) AS shared_sites, count(*) AS attempts
FROM flows f JOIN targets t ON t.site = f.site AND t.dst_ip = f.dst_ip
WHERE f.ts >= {since} AND f.src_ip <> '{address}' AND f.direction = 'inbound' AND f.reply IS NOT TRUE
GROUP BY f.src_ip ORDER BY shared_sites DESC, attempts DESC, f.src_ip LIMIT {top};
--! sites parts
SELECT f.src_ip, f.site, count(*) AS n
FROM flows f JOIN (SELECT DISTINCT site, dst_ip FROM flows WHERE src_ip = '{address}' AND ts >= {since}) t
  ON t.site = f.site AND t.dst_ip = f.dst_ip
WHERE f.ts >= {since} AND f.src_ip <> '{address}' AND f.direction = 'inbound' AND f.reply IS NOT TRUE GROUP BY ALL;
--! partitions totals
SELECT src_ip, count(*) AS shared_sites, sum(n) AS attempts FROM parts GROUP BY src_ip;
--! order shared_sites DESC, attempts DESC, src_ip LIMIT {top}
