-- What a recipe may use besides DuckDB's own functions. AddressText describes how addresses are held.

CREATE MACRO family(ip) AS CASE WHEN ip < '@6' THEN 4 ELSE 6 END;
CREATE MACRO ip_in(ip, net) AS ip >= split_part(net, '/', 1) AND ip <= split_part(net, '/', 3);

-- The lengths of IPv4 networks must be multiples of 4.
CREATE MACRO network_of(digits, bits, width) AS
  rpad(digits, width, '0') || '/' || lpad(bits::TEXT, 3, '0') || '/' || rpad(digits, width, 'f');
CREATE MACRO subnet(ip, bits) AS
  CASE WHEN ip < '@6' THEN network_of(left(ip, 2 + bits // 4), bits, 10) ELSE network_of(left(ip, 14), 48, 34) END;

-- The IPv4 /16 or IPv6 /32 of an address or a network. No synthetic blocklist has a wider network,
-- so is_on is an ip_in that can be a hash join.
CREATE MACRO region_of(ip) AS left(ip, CASE WHEN ip < '@6' THEN 6 ELSE 10 END);
CREATE MACRO is_on(ip, net) AS region_of(ip) = region_of(net) AND ip_in(ip, net);

-- PostgreSQL rounds an exact half away from zero, and a double may fall just short of that half.
CREATE MACRO round(x, digits) AS system.main.round(x::DOUBLE * (1 + 1e-14), digits);

-- Aggregates over parts that each have a count n, means x and y, and a population covariance xy.
CREATE MACRO co_moment(n, x, y, xy) AS sum(n * (xy + x * y)) - sum(n * x) * sum(n * y) / sum(n);
CREATE MACRO pooled_deviation(n, mean, spread) AS
  sqrt(abs(co_moment(n, mean, mean, spread)) / nullif(sum(n) - 1, 0));

-- Percentiles of values that each come with the count of rows at or below them, and of all rows.
CREATE MACRO value_at(place, amount, upto) AS min(CASE WHEN upto > place THEN amount END);
CREATE MACRO discrete(fraction, amount, upto, whole) AS value_at(ceil(fraction::DOUBLE * whole) - 1, amount, upto);
CREATE MACRO between_values(place, amount, upto) AS value_at(floor(place), amount, upto)
  + max(place - floor(place)) * (value_at(ceil(place), amount, upto) - value_at(floor(place), amount, upto));
CREATE MACRO interpolated(fraction, amount, upto, whole) AS between_values(fraction::DOUBLE * (whole - 1), amount, upto);
