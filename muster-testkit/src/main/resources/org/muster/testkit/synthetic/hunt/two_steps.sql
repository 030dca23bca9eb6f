--! class two_steps

-- refused_there_and_seen_here
SELECT f.site, count(DISTINCT f.src_ip) AS sources, sum(f.bytes) AS total FROM flows f
WHERE f.{recent} AND EXISTS (SELECT 1 FROM firewall w WHERE w.src_ip = f.src_ip AND w.site <> f.site AND {refused} AND w.{recent})
GROUP BY f.site;
SELECT site, count(DISTINCT src_ip), sum(bytes) FROM flows f
WHERE {recent} AND src_ip IN (SELECT src_ip FROM firewall w WHERE {recent} AND {refused} AND NOT w.site = f.site) GROUP BY 1;
--! sites seen
SELECT src_ip, site, sum(bytes) AS size FROM flows WHERE {recent} GROUP BY ALL;
--! sites refusals
SELECT src_ip, min(site) AS one, max(site) AS other FROM firewall WHERE {recent} AND {refused} GROUP BY ALL;
--! partitions counts
SELECT site, count(*) AS n, sum(size) AS size
FROM seen JOIN (SELECT src_ip, min(one) AS one, max(other) AS other FROM refusals GROUP BY ALL) USING (src_ip)
WHERE one <> site OR other <> site GROUP BY ALL;
--! once totals
SELECT site, sum(n), sum(size) FROM counts GROUP BY ALL;

--! let inward = {recent} AND coalesce(direction, 'inbound') = 'inbound'
--! let widely_refused = SELECT src_ip FROM firewall WHERE {inward} AND {refused} GROUP BY src_ip HAVING count(DISTINCT site) >= {threshold}
-- refused_elsewhere_and_allowed_here
SELECT site, src_ip, count(*) AS allowed FROM firewall WHERE {inward} AND action = 'allow' AND src_ip IN ({widely_refused})
GROUP BY site, src_ip ORDER BY allowed DESC, site, src_ip LIMIT {limit};
WITH suspects AS ({widely_refused})
SELECT site, src_ip, count(*) FROM suspects JOIN firewall USING (src_ip) WHERE {inward} AND action = 'allow'
GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT {limit};
--! sites parts
SELECT src_ip, site, count(*) FILTER (action = 'allow') AS allowed, bool_or({refused}) AS refuses FROM firewall WHERE {inward} GROUP BY ALL;
--! partitions entries
SELECT site, src_ip, allowed FROM parts QUALIFY count(*) FILTER (refuses) OVER (PARTITION BY src_ip) >= {threshold} AND allowed > 0;
--! order allowed DESC, site, src_ip LIMIT {limit}

-- new_sources
SELECT src_ip, count(*) AS flows FROM flows f WHERE ts >= {split}
  AND NOT EXISTS (SELECT 1 FROM flows g WHERE g.src_ip = f.src_ip AND g.ts < {split} AND g.{last_hour})
GROUP BY src_ip ORDER BY flows DESC, src_ip LIMIT {limit};
SELECT src_ip, count(*) FROM flows WHERE ts >= {split} AND src_ip NOT IN (SELECT src_ip FROM flows WHERE ts < {split} AND {last_hour})
GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
SELECT f.src_ip, count(*) FROM flows f LEFT JOIN flows g ON g.src_ip = f.src_ip AND g.ts < {split} AND g.{last_hour}
WHERE f.ts >= {split} AND g.src_ip IS NULL GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(*) AS n, min(ts) AS earliest FROM flows WHERE {last_hour} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(n) AS total FROM parts GROUP BY ALL HAVING min(earliest) >= {split};
--! order total DESC, src_ip LIMIT {limit}

