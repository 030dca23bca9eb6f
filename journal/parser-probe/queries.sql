SELECT count(*) AS count FROM flows
SELECT date_trunc('minute', ts) AS minute, count(*) FROM flows GROUP BY 1
SELECT src_ip, rank() OVER (ORDER BY bytes) AS rank FROM flows
SELECT 1 FROM flows WHERE ts > now() - INTERVAL '15 minutes'
SELECT 1 FROM flows WHERE ts > now() - INTERVAL '15' MINUTE
SELECT 1 FROM flows WHERE ts > now() - INTERVAL '120' MINUTE
SELECT 1 FROM flows WHERE ts > now() - '1 hour'::interval
SELECT 1 FROM flows WHERE src_ip <<= '10.0.0.0/8'
SELECT 1 FROM flows WHERE src_ip << inet '10.0.0.0/8'
SELECT 1 FROM blocklist WHERE network >>= '10.0.0.1'::inet
SELECT 1 FROM blocklist a, blocklist b WHERE a.network && b.network
SELECT bytes / packets::numeric FROM flows
SELECT bytes::double precision FROM flows
SELECT 1 FROM flows WHERE tcp_flags & 2 = 2
SELECT tcp_flags | 2, ~tcp_flags FROM flows
SELECT tcp_flags >> 1 FROM flows
SELECT tcp_flags # 2 FROM flows
SELECT packets ^ 2 FROM flows
SELECT 1 FROM firewall WHERE rule ILIKE 'geo%'
SELECT 1 FROM firewall WHERE rule ~ '^geo'
SELECT DISTINCT ON (src_ip) src_ip, ts FROM flows ORDER BY src_ip, ts
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY bytes) AS median FROM flows
SELECT count(*) FILTER (WHERE proto = 6) FROM flows
SELECT string_agg(DISTINCT site, ',' ORDER BY site) FROM flows
SELECT extract(epoch FROM max(ts) - min(ts)) FROM flows
SELECT 1 FROM flows WHERE dst_port = ANY (ARRAY[22, 23])
SELECT 1 FROM flows f JOIN (VALUES ('1.2.3.4'::inet)) AS v(ip) ON v.ip = f.src_ip
WITH w AS MATERIALIZED (SELECT 1 AS one) SELECT * FROM w
SELECT 1 FROM flows WHERE ts >= TIMESTAMP '2027-01-04T13:00:00'
SELECT 1 FROM flows WHERE proto != 6 AND dst_port IS DISTINCT FROM 22 ORDER BY 1 NULLS FIRST OFFSET 2 LIMIT 3
