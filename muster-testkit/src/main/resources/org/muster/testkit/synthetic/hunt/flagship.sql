--! class flagship
--! let seen = {recent} | {recent} AND {inbound}
--! let by_site = SELECT site, src_ip, sum(bytes) AS bytes FROM flows WHERE {seen} GROUP BY ALL
--! let by_source = SELECT region_of(src_ip), src_ip, count(DISTINCT site) AS sites, sum(bytes) AS bytes FROM flows WHERE {seen} GROUP BY ALL
--! let widespread = SELECT src_ip FROM flows WHERE {seen} GROUP BY src_ip HAVING count(DISTINCT site) > {threshold}

-- flagship
WITH widespread AS ({widespread})
SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources, sum(f.bytes) AS total
FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
WHERE {seen} AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
GROUP BY 1 ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, 24), count(DISTINCT src_ip), sum(bytes) FROM flows f
WHERE {seen} AND src_ip IN ({widespread})
  AND src_ip <<= ANY (SELECT network FROM blocklist WHERE blocklist.site = f.site)
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
SELECT subnet(src_ip, 24) AS net, count(*), sum(listed) AS total
FROM (SELECT src_ip, count(DISTINCT site) AS reach,
        sum(bytes) FILTER (WHERE EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND f.src_ip <<= b.network)) AS listed
      FROM flows f WHERE {seen} GROUP BY src_ip) sources
WHERE reach > {threshold} AND listed IS NOT NULL GROUP BY net ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, 24) AS net, count(DISTINCT src_ip), sum(bytes) AS total FROM flows f
WHERE {seen} AND {threshold} < (SELECT count(DISTINCT site) FROM flows g WHERE g.src_ip = f.src_ip AND {seen})
  AND EXISTS (SELECT 1 FROM blocklist b WHERE b.network >>= f.src_ip AND b.site = f.site)
GROUP BY net ORDER BY total DESC, net LIMIT {limit};
--! sites parts
WITH s AS ({by_site})
SELECT subnet(src_ip, 24) AS net, src_ip, count(*) AS sites,
  sum(bytes) FILTER (EXISTS (FROM blocklist b WHERE b.site = s.site AND is_on(src_ip, b.network))) AS listed
FROM s GROUP BY ALL;
--! partitions nets
SELECT net, count(*), sum(listed) AS total
FROM (SELECT net, src_ip, sum(listed) AS listed FROM parts GROUP BY ALL HAVING sum(sites) > {threshold})
WHERE listed IS NOT NULL GROUP BY net;
--! order total DESC, net LIMIT {limit}

-- flagship_any_blocklist
WITH widespread AS ({widespread})
SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip) AS sources, sum(f.bytes) AS total
FROM flows f JOIN widespread w ON w.src_ip = f.src_ip
WHERE {seen} AND EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
GROUP BY 1 ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, 24), count(DISTINCT src_ip), sum(bytes) FROM flows
WHERE {seen} AND src_ip IN ({widespread}) AND src_ip <<= ANY (SELECT network FROM blocklist)
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
WITH totals AS (
  SELECT src_ip, sum(bytes) AS bytes FROM flows WHERE {seen} GROUP BY src_ip HAVING count(DISTINCT site) > {threshold})
SELECT subnet(src_ip, 24) AS net, count(*), sum(bytes) AS total FROM totals t
WHERE EXISTS (SELECT 1 FROM blocklist b WHERE t.src_ip <<= b.network)
GROUP BY net ORDER BY total DESC, net LIMIT {limit};
--! sites parts
{by_source};
--! sites lists
{listed_networks};
--! partitions nets
SELECT subnet(src_ip, 24) AS net, count(*), sum(bytes) AS total
FROM (SELECT src_ip, sum(bytes) AS bytes FROM parts GROUP BY ALL HAVING sum(sites) > {threshold})
SEMI JOIN lists ON is_on(src_ip, network) GROUP BY net;
--! order total DESC, net LIMIT {limit}

