--! class breakdown

-- traffic_over_time
SELECT {bucket} AS bucket, count(*) AS flows, sum(bytes) AS total, avg(duration_ms) AS mean_ms FROM flows
WHERE {recent} {and_filter} GROUP BY bucket ORDER BY bucket;
SELECT bucket, count(*), sum(bytes), avg(duration_ms)
FROM (SELECT {bucket} AS bucket, bytes, duration_ms FROM flows WHERE {recent} {and_filter}) f GROUP BY 1 ORDER BY 1;
--! sites parts
SELECT {bucket} AS bucket, count(*) AS n, sum(bytes) AS size, sum(duration_ms) AS ms, count(duration_ms) AS timed
FROM flows WHERE {recent} {and_filter} GROUP BY ALL;
--! once series
SELECT bucket, sum(n), sum(size), sum(ms)::DOUBLE / sum(timed) FROM parts GROUP BY ALL;
--! order bucket

-- moving_average
SELECT {bucket} AS bucket, {measure} AS total, round(avg({measure}) OVER (ORDER BY {bucket} ROWS 4 PRECEDING), 1) AS average
FROM flows WHERE {recent} {and_side} GROUP BY 1 ORDER BY 1;
WITH series AS (SELECT {bucket} AS bucket, {measure} AS total FROM flows WHERE {recent} {and_side} GROUP BY 1)
SELECT bucket, total, round(avg(total) OVER (ORDER BY bucket ROWS BETWEEN 4 PRECEDING AND CURRENT ROW), 1) FROM series ORDER BY bucket;
--! sites parts
SELECT {bucket} AS bucket, {measure} AS amount FROM flows WHERE {recent} {and_side} GROUP BY ALL;
--! once series
SELECT bucket, sum(amount), round(avg(sum(amount)) OVER (ORDER BY bucket ROWS 4 PRECEDING), 1) FROM parts GROUP BY bucket;
--! order bucket

-- sources_each_minute
SELECT date_trunc('minute', ts) AS minute, count(DISTINCT src_ip) AS sources FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY 1 ORDER BY 1;
SELECT minute, count(*)
FROM (SELECT DISTINCT time_bucket(INTERVAL '1 minute', ts) AS minute, src_ip FROM flows WHERE {recent} {and_side} {and_filter}) seen
GROUP BY minute ORDER BY minute;
--! sites parts
SELECT DISTINCT src_ip, date_trunc('minute', ts) AS m FROM flows WHERE {recent} {and_side} {and_filter};
--! partitions counts
SELECT m, count(DISTINCT src_ip) AS n FROM parts GROUP BY ALL;
--! once series
SELECT m, sum(n) FROM counts GROUP BY ALL;
--! order m

-- sources_in_all
SELECT count(DISTINCT src_ip) AS sources FROM flows WHERE {recent} {and_side} {and_filter};
SELECT count(*) FROM (SELECT src_ip FROM flows WHERE {recent} {and_side} {and_filter} GROUP BY src_ip) sources;
--! sites parts
SELECT DISTINCT src_ip FROM flows WHERE {recent} {and_side} {and_filter};
--! partitions counts
SELECT count(DISTINCT src_ip) AS n FROM parts;
--! once total
SELECT sum(n) FROM counts;

--! let first_minute = date_trunc('minute', now()) - INTERVAL '{minutes} minutes'
--! let every_minute = generate_series({first_minute}, now(), INTERVAL '1 minute') AS g(m)
-- series_with_zeroes
SELECT m, count(f.ts) AS flows FROM {every_minute}
LEFT JOIN flows f ON f.ts >= m AND f.ts < m + INTERVAL '1 minute' AND f.ts >= {first_minute} {and_filter} GROUP BY m ORDER BY m;
SELECT m, count(ts) FROM {every_minute}
LEFT JOIN flows ON date_trunc('minute', ts) = m AND ts >= {first_minute} {and_filter} GROUP BY 1 ORDER BY 1;
WITH counted AS (SELECT date_trunc('minute', ts) AS m, count(*) AS n FROM flows WHERE ts >= {first_minute} {and_filter} GROUP BY 1)
SELECT m, coalesce(n, 0) FROM {every_minute} LEFT JOIN counted USING (m) ORDER BY m;
--! sites parts
SELECT date_trunc('minute', ts) AS m, count(*) AS n FROM flows WHERE ts >= {first_minute} {and_filter} GROUP BY ALL;
--! once series
SELECT m, coalesce(sum(n), 0) FROM {every_minute} LEFT JOIN parts USING (m) GROUP BY m;
--! order m

-- by_kind_and_region
SELECT kind, region, count(DISTINCT src_ip) AS sources, {measure} AS total FROM flows JOIN sites USING (site)
WHERE {recent} {and_side} GROUP BY ROLLUP (kind, region);
SELECT s.kind, s.region, count(DISTINCT f.src_ip), {measure} FROM sites s JOIN flows f ON f.site = s.site
WHERE {recent} {and_side} GROUP BY GROUPING SETS ((s.kind, s.region), (s.kind), ());
--! sites parts
SELECT src_ip, kind, region, {measure} AS amount FROM flows JOIN sites USING (site) WHERE {recent} {and_side} GROUP BY ALL;
--! partitions counts
SELECT kind, region, count(DISTINCT src_ip) AS n, sum(amount) AS amount FROM parts GROUP BY ROLLUP (kind, region);
--! once totals
SELECT kind, region, sum(n), sum(amount) FROM counts GROUP BY ALL;

