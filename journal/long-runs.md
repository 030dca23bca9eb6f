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

## What still grows

- A peer remembers each question for an hour, to keep [budgets and to tell replays](site-rules.md). That is
  capped at 200,000.
- It keeps the name of each answer that it holds in memory, about 130 bytes by the objects' sizes. Answers
  never expire, so **this has no bound**. At 3,000 sites and 7 questions a second, day and night, it is
  150 MB a year. In a pact of 16 or fewer every peer holds every answer, and that rate would take 80 MB a
  day. The cure is a folder for each shelf, so that repair can list one from disk. It was not built.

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

- Resident memory rose from 379 to 392 MB, where the rule allows 389. The cause is not known.
- The drill took 153 s to start again a peer that had been told to leave, and 17 of its steps ran late. That fits the
  other three failures: sites were down, or up, when the schedule said otherwise, and all 20 refusals came in the minute
  when it caught up. **We do not know what held it.** If the leaving peer did not exit, that is a bug in the peer.

An hour is also a blunt instrument. **It would most likely have passed the first two faults**, which come to a few
megabytes in 20 minutes at its load. The store's is guarded by `RetentionTest`; the other has no test.
