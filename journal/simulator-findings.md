# What the simulator found

No seed has given a wrong answer, or lost one. Every bug below cost answers or coverage. Times are
simulated.

## 1. Overload collapsed

`overload --sites 60`, at three times the best rate: 1.7 answers a second where 7.3 were possible,
and 1,512 slow refusals against 896 prompt 429s.

A root judged the load by its own queue and by what its cell's sites had said in their replies. But
the largest sites fall behind first, a root is seldom one of them, and their replies wait in the very
queue that they report. Now a site that is two seconds behind tells its neighbours (c6c09a6): 8.6
answers a second, and every miss a prompt 429.

Two more parts went in with that. Each was later taken out again to see whether it was needed, with
`--sites 60 --cores 2 --seconds 60`, where links are the limit:

| variant | answers a second | slow misses | afterwards |
| --- | --- | --- | --- |
| All three parts | 30.7 | 0 | recovers |
| The backlog ignores the send queue | 60.6, leaving out a tenth of the sites | 2,805 | not reached |
| Abandoned replies stay in the send queue | 30.5 | 0 | still gives a 429 after 20 s of quiet |

I thought that a peer's neighbours were sample enough at any size. At 12 sites they were not (415
slow misses), so in pacts of up to 64 everyone is told.

It then failed again at 12 sites, once the model had the engine's measured costs (641 slow misses),
and real processes collapsed too. The change made for those, admitting on the measured turnover of
queries and keeping a shorter queue in a flood, mended this as well. The scenario was not changed.

## 2. A custodian that only the root could reach stalled the query

The root watched every custodian, and reducers trusted it to. If the root heard one that the reducers
could not, they waited for its slices until the deadline. A flooded site with a few working routes
looks just like that.

Mixed faults showed it once, in a seed whose pact was too broken to be owed an answer, and never again
in sweeps of up to 3,000 seeds. A blow aimed at it in `fan-in-collapse` failed on its first try in three seeds of three.
Now a reducer reports custodians that stay silent, and the root replaces one end (7c9c2bb). The lesson:
random storms are good at safety and poor at liveness, since most of them excuse a refusal.

## 3. So did a root that only its own cell could reach

The same blow at the root gave a refusal. The root found relays to the custodians, but they did not
learn of them. Answering through the relay by which a suspected site was heard gave answers, but in
up to 15.7 s, and one left out 14 healthy sites of 200. So a root that has met silence in three
quarters of the other cells also hands the query back, once, and the asking peer takes the next root
(8e20ff6).

That was not all of it. Later changes shifted the suite's seed, and the blow then caught a root
that was storing its answer, in a cell too small for twelve copies. It had let its custodians go, so it
noticed nothing. A root whose storing takes over a second now watches them again.

## 4. A custodian that had just restarted left newcomers out

It took the role before it had caught up on the roster, so it never asked the sites that had joined
its cell meanwhile. They were named as missing, so no promise was broken, but one answer at 3,000
sites and 5% churn covered only 99.93% of the healthy. A peer now declines the role until its roster
is current (8870db9). In six seeds at 500 sites and 20% churn, each seed's worst answer left out 2 or
3 healthy sites before, and 0 to 2 after.

## 5. A relay was kept when it was no longer needed

`fan-in-collapse --sites 40`, seed 5 of 24, left out a healthy site. After a restart it had been found
through a relay a moment before its direct link came up. Its custodian kept the relay, the relay was
paused, and the site was blamed. A direct probe from a site behind a relay is now answered with one.

Seed 16 then showed that a cut-off reducer could have a small cell's custodians dismissed one after
another. One that complains twice is now dismissed itself.

## What is left

- For a few seconds after a cut heals, the site can still be suspected. If its custodian is the one that
  suspects it, the answer leaves it out, by name.
- A site that wakes from a pause just before a question can be left out of it, because its custodian
  still suspects it. The two cases that I traced had woken 32 and 49 ms earlier. In a pact of under
  1,000, that one site is more than 0.1%.
- The slowest 1% grows too fast with the pact. See [scaling](../docs/scaling.md).

## A lost reply ran the whole query again

The sweep of 10,000 seeds at 2c93b53 had one failure, seed 5718, on links that lost 16% of frames. The
root's reply was lost 18 s into the query. The asking peer put the query again, and the root, which had
forgotten it, started from nothing. A root now keeps an answer for 8 s. With only that change on that
commit, the seed passes.

## Seed 4686: losing frames was far dearer than it looked

All 10,000 seeds passed at 3bd9c07. The next change to the protocol, of one constant, shifted every run,
and at 9611f7b seed 4686 refused a question while 124 of 127 sites were healthy. Its many cut pairs got
the blame at first, wrongly. For 18 s its links lost a quarter of all frames, and this followed:

1. Over 7 s the root found six of its custodians silent, each for a moment. It took itself to be cut
   off, and resigned. Now a custodian that is back on a direct link no longer counts.
2. The resignation was lost. The asking peer put the query again, and the same root began from nothing.
   Now a root keeps every outcome for 8 s, not only an answer.
3. The request still said that 20 s remained, so the root set its ceilings 7.5 s too late. Now every copy
   of a request says how old it is.
