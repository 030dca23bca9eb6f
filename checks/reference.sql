-- The common schema and Muster's functions, in PostgreSQL's own terms.
CREATE TABLE flows (site text, ts timestamp, duration_ms integer, src_ip inet, dst_ip inet, src_port integer, dst_port integer,
                    proto integer, packets bigint, bytes bigint, tcp_flags integer, direction text, reply boolean, sampling integer);
CREATE TABLE firewall (site text, ts timestamp, src_ip inet, dst_ip inet, src_port integer, dst_port integer, proto integer,
                       action text, rule text, direction text);
CREATE TABLE blocklist (site text, network cidr, reason text, added_at timestamp);
CREATE TABLE sites (site text, kind text, region text);
CREATE FUNCTION subnet(ip inet, v4 integer, v6 integer = 48) RETURNS cidr
  RETURN network(set_masklen(ip, CASE family(ip) WHEN 4 THEN v4 ELSE v6 END));
CREATE FUNCTION ip_in(ip inet, net cidr) RETURNS boolean RETURN ip <<= net;
CREATE FUNCTION time_bucket(width interval, ts timestamp) RETURNS timestamp RETURN date_bin(width, ts, '1970-01-01');
