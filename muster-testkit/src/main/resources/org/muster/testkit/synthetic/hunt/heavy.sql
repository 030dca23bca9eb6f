--! class heavy

-- flows_with_their_verdicts
SELECT w.action, count(*) AS pairs, sum(f.bytes) AS total FROM flows f JOIN firewall w
  ON w.site = f.site AND w.src_ip = f.src_ip AND w.dst_ip = f.dst_ip AND w.dst_port = f.dst_port
  AND f.ts BETWEEN w.ts - INTERVAL '{few} seconds' AND w.ts + INTERVAL '{few} seconds'
WHERE f.{recent} AND w.{recent} GROUP BY w.action;
SELECT action, count(*), sum(bytes) FROM firewall w JOIN flows f USING (site, src_ip, dst_ip, dst_port)
WHERE f.{recent} AND w.{recent} AND w.ts >= f.ts - INTERVAL '{few}' SECOND AND w.ts <= f.ts + INTERVAL '{few}' SECOND GROUP BY 1;
--! sites parts
{first_spelling};
--! once totals
SELECT action, sum(pairs), sum(total) FROM parts GROUP BY ALL;

-- flows_soon_after_a_denial
SELECT f.site, count(*) AS pairs, sum(f.bytes) AS total FROM flows f JOIN firewall w
  ON w.site = f.site AND w.src_ip = f.src_ip AND f.ts BETWEEN w.ts AND w.ts + INTERVAL '{width_seconds} seconds'
WHERE f.{recent} AND w.{recent} AND w.action = 'deny' GROUP BY f.site;
WITH denials AS (SELECT site, src_ip, ts AS denied_at FROM firewall WHERE {recent} AND action = 'deny')
SELECT site, count(*), sum(bytes) FROM denials JOIN flows USING (site, src_ip)
WHERE {recent} AND ts >= denied_at AND ts <= denied_at + INTERVAL '{width_seconds}' SECOND GROUP BY 1;
--! sites totals
SELECT site, sum(denials), sum(denials * bytes) FROM (
  SELECT site, bytes, count(*) FILTER (bytes IS NULL)
    OVER (PARTITION BY site, src_ip ORDER BY ts RANGE INTERVAL '{width_seconds} seconds' PRECEDING) AS denials
  FROM (SELECT site, src_ip, ts, bytes FROM flows WHERE {recent}
        UNION ALL SELECT site, src_ip, ts, NULL FROM firewall WHERE {recent} AND action = 'deny'))
WHERE bytes IS NOT NULL AND denials > 0 GROUP BY ALL;

--! let services = dst_port IN ({ports}) | dst_port < 1024
--! let fraction = 0.9 | 0.95 | 0.99
-- For recipes: each value of each key, with how many rows are at or below it and how many the key has.
--! let cumulative = SELECT item, amount, sum(n) OVER (PARTITION BY item ORDER BY amount) AS upto, sum(n) OVER (PARTITION BY item) AS whole FROM parts
-- percentiles_of_bytes_by_port
SELECT dst_port, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median, percentile_cont({fraction}) WITHIN GROUP (ORDER BY bytes) AS high
FROM flows WHERE {recent} AND {services} GROUP BY dst_port;
WITH sizes AS (SELECT dst_port, bytes FROM flows WHERE {recent})
SELECT dst_port, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes DESC), percentile_cont({fraction}) WITHIN GROUP (ORDER BY bytes)
FROM sizes WHERE {services} GROUP BY 1;
--! sites parts
SELECT dst_port AS item, bytes AS amount, count(*) AS n FROM flows WHERE {recent} AND {services} GROUP BY ALL;
--! partitions percentiles
SELECT item, interpolated(0.5, amount, upto, whole), interpolated({fraction}, amount, upto, whole) FROM ({cumulative}) GROUP BY item;

-- typical_and_extreme_packets
SELECT dst_port, count(*) AS flows, percentile_disc(0.5) WITHIN GROUP (ORDER BY packets) AS median,
  percentile_disc({fraction}) WITHIN GROUP (ORDER BY packets) AS high
FROM flows WHERE {recent} AND dst_port IN ({ports}) GROUP BY dst_port ORDER BY dst_port;
SELECT dst_port, count(packets), percentile_disc(0.5) WITHIN GROUP (ORDER BY packets), percentile_disc({fraction}) WITHIN GROUP (ORDER BY packets)
FROM flows JOIN unnest(ARRAY[{ports}]) AS p(port) ON port = dst_port WHERE {recent} GROUP BY 1 ORDER BY 1;
--! sites parts
SELECT dst_port AS item, packets AS amount, count(*) AS n FROM flows WHERE {recent} AND dst_port IN ({ports}) GROUP BY ALL;
--! partitions percentiles
SELECT item, max(whole), discrete(0.5, amount, upto, whole), discrete({fraction}, amount, upto, whole) FROM ({cumulative}) GROUP BY item;
--! order item

