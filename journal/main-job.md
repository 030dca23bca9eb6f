# The main job, and its target

## The problem

An analyst at any of 3,000 sites asks a question that joins and aggregates over all of them. The
number that matters is the wait of the slowest 1%, and a refusal counts as an endless wait.

| | the attack load |
| --- | --- |
| sites | 3,000, a third of a core each; a fifth of them on 20 Mbit/s; round trips of 30 to 250 ms |
| one 15-minute window | 300,000 flows from 20,000 sources at the median site; sizes spread 25-fold |
| blocklists | about 20,000 overlapping networks a site |
| churn | 5% of sites a minute crash, leave, stall or join; once, 5% are lost together |
| steady | 7 queries a second, sent on schedule: p99 at most 5 s |
| surge | 200 analysts, each with a query always in flight: p99 under 20 s |
| both | every answer exact, and covering 99.9% of the healthy sites and of their rows |

## What the arithmetic said, before any code

These are estimates, made to decide what to build. The measurements are in `bench/README.md`.

- **Failure is in the median, not the tail.** 2.5 sites fail each second. About a third of them
  stall, which closes no socket. So most queries meet a stall that nobody has noticed yet, and the
  time to notice one is part of every percentile. It has to be short, and to overlap with work.
- **A peer with a role fails in about one query in eight** (64 roles, 2.5 s, 0.083% a second). So the
  p99 is the time of a query that loses one, late. Fewer roles and a cheap repair matter more than
  a fast common case.
- **Hops are most of the common case.** A fan-out waits for its slowest link, about 125 ms one way.
  Routing every step through two hops would take some 22 of them, 2.4 s. See
  [tracks.md](tracks.md).
- **A site has 47 ms of CPU for each query** at 7 a second, and about 30 ms in a surge. One scan of a
  median window costs DuckDB about 10 ms, so the plan may scan once, and little else may cost
  anything. A site on a thin link has 350 kB for each query.
- **Dropping slow sites is ruled out** by the 99.9%. Time limits can only be ceilings.

## Order of work

Wrong answers first: the protocol is state machines behind seams, so that a simulator can attack it.
Then the bottleneck, wherever a profile shows it.
