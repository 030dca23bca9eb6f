-- Questions for LeasedFilterTest, one to a line. {rows} is a condition on flows, {many} compares a
-- count with a threshold, and {widespread} selects the sources that pass. `watched` is an attached list.

-- The rule must take these.
{widespread}
SELECT src_ip, count(DISTINCT site), sum(bytes), max(duration_ms), count(duration_ms) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT src_ip, count(*), sum(n) FROM (SELECT src_ip, site, count(*) AS n FROM flows WHERE {rows} GROUP BY 1, 2) s GROUP BY 1 HAVING count(*) {many} AND max(n) < 3
SELECT subnet(src_ip, 24), count(DISTINCT src_ip), sum(bytes) FROM flows f WHERE {rows} AND src_ip IN ({widespread}) AND EXISTS (SELECT 1 FROM blocklist b WHERE b.site = f.site AND ip_in(f.src_ip, b.network)) GROUP BY 1
SELECT subnet(src_ip, 24), count(DISTINCT src_ip), sum(bytes) FROM flows f JOIN ({widespread}) w USING (src_ip) WHERE {rows} AND src_ip <<= ANY (SELECT network FROM blocklist) GROUP BY 1
SELECT src_ip, sum(bytes) FROM flows f WHERE {rows} AND (SELECT count(DISTINCT site) FROM flows g WHERE g.src_ip = f.src_ip AND {rows}) {many} GROUP BY 1
SELECT src_ip, count(DISTINCT site) FROM flows f WHERE {rows} AND NOT EXISTS (SELECT 1 FROM blocklist b WHERE ip_in(f.src_ip, b.network)) GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT src_ip, action, count(*) FROM firewall WHERE src_ip IN ({widespread}) GROUP BY 1, 2
SELECT dst_ip, count(*) FROM flows WHERE dst_ip IN ({widespread}) GROUP BY 1
SELECT src_ip, count(DISTINCT site), rank() OVER (ORDER BY sum(bytes)) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT src_ip, sum(bytes) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many} ORDER BY 2 DESC, 1 LIMIT 3
SELECT src_ip, sum(packets - 2) AS m, min(-duration_ms) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many} ORDER BY m, 3 NULLS FIRST, 1 LIMIT 2
SELECT network, count(DISTINCT src_ip), count(DISTINCT site) FROM ({widespread}) w JOIN blocklist ON src_ip <<= network GROUP BY 1
SELECT dst_ip, sum(packets) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT w.src_ip, d.n FROM ({widespread}) w LEFT JOIN (SELECT src_ip, count(*) AS n FROM firewall WHERE action = 'deny' GROUP BY 1) d USING (src_ip)
SELECT src_ip FROM ({widespread}) w WHERE NOT EXISTS (SELECT 1 FROM firewall d WHERE d.src_ip = w.src_ip AND action = 'deny' AND proto = 17)
SELECT src_ip, sum(bytes) FROM flows WHERE {rows} AND src_ip <<= ANY (SELECT net FROM watched) GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT net, count(*) FROM ({widespread}) w JOIN watched ON src_ip <<= net GROUP BY 1
SELECT src_ip FROM ({widespread}) w WHERE NOT EXISTS (SELECT 1 FROM watched WHERE src_ip <<= net)

-- In these, rare addresses matter on one side or on all. The rule may take them or leave them.
SELECT src_ip, count(*) FROM firewall WHERE dst_port = {port} AND src_ip NOT IN ({widespread}) GROUP BY 1
SELECT f.src_ip, w.src_ip, count(*) FROM firewall f LEFT JOIN ({widespread}) w ON w.src_ip = f.src_ip WHERE dst_port = {port} GROUP BY 1, 2
SELECT f.src_ip, w.src_ip FROM (SELECT DISTINCT src_ip FROM firewall WHERE dst_port = {port}) f FULL JOIN ({widespread}) w ON w.src_ip = f.src_ip
SELECT src_ip, count(*) FROM flows WHERE {rows} AND dst_ip IN ({widespread}) GROUP BY 1
SELECT src_ip FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many} OR sum(bytes) > 1500
SELECT src_ip FROM flows WHERE {rows} GROUP BY 1 HAVING NOT count(DISTINCT site) {many}
SELECT src_ip, count(DISTINCT site) FROM flows WHERE ts >= now() - INTERVAL '16 minutes' GROUP BY 1 HAVING count(*) {many}
SELECT src_ip, count(DISTINCT site) FROM flows WHERE {rows} GROUP BY 1 HAVING sum(packets) {many}
SELECT src_ip FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) + 3 {many}
SELECT src_ip FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) * 2 {many}
SELECT subnet(src_ip, 24) FROM flows WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT src_ip FROM (SELECT DISTINCT src_ip, site, packets FROM flows WHERE {rows}) s GROUP BY 1 HAVING count(*) {many}
SELECT * FROM (SELECT src_ip, count(DISTINCT site) AS n, rank() OVER (ORDER BY sum(bytes)) FROM flows WHERE {rows} GROUP BY 1) s WHERE n {many}
SELECT * FROM (SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY 1 ORDER BY 1 LIMIT 6) s WHERE n {many}
WITH s AS (SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY 1) SELECT src_ip, (SELECT count(*) FROM s) FROM s WHERE n {many}
WITH s AS (SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY 1) SELECT a.src_ip, b.src_ip FROM s a JOIN s b ON a.src_ip < b.src_ip WHERE a.n {many}
WITH s AS (SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY 1) SELECT src_ip FROM s WHERE n {many} UNION ALL SELECT src_ip FROM s WHERE n > 4
WITH s AS (SELECT src_ip, count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY 1) SELECT src_ip, sum(n) FROM s JOIN firewall USING (src_ip) GROUP BY 1 HAVING sum(n) {many}
SELECT count(*) FILTER (WHERE n {many}), count(*) FROM (SELECT count(DISTINCT site) AS n FROM flows WHERE {rows} GROUP BY src_ip) s
SELECT w.src_ip, count(DISTINCT f.site) FROM flows f LEFT JOIN firewall w ON w.site = f.site AND w.src_ip = f.src_ip AND w.action = 'deny' WHERE f.ts >= now() - INTERVAL '16 minutes' AND f.dst_port = {port} GROUP BY 1 HAVING count(DISTINCT f.site) {many}
SELECT src_ip FROM (SELECT site, CASE WHEN proto = 6 THEN src_ip END AS src_ip FROM flows WHERE {rows}) s GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT net FROM flows JOIN watched ON src_ip <<= net WHERE {rows} GROUP BY 1 HAVING count(DISTINCT site) {many}
SELECT src_ip, net, count(*) FROM flows JOIN watched ON src_ip <<= net OR dst_ip <<= net WHERE {rows} GROUP BY 1, 2 HAVING count(DISTINCT site) {many}
SELECT net, count(src_ip) FROM watched LEFT JOIN ({widespread}) w ON src_ip <<= net GROUP BY 1
