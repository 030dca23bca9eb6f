-- Templates for RewritesTest. A line "# NAME: TEXT" begins a rewrite, and EXPLAIN shows that text, a regular
-- expression, when the rewrite has been applied. «a¦b» is a choice. «X=a¦b» also names it, for «X» to repeat.
-- Some choices make near misses, to which the rewrite must not be applied.

# local extremes: Join \(semi\) on .*(max|min)\(.*\n.*\n(.*\n)*Stage 1
SELECT site, ts, src_ip, bytes FROM flows WHERE «W=true¦proto = 6¦ts >= now() - INTERVAL '10 minutes'» «¦¦AND packets < 10»
  AND «V=ts¦bytes¦duration_ms¦dst_port¦1000 - bytes¦src_ip» «=¦=¦IN¦>=¦<>» (SELECT «max¦min»(«V») «¦¦¦FILTER (WHERE packets = 1)»
  FROM «flows¦flows¦flows¦(SELECT * FROM flows WHERE site <> 'site-0001') g» WHERE «W» «¦¦¦AND packets > 1»);
SELECT f.site, f.ts, f.bytes, m.n FROM flows f «JOIN¦JOIN¦LEFT JOIN¦RIGHT JOIN»
  (SELECT «K=src_ip¦dst_port¦reply» AS k, «max¦min»(«V=ts¦bytes¦duration_ms») AS v, count(*) AS n FROM flows
   GROUP BY 1 «¦¦, proto» «¦HAVING count(*) > 2») m
  ON «f.«K» = m.k¦f.«K» = m.k¦f.«K» IS NOT DISTINCT FROM m.k¦true» AND f.«V» = m.v;
SELECT site, ts, src_ip FROM «T=flows¦firewall» f
  WHERE ts = (SELECT «max¦min»(ts) FROM ««T»¦«T»¦flows» g WHERE g.«K=src_ip¦dst_port» = f.««K»¦«K»¦«K»»);
SELECT count(*), sum(packets) FROM flows WHERE (proto, bytes) «¦¦NOT» IN (SELECT proto, «max¦min»(bytes) FROM flows GROUP BY 1);

# cut-off at a site's own matches: Join \(anti\) on \(.* [<>] .*\n(.*\n)*.*row_number
SELECT «V=ts¦bytes¦duration_ms¦1000 - bytes¦dst_port», site, src_ip, packets FROM flows f WHERE «¦¦¦NOT» EXISTS
  («SELECT 1 FROM blocklist b WHERE f.src_ip <<= b.network «¦AND reason = 'scanner'¦AND b.site <> f.site»¦SELECT 1 FROM firewall w WHERE w.dst_port = f.dst_port «¦AND action = 'deny'¦AND w.ts < f.ts AND w.src_port > f.src_port»»)
  ORDER BY 1 «¦DESC¦NULLS FIRST¦DESC NULLS LAST», 2, 3, 4 LIMIT «1¦2¦3¦5¦40» «¦¦OFFSET 2»;
SELECT «V=ts¦bytes¦duration_ms» FROM flows WHERE src_ip IN (SELECT src_ip FROM firewall «¦WHERE action <> 'deny'»)
  ORDER BY 1 «¦DESC» LIMIT «1¦2¦4» «¦OFFSET 3»;

# cut-off at a site's own leaders: Join \(anti\) on \(.* [<>] .*\n(.*\n)*.*row_number
SELECT * FROM (SELECT DISTINCT ON («K=src_ip¦dst_ip¦dst_port») «V=ts¦bytes¦duration_ms», «K», site, packets FROM flows
  ORDER BY «K», «V» «D=DESC¦ASC¦DESC NULLS LAST¦NULLS FIRST», site, packets) t
  ORDER BY 1 ««D»¦«D»¦«D»¦DESC», 2 LIMIT «1¦2¦4» «¦¦OFFSET 1»;
