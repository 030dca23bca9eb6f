# Hint, then prove

**The problem.** For a top 50 of conversations, each site sent all of its 360,000 groups. For "the flows of the top talker" it sent every flow, 7 MB,
to answer with 100 rows. Nearly none of those rows can matter, and they are also the private ones. Exact methods that send fewer need more than one pass, and at
3,000 sites about three sites come or go between any two passes.

**The choice.** Two passes that share no state. The first, a scout, is an ordinary query whose answer is only advice. The second computes the whole answer and its own
proof, from its own rows. The asking peer drives them, and the dataflow knows only that a scout's answer is not stored.

All timings are from a machine whose 32 cores were shared, at a load of 25 to 45. Nothing here has run on 3,000 processes.

## Whether the passes share state

| option | what it needs | |
| --- | --- | --- |
| TPUT as published: the second pass fetches only the candidates, and the bound comes from the first | each site pins one snapshot; the second manifest lies within the first; the first answer is trusted, but is not stored and cannot be verified | not built |
| **the second pass sends the groups above the threshold again** | a few hundred more rows from each site | chosen |

With no shared state, a site that is lost, arrives or ingests between the passes is no special case. Neither is a liar: any hint gives either the right answer or a failed proof.
The stored answer's signed steps cover the proof too. Sums need not even be positive, since a silent site holds at most the threshold, whatever the sign.

We also meant to pin snapshots, only to make proofs fail less often. We did not, because a site's copy of recent rows serves only its newest snapshot, so a pinned pass would often read the store.
The price is that a join's hint fails when its small side gains a key. So that hint is limited to 200 keys, and there is no Bloom join for larger sides.

## The three rules

| rule | hint | proof |
| --- | --- | --- |
| `RankingHint` | candidates, and a threshold T | for every other key, what was sent plus T for each silent site fails the HAVING, or is strictly below the last row |
| `JoinKeysHint` | the small side's keys. For leaders, twice as many and four more | the small side, computed again, has no other key |
| `RangeHint` | a constant 12% to 17% short of a global value | a row at that constant would not match |

A two-step question is a join hint around a ranking hint, and one scout finds both.

## How many candidates

Counted over the two-way logs of 3,000 full-size sites, for 15 minutes, by a program that keeps each site's 10,000 largest groups. The scout gets 1,000 groups from each site,
and picks 2N + 60 candidates. T is half the gap between the Nth group and the last candidate, divided by the sites. The proof holds if the bound is below 1 times the Nth value.

