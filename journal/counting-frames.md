# What one question takes of a surge, and the roles' reviews

## The problem

At 3,000 sites the event loop was a fifth of every machine, and the virtual network another eighth. [Four](fixed-cost.md) [earlier](a-sites-budget.md) [attempts](a-saturated-loop.md) [on it](ticks.md) had profiled small pacts.
This one counted first, and looked for work that grows with the pact.

**The frames are within twice their least, and no kind of them is worth over a few hundredths of a machine.** The roles' reviews did grow with the pact, and now take about half of what they did. The largest gain was elsewhere: [the ticks were nearly off](ticks.md#the-signal-did-not-carry-over).

## The count

This is the surge of `simulate hunt --sites 3000 --seconds 3 --surge-seconds 12 --commit-millis 1000 --cost-factor 0.5`, at cc495678b with the changes below, and with all purposes printed. It gave 12.7 answers a second, with churn.
The first column is the steady phase of cdb32c379, with `--seconds 9`. Each is one seed, and the least is counted for the surge.

| frames for an answer | steady | surge | least | what the rest is |
| --- | --- | --- | --- | --- |
| requests and contributions | 6,720 | 5,990 | 6,000 | scouts, and cells that are asked again |
| blocks, and parcels for checkers | 5,540 | 4,120 | 1,600 | A cell makes two or three seals, and each has a block for every reducer |
| probes and renewals, with replies | 2,370 | 2,860 | 0 | Seven tenths are a root's, of its holders (counted at 376 sites) |
| witnesses' notes, with replies | 7,590 | 2,380 | 1,790 | four replies of eight. They come by the second, whatever is asked |
| roles: puts, updates, reports, exhibits | 1,420 | 1,420 | 450 | reports and exhibits of the further seals |
| their cancellations | 220 | 200 | 180 | |
| notices of load | 500 | 330 | 0 | sites that step down or are starved |
| churn: doubts, relays, roll calls, rosters, notes passed on | 1,640 | 920 | | |
| storing and repair | 170 | 140 | 34 | |
| **all** | **26,280** | **18,490** | **10,050** | |
| MB | 940 | 640 | 620 | Half are the checkers' copies |

So a site sends six frames for an answer, where it needs 3.4.

| for a site and answer | surge | least | how it was found |
| --- | --- | --- | --- |
| packets | 9 | | The kernel's counters, in a real pact of 72 sites. Half are bare acknowledgements |
| signatures made | 1.2 | 1.1 | from the frames: a contribution, a note each second, steps and verdicts |
| signatures checked | 3.5 | 3.3 | the same: the query, and each contribution at its aggregator and its checker |
| syncs | 2.3 | under 1 | the simulator, which has no trains |
| the loop's wakings; all threads' | 6; 32 | | the corner's surge at cdb32c379, with ticks |

Timers and new connections were not counted. In a real surge of 768 sites, dials and handshakes were 4% of the loop, and the queues of tasks and timers 3%.

A site has 333 ms a second, and by the profiles a small frame takes about a quarter of a millisecond, at both ends and in the tunnel. So **all the probes are about 1% of a machine**, and the further seals' frames about as much.

## The reviews

A role looks at all that it knows after each event, and both the events and what it knows grow with the pact. In a simulated surge of 752 sites in 32 cells, reviews were 57% of the protocol's own processor time.
That overstates them, since the simulator has no ticks and no sockets. In a real cell of 48 sites they were 14% of the loop.

The simulator runs the real code, so these are samples of its profile, set against those for taking in frames, which did not change. The first four rows are from one pair of runs, and each of the others from a pair of its own.

| change | the reviews' time |
| --- | --- |
| A round's digests are compared once, and not again at each verdict | 7% less |
| A block's chunks are joined once, and not whenever its size is wanted | 5% less |
| An output that has gone is not admitted again, and only its last delivery causes a review | 3.5% less |
| The same three, with passed checks that are not reviewed, and a choice of owners that stops at a flawless one | **30% less** |
| A holder lists its blocks only if a parcel could be due, and leaves a seal alone that has gone. The two runs had the same trace | **19% less** again; a reducer's 75% |
| While a role awaits many peers on a full machine, four ticks share a review (`Job.gatherEventsWhile`) | **19% less** |

For the last row a temporary build reviewed at most every 40 ms, as ticks alone would, or every 160. Its gain overlaps with that of the row before.

| for each role | reviews, at 40 and 160 ms | ms |
| --- | --- | --- |
| root | 133, 65 | 74, 43 |
| reducer | 52, 39 | 2.6, 2.1 |
| aggregator of 23 sites | 45, 40 | 3.9, 3.7 |

The simulated waits did not change. Real pacts of 4 and 16 cells that switched it every 10 s showed no gain beyond the noise of their waves, so it is only for large ones. It can add 160 ms at each of a root's three decisions.

## Smaller things

| change | its own gain |
| --- | --- |
| A chunk fills a TLS record exactly. Five bytes short, every record straddled two chunks, and both ends copied it | 11% of a link's processor time for frames of 50 kB, and 6% for 1 MB: four runs side by side on one core, all lower |
| Look-ups of names reuse their threads | Starting them was 0.7% of the loop at 768 sites. Not measured afterwards |
| The watch asks about losses once for a link, and not for each call | a quarter of `Watch.takeTurn`, which was 5% of the simulated protocol |

## What was not kept, or not built

- **More unsent bytes for each link.** With 96 or 192 kB for 48, frames of 50 kB took 7% less, and larger ones the same. An urgent frame would wait behind them, for a further round trip after each idle spell.
- **Fewer probes by a root.** An aggregator, a reducer and their checkers share two links in each cell, so sparing idle checkers saves no probe. Halving the rate would save under 1%, and a stall would be noticed 2 s later.
- **A note every two or three seconds on a full machine** would save 2 to 3% of it, by [the notes' own figures](notes-share-a-write.md). It is the largest piece that is left, but an answer may lack only a second of a collector's batches.
- **Holding a block that overtakes its reducer's role.** Putting it off costs the simulator's typical answer 55 to 80 ms, where all cells seal together. Real cells seal over a second or more, so the last blocks do not overtake.
- **Fewer acknowledgements.** A reply leaves later than the kernel's 40 ms, so none can ride on it.
- **One parsing for a plan's shape.** No two plans have the same bytes, and reading, checking and admitting one are a tenth of the loop together.

## Wrong guesses

- I expected a root to build manifests at each review. It does so only when it decides, and its costs were in the rounds and the checks.
- I expected an aggregator to gain most from shared reviews. In a surge its sites reply further apart than 160 ms.
- I first paced every review. A role's own steps then each waited, five in a row for one seal.
