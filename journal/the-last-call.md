# The last call

## The problem

A pass waited to its ceiling for any site that was alive. [At 1,410 sites](where-the-time-goes.md#what-still-stands-in-the-way) one slow machine took the steady median from 7 s to 17, and its sites then mostly missed the answers anyway.
`Stragglers` excused only a site that never replied, and one reply to any query cleared it.

Simulated figures are of `simulate hunt --flooded-sites 2 --slow-machine 0.2 --cold-factor 2.5 --victims-machine 0.8`. *Rows* are the healthy rows off the slow machine.

## The options

An earlier trial ran these at 376 sites and 18 ms a question, with medians of three seeds.

| option | steady p50, s | surge: missed, % | its rows, % | the flooded site, % |
| --- | --- | --- | --- | --- |
| As it was | 15.7 | 16 | 99.5 | 69 |
| A site that is behind says so, sheds its queue and holds no role | 2.3 | 14 | 90.0 | 30 |
| Its aggregator remembers that it is slow | 4.1 | 18 | 97.0 | 48 |
| Go on 1.5 s after five sixths of the cell | 3.0 | 16 | 95.9 | 34 |
| A round in hand at 9 s | 15.0 | 15 | 95.0 | 42 |
| A last call to each late site in each pass, but not in a surge | 3.1 | 17 | 99.8 | 82 |

The last one was built, with four changes.

- **The call is a probe.** The trial updated each request once a second. A slow site with 100 open passes would have had 200 more frames a second. A site's pace is the same for all passes, so it rides in its load report, and the call needs no message of its own.
- **The grace is never under 1.5 s.** The trial's was 3/40 of the deadline, with the call in its second half. That is 112 ms for the 3 s of `OwedAnswersTest`, which is less than a round trip, so healthy sites counted as silent. This was found by reading, and that test passes unchanged.
- **It holds in a surge too.** The trial left a surge to wait until the ceiling, which is what makes its waves.
- **Sites that a round leaves out are told to stop.** They used to work on until the answer was packed. Its own gain was not measured.

| steady, 376 sites, cost factor 0.8, seed 1 | p50, s | p99, s | rows, % |
| --- | --- | --- | --- |
| cdb32c379 | 15.5 | 18.7 | 99.95 |
| with the last call, and the other changes of that day | 3.0 | 7.3 | 99.95 |

On 40 real processes, two sites got a third of the processor time that they needed. The aim is a 90th percentile under 5 s. The earlier code had a median of 11.4 s.

| run | median before, s | then: median, 90%, s | missed, of 350 | other sites, % | the flooded site, % |
| --- | --- | --- | --- | --- | --- |
| seven cores, which were full | 3.3 | 3.7, 6.5 | 2 | 99.99 | 100 |
| twelve cores | 1.4 | **7.8, 13.7** | 6 | 99.39 | 99.7 |
| the same build again | 1.3 | 2.7, 3.1 | 0 | 100 | 100 |
| 2185030af, twice on twelve cores | 1.4, 1.4 | 2.7, 3.5 and 2.7, 3.2 | 0, 0 | 100 | 100 |

One more run had no verdict, since its machine was too crowded even without slow sites. **The second run is not explained**, and its logs were not kept. The host was shared. It may also be that a site whose loop is starved leaves its requests unread in the socket, and so reports a short queue.

## How slow is too slow

These are surges at 188 sites in cells of 47 and a cost factor of 0.4, about 11 ms an answer, with [the window](a-window-at-the-sites.md). Each is one run of each seed, and other rules changed between them.

| a site with a long queue is awaited | answers a second | rows, % | what else |
| --- | --- | --- | --- |
| if it serves 8 passes a second, until the ceiling | 12.3 | 99.98 | It sets the pact's pace, and passes end at their ceilings: 8 refusals |
| only if it serves 13 questions a second | 17.3, 17.9 | 99.5, 98.6 | Each site that is left makes the pact quicker, and so the next one too slow |
| until two thirds of the question's time | 13.7, 15.1 | 99.99, 99.97 | A burst's passes all reach that moment together |
| for 5 s from the start of the pass | 15.6, 16.1 | 99.78, 99.93 | At 14 ms an answer it leaves out the largest sites: 98.6% |
| **for 5 s if such sites are a hundredth of all, and otherwise until two thirds** | 15.6 | 99.95 | 99.2% at 14 ms |

The third ran on 768 real sites. Two sites that had just restarted held all 94 passes of the burst's first 6 s until 13.2 to 13.9 s, and half of those were then refused. That led to the last two.
Where processors are free, the last steps are short, so more than a hundredth are awaited until the ceiling. `SurgeTest` lost a healthy site without that.

A site's rate is taken over 4 s, or over 8 s if that is higher. With the first alone, `SurgeTest` lost a site that served 40 a second and was held up for a moment.

## What it replaces

`Stragglers` is gone, with its trial requests and the asker's list of mute sites. A site now finds out for itself that its engine hangs, by an empty job after a contribution that was given up, and says so. One that answers probes without a report is mute. `MuteMemberTest` passes unchanged.

**`FewSites` stays.** By reasoning, without it nearly every pass at 3,000 sites would wait out the grace for a site that has just crashed. That was not measured.

## What it costs

- A machine whose sites cannot serve about ten queries a second is left out of most answers of a busy pact, though nothing is wrong with it but its speed.
- Such a site still serves the earliest deadline first, and so mostly works on what is about to be given up. It was in 1% of the answers of 40 real processes. Serving the newest first would help it, but would be ruinous where more than a twentieth are slow, and a site cannot tell which holds.
- Where all sites are slow, the last of them can be left out for little gain. A model tester put bursts of 40 to 60 questions to 20 equal sites on four cores. 10 of 200 answers named a sound site `late`, against none before, and were no quicker.
- A member that claims a flood, or a short queue, can hold passes until the ceiling, as any could before.

## Wrong guesses

- I compared a site's rows with the median of all reports. Most were from before the load and had none, so the flooded site was left out of its first 19 answers.
- I took 15 s without a finished job for a hung engine. One long merge looks the same.
