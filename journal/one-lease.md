# One lease, and liveness at a constant rate

## The problem

Every open call was probed until it ended, and every block was acknowledged. Over half of a flagship's frames at 3,000 sites said only that somebody was still there, or had got something.
A frame costs 0.2 to 0.5 ms, and the number of probes grew with the wait. So a late pact made itself later. `Tempo` and the rules for [starved peers](starved-together.md) damped that, and each had a loop of its own.

## The design

| part | rule |
| --- | --- |
| lease | A query's calls last 20 s, and others 12 s. A call is renewed only 6 s before that |
| `Watch` | A probe is wanted only on a link that calls wait on, and that has fallen silent. Each kind of call has one allowance for all of a peer's links, and the link that has been silent for longest goes first |
| loss | TCP loses frames only when a connection changes or a queue is full. The transport reports both, and one probe then finds what is missing. A call that is put off is told so |
| posts | A block of one chunk gets no reply. TCP's acknowledgement counts as delivery, and the block is sent again if a probe finds it unknown |
| retries | 32 at once, and then 2 a second, for all of a peer's suspects. A stalled site gets one in 20 s unless a call waits for it |
| starvation | A peer says it once, and then marks its frames. Its own lateness stretches its own timeouts |
| idle links | Three probes in 20 s. The kernel's keep-alive holds the rest open |

Only evidence of a fault lifts an allowance. A timeout has all silent links probed once. A frame that is provably lost has its link probed every 200 ms for 10 s, and losses on two links have all links probed so.
Lateness is neither. What a role's holder gets is 64 probes a second for all of a root's links, after 0.4 to 2 s of silence. An aggregator's sites share 2 a second, since only the last of them matters.

Only its aggregator can send a lost block again. So if that one is gone, and a reducer then says that it still awaits the block, as it does every 2 s, the root takes its successor's (`lost-blocks-and-aggregator.txt`).

## What each change gains

All is simulated, on one seed. A pact of 3,000 sites is asked one flagship every 4.2 s. The witnesses' notes are left out.

| | all frames in 4.2 s | probes | replies to blocks | load reports | an idle pact's frames in 4.2 s |
| --- | --- | --- | --- | --- | --- |
| before | 43,150 | 22,100 | 4,300 | 2,100 | 24,600 |
| the watch, the leases and the idle probes | 24,100 | 4,200 | 4,200 | 1,000 | 6,200 |
| and posts | 20,400 | 4,300 | 0 | 1,400 | 6,200 |

So the flagship itself now takes 14,300 frames, of which 600 are probes, or 12,800 without admission's load reports. An idle site sends 0.49 a second, for 1.95.
The first row cannot be subtracted in that way, since a question's probes then took the place of idle ones.

`simulate hunt --sites 600 --seconds 60 --surge-seconds 30 --seed 3` has all the changes together, against the commit before them. That pact is near its capacity, so it shows the loop more than the frames' own cost.

| | before | after |
| --- | --- | --- |
| calm: frames for an answer, and probes among them | 10,389; 4,822 | 4,232; 697 |
| calm: the loop's CPU ms for a site and answer | 11.5 | 7.6 |
| calm: p50 and p99, s | 4.9, 17.6 | 3.1, 12.3 |
| with churn: p50 and p99, s | 9.1, 20.0 | 3.8, 14.9 |
| with churn: missed; healthy sites covered | 15.5%; 99.94% | 0.2%; 99.99% |
| surge: healthy sites covered; probes for an answer | not run to its end | 99.999%; 1,322 |

The census's look, the timer for relays and the allowance of retries were not measured alone. The timer was 0.5 of an idle site's 30 events a second.

## What misses its budget

`FrameBudgetsTest` counts at 256 sites.

- **A site that is away for 20 s** costs, for each link and with its return: 4.3 frames if it pauses, 2.6 if it crashes, and 9.7 if it loses power. The aim for the last was 5. It looks like a cut, so relays are tried, and its return is told as a healing.
  That figure swings with the timing of the retries through relays: five seeds gave 5.7 to 10.1, and 4.7 to 11.6 after a change that only shifted the random numbers. So the test's bound of 11 does not hold for every seed.
- **Half the processor** adds 10% to a question's frames where the wait goes from 2.6 to 3.6 s, or 17 to 22% with admission's load reports, which the test leaves out. From 3.6 to 6.9 s it adds 46%, or 27% without admission's load reports.
  A root that is to notice a stall within about 2 s must hear from each holder that often, so this part grows with the wait. The allowance caps it only beyond 128 links.

## What failed, and what was left

- **A second of silence before any probe**, as first planned, cannot notice a stall in the 1.1 s that `CallsTest` demands. The allowance bounds the rate, so the gap can stay short.
- **No word of starvation at all**, with only the mark on frames, lost an answer in `OwedAnswersTest`: in an idle pact no frame carries the mark. Saying it once, together with probing a new holder at once, mended that.
- **Looking for TCP's acknowledgement after the usual reply time** lost 13 answers of 200 among starved peers. That time grows with their lateness, so aggregators seemed to lag, and got backups.
  The path's own round trip still made 101 backups and failovers. A look every 50 ms makes none.
- **The simulator called a block acknowledged while it still travelled**, which the real transport does only for a single segment. A cell that lost power just after "delivered" then lost its sites (`LostAggregatorTest`). `Wire` now waits for the round trip.
  We first blamed a rule that gave up a lost aggregator's seals after 2 s. It was not the cause, but would have dropped good seals under slow reducers, so it now asks for their word.
- **A flag for "losses are expected"** was cleared by the reply to an unrelated probe, so a call to a restarted site was not put again. `RecoveryTest` found it.
- **Doubts that ride on other frames** were not built. A root seldom hears from the holder that found the stall, so each root would pay for it again. Doubts got a far smaller allowance instead.
- **Numbered frames** were not built. A block is the last frame on its link, so no later number would show its loss, and an acknowledgement is the very frame that was to be saved.
- **Two watchers for each site** were not built. They would cost a lone question some 12,000 frames.
- About 4% of a flagship's blocks overtake their reducer's role, are put off, and are sent again 200 ms later. The reducer could hold them instead.
