# A simulator that predicts

## The problem

The simulator gave a steady p99 of 4.2 s for 3,000 sites, where [the real ones](does-the-corner-predict.md) took 9.6 s and then carried only 5.2 answers a second.
Its callbacks took no time, every site had a core of its own, and its six questions each took one pass. So it could find wrong answers, but could not judge a change to the query path's controls.
It was also slow: `simulate attack --seconds 20` had not finished its surge after 15 minutes on a busy machine.

The aim was the real run's three figures within a third, and then two other real runs within a third, without being fitted again.

## The design

**The engine's costs come from a table.** `simulate measure` plans 400 questions of the hunt for 3,000 sites, and runs every pass on the real engines of 48 sites and a flooded one.
The steps after the scans run twice, on the cell and on one site, which gives a fixed cost and a cost for a row. The mean question sends 160 MB to its aggregators and rehashes 144. The real run moved 351 MB in all.

**All else is charged as it happens.** Each frame, byte, waking, signature, handshake and sync costs the process that causes it. A change to the protocol therefore shows without a new table.

**Sites share machines.** Each millisecond a machine divides its eight cores among loops, disks' threads and engines, by Linux's weights. Machines differ, drift and freeze. A start takes a core for 24 s, and leaves cold code.

**Every reply has a trail.** A callback hands the list of waits that led to it on to whatever it starts. The reply's list is its critical path. Nothing in that knows the protocol, so it will outlast a redesign.

| option | why not |
| --- | --- |
| Charge in the existing scenarios too | Every seed and every limit of their tests would have moved. They keep their free callbacks, and five traces that we compared are the same to the bit |
| Keep real plans in the table | About 2 kB each, stale with each change to a message, and unreadable. The protocol reads only the stages, the exchanges and whether it is a look-up |
| Fix a job's share of the cores when it starts, as `corner` does | A loop could not starve an engine, and a freeze could not stop a job that is under way |
| Explain slow passes from the frames, as `growth` does | It must know each message, and cannot tell a full link from a full queue |

None of these was built.

## The parameters

They were written down in this form before either run of the attack load. `PeerCosts` and `Deployment` have them.

| kind | parameter | value |
| --- | --- | --- |
| **measured by the command** | passes, rows, bytes, and the time of planning, scans, merges and later stages | the tables |
| **taken from the benchmark's code** | faults and their schedule, health, sizes of sites, thin links, round trips, a batch every 10 s | |
| **read from earlier profiles** ([1](a-sites-budget.md), [2](an-idle-pass.md), [3](cold-sites.md)) | judging a query; a sync's CPU; upkeep | 1.2 ms; 0.4 ms; 0.022 cores |
| | inspecting, packing and serving a manifest of 3,000 | 26, 54 and 48 ms |
| | a start | 9.5 s before the protocol runs; 0.9 cores for 24 s |
| **guessed, to add up to those profiles** | a waking; a frame at each end; a byte; a callback | 0.2 ms; 0.12 ms; 4 ns; 0.01 ms |
| | signing; verifying; a handshake; leaving the loop | 0.1, 0.12, 3 and 0.1 ms |
| | cold code | 2.8 s more in the engine, 1 s in the loop |
| **guessed** | a sync's wait | 2 ms, lognormal with a spread of 0.8 |
| | machines' speeds; their drift | a spread of 0.13, within 0.7 and 1.4; 0.1, every 5 s |
| | a machine's own load | 0.45 cores |
| **fitted to the hunt** | a real step against the table's | 2.6 times, to the CPU for an answer |
| | the tunnels between machines | 0.2 ms a frame and 10 ns a byte, to the idle share |
| | **freezes** | 280 ms every 36 s on each machine, **to the waits of the first 40 s** |

The freezes are the one parameter that was fitted to a wait. They stand for all that stops a peer for a moment: the hypervisor, the collector, and page faults. No real run has measured them.

The real run was of 71595edc, which ran trains in an idle pact. For the fit, we took the one commit that ended this back out of the protocol ("Do not take a large pact's idle wait for load").

**For the attack load**, these are the only changes: its own table, no floods, the number of machines, the length of the surge, and the protocol as it ships.
Those real runs were of the first dataflow, which spent half as much, so their CPU for an answer is an input too. By the table we expect 21.5 ms, and so set `--cost-factor` to 0.49 and 0.62, for 10.6 and 13.3 ms.
To save time their steady phases last 60 s, where the real ones had 150 and 180. The surges have their real lengths, 60 s and 90 s, of which the second is inferred.

## Every run at 3,000 sites

Each is of seed 1, on a protocol that does not yet check its steps. Waits are p50 and p99 in seconds, without the heavy questions.

| run | without faults | its look-ups' p50 | steady | CPU ms; median machine idle | surge: answers/s, missed |
| --- | --- | --- | --- | --- | --- |
| **the real hunt** | 3.47, 7.43 | 2.26 | **3.72, 9.57** | 21.3; 39% | **5.24**, 91% |
| 1. Nothing fitted: 1.7 times the table, tunnels at half, freezes of 250 ms a minute, no idle trains | 1.88, 5.28 | 1.32 | 2.44, 5.55 in 45 s | 18.9; 55% | stopped |
| 2. 2.2 times, the tunnels, and idle trains | 2.62, 6.96 | 1.62 | 2.85, 6.52 in 60 s | 19.3; 48% | stopped, for a heap of 5 GB was full |
| 3. 2.6 times, and freezes of 350 ms every 20 s | 4.48, 10.09 | 2.65 | stopped | | |
| 4. **Freezes of 280 ms every 36 s** | 2.97, 7.93 | 2.00 | **3.59, 11.19** | 22.0; 38% | **6.96**, 92% |

