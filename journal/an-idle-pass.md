# The wait of a pass that does no work

## The problem

At 3,000 full-size sites on 125 machines (a759bf5aa), the median look-up took 2.6 s without churn and 3.7 s with it. Its stages take under 10 ms.
In the simulator it takes 1.2 and 2.1 s. **The changes below remove only a part of that.** With the first three (71595edc), traced look-ups on those machines took 2.0 to 3.7 s, and 2.5 at the median. The fourth has not been run there.

## Where the time goes

The simulated columns are medians at 3,000 sites, with look-ups alone at three a second, on one seed: 18 without churn, and 120 with 5% a minute.

| reached after, in ms | simulated | with churn | what real peers add |
| --- | --- | --- | --- |
| the root has the query | 77 | 68 | 30 for HTTP, by the peers' logs against the client's. Planning was not timed |
| the last aggregator has it | 204 | 210 | up to 750, if that is a stand-in that must be dialled |
| half of the cells have reported | 623 | 670 | |
| the last cell has | 771 | 1,242 | **about 800 and more**: the slowest site took 1.2 to 7.1 s in twelve look-ups, 1.5 s at the median, against 0.44 simulated |
| the asking peer has the draft | 867 | 1,355 | 13 of CPU to pack. The root's other work was not timed |
| the coordinator has the copy | 938 | 1,823 | 80 of CPU: open 3, parse 14, check 9 without signatures, pack again 54 |
| the ID is given | 1,213 | 2,085 | 30 of CPU to open and read it again, and 18 for HTTP |

The CPU is that of a JVM's first large manifest, under the options that ship, after 300 small ones. That is the usual case, as each peer asks once in seven minutes. Later ones take 85 ms in all, for 125.
[Coalescing](a-sites-budget.md) adds up to 30 ms to each of ten hops, and twice that on emulated links, so about 0.3 s. That is reasoned.

So the slowest of 3,000 sites is the largest item. In the first look-up that was traced, the five slowest sites' numbers were equal modulo 124, so they very likely shared a machine.

## What was changed

| change | its own gain |
| --- | --- |
| **Replies enclose newcomers' records.** The aggregator, the root and the asking peer each fetched them in two round trips. At most eight are enclosed, and any others are still fetched | Under the churn above: p50 1,984 to 1,637 ms, p99 2,713 to 2,296, with all healthy sites covered. Of 121 queries, the root fetched in 12 for 96, and the asking peer in 1 for 85. Both runs dialled the coordinator ahead. The real run had about a third as many joins, so it would gain less |
| **A stand-in is dialled only if both holders are behind**, in a pact of more than eight cells. On the real machines a fifth of the sites had [stepped down](stepping-down.md) at a time, and a third in the surge. So nearly every query met a cell in which both holders had | 400 simulated sites, made to step down at random, 90 questions, one seed: p50 1,444 to 1,425 ms, p90 2,201 to 1,994 |
| **A look-up's request makes its train leave.** Of thousands of sites, some always made it wait the whole gap | 125 to 200 ms while trains run. Reasoned |

Two costs were not measured. A flooded site whose partner is away now holds roles until it is half a second behind. And trains are shorter when a quarter of the questions are look-ups.

## Batching that kept itself running

Trains and coalescing began when the pact's queries took 2 s and 0.75 s, which in 72 sites is a sign of load. At 3,000 it is the idle wait, to which they then added. A pact of over 333 members now discounts 2 s.
A saturated machine still batches, and so does the whole pact in a surge.

Two small real pacts ran the hunt at 7 questions a second for 30 s, at 0.3 of the size, with the usual wait fixed at 2.5 s or at none. Every site there holds roles.

| with batching, then without | look-ups' p50, s | all but heavy, p50 | CPU ms at a site for an answer |
| --- | --- | --- | --- |
| six sites each, side by side | 0.92, 0.66 | 1.15, 0.76 | 32.5, 37.7 |
| eight sites, in turn, on a noisy machine | 0.92, 0.73 | 1.14, 0.86 | 35.8, 47.8 |

So a pass gains 0.2 to 0.4 s, **for a sixth to a third more CPU**. The real machines were about a third idle in the steady phase, whose goal is a wait. Renewals stay relaxed, so that no more sites are suspected.

## What was taken back

Dialling the coordinator while the query runs (98c208dfd) had been [tried before](spreading-answers.md), on a mixed load. For look-ups it takes the p90 from 1,785 to 1,361 ms, and with churn from 2,643 to 2,329. The mean gains 70 to 130.
With it, one case of `SlowestSiteTest` covers 99.875% where 99.9 is required. It does not touch collecting, so the shift in timing probably exposes a thin margin in admission. That was not traced.

## Wrong guesses

- **3,000 signatures.** Nobody verifies that many. An aggregator checks 47, and the root and the asking peer one for each seal.
- **Packing the answer.** A first measurement gave 576 ms, but lacked the native ciphers and had warmed up a tenth as long.
- **The client.** It adds under 50 ms.
- **A lost role costs 8 to 12 s.** Of the ten traced questions over 7 s that had figures, each had a site that took 3.7 to 9.8 s. In nine, that left 1.6 to 7 s for all else. The tenth took 17.9 s, and its slowest site 4.1.
  Its root replaced a reducer that had not failed, and logged nothing more. That one is unexplained.

## What is left

- **False suspicions.** In the steady phase, about 650 of 1,400 failovers of aggregators and reducers left a peer for which no fault was logged. They are as frequent as before, but [cost less](cold-sites.md#a-replaced-reducer).
- While trains run, the first renewal comes after 1 s, so a stalled site is noticed about 0.6 s later. Probing sooner would also suspect more healthy sites, which the root may then leave out.
- At 71595edc a look-up whose slowest site took 0.6 s still took 2.1 s, against 1.2 simulated. Batching and packing explain about half of the difference. `event=slow_pass` now gives the root's part of a slow pass.
- `ManifestColumns` is not [compiled ahead](compiling-ahead.md) in full, since the recorded pact's manifests are too short to be rearranged. That is about 30 ms.