SELECT v, src_ip, site FROM (SELECT «V=ts¦bytes¦duration_ms» AS v, src_ip, site,
  «rank¦dense_rank»() OVER (PARTITION BY src_ip «¦, proto» ORDER BY «V» «D=DESC¦ASC¦DESC NULLS LAST») AS place FROM flows) t
  WHERE place «= 1¦= 1¦<= 1¦<= 2¦= 2¦= 1 AND site > 'site-0001'» ORDER BY v «D», 2, 3 LIMIT «1¦3¦5»;
SELECT src_ip, «max¦min»(«ts¦bytes¦duration_ms¦500 - bytes») «¦¦FILTER (WHERE packets > 1)» «¦¦¦, count(*)» FROM flows GROUP BY 1 «¦¦¦HAVING count(*) > 2»
  ORDER BY 2 «DESC¦ASC¦DESC NULLS LAST¦NULLS FIRST», 1 LIMIT «1¦2¦4» «¦¦OFFSET 2»;

# first rows before their ranks: Window .*\n *First
SELECT «rank¦dense_rank»() OVER (ORDER BY «M=count(*)¦sum(bytes)¦sum(duration_ms)¦sum(100 - bytes)» «D=DESC¦DESC¦ASC¦DESC NULLS LAST») AS r, src_ip, «M» FROM flows
  GROUP BY «src_ip¦src_ip, dst_port» ORDER BY «r, 2, 3¦3 «D», 2¦r DESC, 2, 3¦3, 2¦2, 3¦3 «D», r, 2» LIMIT «1¦3¦7» «¦¦OFFSET 2»;
SELECT row_number() OVER w AS n, sum(total) OVER (w «ROWS UNBOUNDED PRECEDING¦ROWS 1 PRECEDING¦ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING¦»), src_ip
  FROM (SELECT src_ip, «count(*)¦sum(duration_ms)» AS total FROM flows GROUP BY 1) t WINDOW w AS (ORDER BY total «D=DESC¦ASC», src_ip)
  ORDER BY «n¦n¦total «D», src_ip¦n DESC» LIMIT «2¦5» «¦OFFSET 1»;
SELECT bytes, rank() OVER (ORDER BY bytes «D=DESC¦ASC»), «dense_rank() OVER (ORDER BY bytes «D»)¦count(*) OVER (ORDER BY bytes «D»)¦cume_dist() OVER (ORDER BY bytes «D»)¦rank() OVER (ORDER BY bytes)¦1»
  FROM flows WHERE «true¦packets > 1» ORDER BY bytes «D» LIMIT «3¦12»;

# totals joined to each row: Join \(left\)\n
SELECT src_ip, «M=count(*)¦sum(bytes)¦sum(duration_ms)¦max(duration_ms)¦count(tcp_flags)¦sum(50 - packets)¦count(DISTINCT site)» AS m,
  «sum¦sum¦max¦min¦count»(«M») «¦¦FILTER (WHERE family(src_ip) = 4)» OVER («¦¦¦ORDER BY src_ip ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING¦ORDER BY src_ip»),
  «count(*) OVER ()¦rank() OVER (ORDER BY «M» DESC)¦0»
  FROM flows WHERE «true¦true¦proto = 17¦proto = 99» GROUP BY 1 «¦¦HAVING count(*) > 1» «¦ORDER BY m DESC, 1 LIMIT 4¦ORDER BY m DESC, 1 LIMIT 3 OFFSET 2»;
SELECT bytes, round(100.0 * bytes / nullif(sum(bytes) OVER (), 0), 4) AS share FROM flows WHERE packets > «1¦2» ORDER BY «bytes¦share» DESC, 1 LIMIT 5;

