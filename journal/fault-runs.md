# Faults on real processes, on one machine or many

## One schedule, computed everywhere

**The problem.** "Healthy" must come from the injector and not from the pact's own opinion. On 125
machines there are 125 injectors, and nothing may be copied between them.

A controller that sends orders would need an agent on every machine, and collecting the injectors'
logs would make the report wait for a second step. Instead the schedule is a function of the seed
(`fleet.Churn`). Each machine carries out its own part, and the client computes the whole. The price is
that the client believes the schedule: a fault that comes late is still booked on time. In a rehearsal
on a busy machine, crashes and stalls took effect at most 0.12 s late, and joins 0.37 s.

A local run is the same code with loopback addresses for machines. So every local run rehearses the
large one, and nftables can cut off a single process.

**A first schedule drew each fault's kind at random.** In the first one-minute run that gave two cuts:
one of 2 s, and one of a site that was still joining. The run passed and said almost nothing about
cuts. Kinds are now dealt from a shuffled deck, and a check demands that a struck site really is absent
from the answers.

## What the first run with real cuts found

That run failed: answers covered 99.88% of the healthy sites. Two questions had been asked at a site
while it was cut off. When the cut healed, its links came back one at a time, each at its next retry,
and the root answered at the first moment that `min_coverage` was met. The answers were exact, and named
the two healthy sites as unreachable, but a few seconds' wait would have covered them.

We could have excused answers whose asking site was unhealthy. But a flood's victim is just who will
ask. So the root now waits up to 5 s for the other links, and only if it had been short of sites
(`Root.HEALING_MILLIS`). The same run then passed, with nine such questions in it.

## Striking a role at each step, with no hooks

The simulator can crash a peer at any event. For real processes, a switch such as "die after sealing"
would put test code in the peer. The `fanin` drill instead asks one question at a time and polls the
peers' ordinary counters, which show who is root, who is custodian, and how far each has come. Emulated
delay keeps the steps apart. All 28 blows (two roles, seven steps, killed or stalled) fell while their
question ran, in 33 questions, and each was answered exactly. The limit: a blow lands some milliseconds
after its step begins, and so may fall in the next. The simulator covers the instants between.

## An overload drill that did not overload

The first `overload` drill measured the best rate for 45 s, and then sent three times that. It passed,
with "71.6 of 24.8 answers a second" and not one 429: the JVMs had been cold and the machine busy
while the best rate was measured. Now a flood that beats the best rate raises it and is run again, and
the drill fails if it never finds the top.

## Overload on real processes

The repaired drill then failed, though the simulator's overload scenario passed. All runs: 12 sites at a
fifth of full size, with the client, on four cores (`taskset -c 28-31 ./muster chaos overload`) of a machine
that others were using. Its load average is given, because it moved the pact's capacity during a run.

| admission | load | best, answers/s | at 3 times that | misses that were not a prompt 429 |
| --- | --- | --- | --- | --- |
| by the sites' queues alone | 50 to 110 | 17.7 | 6.4 | 1,048 of 2,676 |
| the same, a later build | about 100 | 25.5 | 0.2 | 3,382 of 4,202 |
| and by turnover, with a short queue in a flood (3a3a2b2) | 55 to 167 | 9.8 | 5.7 | 53 of 1,388 |
| and remembering the last rate | about 65 | 29.6 | 28.0 | 0 of 3,450 |

A site's queue holds only the work that has reached it, and leaves out the merges and the storing to come.
So queries were let in until they waited nearly the whole deadline, and any slowing then lost them all.
A class since [replaced](admission.md) measured the whole wait instead, by Little's law over the queries in a peer's custody.
And once a root turns away more than it takes, it allows 40% of the deadline and not 75%.

The third run showed queries ending in waves. Between waves there was no rate to go by, so the root let in
everything, and made the next wave. It now keeps its last rate for 30 s.

The last run also had the steadiest machine, so how much of its gain is due to the change is not known. In a
pact of 3,000 a peer holds too few queries for turnover to count, and the queues decide alone. One risk is
untested: a surge whose waits stay near 15 s could tip into the short queue, and stay there.

This design failed again later, and was replaced: see [admission.md](admission.md).

## On twelve machines

Run twice, at 7c9c2bb and 3bd9c07, with 36 sites under load: losses of power that drop unsynced writes
(in the first run also of all machines at once), a partition of three machines from nine, a full disk,
a destroyed machine, and clocks ten minutes ahead and behind. All six checks held both times, over
2,570 and 15,651 answers, and 12,956 and 7,839 acknowledged batches.

A third run, at 5078f2e, had one clock ten minutes ahead and the other faults as before, with a loss of
power on all machines at once. All six checks held, over 4,688 answers and 11,505 batches.

A fourth, at 6b36256, was like the third. All six checks held, over 3,469 answers and 14,414 batches. During the partition
the large side answered all 42 of its questions. The small side refused 13, and answered 3 that were still open at the healing.

A different run on such machines found a plain bug. Test pacts took their ports from below 32,768,
assuming Linux's usual range for outgoing connections. These machines' range began at 16,384, and peers
found their ports taken. `Ports` now reads the range.