-- outlying_flows
SELECT site, ts, src_ip, bytes FROM flows
WHERE {recent} AND bytes > (SELECT avg(bytes) + {few} * stddev(bytes) FROM flows WHERE {recent}) ORDER BY bytes DESC LIMIT {limit};
WITH usual AS (SELECT avg(bytes) AS mean, stddev_samp(bytes) AS spread FROM flows WHERE {recent})
SELECT site, ts, src_ip, bytes FROM flows, usual WHERE {recent} AND bytes > mean + {few} * spread ORDER BY 4 DESC LIMIT {limit};
--! sites parts
SELECT count(*) AS n, avg(bytes) AS mean, var_pop(bytes) AS spread FROM flows WHERE {recent};
--! once usual
SELECT sum(n * mean) / sum(n) + {few} * pooled_deviation(n, mean, spread) AS bound FROM parts;
--! sites outliers
SELECT site, ts, src_ip, bytes FROM flows WHERE {recent} AND bytes > (SELECT bound FROM usual);
--! order bytes DESC LIMIT {limit}

--! let leaders = SELECT src_ip FROM flows WHERE {recent} AND {inbound} GROUP BY src_ip ORDER BY {measure} DESC, src_ip LIMIT {few}
--! let inbound_totals = SELECT src_ip, {measure} AS amount FROM flows WHERE {recent} AND {inbound} GROUP BY ALL
--! let local_leaders = SELECT src_ip, sum(amount) AS total FROM totals GROUP BY ALL ORDER BY total DESC, src_ip LIMIT {few}
--! let overall_leaders = FROM candidates ORDER BY total DESC, src_ip LIMIT {few}
-- what_the_leaders_did
SELECT src_ip, dst_port, count(*) AS flows FROM flows WHERE {recent} AND {inbound} AND src_ip IN ({leaders}) GROUP BY src_ip, dst_port;
WITH leaders AS ({leaders}) SELECT src_ip, dst_port, count(*) FROM leaders JOIN flows USING (src_ip) WHERE {recent} AND {inbound} GROUP BY 1, 2;
--! sites totals
{inbound_totals};
--! partitions candidates
{local_leaders};
--! once chosen
{overall_leaders};
--! sites parts
SELECT src_ip, dst_port, count(*) AS n FROM flows SEMI JOIN chosen USING (src_ip) WHERE {recent} AND {inbound} GROUP BY ALL;
--! once details
SELECT src_ip, dst_port, sum(n) FROM parts GROUP BY ALL;

-- who_blocks_the_leaders
WITH leaders AS ({leaders})
SELECT l.src_ip, count(DISTINCT b.site) AS listers FROM leaders l LEFT JOIN blocklist b ON l.src_ip <<= b.network GROUP BY l.src_ip ORDER BY l.src_ip;
SELECT src_ip, (SELECT count(DISTINCT site) FROM blocklist WHERE ip_in(l.src_ip, network)) FROM ({leaders}) l ORDER BY 1;
--! sites totals
{inbound_totals};
--! partitions candidates
{local_leaders};
--! once chosen
{overall_leaders};
--! sites parts
SELECT src_ip, count(DISTINCT site) AS n FROM chosen LEFT JOIN blocklist ON is_on(src_ip, network) GROUP BY ALL;
--! once details
SELECT src_ip, sum(n) FROM parts GROUP BY ALL;
--! order src_ip

--! let top_talker = SELECT src_ip FROM flows WHERE {recent} {and_side} GROUP BY src_ip ORDER BY sum(bytes) DESC, src_ip LIMIT 1
-- flows_of_the_top_talker
SELECT * FROM flows WHERE {recent} AND src_ip = ({top_talker}) ORDER BY ts DESC LIMIT {limit};
SELECT f.* FROM flows f JOIN ({top_talker}) top ON top.src_ip = f.src_ip WHERE {recent} ORDER BY f.ts DESC LIMIT {limit};
--! sites totals
SELECT src_ip, sum(bytes) AS amount FROM flows WHERE {recent} {and_side} GROUP BY ALL;
--! partitions candidates
{local_leaders};
--! once chosen
FROM candidates ORDER BY total DESC, src_ip LIMIT 1;
--! sites latest
FROM flows SEMI JOIN chosen USING (src_ip) WHERE {recent};
--! order ts DESC LIMIT {limit}