| ranking | groups a site | top 20: rows above T, bound | top 100 |
| --- | --- | --- | --- |
| sources by bytes | 31,901 | 78, 0.55 | 1,454, 0.87 |
| sources by flows | 31,901 | 66, 0.45 | 1,011, 0.55 |
| sources by distinct hosts (bound against the sum of the sites' counts) | 31,901 | 130, 0.42 | 857, 0.49 |
| ports by distinct inbound sources | 26,844 | 881, 0.77 | over 4,365, not counted |
| destinations by bytes | 29,030 | 1,163, 0.57 | over 7,999, not counted |
| conversations by bytes | 310,403 | T is 0; with 300 candidates, 302, 0.53 | 302, 0.53 |
| pairs of addresses by flows | 231,600 | T is 0 | T is 0 |

- Over a hundred conversations tie at exactly 4 GB. So a ranking of very many groups starts with 180 more candidates, and any ranking may be scouted once more, three times as wide.
- The 10th and 100th busiest pairs have 11,376 and 11,222 flows, each at one site. One flow at each of the other sites would outweigh that gap, so **no threshold helps with a flat top**, and the question goes to one pass after two scouts.
- With 300 groups from each site, the scout put the 20th destination at 0.3 GB, where 1,500 groups gave 2.0 GB. Hence 1,000.

## Hashes, not keys

A hint is disclosure. As addresses, 280 candidate pairs would cost 280 of an asker's 12,000 rows an hour, and an analyst asks some 45 rankings in that time. So the scout returns only sorted
hash buckets, with 128 buckets or more for each key, and the threshold on a logarithmic scale. The policy now knows that a mask limits a number's bits, and that sorted numbers carry no order.
At first it took the number of possible values from the column's weight. A review showed that this charged 16,569 bytes for a result that can hold 48,900, made from texts in the asker's own logs. It now takes that number from the mask.
That comes to about 0.3 rows a candidate. One other key in 128 gets through by chance, and is simply exact as well.

The test for a bucket is one operator that gives a boolean. Written as `IN` over a hash, it would have counted as turning addresses into numbers, for which the policy charges every column of the result.

## What it saves

`PassesBenchmark` runs the engines of 16 full-size two-way sites without a network, alternately. Processor time is for each site, as the median and range of 6 rounds (20 for the first three).
The rows of both ways were the same. This was before large rankings got their further 180 candidates.

| question | one pass: rows, kB a site | ms | both of two passes | ms |
| --- | --- | --- | --- | --- |
| top 20 talkers | 41,595, 218 | 10 (8 to 19) | 1,370, 10 | 8 (4 to 46) |
| flows to hosts that sent over 100 MB at once | 37,976, 224 | 13 (11 to 23) | 96, 1 | 15 (5 to 23) |
| the flagship, top 20 | 44,365, 155 | 9 (7 to 16) | 2,711, 13 | 12 (9 to 21) |
| pairs `HAVING sum(bytes)` over 200 MB | 267,304, 1,528 | 145 (136 to 149) | 3,039, 27 | 154 (136 to 175) |
| top 50 conversations | 363,085, 2,355 | 255 (232 to 275) | 2,984, 32 | 210 (191 to 230) |
| top 50 by distinct hosts, with ports and sites | 363,085, 1,861 | 344 (326 to 360) | 89,881, 239 | 211 (199 to 215) |
| ports of the top ten | 262,143, 778 | 134 (121 to 146) | 20,128, 22 | 38 (31 to 40) |
| flows of the top talker | 572,424, 7,148 | 539 (479 to 565) | 1,443, 12 | 30 (26 to 34) |
| flows three deviations above the mean | 538,208, 6,839 | 266 (248 to 294) | 50, 1 | 9 (6 to 14) |
| the flagship, top 100: **the proof fails** | 36,743, 130 | 13 (8 to 15) | 40,051, 146, in three passes | 31 (21 to 69) |

On eight real peers, an earlier build took 25 ms a site for the top talkers in one pass and 32 ms in two, and put 274 and 22 kB on the network. For the conversations it took 296 and 218 ms, and 4,250 and 66 kB.

So where the proof holds, bytes fall by 8 to over 7,000 times. **Processor time does not fall for a ranking of 40,000 groups**, and falls little for a larger one, because each site groups its logs twice. It falls a lot where the hint filters a scan.
A pass also adds about a second. The planner therefore asks for a saving of 60,000 rows a site, which is a judgement from this table.
At first it asked for only 12,000 while work was queueing. That [lost a quarter of a surge's answers](rehearsing-the-surge.md), and was removed.

Ten real peers at three tenths of full size, under the default policy, answered 111 questions of 12 such shapes while 30% of them a minute failed. The planner took every hint that saved anything.
The reference found none wrong. That run showed a scout waiting 12 s for coverage, and then falling back to the heavy plan. A scout now needs only half the coverage.

## The flagship

`count(DISTINCT site) > k` cannot have a threshold, since every site's own count is 1. But the flagship is also a ranking by bytes, and leaving out the test for widespread sources only raises a network's bytes.
So the ranking's bound holds, and only the candidates' sources are tested. At 3,000 sites, counted:

| logs | the true 100th network | networks whose bound reaches that | or half of it |
| --- | --- | --- | --- |
| one-way | 320 MB | 101 | 267 |
| two-way | 3.2 MB | 401 | 817 |

Such a ranking starts with the wider margins, which give 780 candidates for a top 100, and about 560 rows above T. It is not tried in a pact with fewer sites than leaders, as in the last row above.
**It does not help the flagship against any site's blocklist, or questions that rank by the number of sites.** They still send every source.

### The leased filter

The plan was a filter of the sources that over 20 sites saw, shared by all queries for some seconds. A site would keep home the sources that it had reported to the build and that are not in the filter. Counted at 3,000 sites:

| logs | sources in the filter | share of rows in it | new sources a site, after 10 and 30 s | keys that fail the proof, after 10 and 30 s |
| --- | --- | --- | --- | --- |
| one-way | 152,727 | 15.5% | 165, 497 | 0, 0 |
| two-way | 140,728 | 19.2% | 184, 552 | 1, 2 |

It would send a fifth of the rows in one pass, for the whole family. Against it:

- On two-way logs some new scanner reaches 20 sites within 10 s, so the proof would usually fail, unless leases can be amended.
- The proof rests on the build. One false build would hide an attacker from every query of its lease, so independent builds would have to agree.
- It needs a builder that no analyst asked, state at every site, and a way to replay a contribution after its lease has gone.

So it was left out at first. It was the only design that we knew for the rest of that family, and [was built later](leased-filter.md).

## Planted bugs

`HintsTest` scouts on older logs with other sites, adds a botnet that is small at every site, and also falsifies each hint. Each bug below was planted in turn.

| bug | wrong answers in 180 questions, as CI runs it |
| --- | --- |
| a tie with the bound counts as a proof | 5 |
| the silent sites are left out of the bound | 7 |
| fewer rows than the limit count as a proof | 2 |
| a bound that equals a `>=` floor counts as a proof | 0, but 3 in 900 questions |
| NULLs that sort first are overlooked | 10 |
| a test across sites is left out of a sum that can be negative | 6 |
| the same, for subtotals | 3 |
| a join's proof passes over NULL keys | 5 |
| the side that an outer join keeps is filtered | 18 |
| only each key's first rows are sent, though the join has other conditions | 18 |
| a range's proof is lenient by one | 2 |
| a range has no proof | 9 |

These counts are from before the fuzzer's questions [were reshuffled](own-hosts.md#planted-bugs). The fuzzer as first written missed four of the first eleven, and its logs and questions were sharpened until it found them.

## Wrong guesses

- We expected the in-memory engine to make two small passes cheaper than one of 40,000 rows. They cost the same.
- We worked out that sites count so many of the same sources for a port that the first margins would fail, and widened them. Counted, they hold, and the wider ones send four times the rows.
- The first fuzzer corrupted the last finding of every hint. For a join that is a key, so few of its proofs held, and a planted bug went unseen.
- An aggregator did not hold a sum of 128 bits to the plan's filter. A hostile site could have reported a group below T, and lowered the bound on other sites' rows.
