-- For OperatorsAgreeTest. In the table t, id is unique. All other columns have NULLs: k has few values,
-- i is an integer, b a bigint, x a double, d a decimal, s a text, a an address and ts a time.

-- Doubles.
SELECT x + i, x - b, x * 0.1, -x, abs(x), x / nullif(i, 0), sqrt(abs(x)), b::float, (b::numeric)::float FROM t ORDER BY id;
SELECT floor(x), ceil(x), trunc(x), round(x), x::bigint, (x / 1e9)::integer FROM t ORDER BY id;
SELECT x < i, x = i, -x >= 0, x <> 0.5, x IS DISTINCT FROM i, greatest(x, i), coalesce(x, 1.5) FROM t ORDER BY id;
SELECT ln(x), log(x), exp(1 / (1 + x)), cbrt(x), power(x, 0.3) FROM t WHERE x > 0 ORDER BY id;
SELECT CASE WHEN x > 1 THEN ln(x) WHEN x < 0 THEN 1 / x WHEN k = 1 THEN NULL ELSE x END FROM t ORDER BY id;
SELECT x::numeric, round(x::numeric, 2), x::numeric > 0.5 FROM t ORDER BY id;

-- Exact numbers.
SELECT d + 1.5, d - i, d * d, -d, abs(d), d * 1000, i * 0.25, d % 0.7, coalesce(d, 2), d::text FROM t ORDER BY id;
SELECT round(d), round(d, 1), trunc(d), trunc(d, 2), floor(d), ceil(d), d::bigint, d::numeric(20, 1) FROM t ORDER BY id;
SELECT d::float, ((b / 4) * 0.001)::float, d > i, d = 0.25, d IN (0.5, -1, 2.25), d IS NULL, CASE WHEN k > 0 THEN d ELSE 0.5 END FROM t ORDER BY id;
SELECT d / 7, round(d / 4, 3), round(100.0 * k / nullif(i, 0), 1), d / 4 > 0.125, (d / 3)::float FROM t ORDER BY id;
SELECT id, b / 7.0 AS q FROM t ORDER BY q, id;
SELECT d::numeric(30, 15) + 0.000000000000001, d::numeric(30, 15) < 1, d::numeric(30, 15)::integer FROM t ORDER BY id;
SELECT k, avg(i), stddev(i), round(variance(b / 1000000000000), 2) FROM t GROUP BY k ORDER BY k;
SELECT -i, abs(b), i << k, b << i, i >> k, b >> i FROM t ORDER BY id;

-- Texts and times.
SELECT host(a), a::text, subnet(a, 8)::text, host(a) LIKE '%.1', split_part(host(a), '.', 4) FROM t ORDER BY id;
SELECT s || i, upper(s), length(s || b), s < 'a', s >= '～', CASE WHEN s ~ '^[0-9]+$' THEN s::integer END FROM t ORDER BY id;
SELECT ts::date, date_trunc('month', ts), date_trunc('quarter', ts), date_trunc('year', ts), date_trunc('week', ts) FROM t ORDER BY id;
SELECT extract(day FROM ts), extract(dow FROM ts), extract(isodow FROM ts), extract(doy FROM ts), extract(week FROM ts), extract(month FROM ts),
  extract(quarter FROM ts), extract(year FROM ts), extract(isoyear FROM ts) FROM t ORDER BY id;
SELECT extract(hour FROM ts), extract(second FROM ts), extract(epoch FROM ts), date_part('epoch', ts), ts + i * INTERVAL '1 second' FROM t ORDER BY id;
SELECT to_char(ts, 'YYYY-MM-DD HH24:MI:SS.MS US HH12 Dy Mon') FROM t ORDER BY id;

-- Sorts.
SELECT * FROM t ORDER BY k DESC, s, a DESC NULLS LAST, id;
SELECT id FROM t ORDER BY x NULLS FIRST, id DESC LIMIT 50 OFFSET 30;
SELECT id FROM t ORDER BY d DESC, id LIMIT 70;
SELECT id FROM t ORDER BY subnet(a, 30), ts, id OFFSET 100;
SELECT id FROM t ORDER BY b::numeric * i DESC, id;
SELECT id FROM t ORDER BY k, id DESC LIMIT 7;
SELECT id FROM t ORDER BY id LIMIT 5 OFFSET 500;
SELECT t.id, u.id FROM t, t u ORDER BY u.s DESC NULLS LAST, t.x, u.a, 1, 2 LIMIT 300 OFFSET 2;
