-- The parts that the hunt's shapes share. bench/README.md explains the format of these files.

--! let seconds = 600..1200
--! let minutes = 10..20
--! let start = now() - INTERVAL '{seconds} seconds' | now() - INTERVAL '{seconds}' SECOND | now() - INTERVAL '{minutes} minutes' | now() - INTERVAL '{minutes}' MINUTE
--! let recent = ts >= {start} | ts >= {start} | ts > {start} | ts BETWEEN {start} AND now()
--! let long_minutes = 30..70
--! let last_hour = ts >= now() - INTERVAL '{long_minutes} minutes' | ts > now() - INTERVAL '{long_minutes}' MINUTE
--! let any_time = {recent} | {recent} | {last_hour} | ts >= now() - INTERVAL '1 day'
--! let limit = 20..100
--! let few = 3..10

--! let opened = NOT coalesce(reply, src_port < dst_port, false) | reply IS NOT TRUE | NOT reply
--! let inbound = coalesce(direction, 'inbound') = 'inbound' AND {opened} | direction = 'inbound' AND {opened}
--! let outbound = coalesce(direction, 'outbound') = 'outbound' AND {opened} | direction = 'outbound' AND {opened}
--! let port = 22 | 23 | 25 | 80 | 443 | 445 | 1433 | 3389 | 5900 | 8080
--! let ports = 22, 3389 | 22, 23, 445, 3389 | 80, 443, 8080 | 22, 53, 443, 445, 3389 | 25, 1433, 5900
--! let size = 100..5000
--! let filter = dst_port = {port} | dst_port IN ({ports}) | dst_port NOT IN (80, 443) | dst_port < 1024 | dst_port BETWEEN 1024 AND 20000 | proto = 6 | proto <> 6 | (proto = 17 OR dst_port = {port}) | tcp_flags & 18 = 2 | bytes > {size} | duration_ms < {size} | family(src_ip) = 6 | NOT ip_in(src_ip, '{network}')
--! let and_filter = | AND {filter} | AND {filter}
--! let and_side = | AND {inbound} | AND {inbound} | AND {opened}
--! let refused = action <> 'allow' | action IN ('deny', 'drop', 'reject') | action = 'deny' | action LIKE 'd%'

-- Each of these measures is merged by adding it up.
--! let measure = count(*) | sum(bytes) | sum(bytes) | sum(packets) | sum(bytes * coalesce(sampling, 1))
--! let trait = kind | region
--! let many = 10..30
--! let split = now() - INTERVAL '{few} minutes'
--! let bits = 24 | 24 | 16 | 20
--! let width_seconds = 10 | 15 | 20 | 30 | 60
--! let bucket = date_trunc('minute', ts) | time_bucket(INTERVAL '{width_seconds} seconds', ts)

-- For recipes: every network on any blocklist, at the partition that has the addresses in it.
--! let listed_networks = SELECT DISTINCT region_of(network), network FROM blocklist
