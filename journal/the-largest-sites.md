# The largest sites

## The problem

A site has a third of a core. At seven questions a second that is 47 ms for each, and in a surge about 30. An answer must cover 99.9% of the
healthy sites, so it waits for the slowest of them. We had been measuring the *mean* site, with a heap larger than a peer's, and there a site's own stage
took 9 ms. Eight real peers, with a line logged for each contribution, showed something else.

| size of the site, against the median | 0.3 | 1 | 2.1 | 2.9 | 4.6 |
| --- | --- | --- | --- | --- | --- |
| ms for its own stage, over 523 contributions | 6 | 12 | 24 | 32 | **66** |

About 70 of the 4,184 had fallen back to DuckDB, and those took a fifth of all the time, and up to 2.8 s each.
Most of them had gone on to read the *store*, and to mask every row again, though the rows were in memory. There were four causes.

| cause | remedy |
| --- | --- |
| An operator that found no room on the heap kept what it had reserved. Then even a filter had no room for its buffers | A failed operator gives its room back. Large work leaves the last 16 MB to small work (`Workspace`) |
| A batch arrived while a query ran, another query added it to the copy in memory, and the first query's snapshot was then too old for the copy | The copy remembers how many of its rows each of its last 16 versions had (`TableCopy`) |
| A peer began with 15 minutes of flows. The first question about an hour had every site load the rest, and questions that came meanwhile read the store | A peer loads 70 minutes of both logs as it starts (`WarmUp`) |
| Rankings of millions of groups, and joins of the two logs, did not fit on the heap | The two designs below |

## The result

`EngineBenchmark` ran with a peer's JVM options and heap, on one site at a time, for 1,000 questions after 140 to warm up. We changed it locally to plan from a sample of the
site's logs, as a peer does. Old (`07ee5b18`) and new (`d4cac703` and the search before the blocklist's join) ran side by side, on three seeds. The new build also has other changes
to the planner and to packing. The machine was shared, and the first seed was a fifth slower for both. The figures are thread CPU in ms.

| | median site, old | new | largest site, old | new |
| --- | --- | --- | --- | --- |
| look-ups | 2.4 to 2.6 | 2.4 to 2.9 | 7.8 to 9.2 | 8.3 to 9.6 |
| the flagship and its relatives | 6.1 to 7.5 | 4.5 to 5.3 | 24 to 30 | 18 to 21 |
| breakdowns | 6.9 to 8.4 | 5.7 to 7.0 | 31 to 41 | 23 to 30 |
| rankings | 10.1 to 12.3 | 7.7 to 9.8 | 48 to 64 | 34 to 44 |
| two steps | 9.6 to 12.2 | 8.2 to 10.7 | 38 to 50 | 28 to 36 |
| heavy | 56 to 59 | 28 to 32 | 449 to 538 | 164 to 207 |
| **the whole hunt** | **9.1 to 10.7** | **6.5 to 7.9** | **51 to 62** | **30 to 35** |

**The largest sites are still over the surge's budget**, by their own stage alone. Look-ups gained nothing.

On real peers, we ran two pacts of five full-size sites side by side on four cores, with the hunt at four questions a second, no floods and no churn. Each cell has three seeds.
The new build has everything in this entry, and all else that was merged meanwhile. A pact of five pays for planning and for each query's roles far more often than a large one does.

| | first 40 s, old | new | the next 50 s, old | new |
| --- | --- | --- | --- | --- |
| ms of a site's own stage, for each question, by a profiler | 22, 28, 30 | 14, 16, 16 | 26, 16, 23 | 14, 11, 12 |
| ms of the whole process, for each question | 66, 79, 79 | 58, 57, 59 | 60, 49, 61 | 46, 44, 48 |
| p99 wait, s | 5.4, 4.4, 7.0 | **8.1**, 2.5, 4.1 | 3.6, 2.1, 3.6 | 2.6, 1.9, 1.9 |

**We aimed at 25 ms for all that a site does, and did not reach it.** The site's own stage is now about a quarter of the whole. We did not find out why the first seed's cold p99 was worse.
Those runs checked no rows. A pact of eight sites with the new build had 40 answers checked, and none was wrong.

## Heavy groups, without grouping the rest

A top 50 of conversations made two million groups at the largest site, to keep 50. This is an *iceberg query*, and `GroupSketch` is the known remedy. One scan adds each row's
weight to a bucket that its key hashes to. No group can weigh more than its bucket, so only the rows of heavy buckets are grouped.

- For a ranking, it takes two buckets for each leader that is wanted. If enough of their groups reach the lightest of those buckets, no other group can be a leader.
  Otherwise it takes 32 for each, and then gives up.
- For `HAVING count(...) >= k`, it drops the buckets with fewer than k rows. `LeastRows` takes that demand down through inner groupings, and through windows that are partitioned by the same keys.

