# Joins in fixed memory

## The problem

A join at a site held both its sides: `flows_with_their_verdicts` took 614 ms and made 293 MB of garbage at the largest site. Outer joins, and semi joins with any condition but equality, were DuckDB's.

## The design

One operator serves every kind. It builds one side, sorted by its key's number and its band, and streams the other. Rows without a match are marked on whichever side they are.

- **Codes.** The built side's addresses are translated into the probing side's codes, by one walk of the two sorted dictionaries. The first such key indexes an array, so a join by source hashes nothing.
- **Ranges.** Two logs that are joined by source are read 32,768 built rows at a time. The result can be read by the same ranges, so a grouping above it stays small too.
- **Other addresses.** A source that is joined to a destination is sorted on one side at most. The other side is then scanned once for each 131,072 built rows. That is cheaper than DuckDB, and needs no spill.
- **One heavy address** is cut again by the hash of the whole key.

## Steps

Thread CPU at the largest site, in ms, from 2 to 8 questions each, with different draws, on a busy machine. Trust factors of two.

| step | `flows_with_their_verdicts` | `flows_soon_after_a_denial` | `unanswered` (an anti join, source to destination) | `round_trips` (all flows with their replies) |
| --- | --- | --- | --- | --- |
| before | 614 | 407 | 3,659 | 4,194 |
| ranges of sources, on codes, with optimised kernels | 356 | 128 | 2,069, by falling back | |
| no buckets of time; ranges of any address | 209 | 85 | 344 | 3,412, by falling back |
| ranges half as long, and the table used again | | | 302 | 2,662, by falling back |
| a heavy address cut by hash | | | 252 | 3,587, by falling back |

**Buckets of time.** The planner offers each row of a band join to two buckets, so that DuckDB can hash. Here that doubled the built side, and made the key two words. `BandWithoutBuckets` undoes it where the
conditions prove that nothing changes. Taking it out of the planner would have made a join over older rows quadratic for a busy source.

**Two wrong guesses.** I took `round_trips`' full heap first for ranges that were too long, and then for one heavy address. Only then did I read its plan: both sides are the same million groups, and
only one is joined by its source. Groups are not scanned again and again, so that join has no ranges, and still falls back.

With the same draws as 3acf31bf, three of each, and equal rows: `tried_another_port` went from 2,973 ms to 126, `unanswered` from 2,909 to 252, `denied_and_then_silent` from 1,224 to 97,
and the two outer joins of flows and verdicts from 2,430 and 2,277 to 369 and 342.

## What is left

The prototype joined flows to denials in 6 ms, and reading the columns takes under 1. This takes 85. In profiles, the band's binary searches, the hash table's misses and the writing of pairs lead.
A count or a sum over a band needs no pairs at all, only running totals of the built side. And both sides are already in the order of time within each minute, so a merge could replace the searches.
A join with no coded address among its keys, as at a reducer, still holds its whole built side. There the stage is cut into slices instead.
