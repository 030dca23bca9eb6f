# Shapes that the engine was not tuned on

## The problem

The kernels were chosen by profiling the hunt, and could have been fitted to it. So we wrote `bench/practice.sql`: 40 questions from common practice, without regard to the engine.

Times are thread CPU for a site's own stage, with every pass. Each is the best of a few askings of one question, on a busy machine, and none is of a real peer.
That favours 3acf31bf, which kept totals between questions.

## What they cost at first

| gain of 401a50b5f over 3acf31bf | geometric mean | least | most, always `heaviest_pairs` | [the hunt's mean question](fewer-instructions.md) |
| --- | --- | --- | --- | --- |
| median site | 2.1 | 1.0 (`uploads_by_region`) | 30 | 2.3 to 2.7 |
| largest | 3.8 | 1.0 (`remote_administration`) | 52 | 3.3 to 4.1 |
| flooded | 4.4 | **0.35** (`clients_and_servers`) | 90 | 7.5 |

We wanted three quarters of the hunt's gain, and no shape slower. **The flooded site missed both.**

Several of the slowest had one cause: an address stopped being a code. A conversation's client is a `CASE` of two columns with different dictionaries. So is a union of both ends,
and the absent side of an outer join is NULL, which no code is. Each was decoded, and hashed as several words.

## The design

- `SharedCodes` merges dictionaries for one operator, if its rows repay that. `EitherAddress` and `UnionOfLogs` use it.
- An outer join keeps codes, and shows such a column only as `CASE WHEN its code is not NULL`.
- Groups can be joined by ranges of any address, since a grouping of the logs can be made again for some codes alone (`CodeSieve`).
- A sketch takes a NULL sum for a leader only if NULLs come first. Before, nearly every bucket of `sum(…) FILTER … NULLS LAST` stayed in the running.

These came together in ef89fa421, and were not timed apart. The last column also has [later work](the-flooded-site.md).

| flooded site, ms | 3acf31bf, in two runs | 401a50b5f | edef1460b |
| --- | --- | --- | --- |
| `clients_and_servers` | 2,823; 2,930 | 7,971 | 49 |
| `both_ways_together` | 3,860; 1,285 | 2,545 | 430 |
| `hosts_at_either_end` | 1,596; 1,024 | 986, with fallbacks | 356 |
| `both_ends_of_ports` | 1,635; 1,097 | 562 | 160 |
| gain on all 40, against the run of its time | | 4.4 | 5.0 |

The machine was quieter for the second run and the last column. The file has now been tuned on, so it no longer says what a new shape gains.

Of these 40 none is slower at the flooded site. Of the 36 in `bench/varied.sql`, which gain 6.1 times, two are when the same question is asked 40 times: `ports_in_either_log` (5.9 ms for 3.8) and `slow_flows` (12.4 for 2.8, but 13.1 for 13.5 when it is asked two or three times).

## Tried, and left out

5a98c6c93 deals rows by their keys' hashes, and filters by every integer key of a join. Drafts of it took `both_ways_together` at the largest site from 667 to 411 ms, and `busiest_servers` from 343 to 254,
but `usual_size_at_a_server` from 105 to 132. It was never held to DuckDB's rows.

## An independent tester

Reading ef89fa421 found no wrong answer. Nor did `EnginesAgreeTest` on these 40 shapes, with 450 MB and with 40. Nor did 13 questions written against it: the absent side of a join as a key, a partition,
a searched address and the key of a second join; a union joined with itself; a branch with no rows; and sums that are negative or NULL.

Of 14 planted bugs, three had survived: a roll-up's bound on summands, a sketch's floor on weights, and the overflow of a negation. `SortedMinutesTest`, `SketchingTest` and `WholesTest` now catch them.

## What is left

Work in Java objects for each of a million rows: exact quotients (`bytes_per_second`, 1.8 s) and the text of each address (`first_octet`, 0.6 s).
A grouping that is split by hashes computes all its keys again for each part.
