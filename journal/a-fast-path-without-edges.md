# A fast path without edges

## The problem

A site's in-memory engine was cut to the attack's six shapes. It took comparisons with constants, stored columns as keys, and plain
counts and sums. One `IN`, text test, `subnet()` key or `FILTER` sent the whole window through DuckDB. A site spent 1.3 ms on a question
of the attack, and 26 ms on one of the hunt. With a third of a core and seven questions a second, it has 47 ms for everything.

We aimed at 1 to 3 ms for the whole hunt. **We reached 10 to 12 ms.** Only the look-ups are within the aim.

All figures are thread CPU from `EngineBenchmark`, on full-size, two-way, masked logs with ingest running. The machine was shared, with a
load of 20 to 40 on 32 cores. Old (`a9da87f`) and new were given the same plans, in one pass, and sent the same numbers of rows.

## The result

Three sites and 800 questions, after 400 to warm up. Each range is over three seeds. The old runs were half an hour before the new.

| ms at the mean site | old | new |
| --- | --- | --- |
| look-ups | 9.7 to 11.6 | 2.1 to 2.5 |
| the flagship and its relatives | 24.5 to 24.7 | 5.3 to 5.8 |
| breakdowns | 12.8 to 14.4 | 5.8 to 6.7 |
| rankings | 24.4 to 27.1 | 10.8 to 12.0 |
| two steps | 58 to 62 | 28 to 30 |
| heavy | 84 to 105 | 47 to 71 |
| **the whole hunt** | **25.5 to 28.2** | **10.4 to 12.2** |
| the attack's six shapes | 1.25 to 1.31 | 1.28 to 1.32 |

Thread CPU leaves out the garbage collector, and the new engine makes more garbage, because DuckDB's memory is not on the heap. Its pauses
were 1.3 to 1.4 ms for each contribution. The whole process, which also generates and ingests logs, took 138 to 142 s before and 91 to 95 s after.

| some shapes, first seed | old | new |
| --- | --- | --- |
| `indicator_hits` | 24.4 | 2.8 |
| `top_talkers` | 13.7 | 3.5 |
| `password_spraying` | 20.5 | 5.5 |
| `ports_by_their_sources` | 32.0 | 10.9 |
| `traffic_over_time`, which often took the old fast path | 7.0 | 7.8 |
| `top_conversations`, 175,000 groups | 76 | 55 |
| `beacons`, whose window function stays in DuckDB | 237 | 208 |

For a cell of 47 we ran each engine once, on 131 questions of the first four classes, and the caches were still cold. A site took 21.7 ms before
and 8.6 after, the later stages 112 and 57, and the merge 54 and 49. **The merge was not changed.** Its profile is sorting, packing and unpacking, as
[before](halving-the-engine.md). A site under a flood from a million sources took about 166 ms a question before and 70 after, in one run each.
That is still more than a third of a core can do at seven a second.

## The design

`PhysicalPlanner` chooses an operator for each relation. Filters and projections pile up in a `Pipeline`, whose expressions a small
vectorised interpreter evaluates on pages of 4,096 rows. Aggregates, joins and the first rows of a sort or of a partition read pipelines.
The same operators serve a site's recent rows, the rows that a reducer receives, and each other's results.

**The interpreter never raises an error.** On an overflow, a zero divisor, a number beyond 64 bits or a full heap, it throws `Fallback`, and DuckDB
runs that operator. So errors are defined in one place. It also lets `CASE` compute every branch for every row.

**Text functions have no second implementation.** DuckDB evaluates a call that reads only text columns of the logs, once for each distinct value.

## What was compared

One site, 1,190 questions of the first four classes, and three seeds. The switches are in commit `563c9bbd`, which also has the loser.

| | ms |
| --- | --- |
| the interpreter alone | 7.92 to 8.06 |
| with conditions evaluated once for each value of a narrow column | 7.02 to 8.10 |
| **with a bitmap kept for each conjunct and segment** | **6.43 to 6.73** |
| with both | 6.36 to 6.67 |
| with the bitmaps, but no dictionaries of addresses | 7.77 to 8.67 |
| with the bitmaps, but no kept totals | 6.19 to 6.84 |

- **Kept bitmaps** are the work that different questions really share. No two questions are the same, but `direction = 'inbound'` is in a great many.
  The generator has a small vocabulary of filters, so real analysts may gain less. The first row of the table bounds the loss.
- **Evaluating on a column's domain** (a table of at most 256 results, looked up for each row) helps just the conditions that repeat. Beside the
  bitmaps it gained less than the spread, so it was removed.
- **Kept totals gain nothing on the hunt in one pass.** They stay because the attack takes 1.3 ms with them and 2.0 without, and because a second pass
  starts from the first's. We did not measure the second pass alone. They now work for any keys, and for extremes if the window has lost no rows.
- **Dictionaries of addresses** were first used only for a single key. Hashing their numbers for several keys took the same mix from 6.05 and 6.20 ms
  to 5.63 and 5.69, with a fifth less time in the collector. New keys are now merged in, where all were sorted again, so a dictionary can hold a flood.
  That, and looking lists of addresses up in the scan, took the mean of a flooded and a plain site from 83 ms to 45.
- **A cheaper hand-over to DuckDB** was not built. In the first profile of the new engine, filling DuckDB's vectors and taking its results was under 2% of
  the time, and DuckDB's own work was about 30%. What is handed over is now filtered first.
- The options that a small peer's JVM gets turn off vectorisation and unrolling. They cost this engine 6% (7.2 to 7.3 ms, against 6.8 to 6.9), so they stay.

## What is left

The cost now follows the rows that a question reads and the groups that it makes. A plain row costs 10 to 20 ns, spread over about ten loops. A group of several
keys costs about 300 ns to hash, sort and pack, and a third of the mix is sorting and packing what is sent. Sending less is the remedy for that.

These still go to DuckDB, after the filter: doubles and decimals, most functions of numbers and times (`abs`, `extract`), outer joins, semi joins with
an inequality, and window functions. A window that starts more than 65 minutes ago reads the store.
[Later work](the-largest-sites.md) changed that span, and made the heavy shapes cheaper.

## Wrong guesses

- We expected a hash table in Java to beat DuckDB's on many groups. The first one only equalled it (39.6 against 40.2 ms for `top_conversations`).
  It is bound by memory, and gained only when its keys became shorter.
- We computed `count(DISTINCT x)` as two aggregates. That gained nothing, and could not serve two different columns. Hiding each repeated value from a
  plain measure is shorter, and also serves the sorted merge.
- The profiler gave a tenth of the time to `Vector.intern`. It was most likely the loop just before the call, since the dictionaries had two entries.

## How we know that it is exact

The SQL fuzzer had never reached a site's rows in memory, because its scans had no window. It now asks every query both ways: 6,000 queries on new seeds
gave no difference from PostgreSQL. `InMemoryEngineTest` demands the same bytes from a site with memory and one without, for every spelling of the hunt's
questions while logs arrive, and the same failures for overflows. On four real peers, all 181 spellings gave the reference's rows.

We planted 23 bugs, one at a time. Nineteen were caught. Two of the others now have a test that catches them, and one was in code that no plan reaches, which was removed.
The last is still not caught: it is in `ip_in` of a network, which the planner never writes, because it casts that argument to an address.
Our first harness reported all 23 as caught, because one test failed in it whatever the code did. A run with no bug showed that.

Equal bytes needed two changes. A site now sorts what it sends as a whole, where it sorted runs of 16 MB, and it breaks ties at a `LIMIT` by the other columns.
A sum of doubles still depends on the order of the rows, so for those the test compares only the number of rows.
