--! class lookup

-- who_has_seen_it
SELECT site, min(ts) AS first_seen, max(ts) AS last_seen, count(*) AS flows,
  count(*) FILTER (WHERE coalesce(reply, src_port < dst_port)) AS replies, sum(bytes) AS total
FROM flows WHERE {any_time} AND src_ip = '{address}' GROUP BY site ORDER BY first_seen, site;
SELECT f.site, min(f.ts), max(f.ts), count(*), sum(CASE WHEN reply THEN 1 ELSE 0 END), sum(f.bytes)
FROM flows f WHERE '{address}' = f.src_ip AND f.{any_time} GROUP BY 1 ORDER BY 2, 1;
--! sites sightings
{first_spelling};
--! order first_seen, site

-- first_sightings_in_a_network
SELECT DISTINCT ON (src_ip) src_ip, site, ts FROM flows WHERE {any_time} AND src_ip <<= '{network}' ORDER BY src_ip, ts, site;
SELECT src_ip, site, ts FROM (
  SELECT src_ip, site, ts, row_number() OVER (PARTITION BY src_ip ORDER BY ts, site) AS place
  FROM flows WHERE {any_time} AND ip_in(src_ip, '{network}')) numbered
WHERE place = 1 ORDER BY src_ip;
--! sites parts
SELECT src_ip, site, min(ts) AS ts FROM flows WHERE {any_time} AND ip_in(src_ip, '{network}') GROUP BY ALL;
--! once firsts
FROM parts QUALIFY row_number() OVER (PARTITION BY src_ip ORDER BY ts, site) = 1;
--! order src_ip

--! let arrivals = SELECT site, min(ts) AS first_seen FROM flows WHERE {any_time} AND src_ip = '{address}' GROUP BY site
-- how_fast_it_spread
WITH arrivals AS ({arrivals})
SELECT time_bucket(INTERVAL '1 minute', first_seen) AS minute, count(*) AS new_sites,
  sum(count(*)) OVER (ORDER BY time_bucket(INTERVAL '1 minute', first_seen)) AS so_far
FROM arrivals GROUP BY 1 ORDER BY 1;
SELECT minute, n, sum(n) OVER (ORDER BY minute ROWS UNBOUNDED PRECEDING)
FROM (SELECT date_trunc('minute', first_seen) AS minute, count(*) AS n FROM ({arrivals}) a GROUP BY 1) m ORDER BY minute;
--! sites parts
{arrivals};
--! once spread
SELECT m, n, sum(n) OVER (ORDER BY m) FROM (SELECT date_trunc('minute', first_seen) AS m, count(*) AS n FROM parts GROUP BY ALL);
--! order m

-- who_has_not_blocked_it
SELECT s.site, s.kind, s.region FROM sites s
WHERE NOT EXISTS (SELECT 1 FROM blocklist b WHERE b.site = s.site AND ip_in('{address}', b.network)) ORDER BY s.site;
SELECT site, kind, region FROM sites WHERE site NOT IN (SELECT site FROM blocklist WHERE network >>= '{address}') ORDER BY 1;
SELECT s.site, kind, region FROM sites s LEFT JOIN blocklist b ON b.site = s.site AND '{address}'::inet <<= b.network
WHERE b.network IS NULL ORDER BY s.site;
--! sites open_doors
{first_spelling};
--! order site

-- who_lists_it
SELECT network, reason, count(DISTINCT site) AS sites, min(added_at) AS since FROM blocklist
WHERE ip_in('{address}', network) GROUP BY network, reason ORDER BY sites DESC, network, reason;
SELECT network, reason, count(*), min(since) FROM (
  SELECT site, network, reason, min(added_at) AS since FROM blocklist WHERE network >>= '{address}' GROUP BY 1, 2, 3) lists
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2;
--! sites parts
{first_spelling};
--! once listings
SELECT network, reason, sum(sites) AS listers, min(since) FROM parts GROUP BY ALL;
--! order listers DESC, network, reason

-- indicators_with_zeroes
WITH indicators(ip, campaign) AS (VALUES {indicators})
SELECT i.campaign, i.ip, count(DISTINCT f.site) AS sites, max(f.ts) AS last_seen
FROM indicators i LEFT JOIN flows f ON f.src_ip = i.ip AND f.{any_time} GROUP BY i.campaign, i.ip ORDER BY sites DESC, i.ip;
SELECT campaign, ip, count(DISTINCT site), max(ts)
FROM (SELECT site, ts, src_ip FROM flows WHERE {any_time}) seen RIGHT JOIN (VALUES {indicators}) AS i(ip, campaign) ON ip = src_ip
GROUP BY 1, 2 ORDER BY 3 DESC, 2;
--! sites parts
{first_spelling};
--! once hits
SELECT campaign, ip, sum(sites) AS reach, max(last_seen) FROM parts GROUP BY ALL;
--! order reach DESC, ip

