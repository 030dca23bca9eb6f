# Convoys: getting a surge through thin links

## The problem

With 200 analysts, 3,000 sites gave 11 answers a second, and 131 of 967 questions were missed
([attack-runs.md](attack-runs.md)). By Little's law, 200 analysts at that rate wait 18 s.

The largest sites on 20 Mbit/s sent 12 at seven questions a second, so they are full at 11.6. The
simulator, which has no other limit near, showed the same picture at 300 sites: large questions waited
16 s, which is their ceiling, and small ones 1.5 s. The rows were already packed to within 2% of their
information ([merging-and-packing.md](merging-and-packing.md)). But that holds for each query alone. In
a surge, such a site has a hundred contributions in its queue, and they list nearly the same addresses.

## The options

| | saves on the thinnest link | costs | |
| --- | --- | --- | --- |
| a first pass that only filters | about 1.8 times, on the whole mix (worked out) | a second round of hops; a planner rule; new ways to be inexact | built: [filter-pass.md](filter-pass.md) |
| a custodian keeps a site's last rows, and gets differences | perhaps 5 times | another site's rows outlive their query, which the design forbids | not built |
| differences within the queue to one custodian | under 2 times (worked out: 32 tracks share the queue) | nothing is kept | not built |
| **differences within the whole queue, through one custodian** | 2 to 6 times, growing with the backlog | one more hop, and some CPU, only where a line is busy | **kept** |

The last needs no planner, and knows nothing of SQL. The restored rows are the very bytes that the site
signed, so exactness does not rest on it: a custodian rejects anything else, and names the site as missing.

## How much it saves

`ConvoyBenchmark`: the largest of 48 full-size sites, the attack's mix at 20 a second, with ingest.
Figures are for each large contribution, in one run on a shared machine.

| contributions together | kB | ms to shrink | ms to restore |
| --- | --- | --- | --- |
| 1, as before | 375 | | |
| 2 | 258 | 5.3 | 4.3 |
| 4 | 175 | 7.1 | 6.1 |
| 8 | 118 | 8.2 | 6.9 |
| 16 | 80 | 8.0 | 6.6 |
| 32 | 58 | 7.7 | 6.2 |

So a convoy of n weighs about n^0.45 contributions. That makes it steady: a line that falls behind sends
longer convoys, and catches up. Each batch is told as edits to one earlier batch, which is chosen by trying
all of them on the first 256 rows. Top talkers share only their keys with a flagship, and a blocklist is
simply equal to the last.

## What failed

`./muster simulate attack --sites 300 --seconds 60`, one seed. The model takes its savings from the table.

| surge | answers | p50 s | p99 s | healthy sites covered |
| --- | --- | --- | --- | --- |
| no convoys (8db909d) | 812 | 10.2 | 16.7 | 98.5% |
| a failed convoy is sent one by one (bcd456c) | 1,093 | 5.9 | 16.1 | 99.97% |
| **a failed convoy queues again** (375db41) | 1,133 | 5.8 | 7.9 | 100% |

**The safe fallback was the dangerous one.** We first had a site send everything the ordinary way when a
carrier failed. One late carrier then put several megabytes on the line, later convoys timed out behind
them, and each added more: the line went from 0.1 to 15 s behind within ten seconds, and stayed there.
Now nothing large gets round the queue, and the next carrier is drawn at random. The same commit lets
shrinking and restoring go ahead of other work, since a carrier is a custodian and has merges waiting.

**Waiting until the line is free** would have meant waiting for rows to a stalled site, which stay queued
for seconds. A convoy now waits for the time that the queue should take, and does not look again.

## On real machines

The simulator's carrier is quick. A real one runs cold code on a full machine, and a log of one site's
convoys showed what that does:

- **Shrinking and sending took turns.** Shrinking 16 took 0.5 s rather than 0.13, and the line stood idle
  for over half the time. A convoy is now made up as far ahead as the last one took.
- **It sent about twice as many contributions as there were questions.** Some went to second custodians.
  We put the rest down to the site forgetting a call one second after the carrier's word, before the rows
  had arrived. It now waits three, and gives a carrier time for each load.

We could not measure either gain apart from the machines' noise.

**A wrong guess.** We expected the surge on real machines to follow the simulator. With convoys alone it
did not move: see [attack-runs.md](attack-runs.md). The slowest machine's CPU had been just behind the links.