-- percentile_of_duration
SELECT percentile_cont({fraction}) WITHIN GROUP (ORDER BY duration_ms) AS high FROM flows WHERE {recent} {and_filter};
SELECT percentile_cont({fraction}) WITHIN GROUP (ORDER BY ms) FROM (SELECT duration_ms AS ms FROM flows WHERE {recent} {and_filter}) f WHERE ms IS NOT NULL;
--! sites parts
SELECT 0 AS item, duration_ms AS amount, count(*) AS n FROM flows WHERE {recent} {and_filter} AND amount IS NOT NULL GROUP BY ALL;
--! once percentiles
SELECT interpolated({fraction}, amount, upto, whole) FROM ({cumulative});

-- median_bytes_by_source
SELECT src_ip, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median FROM flows WHERE {recent} {and_side}
GROUP BY src_ip HAVING count(*) > {many} ORDER BY median DESC LIMIT {limit};
SELECT src_ip, median FROM (
  SELECT src_ip, count(*) AS n, percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median FROM flows WHERE {recent} {and_side} GROUP BY 1) s
WHERE n > {many} ORDER BY 2 DESC LIMIT {limit};
--! sites parts
SELECT src_ip AS item, bytes AS amount, count(*) AS n FROM flows WHERE {recent} {and_side} GROUP BY ALL;
--! partitions medians
SELECT item, interpolated(0.5, amount, upto, whole) AS middle FROM ({cumulative}) WHERE whole > {many} GROUP BY item;
--! order middle DESC LIMIT {limit}

--! let beacon_flows = {last_hour} AND {outbound} | {recent} AND {outbound} | {recent}
-- beacons
WITH gaps AS (
  SELECT site, src_ip, dst_ip, extract(epoch FROM ts - lag(ts) OVER (PARTITION BY site, src_ip, dst_ip ORDER BY ts)) AS gap
  FROM flows WHERE {beacon_flows})
SELECT site, src_ip, dst_ip, count(gap) AS beats, round(avg(gap), 1) AS period, round(stddev(gap) / nullif(avg(gap), 0), 3) AS jitter
FROM gaps GROUP BY site, src_ip, dst_ip HAVING count(gap) >= {few} AND stddev(gap) < 0.2 * avg(gap)
ORDER BY jitter, site, src_ip, dst_ip LIMIT {limit};
SELECT site, src_ip, dst_ip, count(*), round(avg(gap), 1), round(stddev_samp(gap) / nullif(avg(gap), 0), 3) FROM (
  SELECT site, src_ip, dst_ip, extract(epoch FROM lead(ts) OVER pair - ts) AS gap FROM flows WHERE {beacon_flows}
  WINDOW pair AS (PARTITION BY site, src_ip, dst_ip ORDER BY ts)) gaps
WHERE gap IS NOT NULL GROUP BY 1, 2, 3 HAVING count(*) >= {few} AND stddev_samp(gap) < 0.2 * avg(gap) ORDER BY 6, 1, 2, 3 LIMIT {limit};
--! sites regular
{first_spelling};
--! order jitter, site, src_ip, dst_ip LIMIT {limit}

--! let remote_logins = SELECT site, ts, src_ip, dst_ip, direction FROM flows WHERE {last_hour} AND dst_port IN (22, 445, 3389) AND bytes > 500 AND {opened}
-- lateral_movement
WITH logins AS ({remote_logins})
SELECT entry.site, entry.src_ip AS intruder, entry.dst_ip AS stepping_stone, onward.dst_ip AS target, min(onward.ts) AS first_move
FROM logins entry JOIN logins onward ON onward.site = entry.site AND onward.src_ip = entry.dst_ip
  AND onward.ts BETWEEN entry.ts AND entry.ts + INTERVAL '{few} minutes'
WHERE coalesce(entry.direction, 'inbound') = 'inbound' GROUP BY 1, 2, 3, 4 ORDER BY first_move, 1, 2, 3, 4 LIMIT {limit};
SELECT a.site, a.src_ip, a.dst_ip, b.dst_ip, min(b.ts) FROM ({remote_logins}) a, ({remote_logins}) b
WHERE a.direction = 'inbound' AND (b.site, b.src_ip) = (a.site, a.dst_ip) AND b.ts >= a.ts AND b.ts - a.ts <= INTERVAL '{few}' MINUTE
GROUP BY 1, 2, 3, 4 ORDER BY 5, 1, 2, 3, 4 LIMIT {limit};
--! sites moves
{first_spelling};
--! order first_move, site, intruder, stepping_stone, target LIMIT {limit}

-- biggest_flows_of_each_port
SELECT dst_port, site, src_ip, bytes FROM (
  SELECT dst_port, site, src_ip, bytes, row_number() OVER (PARTITION BY dst_port ORDER BY bytes DESC, site, src_ip) AS place
  FROM flows WHERE {recent} AND dst_port IN ({ports})) numbered