# totals of rows and not of groups: Aggregate: (sum|max|min|count).*\n( *Filter.*\n)? *(Scan|Shared rows)
WITH t AS (SELECT «src_ip¦dst_port», «count(*)¦sum(bytes)¦sum(duration_ms)¦count(tcp_flags) FILTER (WHERE packets > 1)¦count(*)¦sum(50 - packets)¦max(duration_ms)¦count(DISTINCT proto)» AS m
  FROM flows WHERE «true¦proto = 1¦proto = 99» GROUP BY 1 «¦¦¦HAVING count(*) > 2»)
  «SELECT «sum¦sum¦max¦min¦avg»(«¦¦¦DISTINCT» m) FROM t¦SELECT m, (SELECT sum(m) FROM t) FROM t ORDER BY m DESC LIMIT 3»;

# buckets below a series: Group by .*time_bucket.*\n(.*\n)*Stage 1
SELECT g, count(f.ts), «sum(bytes)¦max(f.ts)¦count(*)¦count(DISTINCT src_ip)¦min(duration_ms)» FROM
  generate_series(now() - INTERVAL '«20 minutes¦20 minutes¦1190 seconds¦1200001 milliseconds»', now(), INTERVAL '«S=1 minute¦5 minutes¦90 seconds»') g
  «LEFT JOIN¦LEFT JOIN¦JOIN» flows f ON «f.ts >= g¦f.ts >= g¦f.ts > g¦g <= f.ts¦f.ts >= g - INTERVAL '2 minutes'» AND f.ts «<¦<¦<=» g + INTERVAL '««S»¦«S»¦59999 milliseconds»'
  «¦AND proto = 6¦AND f.ts <> g» GROUP BY g;
SELECT g, count(ts), sum(packets) FROM generate_series(now() - INTERVAL '20 minutes', now(), INTERVAL '1 minute') g
  «LEFT¦FULL¦» JOIN flows ON «date_trunc('minute', ts)¦time_bucket(INTERVAL '5 minutes', ts)» = g GROUP BY g;
