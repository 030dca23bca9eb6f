# When some site has always just started

## The problem

At 3,000 real sites under churn, the slowest site of a pass took 2 to 10 s, against about 1 without churn. Most absences of healthy sites were `recovering`: 756 of 884 at 71595edc.
Both come from starts, of which such a pact has one or two a second.

- **A start was slow.** At a759bf5aa, the median of 146 restarts joined after 15.2 s, and that of 27 newcomers after 19.3. A restart had loaded its logs, or given up waiting for that, after 9.5.
- **A new process is slow for about five seconds more.** In a pact of eight under the hunt, a restarted site's first replies took 1.5 s, and 0.2 s six seconds later. On the real machines it then used one or two cores for 20 s.

Its first 24 s cost 26 to 28 s of CPU: the compilers 10.5, the engine 5.7, the main thread 2.8, the loop 1.8, and the collector 1 to 3. Half of the engine's part is loading logs. No one item would halve that, so the protocol was changed.
**None of these changes has been measured on real machines, and all four were taken back.**

## The changes, and what each gains

The simulated pact has 400 full-size sites with a third of a core, 7 questions a second for 45 s, and a fault each second: half crashes, a quarter stalls, a quarter joins.
For 7 s after a site may be counted, each of its jobs takes 200 ms longer. That is harsher than the real runs, whose medians were 5.0 and 3.7 s, so **the real gain will be smaller**.
With 40% of the faults of 3,000 sites, the root was allowed to go on without 4 sites, where it has 9 at 3,000. Each line adds to the one before, and is one run of one seed.

| | p50, s | p99, s | misses | a restart is counted after, s: p50, p90 | failovers | ready sites covered |
| --- | --- | --- | --- | --- | --- | --- |
| 71595edc | 10.8 | 18.2 | 6 | 2.2, 4.1 | 154 | 99.92% |
| 1. A roll call ends at a clear majority | 12.5 | 18.4 | 0 | **1.4, 1.9** | 158 | 99.92% |
| 2. No role for a peer that has just started | 11.1 | 18.1 | 11 | 1.2, 1.9 | **126** | 99.93% |
| 3. The root goes on without a few sites that are warming up | **6.2** | **11.4** | 0 | 1.4, 1.8 | 128 | **99.56%** |
| 4. A repeated request gives way | **3.2** | **7.0** | 0 | 1.3, 1.7 | 52 | 99.50% |

1. A roll call needs a majority, but waited for its slowest cell, and each cell for its slowest member. At both levels a request first waited for the round that was under way, and a cell rested for 2 s after each join.
   A cell now reports once four fifths have attended, and the coordinator once four fifths of the cells have, with three fifths of the members. The quorum and its proof are unchanged. Rounds are shorter and so more frequent; that cost was not measured.
2. Having just started was the least of an owner's drawbacks. So a cold peer got the role whenever its partner was away or had stepped down, as a fifth had. This shows no gain in the wait, which the sites set.
3. A site says for 15 s after its start that it is warming up. One that comes back during a query counts likewise. It still computes, and is covered if it is in time.
4. Every open query asks a starting site again, and so it began its life with some 30 old requests, ahead of the new ones that waited for it. Those now go 3 s behind a new query's place.
   [An earlier form](pacing-a-crowd.md) put them a whole deadline behind, and starved them in a surge.

The first applied above 64 members, the second above eight cells, and the others above 333 members.

## What the third costs

**It leaves out sites that are up and ready**, and names them as `late`. The 15 s are those after which the benchmark calls a site healthy, so its figure for coverage cannot show this.
By that rule no site was missing in any run above. Counting every ready site, an answer lacked 1.5 more, and 1.7 with the fourth change. At 3,000 sites that would be about four, or 0.14%.

In those runs, silent and warming sites each had the allowance. In 356d94f07 they shared it, so that a root never went on without more than 3 in 1,000.

**We took it back all the same, with the fourth, which rests on it** (both are in 4b7b9f7e3). It was the largest gain that we found, but it bought speed with coverage, and just where our own measure is blind.
A root waits for every site that is ready. The gain must come from making a new process quick, or from a `ready` that means warm.

## The first two, and a start together

At 7f4dbbe1, which had the first two changes, 3,000 sites on one machine did not start. Only 305 had joined after five minutes, and processes ran out of descriptors, as [they once had](starting-together.md).
At de449547, without them, the same command took 191 s, with at most 11,000 descriptors in a process afterwards. Both times include recording the startup cache.

That is one run of each, and the second also had [the fix for starved peers](bugs/starved-peers-held-up-rounds.md). So the cause is not proved, and we do not know which of the two it was.
One guess is that a thinner attendance makes each spot check dial more members. Neither change had shortened the wait, so both went (58414df89 and 27943d9b7).
**`StartingTogetherTest` passed with them**, so it does not guard against all that can stop such a start.

## A replaced reducer

Both refusals of the steady phase at 71595edc were large shuffles, whose roots replaced five or more reducers within seconds. Each replacement began a round in which all 64 reducers computed their stage again, beside the earlier rounds.
That is work and memory at peers that were probably suspected only for being busy. A new round now keeps the seals of the last where it can, and a reducer computes a stage once for the same blocks.
`ReplacedReducerTest` shows half the rows at the other reducers. The gain in time was not measured.

The detector's timeouts are unchanged. A stopped process acknowledges frames just as a busy one does, so more patience with one is more with the other. `event=failover` now says how the last holder was lost.

## Wrong guesses

- **The wait for a start is all CPU.** A third to a half of the simulated one was the roll call's stragglers and rests.
- **Skipping the recorded profiles would help a restart.** Without them it used 24.7 s of CPU for 25.9, and its first replies took up to 2.7 s for 1.5. One run each.
- **The first model could judge the third change.** It had 800 sites with the starts of 3,000, so the allowance of two sites was nearly always exceeded. The p99 stayed at 18 s.

## An attempt to break the shorter roll call and the reused results

An independent tester ran `mixed` at c369a4dd with more joins and expulsions, and with a reducer struck every 1.5 s. As each newcomer became ready, members that had not heard of it asked questions with a minimum coverage of 0 and 0.5.
Every promise held in 24 seeds of 100 sites and 3 of 400. In those, 1,169 roll calls ended early, and a stage was reused 396 times.

Up to 26 healthy members of 400 had not heard of a newcomer when it became ready. At 100 sites that also happens without the early end. Until such a member hears, it refuses a question that addresses the newcomer by name.
The simulator lacks that check of the peer's, so a first form of the attempt, which asked such questions too, failed with the early end and without it.
