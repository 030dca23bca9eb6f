# Who gets a 429

Two loads look alike from inside. In the **surge**, 200 analysts ask at once, and again with each answer.
They wait 8 to 13 s, and a 429 is a miss. In a **flood**, questions come at three times what the pact can
serve. Most must get a 429 within 2 s, and the rest must go on at 80% of the best rate.

The first two designs are in [fault-runs.md](fault-runs.md#overload-on-real-processes). The second had
failed once on starved cores, and later passed with no fix.

## Every run of the drill

All are `nice taskset -c 28-31 ./muster chaos overload`: 12 sites and the client on four cores of a shared
machine, at loads of 25 to 240. From the third on, the peers' use of the cores was sampled.

| build | in the flood, of the best (answers/s) | misses that were no prompt 429 | largest peer, before and after | verdict |
| --- | --- | --- | --- | --- |
| 8db909d, the old design | 12.2 of 13.7 | **81** of 1,690 | 638, 786 MB | failed |
| the crowd is counted | **15.2 of 20.2** | 0 of 2,669 | 687, 863 MB | failed |
| the same | **14.2 of 30.7** | 0 of 7,216 | **556, 1,161 MB** | failed |
| 8a321b5, or just after | 31.2 of 32.0 | 0 of 6,228 | **679, 1,400 MB** | failed |
| 788f7c1: old garbage is collected | 33.2 of 36.8 | 0 of 7,161 | 676, 837 MB | passed |
| 0add40b, while other work loaded the disk | **0.6 of 19.3** | **3,487** of 4,847 | 698, 813 MB | failed |
| 0add40b, each sync of a copy slowed by 100 ms, on other cores | **6.0 of 13.3** | **1,652** of 1,897 | 436, 557 MB | failed |
| storing is counted, syncs slowed alike | 14.7 of 14.3 | 0 of 1,644 | 658, 680 MB | passed |
| about 680f47e | 30.7 of 35.0 | 0 of 4,294 | 703, 841 MB | passed |

The drill compares two rates taken a minute apart. In the third run the peers had 3.8 cores when the best
was measured, and 2.0 to 2.8 in the last flood, because other work took the rest. No admission can pass
that. The second run probably met the same, but its cores were not sampled. Other work was asked to keep
off those cores from the fourth run on. In the fourth, one peer's heap was collected by hand, to see what was alive in it.

## What was wrong

**The 429 came from the root.** By then the question had been planned and signed, and had crossed two
loops that were busy with admitted queries. Nearly all the slow misses were 429s of 2 to 4 s. Two thirds of
all planning was spent on questions that were then turned away.

**The root saw too little, too late.** It estimated the wait from its own custodies: a quarter of all
queries at 12 sites, and none until it held 20. So 147 questions were let in during the flood's first 5 s,
at 13 answers a second. Waits reached 20 s, and admissions swung between 9 and 109 in 5 s.

## The crowd

Every site is asked to contribute to every query, so every peer already sees them all begin. Now the
root also tells them all, through one member of each cell, when one has ended. Any peer then has the pact's exact queue and rate
(`OpenQueries`), and the asking peer can say no by itself, before planning. The median 429 fell from
300-2,800 ms to about 10 ms. In a flood the wait is held near 7 s.

That costs one small frame for each site and query, so it is done only up to about 500 sites. **A larger
pact still has only the root's rule**, which goes by its neighbours' reports of backlog and lets waits rise to 75% of
the deadline. It has not been flooded on real machines. Counting only while sites are behind would be cheap
at any size, but a count that starts in the middle of a surge sees queries begin and none end, which looks
like a flood. That was not built.

## Telling a surge from a flood

A limit on the wait cannot do it. It must be above 13 s for the surge, and a flood held there loses queries
at any slowing. What differs is that the surge's queue stops growing.

The first test was that arrivals in each of four seconds exceed the mean rate of ends. It took
the surge for a flood: 32 429s in `simulate attack --sites 300`, and 64 among 192 real analysts. The burst
straddled two of the seconds, and the other two had all the ends, whose replacements then beat the mean. The
next change to the protocol hid this by shifting the seed, so the fix was tried on the build that had failed.

Now the queue must reach a clearly higher peak in each of four steps of 1.25 s. A fixed number of analysts
cannot do that, however their answers bunch. The limit: analysts who arrive over more than about 3 s, faster
than they are served, are a flood while they do so. They then stayed one, as their retries kept the queue full.
[needless-429s.md](needless-429s.md) removes most of that limit.

A second false flood came from one query whose end a peer had not heard. It was 18 s old when the surge
began, and passed for a long wait. The eighth oldest query is now taken instead.

## A slow disk

At first the custodians told of the end, and they are let go before the answer is stored. When the disk
became the limit, the queue moved to where nobody counted it, and everything was let in. Keepers then wrote
copies in the order of arrival, also of queries long refused, so no new copy was ever in time. Slowing only the
syncs of copies gave the same collapse. Now a query counts until it is stored, the wait for the disk is part
of a site's backlog, and a copy that nobody waits for is not written.

## More findings

**A burst's backlog is overestimated.** In `wide`, 7 of 200 questions sent at once got a 429 with a deadline
of 120 s, though all the rest were done in 44 s. So some site must have reckoned with over 90 s. An estimate is now capped at 2 s plus
four times how long the site has been behind. That cause is inferred, and the case was not reproduced.

**Memory.** A peer with about 100 MB alive held 1.4 GB. Queued queries outlive the young generation, and
this JDK's serial collector grows the old one to the heap's limit before it collects it: a five-line
program showed its first full collection at 1,024 of 1,048 MB. `OldGarbage` now asks for one sooner.

**A short queue waits for the slowest site.** `simulate overload --sites 100 --seconds 60` failed at
788f7c1, with 9.6 of 14.3 answers a second. The best rate came from a queue so long that slow sites were left
out, while in the flood one saturated site set the pace. It was not spared its roles, since many others
were a little behind too. With only the change that spares whoever is furthest behind (8dc3b3a), that
build gives 12.0 of 13.4.

## Two sets of engine threads

For a while merges had threads of their own, and all engine threads ran nearer the network's priority
([attack-runs.md](attack-runs.md)). `chaos overload` then failed, with 929 slow misses: the queue crept up to
the deadline before the first 429. It was run again with and without that change, on eight idle machines at
once, each held to four cores, and then on the commit that took the change out.

| build | runs | answers a second in the flood, of the best | failed |
| --- | --- | --- | --- |
| with (5078f2e) | 5 | 26.1 of 27.7, 25.7 of 26.2, 32.6 of 31.1, 30.1 of 31.2, 30.4 of 29.3 | **4**: 929, 1, 800 and 1 misses were not a prompt 429 |
| without | 4 | 29.3 of 25.7, 37.6 of 34.2, 38.0 of 39.4, 29.2 of 27.2 | 0 |
| without (b3c404b) | 4 | 24.2 of 23.5, 25.4 of 25.4, 30.8 of 31.0, **26.6 of 44.3** | **1**: under 80% of the best rate |

That last failure had prompt 429s. The same machine had had a best rate of 31 a few minutes earlier.
[overload-runs.md](overload-runs.md) follows it up, with every run since.
