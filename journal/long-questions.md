# Long questions must not hold up short ones

## The problem

An outside test asked a site with 10 GB of logs a question with no window. A 15-minute look-up then waited
40 s, behind a question that had already been refused. There were four causes.

1. The copy of recent rows tried to load any window that was asked for, under a lock that every question on
   that table needed, until memory ran out.
2. That load ignored cancellation on purpose, so that its rows would serve the next question.
3. A worker ran each job to its end. As many long jobs as there are cores stopped everything else.
4. Planning could not be stopped at all, and had two threads.

## What we chose

**The copy holds at most 65 minutes and 256 MB of a table.** The span is counted back from the newest record,
or from the clock if that record claims to be from the future. Longer windows, and questions without one, go
straight to the store. The contents are immutable, so a question that they cover takes no lock. While one
thread loads a span, the others read the store instead of waiting. They do wait, for at most 100 ms, while
a thread adds the newest batch or updates an index, because that usually takes far less than a scan of the store.

We took an hour, and not the benchmark's 20 minutes, because many of the cookbook's questions ask for one. The
price is that an hour's keys can overflow an index that 15 minutes fit. The copy then drops the older rows.

**Jobs run in four lanes** (`Lanes`), by the processor time that they have used: up to 200 ms, 2 s, 10 s, and
more. This is a multilevel feedback queue. The same class serves the engine and the planner. We built only this,
and set these aside on paper:

| option | why not |
| --- | --- |
| guess the cost from the plan | A window says little. A week at a small site is cheap, and a join over 15 minutes can be endless |
| cut scans into slices that yield | It helps scans alone. A DuckDB join or sort cannot be paused from outside |
| a thread for every job, and let the kernel share | Each running job may hold 512 MB in DuckDB, so their number needs a bound |
| two lanes | A merge of 300 ms would wait behind a scan of a minute |

A job that outgrows its lane keeps running if the next has room. Otherwise it is stopped and starts again
there, which wastes the processor time that it has used. The limits count processor time and not the clock, so a
busy machine does not turn short jobs into long ones.
The limits were chosen by reasoning, and not tuned.

**Work finds its `Interruption` through its thread**, and checks it for every page, segment, sorting pass and
plan node. Before, it was passed down as a parameter, and most operators on the heap never got it.

## Measured

Two real peers, with `muster peer`'s flags and `-Xmx2g`. One held 3.0 GB (92 million flows over 7 days) and was
pinned to two cores, or to one. A 15-minute look-up, 0.04 s alone, was asked every 0.3 s beside the long
questions. These are single runs on a shared machine.

| beside | the slowest look-up before, 2 cores | now, 2 cores | now, 1 core |
| --- | --- | --- | --- |
| `count(*)` and `min(ts)`, no window | 3.9 s | 0.05 s | 0.09 s |
| one address over 7 days | 2.6 s | 0.06 s | 0.18 s |
| six heavy questions with no window, sent at once | 6.9 s, until their deadline | 0.89 s (median 0.04) | 2.7 s (median 0.05) |
| two 64-table joins being planned, deadline 2 s | 8.5 s | 0.44 s | 1.45 s |

The first two long questions themselves went from 4.3 and 3.5 s to 0.4 and 1.8 s. In every case no worker or
planner was running 0.11 s after the last reply. Before, the planner ran on for 6.5 s.

The slowest look-up is the one that arrives just behind a burst: each new job gets its 200 ms before it is known
to be long, and on one core it shares that core with the jobs that have already moved on.

## A wrong guess: long jobs can take what is left

At first there were three lanes, and the last ran at niceness 19 (`2f7caab`). But a large merge also takes over 2 s, and an
ordinary question waits for it. Linux gives such a thread an eighth of a core beside one other worker. On two or three cores that
lane also had one place, which a question with a ten-minute deadline could hold throughout.

We ran jobs that only spin, on one core, three times each. The runs agreed to 0.1 s.

| | three lanes, the last at niceness 19 | four lanes, one priority |
| --- | --- | --- |
| a job of 3 s, beside another process's worker | 12.3 s | 6.0 s |
| a job of 3 s, behind an endless one that is 11 s old | not done after 20 s | 6.0 s |
| a job of 0.1 s, beside that endless one | 0.12 s | 0.20 s |

We kept the second. A short job now shares its core with long ones, but no job starves.

We then repeated the trial on real peers, with masking on. One held 49 million flows and had two cores. No worker ran
later than 0.05 s after a refusal, a `DELETE`, or a client that hung up. Beside one question over the whole history, the look-up took 0.10 s at most.
**The look-up that arrives with a burst of six heavy questions still waited 1.4 to 2.7 s**, and 1.8 to 4.4 s when the other peer
had one core. The later ones took about 0.1 s or less. Those questions had an earlier deadline, so each of their steps took its 200 ms first.
Long scans now [leave the first lane at once](searching-history.md). Large merges still do not.

## Why large joins planned slowly

A profile put 74% of the time in `Home.runs`. Reordering joins asks it about every subtree of every candidate,
and it worked each one out afresh. Inside it, a join's list of columns was rebuilt at each level of the tree.
Now the first is remembered for each join, and the second is built in one pass. The plans are the same.

| shuffled chain of 64 tables | before | remembered | and one pass |
| --- | --- | --- | --- |
| joined across sites | 9.5 s | 1.7 s | 1.1 s |
| joined within each site | 6.6 s | 2.2 s | 1.0 s |

The search over orders is still worse than quadratic. A join of hundreds of tables now runs into its deadline and
stops there.

## A lower priority for heavy questions, tried again

In the hunt, two heavy questions together can hold up the largest sites for 15 s. So we lowered the kernel's priority of any contribution that had taken four times its site's mean,
and let more jobs change lanes without starting again (`eba9cf2c`). One run of each, on the same 94 full-size sites, at 6 questions a second:

| p99, s | all but the heavy | the heavy | look-ups | missed of 720 |
| --- | --- | --- | --- | --- |
| **one priority** | 5.8 | 5.9 | 1.8 | 0 |
| a lower one for long jobs | 7.4 | 14.3 | 2.1 | 2 |

It lost again. A log of every slow job had pointed at the lanes, but the cause was that the largest sites ran out of heap and read their store instead of their memory.

## Separate lanes for aggregators and reducers

Near overload, questions were refused although nearly every site had contributed, because merging and reducing did not finish in the last five seconds. So we gave those steps lanes of their own,
with six times a contribution's weight in the kernel (`4a93064f`). These are runs of the hunt on the same 376 full-size sites, in the order in which they were made:

| | first 40 s, p50, s | steady p50, s | steady p99, s | surge, answers a second |
| --- | --- | --- | --- | --- |
| one set of lanes | 10.7 | 7.4 | 18.2 | 6.4 |
| separate lanes | 13.9 | 2.7 | 13.1 | 8.2 |
| one set of lanes | 13.2 | 1.9 | 10.7 | 8.3 |

After the first two runs it looked like a clear gain. The third showed that the machines differ more than that from one minute to the next, so it was removed.