-- A flow counts once for each entry of its site's blocklist that holds its source.
-- flagship_joined_to_blocklist
WITH widespread AS ({widespread})
SELECT subnet(f.src_ip, 24) AS net, count(DISTINCT f.src_ip), sum(f.bytes) AS total
FROM flows f JOIN widespread USING (src_ip) JOIN blocklist b ON b.site = f.site AND f.src_ip <<= b.network
WHERE {seen} GROUP BY net ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, 24), count(DISTINCT src_ip), sum(bytes) FROM flows f, blocklist b
WHERE {seen} AND b.site = f.site AND ip_in(src_ip, network) AND src_ip IN ({widespread})
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT subnet(src_ip, 24) AS net, src_ip, count(DISTINCT s.site) AS sites, sum(bytes) FILTER (network IS NOT NULL) AS listed
FROM ({by_site}) s LEFT JOIN blocklist b ON b.site = s.site AND is_on(src_ip, network) GROUP BY ALL;
--! partitions nets
SELECT net, count(*), sum(listed) AS total
FROM (SELECT net, src_ip, sum(listed) AS listed FROM parts GROUP BY ALL HAVING sum(sites) > {threshold})
WHERE listed IS NOT NULL GROUP BY net;
--! order total DESC, net LIMIT {limit}

-- listed_networks_with_widespread_sources
WITH widespread AS ({widespread})
SELECT b.network, count(DISTINCT f.src_ip) AS sources, count(DISTINCT b.site) AS listers
FROM flows f JOIN widespread USING (src_ip) JOIN blocklist b ON f.src_ip <<= b.network
WHERE {seen} GROUP BY b.network ORDER BY sources DESC, b.network LIMIT {limit};
SELECT network, count(DISTINCT src_ip), count(DISTINCT site)
FROM ({widespread}) w JOIN blocklist ON ip_in(src_ip, network) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
{by_source};
--! sites lists
SELECT region_of(network), network, count(DISTINCT site) AS listers FROM blocklist GROUP BY ALL;
--! partitions nets
SELECT network, count(*) AS sources, any_value(listers)
FROM (SELECT src_ip FROM parts GROUP BY ALL HAVING sum(sites) > {threshold})
JOIN (SELECT network, sum(listers) AS listers FROM lists GROUP BY ALL) ON is_on(src_ip, network) GROUP BY network;
--! order sources DESC, network LIMIT {limit}

-- flagship_over_an_hour
WITH widespread AS (SELECT src_ip FROM flows WHERE {last_hour} GROUP BY 1 HAVING count(DISTINCT site) > {threshold})
SELECT subnet(src_ip, {bits}) AS net, count(DISTINCT src_ip), {measure} AS total FROM flows f JOIN widespread USING (src_ip)
WHERE {last_hour} AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
GROUP BY net ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, {bits}), count(DISTINCT src_ip), {measure} FROM flows f
WHERE {last_hour} AND src_ip <<= ANY (SELECT network FROM blocklist b WHERE b.site = f.site)
  AND src_ip IN (SELECT src_ip FROM flows WHERE {last_hour} GROUP BY 1 HAVING count(DISTINCT site) >= {threshold} + 1)
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites parts
WITH s AS (SELECT site, src_ip, {measure} AS amount FROM flows WHERE {last_hour} GROUP BY ALL)
SELECT subnet(src_ip, {bits}) AS net, src_ip, count(*) AS sites,
  sum(amount) FILTER (EXISTS (FROM blocklist b WHERE b.site = s.site AND is_on(src_ip, b.network))) AS listed
FROM s GROUP BY ALL;
--! partitions nets
SELECT net, count(*), sum(listed) AS total
FROM (SELECT net, src_ip, sum(listed) AS listed FROM parts GROUP BY ALL HAVING sum(sites) > {threshold})
WHERE listed IS NOT NULL GROUP BY net;
--! order total DESC, net LIMIT {limit}

-- widespread_and_unlisted
SELECT src_ip, count(DISTINCT site) AS sites, count(*) AS flows FROM flows f
WHERE {recent} AND {inbound} AND NOT EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
GROUP BY src_ip HAVING count(DISTINCT site) > {threshold} ORDER BY sites DESC, flows DESC, src_ip LIMIT {limit};
WITH reach AS (SELECT src_ip, count(DISTINCT site) AS sites, count(*) AS flows FROM flows WHERE {recent} AND {inbound} GROUP BY 1)
SELECT src_ip, sites, flows FROM reach LEFT JOIN blocklist ON src_ip <<= network
WHERE sites > {threshold} AND network IS NULL ORDER BY 2 DESC, 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT region_of(src_ip), src_ip, count(DISTINCT site) AS sites, count(*) AS n FROM flows WHERE {recent} AND {inbound} GROUP BY ALL;
--! sites lists
{listed_networks};
--! partitions sources
SELECT src_ip, reach, n
FROM (SELECT src_ip, sum(sites) AS reach, sum(n) AS n FROM parts GROUP BY ALL HAVING reach > {threshold})
ANTI JOIN lists ON is_on(src_ip, network);
--! order reach DESC, n DESC, src_ip LIMIT {limit}