## A joiner that was late

`chaos holes --churn 20` **failed** at 6b36256, with 60 peers on 8 saturated cores. Every answer was exact, but 19 named a new
site as `recovering` after the 15 s that the drill allows it. These are all the runs, on one machine and seed:

| | the drill started it late by | from its start until it listened | until it had joined | verdict |
| --- | --- | --- | --- | --- |
| 6b36256 | 3.2 s | 10.8 s | 14.0 s | **failed** |
| a joiner waits 2.5 s at most for its rehearsal (e02778a) | 2.0 s | 10.1 s | 13.0 s | passed, by 0.04 s |
| the drill writes the joiner's files beforehand | 0.04 s | 10.3 s | 13.4 s | passed |

**We blamed the rehearsal, and that was mostly wrong**: the second run passed chiefly because the drill was less late. The
allowance counts from the schedule, and the drill spent up to 3.2 s of it on writing keys and files in a starved JVM. It now does
that before its clock starts. No limit, load or seed changed. The peer still needs 13 of its 15 s on such a machine, and we did not
find out where they go. [Later we did](starting-sooner.md), and it now needs about 7.

## Bursts on an idle pact

These are the runs on real peers while [the excess of a burst](bugs/burst-on-an-idle-pact-got-no-429.md) was taught to get a 429. The machine was shared, and its load was 35 to 115 on 32 cores.
Sixteen peers had two cores, and could answer 15 to 30 two-pass questions by the deadline.

| build | 77 questions | answers, 429s and refusals |
| --- | --- | --- |
| before | at all peers in 2 s | 0, 0, 77 |
| sites forecast their queues | the same, twice | 9, 58, 10; and 2, 72, 3 |
| | at one peer, twice | **0**, 2, 75; and **0**, 13, 64 |
| and planning goes oldest first | at one peer | 19, 58, 0 |
| | at all peers in 2 s, and at once | 1, 72, 4; and 7, 70, 0 |
| and planning counts towards a scout's time | in 2 s, twice, and at once | 4, 67, 6; 5, 67, 5; and 9, 68, 0 |
| with an earlier end to planning in a busy pact, which was dropped | the same | 2, 69, 6; 7, 69, 1; and 6, 66, 5 |
| 17e8a252 | 54 in 2 s, where 18 could be answered | 14, 40, 0 |

The independent check's burst, of 200 questions on 31 sites, **failed** at 62a43049. It had four cores where it needs eight, at a load of 125, and the client took 10 s just to send the questions.
Two bursts got 349 429s, with a median wait of 12.5 s, and 28 refusals. The first got no answer. The second got 23, which left out 19% of the sites as `late`.

`chaos overload` **failed** at f3e18d8d, on four cores that gave 12.9 answers a second where they once gave 30. Of 1,895 misses, 3 were refusals at the deadline, and the rest prompt 429s.
In the second flood, `FloodRule` admitted in waves, and answers took up to 19.9 s. The three were flagships of those waves. Whether the build before does the same on so slow a machine was not tried.

## `chaos holes` on four busy cores

After [the longer wait for a suspected site](bugs/missed-probe-cost-a-running-site.md), the drill ran once with 60 peers on four cores, which other work shared. It **failed**, with 56 breaches among 2,318 healthy sites.
Five of the first eight questions, which met cold peers, were refused, and the other three left out sites as `late`. The other breaches were a joiner that needed 39 s and a restart that
needed about as long, where the drill allows 15 s. No running site was `unreachable`, and every other check held. The drill has passed on twelve cores.

## Every drill and slow check, after the fixes

These ran within one hour on seven cores of a machine whose load average was 90 to 180, with two to five runs at a time. So each had fewer cores than the table says,
and far fewer than it needs. No run had a wrong answer or lost a batch. `holes`, `outbound`, `large`, `soak` and `checks/lists` were not part of this series.

| commit | command | cores, shared | minutes | result |
| --- | --- | --- | --- | --- |
| 3c3d73b1 | `checks/run --seed 1` | 4 | 10 | passed: 1,413 answers, 10,206 batches |
| 3c3d73b1 | `checks/run --heavy` | 4 | 22 | **failed**: 1 of 826 owed questions was refused. 1,380 answers were exact, and every path was reached |
| 3c3d73b1 | `checks/run --heals` | 3 | 6 | **failed**: 1 of 504 owed questions got a 429, through [a bug](bugs/flood-outlasted-itself-behind-a-cut.md). 667 answers were exact |
| 3c3d73b1 | `checks/limits` | 3 | 45 | **failed**: 238 of 242 expectations held |
| 3c3d73b1 | `checks/standing` | 4 | 6 | **failed**: 46 of 47 expectations held |
| 3c3d73b1 | `checks/policy` | 3 | 9 | passed: 255 expectations |
| 3c3d73b1 | `checks/install` | 7 | 6 | passed |
| 3c3d73b1 | `checks/upgrade` | 3 | 6 | **failed** before its verdict, through [a bug of the drill](bugs/upgrade-drill-skipped-a-start.md) |
| 3c3d73b1 | `chaos blackout` | 3 | 3 | passed |
| 3c3d73b1 | `chaos fanin` | 3 | 6 | passed: 42 blows |
| 3c3d73b1 | `chaos founders` | 3 | 5 | **failed** on time: 17 breaches among 838. Its other nine checks held |
| 3c3d73b1 | `chaos churn` | 3 | 3 | **failed** on time: 21 breaches among 762. Its other eight checks held |
| 3c3d73b1 | `chaos skew` | 3 | 3 | **failed** before its verdict |
| 3c3d73b1 | `checks/plans` | 4 | 29 | passed: 1,085 answers, 13,507 batches |
| 8a2478ae | `checks/upgrade`, with the drill mended | 3 | 13 | passed: 2,346 answers, 7,154 batches |
| 8a2478ae | `checks/limits wrong_clocks time_passes`, with the check mended | 3 | 7 | passed: 39 expectations |
| 8a2478ae | `chaos overload`, with [a change that was then undone](bugs/flood-outlasted-itself-behind-a-cut.md) | 5, its own | 4 | **failed** on time: 8 of 1,804 misses were refusals at the deadline. Its other ten checks held |
| 3c3d73b1 | `chaos overload`, for comparison | 5 | 2 | stopped before its verdict, since other work had come to share its cores |