The first run used an earlier table, whose times were a tenth longer, and a guess at the flood's bytes.

**The fourth is within a third, but its rate only just**: 3% low, 17% high and 33% high. Nothing was fitted to the surge. It gave 373 answers, and the real one 346.
Most of the difference is the draining, which counts in the rate: 9 s against 21. A client of a stalled peer waits for 25 s, and that run left such clients out. They have been counted since.
The classes' steady medians agree too, though none was fitted:

| | look-up | breakdown | ranking | flagship | two steps | heavy |
| --- | --- | --- | --- | --- | --- | --- |
| real | 2.61 | 3.19 | 4.04 | 4.55 | 4.97 | 3.56 |
| simulated | 2.44 | 3.33 | 4.09 | 4.51 | 4.97 | 3.47 |

**Coverage is too good**: 99.995% and 99.98% of the healthy sites, where the real run had 99.96 and 99.69. Most real absences were restarts that took over 15 s. A simulated launch always takes 9.5, however full its machine is.

### The attack load: a miss

| real, then simulated | steady p50 | p99 | CPU ms | surge: answers/s | missed |
| --- | --- | --- | --- | --- | --- |
| 148 machines (fe71684) | 1.69, **2.47** | 3.00, **6.67** | 10.6, 11.2 | 16.1, not run to its end | 0.4% |
| 125 machines (5078f2e) | 1.98, **2.76** | 4.25, **6.73** | 13.3, 14.0 | 12.0, not run to its end | 13% |

**All four waits are too long, by 39 to 122%.** Both surges were stopped for lack of time, so their rates are unknown. Nothing was changed afterwards. We have not found which of these is to blame:

- The freezes stand for whatever else was slow in the hunt's run. Those were other machines, and peers with other options of the JVM.
- The real runs had the first dataflow, with other roles and failovers. We simulated today's.
- Today's planner gives a tenth of the attack's questions a scout, which may set the p99. They are all flagships, and in the first run that class has a p99 of 7.3 s, where the others have at most 4.3. As far as we know, the real runs had one pass.
- The loss of 150 sites weighs more in 60 s than in 150 or 180.

A real run that records each peer's pauses would replace the one fitted wait by a measurement.

## What checking every step costs

This is one run of each, at 376 sites with one flooded, with `--seconds 45 --surge-seconds 30`. The second is of the commit "Let one confirmation do where only two members could check", and so has some other changes too.

| | without faults | steady | its look-ups' p50 | CPU ms | MB | frames | surge: answers/s, missed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| no checks | 1.61, 3.51 | 1.77, 5.25 | 1.12 | 21.5 | 39 | 2,178 | 9.0, 87% |
| every step done again | 2.38, 9.25 | **7.46, 15.74** | 2.37 | **29.9** | 87 | 4,049 | 5.5, 91% |

An answer costs 39% more, which leaves the busiest machine 12% idle at 7 questions a second. The steady phase is then near its limit. It has not been run at 3,000 sites.

## Speed

The profile at 3,000 sites is flat, and nearly all of it is the protocol's own code, waiting for memory. So there was little to cut, and the work was spread over cores instead.

**Machines run side by side.** In each millisecond all machines run at once, and only note what they do to the world. That is then done in one order, so a seed gives one run on any number of threads, which `HuntTest` checks.

| of the samples of four threads, under load | |
| --- | --- |
| machines, side by side | 50% |
| links, observers and checkers, on one thread | 8% |
| collecting | 8% |
| waiting for the others | 33% |

The whole scenario, with 41 million frames, took 16 minutes on four cores, which a build shared for six, on a machine with every core busy. The pact's start takes a minute of that.
**That misses the aim of many runs an hour.** By those shares, many cores could give about seven times the speed of one. That is reasoned, and not measured.
The next step is to run the links beside the machines, a millisecond behind them. The largest items in the protocol are `PactLoad` with 8%, `ContributionTracker.allIn` and `Recipients.admit`.

**The suite is no quicker.** Ten seeds of `mixed` on contended cores, one run each:

| JVM | CPU, s |
| --- | --- |
| G1 and the optimising compiler | 140 |
| the serial collector, huge pages, compact headers, and much less inlining | 99 |
| G1 and the quick compiler alone | 106 |
| the quick compiler, with that collector and those pages | 107 |

Short simulations already use the quick compiler. Less inlining may not pay over the 200 seeds of `ScenariosTest`, so the suite's options stay.
`./muster simulate` now has the options of the runs above: the parallel collector, huge pages and compact headers. Their own gain was not measured.

## Wrong guesses

- **A flooded site's rows weigh what others' do.** They weigh under half, since a million spoofed sources lie close together. The first table doubled that site's traffic.
- **The simulator's thin links were the benchmark's.** They were other sites, and one of those was flooded. The first small run therefore had a victim, and a p99 of 18 s.
- **Freezes would add to the wait in proportion.** Four times as much frozen time, with a fifth more for the engine, took the median from 2.6 to 4.5 s. They also bring false suspicions, and a third more frames.
- **A trail would explain every millisecond.** A held step that another question releases continues that question's trail. A seventh of the usual wait, and a quarter of the slowest, is lost that way or is in waits under 4 ms.
- **Spinning helpers are harmless.** They kept the cores from the compilers, which take two fifths of the CPU in a run's second minute. They now yield.
