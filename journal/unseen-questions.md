# Questions from someone who had not read the tests

The SQL tests were written beside the planner, so they share its blind spots. To find those, 72
questions were written from the specification alone, and later 24 more, as an analyst would write them for
PostgreSQL. They ran on ten real peers, and PostgreSQL ran them over the same rows. The data was valid
but unkind: two empty sites, a third of all rows from one address, IPv4-mapped and other odd addresses,
`/0` blocklists, text with quotes, line breaks and emoji, late and future rows, and 2% of `bytes` spread
up to 2^63. The machine was shared, so the times are rough.

Of the first 72, 49 agreed. Every join, subquery, address and text case that was accepted was among
them. Twelve were rejected, two failed, and nine differed.

## Large quotients

Seven differences had one cause. From 10^16 on, PostgreSQL gives a quotient no fraction, so it reads as
an integer, and ours had 15 digits: 1.93013411427847E+17 for 193013411427846626. That is within the
promised 1e-9, but looks wrong. It does not take absurd data: the variance of a column in the billions
is that large. The two failures were variances whose sum of squares passed 128 bits.

Two ways were weighed, and only the second was built.

- Compute every quotient in arbitrary precision. DuckDB has no such type, so each operation on each
  row would call Java.
- Keep doubles inside the query, and write a quotient out in full only where it goes straight into the
  answer. That is after the `LIMIT`, so it costs at most 100,000 divisions a column.

A variance now splits each value into two limbs and sums their three products, which still merge in any
order. One Java function puts them together and rounds as PostgreSQL does. It replaced an imitation of
that rounding in doubles.

The first version showed exact digits but still sorted by the double, so an answer could be visibly out
of order. Sorting by the nearest whole number first was the next guess; a new case with quarters near
2 * 10^18 failed it. The key now has eight decimals, and is computed only for values from 10^9 on.

## Slow shapes

With eight times the rows (about 230,000 flows), two questions took more than a second.

- "First seen", `NOT EXISTS (... g.src_ip = f.src_ip AND g.ts < f.ts)`, took 1.8 s: it sent every
  `(src_ip, ts)` and compared the hot key's rows pairwise. Only each key's earliest row matters, so
  `CompareWithExtremes` now sends one row a key, and it takes 0.1 s.
- Counting all pairs on `dst_port` with `b.ts > a.ts` missed an 8 s deadline. It is still quadratic.

## Left as they are

The other two differences were in intervals, which have no separate days here. `floor` of a quotient
above 10^15 still has 15 digits. Of the rejections, only `regr_intercept` and its kin were added. The
rest are arrays, `WITH RECURSIVE`, `WITH TIES`, `SIMILAR TO`, `real`, `numeric(18, 3)`, `age`, `abbrev`
and `pg_size_pretty`. Each is turned away with a message.
