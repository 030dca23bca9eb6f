# The tail from 300 to 10,000 sites

## The problem

The p99 should grow at most 1.5 times from 300 to 10,000 sites. It grew from 2.5 s to 6.4 s, once the
large run could be made to finish. **It still misses**: the figures are in
[docs/scaling.md](../docs/scaling.md).

All runs here are `./muster simulate growth`, seed 1, 840 questions, unless said. A p99 is then the
ninth slowest, and any change to the protocol draws other faults, so **differences under 0.3 s are
noise**. Two runs of nearly the same code at 300 sites gave 2.2 and 2.5 s.

## First, a simulator that finishes

A profile of the 10,000-site run found three things, and two were costs of real peers too.

- **32% was working out neighbours.** Each new roster made a peer deal every cell's tracks again, and
  two sites join each second. The deal is now kept for each of the roster's buckets (cd98e21).
- **About 12% was names.** A site whose roster differed from the root's sent every name in the differing
  buckets, 156 a bucket, with each contribution. Founders are in everyone's charter, and are now left
  out (b66798b). A pact that grew by admissions alone gains nothing from this.
- **The heap held 16 copies of each answer.** The simulated disks now share equal files. Before, 15 GB
  were alive after 14 minutes; afterwards the whole run fitted in 10 GB, with under 4 alive halfway.

The rest is flat: some 80,000 frames for each question, each missing the processor's caches. We wanted
a few hundred waits in ten minutes, and did not get there. On an overloaded machine the pact takes
eight minutes to found and warm up, and then gives about 30 waits a minute.

## Where the time went

`WaitBreakdown` now tells the story of the slowest questions. At 10,000 sites, before any change:

| cause | seen |
| --- | --- |
| A custodian lost late, often the second in that query | 10 of the 12 slowest. Each loss cost about 0.6 s to appoint an heir, 0.9 to 1.4 s to collect, and 1.1 to 1.6 s for a whole new round |
| One cell taking three seconds, with nobody lost | 2 of the 12 |
| A root that stands in for an absent owner | It dials every cell, and learns of each dead owner by a dial's timeout. At 3,000 sites, 4 of the 16 slowest |
| A stalled site | Nearly every question: the last seal comes half a second after the rest. This sets the median, not the tail |
| Merging and reducing, which grow as √N | A typical flagship's cell seals at 0.6 s at 300 sites, and at 0.9 s at 10,000 |
| Storing the answer | 0.25 to 0.4 s at every size |

We had expected two heavy questions on one track, and the manifest's size, to matter. We saw neither
in the slowest, though these stories would not show a short queue.

## What was tried, at 3,000 sites

Each of the first five lines adds to the one above it. The bold ones were kept.

| design | commit | p50 s | p99 s | slowest 5%, mean s | frames a question |
| --- | --- | --- | --- | --- | --- |
| At the start | 8db909d | 2.13 | 4.50 | | 20,700 |
| **Rounds that start ahead, and deputies** | 2755a65 | 1.94 | 3.92 | | 21,000 |
| **Hedge on a slow dial; no custody for a peer that is still dialling** | 25b32f2 | 1.93 | 3.66 | | 20,900 |
| **A key whose root is fit; heirs doubt their predecessor; deputies at the first doubt** | cabaddd | 1.87 | 3.19 | 3.09 | 20,800 |
| Start ahead on a sixteenth of the seals | 1afe036 | 1.82 | 3.29 | 3.06 | 21,000 |
| The fifth line, with 128 cells for 64 | | 1.77 | 3.88 | 3.56 | 51,100 |
| The same with 32 cells | | 2.69 | 5.65 | 5.24 | 16,100 |

These were measured before the commits were rebased. The code that was kept, with the other changes of
that day, gave 3.40 and 3.33 s on two seeds, so 3.19 was a lucky run.

**Rounds start ahead.** A custodian with many rows *promises* its first seal: it tells the root the ID
that the seal will have. Once the seals in hand meet the query's terms, the root starts a round that
names the promised ones too. Slices then travel while the last cells are collected, and a late seal is
one hop from its reducers, not three. The rows count only when the promised seals have come, and the
manifest is made of exactly those.

**Deputies.** By then most custodians have given their rows away, so losing one should cost only its
partition. What stood in the way was the slice that a reducer makes for itself, which died with it. Now
the reducer before it fetches that slice too, one more in 64, and runs the lost partition from slices that
still exist. The other partitions keep their results. The root cannot know whether all the slices got
out, so it has the cell collected again meanwhile. The two belong together: without the early start a
custodian has delivered only for the last few tenths of a second.

**Heirs were waiting for the dead.** An heir took 1.0 to 1.4 s to collect a cell that others collect in
0.7. The lost custodian is also a site of that cell, and the heir had to find out for itself. It now
probes it at once.

**The key is free.** The asking peer draws again if the key's root would be a stand-in.

**Starting sooner lost.** The slowest questions now lose a custodian just before its slices leave, so we
expected a start 0.3 s sooner to take as much off the tail. It did not, and it rehashes rows before the
coverage is known. Removed in 67ca0b2.

**Other cell sizes lost.** Smaller cells merge sooner, but twice the custodians are lost twice as often,
and the slices quadruple. **Lanes were not built.** They too buy a shorter merge with more peers whose
loss costs a collection, so we take the small cells as evidence against them, though not as a measurement.

