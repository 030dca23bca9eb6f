# What reducers are sent at 3,000 sites

## The problem

In the hunt at 3,000 sites on real machines, 7,706 plans of the steady phase fell back to DuckDB with `heap_full`, and `widespread_and_unlisted` was refused 4 times of 15.
The corner shows neither, since its reducers get the rows of 12 sites.

We guessed that joins, distinct counts and several exchanges outgrew the heap at a 64th of all sites' rows. **That was wrong.** We took the 64 blocks that one recorded cell sends
as the blocks that one reducer gets from 64 cells, for 42 questions of the 14 slowest shapes. With up to 11 million rows, 46 of the 47 passes ran in [slices](merging-kernels.md), at about 60 to 280 ns a row.
The causes were in two plans.

## An anti join that was spelt as a left join

`LEFT JOIN blocklist … WHERE network IS NULL` needs each pair as a left join, so aggregators could not drop repeated networks. Wide networks go to every partition, and each site lists about 1,200.
So each of 64 reducers got 3.5 million broadcast rows, and fell back in every slice. That is some hundreds of fallbacks for one question.

`PushFilterIntoJoin` now makes an anti join of a left join whose filter wants NULL in a column that has a value in every pair.

| option | verdict |
| --- | --- |
| **Plan it as an anti join** | Chosen. It gets the exchanges of `NOT EXISTS` |
| Build the broadcast side once for all slices | Not built. It would still send 220 million rows |

## A hint that was tested too late

`SELECT src_ip, (SELECT … FROM blocklist WHERE ip_in(l.src_ip, network)) FROM leaders l` is unnested into two joins, with a copy of the leaders in the inner one.
The planner gave its hint to the outer join, and counted all the rows below as saved. But that filter can sink no further than the copy's LIMIT.
So the question paid for a scout, and every site still sent all its sources and its whole blocklist.

A join now gets no hint if its large side's key comes from a limit. The planner goes on down, and finds the inner join and the rankings.

## What each gains

`ReducerBenchmark` gives these, with a peer's JVM options and a heap of 682 MB. They are single runs on a busy machine. The questions before and after have the same spelling,
but come from different seeds, so their windows differ. Nothing has been run again on real machines.

| | before | after |
| --- | --- | --- |
| the left join: a reducer's rows | 5.3 million | 0.9 to 1.2 million |
| its CPU, and its fallbacks | 2,520 and 2,724 ms; 5 | 69 to 161 ms; none |
| the subquery: rows that a cell sends | 2.0 million, in 8.0 MB | 0.83 to 0.85 million, in 4.7 MB |
| a reducer's CPU | 300 ms | 83 to 93 ms |

With both, none of 314 passes of 300 questions from the whole hunt fell back after the sites' own stage. The left join explains the size of the real count, but we cannot say that it explains all of it.
The benchmark runs one job at a time, has no flooded site, and has no key in two blocks. A slice reserves 20 to 55 MB of the operators' 181, so several jobs at once may still collide.

## What is left

- The profiles of merging and reducing are flat: no method has over 5%. Gains must come from fewer rows.
- `hosts_that_call_listed_addresses` was 2 of the 300 questions, and 8% of the sealed bytes. It got no scout, though its list has only a few networks. We did not find out why.
- A join that does need each site's listing still broadcasts 3.5 million rows, unless [its matches merge by network](bugs/join-with-all-blocklists-is-refused-late.md).
- One key that is too large for the heap sends its whole partition to DuckDB, and the job ran its attempts in memory three times. `lag` over 7.7 million rows of one protocol took 14 to 20 s.
  That also [overfilled the heap](bugs/join-table-kept-its-room.md).
- A window without partitions runs on one peer. Over 10 million groups it took 20 s.
- A median by source makes 700 to 1,200 MB of garbage at a reducer, since each slice starts its operators anew.
