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

-- A ranking of pairs.
SELECT src_ip, dst_port, sum(bytes) AS total
FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE AND bytes > 500
GROUP BY 1, 2 ORDER BY total DESC, 1, 2 LIMIT 10;

-- Distinct counts of two columns for each key.
SELECT src_ip, count(DISTINCT dst_port) AS ports, count(DISTINCT dst_ip)
FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE AND proto = 6 AND packets < 100
GROUP BY 1 ORDER BY ports DESC, 1 LIMIT 10;

-- Sources that several sites saw.
SELECT count(*), sum(total) FROM (
  SELECT src_ip, sum(bytes) AS total
  FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE AND dst_port <> 53
  GROUP BY 1 HAVING count(DISTINCT site) > 1) widespread;

-- A look-up of some addresses.
SELECT site, count(*), min(ts), max(ts)
FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE AND src_ip IN ('32.0.158.55', '32.1.60.110')
GROUP BY site ORDER BY site;

-- The largest rows.
SELECT ts, src_ip, bytes FROM flows WHERE ts >= now() - INTERVAL '10' MINUTE
ORDER BY bytes DESC, ts LIMIT 5;