-- flow_at_the_latest_time
SELECT * FROM flows WHERE {recent} AND ts = (SELECT max(ts) FROM flows WHERE {recent}) LIMIT 1;
SELECT * FROM flows WHERE {recent} AND ts IN (SELECT max(ts) FROM flows WHERE {recent}) LIMIT 1;
--! sites latest
FROM flows WHERE {recent};
--! order ts DESC LIMIT 1

-- In the recipe, the latest flows that a machine's own lists hold bound how old a row of the answer can be.
-- latest_flows_from_listed_sources
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM flows f
WHERE {recent} AND EXISTS (SELECT 1 FROM blocklist b WHERE f.src_ip <<= b.network) ORDER BY ts DESC LIMIT {limit};
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {recent} AND src_ip <<= ANY (SELECT network FROM blocklist) ORDER BY 2 DESC LIMIT {limit};
--! sites parts
SELECT region_of(src_ip), site, ts, src_ip, dst_ip, dst_port, bytes FROM flows WHERE {recent} AND ts >= coalesce(
  (SELECT ts FROM flows SEMI JOIN ({listed_networks}) ON is_on(src_ip, network) WHERE {recent} ORDER BY ts DESC LIMIT 1 OFFSET {limit}), ts);
--! sites lists
{listed_networks};
--! partitions latest
SELECT site, ts, src_ip, dst_ip, dst_port, bytes FROM parts SEMI JOIN lists ON is_on(src_ip, network);
--! order ts DESC LIMIT {limit}

--! let feed = 0..7
--! let reason = botnet | botnet | feed-{feed}
-- hosts_that_call_listed_addresses
SELECT f.site, f.src_ip, f.dst_ip, count(*) AS flows FROM flows f
WHERE {recent} AND {outbound} AND EXISTS (SELECT 1 FROM blocklist b WHERE f.dst_ip <<= b.network AND b.reason = '{reason}')
GROUP BY 1, 2, 3 ORDER BY flows DESC, 1, 2, 3 LIMIT {limit};
SELECT site, src_ip, dst_ip, count(*) FROM flows
WHERE {recent} AND {outbound} AND dst_ip <<= ANY (SELECT DISTINCT network FROM blocklist WHERE reason = '{reason}')
GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3 LIMIT {limit};
--! sites lists
SELECT DISTINCT network FROM blocklist WHERE reason = '{reason}';
--! once listed
SELECT DISTINCT network FROM lists;
--! sites callers
SELECT site, src_ip, dst_ip, count(*) AS n FROM flows SEMI JOIN listed ON is_on(dst_ip, network) WHERE {recent} AND {outbound} GROUP BY ALL;
--! order n DESC, site, src_ip, dst_ip LIMIT {limit}

--! let huge = 10000000 | 50000000 | 100000000
-- unusual_transfers
SELECT f.site, f.src_ip, f.dst_ip, count(*) AS transfers, sum(f.bytes) AS total FROM flows f
WHERE {last_hour} AND f.bytes > {huge} AND {outbound} AND f.bytes > {few} * (SELECT avg(g.bytes) FROM flows g WHERE g.site = f.site AND g.{last_hour})
GROUP BY 1, 2, 3 ORDER BY total DESC, 1, 2, 3 LIMIT {limit};
WITH usual AS (SELECT site, avg(bytes) AS mean FROM flows WHERE {last_hour} GROUP BY site)
SELECT site, src_ip, dst_ip, count(*), sum(bytes) FROM flows JOIN usual USING (site)
WHERE {last_hour} AND bytes > {huge} AND {outbound} AND bytes > {few} * mean GROUP BY 1, 2, 3 ORDER BY 5 DESC, 1, 2, 3 LIMIT {limit};
--! sites transfers
{first_spelling};
--! order total DESC, site, src_ip, dst_ip LIMIT {limit}