-- indicator_hits
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS amount FROM flows
WHERE {any_time} AND src_ip IN ({addresses}) GROUP BY src_ip ORDER BY amount DESC, src_ip;
SELECT src_ip, count(DISTINCT site), {measure} FROM flows
WHERE {any_time} AND src_ip = ANY (ARRAY[{addresses}]::inet[]) GROUP BY 1 ORDER BY 3 DESC, 1;
SELECT src_ip, count(DISTINCT site), {measure} FROM flows JOIN unnest(ARRAY[{addresses}]::inet[]) AS i(ip) ON src_ip = ip
WHERE {any_time} GROUP BY 1 ORDER BY 3 DESC, 1;
--! sites parts
{first_spelling};
--! once hits
SELECT src_ip, sum(sites), sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC, src_ip

-- indicators_that_got_through
SELECT site, count(DISTINCT src_ip) AS indicators, count(*) AS allowed FROM firewall
WHERE {any_time} AND action = 'allow' AND src_ip IN ({addresses}) GROUP BY site ORDER BY allowed DESC, site LIMIT {limit};
SELECT site, count(DISTINCT src_ip), count(*) FROM firewall w
WHERE {any_time} AND action NOT IN ('deny', 'drop', 'reject')
  AND EXISTS (SELECT 1 FROM unnest(ARRAY[{addresses}]::inet[]) AS i(ip) WHERE ip = w.src_ip)
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites hits
{first_spelling};
--! order allowed DESC, site LIMIT {limit}

-- sources_in_listed_networks
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS total FROM flows
WHERE {recent} AND src_ip <<= ANY (ARRAY[{networks}]::cidr[]) GROUP BY src_ip ORDER BY total DESC, src_ip LIMIT {limit};
SELECT src_ip, count(DISTINCT site), {measure} FROM flows JOIN unnest(ARRAY[{networks}]::cidr[]) AS n(net) ON ip_in(src_ip, net)
WHERE {recent} GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS amount
FROM flows SEMI JOIN (SELECT unnest([{networks}]) AS net) ON is_on(src_ip, net) WHERE {recent} GROUP BY ALL;
--! once hits
SELECT src_ip, sum(sites), sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC, src_ip LIMIT {limit}

-- latest_flows_of_an_address
SELECT ts, site, src_ip, dst_ip, dst_port, bytes FROM flows
WHERE {any_time} AND (src_ip = '{address}' OR dst_ip = '{address}') ORDER BY ts DESC LIMIT {limit};
SELECT ts, site, src_ip, dst_ip, dst_port, bytes FROM flows
WHERE {any_time} AND '{address}' IN (src_ip, dst_ip) ORDER BY 1 DESC FETCH FIRST {limit} ROWS ONLY;
SELECT ts, site, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {any_time} AND src_ip = '{address}' UNION ALL
SELECT ts, site, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {any_time} AND dst_ip = '{address}' ORDER BY ts DESC LIMIT {limit};
--! sites latest
SELECT ts, site, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {any_time} AND '{address}' IN (src_ip, dst_ip);
--! order ts DESC LIMIT {limit}

-- ports_of_an_address
SELECT proto, dst_port, count(DISTINCT site) AS sites, {measure} AS amount FROM flows
WHERE {any_time} AND src_ip = '{address}' AND {opened} GROUP BY proto, dst_port ORDER BY amount DESC, proto, dst_port LIMIT {limit};
WITH its AS (SELECT * FROM flows WHERE src_ip IN ('{address}') AND {any_time})
SELECT proto, dst_port, count(DISTINCT site), {measure} FROM its WHERE {opened} GROUP BY 1, 2 ORDER BY 4 DESC, 1, 2 LIMIT {limit};
--! sites parts
SELECT proto, dst_port, count(DISTINCT site) AS sites, {measure} AS amount FROM flows
WHERE {any_time} AND src_ip = '{address}' AND {opened} GROUP BY ALL;
--! once services
SELECT proto, dst_port, sum(sites), sum(amount) AS total FROM parts GROUP BY ALL;
--! order total DESC, proto, dst_port LIMIT {limit}

