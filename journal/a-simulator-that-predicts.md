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