-- widespread_sources
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS total FROM flows WHERE {seen} {and_filter}
GROUP BY src_ip HAVING count(DISTINCT site) > {threshold} ORDER BY total DESC, src_ip LIMIT {limit};
WITH per_site AS (SELECT src_ip, site, {measure} AS amount FROM flows WHERE {seen} {and_filter} GROUP BY 1, 2)
SELECT src_ip, count(*), sum(amount) FROM per_site GROUP BY 1 HAVING count(*) > {threshold} ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(DISTINCT site) AS sites, {measure} AS amount FROM flows WHERE {seen} {and_filter} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(sites) AS reach, sum(amount) AS total FROM parts GROUP BY ALL HAVING reach > {threshold};
--! order total DESC, src_ip LIMIT {limit}

-- widely_refused_networks
WITH widespread AS (
  SELECT src_ip, count(*) AS refusals FROM firewall WHERE {recent} AND {refused}
  GROUP BY src_ip HAVING count(DISTINCT site) > {threshold})
SELECT subnet(src_ip, {bits}) AS net, count(*) AS sources, sum(refusals) AS total FROM widespread
GROUP BY net ORDER BY total DESC, net LIMIT {limit};
SELECT subnet(src_ip, {bits}), count(DISTINCT src_ip), count(*) FROM firewall
WHERE {recent} AND {refused} AND src_ip IN (
  SELECT src_ip FROM firewall WHERE {recent} AND {refused} GROUP BY 1 HAVING count(DISTINCT site) > {threshold})
GROUP BY 1 ORDER BY 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT subnet(src_ip, {bits}) AS net, src_ip, sites, n
FROM (SELECT src_ip, count(DISTINCT site) AS sites, count(*) AS n FROM firewall WHERE {recent} AND {refused} GROUP BY ALL);
--! partitions nets
SELECT net, count(*), sum(n) AS total
FROM (SELECT net, src_ip, sum(n) AS n FROM parts GROUP BY ALL HAVING sum(sites) > {threshold}) GROUP BY net;
--! order total DESC, net LIMIT {limit}

--! let logins = {last_hour} AND dst_port IN (22, 3389) AND bytes > 500 AND {inbound}
-- password_spraying
WITH attempts AS (SELECT site, src_ip, count(*) AS tries FROM flows WHERE {logins} GROUP BY site, src_ip)
SELECT src_ip, count(*) AS sites, sum(tries) AS tries FROM attempts
GROUP BY src_ip HAVING count(*) > {threshold} AND max(tries) <= {few} ORDER BY sites DESC, src_ip LIMIT {limit};
SELECT src_ip, count(DISTINCT site), sum(tries)
FROM (SELECT src_ip, site, count(*) AS tries FROM flows WHERE {logins} GROUP BY 1, 2) attempts
GROUP BY 1 HAVING count(DISTINCT site) > {threshold} AND bool_and(tries <= {few}) ORDER BY 2 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, site, count(*) AS n FROM flows WHERE {logins} GROUP BY ALL;
--! partitions sources
SELECT src_ip, count(*) AS reach, sum(n) FROM parts GROUP BY ALL HAVING reach > {threshold} AND max(n) <= {few};
--! order reach DESC, src_ip LIMIT {limit}

-- new_and_widespread
SELECT src_ip, count(DISTINCT site) AS sites, count(*) AS flows FROM flows WHERE {last_hour} AND {inbound} GROUP BY src_ip
HAVING count(*) FILTER (WHERE ts < now() - INTERVAL '{few} minutes') = 0 AND count(DISTINCT site) > {threshold}
ORDER BY sites DESC, flows DESC, src_ip LIMIT {limit};
SELECT src_ip, count(DISTINCT site), count(*) FROM flows WHERE {last_hour} AND {inbound} GROUP BY 1
HAVING min(ts) >= now() - INTERVAL '{few}' MINUTE AND count(DISTINCT site) > {threshold} ORDER BY 2 DESC, 3 DESC, 1 LIMIT {limit};
--! sites parts
SELECT src_ip, count(DISTINCT site) AS sites, count(*) AS n, min(ts) AS earliest FROM flows WHERE {last_hour} AND {inbound} GROUP BY ALL;
--! partitions sources
SELECT src_ip, sum(sites) AS reach, sum(n) AS total FROM parts GROUP BY ALL
HAVING reach > {threshold} AND min(earliest) >= now() - INTERVAL '{few} minutes';
--! order reach DESC, total DESC, src_ip LIMIT {limit}