--! let protocol = CASE proto WHEN 6 THEN 'tcp' WHEN 17 THEN 'udp' ELSE 'other' END
--! let size_class = CASE WHEN bytes < 100 THEN 'probe' WHEN bytes < 100000 THEN 'small' ELSE 'bulk' END
--! let category = {protocol} | {size_class} | direction | tcp_flags | family(src_ip) | dst_port / 4096
-- traffic_by_category
SELECT {category} AS category, count(*) AS flows, sum(bytes) AS total, max(packets) AS longest FROM flows
WHERE {recent} {and_filter} GROUP BY 1 ORDER BY total DESC;
WITH labelled AS (SELECT {category} AS category, bytes, packets FROM flows WHERE {recent} {and_filter})
SELECT category, count(*), sum(bytes), max(packets) FROM labelled GROUP BY category ORDER BY sum(bytes) DESC;
--! sites parts
{first_spelling};
--! once categories
SELECT category, sum(parts.flows), sum(total) AS whole, max(longest) FROM parts GROUP BY ALL;
--! order whole DESC

-- in_and_out_over_time
SELECT {bucket} AS bucket, coalesce(sum(bytes) FILTER (WHERE direction = 'inbound'), 0) AS bytes_in,
  coalesce(sum(bytes) FILTER (WHERE direction = 'outbound'), 0) AS bytes_out
FROM flows WHERE {recent} {and_filter} GROUP BY 1 ORDER BY 1;
SELECT {bucket}, sum(CASE WHEN direction = 'inbound' THEN bytes ELSE 0 END), sum(CASE direction WHEN 'outbound' THEN bytes ELSE 0 END)
FROM flows WHERE {recent} {and_filter} GROUP BY 1 ORDER BY 1;
--! sites parts
{first_spelling};
--! once series
SELECT bucket, sum(bytes_in), sum(bytes_out) FROM parts GROUP BY ALL;
--! order bucket

-- verdicts_over_time
SELECT {bucket} AS bucket, action, count(*) AS n FROM firewall WHERE {recent} AND dst_port IN ({ports}) GROUP BY 1, 2 ORDER BY 1, 2;
SELECT {bucket}, lower(action), count(action) FROM firewall WHERE dst_port = ANY (ARRAY[{ports}]) AND {recent} GROUP BY 1, 2 ORDER BY 1, 2;
--! sites parts
{first_spelling};
--! once series
SELECT bucket, action, sum(n) FROM parts GROUP BY ALL;
--! order bucket, action

-- refusals_by_kind_of_site
SELECT s.{trait}, count(*) AS verdicts, count(*) FILTER (WHERE {refused}) AS refusals, count(DISTINCT w.site) AS reporting
FROM firewall w JOIN sites s ON s.site = w.site WHERE {recent} GROUP BY s.{trait} ORDER BY s.{trait};
SELECT {trait}, sum(verdicts), sum(refusals), count(*) FROM sites JOIN (
  SELECT site, count(*) AS verdicts, sum(({refused})::int) AS refusals FROM firewall WHERE {recent} GROUP BY site) w USING (site)
GROUP BY 1 ORDER BY 1;
--! sites parts
{first_spelling};
--! once totals
SELECT {trait}, sum(verdicts), sum(refusals), sum(reporting) FROM parts GROUP BY ALL;
--! order {trait}

-- what_each_log_can_tell
SELECT site, count(*) AS flows, count(direction) AS with_direction, count(reply) AS with_reply,
  count(*) FILTER (WHERE proto = 6) AS tcp, count(tcp_flags) AS with_flags, max(sampling) AS sampling
FROM flows WHERE {recent} GROUP BY site ORDER BY site;
SELECT site, count(*), count(*) FILTER (WHERE direction IS NOT NULL), count(*) FILTER (WHERE reply IS NOT NULL),
  sum(CASE proto WHEN 6 THEN 1 ELSE 0 END), count(tcp_flags), max(sampling)
FROM flows WHERE {recent} GROUP BY 1 ORDER BY 1;
--! sites facts
{first_spelling};
--! order site

-- Some synthetic site is always a few seconds behind, so this looks for short silences too.
--! let silence = 2..60
-- sites_gone_quiet
SELECT s.site, max(f.ts) AS last_flow FROM sites s LEFT JOIN flows f ON f.site = s.site AND f.{last_hour}
GROUP BY s.site HAVING coalesce(max(f.ts) < now() - INTERVAL '{silence} seconds', true) ORDER BY last_flow NULLS FIRST, s.site;
SELECT site, last_flow FROM (SELECT site, (SELECT max(ts) FROM flows f WHERE f.site = s.site AND {last_hour}) AS last_flow FROM sites s) l
WHERE last_flow IS NULL OR last_flow < now() - INTERVAL '{silence}' SECOND ORDER BY 2 NULLS FIRST, 1;
--! sites quiet
{first_spelling};
--! order last_flow NULLS FIRST, site
