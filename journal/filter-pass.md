# A first pass that only filters

Built and measured, but not part of the product. The code is commit `e29e41f`, where
`-Dmuster.sieve=true` switches it on. It makes a flagship about a second slower on a calm pact, and
lets a pact with thin links answer many more in a surge.

## The problem

For the flagship, a site sends every source that it has seen: about 118 kB at the mean site, and 243 kB
with any blocklist. That is already packed about as tightly as it can be. But 77% of those sources are
seen by no other site, and cannot pass `count(DISTINCT site) > 40`. Custodians merge, split and reduce
them all the same, for 28% of all CPU, and the largest sites on 20 Mbit/s cap the pact at about 10
queries a second.

## What was built

A query runs as two ordinary attempts under one root, so failover is the same code in both.

1. The planner marks the exchanges whose key must pass `count > k`. The rule is narrow: a semi join with
   such keys, where nothing else reads either side. Both flagships match it.
2. A site computes its usual contribution once and keeps it. It sends only a number for each key, one of
   2^22 buckets. Custodians add the counters, and reducers, each with a range of buckets, find those
   above k. A bucket can only overcount.
3. Those buckets are the filter. It goes down to the sites that were counted, and each sends the rows of
   its kept contribution that pass. The plan then runs unchanged.

A custodian seals a contribution only if its snapshot is the one that was counted, and it names the
filter's digest. The root checks the digest on each seal. So the manifest is a subset of the first pass's.

The counters have merging code of their own rather than a derived SQL plan, to give the idea its best
chance. The whole is about 750 lines.

## How much survives

Counted over the synthetic logs, for a 15-minute window: about 29,000 sources at the mean site.

| sites | k | rows that truly pass | rows that pass the filter | buckets in the filter |
| --- | --- | --- | --- | --- |
| 16 | 1 | 9.8% | 18.8% | 33,566 |
| 16 | 2 | 6.9% | 7.9% | 7,639 |
| 16 | 3 | 5.4% | 5.7% | 4,108 |
| 1,000 | 13 | 13.1% | 18.4% | 136,490 |
| 3,000 | 30 | 13.9% | 20.6% | 199,922 |
| 3,000 | 40 | 13.0% | 17.3% | 118,723 |
| 3,000 | 50 | 12.3% | 15.5% | 82,128 |

So 16 sites flatter the filter. At the usual threshold it passes under half the share of rows that it
would at 3,000, and it has a fifteenth of the buckets. At 3,000 it would weigh about 100 kB (worked out,
not measured), nearly as much as the contribution that it trims, and every site has to receive it.

## Real peers

`./muster bench --profile deep --sites 16 --mix FLAGSHIP,FLAGSHIP_ANY_BLOCKLIST --churn 0 --no-mass-loss`,
alternately with and without, twice each. The machine was shared, with a load of 33 to 74 on 32 cores.
No answer was wrong: 515 were checked with the filter, and 523 without.

| | without | with |
| --- | --- | --- |
| **2 a second, 30 s:** p50, s | 1.33, 1.23 | 2.11, 2.15 |
| p99, s | 1.69, 1.61 | 2.45, 2.52 |
| MB an answer | 4.17, 4.16 | 2.33, 2.32 |
| CPU s an answer | 0.71, 0.73 | 0.83, 0.86 |
| **40 analysts, 25 s:** answers a second | 5.6, 5.3 | 12.4, 13.4 |
| p99, s | 7.8, 9.5 | 5.8, 5.3 |
| CPU s an answer | 0.57, 0.63 | 0.57, 0.55 |
| **200 analysts, 35 s:** answers a second | 11.8, 9.0 | 25.7, 23.3 |
| turned away as overloaded | 566, 896 | 0, 0 |
| p99, s (a miss counts as 20) | 20, 20 | 13.7, 13.7 |
| healthy sites covered | 95.1%, 96.4% | 96.4%, 96.9% |
| their rows, in the worst answer | 79%, 81% | 65%, 65% |

Every healthy site was covered in the first two phases. In the third both sides left out late sites, so
its rates are not those of complete answers.

## The simulator, with churn

`./muster simulate attack --seconds 40`, on the whole mix, of which 40% are flagships. The protocol is the
real one, but sizes and costs are assumed: a byte a counter, 19.5% of rows passing, a counter at 0.3 of a
row's cost, and a filter of 65 kB (100 kB at 3,000 sites). By the first table, 65 kB is too kind.

| | 1,000 without (seeds 1, 2) | 1,000 with | 3,000 without | 3,000 with |
| --- | --- | --- | --- | --- |
| steady: flagship p50, s | 1.9, 1.9 | 2.9, 3.0 | 2.4 | 3.6 |
| steady: p99 of all, s | 3.7, 3.7 | 4.9, 4.9 | 5.8 | 6.5 |
| steady: MB a query | 141, 141 | 100, 100 | 430 | 341 |
| steady: core-seconds a query | 10.7, 10.8 | 11.0, 11.0 | 32.5 | 32.9 |
| surge: answers | 546, 560 | 686, 683 | 491 | 665 |
| surge: misses | 1, 2 | 0, 0 | 5 | 1 |
| surge: p99, s | 18.8, 18.8 | 16.9, 16.1 | 19.6 | 17.3 |
| surge: healthy sites covered | 98.97%, 99.03% | 99.96%, 99.98% | 99.35% | 99.98% |

No promise broke in these runs, but the one at 3,000 sites with the filter was stopped by a time limit
after its surge, before its closing checks. With the filter on, 40 seeds of `simulate mixed` passed. The
model has no keys, so it would not notice a wrong filter. Only the real runs, which had no faults, test that.

## What failed, and wrong guesses

- **It saves no CPU worth having.** We hoped for much of the custodians' 28%. It cost 17% more at a low
  rate, and saved 0 to 20% in a surge. Every key is still hashed, sorted and counted, and signatures and
  calls double. That is our reading; we did not profile it. The gain is on the thin uplinks.
- **Shrinking the filter buys no time.** A custodian could send each site a mask of its own buckets. We
  modelled that as a free filter of 3 kB, at 1,000 sites. A query fell from 100 to 76 MB, but the steady
  p99 was 5.3 s and the surge gave 677 answers. The cost is the second round of hops.
- **Kept contributions fill up.** A site keeps 128 MB between the passes, and past that stays out as
  overloaded. With 200 analysts, sites were missing as overloaded 446 and 338 times, and never without
  the filter. That bound is the likely cause, and it falls on the largest sites.
- **The surge's p99 is partly a ceiling.** The first pass seals 3 s early to leave time for the second.

## Recommendation

Written before [convoys](convoys.md), which relieved the thin links in a simpler way. The filter is still
the only design here that also lightens the custodians.

Leave it out as it stands, and never run it on a calm pact: it adds 0.7 to 1.2 s to the steady p99.

It is the best lead we have for the surge, where it gave 22 to 35% more answers to the whole mix, and
nearly full coverage. A root could turn it on only while sites report a backlog on their links. That was
not built. Before it could be used, it would also need:

- the filter's digest in the signed claims, and the filter kept, since a replayed contribution no longer
  hashes to what the site signed;
- admission that knows that two custodies are one query;
- a way back to one pass when too many counted sites are lost, for nobody can join the second;
- kept contributions on disk, or admission that counts them;
- a number of buckets that follows the data, and a general rule in the planner;
- tests of its own, and fault runs on real peers.
