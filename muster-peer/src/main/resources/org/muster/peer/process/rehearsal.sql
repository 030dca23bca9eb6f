-- The questions that a starting process runs on made-up rows, so that the JVM has compiled the
-- engine before an analyst waits for it. Between them they use each kind of operator and exchange.

-- A grouping with a distinct count, a HAVING and a top N.
SELECT dst_ip, count(*) AS flows, sum(packets), count(DISTINCT site)
FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE AND proto IN (6, 17)
GROUP BY dst_ip HAVING count(*) > 1 ORDER BY flows DESC, dst_ip LIMIT 20;

-- A test against the site's own blocklist, and a second grouping on a computed key.
SELECT subnet(src_ip, 16) AS net, count(DISTINCT src_ip), sum(bytes) AS total
FROM flows f
WHERE ts >= now() - INTERVAL '10' MINUTE
  AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network))
GROUP BY 1 ORDER BY total DESC, net LIMIT 20;

-- A test against the blocklists of all sites.
SELECT src_ip, max(ts) FROM flows f
WHERE ts >= now() - INTERVAL '10' MINUTE
  AND EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network))
GROUP BY src_ip ORDER BY src_ip LIMIT 20;

-- A time series, with text and an average.
SELECT time_bucket(INTERVAL '1' MINUTE, ts) AS minute, action, count(*), avg(dst_port)
FROM firewall WHERE ts >= now() - INTERVAL '10' MINUTE
GROUP BY 1, 2 ORDER BY 1, 2;

-- A join across sites.
SELECT w.action, count(*), min(f.ts)
FROM flows f JOIN firewall w ON w.src_ip = f.src_ip AND w.ts <= f.ts
WHERE f.ts >= now() - INTERVAL '10' MINUTE AND w.ts >= now() - INTERVAL '10' MINUTE
GROUP BY w.action ORDER BY w.action;

-- A window and a join within each site, with doubles.
SELECT g.site, corr(g.bytes, extract(epoch FROM g.ts - g.previous)), count(*)
FROM (
  SELECT site, src_ip, ts, bytes, lag(ts) OVER (PARTITION BY site, src_ip ORDER BY ts) AS previous
  FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE) g
JOIN firewall w ON w.site = g.site AND w.src_ip = g.src_ip AND w.ts <= g.ts
WHERE w.ts >= now() - INTERVAL '10' MINUTE
GROUP BY g.site;