SELECT g, «(SELECT count(*)¦EXISTS (SELECT 1» FROM firewall WHERE ts «>¦>=» g - INTERVAL '3 minutes' AND ts «<¦<=» g)
  FROM generate_series(now() - INTERVAL '30 minutes', now(), INTERVAL '«1 minute¦2 minutes»') g;
SELECT action, count(*), sum(bytes) FROM flows f «JOIN¦LEFT JOIN» firewall w
  ON f.src_ip = w.src_ip AND date_trunc('minute', f.ts) «=¦>» date_trunc('minute', w.ts) GROUP BY 1;

# covariances by site: Stage 0.*\n(  .*\n)*? *(Group by|Aggregate).*covariance
SELECT «K=proto¦dst_port¦direction¦src_ip¦1 + 1», «corr¦covar_pop¦covar_samp¦regr_slope¦regr_r2»(«X=bytes¦packets¦1000 - bytes», «X») «¦FILTER (WHERE packets > 1)»,
  «stddev¦var_pop¦variance»(«bytes::float / packets¦duration_ms::float¦-packets::float¦0.5::float¦1e6::float + duration_ms») «¦FILTER (WHERE reply)»,
  «count(tcp_flags)¦max(ts)¦sum(bytes)¦count(DISTINCT site)» FROM flows WHERE bytes < 1000000 AND «true¦true¦proto = 17» GROUP BY 1;
SELECT «corr¦covar_samp¦regr_slope¦regr_intercept»(bytes, «duration_ms¦dst_port¦extract(epoch FROM ts) - 3376990000»), stddev(«DISTINCT¦¦» packets::float), count(*)
  FROM flows WHERE bytes < 1000000 AND «true¦true¦packets > 1¦proto = 99»;

# buckets for a band join: Join .* on \(time_bucket
SELECT f.site, f.ts, w.ts, w.action FROM «flows f «J=JOIN¦JOIN¦LEFT JOIN¦RIGHT JOIN¦FULL JOIN» firewall w¦firewall w JOIN flows f»
  ON «w.site = f.site AND w.proto = f.proto¦w.src_ip = f.src_ip¦w.dst_port = f.dst_port» AND
  «f.ts BETWEEN w.ts AND w.ts + «D=INTERVAL '1 minute'¦INTERVAL '2 minutes'¦INTERVAL '45500 milliseconds'»¦w.ts > f.ts - INTERVAL '1 minute' AND w.ts < f.ts + INTERVAL '2 minutes'¦f.ts - w.ts BETWEEN INTERVAL '-1 minute' AND INTERVAL '1 minute'¦w.ts - f.ts >= INTERVAL '1 minute' AND f.ts + INTERVAL '3 minutes' >= w.ts¦f.ts > w.ts AND f.ts > w.ts - INTERVAL '1 minute'¦f.ts BETWEEN w.ts + INTERVAL '1 minute' AND w.ts»;

# ends of buckets: case\(listed1, min\(
SELECT a.site, a.ts, a.src_ip FROM «flows¦firewall» a WHERE «¦¦NOT» EXISTS (SELECT 1 FROM flows d WHERE «d.proto = a.proto¦d.src_ip = a.src_ip¦d.dst_port = a.dst_port»
  «¦AND d.site <> a.site¦AND d.site = a.site» AND d.ts «>¦>=» a.ts - INTERVAL '«1 minute¦2 minutes¦30 seconds¦10 minutes»'
  AND d.ts «<¦<=» a.ts «¦+ INTERVAL '1 minute'¦- INTERVAL '10 seconds'» «¦¦¦AND d.ts <> a.ts») «¦¦OR a.proto = 1»;

# grouping sets from the finest groups: (?s)\A(?!.*Exchange.*Exchange.*Stage 1).*Union
SELECT «A=kind¦proto¦direction», «B=region¦reply¦tcp_flags», count(DISTINCT «src_ip¦dst_ip¦duration_ms») «¦FILTER (WHERE reply)», «sum(bytes)¦count(*)¦avg(packets)¦count(DISTINCT proto)¦count(tcp_flags)»
  FROM flows JOIN sites USING (site) WHERE «true¦true¦packets > 2¦proto = 99» GROUP BY «ROLLUP¦CUBE» (1, 2) «¦¦HAVING count(*) > 3»;

# lists tested before ranking: Stage 0.*\n(  .*\n)*? *Join \(semi\)
SELECT port, t.* FROM unnest(ARRAY[22, 53, «443¦22¦NULL»]) AS p(port), LATERAL
  (SELECT site, bytes FROM flows WHERE dst_port = port ORDER BY bytes DESC, site LIMIT «1¦3») t;
SELECT t.*, l.name FROM (SELECT dst_port, site, bytes, rank() OVER («PARTITION BY dst_port¦PARTITION BY dst_port¦PARTITION BY proto» ORDER BY bytes) FROM flows) t
  JOIN (VALUES (22, 'a'), (22, 'b'), (445, 'c')) l(port, name) ON t.dst_port = l.port «¦AND rank <= 2»;

# a few addresses among all networks: sends \[network.*by the prefix
SELECT l.src_ip, count(«DISTINCT b.site¦b.network») FROM (SELECT src_ip FROM flows GROUP BY 1 ORDER BY count(*) DESC, 1 LIMIT «3¦20») l
  LEFT JOIN blocklist b ON l.src_ip <<= b.network GROUP BY 1;

# a test before a join: Join \(inner\) on ip_in.*\n(.*Group by.*\n)? *Join \(semi\)
WITH w AS (SELECT src_ip FROM flows GROUP BY 1 HAVING count(DISTINCT site) > «1¦2»)
SELECT b.network, count(«DISTINCT f.src_ip¦*»), «count(DISTINCT b.site)¦sum(bytes)» FROM flows f JOIN w «USING (src_ip)¦ON w.src_ip = f.dst_ip»
  JOIN blocklist b ON f.src_ip <<= b.network GROUP BY 1;

# sites counted below a join: Group by .*: .*max\(coalesce\(sum\(1\)
SELECT «K=b.network¦b.network¦b.network, f.proto¦b.network, b.reason¦masklen(b.network)¦f.src_ip», count(DISTINCT b.site) «¦¦FILTER (WHERE b.reason IS NULL)¦FILTER (WHERE f.proto = 6)»,
  «count(DISTINCT f.src_ip)¦min(b.added_at)¦max(f.bytes), count(DISTINCT b.reason)¦count(*)¦max(masklen(b.network) + f.packets)»
  FROM flows f «JOIN¦JOIN¦JOIN¦LEFT JOIN» blocklist b ON f.src_ip <<= b.network «¦¦¦AND f.site <> b.site» GROUP BY «K»;
SELECT «K=f.src_ip¦f.src_ip¦f.src_ip, w.action¦f.src_ip, f.dst_port¦w.action», count(DISTINCT f.site), «count(DISTINCT w.site)¦max(w.ts)¦sum(f.bytes)»
  FROM flows f JOIN firewall w ON w.src_ip = f.src_ip «¦¦AND w.dst_port < f.dst_port» GROUP BY «K»;

# a measure's filter left for after a join: Join \(mark\).*\n *Group by src_ip[a-z_, ]*: 
SELECT «K=src_ip¦proto¦site», «sum(bytes)¦count(duration_ms)¦min(ts)¦sum(duration_ms)¦avg(packets)¦count(*)¦sum(bytes / 7.0)»
  FILTER (WHERE «¦NOT¦dst_port = 22 OR» EXISTS (SELECT 1 FROM blocklist b WHERE «b.site = f.site AND¦» f.src_ip <<= b.network)), count(*) FROM flows f GROUP BY «K»;
SELECT «f.proto¦w.action», «sum(f.bytes)¦count(f.duration_ms)¦max(f.ts)» FILTER (WHERE «w.action = 'deny'¦w.action IS NULL¦w.dst_port > f.dst_port»),
  «count(w.rule)¦sum(w.dst_port)» FILTER (WHERE «f.proto = 6¦f.packets IS NULL¦f.bytes / f.packets > 100»)
  FROM flows f «JOIN¦LEFT JOIN¦RIGHT JOIN¦FULL JOIN» firewall w ON w.src_ip = f.src_ip GROUP BY 1;

# first rows before a comparison: First \d+ by (bytes|duration_ms|dst_port).*\n(.*\n)*Stage 1
SELECT «V=bytes¦duration_ms¦duration_ms», ts, src_ip FROM flows WHERE «V» «>¦>=» (SELECT «avg¦min»(«V») FROM flows) ORDER BY 1 DESC, 2 «¦DESC», 3 LIMIT «2¦5» «¦OFFSET 2»;
SELECT «V=bytes¦duration_ms¦dst_port», ts, src_ip FROM flows WHERE «V» «>¦>¦>=¦<¦<=¦<>» (SELECT «avg(«V»)¦min(«V»)¦max(«V») / 2¦avg(«V») + stddev(«V») / 4» FROM flows «¦¦WHERE proto = 6¦WHERE false»)
  ORDER BY «1 DESC¦1 DESC¦1¦1 NULLS FIRST¦1 DESC NULLS LAST¦2 DESC, 1 DESC», 2, 3 LIMIT «1¦3¦8» «¦OFFSET 2»;
SELECT «V=bytes¦duration_ms», ts, «f.src_ip¦f.src_ip¦m.proto» FROM (SELECT proto, «avg¦max¦min»(«V») AS v FROM flows GROUP BY 1) m «JOIN¦JOIN¦JOIN¦LEFT JOIN» flows f
  ON «m.v <= «V»¦m.v > «V»¦m.v < «V» - packets¦m.v < «V» AND m.proto = f.proto¦m.v + packets * 1000 < «V»» ORDER BY 1 «DESC¦», 2, 3 LIMIT 5;

# unmatched rows of an outer join: Join \(anti\)
SELECT f.src_ip, count(*), count(b.site), min(b.reason) FROM flows f «LEFT¦LEFT¦LEFT¦RIGHT» JOIN blocklist b
  ON f.src_ip <<= b.network «¦¦AND b.site = f.site¦AND b.site <> f.site¦AND f.proto = 6¦AND b.reason = 'scanner'»
  WHERE b.«network¦network¦site¦reason» IS NULL «¦¦AND f.packets > 1¦OR f.packets > 9¦AND coalesce(b.site, f.site) > 'site-0001'» GROUP BY 1;
SELECT f.site, f.ts, f.src_ip, w.k, w.n, w.mean, w.most, coalesce(w.n, 0) + 1 FROM flows f «LEFT¦LEFT¦LEFT¦FULL» JOIN
  (SELECT «K=src_ip¦src_port¦dst_port» AS k, count(*) AS n, avg(proto) AS mean, max(dst_port) AS most, 1 AS one FROM firewall GROUP BY 1) w
  ON f.«K» = w.k WHERE «w.k¦w.k¦w.n¦w.one¦w.most¦f.dst_port» IS NULL «¦¦AND f.bytes > 100¦AND w.most IS NULL»;
SELECT f.dst_port, count(*), sum(w.src_port), count(DISTINCT w.src_ip) FROM flows f LEFT JOIN firewall w ON f.src_ip = w.src_ip
  «¦AND w.dst_port = f.dst_port¦AND w.dst_port IS NOT DISTINCT FROM f.dst_port¦AND coalesce(w.dst_port, 0) < f.packets¦AND (w.dst_port = 22 OR w.ts < f.ts)»
  WHERE w.«src_ip¦ts¦dst_port¦dst_port¦rule» IS «¦¦¦NOT» NULL GROUP BY 1;

# networks matched before their listings: Join \(inner\) on .*network = network
SELECT «f.dst_port¦f.site¦b.site¦b.network¦b.added_at», count(DISTINCT b.site), count(*), «sum(f.duration_ms)¦count(b.reason)»
  FROM flows f JOIN blocklist b ON f.src_ip <<= b.network «¦AND f.site <> b.site» GROUP BY 1;
SELECT «K=f.dst_port¦f.site¦b.site¦b.network¦b.network, f.src_ip¦b.reason, f.proto¦b.added_at¦f.src_ip», count(DISTINCT b.site) «¦¦FILTER (WHERE b.reason IS NULL)¦FILTER (WHERE f.proto = 6)»,
  count(*), «sum(f.duration_ms)¦count(b.reason), min(b.added_at)¦avg(f.packets + masklen(b.network))¦count(DISTINCT f.site)¦count(DISTINCT f.src_ip)»
  FROM flows f «JOIN¦JOIN¦JOIN¦JOIN¦LEFT JOIN¦RIGHT JOIN» blocklist b ON f.«src_ip¦dst_ip» <<= b.network
  «¦¦¦AND f.site <> b.site¦AND b.added_at <= f.ts¦AND b.reason = 'scanner'¦AND f.site = b.site¦AND (f.proto = 6 OR b.reason IS NULL)» GROUP BY «K»;
SELECT count(*), count(DISTINCT b.site), «sum(f.packets)¦string_agg(b.site, ',' ORDER BY b.site)¦percentile_disc(0.5) WITHIN GROUP (ORDER BY b.added_at)»
  FROM «blocklist¦(SELECT site, added_at, CASE WHEN reason IS NOT NULL THEN network END AS network FROM blocklist)¦(SELECT * FROM blocklist UNION ALL SELECT * FROM blocklist)¦(SELECT DISTINCT site, network, added_at FROM blocklist)¦(SELECT l.* FROM blocklist l JOIN sites USING (site) WHERE kind <> 'isp')» b, flows f
  WHERE b.network >>= «f.src_ip¦f.src_ip¦CASE WHEN f.proto = 6 THEN f.src_ip END» «¦¦¦AND b.network >>= f.dst_ip¦OR b.network >>= f.dst_ip¦AND f.proto = 99»;
SELECT b.site, count(*), sum(f.n), count(DISTINCT «f.n¦b.network»)
  FROM (SELECT src_ip, count(*) AS n FROM «flows¦firewall» GROUP BY 1 «¦HAVING count(DISTINCT site) > 1¦ORDER BY 2 DESC, 1 LIMIT 5») f
  JOIN blocklist b ON f.src_ip <<= b.network «¦¦JOIN blocklist c ON f.src_ip <<= c.network AND c.site < b.site» GROUP BY «1¦1¦ROLLUP (b.site)»;
SELECT a.site, b.site, count(*), count(a.reason) FROM blocklist a JOIN blocklist b ON a.network «<<=¦<<¦>>=¦&&» b.network «¦AND a.site <> b.site» GROUP BY 1, 2;

# alternative matches at home: (Join \(mark\).*\n *Join \(mark\))|Union
SELECT site, proto, count(*), sum(bytes) FROM flows f WHERE «¦NOT» EXISTS (SELECT 1 FROM blocklist b
  WHERE b.site = f.site AND (f.src_ip <<= b.network OR f.dst_ip <<= b.network «¦¦OR reason = 'scanner'») «¦AND reason <> 'botnet'») GROUP BY 1, 2;
SELECT f.site, b.reason, count(*), count(f.ts) FROM flows f «JOIN¦LEFT JOIN¦RIGHT JOIN» blocklist b
  ON b.site = f.site AND (f.src_ip <<= b.network OR f.dst_ip <<= b.network) GROUP BY 1, 2;
SELECT f.site, f.ts, f.bytes, w.action, w.ts FROM flows f «JOIN¦LEFT JOIN¦FULL JOIN» firewall w
  ON w.site = f.site AND (w.src_ip = f.src_ip OR «w.src_ip = f.dst_ip¦w.dst_port = f.dst_port¦(w.dst_port = f.src_port AND w.proto = 6)») «¦AND w.ts < f.ts»;
SELECT site, ts, bytes, EXISTS (SELECT 1 FROM firewall w WHERE w.site = f.site AND (w.dst_port = f.dst_port OR w.dst_port = f.src_port)) FROM flows f;

# buckets sent as bits: bit_or\(.*\n(.*\n)*Stage 1
SELECT «date_trunc('minute', ts)¦time_bucket(INTERVAL '«1 second¦7 seconds¦30 seconds¦5 minutes¦1 day¦1500 milliseconds»', ts)» AS t«G=¦¦, proto¦, reply»,
  count(DISTINCT «src_ip¦dst_ip¦src_port¦duration_ms¦subnet(src_ip, 24)») «¦¦FILTER (WHERE packets > 1)¦FILTER (WHERE proto = 99)» AS n
  «¦¦, count(*)¦, sum(bytes), count(DISTINCT site)¦, count(DISTINCT dst_port)¦, max(ts), count(DISTINCT dst_ip)»
  FROM flows WHERE «true¦ts >= now() - INTERVAL '«10 minutes¦1190 seconds¦2 hours»'¦ts > now() - INTERVAL '7 minutes' OR proto = 17¦ts < now() - INTERVAL '3 minutes'»
  GROUP BY t«G»;
SELECT time_bucket(INTERVAL '«10 seconds¦1 minute»', «f.ts¦f.ts¦w.ts¦f.ts - INTERVAL '100 years'»), kind, count(DISTINCT f.src_ip)
  FROM flows f JOIN sites USING (site) «¦LEFT» JOIN firewall w ON w.site = f.site AND w.src_ip = f.src_ip
  WHERE f.ts > now() - INTERVAL '«15 minutes¦1 day»' GROUP BY «1, 2¦1, 2¦ROLLUP (1, 2)» «¦HAVING count(DISTINCT f.src_ip) > 1»;
SELECT m, count(«*¦v») FROM (SELECT DISTINCT date_trunc('minute', ts) AS m, «src_ip¦duration_ms» AS v FROM flows) seen GROUP BY m;

# values counted rather than groups: count\(DISTINCT
SELECT k, count(«*¦v¦v¦k») «¦¦¦FILTER (WHERE v IS NULL)» «¦¦¦, max(v)» FROM
  (SELECT DISTINCT «src_ip AS k, dst_port AS v¦dst_port AS k, src_ip AS v¦reply AS k, duration_ms AS v¦duration_ms AS k, tcp_flags AS v¦src_ip AS k, dst_ip AS v» «¦¦¦, proto»
   FROM «flows¦flows WHERE packets > 1¦(SELECT * FROM flows ORDER BY ts, site, src_ip, dst_ip, dst_port, reply, duration_ms, tcp_flags, proto LIMIT 40) f») pairs GROUP BY k;
SELECT «src_ip¦src_ip¦family(src_ip)», count(«dst_port¦*¦dst_port + 1») FROM (SELECT src_ip, dst_port FROM flows GROUP BY 1, 2 «¦¦HAVING count(*) > 1») pairs GROUP BY 1;

# own matches dropped at home: Stage 0.*\n(  .*\n)*? *Join \(anti\)
SELECT «K=src_ip¦dst_ip¦duration_ms», «count(*)¦sum(bytes)¦count(DISTINCT site)¦count(DISTINCT dst_port)¦max(ts)» FROM flows f WHERE ts >= now() - INTERVAL '«M=5¦10¦15» minutes'
  AND NOT EXISTS (SELECT 1 FROM flows g WHERE g.«K» «=¦=¦IS NOT DISTINCT FROM» f.«K» AND g.ts < now() - INTERVAL '«M» minutes'
  «AND g.packets = 10¦AND g.proto = f.proto¦AND g.dst_port = f.dst_port¦AND g.site <> f.site AND g.packets = 10¦AND g.bytes > f.bytes») GROUP BY 1;
SELECT «site, ts, src_ip¦count(*), sum(bytes)¦DISTINCT site, dst_port» FROM flows WHERE «src_ip¦src_ip¦src_port» IS NOT NULL AND «K=src_ip¦dst_ip¦src_port» NOT IN
  (SELECT «K» FROM «firewall WHERE action = 'deny' AND dst_port = 22¦flows WHERE packets = 45 AND reply¦firewall WHERE site = 'site-0001'»);
SELECT f.src_ip, count(*) FROM flows f LEFT JOIN firewall w ON w.src_ip = f.«src_ip¦dst_ip» AND w.dst_port = «22¦f.dst_port» WHERE w.src_ip IS NULL GROUP BY 1;

# first rows of a few partitions gathered: to one peer.*\n *Filter .*\n *Window
SELECT k, src_ip, n FROM (SELECT «K=proto¦reply¦dst_port» AS k, src_ip, count(*) AS n,
  «row_number() OVER (PARTITION BY «K» ORDER BY count(*) DESC, src_ip)¦rank() OVER (PARTITION BY «K» ORDER BY count(*))» AS place FROM flows GROUP BY 1, 2) t
  WHERE place «<= 2¦= 1¦< 4¦= 2¦> 1»;
SELECT DISTINCT ON («K=proto¦direction») «K», bytes FROM flows ORDER BY «K», bytes DESC;

# first rows before a cross join: Join \(inner\)\n *First
SELECT src_ip, n, whole FROM (SELECT src_ip, «count(*)¦sum(duration_ms)» AS n FROM flows GROUP BY 1) t CROSS JOIN
  (SELECT count(*) AS whole FROM «sites¦sites¦firewall¦sites HAVING count(*) > 99») pact
  «¦¦¦WHERE n < whole» ORDER BY «n DESC, 1¦n, 1¦n NULLS FIRST, 1¦n * whole, 1, 3» LIMIT «1¦3¦6» «¦¦OFFSET 2»;
