# 3,000 peers on one machine: what a frame, an idle peer and a fault cost

`wide` gives each peer a hundredth of a core. At 2 questions a second its median wait was 8.8 s
([attack-runs.md](attack-runs.md)), and the goal is a p99 of 3 s.

Unless it says otherwise, each figure here is **one run of half the size**, 1,500 sites on 16 cores of a
machine whose other 16 were busy. The cells have the same 47 members, but there are 32 of them. We used
async-profiler with kernel frames, and a patched build that counted frames by kind and logged each
root's steps.

## Where it went

With a tenth of the sites down, the pact sent 16,900 frames a second, and 5,900 of them were a plan
or a contribution. It also dialled dead sites 2,500 times a second.

| frames a second, with their replies | before | after |
| --- | --- | --- |
| plans, contributions, seals and slices | 7,200 | 7,000 |
| notes to witnesses | 2,300 | 1,400 |
| offers of answers, which grow with the run | 920 | 480 |
| probes, to live and dead sites | 5,500 | 1,800 |
| reports of a backlog | 660 | 0 |
| all | 16,900 | 10,900 |

The first run lasted 40 s and the second 60, with the same three processes lost. The loops took 57% of
the samples, the engine 32%, and ingest 4%. Nothing in the loops stood out: 6% signatures, 5% parsing,
10% system calls.

**A frame costs what it does because the caches are cold.** It takes 0.06 ms in a tight loop
([links.md](links.md)) and about 0.4 ms here. The same question cost 4.4 CPU seconds in the steady phase,
upkeep included, and 1.8 in a burst, where work comes in batches.

## The JVM

Six sets of options ran side by side in one pact, five processes each, with no churn. CPU of one
process, in ms a second:

| options | all | loops | wakings of the loops |
| --- | --- | --- | --- |
| four loops, four workers | 377 | 200 | 987 |
| the same on huge pages | 342 | 173 | 949 |
| **huge pages, two loops, two workers** | **337** | **169** | 828 |
| one loop, two workers | 310 | 148 | 602 |
| one loop that wakes only every 4 ms, one worker | 288 | 134 | 284 |
| one loop, two workers, both compilers | 472 | 151 | 632 |

We had expected the optimising compiler to help. It made the loops no quicker, and cost as much as they
did. One loop is cheaper than two, but a process that restarts then does its 5,000 handshakes on one
core, and we did not measure that. A tick would add to every hop of every pact. Neither was kept.

## Doing less

- **A signed query is parsed and verified once in a process.** That was 6% of all samples. Each peer
  still looks up the asker's key in its own roster.
- **A new batch reaches the engine from the store's memory.** Reading 30 rows back through DuckDB cost
  about 5 ms, every 10 s at every site. The engine went from 3.1 cores to 2.2. The store holds at most
  4 MB, and only batches whose text is plain, since other text might come back changed.
- **A small table is read 16 minutes further back than asked.** A spike came 25 s into two runs, with
  waits over 3 s. We took it for the first question with a longer window, which has every site read
  at once. It was gone after this change and the last, which went in together.
- **Witnesses that have replied get later notes as notices.** A holder offers its shelves to a third of
  their keepers each turn, and a peer probes a part of its idle links each turn.
- **A dead neighbour is dialled rarely**, since it dials when it starts.
- **A link to a stalled site is kept** while its kernel acknowledges. Before, every neighbour dialled it
  anew and asked relays to, so it woke to thousands of handshakes.

## The tail was not CPU

With half the cores idle, the p99 was still 5 s. The roots' logs showed three causes.

**Stand-ins had no links.** With a tenth of the owners away, every track has some. The root dialled the
heir, and then the reducers did: a round took 1.2 s instead of 0.6. Now an heir links to its track as
soon as it suspects the owner (`Inheritance`), and tells the track so. Standing links to all heirs had
been dropped for doubling the links ([failover.md](failover.md)); these exist only after an absence.

**A join of 50 sites** changed some 35 buckets, and each peer wrote a file for each, with two syncs. Now
recent records share one file. The newcomers also took tracks, each of which displaced other owners,
so cold peers became custodians behind new links. Now a cell deals its tracks to its senior members.

**Full collections.** The first one of a 50-site process fell in the steady phase, and took 0.2 s on
an idle core and up to 4 s on a busy one. The heap now starts larger.

The same schedule of 120 s each time: a join, a stall 10 s later, and three crashes.

| build | p50 s | p99 s | over 3 s, of 240 | CPU s an answer |
| --- | --- | --- | --- | --- |
| huge pages, fewer frames, one parse (one loop) | 1.55 | 9.98 | | 5.0 |
| one roster file, no relays to the stalled (two loops) | 1.54 | 6.25 | | 4.9 |
| batches from memory, senior owners | 1.45 | 5.14 | 20 | 4.4 |
| heirs link ahead | 1.32 | 4.62 | 11 | 4.6 |
| the same, a little later | 1.33 | 5.36 | 10, one of them a miss | 4.3 |

Other changes to the engine and the root went in meanwhile, so no row is one change alone. Before all
this, a run of 40 s with crashes only had a p50 of 1.81 s and cost 6.9 CPU seconds an answer. The miss
was a question whose asked peer stalled.

**What is left is the join.** All but one of the waits over 3 s in the last two runs fell in the 10 s in
which the newcomers shook hands and their roll calls went round, while another process stalled. The
machine was full then. A large cell now rests for 2 s after a round that it had to store, so that
newcomers share rounds. That was not measured apart.

## When there is too little CPU

A full-size run got only about 16 of its 28 cores, by accident. It was ready after 184 s, missed 37 of 240
in the steady phase, and **missed 176 of the burst's 200**. For most of the burst it sent over 100,000
frames a second, nearly all probes, their replies and reports. Three in four cells had been given a
second custodian in its first ten seconds. The engine has a lower priority than the loops, so it starved.

Now a root hedges in at most a tenth of its cells, a call older than 20 s is renewed ever more rarely,
a long queue is reported less often, and a peer whose replies come late spreads no doubts. At 1,500
sites the burst was all answered before and after, in 32 s and in 24. The starved run was not repeated.

## At full size

One run of the whole profile, on a quiet machine of 32 cores, at ce9f37f:

| | goal | before (92522ce, another machine) | now |
| --- | --- | --- | --- |
| ready | 180 s | 64 to 110 s | 122 s |
| steady p50 | | 8.8 s | 1.66 s |
| steady p99 | 3 s | a miss | **6.33 s**, with none of 240 missed |
| burst | all 200 | 175 | all 200, in 75 s |

**The p99 is still missed.** Between faults the waits were 0.8 to 1.9 s. They were 3 to 11 s for 20 s
after the join and the stall, and 5 to 6 s after the mass loss and after a restart. The peers used 21
cores, which leaves too few for the handshakes and roll calls of 50 sites that come or go at once.
On cold peers, 11 of the warm-up's 40 questions were missed.

Worth trying next: pacing a starting process's dials, one loop instead of two, and resuming TLS sessions.
