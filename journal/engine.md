# Running a typed plan on DuckDB

A peer gets a typed plan from another site, and must give what PostgreSQL would. The engine turns each
piece of work into one DuckDB statement. This entry is about that path, which serves every query. Two
others are about what was later taken off it: [sharing between queries](sharing-between-queries.md) and
[merging and packing](merging-and-packing.md). All figures are from a shared machine, often with a load
of 50 to 150 on 32 cores. Compare only those in one table.

## An address is three columns

IPv4 and IPv6 together need 129 bits, so no number of DuckDB's holds an address. Grouping one site's
300,000 flows by source, in ms of CPU:

| form | ms |
| --- | --- |
| family, high half, low half | 6.2 |
| a struct of the three | 7.1 |
| family and one 128-bit number | 9.6 |

We took the three columns. Joins hash on them, and scans filter by them. The price is that every value
in the SQL renderer is a list of parts. Where one expression is needed (`<`, `min`, `lag`), the parts go
into a struct and come out again.

## Rows leave through a function

There were three ways to get rows out, and two were unsafe.

- **The streaming result** ends quietly when its statement fails. We checked this again: a statement
  that fails at row 8,000,000 gave 7,872,512 rows and no exception. That would be a wrong answer.
- **The materialised result** ignores the memory limit, and has one shape. A stage has several outputs
  that share work.
- **A scalar function** for each field, `count(emit_BIGINT(3, x))`, sees each vector as it is made.
  Errors are ordinary errors, the receiver can stop a runaway query, and one statement can fill any
  number of outputs.

Rows come in through a table function in the same way, so there are no temporary tables. We had planned
on Arrow. It would have added a dependency and a copy, and batches need their own packing anyway.

The driver's accessors make a `BigInteger` of every unsigned value, so `VectorMemory` reads the vectors'
buffers by reflection. That ties us to the driver's field names. It went wrong once, at the start: the
driver hands over a vector with every row marked NULL, and the first version wrote only the values.

## Joins that DuckDB would run as nested loops

We expected trouble only from `ip_in`. But in DuckDB 1.5.6 a semi join with an equality and one more
condition, such as `i = j AND (i + j > 5 OR i < 3)`, has no hash join in its plan either.

One rewrite serves both. An inner join, which DuckDB does hash, finds the matches of each distinct value
that the conditions read from the preserved side. The preserved side is then joined to those by equality.
So a row counts once, however many networks hold its address, and no row numbers are needed. Inside the
inner join, `ip_in` is an equality for each prefix length that occurs.

A semi, anti or mark join whose only condition is `ip_in` needs no pairs at all. Its networks become a
sorted list of the outermost ones, which is searched. `JoinTest` holds all seven kinds of join, both ways
round, against a nested loop.

## Plans are kept, and have no parameters

On 1,000 rows, an aggregate with a shared table took this long, in microseconds:

| | planned each time | prepared once |
| --- | --- | --- |
| with one text parameter | 1,129 | 831 to 853 |
| with none | 885 to 892 | 260 to 267 |

We had meant to pass the site's name and the window as parameters. With one, most of the gain is gone,
apparently because DuckDB binds the statement again. So the site's name is a function, and comparisons
with constants are applied before the rows reach DuckDB. The text is then the same for all sites and most
queries, and each worker keeps 40 prepared statements.

A prepared statement holds on to its last hash table: 0.3 MB here, and 4 MB after 300,000 rows. Those are
other sites' rows, too. So statements over large inputs are not kept, and the others are closed after
five seconds without use. It was a minute, which [held 60 MB](long-runs.md#kept-statements-were-most-of-the-noise).

**What failed.** The profile of a small aggregate showed DuckDB clearing a large hash table. We guessed
that it would pick a smaller one if told that it had three threads (all of them the caller's). A small
site's flagship went from 1.09 to 1.32 ms, and the histogram from 0.88 to 1.25. It was a one-line setting,
and was not committed.

## Bounds

Each worker has a database of its own, with 512 MB and a folder to spill to, and no other access to files.
Rows on the Java heap are counted against two thirds of it. What does not fit goes to DuckDB instead.
Guards such as the one for division by zero repeat their operands, so forty nested divisions would make
an enormous statement. Text is capped at 4 MB, and such a query fails as too complex.