WHERE place <= 3;
SELECT port, biggest.* FROM unnest(ARRAY[{ports}]) AS p(port), LATERAL (
  SELECT site, src_ip, bytes FROM flows WHERE {recent} AND dst_port = port ORDER BY bytes DESC, site, src_ip LIMIT 3) biggest;
--! sites parts
{first_spelling};
--! once biggest
FROM parts QUALIFY row_number() OVER (PARTITION BY dst_port ORDER BY bytes DESC, site, src_ip) <= 3;

-- latest_flow_of_each_source
SELECT * FROM (
  SELECT DISTINCT ON (src_ip) src_ip, ts, site, dst_port FROM flows WHERE {recent} {and_side} ORDER BY src_ip, ts DESC, site, dst_port) latest
ORDER BY ts DESC LIMIT {limit};
SELECT src_ip, ts, site, dst_port FROM (
  SELECT src_ip, ts, site, dst_port, row_number() OVER (PARTITION BY src_ip ORDER BY ts DESC, site, dst_port) AS place
  FROM flows WHERE {recent} {and_side}) numbered
WHERE place = 1 ORDER BY ts DESC LIMIT {limit};
--! sites parts
SELECT src_ip, ts, site, dst_port FROM flows WHERE {recent} {and_side}
QUALIFY row_number() OVER (PARTITION BY src_ip ORDER BY ts DESC, site, dst_port) = 1;
--! partitions latest
FROM parts QUALIFY row_number() OVER (PARTITION BY src_ip ORDER BY ts DESC, site, dst_port) = 1;
--! order ts DESC LIMIT {limit}

-- correlation_of_size_and_duration
SELECT proto, corr(bytes, duration_ms) AS correlation FROM flows WHERE {recent} {and_side} GROUP BY proto;
SELECT proto, corr(duration_ms::float, bytes::float) FROM flows WHERE {recent} {and_side} AND duration_ms IS NOT NULL GROUP BY 1;
--! sites parts
SELECT proto, count(*) AS n, avg(bytes) AS x, var_pop(bytes) AS xx, avg(duration_ms) AS y, var_pop(duration_ms) AS yy, covar_pop(bytes, duration_ms) AS xy
FROM flows WHERE {recent} {and_side} AND duration_ms IS NOT NULL GROUP BY ALL;
--! once correlations
SELECT proto, co_moment(n, x, y, xy) / nullif(sqrt(co_moment(n, x, x, xx) * co_moment(n, y, y, yy)), 0) FROM parts GROUP BY proto;

-- spread_of_packet_sizes
SELECT dst_port, stddev(bytes::float / packets) AS spread FROM flows WHERE {recent} AND dst_port IN ({ports}) GROUP BY dst_port;
SELECT dst_port, sqrt(var_samp(size)) FROM (SELECT dst_port, CAST(bytes AS double precision) / packets AS size FROM flows WHERE {recent}) f
WHERE dst_port IN ({ports}) GROUP BY 1;
--! sites parts
SELECT dst_port, count(*) AS n, avg(bytes::DOUBLE / packets) AS mean, var_pop(bytes::DOUBLE / packets) AS spread
FROM flows WHERE {recent} AND dst_port IN ({ports}) GROUP BY ALL;
--! once spreads
SELECT dst_port, pooled_deviation(n, mean, spread) FROM parts GROUP BY dst_port;

-- top_conversations_over_an_hour
SELECT src_ip, dst_ip, dst_port, sum(bytes) AS total FROM flows WHERE {last_hour} GROUP BY src_ip, dst_ip, dst_port ORDER BY total DESC LIMIT {limit};
WITH conversations AS (SELECT src_ip, dst_ip, dst_port, sum(bytes) AS total FROM flows WHERE {last_hour} GROUP BY 1, 2, 3)
SELECT * FROM conversations ORDER BY total DESC FETCH FIRST {limit} ROWS ONLY;
--! sites parts
SELECT hash(src_ip, dst_ip) % 1024, src_ip, dst_ip, dst_port, sum(bytes) AS amount FROM flows WHERE {last_hour} GROUP BY ALL;
--! partitions conversations
SELECT src_ip, dst_ip, dst_port, sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC LIMIT {limit}

-- listed_flows_over_an_hour
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM flows f
WHERE {last_hour} AND EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network)) ORDER BY ts DESC LIMIT {limit};
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {last_hour} AND src_ip <<= ANY (SELECT network FROM blocklist) ORDER BY 2 DESC LIMIT {limit};
--! sites parts
SELECT region_of(src_ip), site, ts, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {last_hour} AND ts >= coalesce(
  (SELECT ts FROM flows SEMI JOIN ({listed_networks}) ON is_on(src_ip, network) WHERE {recent} ORDER BY ts DESC LIMIT 1 OFFSET {limit}), ts);
--! sites lists
{listed_networks};
--! partitions latest
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM parts SEMI JOIN lists ON is_on(src_ip, network);
--! order ts DESC LIMIT {limit}