| ms at the largest site | old | new |
| --- | --- | --- |
| `top_conversations_over_an_hour` | 2,861 to 3,245 | 119 to 133 |
| `top_conversations` | 215 to 254 | 60 to 109 |
| `vertical_scans` | 101 to 147 | 31 to 48 |
| `beacons`, whose window function stays in DuckDB | 1,101 to 1,476 | 499 to 709 |

Two smaller changes are in those figures. The proof for a site's own hosts chose between two addresses for each row, and now lists each column apart, once for each address.
And an `OR` is taken apart, so that each alternative has its own bitmap.

## Joins on codes

A join decoded both sides' addresses and held all their rows. `InnerJoin` now keeps the codes, translates the smaller side's keys into the larger side's dictionary, and holds only those rows of the logs
whose keys the other side has. `flows_soon_after_a_denial` went from 673 to 753 ms to 267 to 292 at the largest site.

`flows_with_their_verdicts` went from 106 to 132 ms to 65 to 80 at the median site, but **at the largest it got worse**: 647 to 828, against 572 to 756. With a long window it reduced the flows, found no room for the pairing, and
then ran again in DuckDB. With a closer estimate of the room, and a check before the scan (`6a3c09b8`), ten such questions took 242 to 560 ms, but for one that still fell back and took 1,290.

## Flooded sites

A site under a flood from a million sources took 206 ms a question, and 123 after the changes above, in one unfinished run each. Three more changes then made four of its costliest shapes two to three times cheaper.

| change | shape, and ms before and after |
| --- | --- |
| Room is reserved for the groups that have rows, not for every code | `new_and_widespread`, 880 and 261 |
| A join with the site's own row adds constants, and constant keys are not grouped by | `by_kind_and_region`, 519 and 173; `top_sources_of_each_region`, 648 and 187 |
| Addresses that the blocklist does not list are dropped before they are paired with it | `flagship_joined_to_blocklist`, 369 and 186 |

**Such a site still cannot keep up on a third of a core.** It sends about a million rows for most questions about sources, and sorting and packing them is a quarter of its time.

## Tried, and dropped

None of these was committed. Each is one run of 700 questions, at a site of twice the median size, where the site's stage took 13.5 ms and the whole process 47 s.

| | the site's stage, ms | outcome |
| --- | --- | --- |
| both compilers | 9.8 | the process took 67 s |
| the optimising compiler for the engine's packages alone, without profiles of branches and calls | 11.9 | the process took 102 s |
| nine times the room for kept totals and bitmaps | 11.7 | a peer has no such room, and the gain is little more than the spread |

We also timed the commonest loop, which widens stored values, by itself. Touching or copying the array first gained nothing, and unrolling a sixth at most. It takes 1.2 to 1.4 ns a value even from the cache.
We had suspected memory, but it is bound by the quick compiler's instructions.

## Wrong guesses, and what is left

- We did not build partial aggregates for each segment. We judged that they would help little: filters seldom repeat, and where they do, kept totals already read only the window's edges.
- Half of `scans_from_a_subnet` at the largest site was a bug. A hash table with 16,000 to 32,000 keys was rebuilt at the same size for every page.
- The profile is now flat. The costliest shapes, `beacons` and the join of flows with verdicts, are each about a tenth of the hunt at the largest site.
- A flooded site with a full heap sends its rows in several runs, so the bytes of a replay can differ from the first time's. That was so before.

## How we know that it is exact

Where old and new had the same plan and the same packing, their contributions had the same bytes: over 5,000 of them, at the median and the largest site. `InMemoryEngineTest` holds the sketch and the joins to DuckDB's bytes,
with NULL, negative, tied and overflowing weights. The SQL fuzzers pass, but their logs are too short to reach the sketch.
We planted 13 bugs, one at a time. Twelve were caught. The other let a bucket's weight overflow, and now has a test that catches it.

## Earlier steps, which had no entry

These were merged shortly before, and their own measurements were lost. The old build above has them all.

- **Addresses are stored as codes** in a dictionary for each column (`232d1980`), in two or four bytes rather than 17. The largest site holds 32 minutes of both logs in 99 MB, and the median site in 20.
  That let the copy reach back 90 minutes rather than 65, though the largest site has room for only about 70.
- **Groups keep their codes, and a join with one row becomes a filter** (`33b82b0b`), so that a threshold which is joined to the logs does not decode them.
- **The heap is half of `MUSTER_MEMORY`**, not five eighths (`f8e01779`), because peers that were given 1,365 MB had grown to 1,925. In two runs of the hunt on eight sites, the largest had 1,227 and 1,231 MB resident.

Between [the general engine](a-fast-path-without-edges.md) and that old build, a site's stage had been measured once more, at about 35 ms with the quick compiler on a busy machine. We did not repeat that run, so we cannot say what each step gave.