-- verdicts_on_an_address
SELECT action, count(*) AS n, count(DISTINCT site) AS sites, max(ts) AS latest FROM firewall
WHERE {any_time} AND src_ip = '{address}' GROUP BY action ORDER BY action;
SELECT action, sum(n), count(*), max(latest) FROM (
  SELECT site, action, count(*) AS n, max(ts) AS latest FROM firewall WHERE src_ip = '{address}' AND {any_time} GROUP BY 1, 2) v
GROUP BY 1 ORDER BY 1;
--! sites parts
{first_spelling};
--! once verdicts
SELECT action, sum(n), sum(sites), max(latest) FROM parts GROUP BY ALL;
--! order action

-- hosts_that_called_it
SELECT site, src_ip, {measure} AS total, max(ts) AS latest FROM flows
WHERE {any_time} AND dst_ip = '{destination}' AND {outbound} GROUP BY site, src_ip ORDER BY total DESC, site, src_ip LIMIT {limit};
SELECT * FROM (SELECT site, src_ip, {measure} AS total, max(ts) FROM flows
               WHERE {outbound} AND dst_ip = '{destination}' AND {any_time} GROUP BY 1, 2) callers
ORDER BY total DESC, site, src_ip LIMIT {limit};
--! sites callers
{first_spelling};
--! order total DESC, site, src_ip LIMIT {limit}

-- neighbours_of_an_address
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS amount FROM flows
WHERE {recent} AND ip_in(src_ip, '{network}') GROUP BY src_ip ORDER BY src_ip;
SELECT src_ip, count(DISTINCT site), {measure} FROM flows WHERE {recent} AND subnet(src_ip, 24) = '{network}' GROUP BY 1 ORDER BY 1;
--! sites parts
{first_spelling};
--! once neighbours
SELECT src_ip, sum(sites), sum(amount) FROM parts GROUP BY ALL;
--! order src_ip

-- whom_it_targets
SELECT s.{trait}, count(DISTINCT f.site) AS sites, count(DISTINCT f.dst_ip) AS hosts, {measure} AS amount
FROM flows f JOIN sites s ON s.site = f.site WHERE {any_time} AND f.src_ip = '{address}' GROUP BY s.{trait} ORDER BY s.{trait};
SELECT {trait}, count(DISTINCT site), count(DISTINCT dst_ip), {measure} FROM sites JOIN flows USING (site)
WHERE src_ip = '{address}' AND {any_time} GROUP BY 1 ORDER BY 1;
--! sites parts
SELECT {trait}, site, dst_ip, {measure} AS amount FROM flows JOIN sites USING (site) WHERE {any_time} AND src_ip = '{address}' GROUP BY ALL;
--! once targets
SELECT {trait}, count(DISTINCT site), count(DISTINCT dst_ip), sum(amount) FROM parts GROUP BY ALL;
--! order {trait}

-- timeline_of_an_address
SELECT {bucket} AS bucket, count(DISTINCT site) AS sites, {measure} AS amount FROM flows
WHERE {recent} AND src_ip = '{address}' GROUP BY bucket ORDER BY bucket;
SELECT {bucket}, count(DISTINCT site), {measure} FROM flows WHERE src_ip <<= '{address}' AND {recent} GROUP BY {bucket} ORDER BY 1;
--! sites parts
{first_spelling};
--! once timeline
SELECT bucket, sum(sites), sum(amount) FROM parts GROUP BY ALL;
--! order bucket

-- what_others_did_about_it
SELECT w.action, count(*) AS pairs, count(DISTINCT w.site) AS acting_sites, sum(f.bytes) AS total
FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.site <> f.site
WHERE f.{recent} AND w.{recent} AND f.src_ip = '{address}' AND w.src_ip = '{address}' GROUP BY w.action ORDER BY w.action;
SELECT action, count(*), count(DISTINCT w.site), sum(bytes) FROM firewall w JOIN flows f USING (src_ip)
WHERE src_ip = '{address}' AND f.site <> w.site AND f.{recent} AND w.{recent} GROUP BY 1 ORDER BY 1;
--! sites seen
SELECT site, count(*) AS n, sum(bytes) AS bytes FROM flows WHERE {recent} AND src_ip = '{address}' GROUP BY ALL;
--! sites judged
SELECT site, action, count(*) AS n FROM firewall WHERE {recent} AND src_ip = '{address}' GROUP BY ALL;
--! once verdicts
SELECT action, sum(w.n * f.n), count(DISTINCT w.site), sum(w.n::HUGEINT * bytes) FROM judged w JOIN seen f ON f.site <> w.site GROUP BY ALL;
--! order action
