# What grows in a long run

## The problem

Twelve peers ran for 50 minutes under churn, at 4 questions a second. Threads, descriptors and
temporary files stayed flat, but resident memory rose by 10 to 25%. That could have been warming up, or
a leak. All figures here are single runs on a shared machine.

## Where the memory is

One test peer among twelve, in MB, from its memory map, the JVM's own accounts and a class histogram:

| | at the start | after 7 minutes | after 15 |
| --- | --- | --- | --- |
| questions so far | 74 | 2,462 | 4,633 |
| the heap's pages | 51 | 54 | 56 |
| compiled code | 8 | 13 | 13 |
| malloc | 31 | 40 | 41 |
| DuckDB's allocator | 21 | 48 | 62 |

Direct buffers stayed under 5 MB. The last row swung between 33 and 88 MB over the peers and readings,
and hides anything slow. So each suspect was run far faster than life: one site at about 80 questions a
second, and one store with nothing but batches. Two things grew there, and the first full hour
showed a third.

## The store kept every block that it had written

| rows stored | the file | DuckDB's buffers | the process, private |
| --- | --- | --- | --- |
| 0.6 million | 7 MB | 11 MB | 145 MB |
| 6 million | 68 MB | 86 MB | 214 MB |
| 15 million | 172 MB | 191 MB | 329 MB |

It would have stopped at the store's limit of 512 MB. But an idle peer is meant to take 250 MB, questions
read recent rows from [a copy on the heap](sharing-between-queries.md), and the kernel caches the file too.

| option | |
| --- | --- |
| A lower limit | The same limit holds a large batch, and the hash tables of a question over old logs. Not tried |
| More frequent checkpoints | Would shrink only the rows not yet in the file, about 20 MB. Each holds a batch for [50 to 100 ms](site-store.md). Not tried |
| **Lower the limit for a moment, once a minute** | Chosen (`c7bb120`). DuckDB drops the least used blocks, down to 16 MB |

A statement that ran just then would fail, so it is done only while no snapshot is open. A store that is
never idle keeps its blocks, as before. A question over old logs reads them again after each minute; that
cost was not measured.

## Each statement left a kilobyte behind

| questions | malloc in use, before | after |
| --- | --- | --- |
| under 1,000 | 37 MB | 40 MB |
| 20,000 | 66 MB | 40 MB |
| about 45,000 | 98 MB | 43 MB |

A profile of allocations that were never freed led to DuckDB's eviction queues. An entry there holds on to
the handle of a temporary block long after the block is gone.

**I took it for a leak without end**, since the line was straight for 45,000 questions. It is not. One
aggregate, repeated 150,000 times, levelled off at once, and a join after rising by about 17 MB: DuckDB does
clear a queue when it is long. But there are several queues in each worker's database, and a worker for each
core, and I never saw the real mix level off. So a worker now replaces its database after 4,000 statements
(`7415318`). The store's database is not replaced. It runs few such statements, and relies on DuckDB's bound.

## Garbage in the old generation

I had ruled the heap out, because the table above shows it flat. But each of my histograms had forced a full
collection. Left alone, the serial collector grows the old generation rather than collect it. In the first
full hour it went from 70 MB to between 109 and 158 MB, with about 22 MB alive.

`OldGarbage` now collects when the heap has grown, unless it did so lately. Ten minutes for "lately" was too
long: in a trial from a smaller heap, resident memory rose by 67 MB in 16 minutes, and I stopped it. It is now
2 s for each megabyte of heap (`8f74ca7`). The heaps of four peers then stayed at 102 to 104 MB for the 14
minutes that I watched.

### That cure was a ratchet

Fourteen minutes were too few. The second hour still grew, so I ran that code for another hour and read each
watched peer's memory map twice a minute. Means of four peers, in MB:

| minutes | 0-20 | 20-40 | 40-60 |
| --- | --- | --- | --- |
| the heap's pages | 102.8 | 105.9 | 111.8 |
| the same, at the one peer on a thin link | 103.8 | 110.6 | 126.0 |
| malloc | 35.5 | 39.0 | 40.4 |
| compiled code | 13.7 | 15.5 | 15.9 |
| DuckDB's allocator, with the store | 78.5 | 85.5 | 90.1 |
| mapped files, stacks and the rest | 128.7 | 128.8 | 128.9 |

The store accounts for most of DuckDB's rise. My first suspect had been its allocator, but a store alone, given 5,600
batches in 30 s, held nothing lasting beyond what it reports.

The log of collections showed the cause. `OldGarbage` waited until the heap *had* grown, and the serial collector
gives nothing back until 70% is free. So each round left the old generation larger, and a larger heap was allowed
a longer wait, in which it grew again: 72, 73, 74, 78, 83, 90, 94 MB, around 35 to 41 MB alive.