**One stall made its neighbours patient.** A probe's reply that came late stretched the timeout of every
link, on the theory that the machine is busy. But a site that stalls for two seconds also replies late, and
for ten seconds afterwards its neighbours took three to notice any other stall. It now takes two late
contacts (0a49f12). We found this by reading the code, as the only way to the three-second cells, and did
not measure it alone.

## What it costs in a surge

At first, 14% more frames in a 600-site surge: calls for slices waited for seconds, and were renewed. So
both rounds ahead and deputies are used only if enough cells seal within 2.5 s (9dbed2b). The engine's work
is the same. Frames were still 6% up, but the model's flagship has one all-to-all stage more than the
real plan. With the real plan's stages, a surge has 4,282 frames a question with both and 4,269 with
neither, and the steady p99 is 2.6 s against 3.4 s (`attack --sites 600 --seconds 40`, with its mass loss).
Light questions make no promises and have no deputies.

A round that began on a promise could end up with only small seals, and the root then stopped watching
custodians that it still needed. That could cost an answer, though not make a wrong one. Fixed in 71a2142.

## What is left

At 10,000 sites the p99 fell from 6.4 to 4.6 s, and at 300 from 2.5 to 2.1. Of the 24 slowest questions in
the two last runs, six lost no custodian that we could see, and yet had a cell that took two to three
seconds. We did not find out why. Two heavy questions on one track are the next thing to look at.

## Why 1.5 is out of reach this way

At 300 sites about one question in a hundred loses a custodian in time to matter, so the p99 is a
question that meets one stalled site. At 10,000 several in a hundred lose one before its slices are
out, about 1.3 s in. Noticing that and dialling the heir, collecting again, and the rest of the round
take over two seconds more. Only a second copy of every cell's work would hide it, and
[twins](failover.md) cost more than they saved.

## Cells that reopen

This section is about the [pushed dataflow](pushed-dataflow.md), whose goal is a p99 at 10,000 sites of at most twice that at 300. **It misses that goal.**

Its first run to be measured at 10,000 sites had a p99 of 15.3 s, though 3,000 sites had given 4.2 s. None of the 12 slowest questions had its rows before about 13 s, which is when aggregators stop waiting.
In several of them, every cell that we could see had been complete after 2 to 4 s.

The root chooses its manifest at a moment when every cell is complete. But a site that came back or joined made its cell incomplete again, until its rows were sealed. At 10,000 sites about eight do so in each second,
so that moment seldom came. While the query waited it lost aggregators, and had to wait for their successors too. We had suspected this before, and dropped the idea because it changed nothing at 1,000 sites.

Now an aggregator stops waiting for good once seven eighths of its cell have contributed, and the rest have been suspected for over 3 s. A site that comes back is still sealed, and counts if that is in time.
A shorter suspicion may be wrong, and a larger gap may be a partition, so both leave the cell open.

All runs are `simulate growth --seconds 75`, on seed 1, with 525 questions. The old side is f437bdf6.

| sites | p50 before, s | p50 after | p90 before, s | p90 after | p99 before, s | p99 after |
| --- | --- | --- | --- | --- | --- | --- |
| 300 | 1.52 | 1.51 | 1.99 | 1.97 | 2.52 | 2.43 |
| 3,000 | | 2.29 | | 3.07 | 4.15, in an earlier run | 3.94 |
| 10,000 | 4.32 | 3.49 | 14.04 | 4.98 | 15.31 | **8.93** |

A whole run at 10,000 sites takes 70 minutes and 24 GB. The old one was stopped after its measurement, before the final checks. The new one had no questions before or during its warm-up, and was stopped after 198 of them,
so its p99 is the second slowest. That is 3.7 times the p99 at 300 sites. All of the six slowest were flagships, which have a reducer in every cell. We did not trace them.

## The latest runs

These are of seed 1, once each. 3d56139eb [went on without starting sites](cold-sites.md). The other build is 3afa2f291 with that switched off. Both had the shorter roll call and the penalty for starting peers, which were taken back later.

| sites | build | answers | p50, s | p90, s | p99, s | worst, s |
| --- | --- | --- | --- | --- | --- | --- |
| 300, where the rule does not apply | 3d56139eb | 419 | 2.00 | 4.39 | 5.44 | 7.19 |
| 3,000 | 3d56139eb | 420 | 1.99 | 2.72 | 4.03 | 4.66 |
| 3,000 | without the rule | 280 | 2.08 | 3.04 | 4.23 | 4.36 |
| 10,000 | 3d56139eb | 139 | 3.54 | 5.46 | 8.51 | 9.35 |
| 10,000 | without the rule | 84 | **9.94** | 14.39 | **17.56** | 17.56 |

At 10,000 sites the churn ran for 15 s before the load instead of 60, with no questions, so fewer sites were away or coming back than in a full run. The load lasted 20 and 12 s. The runs took 49 and 32 minutes, and were stopped before the final checks.

So the rule hardly matters to 3,000 simulated sites, but **at 10,000 the wait is for sites that have just started or come back**, though the model has no cold code. In the slowest questions half of the cells were complete after 1 s, and the last after 16.
Why was not traced. One guess is that a newcomer puts requests off until it has the roster, and is awaited meanwhile. The median was 3.5 s [in an earlier build](#cells-that-reopen), and we do not know which change lost that. The shorter roll calls are not ruled out.