**Slow starts.** A restart takes 4.5 s of processor time, as it did at f9e5d496 (4.9 to 5.5 s, in a build that had no startup cache). Here it took 12 to 25 s of real time. That explains these failures:

- In `churn`, two restarted peers listened only after 17 and 22 s, where the drill allows 15. The breaches that it printed are all of those two.
- In `standing`, the asking peer needed over 20 s to start again, so a scan was reported after 36 s where 30 are allowed.
- In `limits`, a question was refused at its deadline of 20 s while a peer was starting, which failed "a batch is whole or absent". The count was right at the next question.
  And a wiped joiner listened after 14 s, where the check waits 10. Its log shows that it knew of its loss, and it was never covered.

**Other lack of processor time.** These causes are inferred from the load, and were not shown by a run with more cores.

- `founders` answered less than one question a second on 26 processes, and the breaches that it printed are refusals at the deadline.
- `skew` had 160 sites on less than three cores, and its first question reached none of them in 20 s.
- In `limits`, six of eight batches of 63 MB got no reply. The check waits 60 s for one. The later counts show that each was stored once.
- In `--heavy`, the question was sent while all 15 peers were still starting, and no core was idle until its deadline. The check excuses sites that are `late` on busy cores. But the refusal called three sites
  `recovering` that had been ready for 8 to 10 s, since a site keeps its last reason until its rows have come. That stale reason was not changed: the root waits for such a site just as for a late one.

**A fault of `checks/limits`.** Its fourth failure was that one site kept an old record after "eight days of running". An earlier part had given that site a clock that was a year slow.
That sets retention's time back, on purpose, and a site makes that up only after it has run for the retention's age. The check added eight days to the time that was set back.
It now adds them to a time that is no earlier than its own start, and expects the same as before.


## The last runs

These had more cores, though other work still shared most of them, at a load of 45 to 110. The program of adfba3ea and of 8c31cc26 differs only in how the PostgreSQL port reads a time with an offset.

| commit | command | cores | result |
| --- | --- | --- | --- |
| 3c3d73b1 | `chaos soak --seconds 2700` | 9 | passed: 15,491 answers |
| 1f8e9d23 | `chaos soak --seconds 3600` | 4 | passed: 20,763 answers, and 341.5 and then 343.5 MB resident |
| 1f8e9d23 | `chaos founders` and `chaos churn` | 11 | passed |
| adfba3ea | `chaos holes`, `outbound`, `skew`, `churn` and `founders` | 17 | passed |
| 8c31cc26 | `chaos overload` | 4 | **failed** on time: 42 of 2,704 misses were no prompt 429. Every answer was exact, and the rate of answers held |
| 8c31cc26 | `checks/standing` | 5 | passed |
| 8c31cc26 | `checks/run --heals` | 6 | passed, which is no sign that [its bug](bugs/flood-outlasted-itself-behind-a-cut.md) is gone |
| 8c31cc26 | `checks/contract` and `checks/sql` | 6 | passed |
| adfba3ea | `simulate hostile-member`, seeds 1 to 1,000, and 200 at eight sites | | passed |
| adfba3ea | `simulate mixed`, seeds 1 to 500 | | **failed** on [seed 282](bugs/many-wiped-sites-wait-for-destroyed-ones.md) |
| adfba3ea | `simulate mixed`, from seed 501, stopped before seed 750 | | **failed** on [seed 578](bugs/five-neighbours-lost-their-disks.md) and [seed 593](bugs/many-wiped-sites-wait-for-destroyed-ones.md) |

In all three seeds, sites wait for their operators after many disks were lost. A sweep of 10,000 seeds has not run since the fixes, and at that rate it would find about 40 such failures.
The failure of `overload` was not traced. It looks like what is left of [the burst's bug](bugs/burst-on-an-idle-pact-got-no-429.md).
`chaos large` and `checks/lists` have not run since the fixes. `checks/limits` and `checks/run --heavy` have not run again since they failed above.