| option | |
| --- | --- |
| Have the JVM shrink the heap after each collection | A busy peer would fault its pages in again each time, which [once cost a quarter of its CPU](peer-footprint.md#full-size-test-peers). Not tried |
| Space collections by their measured pause | Large heaps would pause far more often, and a query waits for its slowest site. Not tried |
| **Collect when the old generation is 85% full** | Chosen (`81d952f`), with a wait of 1 s for each megabyte. In two hours on that code, all eight heaps stayed at 102.0 MB |

The price is a pause of 0.1 to 0.2 s about twice as often: every 100 to 190 s at the thin link.

## Kept statements were most of the noise

DuckDB's allocator swung by 30 MB from minute to minute, which could pass or fail the rule by itself. Its own
statistics showed 100 to 112 MB in use at peers that were custodians, and 14 MB at the one that never was. That was
not fragmentation. Each worker kept up to 40 statements for a minute, each with its last hash tables.

They are now kept for 5 s (`cfb75e0`). One that matters is used more often than that, and planning another again
takes about a millisecond. A worker's database is also replaced after three minutes, since a calm site is slow to reach
4,000 statements. The allocator of a custodian then held 29 to 35 MB in the first 20 minutes, where it had held
80 to 100. I did not measure the two changes apart, nor their cost in CPU.

## The names of answers

Answers never expire, and a peer kept the name of each copy in memory. In a pact of 16 or fewer, where every peer holds
every answer, 7 questions a second would have taken 70 MB a day.

| option | |
| --- | --- |
| Pack the names more tightly | Still without a bound. Not built |
| Keep one flat folder, and scan it when repair wants a shelf | No change on disk, but each listing would read every name, several times a minute. Not built |
| **A folder for each shelf** | Chosen (`9aa18e1`). Memory holds a count and a digest for each of 4,096 shelves, and up to 100,000 names of damaged copies |

| | before | after |
| --- | --- | --- |
| heap for 300,000 copies | 33.9 MB | 0.3 MB |
| starting with them | 1.9 s | 0.9 s; 10.5 s the first time, to move the files |
| a synced write, median of 400 | 0.78 ms | 0.79 ms; 1.07 if it makes the folder |

The names had also been how a peer noticed a file that had vanished. Now the scrub counts each shelf again from
its folder. `simulate durability` gave the same figures before and after: all 440 answers fetched, 10 copies at the
least, and 7 after the loss of 30%. Three real peers that were killed on the old build, and started on the new, each
gave the same bytes for all 50 answers.

## Connections that were never idle

A peer closed an idle HTTP connection after two minutes, so I was wrong to look for a missing timeout. The JDK's
client uses its pooled connections in turn, and those that one slow moment made it open stay in use for good. Now the
first reply after a minute ends a connection, and says so (`c82eeb1`). Side by side on the same cores, the old code
stepped from 83 descriptors to 88 and stayed there, and the new stayed at 82 or 83.

## The peer that did not hang

In the second hour the drill took 153 s to start again a peer that had been told to leave. We suspected the peer:
DuckDB, Netty, or the writing of a class archive. But a leaving peer halts after 8 s whatever happens.

The drill waited with `Process.onExit()`. For a child that has already ended, the JDK looks its number up, and if
anything has that number, polls until it is gone. The machine had 32,768 numbers, and threads take them too. The
polling sleeps 300 ms, and 30 ms more each time. **92 such sleeps come to 153,180 ms, and the step was 153,212 ms
late.** To confirm it, I started threads until one had a dead child's number, which took 30,456, and kept that one
for 20 s. `onExit` took 20.9 s, and `waitFor` no time.

All waits now use `waitFor` (`25fd1c5`), and `ArchitectureTest` forbids the other. The drill's schedule and limits
are as they were. The peer's halt had no test, and ran on a shared pool. It now has its own thread, and `LeavingIT`
blocks a peer's log, tells it to leave, and finds its last batch afterwards.

## What still grows

- A peer remembers each question for an hour, to keep [budgets and to tell replays](site-rules.md). That is
  capped at 200,000.
- Compiled code and malloc still gain 1 to 2 MB together from the middle third to the last, which is less than
  from the first to the middle. No run has been longer than an hour.
- The folder of answers. A peer lists it when it starts, and the scrub lists a shelf at a time.

## The check

`./muster chaos soak --seconds 3600` keeps six of twelve peers up while the others fail. Its rule is in
`testing/chaos/Gauge`, and was written before its first run. The median of the last 20 minutes may pass
that of the 20 before by 2 threads, 4 descriptors, 2 files and 10 MB outside the store. The live heap may
gain 1 MB, and 400 bytes a question. The store must stay under 64 MB.

**The first full hour failed**, on a build with the first two cures. All 20,749 answers were exact.

| | middle third | last third | |
| --- | --- | --- | --- |
| threads | 34 | 35 | holds |
| files | 9 | 9 | holds |
| live heap | 19.1 MB | 21.4 MB | holds |
| the store | 12 MB | 18 MB at most | holds |
| resident | 346 MB | 402 MB | **broken**: the old generation, above |
| descriptors | 84 | 97 | **broken** |

The descriptors rose in one step, in the 34th minute, when other work had the machine's load at 450. They were
connections from the drill's own client, which it opened for slow replies and then kept in use. Three questions
were refused in the same minute, which broke a third check. Nothing was changed for either.

With the third cure, a run of 990 s at `8f74ca7` passed all 15 checks: resident memory was 365 MB, then 367.

**A second full hour, at 7ab4f80, failed 4 of 15.** It had four cores of a busy machine. All 20,663 answers were exact,
and threads, descriptors, files and the live heap were flat.

- Resident memory rose from 379 to 392 MB, where the rule allows 389. That was [the ratchet](#that-cure-was-a-ratchet).
- The drill took 153 s to start again a peer that had been told to leave, and 17 of its steps ran late. That fits the
  other three failures: sites were down, or up, when the schedule said otherwise, and all 20 refusals came in the minute
  when it caught up. The fault was [the drill's own](#the-peer-that-did-not-hang).

Four more runs followed, and these are all of them. They overlapped on six cores of a busy machine, beside builds and
tests, and their peers were read from outside.

| code | seconds | checks failed | resident, MB | descriptors | live heap, MB |
| --- | --- | --- | --- | --- | --- |
| `7fb57d9`, with none of the later cures | 3,600 | 0 of 15 | 377.7, then 386.9 | 88, then 88 | 29.4, then 31.6 |
| those cures, just before they were committed | 3,600 | **1 of 15** | 320.3, then 322.3 | 82, then 83 | 28.7, then 30.1 |
| `9aa18e1` | 3,600 | 0 of 15 | 319.7, then 322.1 | 81, then 82 | 28.6, then 30.0 |
| `c7fd078` | 840 | 0 of 15 | 312.6, then 316.3 | 82, then 81 | 26.8, then 27.2 |

**The first of these passed without a fix**, by 0.7 MB, and its heap grew as in the hour that failed. It was run to
find the cause, with the JVM's accounting on, and is no evidence for that code.

**The second failed the check that faults bite**: one answer covered a site during its stall. The schedule stalls that
site 1.7 s after a restart. The drill found a process by its pid file, this start was too slow to have written one, and so
no signal was sent: the site's log shows it joining in mid-stall. The drill now signals the child that it started
(`945fc9c`), and `ShareIT` fails without that. The two runs after it in the table were already under way, and passed
without that fix. None of the four has it.

Two more hours each had an idle machine of four cores. A third, at 6b36256, was stopped after five minutes, to take in `945fc9c`.

| code | checks failed | resident, MB | descriptors | live heap, MB | answers, all exact |
| --- | --- | --- | --- | --- | --- |
| `e4846c3` | 0 of 15 | 318.9, then 321.8 | 81, then 81 | 28.8, then 30.0 | 20,818 |
| `e02778a` | 0 of 15 | 320.7, then 322.6 | 81, then 81 | 28.7, then 30.1 | 20,844 |

Neither has `b7b337d`, which [puts collections off](outside-check.md#late-again) on a starved machine. These have, on four cores of a busy machine:

| code | seconds | checks failed | resident, MB | descriptors | live heap, MB | answers, all exact |
| --- | --- | --- | --- | --- | --- | --- |
| `790fa76` | 3,600 | 0 of 15 | 319.7, then 321.6 | 81, then 81 | 27.2, then 28.6 | 20,859 |
| `c83d26b` | 3,000 | 0 of 15 | 318.2, then 320.3 | 81, then 81 | 26.8, then 28.1 | 17,400 |

**An hour at `04c164d5` failed 4 of 16**, on a machine that other work kept busy. All 20,289 answers were exact, no batch was lost, and every ID fetched its answer.
The virtual machine itself stood still for two minutes, from the 42nd on, and the drill then carried out the faults and questions of that spell all at once. All 216 refusals came in the minute after it.
The three checks about time failed, with breaches of which those that we read are from that minute. Resident memory stepped from 346 to 359 MB at the same time and stayed level, where the rule allows 10 MB.
Before that it had risen by about 2 MB in every five minutes, which by itself comes near to the rule's limit. So this run says nothing good about those four checks, and the hour has yet to pass after the fixes.

An hour on `9c0fc14` was stopped after five minutes, to take in one more change to the root.

An hour is also a blunt instrument. **It would most likely have passed the first two faults**, which come to a few
megabytes in 20 minutes at its load. So each cure has a quick test too: `RetentionTest`, `WorkspaceTest`,
`OldGarbageTest`, `ShelvesTest` and `HttpServerTest`. `WorkspaceTest` sees that the database is replaced, not the bytes
that this frees, and `OldGarbageTest` runs on a model of the heap.