4. Under all of it, only a renewal repairs a loss, and renewals thin out to 4 s as a call ages. Now a peer
   that has had to put two calls again within 10 s renews every 200 ms (`overlay.Tempo`).

Any change shifts the seeds, so a pass proves nothing. Each fix was therefore switched on in the middle of
the failing run, whose narration up to that moment stayed the same, line for line.

| switched on | at | the question, asked at 16.5 s |
| --- | --- | --- |
| Nothing | | refused at 36.5 s |
| 1 | 24.0 s, just before the resignation | answered at 34.6 s |
| 2 | 24.0 s | answered at 35.6 s |
| 3 | 24.0 s | refused at 35.4 s, but by the root, with names |
| All four | 24.0 s | answered at 27.5 s |
| All four | 16.5 s | answered at 22.8 s |

The losses ended at 34 s, so the first two only scraped through. Asking under losses that never end showed
how large the fourth was. Eight pacts of 127 sites, 20 flagship questions each, with 9% of frames doubled
and 13% delayed as in that seed:

| frames lost | answered before | after | median wait after |
| --- | --- | --- | --- |
| 10% | 50 of 160 | 160 | 5.8 s |
| 25% | 0 of 160 | 160 | 11.2 s |

Storms had hidden this, since heavy loss seldom lasts for a whole deadline in them. `BadLinksTest` now asks
under such losses.

## A cell was left out on an old suspicion

`fan-in-collapse --sites 40 --seed 21` failed once, and passed later with no fix. At 8db909d, 5 seeds of 200
failed in the same way: 54, 106, 123, 152 and 200. A site was left out 1.5 s after its cut had healed.

In seed 54, it was in a cell of two, and the next blow killed the other. The root still suspected it, so
the cell had no custodian. Retrying sooner, our first guess, would not have helped: the probes were
queued on a connection that TCP had backed off to 3.2 s.

Now a root that has nobody left for a cell dials up to three of its members afresh, if they fell silent in
the last 15 s, and waits for that one attempt. Switched on at the failing question of each of the five
runs, this covers the site, at a cost of about a second. `BadLinksTest` aims the same blow.

Sweeping that scenario also showed a flaw in it. In seed 37 at 0add40b, a healed cut let the last query's
frames into a rehearsal, which then listed a step that the question does not have. The run ended with
"never came to". Blows now fall only on frames of the question that is being asked (74b7ad2).

## A step that comes only by chance

`fan-in-collapse --sites 100 --seed 3` failed at b4a3c16: a custodian "never came to" the step of sending a keeper's
reply. No question had failed. In that seed's rehearsal the custodian happened to be one of the answer's keepers, so
keeping became one of its steps, and the scenario gives each blow 50 questions to find its step. The eight blows at
keeping took 9 to 62. With room for them, that build and seed strike at all of them, and every promise holds. The two
steps of a keeper now get five tries for each site, and all others still 50.

Reading the scenario also showed that [ordering by deadline](the-burst.md) had blunted it. It tells one query's frames from
the last one's by their order, which had moved by 20 s. That is mended too.

## A path that a test reached only by luck

At 471f14f2 `RealRowsTest` failed, with every answer exact, because none of its 36 questions had split a cell. The rule for splitting had not changed.
With that test's limits, a cell of two to four sites is split only if its largest sites reply first, which the simulator's draws decide.
That happened in 4 of the 36 questions at 8d8cf206, and in 8 of 144 when 471f14f2 was given 24 seeds. So the test was wrong to rely on it.
It keeps all its runs and demands, and now repeats each seed with a tenth of the limit for a group. Every one of those six runs splits cells.

## Sites without a contact that they could dial

At cb597307, `outbound-only` failed for 7 of 40 new seeds, from 740000, because a new or wiped site was not ready after a minute. In the two seeds that were traced, all of that site's contacts were firewalled or expelled.
Such a site [must wait for its operator](bugs/expelled-sites-capture-a-newcomer.md), so the demand was wrong. The simulated operator now accepts the loss in just that case, after 45 s, and the site must still be ready
within the minute. An independent reader found that as strict as before, within the promises.

Seed 740004 was replayed afterwards. At cb597307 it fails, with `site-0056 is not ready after a minute`. With only the operator's change added to that commit, every promise holds, over 76 sites and 224 queries.
It also passes at 90dbc1da.

## The first dataflow's results

These are at 790fa76, and of seed 1 unless said.

| `./muster simulate` | result |
| --- | --- |
| `--seeds 10000` | All pass: 1 to 588 sites, 1,069,545 queries, 558,353 answers. So too at c83d26b. About two core-hours |
| `fan-in-collapse` | 3,000 sites: all 370 questions answered. At 6b36256, so too six seeds at 100 sites |
| `join-key-skew` | Passes at 3,000 sites. The model deals rows evenly, so this shows only that hot keys are found and spread; without that, 16 reducers gave 2.24 times the mean |
| `dissemination-holes` | 3,000 sites at 5%: 360 of 360 answered, and the worst covers 99.967% of the healthy. At 20% (6b36256): 360 of 360, all exact |
| `durability --sites 300` | All 443 answers are fetched |
| `overload --sites 100` | At 6b36256: 12.3 answers a second of 13.9 at best, and every miss a 429. Answers then cover 99.8% of the healthy sites, and 88% at worst |
