-- Templates for OwnHostsTest, in the notation of rewrites.sql. Wherever there is a LIMIT, the order is total.

SELECT «K=src_ip, dst_ip¦src_ip¦dst_ip¦dst_ip, dst_port¦nullif(src_ip, '203.0.113.1'), dst_ip¦subnet(src_ip, 24, 32), dst_ip»,
  «sum(bytes)¦count(*)¦sum(12 - bytes)¦max(duration_ms)¦count(DISTINCT dst_port)¦count(DISTINCT site)» AS m, «min(ts)¦count(DISTINCT dst_ip)¦count(duration_ms)»
  FROM flows «¦WHERE proto = 6» GROUP BY «K» «¦¦HAVING count(*) > 1¦HAVING count(DISTINCT site) = 1»
  «¦ORDER BY m «DESC¦ASC¦DESC NULLS LAST», «K» LIMIT «1¦3¦8» «¦OFFSET 2»»;
SELECT «K=src_ip¦dst_ip», percentile_«disc¦cont»(0.5) WITHIN GROUP (ORDER BY «bytes¦duration_ms») AS m, count(*) FROM flows
  GROUP BY 1 «¦HAVING count(*) > 2» «¦ORDER BY m DESC, 1 LIMIT 6»;
SELECT «G=proto¦n¦true», «count(*)¦count(*), sum(n), max(src_ip)¦count(DISTINCT n)¦count(DISTINCT src_ip)» FROM
  (SELECT proto, src_ip, dst_ip, «count(*)¦sum(duration_ms)» AS n FROM flows GROUP BY 1, 2, 3) t «¦WHERE n > 1¦WHERE n < 0» GROUP BY 1;
SELECT count(*), «sum(n)¦min(n)» FROM (SELECT «src_ip¦dst_ip», count(*) AS n FROM flows «¦WHERE bytes < 0» GROUP BY 1) t;
SELECT src_ip, dst_ip, count(gap), sum(gap) FROM (SELECT src_ip, dst_ip, extract(epoch FROM ts - lag(ts) OVER
  (PARTITION BY «src_ip, dst_ip¦src_ip, dst_ip¦src_ip¦proto, dst_ip¦dst_port» ORDER BY ts, src_ip, dst_ip)) AS gap FROM flows) t
  GROUP BY 1, 2 «¦ORDER BY 3 DESC, 1, 2 LIMIT 5»;
SELECT * FROM (SELECT src_ip, dst_ip, bytes, «rank() OVER (PARTITION BY «src_ip¦dst_ip» ORDER BY bytes DESC)¦count(*) OVER (PARTITION BY dst_ip)» AS n FROM flows) t
  WHERE n «<= 2¦= 1¦> 2»;
SELECT «w.action¦f.src_ip¦w.dst_ip¦f.site, w.site» AS k, count(*), sum(f.bytes), count(w.ts) FROM flows f «JOIN¦JOIN¦LEFT JOIN¦RIGHT JOIN¦FULL JOIN» firewall w
  ON «w.src_ip = f.src_ip AND w.dst_ip = f.dst_ip¦w.dst_ip = f.dst_ip¦w.src_ip = f.dst_ip¦w.src_ip = f.dst_ip AND w.dst_ip = f.src_ip»
  «¦AND w.dst_port = f.dst_port¦AND w.site <> f.site¦AND f.ts BETWEEN w.ts AND w.ts + INTERVAL '2 minutes'» GROUP BY f.site, k;
SELECT f.site, f.ts, f.src_ip, f.dst_ip FROM flows f WHERE
  ««¦NOT» EXISTS (SELECT 1 FROM firewall w WHERE w.dst_ip = f.«dst_ip¦src_ip» «¦AND action = 'deny'¦AND w.site <> f.site»)¦f.dst_ip «¦NOT» IN (SELECT «dst_ip¦nullif(dst_ip, '203.0.113.1')¦nullif(dst_ip, '198.51.100.1')» FROM firewall WHERE action = 'deny')»
  «¦¦OR bytes = 0» «¦ORDER BY 2 DESC, 1, 3, 4 LIMIT 7»;
SELECT a.k, a.n, b.n FROM (SELECT nullif(src_ip, '203.0.113.1') AS k, count(*) AS n FROM flows GROUP BY 1) a «JOIN¦LEFT JOIN»
  (SELECT nullif(dst_ip, '203.0.113.1') AS k, count(*) AS n FROM «flows¦firewall» GROUP BY 1) b ON a.k «=¦IS NOT DISTINCT FROM» b.k;
SELECT «K=src_ip¦dst_port¦proto¦src_ip, dst_port¦date_trunc('minute', ts)»,
  count(DISTINCT «dst_ip¦dst_ip¦src_ip¦nullif(dst_ip, '203.0.113.1')») «¦¦FILTER (WHERE duration_ms > 0)» AS m
  «¦, count(DISTINCT site)¦, count(*), sum(duration_ms)¦, count(DISTINCT dst_port), count(DISTINCT site), count(duration_ms)¦, count(DISTINCT src_ip)¦, count(DISTINCT site) FILTER (WHERE bytes > 10)»
  FROM flows «¦WHERE proto = 6» GROUP BY «K» «¦HAVING count(DISTINCT dst_ip) > 2» «¦ORDER BY m DESC, «K» LIMIT 4»;
SELECT count(DISTINCT «dst_ip¦src_ip») «¦, count(*)¦, count(DISTINCT site)¦, count(DISTINCT src_ip), count(DISTINCT dst_port)»
  FROM «flows¦firewall¦flows JOIN sites USING (site)» «¦WHERE src_ip = '203.0.113.2'¦WHERE proto = 99»;
